//! The scrubber reads every byte that the node keeps, a little at a time, so that damage is found while other nodes
//! still have a good copy.
//!
//! A pass reads the log, then the checkpoints, and now and then the blank space. Each read is a job at the lowest priority, and
//! `pacing` says when. A job can race with a write, so what it suspects is read again on the node's own thread.

mod newest;
mod pacing;

use super::{Context, Open};
use crate::config::VerifyOnStart;
use crate::job::Pace;
use caulk_consensus::{EntryId, EntryRange, Holdings, Offset, Tenure, Time};
use caulk_storage::{Failure, Suspect};
use pacing::Pacing;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// How long `VerifyOnStart::Budget` may keep a node from starting.
const TIME_ON_START: Duration = Duration::from_millis(500);
/// While the node's own syncs wait longer than this, the scrubber waits too, for as long as its pass has slack.
const SWAMPED: Duration = Duration::from_millis(5);
/// A follower's scrubber leaves the disk to the loading of the state for this long. It may never catch up.
const WAIT_FOR_STATE: Duration = Duration::from_secs(2);
/// It leaves it for this long to the fetching of log that the node has skipped, which has one copy fewer until then.
const WAIT_FOR_SKIPPED: Duration = Duration::from_secs(30);
/// How soon to look again whether the node knows where its log ends.
const WAIT_FOR_LOG: Duration = Duration::from_millis(500);
/// Blank space holds nothing of value, and may be most of an idle node's bytes.
const PASSES_PER_FILL_CHECK: u64 = 16;
/// How often the metadata and the list of files are checked.
const JOBS_PER_FILE_CHECK: u64 = 32;
/// A pass that is in a hurry takes few jobs, however long the log, so that it ends soon even if each is slow to start.
const UNITS_PER_JOB: u64 = 32;
const JOBS_PER_LOG: u64 = 16;
/// The most that the node's own thread reads because a reader has met damage. It is as much as a boot reads.
const UNITS_PER_BOUT: u64 = 8;
/// Each suspect costs that thread a call to the disk, so one report has no more than this.
const SUSPECTS_PER_REPORT: u64 = 128;
/// A first pass that has found this many holes will probably find many more.
const SCATTERED_HOLES: usize = 16;

pub struct Scrubber {
    place: Place,
    pacing: Pacing,
    /// So far in this pass.
    jobs: u64,
    /// Since the disk was opened.
    holes_found: usize,
    /// Until then a vote waits for the whole first pass, if it has to wait for the newest log anyway.
    thorough_until: Time,
    /// From when the node is first seen to be proven with that still unread.
    resumption: Option<newest::Resumption>,
    /// Tells the job that reads it to end early, as when a leader has turned up after all.
    makes_way: Arc<AtomicBool>,
    /// The last one in which this node, as a learner, has had the whole log and begun to read it back.
    read_back_in: Option<Tenure>,
    /// The administrator has asked for another such reading, which has yet to begin.
    pub is_asked_anew: bool,
    /// As many as the storage had counted when the blank space was last looked at.
    segments_carried: u64,
}

/// What a pass has still to read. Each part stops where it ended when the pass came to it, or it would chase the
/// writes for ever.
#[derive(Clone, Debug)]
enum Place {
    Log(Range<Offset>),
    /// The last checkpoint up to this offset, from this chunk on, and then the older ones.
    Checkpoint(Offset, u32),
    Fill(Range<Offset>),
}

pub struct Scrubbed {
    next: Place,
    bytes: u64,
    suspicion: Option<Suspicion>,
}

/// What looked wrong to a job.
enum Suspicion {
    Log(Holdings),
    ChunkSet(EntryId, Vec<u32>),
    Fill(Range<Offset>),
}

/// Where damage has been found since the last flush. If the save fails, the next opening of the disk would not know of it.
#[derive(Clone, Default)]
pub struct UnsavedDamage {
    log: Option<Range<Offset>>,
    chunk: Option<(EntryId, u32)>,
}

impl UnsavedDamage {
    pub fn is_empty(&self) -> bool {
        self.log.is_none() && self.chunk.is_none()
    }
}

impl From<Suspect> for UnsavedDamage {
    fn from(suspect: Suspect) -> UnsavedDamage {
        match suspect {
            Suspect::Log(offset) => UnsavedDamage { log: Some(offset..offset + 1), chunk: None },
            Suspect::Checkpoint { at, chunk } => UnsavedDamage { log: None, chunk: Some((at, chunk)) },
        }
    }
}

pub type ScrubJob = Box<dyn FnOnce(&mut dyn Pace) -> Scrubbed + Send>;

impl Scrubber {
    /// The boot has just checked the log from `checked_from` on.
    pub fn new(now: Time, interval: Duration, checked_from: Offset) -> Scrubber {
        Scrubber {
            place: Place::Log(0..checked_from),
            pacing: Pacing::new(now, interval),
            jobs: 0,
            holes_found: 0,
            thorough_until: now,
            resumption: None,
            makes_way: Arc::default(),
            read_back_in: None,
            is_asked_anew: false,
            segments_carried: 0,
        }
    }

    pub fn deadline(&self) -> Time {
        self.pacing.due_at()
    }

    pub fn has_seen_everything(&self) -> bool {
        self.pacing.passes() > 0
    }

    /// In its first pass.
    pub fn has_come_to_blank_space(&self) -> bool {
        self.has_seen_everything() || matches!(self.place, Place::Fill(_))
    }

    pub fn is_overdue(&self, now: Time) -> bool {
        self.pacing.is_overdue(now)
    }
}

impl Open {
    /// Does as much of the first pass as `--verify-on-start` asks for, before the node says a word. If the boot has left
    /// some of the newest log unread, this comes after that, and before a vote.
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
        if self.consensus.log().unread().is_some() {
            self.scrubber.thorough_until = until;
            return Ok(());
        }
        while context.now() < until
            && (until == Time::MAX || pace.allows(context.config.io_unit_bytes))
            && let Some(job) = self.next_job(context, 1)
        {
            let scrubbed = job(pace);
            context.counters.bytes_read_at_start += scrubbed.bytes;
            self.on_scrubbed(context, scrubbed)?;
            self.flush(context)?;
        }
        Ok(())
    }

    /// A member may be given up on a learner's word. So that begins a first pass anew once it has fetched the log, and again if it is
    /// added again. Any member does so when it is asked to. Returns its tenure until it has.
    pub(super) fn owes_a_reading(&self, context: &Context) -> Option<Tenure> {
        let (configuration, me) = (self.consensus.configuration(), context.contacts.me());
        let is_new = configuration.learners().contains(me)
            && Some(configuration.tenure(me)) != self.scrubber.read_back_in;
        (is_new || self.scrubber.is_asked_anew).then(|| configuration.tenure(me))
    }

    /// About how long the first pass will still take.
    pub(super) fn first_pass_left(&self, context: &Context) -> Option<Duration> {
        let log = self.consensus.log();
        let checkpoints = |upto: Offset| {
            let held = log.checkpoints().iter().filter(|held| held.is_whole() && held.at.end <= upto);
            held.count() as u64 * context.checkpoint_bytes
        };
        let bytes = match &self.scrubber.place {
            Place::Log(rest) => {
                let ranges = log.holdings().ranges();
                let unread =
                    ranges.map(|it| it.last.end.min(rest.end).saturating_sub(it.after.end.max(rest.start)));
                unread.sum::<u64>() + checkpoints(Offset::MAX)
            }
            Place::Checkpoint(upto, _) => checkpoints(*upto),
            Place::Fill(_) => 0,
        };
        self.scrubber.pacing.first_pass_left(context.now(), bytes.div_ceil(context.config.io_unit_bytes))
    }

    /// Whether this node's vote waits for a first pass through a log that is full of holes.
    pub(super) fn is_mending(&self) -> bool {
        self.scrubber.holes_found >= SCATTERED_HOLES
            && matches!(self.scrubber.place, Place::Log(_))
            && !self.scrubber.has_seen_everything()
            && !self.consensus.log().may_serve()
    }

    /// The next job, if it is time for it.
    pub(super) fn scrub_job_due(&mut self, context: &mut Context) -> Option<ScrubJob> {
        if self.consensus.log().unread().is_some() {
            return self.job_before_a_vote(context);
        }
        if let Some(tenure) = self.owes_a_reading(context)
            && self.consensus.log().is_complete()
            && self.scrubber.deadline() != Time::MAX
        {
            let anew = Scrubber::new(context.now(), context.config.scrub_interval, Offset::MAX);
            self.scrubber = Scrubber { read_back_in: Some(tenure), ..anew };
        }
        let (pacing, now, config) = (&mut self.scrubber.pacing, context.now(), &context.config);
        if now < pacing.due_at() {
            return None;
        }
        // The whole cluster waits for a leader that has yet to load its state. But if the disk is damaged, the loading
        // waits for the scrubber: by itself it would stop at each damaged entry in turn.
        let leads = self.consensus.leader().is_some_and(|(leader, _)| leader == context.contacts.me());
        let awaits_state =
            !context.loaded.holds_whole_state() && (leads || now < pacing.calm_since() + WAIT_FOR_STATE);
        let awaits_log = self.consensus.leader().is_some()
            && self.consensus.log().lacks_skipped()
            && now < pacing.calm_since() + WAIT_FOR_SKIPPED;
        if (awaits_state || awaits_log) && !pacing.has_met_damage() {
            pacing.put_off_until(now + config.heartbeat_interval);
            return None;
        }
        if self.consensus.recent_congestion() > SWAMPED && pacing.has_slack(now) {
            pacing.put_off_until(now + config.election_timeout);
            return None;
        }
        let held = self.consensus.log().holdings().bytes() / config.io_unit_bytes;
        let units = pacing.units_per_job(now).min(UNITS_PER_JOB.max(held / JOBS_PER_LOG));
        let job = self.next_job(context, units)?;
        self.scrubber.pacing.begin_job(now);
        Some(job)
    }

    /// Returns `None`, having set when to look again, if there is nothing to read now.
    fn next_job(&mut self, context: &mut Context, units: u64) -> Option<ScrubJob> {
        let (log, size) = (self.consensus.log(), context.config.io_unit_bytes);
        loop {
            self.scrubber.place = match self.scrubber.place.clone() {
                Place::Log(rest) => {
                    let mut held = log.holdings().touching(rest.clone()).filter(|_| !rest.is_empty());
                    match held.next() {
                        Some(first) => {
                            let end = held.last().unwrap_or(first).last.end;
                            let rest = rest.start.max(first.after.end)..rest.end.min(end);
                            return Some(self.log_job(rest, units, size));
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
                        // Until that has been done, a segment that was recycled unread may still be added to the blank space.
                        None if self.storage.has_adopted_maps() => {
                            self.storage.distrust_adopted_maps(log.holdings());
                            self.scrubber
                                .pacing
                                .put_off_until(context.now() + context.config.heartbeat_interval);
                            return None;
                        }
                        None => Place::Fill(0..self.storage.unwritten().end),
                    }
                }
                // Until the node knows where its log ends, what lies beyond `synced_to` is evidence.
                Place::Fill(_) if !log.is_anchored() => {
                    self.scrubber.pacing.put_off_until(context.now() + WAIT_FOR_LOG);
                    return None;
                }
                // Blank space that it has yet to check may now lie further on.
                Place::Fill(_) if self.scrubber.segments_carried < self.storage.segments_carried() => {
                    self.scrubber.segments_carried = self.storage.segments_carried();
                    Place::Fill(self.storage.unwritten())
                }
                Place::Fill(rest) => {
                    let unwritten = self.storage.unwritten();
                    let (start, end) = (rest.start.max(unwritten.start), rest.end.min(unwritten.end));
                    if start < end && self.scrubber.pacing.passes().is_multiple_of(PASSES_PER_FILL_CHECK) {
                        return Some(self.fill_job(start..end, units, size));
                    }
                    self.end_pass(context);
                    return None;
                }
            };
        }
    }

    fn end_pass(&mut self, context: &mut Context) {
        let (scrubber, unwritten) = (&mut self.scrubber, self.storage.unwritten());
        let mut bytes = self.consensus.log().holdings().bytes() + self.storage.checkpoint_file_bytes();
        if (scrubber.pacing.passes() + 1).is_multiple_of(PASSES_PER_FILL_CHECK) {
            bytes += unwritten.end.saturating_sub(unwritten.start);
        }
        scrubber.pacing.end_pass(context.now(), bytes.div_ceil(context.config.io_unit_bytes));
        (scrubber.place, scrubber.jobs) = (Place::Log(0..Offset::MAX), 0);
        context.counters.scrub_passes += 1;
    }

    /// The first pass reads the newest entries first, since that is where a power loss does its harm. Going backwards
    /// means searching for where each large entry begins, which reads it twice, so later passes go forwards.
    fn log_job(&self, mut rest: Range<Offset>, units: u64, size: u64) -> ScrubJob {
        let (reader, goes_forwards) = (self.reader(), self.scrubber.has_seen_everything());
        let is_barred = !self.consensus.log().may_serve();
        // With no leader, no write waits for the node's thread while it reads the suspects again.
        let most = size * if self.consensus.leader().is_some() { UNITS_PER_BOUT } else { UNITS_PER_JOB };
        let makes_way = self.consensus.log().unread().map(|_| self.scrubber.makes_way.clone());
        Box::new(move |pace| {
            let (mut bytes, mut limit, mut suspects) = (0, units * size, Holdings::default());
            while !rest.is_empty() && bytes < limit {
                let length = size.min(rest.end - rest.start);
                let unit =
                    if goes_forwards { rest.start..rest.start + length } else { rest.end - length..rest.end };
                pace.spend(length);
                let verified = reader.verify(unit.clone());
                if let Err(found) = &verified {
                    found.iter().for_each(|&range| suspects.insert(range));
                    // Each report costs a save, so it takes in the rest of the bout. If the node could not vote anyway, that may
                    // be as much as its thread can read again.
                    let cost = suspects.ranges().map(|it| it.bytes().max(most / SUSPECTS_PER_REPORT));
                    if !is_barred {
                        limit = limit.min(bytes + UNITS_PER_BOUT * size);
                    } else if cost.sum::<u64>() >= most {
                        limit = bytes;
                    }
                }
                // A hole has been followed to both its ends.
                let widen = |all: Range<Offset>, it: &EntryRange| {
                    all.start.min(it.after.end)..all.end.max(it.last.end)
                };
                let done = verified.unwrap_or_else(|found| found.iter().fold(unit, widen));
                // What a large entry or a hole had beyond the unit.
                (0..(done.end - done.start - length) / size).for_each(|_| pace.spend(size));
                bytes += done.end - done.start;
                rest = if goes_forwards { done.end..rest.end } else { rest.start..done.start };
                if makes_way.as_ref().is_some_and(|it| it.load(Relaxed)) {
                    break;
                }
            }
            Scrubbed { next: Place::Log(rest), bytes, suspicion: Some(Suspicion::Log(suspects)) }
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
                suspicion = (!reader.is_blank(unit.clone())).then_some(Suspicion::Fill(unit));
            }
            Scrubbed { next: Place::Fill(from..rest.end), bytes: from - rest.start, suspicion }
        })
    }

    /// Checks the metadata, and that every segment is there at its size. That is too cheap to do only once in a pass.
    fn check_files(&mut self) {
        self.storage.errand(
            |storage| Ok((storage.repair_metadata()?, storage.absent_parts()?)),
            |open, context, (repaired, absent)| {
                context.report_local_damage(repaired, "a copy of the metadata");
                absent.into_iter().try_for_each(|span| open.examine_log(context, span))
            },
        );
    }

    pub(super) fn on_scrubbed(&mut self, context: &mut Context, scrubbed: Scrubbed) -> Result<(), Failure> {
        self.scrubber.pacing.end_job(context.now(), (scrubbed.bytes / context.config.io_unit_bytes).max(1));
        self.scrubber.place = scrubbed.next;
        context.counters.bytes_scrubbed += scrubbed.bytes;
        if self.scrubber.jobs.is_multiple_of(JOBS_PER_FILE_CHECK) {
            self.check_files();
        }
        self.scrubber.jobs += 1;
        match scrubbed.suspicion {
            None => {}
            Some(Suspicion::Log(suspects)) => self.examine_suspects(context, suspects)?,
            Some(Suspicion::ChunkSet(at, chunks)) => {
                chunks
                    .into_iter()
                    .try_for_each(|chunk| self.examine(context, Suspect::Checkpoint { at, chunk }))?;
            }
            Some(Suspicion::Fill(span)) => self.storage.errand(
                |storage| storage.repair_fill(span),
                |_, context, repaired| {
                    context.report_local_damage(repaired, "unwritten space");
                    Ok(())
                },
            ),
        }
        Ok(())
    }

    /// Reads the suspect again on the node's own thread, where no write can be under way.
    pub(super) fn examine(&mut self, context: &mut Context, suspect: Suspect) -> Result<(), Failure> {
        match suspect {
            Suspect::Log(offset) => self.examine_bout(context, offset),
            Suspect::Checkpoint { at, chunk } => {
                self.flush(context)?;
                self.report_if_bad(context, at, chunk);
                self.flush(context)
            }
        }
    }

    /// Reads again what the last opening found damaged and could not save, before this one says a word.
    pub(super) fn find_damage_again(&mut self, context: &mut Context) -> Result<(), Failure> {
        self.find_damage(context, context.unsaved_damage.clone())
    }

    /// Tells consensus of what is damaged there, and saves nothing.
    pub(super) fn find_damage(
        &mut self,
        context: &mut Context,
        UnsavedDamage { log, chunk }: UnsavedDamage,
    ) -> Result<(), Failure> {
        if let Some((at, chunk)) = chunk {
            self.report_if_bad(context, at, chunk);
        }
        log.map_or(Ok(()), |span| self.report_damage_in(context, span))
    }

    fn report_if_bad(&mut self, context: &mut Context, at: EntryId, chunk: u32) {
        if self.storage.checkpoints().is_bad(at, chunk) {
            context.unsaved_damage.chunk = Some((at, chunk));
            self.scrubber.pacing.on_damage(context.now());
            self.consensus.handle_bad_chunk(context.now(), at, chunk);
        }
    }

    /// Damage comes in bouts, and the reader will want what follows. So this reads on for as long as it finds more.
    fn examine_bout(&mut self, context: &mut Context, offset: Offset) -> Result<(), Failure> {
        let size = context.config.io_unit_bytes;
        let units = (0..UNITS_PER_BOUT).map(|unit| offset + unit * size..offset + (unit + 1) * size);
        self.flush(context)?;
        for span in std::iter::once(offset..offset + 1).chain(units) {
            let held = self.consensus.log().holdings().bytes();
            self.report_damage_in(context, span)?;
            if self.consensus.log().holdings().bytes() == held {
                break;
            }
        }
        self.flush(context)
    }

    pub(super) fn examine_log(&mut self, context: &mut Context, span: Range<Offset>) -> Result<(), Failure> {
        self.flush(context)?;
        self.report_damage_in(context, span)?;
        self.flush(context)
    }

    /// Reads only these entries again, as far as they are still held.
    fn examine_suspects(&mut self, context: &mut Context, suspects: Holdings) -> Result<(), Failure> {
        let Some((first, last)) = suspects.first().zip(suspects.last()) else {
            return Ok(());
        };
        self.flush(context)?;
        let mut held = Holdings::default();
        for suspect in suspects.ranges() {
            self.consensus.log().holdings().within(*suspect).for_each(|range| held.insert(range));
        }
        self.report_damage_among(context, &held, first.after.end..last.last.end)?;
        self.flush(context)
    }

    /// Holes are about to be filled. Only a block that cannot be read calls for a flush, so repairs that arrive together share
    /// their syncs.
    pub(super) fn look_before_filling(
        &mut self,
        context: &mut Context,
        holes: &[EntryRange],
    ) -> Result<(), Failure> {
        if holes.iter().all(|hole| self.storage.is_aligned(&hole.span())) {
            return Ok(());
        }
        let doubtful = self.with_storage(context, |storage, _| {
            Ok(Vec::from_iter(holes.iter().filter(|hole| !storage.read_ends(hole.span()))))
        })?;
        let edges = Vec::from_iter(doubtful.into_iter().flat_map(|hole| [hole.after.end, hole.last.end]));
        for edge in edges {
            if self.with_storage(context, |storage, _| Ok(storage.unreadable_at(edge)))?.is_some() {
                self.flush(context)?;
                self.look_before_rewriting(context, edge)?;
            }
        }
        Ok(())
    }

    /// A write is about to begin or end at `edge`. If it cannot read the rest of that block, consensus must know.
    pub(super) fn look_before_rewriting(
        &mut self,
        context: &mut Context,
        edge: Offset,
    ) -> Result<(), Failure> {
        if let Some(block) = self.with_storage(context, |storage, _| Ok(storage.unreadable_at(edge)))? {
            let held = self.consensus.synced_part(self.consensus.log().holdings()).into_owned();
            self.report_damage_among(context, &held, block.clone())?;
            self.consensus.handle_unreadable(block);
        }
        Ok(())
    }

    fn report_damage_in(&mut self, context: &mut Context, span: Range<Offset>) -> Result<(), Failure> {
        self.report_damage_among(context, &self.consensus.log().holdings().clone(), span)
    }

    fn report_damage_among(
        &mut self,
        context: &mut Context,
        held: &Holdings,
        span: Range<Offset>,
    ) -> Result<(), Failure> {
        let unchained = self.consensus.log().unchained().clone();
        let (holes, repaired_padding) = self.with_storage(context, |storage, _| {
            let (mut holes, repaired_padding) = storage.examine(held, span.clone())?;
            holes.extend(storage.examine_unchained(&unchained, span));
            Ok((holes, repaired_padding))
        })?;
        context.report_local_damage(repaired_padding, "padding in the log");
        if repaired_padding || !holes.is_empty() {
            self.scrubber.pacing.on_damage(context.now());
        }
        self.scrubber.holes_found += holes.len();
        for hole in holes {
            let all = context.unsaved_damage.log.get_or_insert(hole.span());
            *all = all.start.min(hole.after.end)..all.end.max(hole.last.end);
            self.consensus.handle_damage(context.now(), hole);
        }
        Ok(())
    }
}
