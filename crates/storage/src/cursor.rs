//! Finds entries in the log's bytes without trusting any of them.
//!
//! Segments have no index, which would be one more thing to lose. Each entry's header is checksummed together with
//! its offset instead, so a search can try every eighth byte, forwards or backwards, and pick up again after any
//! damage.

use crate::blank::{self, Blank};
use crate::bulk::{BULKY_BYTES, BulkTurn};
use crate::cluster::WORD;
use crate::entry::{HEADER_BYTES, Header};
use crate::segments::Segments;
use caulk_consensus::{Batch, EntryId, EntryRange, Offset};
use std::ops::Range;

/// Reading ahead starts at this many blocks and doubles, so that one entry costs little and a scan is fast.
const FIRST_READ_BLOCKS: u64 = 2;
const LONGEST_READ_BLOCKS: u64 = 64;

/// A buffered view of the log. Whatever cannot be read appears as bytes that fail every check.
pub struct Cursor<'a> {
    pub segments: &'a Segments,
    /// The log's bytes from `base` on. Both ends are on block boundaries.
    window: Vec<u8>,
    base: Offset,
    read_ahead: u64,
    /// The caller expects to read up to here, and little beyond.
    wanted_to: Offset,
    /// Nothing is read ahead beyond this.
    pub horizon: Offset,
    /// It is taken before a bulky entry is read.
    pub(crate) turn: Option<&'a BulkTurn>,
}

/// An entry that passed its checks.
#[derive(Clone, Copy)]
pub struct Intact {
    pub header: Header,
    pub parent: EntryId,
}

impl Intact {
    pub fn range(&self) -> EntryRange {
        EntryRange { after: self.parent, last: self.header.id }
    }

    /// Whether the entry is one of `range`'s, and not another leader's at the same place.
    pub fn is_in(&self, range: &EntryRange) -> bool {
        range.contains(self.header.id) && (self.parent == range.after || range.contains(self.parent))
    }
}

impl<'a> Cursor<'a> {
    pub fn new(segments: &'a Segments) -> Cursor<'a> {
        Cursor {
            segments,
            window: Vec::new(),
            base: 0,
            read_ahead: FIRST_READ_BLOCKS * segments.block_bytes(),
            wanted_to: 0,
            horizon: Offset::MAX,
            turn: None,
        }
    }

    /// For reading forwards to about `end`. Its reads are long from the start, and do not go past `end`.
    pub fn towards(segments: &'a Segments, end: Offset) -> Cursor<'a> {
        Cursor { wanted_to: end, ..Cursor::new(segments) }
    }

    pub fn bytes(&mut self, span: Range<Offset>) -> &[u8] {
        let loaded = self.base..self.base + self.window.len() as u64;
        if span.start < loaded.start || span.end > loaded.end {
            self.load(span.clone(), loaded);
        }
        debug_assert!(self.segments.is_aligned(&(self.base..self.base + self.window.len() as u64)));
        &self.window[(span.start - self.base) as usize..(span.end - self.base) as usize]
    }

    fn load(&mut self, span: Range<Offset>, loaded: Range<Offset>) {
        let block = self.segments.block_bytes();
        let (start, end) = (span.start / block * block, span.end.next_multiple_of(block));
        let longest = LONGEST_READ_BLOCKS * block;
        let wanted = self.wanted_to.saturating_sub(loaded.end).min(longest).next_multiple_of(block);
        let missing = if (loaded.start..=loaded.end).contains(&start) {
            self.window.drain(..(start - loaded.start) as usize);
            self.base = start;
            if wanted > 0 {
                return self.segments.read(loaded.end..end.max(loaded.end + wanted), &mut self.window);
            }
            loaded.end..end.max((loaded.end + self.read_ahead).min(self.horizon / block * block))
        } else {
            let backwards = start < loaded.start;
            self.window.clear();
            self.base = if backwards { start.saturating_sub(self.read_ahead) } else { start };
            self.base..end
        };
        self.segments.read(missing, &mut self.window);
        self.read_ahead = (self.read_ahead * 2).min(longest);
    }

    /// The header at `start`, if its checksum is right. The payload is not checked.
    pub fn header(&mut self, start: Offset) -> Option<Header> {
        let cluster = self.segments.cluster;
        Header::read(cluster, start, self.bytes(start..start + HEADER_BYTES as u64))
    }

    /// The entry's bytes, padding included.
    pub fn entry(&mut self, header: &Header) -> &[u8] {
        if let Some(turn) = self.turn.filter(|_| header.stride() as u64 > BULKY_BYTES) {
            turn.take();
        }
        self.bytes(header.start..header.id.end)
    }

    /// The intact entry that begins at `start` and ends by `limit`.
    pub fn intact(&mut self, start: Offset, limit: Offset) -> Option<Intact> {
        let header = self.header(start).filter(|header| header.id.end <= limit)?;
        let parent = header.verify(self.segments.cluster, self.entry(&header))?;
        Some(Intact { header, parent }).filter(|entry| entry.range().is_well_formed())
    }

    /// Whether some of `span` was never written.
    pub fn shows_blank(&mut self, span: Range<Offset>) -> bool {
        blank::by_block(span, self.segments.block_bytes()).any(|part| {
            let (blank, bytes) = self.part_of_block(&part);
            blank.shows_in(part, bytes)
        })
    }

    /// Whether an old header lies between `start` and the next boundary of blocks.
    pub fn has_old_header_in_rest_of_block(&mut self, start: Offset) -> bool {
        let rest = start..start.next_multiple_of(self.segments.block_bytes());
        !rest.is_empty() && {
            let (blank, bytes) = self.part_of_block(&rest);
            blank.has_old_header(rest, bytes)
        }
    }

    /// Whether all of `part`, which lies in one block, is blank.
    pub fn is_blank(&mut self, part: Range<Offset>) -> bool {
        let (blank, bytes) = self.part_of_block(&part);
        blank.is_whole(part, bytes)
    }

    /// The parts of the segments in `span` that are not blank, rounded out to the ends of their blocks. Each is about
    /// `longest` bytes at most.
    pub fn not_blank(segments: &Segments, span: Range<Offset>, longest: u64) -> Vec<Range<Offset>> {
        let block = segments.block_bytes();
        let cursor = &mut Cursor::towards(segments, span.end);
        let parts = segments.within(span.clone()).flat_map(|segment| {
            blank::by_block(
                span.start.max(segment.start)..span.end.min(segment.end).next_multiple_of(block),
                block,
            )
        });
        blank::joined(parts.filter(|part| !cursor.is_blank(part.clone())), longest)
    }

    fn part_of_block(&mut self, part: &Range<Offset>) -> (Blank, &[u8]) {
        let blank = self.segments.blank_at(part.start);
        let beyond = if blank.recycled_after.is_some() { HEADER_BYTES as u64 } else { 0 };
        (blank, self.bytes(part.start..part.end + beyond))
    }

    /// Whether `words`, which lie in one block, are one byte over and over, as when they are zeroed or cut off. A header's first
    /// word is made of hashes, so none begins there.
    pub fn is_void(&mut self, words: Range<Offset>) -> bool {
        let bytes = self.bytes(words);
        bytes[1..] == bytes[..bytes.len() - 1]
    }

    /// The words of each block that begin in `span`, passing over missing segments.
    fn words_by_block(
        &self,
        span: Range<Offset>,
    ) -> impl DoubleEndedIterator<Item = Range<Offset>> + use<'a> {
        let (block, word) = (self.segments.block_bytes(), WORD as u64);
        self.segments.within(span.clone()).flat_map(move |segment| {
            let start = span.start.max(segment.start).next_multiple_of(word);
            let end = span.end.min(segment.end).next_multiple_of(word);
            let parts = (start / block..end.div_ceil(block))
                .map(move |n| start.max(n * block)..end.min((n + 1) * block));
            parts.filter(|part| !part.is_empty())
        })
    }

    /// The first thing that `find` sees at a place in `span` where an entry could begin.
    pub fn first_in<T>(
        &mut self,
        span: Range<Offset>,
        find: impl Fn(&mut Self, Offset) -> Option<T>,
    ) -> Option<T> {
        self.words_by_block(span).find_map(|words| self.find_among(words.clone(), starts(words), &find))
    }

    /// The same, from the end of `span` backwards.
    pub fn last_in<T>(
        &mut self,
        span: Range<Offset>,
        find: impl Fn(&mut Self, Offset) -> Option<T>,
    ) -> Option<T> {
        self.words_by_block(span)
            .rev()
            .find_map(|words| self.find_among(words.clone(), starts(words).rev(), &find))
    }

    /// The first try loads the block, in the direction of the search.
    fn find_among<T>(
        &mut self,
        words: Range<Offset>,
        mut starts: impl Iterator<Item = Offset>,
        find: &impl Fn(&mut Self, Offset) -> Option<T>,
    ) -> Option<T> {
        match find(self, starts.next()?) {
            None if !self.is_void(words) => starts.find_map(|start| find(self, start)),
            first => first,
        }
    }

    fn intact_in(&mut self, range: &EntryRange, start: Offset) -> Option<Intact> {
        self.intact(start, range.last.end).filter(|entry| entry.is_in(range))
    }

    /// The first intact entry of `range` that begins at or after `offset`.
    pub fn next_in(&mut self, range: &EntryRange, offset: Offset) -> Option<Intact> {
        self.first_in(offset..range.last.end, |cursor, start| cursor.intact_in(range, start))
    }

    /// The first intact entry of `range` that begins in `span`, and those that follow it there without a break, up to
    /// about `bytes`.
    pub fn batch_in(&mut self, range: &EntryRange, span: Range<Offset>, bytes: u64) -> Option<Batch> {
        let span = span.start.max(range.after.end)..span.end.min(range.last.end);
        let mut entry = self.first_in(span.clone(), |cursor, start| cursor.intact_in(range, start))?;
        let (after, mut batch) = (entry.parent, Vec::new());
        loop {
            self.copy_entry(&entry.header, &mut batch);
            let last = entry.header.id;
            let wants_more = last.end < span.end && (batch.len() as u64) < bytes;
            match wants_more
                .then(|| self.intact_in(range, last.end))
                .flatten()
                .filter(|next| next.parent == last)
            {
                Some(next) => entry = next,
                None => {
                    return Some(Batch {
                        range: EntryRange { after, last },
                        bytes: batch.into(),
                        configurations: Vec::new(),
                    });
                }
            }
        }
    }

    /// Appends the entry with fresh padding, so that damage there is not passed on.
    pub fn copy_entry(&mut self, header: &Header, into: &mut Vec<u8>) {
        let end = into.len() + header.stride();
        into.extend_from_slice(&self.entry(header)[..header.padding_from()]);
        into.resize(end, 0);
    }

    /// The same bytes as [`Cursor::copy_entry`] gives. They take the window with them, so that there is no second copy.
    pub fn take_entry(&mut self, header: &Header) -> Vec<u8> {
        self.entry(header);
        let mut entry = std::mem::take(&mut self.window);
        entry.drain(..(header.start - self.base) as usize);
        entry.truncate(header.padding_from());
        entry.resize(header.stride(), 0);
        entry
    }

    /// The last intact entry of `range` that begins at or before `offset`.
    pub fn previous_in(&mut self, range: &EntryRange, offset: Offset) -> Option<Intact> {
        self.last_in(range.after.end..offset + 1, |cursor, start| cursor.intact_in(range, start))
    }
}

fn starts(words: Range<Offset>) -> impl DoubleEndedIterator<Item = Offset> {
    const STEP: u64 = WORD as u64;
    (words.start / STEP..words.end / STEP).map(|word| word * STEP)
}
