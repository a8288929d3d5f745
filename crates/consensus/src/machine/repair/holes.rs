//! Holes in the log: how they become known, and putting fetched entries into them.

use crate::machine::Consensus;
use crate::{Batch, EntryRange, Event, Offset, Time, Write};
use std::ops::Range;

impl Consensus {
    /// These entries are not intact on disk after all.
    pub fn handle_damage(&mut self, now: Time, range: EntryRange) {
        self.now = now;
        self.log.lose(&range);
        self.out.tell(Event::Damaged(range));
        self.on_damage();
    }

    /// The entries of `range` that would go into holes. A write that shares a block with others fails if it
    /// cannot read that block, so look at both ends of each first.
    pub fn holes_in(&self, range: &EntryRange) -> Vec<EntryRange> {
        let known =
            self.log.chain().overlap(range).filter(|_| self.log.is_anchored() && !self.log.is_whole());
        let Some(known) = known else { return Vec::new() };
        let holes = self.repair.unreadable.yet_to_come(self.log.lacking_after(self.log.chain().start()));
        holes.iter().filter_map(|hole| hole.overlap(&known)).collect()
    }

    /// A block that is about to be rewritten cannot be read, and its entries have been reported as damage.
    pub fn handle_unreadable(&mut self, block: Range<Offset>) {
        // If one of them is still held, the error has passed.
        if !self.log.intact().any(|range| range.touches(&block)) {
            self.repair.unreadable.insert(block);
            self.give_up_blocks();
        }
    }

    /// Takes from `batch` the entries that are in this node's chain and not on its disk.
    pub(crate) fn fill_holes(&mut self, batch: &Batch) {
        for part in self.holes_in(&batch.range).iter().filter_map(|hole| batch.within(hole)) {
            if self.repair.unreadable.bars(&part.range) {
                self.repair.unreadable.hold_back(part);
            } else {
                self.log.fill(part.range);
                self.out.write(Write::Put(part));
            }
        }
        self.give_up_blocks();
    }

    pub(super) fn give_up_blocks(&mut self) {
        if self.repair.unreadable.is_empty() || !self.log.is_anchored() || self.halted.is_some() {
            return;
        }
        let (blocks, in_hand) = self.repair.unreadable.release(self.wanted_holes());
        blocks.into_iter().for_each(|block| self.out.write(Write::GiveUp(block)));
        in_hand.iter().for_each(|entries| self.fill_holes(entries));
    }
}
