//! The log's bytes as one address space, cut into files.
//!
//! A segment has no header to lose: its name says which cluster and which bytes it is for.

use crate::failure::{Failure, sync_file};
use crate::{ClusterId, Disk, File};
use caulk_consensus::Offset;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// Stands in for bytes that cannot be read. It is neither fill nor padding, so every check fails on it.
pub const UNREADABLE: u8 = 0xEE;
/// The size of one write while a segment is filled: small enough not to hold up the log's own.
const FILL_WRITE_BYTES: u64 = 256 << 10;
/// Files with this prefix are unfinished or condemned, and are removed at boot.
pub const TEMPORARY: &str = "tmp-";

/// Cheap to clone, so that each reader has its own.
#[derive(Clone)]
pub struct Segments {
    pub disk: Arc<dyn Disk>,
    pub cluster: ClusterId,
    /// Each segment's end, by its start. They never overlap.
    spans: Arc<BTreeMap<Offset, Offset>>,
    bytes_read: Arc<AtomicU64>,
}

pub fn parse_name(name: &str) -> Option<(Range<Offset>, ClusterId)> {
    let mut parts = name.strip_prefix("log-")?.splitn(3, '-');
    let start = u64::from_str_radix(parts.next()?, 16).ok()?;
    let end = start.checked_add(u64::from_str_radix(parts.next()?, 16).ok()?)?;
    let cluster = ClusterId(u128::from_str_radix(parts.next()?, 16).ok()?);
    (start < end && end < 1 << 62 && name == name_of(&(start..end), cluster)).then_some((start..end, cluster))
}

fn name_of(span: &Range<Offset>, cluster: ClusterId) -> String {
    format!("log-{:016x}-{:x}-{:032x}", span.start, span.end - span.start, cluster.0)
}

impl Segments {
    pub fn new(disk: Arc<dyn Disk>, cluster: ClusterId, files: &[(String, u64)]) -> Segments {
        let mut segments = Segments { disk, cluster, spans: Arc::default(), bytes_read: Arc::default() };
        segments.relist(files);
        segments
    }

    pub fn relist(&mut self, files: &[(String, u64)]) {
        self.spans = Arc::default();
        let block = self.block_bytes();
        for (span, cluster) in files.iter().filter_map(|(name, _)| parse_name(name)) {
            let aligned = span.start.is_multiple_of(block) && span.end.is_multiple_of(block);
            if cluster == self.cluster && aligned && self.within(span.clone()).next().is_none() {
                self.insert(span);
            }
        }
    }

    pub fn block_bytes(&self) -> u64 {
        self.disk.block_bytes()
    }

    pub fn bytes_read(&self) -> u64 {
        self.bytes_read.load(Relaxed)
    }

    pub fn name(&self, segment: &Range<Offset>) -> String {
        name_of(segment, self.cluster)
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

    /// The segment to make for `offset`, which has none: of the usual size, unless its neighbours are not.
    pub fn gap_for(&self, offset: Offset, segment_bytes: u64) -> Range<Offset> {
        let start = offset - offset % segment_bytes;
        let before = self.within(start..offset).next_back().map_or(start, |segment| segment.end);
        let after = self.within(offset..start + segment_bytes).next().map(|segment| segment.start);
        before..after.unwrap_or(start + segment_bytes)
    }

    pub fn insert(&mut self, segment: Range<Offset>) {
        Arc::make_mut(&mut self.spans).insert(segment.start, segment.end);
    }

    pub fn remove(&mut self, segment: &Range<Offset>) {
        Arc::make_mut(&mut self.spans).remove(&segment.start);
    }

    /// Appends the bytes of `span`, which is in whole blocks. A read error is damage like any other.
    pub fn read(&self, span: Range<Offset>, into: &mut Vec<u8>) {
        let base = into.len();
        into.resize(base + (span.end - span.start) as usize, UNREADABLE);
        for segment in self.within(span.clone()) {
            let (start, end) = (span.start.max(segment.start), span.end.min(segment.end));
            let Ok(file) = self.disk.open(&self.name(&segment)) else { continue };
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

    /// The stretches of blocks in `span` that do not hold the fill from `span.start` on.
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

/// A segment in the making, under a temporary name. Preparing it is slow, and any thread may do that.
#[derive(Clone)]
pub struct Spare {
    pub(crate) segments: Segments,
    pub(crate) name: String,
    pub(crate) span: Range<Offset>,
    /// Bytes before this are a hole that repair is about to write over, so they are left as zeros.
    pub(crate) fill_from: Offset,
    /// Its segment has been made in a hurry.
    pub(crate) cancelled: Arc<AtomicBool>,
}

impl Spare {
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
