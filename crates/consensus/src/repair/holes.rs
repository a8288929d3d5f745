//! Putting fetched entries into the log's holes.

use super::Repair;
use crate::context::Context;
use crate::{Batch, Write};

impl Repair {
    /// Takes from `batches` the entries that are in this node's chain and not on its disk. An entry's id covers its bytes
    /// and all that came before it, so it does not matter who sent them.
    pub fn fill_holes(&mut self, batches: &[Batch], cx: &mut Context) {
        self.put_all(batches, cx);
        self.give_up_blocks(cx);
    }

    fn put_all(&mut self, batches: &[Batch], cx: &mut Context) {
        let holes = batches.iter().flat_map(|batch| cx.log.holes_in(&batch.range));
        cx.prepare_to_fill(holes.filter(|hole| !cx.log.unreadable().bars(hole)).collect());
        batches.iter().for_each(|batch| self.put_or_hold_back(batch, cx));
    }

    fn put_or_hold_back(&mut self, batch: &Batch, cx: &mut Context) {
        for part in cx.log.holes_in(&batch.range).iter().filter_map(|hole| batch.within(hole)) {
            if cx.log.unreadable().bars(&part.range) {
                cx.log.unreadable_mut().hold_back(part);
            } else {
                self.pace.count(part.range.bytes());
                cx.fill(Write::Put(part));
            }
        }
    }

    /// Overwrites each unreadable block of which every wanted entry has come from a peer.
    pub fn give_up_blocks(&mut self, cx: &mut Context) {
        if cx.log.unreadable().is_empty() || !cx.log.is_anchored() || cx.is_halted() {
            return;
        }
        let (blocks, in_hand) = cx.log.release_blocks(self.wants_after(&cx.log));
        blocks.into_iter().for_each(|block| cx.out.write(Write::GiveUp(block)));
        self.put_all(&in_hand, cx);
    }
}
