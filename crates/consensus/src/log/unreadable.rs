//! Blocks of the log that cannot be read, and that a repair or an append must write part of.
//!
//! Only a write makes such a block readable again, and that destroys the other entries in it. But the read error may
//! pass, and one of those may be a last copy. So the block is written over only once every entry that is wanted of it
//! has come from a peer.

use crate::{Batch, EntryRange, Offset};
use std::ops::Range;

#[derive(Debug, Default)]
pub struct Unreadable {
    blocks: Vec<Range<Offset>>,
    /// Fetched entries that cannot be written until the other entries of their block have come too.
    in_hand: Vec<Batch>,
}

impl Unreadable {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    pub fn insert(&mut self, block: Range<Offset>) {
        if !self.blocks.contains(&block) {
            self.blocks.push(block);
        }
    }

    /// Whether `range` cannot be written yet.
    pub fn bars(&self, range: &EntryRange) -> bool {
        self.blocks.iter().any(|block| range.touches(block))
    }

    pub fn hold_back(&mut self, entries: Batch) {
        self.in_hand.push(entries);
    }

    /// The parts of `holes` that are not in hand.
    pub(super) fn yet_to_come(&self, holes: Vec<EntryRange>) -> Vec<EntryRange> {
        without(holes, self.in_hand.iter().map(|held| &held.range))
    }

    /// Takes out the blocks in which nothing that is `wanted` is yet to come, and the entries that only they barred.
    pub fn release(&mut self, wanted: Vec<EntryRange>) -> (Vec<Range<Offset>>, Vec<Batch>) {
        let awaited = self.yet_to_come(wanted);
        let blocks =
            self.blocks.extract_if(.., |block| !awaited.iter().any(|hole| hole.touches(block))).collect();
        let (barred, free) =
            std::mem::take(&mut self.in_hand).into_iter().partition(|held| self.bars(&held.range));
        self.in_hand = barred;
        (blocks, free)
    }
}

/// The parts of `holes` that are in none of `ranges`.
pub(super) fn without<'a>(
    holes: Vec<EntryRange>,
    ranges: impl IntoIterator<Item = &'a EntryRange>,
) -> Vec<EntryRange> {
    ranges.into_iter().fold(holes, |holes, range| holes.iter().flat_map(|hole| hole.without(range)).collect())
}
