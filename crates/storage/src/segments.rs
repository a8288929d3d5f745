//! The log's bytes as one address space, which is cut into files called segments.
//!
//! A segment has no header that could be damaged. Its name says which cluster and which directory it is of, and which of
//! the log's bytes it holds. If its file is recycled, the name also says which it held before. And if it has the fill of another
//! place, the name says which.

use crate::blank::Blank;
use crate::cluster::WORD;
use crate::disk::{open_with_retry, rename_to_unused};
use crate::failure::Failure;
use crate::renamed::Renamed;
use crate::{ClusterId, Disk, File};
use caulk_consensus::{DirectoryId, Offset};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

/// Stands in for bytes that cannot be read. It is neither fill nor padding, so every check fails on it.
pub const UNREADABLE: u8 = 0xEE;
/// Files with this prefix are unfinished or no longer needed, and are removed at boot.
pub const TEMPORARY: &str = "tmp-";
/// With a random number, this goes before the name of a segment's former file, which has a lasting bad block.
pub const WORN: &str = "worn-";
/// This goes before the name of the file that is to replace that.
pub const SUCCESSOR: &str = "next-";
const FILLED_AS: &str = "-as-";

/// The segments that exist. It is cheap to clone, so that each reader can have its own.
#[derive(Clone)]
pub struct Segments {
    pub disk: Arc<dyn Disk>,
    pub cluster: ClusterId,
    pub directory: DirectoryId,
    /// Each segment's name, by its start. No segment is empty, none overlap, and both ends are on block boundaries.
    names: Arc<BTreeMap<Offset, Name>>,
    bytes_read: Arc<AtomicU64>,
    has_failed_a_read: Arc<AtomicBool>,
    /// The blocks that have failed a read since they were last written.
    failed_blocks: Arc<Mutex<BTreeSet<Offset>>>,
}

/// What a segment's name says.
#[derive(Clone, PartialEq, Eq)]
pub struct Name {
    pub span: Range<Offset>,
    pub cluster: ClusterId,
    /// It is here so that the directory's id outlasts the loss of all its metadata (R12).
    pub directory: DirectoryId,
    /// Where in the log the file began before, if it is recycled. That is less than where it begins now.
    pub recycled_from: Option<Offset>,
    /// The offset whose fill it begins with, if that is not its own. From version 5.
    pub filled_as: Option<Offset>,
}

impl Name {
    /// The offsets whose fill it has. No two segments share any.
    pub fn fill_span(&self) -> Range<Offset> {
        let start = self.filled_as.unwrap_or(self.span.start);
        start..start + (self.span.end - self.span.start)
    }

    pub fn blank(&self, block_bytes: u64) -> Blank {
        let recycled_after = self.recycled_from.map(|from| self.span.start - from);
        let fill_shift = self.fill_span().start.wrapping_sub(self.span.start);
        Blank { cluster: self.cluster, block_bytes, recycled_after, fill_shift }
    }
}

impl std::fmt::Display for Name {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Name { span, cluster, directory, recycled_from, filled_as } = self;
        write!(
            f,
            "log-{:016x}-{:x}-{:032x}-{:016x}",
            span.start,
            span.end - span.start,
            cluster.0,
            directory.0
        )?;
        recycled_from.map_or(Ok(()), |from| write!(f, "-{from:x}"))?;
        filled_as.map_or(Ok(()), |origin| write!(f, "{FILLED_AS}{origin:x}"))
    }
}

/// A name for a new file, which the next boot removes unless it has been renamed.
pub fn temporary_name(number: u64) -> String {
    format!("{TEMPORARY}{number:016x}")
}

/// Whether a node has given this name to a file of its own for a while. A person's `tmp-notes` must not be deleted.
pub fn is_temporary(name: &str) -> bool {
    name.strip_prefix(TEMPORARY).map(|rest| rest.trim_end_matches("-old")).is_some_and(|rest| {
        ["trial", "metadata"].contains(&rest) || rest.len() == 16 && u64::from_str_radix(rest, 16).is_ok()
    })
}

pub fn parse_name(name: &str) -> Option<Name> {
    let (place, origin) = name.split_once(FILLED_AS).unwrap_or((name, ""));
    let filled_as = u64::from_str_radix(origin, 16).ok().filter(|&it| it < 1 << 63 && it % WORD as u64 == 0);
    let mut parts = place.strip_prefix("log-")?.splitn(5, '-');
    let start = u64::from_str_radix(parts.next()?, 16).ok()?;
    let end = start.checked_add(u64::from_str_radix(parts.next()?, 16).ok()?)?;
    let cluster = ClusterId(u128::from_str_radix(parts.next()?, 16).ok()?);
    let directory = DirectoryId(u64::from_str_radix(parts.next()?, 16).ok()?);
    let recycled_from =
        parts.next().and_then(|from| u64::from_str_radix(from, 16).ok()).filter(|&from| from < start);
    Some(Name { span: start..end, cluster, directory, recycled_from, filled_as })
        .filter(|parsed| start < end && end < 1 << 62 && parsed.to_string() == name)
}

/// The segment that a worn file was of.
pub fn parse_worn(name: &str) -> Option<Name> {
    parse_name(name.strip_prefix(WORN)?.split_once('-')?.1)
}

impl Segments {
    pub fn new(
        disk: Arc<dyn Disk>,
        cluster: ClusterId,
        directory: DirectoryId,
        files: &[(String, u64)],
    ) -> Segments {
        let (names, bytes_read, has_failed_a_read, failed_blocks) = Default::default();
        let mut segments =
            Segments { disk, cluster, directory, names, bytes_read, has_failed_a_read, failed_blocks };
        segments.relist(files);
        segments
    }

    /// Takes the segments from a listing of the directory. A name that would break the rules of `names` is ignored.
    pub fn relist(&mut self, files: &[(String, u64)]) {
        self.names = Arc::default();
        for name in files.iter().filter_map(|(name, _)| parse_name(name)) {
            if name.directory == self.directory && self.has_place_for(&name) {
                self.insert(name);
            }
        }
    }

    /// Takes in the segments that have another directory's name, such as those copied from a peer, unless this one has
    /// its own in their place. They are renamed. Returns whether there were any.
    pub fn adopt(&mut self, files: &[(String, u64)]) -> Result<bool, Failure> {
        let known = self.names.len();
        for name in files.iter().filter_map(|(name, _)| parse_name(name)) {
            if self.has_place_for(&name) {
                let own = Name { directory: self.directory, ..name.clone() };
                rename_to_unused(&*self.disk, &name.to_string(), &own.to_string())?;
                self.insert(own);
            }
        }
        Ok(self.names.len() > known)
    }

    /// Renames a segment's file, which must not reach beyond `end`, so that the segment ends there.
    pub fn shorten(&mut self, segment: &Range<Offset>, end: Offset) -> Result<(), Failure> {
        self.rename(segment, |name| name.span.end = end)
    }

    /// The file must not be open for writing.
    pub fn rename(&mut self, segment: &Range<Offset>, change: impl FnOnce(&mut Name)) -> Result<(), Failure> {
        let mut name = self.names[&segment.start].clone();
        change(&mut name);
        rename_to_unused(&*self.disk, &self.name(segment), &name.to_string())?;
        self.remove(segment);
        self.insert(name);
        Ok(())
    }

    /// The log as it would be with each file that was passed over because another is in its place, or that is worn.
    pub fn alternatives(&self, files: &[(String, u64)]) -> Vec<Segments> {
        let is_passed_over = |name: &Name| {
            let is_used = self.names.get(&name.span.start).is_some_and(|used| used == name);
            !is_used && name.cluster == self.cluster && self.is_aligned(&name.span)
        };
        let with = |name: Name| {
            let mut other = self.clone();
            self.within(name.span.clone()).for_each(|segment| other.remove(&segment));
            other.insert(name);
            other
        };
        let worn = files.iter().filter_map(|(file, _)| {
            let name =
                parse_worn(file).filter(|it| it.cluster == self.cluster && self.is_aligned(&it.span))?;
            let view = Renamed::new(self.disk.clone());
            view.rename(file, &name.to_string()).ok()?;
            // Its bad blocks are known, and say nothing of the files that are in use.
            let (has_failed_a_read, failed_blocks) = Default::default();
            Some(Segments { disk: Arc::new(view), has_failed_a_read, failed_blocks, ..with(name) })
        });
        files
            .iter()
            .filter_map(|(name, _)| parse_name(name))
            .filter(is_passed_over)
            .map(with)
            .chain(worn)
            .collect()
    }

    fn has_place_for(&self, Name { span, cluster, .. }: &Name) -> bool {
        *cluster == self.cluster && self.is_aligned(span) && self.within(span.clone()).next().is_none()
    }

    pub fn block_bytes(&self) -> u64 {
        self.disk.block_bytes()
    }

    pub fn is_aligned(&self, span: &Range<Offset>) -> bool {
        span.start.is_multiple_of(self.block_bytes()) && span.end.is_multiple_of(self.block_bytes())
    }

    pub fn bytes_read(&self) -> u64 {
        self.bytes_read.load(Relaxed)
    }

    /// Whether some bytes have appeared as [`UNREADABLE`] because of an error, and not because they are missing.
    pub fn has_failed_a_read(&self) -> bool {
        self.has_failed_a_read.load(Relaxed)
    }

    pub fn note_failed_block(&self, at: Offset) {
        self.failed_blocks().insert(at);
    }

    /// Forgets which blocks of `span` have failed a read, and returns them.
    pub fn take_failed_blocks(&self, span: Range<Offset>) -> Vec<Offset> {
        self.failed_blocks().extract_if(span, |_| true).collect()
    }

    fn failed_blocks(&self) -> MutexGuard<'_, BTreeSet<Offset>> {
        self.failed_blocks.lock().expect("nothing panics while it is held")
    }

    fn unless_failed<T>(&self, result: io::Result<T>) -> Option<T> {
        if result.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
            self.has_failed_a_read.store(true, Relaxed);
        }
        result.ok()
    }

    /// The name of a segment that exists.
    pub fn name(&self, segment: &Range<Offset>) -> String {
        self.names[&segment.start].to_string()
    }

    /// What blank space looks like at `offset`.
    pub fn blank_at(&self, offset: Offset) -> Blank {
        let (cluster, block_bytes) = (self.cluster, self.block_bytes());
        let plain = Blank { cluster, block_bytes, recycled_after: None, fill_shift: 0 };
        self.name_at(offset).map_or(plain, |name| name.blank(block_bytes))
    }

    /// Sets `bytes` to the fill that belongs at `offset`, as far as there are segments for them.
    pub fn fill(&self, offset: Offset, bytes: &mut [u8]) {
        let span = offset..offset + bytes.len() as u64;
        for segment in self.within(span.clone()) {
            let (start, end) = (span.start.max(segment.start), span.end.min(segment.end));
            self.blank_at(start).fill(start, &mut bytes[(start - offset) as usize..(end - offset) as usize]);
        }
    }

    /// Whether a jump has carried a segment to a place beyond `offset`.
    pub fn has_carried_beyond(&self, offset: Offset) -> bool {
        self.names.range(offset..).any(|(_, name)| name.filled_as.is_some())
    }

    /// Whether a segment has some of the fill of these offsets.
    pub fn has_fill_of(&self, span: &Range<Offset>) -> bool {
        self.names.values().map(Name::fill_span).any(|it| it.start < span.end && span.start < it.end)
    }

    pub fn name_at(&self, offset: Offset) -> Option<&Name> {
        self.names.range(..=offset).next_back().map(|(_, name)| name).filter(|name| offset < name.span.end)
    }

    pub fn all(&self) -> impl DoubleEndedIterator<Item = Range<Offset>> + '_ {
        self.names.values().map(|name| name.span.clone())
    }

    /// Where the last segment ends.
    pub fn end(&self) -> Offset {
        self.all().next_back().map_or(0, |segment| segment.end)
    }

    /// The segments that have a byte of `span`.
    pub fn within(&self, span: Range<Offset>) -> impl DoubleEndedIterator<Item = Range<Offset>> + '_ {
        let first = self.at(span.start).map_or(span.start, |segment| segment.start);
        let near = self.names.range(first..span.end.max(first)).filter(move |_| !span.is_empty());
        near.map(|(_, name)| name.span.clone())
    }

    pub fn at(&self, offset: Offset) -> Option<Range<Offset>> {
        self.name_at(offset).map(|name| name.span.clone())
    }

    /// The first offset from `offset` on that no segment has.
    pub fn unbroken_to(&self, mut offset: Offset) -> Offset {
        while let Some(segment) = self.at(offset) {
            offset = segment.end;
        }
        offset
    }

    /// The segment to create for `offset`, which is in none. It has the usual size and place, unless a neighbour of
    /// another size is in the way.
    pub fn gap_for(&self, offset: Offset, segment_bytes: u64) -> Range<Offset> {
        assert_eq!(self.at(offset), None);
        let start = offset - offset % segment_bytes;
        let before = self.within(start..offset).next_back().map_or(start, |segment| segment.end);
        let after = self.within(offset..start + segment_bytes).next().map(|segment| segment.start);
        before..after.unwrap_or(start + segment_bytes)
    }

    pub fn insert(&mut self, name: Name) {
        let segment = name.span.clone();
        assert!(!segment.is_empty() && self.is_aligned(&segment), "{segment:?} is not whole blocks");
        assert_eq!(self.within(segment.clone()).next(), None, "{segment:?} overlaps a segment");
        Arc::make_mut(&mut self.names).insert(segment.start, name);
    }

    pub fn remove(&mut self, segment: &Range<Offset>) {
        self.take_failed_blocks(segment.clone());
        Arc::make_mut(&mut self.names).remove(&segment.start);
    }

    /// Appends the bytes of `span`, which is in whole blocks. What is missing or cannot be read appears as
    /// [`UNREADABLE`], and so is damage like any other.
    pub fn read(&self, span: Range<Offset>, into: &mut Vec<u8>) {
        assert!(self.is_aligned(&span), "{span:?} is not whole blocks");
        let base = into.len();
        into.resize(base + (span.end - span.start) as usize, UNREADABLE);
        for segment in self.within(span.clone()) {
            let (start, end) = (span.start.max(segment.start), span.end.min(segment.end));
            let Some(file) = self.unless_failed(open_with_retry(&*self.disk, &self.name(&segment))) else {
                continue;
            };
            let part = &mut into[base + (start - span.start) as usize..base + (end - span.start) as usize];
            self.read_what_can_be_read(&*file, segment.start, start - segment.start, part);
            self.bytes_read.fetch_add(end - start, Relaxed);
        }
    }

    /// Halves a failing read until only the bad blocks are left out. A block is tried twice, since an error may pass,
    /// and it may hold the last copy of an entry. The file begins at `base` in the log.
    fn read_what_can_be_read(&self, file: &dyn File, base: Offset, offset: u64, into: &mut [u8]) {
        let block = self.block_bytes() as usize;
        match file.read(offset, into) {
            Ok(read) => into[read..].fill(UNREADABLE),
            Err(_) if into.len() <= block => {
                let read = self.unless_failed(file.read(offset, into));
                if read.is_none() {
                    self.note_failed_block(base + offset);
                }
                into[read.unwrap_or(0)..].fill(UNREADABLE);
            }
            Err(_) => {
                let (front, back) = into.split_at_mut(into.len() / block / 2 * block);
                self.read_what_can_be_read(file, base, offset, front);
                self.read_what_can_be_read(file, base, offset + front.len() as u64, back);
            }
        }
    }
}
