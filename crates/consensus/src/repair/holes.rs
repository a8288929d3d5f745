//! Putting fetched entries into the log's holes.

use super::Repair;
use crate::context::Context;
use crate::{Batch, Write};

impl Repair {
    /// Takes from `batch` the entries that are in this node's chain and not on its disk. An entry's id covers its bytes
    /// and all that came before it, so it does not matter who sent them.
    pub fn fill_holes(&mut self, batch: &Batch, cx: &mut Context) {
        for part in cx.log.holes_in(&batch.range).iter().filter_map(|hole| batch.within(hole)) {
            if cx.log.unreadable().bars(&part.range) {
                cx.log.unreadable_mut().hold_back(part);
            } else {
                self.pace.count(part.range.bytes());
                cx.fill(Write::Put(part));
            }
        }
        self.give_up_blocks(cx);
    }

    /// Overwrites each unreadable block of which every wanted entry has come from a peer.
    pub fn give_up_blocks(&mut self, cx: &mut Context) {
        if cx.log.unreadable().is_empty() || !cx.log.is_anchored() || cx.is_halted() {
            return;
        }
        let wanted = self.wanted_holes(&cx.log);
        let (blocks, in_hand) = cx.log.unreadable_mut().release(wanted);
        blocks.into_iter().for_each(|block| cx.out.write(Write::GiveUp(block)));
        in_hand.iter().for_each(|entries| self.fill_holes(entries, cx));
    }
}
