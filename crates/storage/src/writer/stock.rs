//! The segments that are ready beyond the one that the log needs next.
//!
//! A trimmed segment that waits to be recycled is lost at a restart, since it cannot be told from a spare. One that is in stock is not.
//! So a file that needs hardly any fill goes into stock early, and comes out again if something else needs the space.

use super::Writer;
use caulk_consensus::Offset;
use std::sync::atomic::Ordering::Relaxed;

/// A file is cheap to recycle if at most one block in so many needs the fill.
const BLOCKS_PER_FILLED: u64 = 4;

impl Writer {
    pub fn is_next_spare_cheap(&self) -> bool {
        let blocks = self.segment_bytes / self.segments.block_bytes();
        let headers = self.recyclable.front().and_then(|(_, _, headers)| headers.as_ref());
        headers.is_some_and(|headers| (blocks - headers.blocks()) * BLOCKS_PER_FILLED <= blocks)
    }

    /// Whatever lay before `held_from`, and is not in stock yet, will be read before it is recycled.
    pub fn distrust_adopted_maps(&mut self, held_from: Offset) {
        if !std::mem::take(&mut self.headers.has_adopted) {
            return;
        }
        self.headers.forget(0..held_from);
        self.recyclable.iter_mut().for_each(|(_, _, headers)| *headers = None);
        if let Some(spare) = self.ordered.take_if(|spare| spare.headers.is_some()) {
            spare.cancelled.store(true, Relaxed);
            self.old_spares.push(spare.name);
        }
    }

    /// Takes the last segments out of use, as far as that leaves `kept` bytes of room. Returns their new names.
    pub fn give_up_stock(&mut self, kept: u64) -> Vec<String> {
        let from = self.end.max(self.written_to).saturating_add(kept);
        let unused = Vec::from_iter(self.segments.all().rev().take_while(|segment| segment.start >= from));
        let mut names = Vec::new();
        for segment in unused {
            let Some(name) = self.retire(&self.segments.name(&segment)) else { break };
            self.segments.remove(&segment);
            self.open.retain(|(start, ..)| *start != segment.start);
            names.push(name);
        }
        // Each has the fill of a segment that will be made again.
        self.old_spares.extend(names.iter().cloned());
        names
    }
}
