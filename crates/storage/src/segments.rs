//! The log's bytes as one address space, which is cut into files called segments.
//!
//! A segment has no header that could be damaged. Its name says which cluster and which directory it is of, and which of the log's bytes
//! it holds.

use crate::disk::open_with_retry;
use crate::failure::{Failure, sync_file};
use crate::{ClusterId, Disk, File};
use caulk_consensus::{DirectoryId, Offset};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// Stands in for bytes that cannot be read. It is neither fill nor padding, so every check fails on it.
pub const UNREADABLE: u8 = 0xEE;
/// The size of one write while a segment is filled: small enough not to hold up the log's own.
const FILL_WRITE_BYTES: u64 = 256 << 10;
/// Files with this prefix are unfinished or no longer needed, and are removed at boot.
pub const TEMPORARY: &str = "tmp-";

/// The segments that exist. It is cheap to clone, so that each reader can have its own.
#[derive(Clone)]
pub struct Segments {
    pub disk: Arc<dyn Disk>,
    pub cluster: ClusterId,
    pub directory: DirectoryId,
    /// Each segment's end, by its start. No segment is empty, none overlap, and both ends are on block boundaries.
    spans: Arc<BTreeMap<Offset, Offset>>,
    bytes_read: Arc<AtomicU64>,
}

/// What a segment's name says.
#[derive(Clone)]
pub struct Name {
    pub span: Range<Offset>,
    pub cluster: ClusterId,
    /// It is here so that the directory's id outlasts the loss of all its metadata (R12).
    pub directory: DirectoryId,
}

impl std::fmt::Display for Name {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Name { span, cluster, directory } = self;
        write!(
            f,
            "log-{:016x}-{:x}-{:032x}-{:016x}",
            span.start,
            span.end - span.start,
            cluster.0,
            directory.0
        )
    }
}

pub fn parse_name(name: &str) -> Option<Name> {
    let mut parts = name.strip_prefix("log-")?.splitn(4, '-');
    let start = u64::from_str_radix(parts.next()?, 16).ok()?;
    let end = start.checked_add(u64::from_str_radix(parts.next()?, 16).ok()?)?;
    let cluster = ClusterId(u128::from_str_radix(parts.next()?, 16).ok()?);
    let directory = DirectoryId(u64::from_str_radix(parts.next()?, 16).ok()?);
    Some(Name { span: start..end, cluster, directory })
        .filter(|parsed| start < end && end < 1 << 62 && parsed.to_string() == name)
}

impl Segments {
    pub fn new(
        disk: Arc<dyn Disk>,
        cluster: ClusterId,
        directory: DirectoryId,
        files: &[(String, u64)],
    ) -> Segments {
        let mut segments =
            Segments { disk, cluster, directory, spans: Arc::default(), bytes_read: Arc::default() };
        segments.relist(files);
        segments
    }

    /// Takes the segments from a listing of the directory. A name that would break the rules of `spans` is ignored.
    pub fn relist(&mut self, files: &[(String, u64)]) {
        self.spans = Arc::default();
        for name in files.iter().filter_map(|(name, _)| parse_name(name)) {
            if name.directory == self.directory && self.has_place_for(&name) {
                self.insert(name.span);
            }
        }
    }

    /// Takes in the segments that have another directory's name, such as those copied from a peer, unless this one has
    /// its own in their place. They are renamed. Returns whether there were any.
    pub fn adopt(&mut self, files: &[(String, u64)]) -> Result<bool, Failure> {
        let known = self.spans.len();
        for name in files.iter().filter_map(|(name, _)| parse_name(name)) {
            if self.has_place_for(&name) {
                self.disk.rename(&name.to_string(), &self.name(&name.span))?;
                self.insert(name.span);
            }
        }
        Ok(self.spans.len() > known)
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

    pub fn name(&self, segment: &Range<Offset>) -> String {
        Name { span: segment.clone(), cluster: self.cluster, directory: self.directory }.to_string()
    }

    pub fn all(&self) -> impl DoubleEndedIterator<Item = Range<Offset>> + '_ {
        self.spans.iter().map(|(&start, &end)| start..end)
    }

    /// Where the last segment ends.
    pub fn end(&self) -> Offset {
        self.all().next_back().map_or(0, |segment| segment.end)
    }

    /// The segments that have a byte of `span`.
    pub fn within(&self, span: Range<Offset>) -> impl DoubleEndedIterator<Item = Range<Offset>> + '_ {
        let first = self.at(span.start).map_or(span.start, |segment| segment.start);
        let near = self.spans.range(first..span.end.max(first)).filter(move |_| !span.is_empty());
        near.map(|(&start, &end)| start..end)
    }

    pub fn at(&self, offset: Offset) -> Option<Range<Offset>> {
        let (&start, &end) = self.spans.range(..=offset).next_back()?;
        (offset < end).then_some(start..end)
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

    pub fn insert(&mut self, segment: Range<Offset>) {
        assert!(!segment.is_empty() && self.is_aligned(&segment), "{segment:?} is not whole blocks");
        assert_eq!(self.within(segment.clone()).next(), None, "{segment:?} overlaps a segment");
        Arc::make_mut(&mut self.spans).insert(segment.start, segment.end);
    }

    pub fn remove(&mut self, segment: &Range<Offset>) {
        Arc::make_mut(&mut self.spans).remove(&segment.start);
    }

    /// Appends the bytes of `span`, which is in whole blocks. What is missing or cannot be read appears as
    /// [`UNREADABLE`], and so is damage like any other.
    pub fn read(&self, span: Range<Offset>, into: &mut Vec<u8>) {
        assert!(self.is_aligned(&span), "{span:?} is not whole blocks");
        let base = into.len();
        into.resize(base + (span.end - span.start) as usize, UNREADABLE);
        for segment in self.within(span.clone()) {
            let (start, end) = (span.start.max(segment.start), span.end.min(segment.end));
            let Ok(file) = open_with_retry(&*self.disk, &self.name(&segment)) else { continue };
            let part = &mut into[base + (start - span.start) as usize..base + (end - span.start) as usize];
            self.read_what_can_be_read(&*file, start - segment.start, part);
            self.bytes_read.fetch_add(end - start, Relaxed);
        }
    }

    /// Halves a failing read until only the bad blocks are left out. A block is tried twice, since an error may pass,
    /// and it may hold the last copy of an entry.
    fn read_what_can_be_read(&self, file: &dyn File, offset: u64, into: &mut [u8]) {
        let block = self.block_bytes() as usize;
        match file.read(offset, into) {
            Ok(read) => into[read..].fill(UNREADABLE),
            Err(_) if into.len() <= block => {
                let read = file.read(offset, into).unwrap_or(0);
                into[read..].fill(UNREADABLE);
            }
            Err(_) => {
                let (front, back) = into.split_at_mut(into.len() / block / 2 * block);
                self.read_what_can_be_read(file, offset, front);
                self.read_what_can_be_read(file, offset + front.len() as u64, back);
            }
        }
    }

    /// The parts of `span` that do not hold the fill, rounded out to the ends of their blocks.
    pub fn not_fill(&self, span: Range<Offset>) -> Vec<Range<Offset>> {
        let (block, mut found, mut bytes) = (self.block_bytes(), Vec::<Range<Offset>>::new(), Vec::new());
        for segment in self.within(span.clone()) {
            let end = span.end.min(segment.end).next_multiple_of(block);
            let first = span.start.max(segment.start) / block * block;
            for at in (first..end).step_by(FILL_WRITE_BYTES as usize) {
                bytes.clear();
                self.read(at..end.min(at + FILL_WRITE_BYTES), &mut bytes);
                for (bytes, at) in bytes.chunks(block as usize).zip((at..).step_by(block as usize)) {
                    let from = span.start.max(at);
                    if self.cluster.words_of_fill(from, &bytes[(from - at) as usize..]).all(|is_fill| is_fill)
                    {
                        continue;
                    }
                    match found.last_mut() {
                        Some(last) if last.end == from && last.end - last.start < FILL_WRITE_BYTES => {
                            last.end += block
                        }
                        _ => found.push(from..at + block),
                    }
                }
            }
        }
        found
    }
}

/// The next segment, under a temporary name. Writing its fill is slow, so that is done ahead of time, on any thread.
#[derive(Clone)]
pub struct Spare {
    pub(crate) segments: Segments,
    pub(crate) name: String,
    pub(crate) span: Range<Offset>,
    /// Bytes before this are left as zeros. They are a hole that a repair is about to write, and fill there would
    /// claim that the log ended.
    pub(crate) fill_from: Offset,
    /// Set if the log could not wait, and the segment has been made on the node's own thread.
    pub(crate) cancelled: Arc<AtomicBool>,
}

impl Spare {
    /// Writes and syncs the file. `spend` is told of each write beforehand, and may delay it.
    pub fn prepare(self, spend: &mut dyn FnMut(u64)) -> Result<Spare, Failure> {
        // If the removal fails too, the next boot does it.
        self.write(spend).inspect_err(|_| _ = self.segments.disk.remove(&self.name))?;
        Ok(self)
    }

    fn write(&self, spend: &mut dyn FnMut(u64)) -> Result<(), Failure> {
        let (Range { start, end }, block) = (self.span.clone(), self.segments.block_bytes());
        if self.cancelled.load(Relaxed) {
            return Ok(());
        }
        let file = self.segments.disk.create(&self.name)?;
        let fill_from = self.fill_from.clamp(start, end);
        for at in (fill_from / block * block..end).step_by(FILL_WRITE_BYTES as usize) {
            let mut bytes = vec![0; FILL_WRITE_BYTES.min(end - at) as usize];
            let from = fill_from.max(at);
            self.segments.cluster.fill(from, &mut bytes[(from - at) as usize..]);
            spend(bytes.len() as u64);
            if self.cancelled.load(Relaxed) {
                return Ok(());
            }
            file.write(at - start, &bytes)?;
        }
        if fill_from == end {
            file.set_len(end - start)?;
        }
        sync_file(&*file)
    }
}
