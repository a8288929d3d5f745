//! Blocks of the log that cannot be read, and that a repair or an append must write part of.
//!
//! Only a write makes such a block readable again, and that destroys the other entries in it. But the read error may
//! pass, and one of those may be a last copy. So the block is written over only once every entry that is wanted of it
//! has come from a peer.

use super::{Holdings, Spans};
use crate::{Batch, EntryId, EntryRange, Offset};
use std::ops::Range;

#[derive(Debug, Default)]
pub struct Unreadable {
    blocks: Vec<Range<Offset>>,
    /// The places of `blocks`.
    barred: Spans,
    /// Fetched entries that cannot be written until the other entries of their block have come too.
    in_hand: Vec<Batch>,
    /// The entries of `in_hand`.
    arrived: Holdings,
}

impl Unreadable {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    pub fn insert(&mut self, block: Range<Offset>) {
        if !self.barred.covers(&block) {
            self.barred.insert(block.clone());
            self.blocks.push(block);
        }
    }

    /// Whether `range` cannot be written yet.
    pub fn bars(&self, range: &EntryRange) -> bool {
        self.barred.within(range.span()).next().is_some()
    }

    pub fn hold_back(&mut self, entries: Batch) {
        self.arrived.insert(entries.range);
        self.in_hand.push(entries);
    }

    pub(super) fn has_in_hand(&self, offset: Offset) -> bool {
        self.arrived.at(offset).is_some()
    }

    /// The parts of `hole` that are not in hand.
    pub(super) fn yet_to_come(&self, hole: EntryRange) -> impl Iterator<Item = EntryRange> {
        self.arrived.lacking_in(hole)
    }

    /// Takes out the blocks in which nothing that is `lacking` after the entry `base` is yet to come, and the entries that only they barred.
    pub(super) fn release(&mut self, lacking: &Holdings, base: EntryId) -> (Vec<Range<Offset>>, Vec<Batch>) {
        let is_settled = |block: &mut Range<Offset>| {
            let near = lacking.touching(block.clone()).filter_map(|hole| hole.starting_at(base));
            !near.flat_map(|hole| self.arrived.lacking_in(hole)).any(|awaited| awaited.touches(block))
        };
        let blocks = Vec::from_iter(self.blocks.extract_if(.., is_settled));
        blocks.iter().for_each(|block| self.barred.remove(block.clone()));
        let (barred, free): (Vec<Batch>, Vec<Batch>) =
            std::mem::take(&mut self.in_hand).into_iter().partition(|held| self.bars(&held.range));
        free.iter().for_each(|held| self.arrived.remove(&held.range));
        self.in_hand = barred;
        (blocks, free)
    }
}
