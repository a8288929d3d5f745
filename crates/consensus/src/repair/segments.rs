//! R9: fetched log that the node gathers in memory, so that it holds up the log's own writes as little as can be.
//!
//! Gathered entries are only in memory. They count for nothing, except that they are not asked for again. So they may wait only
//! while nothing else waits for just them.

use super::Repair;
use crate::context::Context;
use crate::{Batch, EntryRange, Log, Offset, Write};
use std::ops::Range;

impl Repair {
    /// Whether the fetched entries of `span` may wait in memory. A node `is_led` if it has a leader, and does not survey.
    pub fn may_hold(&self, span: &Range<Offset>, is_led: bool, cx: &Context) -> bool {
        let log = &cx.log;
        // An election may wait for a log that is not whole, and a peer that surveys for an entry that it has asked for.
        let is_awaited = !is_led && !log.is_whole() || self.doubts.sought().any(|at| span.contains(&at));
        log.is_anchored()
            && cx.evidence.is_proven()
            && !cx.is_halted()
            && span.end <= log.commit().end
            && !is_awaited
    }

    /// Whether all the entries of `segment` will be fetched, at about the same time.
    pub fn wants_whole(segment: &Range<Offset>, log: &Log) -> bool {
        // The log on one side of such an entry may not be fetched for long, or ever.
        let mut borders = log.checkpoints().iter().map(|held| held.at.end);
        let in_segment = |hole: &EntryRange| {
            hole.last.end.min(segment.end).saturating_sub(hole.after.end.max(segment.start))
        };
        let bytes = segment.end - segment.start;
        log.holes().touching(segment.clone()).map(in_segment).sum::<u64>() == bytes
            && [0, bytes].contains(&log.skipped().bytes_in(segment.clone()))
            && !borders.any(|end| segment.start < end && end < segment.end)
    }

    pub fn on_gathered(&mut self, range: EntryRange, cx: &mut Context) {
        self.pace.count(range.bytes());
        cx.log.gathered_mut().insert(range);
    }

    /// These gathered entries wait no longer. If they are a whole segment, a `file` may hold them already. Returns whether that is
    /// taken into the log.
    pub fn on_released(&mut self, mut batches: Vec<Batch>, file: Option<u64>, cx: &mut Context) -> bool {
        batches.iter().for_each(|batch| cx.log.gathered_mut().remove(&batch.range));
        let is_lacking = |batch: &Batch| cx.log.holes_in(&batch.range) == [batch.range];
        if let Some(file) = file.filter(|_| batches.iter().all(is_lacking)) {
            cx.fill(Write::Install { file, batches });
            return true;
        }
        let needless_to = if cx.log.is_whole() { cx.log.trim().end } else { 0 };
        batches.retain(|batch| batch.range.last.end > needless_to);
        self.fill_holes(&batches, cx);
        false
    }
}
