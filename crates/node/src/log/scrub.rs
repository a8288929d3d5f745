//! The scrubber reads every byte that the node keeps, a slice at a time, so that rot is found while the
//! other copies are still good.
//!
//! The first pass covers what a boot had no time for, and goes as fast as the machine's budget lets it.
//! Later passes are a trickle. Damage comes in bouts, so the trickle is fastest after a start or a find, and then
//! slows until a pass over 2 GB takes four hours.

use super::{Context, Open};
use crate::config::VerifyOnStart;
use crate::job::Pace;
use caulk_consensus::{EntryId, Offset, Time};
use caulk_storage::{Failure, Suspect};
use std::ops::Range;
use std::time::Duration;

/// How long `VerifyOnStart::Budget` may keep a node from starting.
const TIME_ON_START: Duration = Duration::from_millis(500);
/// Between two slices, and between two passes, once the first pass is done.
const TRICKLE: Pause = Pause { least: Duration::from_millis(500), most: Duration::from_secs(7), part: 64 };
const REST: Pause = Pause { least: Duration::from_secs(5), most: Duration::from_secs(600), part: 2 };
/// On a slow disk the pause between two slices grows towards this one, to be so many times as long as the read.
const SLOW_TRICKLE: Pause = Pause { least: Duration::ZERO, most: Duration::from_secs(20), part: 16 };
const PAUSE_PER_READ: u32 = 100;
/// While the node's own syncs wait longer than this, the trickle takes the longest of those pauses, however young it is.
const SWAMPED: Duration = Duration::from_millis(100);
/// A pass leaves the disk to the loading of the state, but not for longer than this.
const WAIT_FOR_STATE: Duration = Duration::from_secs(2);
/// The fill holds nothing of value, and may be most of an idle node's bytes.
const PASSES_PER_FILL_CHECK: u64 = 16;
/// How often the metadata and the list of files are checked.
const UNITS_PER_FILE_CHECK: u64 = 32;
/// The first pass takes few jobs, however long the log, so that it ends soon even where each is slow to start.
const UNITS_PER_JOB: u64 = 32;
const JOBS_PER_LOG: u64 = 16;

/// Within its bounds, a pause is this part of the time for which the disk has been calm.
struct Pause {
    least: Duration,
    most: Duration,
    part: u32,
}

pub struct Scrubber {
    place: Place,
    /// `Time::MAX` while a slice is being read.
    due_at: Time,
    /// When the last slice was handed out.
    began_at: Time,
    passes: u64,
    /// Read so far in this pass.
    units: u64,
    /// When the disk was opened, or damage was last found.
    calm_since: Time,
}

#[derive(Clone, Debug)]
enum Place {
    /// The log before this offset. The newest goes first: that is where a power loss does its harm.
    Log(Offset),
    /// The last checkpoint up to this offset, from this piece. Newer ones were read back when they were written,
    /// and a pass that went on to them might never end.
    Checkpoint(Offset, u32),
    /// It stops where the segments ended when it began, or it would chase the writes for ever.
    Fill(Range<Offset>),
}

pub struct Scrubbed {
    next: Place,
    bytes: u64,
    suspicion: Option<Suspicion>,
}

/// What looked wrong to a job. It may only have raced with a write, so the node's own thread looks again.
enum Suspicion {
    Log(Range<Offset>),
    ChunkSet(EntryId, Vec<u32>),
    Fill(Range<Offset>),
}

pub type ScrubJob = Box<dyn FnOnce(&mut dyn Pace) -> Scrubbed + Send>;

impl Scrubber {
    /// The boot has just checked the log from `checked_from` on.
    pub fn new(now: Time, checked_from: Offset) -> Scrubber {
        Scrubber {
            place: Place::Log(checked_from),
            due_at: now,
            began_at: now,
            passes: 0,
            units: 0,
            calm_since: now,
        }
    }

    fn after(&self, pause: Pause, now: Time) -> Time {
        now + ((now - self.calm_since) / pause.part).clamp(pause.least, pause.most)
    }

    fn end_pass(&mut self, now: Time) {
        (self.place, self.units) = (Place::Log(Offset::MAX), 0);
        (self.passes, self.due_at) = (self.passes + 1, self.after(REST, now));
    }

    fn on_damage(&mut self, now: Time) {
        self.calm_since = now;
        if self.due_at != Time::MAX {
            self.due_at = self.due_at.min(now + REST.least);
        }
    }

    pub fn deadline(&self) -> Time {
        self.due_at
    }

    pub fn has_seen_everything(&self) -> bool {
        self.passes > 0
    }
}

impl Open {
    /// Does as much of the first pass as `--verify-on-start` asks for, before the node says a word.
    pub(super) fn verify_on_start(
        &mut self,
        context: &mut Context,
        pace: &mut dyn Pace,
    ) -> Result<(), Failure> {
        let until = match context.config.verify_on_start {
            VerifyOnStart::Tail => return Ok(()),
            // Half a second spent on a small part of the log would only keep the cluster waiting.
            VerifyOnStart::Budget if !pace.allows(self.consensus.log().holdings().bytes()) => return Ok(()),
            VerifyOnStart::Budget => context.now() + TIME_ON_START,
            VerifyOnStart::Full => {
                // Storage has just read the whole log.
                self.scrubber.place = Place::Checkpoint(Offset::MAX, 0);
                Time::MAX
            }
        };
        while context.now() < until
            && (until == Time::MAX || pace.allows(context.config.io_unit_bytes))
            && let Some(job) = self.next_job(context, 1)
        {
            let scrubbed = job(pace);
            context.counters.bytes_read_at_start += scrubbed.bytes;
            self.on_scrubbed(context, scrubbed)?;
        }
        Ok(())
    }

    /// The next slices to read, if it is time for them.
    pub(super) fn scrub_job_due(&mut self, context: &mut Context) -> Option<ScrubJob> {
        let (scrubber, now) = (&mut self.scrubber, context.now());
        if scrubber.due_at <= now && !context.loaded && now < scrubber.calm_since + WAIT_FOR_STATE {
            scrubber.due_at = now + context.config.heartbeat_interval;
        }
        let is_swamped = scrubber.has_seen_everything() && self.consensus.recent_congestion() > SWAMPED;
        if scrubber.due_at <= now && is_swamped && now < scrubber.began_at + SLOW_TRICKLE.most {
            scrubber.due_at = now + context.config.election_timeout;
        }
        let held = self.consensus.log().holdings().bytes() / context.config.io_unit_bytes;
        let units =
            if self.scrubber.has_seen_everything() { 1 } else { UNITS_PER_JOB.max(held / JOBS_PER_LOG) };
        let job = (self.scrubber.due_at <= now).then(|| self.next_job(context, units))??;
        (self.scrubber.due_at, self.scrubber.began_at) = (Time::MAX, now);
        Some(job)
    }

    /// Returns `None`, having set when to look again, if there is nothing to read now.
    fn next_job(&mut self, context: &mut Context, units: u64) -> Option<ScrubJob> {
        let (log, size) = (self.consensus.log(), context.config.io_unit_bytes);
        loop {
            self.scrubber.place = match self.scrubber.place.clone() {
                Place::Log(before) => {
                    let ranges = log.holdings().ranges();
                    match ranges.iter().rfind(|range| range.after.end < before) {
                        Some(range) => {
                            let end = range.last.end.min(before);
                            let start = end.saturating_sub(units * size).max(ranges[0].after.end);
                            return Some(self.log_job(start..end, size));
                        }
                        None => Place::Checkpoint(Offset::MAX, 0),
                    }
                }
                Place::Checkpoint(upto, chunk) => {
                    match log.checkpoints().iter().rfind(|held| held.is_whole() && held.at.end <= upto) {
                        Some(held) if held.at.end == upto => {
                            return Some(self.checkpoint_job(held.at, chunk, units * size));
                        }
                        Some(held) => Place::Checkpoint(held.at.end, 0),
                        None => Place::Fill(0..self.storage.unwritten().end),
                    }
                }
                // Until the node knows where its log ends, what lies beyond the mark is evidence.
                Place::Fill(_) if !log.is_anchored() => {
                    self.scrubber.due_at = context.now() + TRICKLE.least;
                    return None;
                }
                Place::Fill(rest) => {
                    let unwritten = self.storage.unwritten();
                    let (start, end) = (rest.start.max(unwritten.start), rest.end.min(unwritten.end));
                    if start < end && self.scrubber.passes.is_multiple_of(PASSES_PER_FILL_CHECK) {
                        return Some(self.fill_job(start..end, units, size));
                    }
                    self.scrubber.end_pass(context.now());
                    context.counters.scrub_passes += 1;
                    return None;
                }
            };
        }
    }

    fn log_job(&self, span: Range<Offset>, size: u64) -> ScrubJob {
        let reader = self.reader();
        Box::new(move |pace| {
            let (mut before, mut suspicion) = (span.end, None);
            while span.start < before && suspicion.is_none() {
                let unit = before.saturating_sub(size).max(span.start)..before;
                before = unit.start;
                pace.spend(unit.end - unit.start);
                suspicion = (!reader.is_sound(unit.clone())).then_some(Suspicion::Log(unit));
            }
            Scrubbed { next: Place::Log(before), bytes: span.end - before, suspicion }
        })
    }

    fn checkpoint_job(&self, at: EntryId, first: u32, size: u64) -> ScrubJob {
        let checkpoints = self.storage.checkpoints().clone();
        Box::new(move |pace| {
            let mut bytes = 0;
            let (bad, next) = checkpoints.verify(at, first, size, &mut |chunk| {
                bytes += chunk;
                pace.spend(chunk);
            });
            let chunks =
                if bad.contains(0) { vec![0] } else { bad.ranges().iter().cloned().flatten().collect() };
            let next = next.map_or(Place::Checkpoint(at.end.saturating_sub(1), 0), |chunk| {
                Place::Checkpoint(at.end, chunk)
            });
            Scrubbed { next, bytes, suspicion: Some(Suspicion::ChunkSet(at, chunks)) }
        })
    }

    fn fill_job(&self, rest: Range<Offset>, units: u64, size: u64) -> ScrubJob {
        let (reader, end) = (self.reader(), rest.end.min(rest.start + units * size));
        Box::new(move |pace| {
            let (mut from, mut suspicion) = (rest.start, None);
            while from < end && suspicion.is_none() {
                let unit = from..end.min(from + size);
                from = unit.end;
                pace.spend(unit.end - unit.start);
                suspicion = (!reader.is_fill(unit.clone())).then_some(Suspicion::Fill(unit));
            }
            Scrubbed { next: Place::Fill(from..rest.end), bytes: from - rest.start, suspicion }
        })
    }

    /// The metadata, and that every segment is there at its size: too cheap to leave for once in a pass.
    fn check_files(&mut self, context: &mut Context) -> Result<(), Failure> {
        context.report_local_damage(self.storage.repair_metadata()?, "a copy of the metadata");
        self.storage.absent_parts()?.into_iter().try_for_each(|span| self.examine_log(context, span))
    }

    pub(super) fn on_scrubbed(&mut self, context: &mut Context, scrubbed: Scrubbed) -> Result<(), Failure> {
        let (scrubber, now) = (&mut self.scrubber, context.now());
        scrubber.due_at = now;
        if scrubber.has_seen_everything() {
            let earned = now + (now - scrubber.began_at) * PAUSE_PER_READ;
            scrubber.due_at = scrubber.after(SLOW_TRICKLE, now).min(earned).max(scrubber.after(TRICKLE, now));
        }
        scrubber.place = scrubbed.next;
        context.counters.bytes_scrubbed += scrubbed.bytes;
        self.flush(context)?;
        if self.scrubber.units.is_multiple_of(UNITS_PER_FILE_CHECK) {
            self.check_files(context)?;
        }
        self.scrubber.units += 1;
        match scrubbed.suspicion {
            None => {}
            Some(Suspicion::Log(span)) => self.examine_log(context, span)?,
            Some(Suspicion::ChunkSet(at, chunks)) => {
                chunks
                    .into_iter()
                    .try_for_each(|chunk| self.examine(context, Suspect::Checkpoint { at, chunk }))?;
            }
            Some(Suspicion::Fill(span)) => {
                context.report_local_damage(self.storage.repair_fill(span)?, "unwritten space")
            }
        }
        Ok(())
    }

    /// Reads the suspect again on the node's own thread, where no write can be under way.
    pub(super) fn examine(&mut self, context: &mut Context, suspect: Suspect) -> Result<(), Failure> {
        match suspect {
            Suspect::Log(offset) => self.examine_log(context, offset..offset + 1),
            Suspect::Checkpoint { at, chunk } => {
                if self.storage.checkpoints().is_bad(at, chunk) {
                    self.scrubber.on_damage(context.now());
                    self.consensus.handle_bad_chunk(context.now(), at, chunk);
                }
                self.flush(context)
            }
        }
    }

    fn examine_log(&mut self, context: &mut Context, span: Range<Offset>) -> Result<(), Failure> {
        self.flush(context)?;
        self.report_damage_in(context, span)?;
        self.flush(context)
    }

    /// A write is about to begin or end at `edge`. If it cannot read the rest of that block, consensus must know.
    pub(super) fn look_before_rewriting(
        &mut self,
        context: &mut Context,
        edge: Offset,
    ) -> Result<(), Failure> {
        if let Some(block) = self.storage.unreadable_at(edge) {
            self.report_damage_in(context, block.clone())?;
            self.consensus.handle_unreadable(block);
        }
        Ok(())
    }

    fn report_damage_in(&mut self, context: &mut Context, span: Range<Offset>) -> Result<(), Failure> {
        let log = self.consensus.log();
        let (mut holes, repaired_padding) = self.storage.examine(log.holdings(), span.clone())?;
        holes.extend(self.storage.examine_unchained(log.unchained(), span));
        context.report_local_damage(repaired_padding, "padding in the log");
        if repaired_padding || !holes.is_empty() {
            self.scrubber.on_damage(context.now());
        }
        holes.into_iter().for_each(|hole| self.consensus.handle_damage(context.now(), hole));
        Ok(())
    }
}
