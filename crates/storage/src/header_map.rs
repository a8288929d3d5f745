//! Remembers which blocks of each segment have got a header, so that it can be recycled without being read.
//!
//! Only appends are noted, and only in memory. Any other write to a segment, or any damage that is found in it, ends that
//! knowledge, and the segment is then read as it would be after a restart. A header that rots unnoticed makes a blank block look
//! written, which errs on the safe side (journal/recycling-segments.md).

use crate::entry::{self, HEADER_BYTES};
use crate::segments::Segments;
use caulk_consensus::Offset;
use std::collections::BTreeMap;
use std::ops::Range;

/// A bit for each block of one segment: whether a header lies wholly within it.
#[derive(Clone)]
pub struct HeaderMap(Vec<u8>);

impl HeaderMap {
    pub fn has_header(&self, block: u64) -> bool {
        self.0.get(block as usize / 8).is_some_and(|bits| bits & 1 << (block % 8) != 0)
    }
}

/// Those of the segments that have been appended to from their first byte on, by where they end.
#[derive(Default)]
pub struct HeaderMaps(BTreeMap<Offset, (Offset, HeaderMap)>);

impl HeaderMaps {
    /// The entries in `bytes` are being appended at `start`.
    pub fn note_append(&mut self, segments: &Segments, start: Offset, bytes: &[u8]) {
        let block_bytes = segments.block_bytes();
        let whole_in_a_block = |at: &Offset| at % block_bytes + HEADER_BYTES as u64 <= block_bytes;
        let mut headers = entry::starts(start, bytes).filter(whole_in_a_block).peekable();
        for segment in segments.within(start..start + bytes.len() as u64) {
            if start <= segment.start {
                let bits = vec![0; (segment.end - segment.start).div_ceil(8 * block_bytes) as usize];
                self.0.insert(segment.end, (segment.start, HeaderMap(bits)));
            }
            let mut map = self.0.get_mut(&segment.end).filter(|(from, _)| *from == segment.start);
            while let Some(at) = headers.next_if(|&at| at < segment.end) {
                if let Some((_, HeaderMap(bits))) = &mut map {
                    let block = (at - segment.start) / block_bytes;
                    bits[block as usize / 8] |= 1 << (block % 8);
                }
            }
        }
    }

    /// Nothing is known any more of the segments that touch `span`.
    pub fn forget(&mut self, span: Range<Offset>) {
        self.0.retain(|&end, &mut (start, _)| end <= span.start || span.end <= start);
    }

    /// The segment has been trimmed, and so have all before it.
    pub fn take(&mut self, segment: &Range<Offset>) -> Option<HeaderMap> {
        let map = self.0.remove(&segment.end).filter(|(start, _)| *start == segment.start);
        self.forget(0..segment.end);
        map.map(|(_, map)| map)
    }
}
