//! R9: skipped log that the node gathers into whole segments, and writes aside from the log's own writes.
//!
//! Gathered entries are only in memory. They count for nothing, except that they are not asked for again. So they may wait only
//! while nothing else waits for just them.

use super::Repair;
use crate::context::Context;
use crate::{Batch, EntryRange, Offset, Write};
use std::ops::Range;

impl Repair {
    /// Whether the fetched entries of `segment` may wait for each other.
    pub fn may_gather(&self, segment: &Range<Offset>, is_led: bool, cx: &Context) -> bool {
        let log = &cx.log;
        // The log on one side of such an entry may not be fetched for long, or ever.
        let mut borders = log.checkpoints().iter().map(|held| held.at.end);
        let in_segment = |hole: &EntryRange| {
            hole.last.end.min(segment.end).saturating_sub(hole.after.end.max(segment.start))
        };
        let is_wanted_whole = log.holes().iter().map(in_segment).sum::<u64>() == segment.end - segment.start
            && segment.end <= log.commit().end
            && !borders.any(|end| segment.start < end && end < segment.end);
        // An election may wait for a log that is not whole, and a peer that surveys for an entry that it has asked for.
        let is_awaited = !is_led && !log.is_whole() || self.doubts.sought().any(|at| segment.contains(&at));
        log.is_anchored()
            && cx.evidence.is_proven()
            && !cx.is_halted()
            && log.skipped().covers(segment)
            && is_wanted_whole
            && !is_awaited
    }

    pub fn on_gathered(&mut self, range: EntryRange, cx: &mut Context) {
        self.pace.count(range.bytes());
        cx.log.gathered_mut().insert(range);
    }

    /// These gathered entries wait no longer. If they are a whole segment, a `file` may hold them already. Returns whether that is
    /// taken into the log.
    pub fn on_released(&mut self, batches: Vec<Batch>, file: Option<u64>, cx: &mut Context) -> bool {
        batches.iter().for_each(|batch| cx.log.gathered_mut().remove(&batch.range));
        let is_lacking = |batch: &Batch| cx.log.holes_in(&batch.range) == [batch.range];
        if let Some(file) = file.filter(|_| batches.iter().all(is_lacking)) {
            cx.fill(Write::Install { file, batches });
            return true;
        }
        let needless_to = if cx.log.is_whole() { cx.log.trim().end } else { 0 };
        batches
            .iter()
            .filter(|batch| batch.range.last.end > needless_to)
            .for_each(|it| self.fill_holes(it, cx));
        false
    }
}
