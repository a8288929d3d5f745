//! Recognises the parts of a segment that have not been written yet, which are called *blank*.
//!
//! That is how a torn write is told from a corrupt one, so neither damage nor a client's value may ever pass for blank
//! space. Three things cannot be imitated, because they depend on the cluster's secret id and on their place:
//!
//! - the fill, with which a new segment is written before it is used;
//! - in a recycled segment, the *old headers* of the entries that it held before;
//! - and there, the milestones of those entries that were packed. Each counts as an old header at the start of its block.
//!
//! Every block of a segment shows one of them until it is written. The rest of a recycled block proves nothing:
//! clients chose those bytes, and they may be zeros.

use crate::ClusterId;
use crate::cluster::WORD;
use crate::entry::{HEADER_BYTES, Header};
use caulk_consensus::Offset;
use std::ops::Range;

/// What blank space looks like in one segment.
///
/// Each method takes a `span` of the log that lies within one block, and the `bytes` from its start on. They should
/// go on for a header's length beyond the span.
#[derive(Clone, Copy)]
pub struct Blank {
    pub cluster: ClusterId,
    pub block_bytes: u64,
    /// If the segment is recycled: by how much the offsets of its earlier use were lower. Never zero.
    pub recycled_after: Option<u64>,
    /// Each offset has the fill of the one that is so much higher. The sum wraps around.
    pub fill_shift: u64,
}

impl Blank {
    /// Sets `bytes` to the fill that belongs at `offset`.
    pub fn fill(self, offset: Offset, bytes: &mut [u8]) {
        self.cluster.fill(offset.wrapping_add(self.fill_shift), bytes);
    }

    /// Whether some of `span` was never written, so that the write which should have covered it did not finish.
    pub fn shows_in(self, span: Range<Offset>, bytes: &[u8]) -> bool {
        self.words_of_fill(&span, bytes).any(|is_fill| is_fill) || self.has_old_header(span, bytes)
    }

    /// Whether `span` can be left as it is beyond the log's end: it shows that it is unwritten, and no entry begins in it.
    pub fn is_whole(self, span: Range<Offset>, bytes: &[u8]) -> bool {
        let has_new_header = || words(span.clone(), bytes).any(|(at, rest)| self.is_header(at, rest));
        self.words_of_fill(&span, bytes).all(|is_fill| is_fill)
            || self.has_old_header(span.clone(), bytes) && !has_new_header()
    }

    /// A header that runs on into the next block does not count. Writing that block alone would destroy it.
    pub fn has_old_header(self, span: Range<Offset>, bytes: &[u8]) -> bool {
        let Some(distance) = self.recycled_after else { return false };
        let begins_a_block = span.start.is_multiple_of(self.block_bytes) && !span.is_empty();
        if begins_a_block && bytes.starts_with(&self.cluster.milestone(span.start - distance)) {
            return true;
        }
        let last_start = (span.start + 1).next_multiple_of(self.block_bytes) - HEADER_BYTES as u64;
        words(span.start..span.end.min(last_start + 1), bytes)
            .any(|(at, rest)| Header::is_plausible(rest) && self.is_header(at - distance, rest))
    }

    fn is_header(self, at: Offset, bytes: &[u8]) -> bool {
        Header::read(self.cluster, at, bytes).is_some()
    }

    fn words_of_fill(self, span: &Range<Offset>, bytes: &[u8]) -> impl Iterator<Item = bool> {
        debug_assert!(span.end <= (span.start + 1).next_multiple_of(self.block_bytes));
        self.cluster.words_of_fill(
            span.start.wrapping_add(self.fill_shift),
            &bytes[..(span.end - span.start) as usize],
        )
    }
}

/// The offset of each word of `span`, with the bytes from there on.
fn words(span: Range<Offset>, bytes: &[u8]) -> impl Iterator<Item = (Offset, &[u8])> {
    span.clone().step_by(WORD).map(move |at| (at, &bytes[(at - span.start) as usize..]))
}

/// Cuts `span` at the boundaries of blocks.
pub fn by_block(span: Range<Offset>, block_bytes: u64) -> impl Iterator<Item = Range<Offset>> {
    let blocks = (span.start / block_bytes * block_bytes..span.end).step_by(block_bytes as usize);
    blocks.map(move |at| at.max(span.start)..span.end.min(at + block_bytes)).filter(|part| !part.is_empty())
}

/// Joins spans that adjoin, up to about `longest` bytes each, so that they can be written together.
pub fn joined(spans: impl Iterator<Item = Range<Offset>>, longest: u64) -> Vec<Range<Offset>> {
    let mut joined = Vec::<Range<Offset>>::new();
    for span in spans {
        match joined.last_mut() {
            Some(last) if last.end == span.start && last.end - last.start < longest => last.end = span.end,
            _ => joined.push(span),
        }
    }
    joined
}
