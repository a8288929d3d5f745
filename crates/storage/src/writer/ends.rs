//! The blocks at the ends of holes that are about to be filled.
//!
//! A repair must know beforehand that it can read them, and then needs their bytes. One call to the disk serves for both ends
//! and for both purposes. A reading is dropped by any write to its block, and by the next sync.

use crate::segments::Segments;
use caulk_consensus::Offset;
use std::collections::BTreeMap;
use std::ops::Range;

/// The ends of a longer hole are read apart.
const LONGEST_HOLE_BLOCKS: u64 = 64;
const MOST_BLOCKS: usize = 1024;

#[derive(Default)]
pub struct Ends(BTreeMap<Offset, Vec<u8>>);

impl Ends {
    /// Returns false if it cannot vouch for both ends of `hole`, for whatever reason.
    pub fn read(&mut self, segments: &Segments, hole: Range<Offset>) -> bool {
        let block = segments.block_bytes();
        let (start, end) = (hole.start / block * block, hole.end.next_multiple_of(block));
        let is_short = (block..=LONGEST_HOLE_BLOCKS * block).contains(&(end - start));
        let segment = segments.at(start).filter(|it| end <= it.end && is_short && self.0.len() < MOST_BLOCKS);
        let Some(segment) = segment else { return false };
        let mut bytes = vec![0; (end - start) as usize];
        let file = segments.disk.open(&segments.name(&segment));
        if file.and_then(|file| file.read(start - segment.start, &mut bytes)).ok() != Some(bytes.len()) {
            return false;
        }
        self.0.insert(start, bytes[..block as usize].into());
        self.0.insert(end - block, bytes[bytes.len() - block as usize..].into());
        true
    }

    pub fn get(&self, block: Offset) -> Option<&[u8]> {
        self.0.get(&block).map(Vec::as_slice)
    }

    /// `span` is in whole blocks.
    pub fn forget(&mut self, span: Range<Offset>) {
        self.0.extract_if(span, |_, _| true).for_each(drop);
    }
}
