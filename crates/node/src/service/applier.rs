//! Applies committed entries to the state.
//!
//! Entries that are still in memory are applied on the node's own thread. Loading a checkpoint and replaying
//! the log from disk are jobs. They run one at a time and each is of bounded size, so that the next can take
//! the priority that the node has by then. Every write waits for a leader's, so those are its clients' work, from
//! the moment of its election. A single entry that is much work, such as the deletion of a million
//! keys, is also applied by a job, so that the node goes on with heartbeats and replication meanwhile.
//!
//! If the node has an index, it loads that instead of the checkpoint, and replays only what follows. The state is then cold until the
//! warmer has read its values.
//!
//! What arrives during the loading waits in memory, so only the log from before is read. A follower's jobs read that with what
//! the clients leave of the machine's budget, unless its disk is filling up meanwhile.
//!
//! A job usually changes a copy of the state, so that the node can go on reading the original. That costs time, and
//! memory for every version that the job replaces. So a state that has just been loaded, and that nobody has seen
//! yet, is passed from job to job and changed in place until it is near the end of the log.
//!
//! A checkpoint is written from a snapshot, which keeps alive every version that later entries replace. A
//! replay is much quicker than that writing, so a long replay of a large state could double the memory in use.
//! A follower therefore pauses its replay until the checkpoint is written, but only for the first: if
//! checkpoint points came faster than it writes checkpoints, it would never catch up. A leader skips the
//! checkpoint, since the whole cluster would wait for it.
//!
//! No write waits to be applied, since its reply comes from the leader's speculative store. So applying
//! entries can be deferred for a few steps, until the node would otherwise be waiting for its peers.

use super::Finished;
use super::index::{Attempt, IndexWriter, Started, Warmed, Warmer, Warmth};
use super::load_meter::LoadMeter;
use super::outbox::Outbox;
use super::spill::Spill;
use super::state::{LogTasks, State};
use super::stretch::Stretch;
use super::trimming::compresses_checkpoints;
use crate::api::{Level, Output};
use crate::config::Config;
use crate::job::{Pace, Priority, decode_ahead, read_ahead};
use crate::log::Replica;
use crate::status::LoadProgress;
use bytes::Bytes;
use caulk_consensus::{EntryId, Loaded, Time};
use caulk_kv::{Decoded, Effects, Loader, Malformed, Recent, Revision, Store};
use caulk_storage::{Content, Entry, ReadError, Reader, compress_chunk, entries, expand_chunk};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// The most that is applied in one step on the node's thread, and in one job.
const IO_UNITS_PER_STEP: u64 = 4;
const IO_UNITS_PER_JOB: u64 = 32;
/// A state that is loading and is further behind than this is left to jobs, even if all that it lacks is in memory.
const IO_UNITS_OF_A_BACKLOG: u64 = 2 * IO_UNITS_PER_STEP;
/// An entry is applied by a job if it is larger than this, or if it restarts more leases or changes more keys.
const IO_UNITS_OF_A_BULK_ENTRY: u64 = 2;
const LEASES_OF_A_BULK_ENTRY: u64 = 16_384;
const CHANGES_OF_A_BULK_ENTRY: usize = 2048;
/// A job's priority never falls. So while there is no leader it is short, or those that are not elected would go on at too
/// high a one.
const IO_UNITS_PER_LEADERLESS_JOB: u64 = 2;
/// About a second of changes at the usual rate.
const IO_UNITS_OF_RECENT_CHANGES: u64 = 8;
/// Enough for a leader to answer one batch and send the next.
const MAX_STEPS_DEFERRED: u32 = 3;
/// Enough for the batches of a saturated leader, and half of what the log keeps in memory.
const IO_UNITS_DEFERRED: u64 = 2;

pub(super) struct Applier {
    state: Option<State>,
    /// Ends where `state` stands.
    recent: Recent,
    /// A checkpoint that is partly read, between two jobs.
    loading: Option<Box<Loading>>,
    meter: LoadMeter,
    working: bool,
    loaded: Loaded,
    /// After a failure, nothing is tried before this.
    retry_at: Time,
    wake: Time,
    /// When a fresh checkpoint may next be offered to a replica that wants one.
    offer_at: Time,
    complained: bool,
    steps_deferred: u32,
    /// How many checkpoint points have been passed since the state was last `loaded`.
    checkpoint_points_passed: u32,
    spill: Spill,
    /// For the job to see: it is exempt from the budget.
    is_urgent: Arc<AtomicBool>,
    pub index: IndexWriter,
    /// The index files have been tried with this checkpoint.
    index_tried_with: Option<EntryId>,
    /// While the state is cold.
    warmer: Option<Warmer>,
    warm_at: Time,
}

pub(super) struct Loading {
    at: EntryId,
    /// So much of what `chunks` gives next is in memory, and the rest on the disk.
    free_bytes: u64,
    bytes_left: u64,
    loader: Loader,
    chunks: Box<dyn Iterator<Item = Result<Bytes, ReadError>> + Send>,
}

/// How far a job got.
#[derive(Default)]
pub(super) struct Progress {
    loading: Option<Box<Loading>>,
    state: Option<Box<State>>,
    /// All the changes that led to `state`, if the job kept them.
    changes: Option<Recent>,
    tasks: Box<LogTasks>,
    failure: Option<Failure>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Replay {
    OnACopy,
    /// The node has no state meanwhile.
    InPlace,
}

enum Failure {
    Unreadable(ReadError),
    Malformed(EntryId),
}

impl Applier {
    pub fn new() -> Applier {
        Applier {
            state: None,
            recent: Recent::new(Revision::default()),
            loading: None,
            meter: LoadMeter::default(),
            working: false,
            loaded: Loaded::No,
            retry_at: Time::ZERO,
            wake: Time::ZERO,
            offer_at: Time::ZERO,
            complained: false,
            steps_deferred: 0,
            checkpoint_points_passed: 0,
            spill: Spill::default(),
            is_urgent: Arc::default(),
            index: IndexWriter::default(),
            index_tried_with: None,
            warmer: None,
            warm_at: Time::MAX,
        }
    }

    pub fn state(&self) -> Option<&State> {
        self.state.as_ref()
    }

    pub fn recent(&self) -> &Recent {
        &self.recent
    }

    /// Whether the state follows the log. It may be cold.
    pub fn is_loaded(&self) -> bool {
        self.loaded.can_execute_writes()
    }

    /// Whether values may be absent.
    pub fn is_cold(&self) -> bool {
        self.warmer.is_some()
    }

    pub fn warm_state(&self) -> Option<&State> {
        self.state().filter(|_| !self.is_cold())
    }

    pub fn progress(&self) -> Option<LoadProgress> {
        // The replay after an index and the reading of its values go on side by side.
        let both = self.meter.progress().into_iter().chain(self.warmer.as_ref().map(Warmer::progress));
        both.reduce(|a, b| LoadProgress {
            read_bytes: a.read_bytes + b.read_bytes,
            total_bytes: a.total_bytes + b.total_bytes,
        })
    }

    pub fn deadline(&self) -> Time {
        self.wake.min(self.warm_at)
    }

    /// Later changes are kept afresh.
    pub fn take_recent(&mut self) -> Recent {
        let revision = self.state.as_ref().map(|state| state.store.revision()).unwrap_or_default();
        std::mem::replace(&mut self.recent, Recent::new(revision))
    }

    pub fn shrink_recent(&mut self, config: &Config, out: &mut Outbox) {
        let bytes = IO_UNITS_OF_RECENT_CHANGES * config.io_unit_bytes;
        // After a bulk entry nearly all must go, and freeing that takes as long as applying it did.
        if self.recent.bytes() > 2 * bytes {
            out.discard(self.take_recent());
        }
        self.recent.shrink_to(bytes);
    }

    /// Returns true if `step` may be skipped this time. Another step is then due at once.
    pub fn defer(&mut self, config: &Config, replica: &Replica) -> bool {
        let behind = self.state.as_ref().map_or(0, |state| replica.commit().end.saturating_sub(state.at.end));
        let can_wait = self.is_loaded()
            && (1..IO_UNITS_DEFERRED * config.io_unit_bytes).contains(&behind)
            && self.steps_deferred < MAX_STEPS_DEFERRED;
        if can_wait {
            (self.wake, self.steps_deferred) = (Time::ZERO, self.steps_deferred + 1);
        }
        can_wait
    }

    /// `known` gives the effects of an entry that this node executed itself.
    pub fn step(
        &mut self,
        config: &Config,
        replica: &mut Replica,
        out: &mut Outbox,
        known: impl FnMut(EntryId) -> Option<Effects>,
    ) {
        (self.wake, self.steps_deferred) = (Time::MAX, 0);
        self.is_urgent.store(is_urgent(replica), Relaxed);
        self.spill.note(replica.spilled_bytes(), 2 * IO_UNITS_PER_JOB * config.io_unit_bytes);
        if self.working {
            return;
        }
        let now = replica.now();
        if now < self.retry_at {
            self.wake = self.retry_at;
            return;
        }
        self.end_warming(config, replica, out);
        // It would take the budget from the fetching of a newer checkpoint.
        self.loading
            .take_if(|it| replica.has_jumped_over(it.at) || replica.is_overtaken(it.at))
            .into_iter()
            .for_each(|it| out.discard(it));
        if self.state.is_none() && self.loading.is_none() {
            if replica.is_about_to_acknowledge() || replica.is_closing_a_gap() {
                return;
            }
            self.try_index(config, replica, out);
            if !self.working && replica.rebuild_from() == Some(EntryId::GENESIS) {
                self.adopt(State::new(Store::default(), EntryId::GENESIS, config.io_unit_bytes));
            }
        }
        let follows = self.apply_from_memory(config, replica, out, known);
        if follows {
            self.checkpoint_points_passed = 0;
            self.spill.reset();
        } else if !self.working {
            self.start_job(Replay::OnACopy, config, replica, out);
        }
        let loaded = match follows {
            true if self.is_cold() => Loaded::Cold,
            true => Loaded::Whole,
            false => Loaded::No,
        };
        if std::mem::replace(&mut self.loaded, loaded) != loaded {
            replica.set_loaded(loaded);
            if follows {
                self.meter.reset();
            }
        }
        if let Some(state) = self.state.as_ref().filter(|_| follows) {
            self.index.step(state, self.warmer.is_some(), config, replica, out);
        }
        if let Some(state) = self.state.as_ref().filter(|state| state.at != EntryId::GENESIS)
            && !self.is_cold()
            && (replica.wants_checkpoint(state.at, state.store.bytes())
                || follows
                    && replica
                        .cannot_await_checkpoint(state.store.last_checkpoint_point(), state.store.bytes()))
        {
            if now >= self.offer_at {
                self.offer_at = now + config.election_timeout;
                write_checkpoint(&state.store, state.at, config, replica);
            }
            self.wake = self.wake.min(self.offer_at);
        }
    }

    fn try_index(&mut self, config: &Config, replica: &Replica, out: &mut Outbox) {
        let Some((base, reader)) = replica.rebuild_from().zip(replica.reader()) else { return };
        let checkpoint_bytes = || if base == EntryId::GENESIS { 0 } else { reader.checkpoint_bytes(base) };
        if self.index_tried_with.replace(base) != Some(base)
            && config.is_worth_an_index(replica.end().end - base.end + checkpoint_bytes())
            && let Some(attempt) = Attempt::new(replica, config.io_unit_bytes)
        {
            // An index is small, and leaves little to replay.
            let priority = loading_priority(0, replica);
            self.spawn("start", priority, out, move |pace| Finished::Start(attempt.run(pace).map(Box::new)));
            self.working = true;
        }
    }

    pub fn finish_start(
        &mut self,
        started: Option<Box<Started>>,
        config: &Config,
        replica: &mut Replica,
        out: &mut Outbox,
    ) {
        (self.working, self.wake) = (false, Time::ZERO);
        let Some(Started { cold, owed, last }) = started.map(|started| *started) else {
            return;
        };
        let text = format!(
            "has {} keys from its index, and reads their values as it serves",
            cold.store.key_count()
        );
        out.push(Output::Notice { level: Level::Info, text });
        out.starts_from_index += 1;
        self.warmer =
            Some(Warmer::new(last.at, cold.store.bytes(), cold.absent, owed, self.is_urgent.clone()));
        self.adopt(State::new(cold.store, last.at, config.io_unit_bytes));
        self.index.resume(last);
        self.go_on_unseen(config, replica, out);
    }

    /// Call it at the end of each step, when commands have said what they lack.
    pub fn warm(&mut self, config: &Config, replica: &Replica, out: &mut Outbox) {
        let asked = std::mem::take(&mut out.absent);
        self.warm_at = self.warmer.as_mut().map_or(Time::MAX, |warmer| {
            asked.into_iter().for_each(|absent| warmer.ask(absent));
            warmer.step(self.state.as_ref(), config, replica, out)
        });
    }

    /// Returns whether a command that waits for values may now run.
    pub fn finish_warming(
        &mut self,
        warmed: Warmed,
        config: &Config,
        replica: &mut Replica,
        out: &mut Outbox,
    ) -> bool {
        let Some(warmer) = &mut self.warmer else {
            out.discard(warmed);
            return true;
        };
        warmer.finish(warmed, config, replica, out)
    }

    /// No job may have the state.
    fn end_warming(&mut self, config: &Config, replica: &mut Replica, out: &mut Outbox) {
        let Some(mut warmer) = self.warmer.take_if(|warmer| warmer.warmth() != Warmth::Cold) else { return };
        if warmer.warmth() == Warmth::Contradicted {
            let text = "its index names a value that its checkpoint and log lack. Nothing is lost, and it loads its \
                        state again from those; report this as a bug";
            out.push(Output::Notice { level: Level::Error, text: text.into() });
            self.index_tried_with = replica.rebuild_from();
            self.index.give_up();
            out.discard(self.state.take());
        } else {
            out.push(Output::Notice { level: Level::Info, text: "has all its values in memory".into() });
            if let Some((at, store)) = warmer.owed.take() {
                write_checkpoint(&store, at, config, replica);
            }
        }
        out.discard(warmer);
    }

    /// Returns false if the state is missing, or what it needs next is not in memory and not on its way there.
    fn apply_from_memory(
        &mut self,
        config: &Config,
        replica: &mut Replica,
        out: &mut Outbox,
        mut known: impl FnMut(EntryId) -> Option<Effects>,
    ) -> bool {
        let Some(state) = &mut self.state else { return false };
        let (commit, mut tasks) = (replica.commit(), LogTasks::default());
        let enough = state.at.end + IO_UNITS_PER_STEP * config.io_unit_bytes;
        // So many steps would hold up the node's writes.
        if self.loaded == Loaded::No
            && commit.end > state.at.end + IO_UNITS_OF_A_BACKLOG * config.io_unit_bytes
        {
            return false;
        }
        let (mut follows, mut failure, mut bulk) = (true, None, None);
        while follows && bulk.is_none() && state.at.index < commit.index && state.at.end < enough {
            let Some(batch) = replica.recent(state.at) else {
                follows = replica.end() == state.at && commit.end < enough;
                break;
            };
            // An entry that has failed to apply takes the usual way, which knows what to do about that.
            let (leases, may_be_bulk) = (state.store.lease_count(), !self.complained);
            let committed = entries(&batch).take_while(|entry| {
                let is_committed = entry.id.index <= commit.index;
                bulk = (is_committed && may_be_bulk && is_bulk(entry, leases, config)).then(|| entry.clone());
                is_committed && bulk.is_none()
            });
            if let Err(at) =
                state.apply_all(committed.fuse(), &mut known, &mut tasks, |change| self.recent.push(change))
            {
                (follows, failure) = (false, Some(Failure::Malformed(at)));
            }
        }
        if let Some(entry) = bulk.filter(|_| follows) {
            let (state, effects) = (state.clone(), known(entry.id));
            out.spawn("apply", Priority::Client, move |_| {
                Finished::Applying(apply_bulk(state, entry, effects))
            });
            self.working = true;
        } else if follows && state.at.end >= enough {
            self.wake = Time::ZERO;
        }
        self.conclude(tasks, failure, config, replica, out);
        follows
    }

    fn start_job(&mut self, how: Replay, config: &Config, replica: &mut Replica, out: &mut Outbox) {
        let Some(reader) = replica.reader().filter(|_| replica.now() >= self.retry_at) else { return };
        let is_far_behind = |state: &State| would_keep_too_much(&state.store, state.at, config, replica);
        let awaits_checkpoint = !leads(replica)
            && self.checkpoint_points_passed <= 1
            && replica.is_writing_checkpoint()
            && self.state.as_ref().is_some_and(is_far_behind);
        if awaits_checkpoint || self.state.is_some() && replica.is_mending() || replica.is_closing_a_gap() {
            self.wake = replica.now() + config.heartbeat_interval;
            return;
        }
        let at = self.state.as_ref().map(|state| state.at).or(replica.rebuild_from());
        let priority =
            loading_priority(replica.commit().end.saturating_sub(at.map_or(0, |at| at.end)), replica);
        let units = if replica.leader().is_some() { IO_UNITS_PER_JOB } else { IO_UNITS_PER_LEADERLESS_JOB };
        let (io_unit, end) = (config.io_unit_bytes, replica.end().end);
        let log_after = |at: EntryId| end.saturating_sub(at.end);
        let can_go_on = |state: &mut State| {
            replica.recent(state.at).is_some()
                || replica.holds_after(state.at) && !replica.is_overtaken(state.at)
        };
        if let Some(state) = self.state.take_if(can_go_on) {
            self.state = (how == Replay::OnACopy).then(|| state.clone());
            let stretch = Stretch::after(state.at, units * io_unit, reader, replica);
            let work = self.meter.measure(log_after(state.at), move |pace| {
                Finished::Applying(replay(state, stretch, io_unit, pace))
            });
            self.spawn("replay", priority, out, work);
        } else if let Some(loading) =
            self.loading.take().or_else(|| self.begin_loading(&reader, replica, out))
        {
            let bytes_left = loading.bytes_left + log_after(loading.at);
            let work = move |pace: &mut dyn Pace| Finished::Applying(loading.go_on(units, io_unit, pace));
            let work = self.meter.measure(bytes_left, work);
            self.spawn("load", priority, out, work);
        } else {
            return;
        }
        self.working = true;
    }

    fn spawn(
        &self,
        name: &'static str,
        priority: Priority,
        out: &mut Outbox,
        work: impl FnOnce(&mut dyn Pace) -> Finished + Send + 'static,
    ) {
        let (is_urgent, spill) = (self.is_urgent.clone(), self.spill.clone());
        out.spawn(name, priority, move |pace| {
            pace.raise_when(is_urgent, Priority::Client);
            spill.relieve(pace, work)
        });
    }

    /// If the log no longer leads on from the present state, that is dropped first: there may not be memory for
    /// two.
    fn begin_loading(
        &mut self,
        reader: &Reader,
        replica: &mut Replica,
        out: &mut Outbox,
    ) -> Option<Box<Loading>> {
        let at = replica.rebuild_from().filter(|&at| at != EntryId::GENESIS)?;
        if self.state.as_ref().is_some_and(|state| state.at.index >= at.index) {
            return None;
        }
        if let Some(old) = self.state.take() {
            out.discard((old, self.warmer.take()));
        }
        let in_memory = replica.take_read_back(at);
        let free_bytes = in_memory.iter().map(|chunk| chunk.len() as u64).sum();
        let on_disk = reader.chunks(at, in_memory.len() as u32 + 1..u32::MAX);
        Some(Box::new(Loading {
            at,
            free_bytes,
            bytes_left: reader.checkpoint_bytes(at).saturating_sub(free_bytes),
            loader: Loader::default(),
            chunks: Box::new(in_memory.into_iter().map(Ok).chain(on_disk)),
        }))
    }

    pub fn finish(&mut self, progress: Progress, config: &Config, replica: &mut Replica, out: &mut Outbox) {
        (self.working, self.wake, self.loading) = (false, Time::ZERO, progress.loading);
        let is_unseen = self.state.is_none() && progress.failure.is_none();
        let old = match (progress.state, progress.changes) {
            (Some(state), Some(changes)) => {
                self.recent.append(changes);
                self.state.replace(*state)
            }
            (state, _) => state.and_then(|state| self.adopt(*state)),
        };
        if let Some(old) = old {
            out.discard(old);
        }
        self.conclude(*progress.tasks, progress.failure, config, replica, out);
        if is_unseen {
            self.go_on_unseen(config, replica, out);
        }
    }

    /// For a state that nobody has seen yet.
    fn go_on_unseen(&mut self, config: &Config, replica: &mut Replica, out: &mut Outbox) {
        let near_end = replica.commit().end.saturating_sub(IO_UNITS_PER_STEP * config.io_unit_bytes);
        if self.state.as_ref().is_some_and(|state| state.at.end < near_end) {
            self.start_job(Replay::InPlace, config, replica, out);
        }
    }

    fn adopt(&mut self, state: State) -> Option<State> {
        self.recent = Recent::new(state.store.revision());
        self.state.replace(state)
    }

    fn conclude(
        &mut self,
        tasks: LogTasks,
        failure: Option<Failure>,
        config: &Config,
        replica: &mut Replica,
        out: &mut Outbox,
    ) {
        if let Some(state) = &self.state {
            replica.set_applied(state.at);
        }
        // No section is written until the state follows the log, and its snapshot would be kept for that long.
        let point =
            tasks.checkpoint.as_ref().filter(|(at, store)| !would_keep_too_much(store, *at, config, replica));
        self.index.note(point, tasks.changed, config);
        if let Some((at, store)) = tasks.checkpoint {
            self.checkpoint_points_passed = self.checkpoint_points_passed.saturating_add(1);
            if let Some(warmer) = &mut self.warmer {
                warmer.owed.replace((at, store)).into_iter().for_each(|older| out.discard(older));
            } else if leads(replica) && would_keep_too_much(&store, at, config, replica) {
                out.discard(store);
            } else {
                write_checkpoint(&store, at, config, replica);
            }
        }
        if let Some(to) = tasks.trim {
            replica.handle_trim(to);
        }
        let Some(failure) = failure else { return };
        self.retry_at = replica.now() + config.heartbeat_interval;
        self.wake = self.retry_at;
        match failure {
            Failure::Unreadable(ReadError::Suspect(suspect)) => replica.handle_suspect(suspect),
            Failure::Malformed(at) if !std::mem::replace(&mut self.complained, true) => {
                let text = format!(
                    "cannot apply {at:?}: {Malformed}. Nothing is lost, but this node's state stops there; run the \
                     version that the other members run"
                );
                out.push(Output::Notice { level: Level::Error, text });
            }
            _ => {}
        }
    }
}

fn write_checkpoint(store: &Store, at: EntryId, config: &Config, replica: &mut Replica) {
    let stored = if compresses_checkpoints(store) { compress_chunk } else { std::convert::identity };
    replica.write_checkpoint(at, Box::new(store.chunks(config.chunk_bytes).map(stored)), store.bytes());
}

fn loading_priority(behind_bytes: u64, replica: &Replica) -> Priority {
    match replica.leader() {
        Some(_) if is_urgent(replica) => Priority::Client,
        Some(_) => Priority::Loading { behind_bytes },
        // This node may be elected, but no election happens before the repairs that make a quorum.
        None => Priority::Quorum { lacking_bytes: u64::MAX },
    }
}

/// With no leader the log does not grow.
fn is_urgent(replica: &Replica) -> bool {
    leads(replica) || replica.leader().is_some() && replica.is_log_piling_up()
}

fn leads(replica: &Replica) -> bool {
    replica.leader().is_some_and(|(leader, _)| leader == replica.me())
}

/// Whether applying the rest of the committed log could replace too much of a snapshot of `store`, taken `at` an entry.
fn would_keep_too_much(store: &Store, at: EntryId, config: &Config, replica: &Replica) -> bool {
    store.bytes().min(replica.commit().end.saturating_sub(at.end)) > config.old_version_bytes()
}

impl Loading {
    fn go_on(mut self: Box<Self>, units: u64, io_unit: u64, pace: &mut dyn Pace) -> Progress {
        let (at, chunks, mut has_ended) = (self.at, &mut self.chunks, false);
        // A whole I/O unit at a time. Between small claims, less urgent work would take most of the budget.
        let reads = std::iter::from_fn(|| {
            let (mut unit, mut bytes) = (Vec::new(), 0);
            while !has_ended && bytes < io_unit {
                let chunk = chunks.next();
                has_ended = !matches!(chunk, Some(Ok(_)));
                bytes += chunk.iter().flatten().map(|chunk| chunk.len() as u64).sum::<u64>();
                unit.extend(chunk);
            }
            let free = bytes.min(self.free_bytes);
            self.free_bytes -= free;
            (!unit.is_empty()).then_some((unit, bytes - free))
        });
        let reads = reads
            .take(units as usize)
            .inspect(|(_, bytes)| self.bytes_left = self.bytes_left.saturating_sub(*bytes));
        let decode = |unit: Vec<Result<Bytes, ReadError>>| {
            Vec::from_iter(
                unit.into_iter().map(|chunk| chunk.map(|chunk| Decoded::new(&expand_chunk(chunk)))),
            )
        };
        let loaded = decode_ahead(pace, reads, decode, |unit| {
            unit.into_iter().try_for_each(|chunk| {
                let pushed = chunk.map_err(Failure::Unreadable)?.and_then(|it| self.loader.push_decoded(it));
                pushed.map_err(|Malformed| Failure::Malformed(at))
            })
        });
        let store = match loaded {
            Ok(()) if !has_ended => return Progress { loading: Some(self), ..Progress::default() },
            Ok(()) => self.loader.finish().map_err(|Malformed| Failure::Malformed(at)),
            Err(failure) => Err(failure),
        };
        match store {
            Ok(store) => {
                Progress { state: Some(Box::new(State::new(store, at, io_unit))), ..Progress::default() }
            }
            Err(failure) => Progress { failure: Some(failure), ..Progress::default() },
        }
    }
}

fn is_bulk(entry: &Entry, leases: u64, config: &Config) -> bool {
    match &entry.content {
        Content::Data(payload) if payload.len() as u64 > IO_UNITS_OF_A_BULK_ENTRY * config.io_unit_bytes => {
            true
        }
        Content::Data(payload) if Effects::omits_deletions(payload) => true,
        // A change takes at least four bytes, so most entries need no look.
        Content::Data(payload) if payload.len() > 4 * CHANGES_OF_A_BULK_ENTRY => {
            Effects::has_more_changes_than(payload, CHANGES_OF_A_BULK_ENTRY) == Ok(true)
        }
        Content::Opening(_) => leases > LEASES_OF_A_BULK_ENTRY,
        _ => false,
    }
}

/// Unlike a replay, this keeps the changes, so that watchers stay synced.
fn apply_bulk(mut state: State, entry: Entry, mut effects: Option<Effects>) -> Progress {
    let (mut changes, mut tasks) = (Recent::new(state.store.revision()), Box::<LogTasks>::default());
    let applied =
        state.apply_all([entry].into_iter(), |_| effects.take(), &mut tasks, |change| changes.push(change));
    let failure = applied.err().map(Failure::Malformed);
    Progress { loading: None, state: Some(Box::new(state)), changes: Some(changes), tasks, failure }
}

/// `state` as it will be if all of `stretch` is committed. What that would leave for the log to do is not done.
pub(super) fn read_on(
    state: State,
    stretch: Stretch,
    io_unit: u64,
    pace: &mut dyn Pace,
) -> Option<Box<State>> {
    let end = stretch.commit;
    replay(state, stretch, io_unit, pace).state.filter(|state| state.at == end)
}

fn replay(mut state: State, stretch: Stretch, io_unit: u64, pace: &mut dyn Pace) -> Progress {
    let (commit, mut tasks) = (stretch.commit, Box::<LogTasks>::default());
    let replayed = read_ahead(pace, stretch.reads(io_unit), |batch| {
        let batch = batch.map_err(Failure::Unreadable)?;
        let committed = entries(&batch).take_while(|entry| entry.id.index <= commit.index);
        state.apply_all(committed, |_| None, &mut tasks, drop).map_err(Failure::Malformed)
    });
    Progress { loading: None, state: Some(Box::new(state)), changes: None, tasks, failure: replayed.err() }
}
