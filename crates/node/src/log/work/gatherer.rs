//! Gathers fetched log into whole segments, and writes those in a job.
//!
//! As one of the log's own writes, each reply costs a save, the repair journal's syncs and its own bytes, and the node acknowledges
//! nothing meanwhile. A whole segment costs that queue one save and one rename. What cannot be gathered, or can wait no longer, still
//! goes the first way. So a failure here only costs time.

use super::{Outcome, pay};
use crate::job::Priority;
use crate::log::{Context, Open};
use caulk_consensus::{Batch, EntryRange, Offset};
use caulk_storage::{Failure, FetchedSegment, ids};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Replies from several peers overtake each other, so a few segments are begun at a time. One more makes the stalest go.
const MOST_PARTIAL: usize = 3;
/// No more is fetched while so many wait for the disk, the one that is being written among them.
const MOST_WHOLE: u64 = 2;
/// Or, where segments are small, so many I/O units of them. Otherwise jobs that start late would limit the fetching.
const MOST_WHOLE_UNITS: u64 = 32;
/// Five segments may be in memory at once, so those of more than so many I/O units are not gathered.
const MOST_UNITS_PER_SEGMENT: u64 = 64;

#[derive(Default)]
pub struct Gatherer {
    /// In the order in which they last grew.
    segments: Vec<Gathered>,
    /// One job writes at a time. Its segments may have been released meanwhile.
    is_writing: bool,
    /// For that job: something waits for it, so it no longer makes way for the log.
    is_urgent: Arc<AtomicBool>,
}

struct Gathered {
    span: Range<Offset>,
    /// In order, and without overlap.
    batches: Vec<Batch>,
    /// From when a job begins to write it.
    file: Option<FetchedSegment>,
}

impl Gathered {
    fn is_whole(&self) -> bool {
        self.batches.iter().map(|batch| batch.range.bytes()).sum::<u64>() == self.span.end - self.span.start
    }
}

impl Gatherer {
    pub(super) fn is_backed_up(&self, Context { config, .. }: &Context) -> bool {
        let whole = self.segments.iter().filter(|it| it.is_whole()).count() as u64;
        whole >= MOST_WHOLE.max(MOST_WHOLE_UNITS * config.io_unit_bytes / config.segment_bytes)
    }

    fn add(&mut self, span: Range<Offset>, batch: Batch) {
        let known = self.segments.extract_if(.., |it| it.span == span).next();
        let mut segment = known.unwrap_or(Gathered { span, batches: Vec::new(), file: None });
        let place = segment.batches.partition_point(|it| it.range.after.end < batch.range.after.end);
        segment.batches.insert(place, batch);
        self.segments.push(segment);
    }

    fn take_stalest(&mut self) -> Option<Gathered> {
        let partial = self.segments.iter().filter(|it| !it.is_whole()).count();
        self.segments.extract_if(.., |it| partial > MOST_PARTIAL && !it.is_whole()).next()
    }
}

/// Cuts `batch` where segments end. A segment that shares an entry with another cannot be written by itself, and is left out.
fn by_segment(batch: &Batch, segment_bytes: u64) -> Vec<(Range<Offset>, EntryRange)> {
    let (mut parts, mut after) = (Vec::<(Range<Offset>, EntryRange)>::new(), batch.range.after);
    for last in ids(batch) {
        let start = after.end - after.end % segment_bytes;
        match parts.last_mut() {
            _ if last.end > start + segment_bytes => {}
            Some((span, range)) if span.start == start => range.last = last,
            _ => parts.push((start..start + segment_bytes, EntryRange { after, last })),
        }
        after = last;
    }
    let Range { start, end } = batch.range.span();
    parts.retain(|(span, range)| range.span() == (span.start.max(start)..span.end.min(end)));
    parts
}

impl Open {
    /// Keeps what it can of a verified `batch`, before consensus sees that.
    pub(in crate::log) fn gather(&mut self, context: &Context, batch: &Batch) {
        let segment_bytes = context.config.segment_bytes.next_multiple_of(context.machine.disk.block_bytes());
        if segment_bytes > MOST_UNITS_PER_SEGMENT * context.config.io_unit_bytes {
            return;
        }
        for lacking in self.consensus.holes_in(&batch.range).iter().filter_map(|hole| batch.within(hole)) {
            for (span, range) in by_segment(&lacking, segment_bytes) {
                // On a tight disk, only the log's own writes know how to make do.
                let may_begin = || {
                    self.storage.bytes_without_segment(span.clone()) == segment_bytes
                        && self.can_spare(context, segment_bytes)
                };
                if self.consensus.may_gather(&span)
                    && (self.gatherer.segments.iter().any(|it| it.span == span) || may_begin())
                    && let Some(part) = lacking.within(&range)
                {
                    self.consensus.handle_gathered(range);
                    self.gatherer.add(span, part);
                }
            }
        }
    }

    /// Releases what may wait no longer.
    pub(in crate::log) fn review_gathered(&mut self, context: &mut Context) -> Result<(), Failure> {
        while let Some(segment) = self.take_overdue() {
            self.release_gathered(context, segment, None)?;
        }
        Ok(())
    }

    fn take_overdue(&mut self) -> Option<Gathered> {
        let barred = self.gatherer.segments.extract_if(.., |it| !self.consensus.may_gather(&it.span)).next();
        barred.or_else(|| self.gatherer.take_stalest())
    }

    /// Returns whether `file` is taken into the log.
    fn release_gathered(
        &mut self,
        context: &mut Context,
        Gathered { batches, .. }: Gathered,
        file: Option<FetchedSegment>,
    ) -> Result<bool, Failure> {
        if file.is_none() {
            self.look_before_filling(context, &Vec::from_iter(batches.iter().map(|batch| batch.range)))?;
        }
        Ok(self.consensus.handle_released(context.now(), batches, file.map(|it| it.file)))
    }

    /// One job writes all that are whole.
    pub(super) fn write_gathered(&mut self, context: &mut Context) {
        let is_urgent = self.gatherer.is_urgent.clone();
        is_urgent.store(self.gatherer.is_backed_up(context) || !self.consensus.is_serving(), Relaxed);
        let due = self.gatherer.segments.iter_mut().filter(|it| !self.gatherer.is_writing && it.is_whole());
        let name = |it: &mut Gathered| {
            (*it.file.insert(FetchedSegment { file: context.rng.draw() }), it.batches.clone())
        };
        let files = Vec::from_iter(due.map(name));
        if files.is_empty() {
            return;
        }
        self.gatherer.is_writing = true;
        let (disk, priority) = (context.machine.disk.clone(), self.fetching_priority(context));
        self.start(context, "segment", priority, move |pace| {
            // The budget was paid as the entries were asked for.
            let spend = &mut |_| pay(pace, 0, is_urgent.load(Relaxed));
            let write =
                |(file, batches): (FetchedSegment, Vec<_>)| (file, file.write(&*disk, &batches, spend));
            Outcome::SegmentsWritten(files.into_iter().map(write).collect())
        });
    }

    pub(super) fn on_segments_written(
        &mut self,
        context: &mut Context,
        files: Vec<(FetchedSegment, Result<(), Failure>)>,
    ) -> Result<(), Failure> {
        self.gatherer.is_writing = false;
        self.review_gathered(context)?;
        for (file, written) in files {
            let segment = self.gatherer.segments.extract_if(.., |it| it.file == Some(file)).next();
            let sound = written.ok().map(|()| file);
            if !segment.map_or(Ok(false), |segment| self.release_gathered(context, segment, sound))? {
                let disk = context.machine.disk.clone();
                self.start(context, "remove", Priority::Client, move |_| {
                    file.remove(&*disk);
                    Outcome::Removed
                });
            }
        }
        Ok(())
    }
}
