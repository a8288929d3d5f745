//! Gives a cold state its values.
//!
//! A *sweep* reads the whole checkpoint and the log after it. A leader takes no write until that has ended, lest one rest on an entry that is
//! lost. What a command *asks* for is read at once. Jobs put each value straight into its record, which all snapshots share.
//!
//! A read that fails is reported for repair and tried again, and its value stays absent until then. The state counts as warm only once a
//! job has looked at every key of it.

use super::super::Finished;
use super::super::outbox::Outbox;
use super::super::state::State;
use super::sources::{Places, Sought, Sources};
use crate::config::Config;
use crate::job::{Pace, Priority};
use crate::log::Replica;
use crate::status::LoadProgress;
use caulk_consensus::{EntryId, Time};
use caulk_kv::{Absent, Record, Store};
use caulk_storage::ReadError;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// A job's priority is fixed, so the sweep is done by many.
const IO_UNITS_PER_JOB: u64 = 16;
/// A leader's job first reads so many pieces. The disk is partly idle as each job ends.
const PIECES_PER_JOB: u32 = 32;
/// A command that asks for more values than this has another job, so that small reads do not wait behind a list.
const FEW_VALUES: usize = 256;
/// A job for commands gives up after this many failed reads.
const MOST_FAILURES: usize = 16;

pub(in crate::service) struct Warmer {
    /// The entry that the state was loaded at.
    loaded_at: EntryId,
    /// Missing while a job has it, or makes the last check.
    sweep: Option<Sought>,
    sweep_at: Time,
    /// How many values were absent at first, and after the last job.
    counts: (usize, usize),
    /// The size of the state that was loaded.
    bytes: u64,
    /// For commands that want few values, and for those that want many.
    lanes: [Lane; 2],
    /// A job's result is this warmer's if it has the same.
    places: Places,
    /// The newest checkpoint that values have been sought in. A state from before that may have some that were not found.
    newest_base: EntryId,
    /// The last checkpoint point that the state has passed. That checkpoint waits until it is warm.
    pub owed: Option<(EntryId, Store)>,
    warmth: Warmth,
    /// For the job to see.
    is_urgent: Arc<AtomicBool>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::service) enum Warmth {
    Cold,
    Warm,
    /// The state has a version that its sources lack. The index must have been wrong.
    Contradicted,
}

#[derive(Default)]
struct Lane {
    asked: Vec<Absent>,
    /// What could not be read, and when that is tried again.
    unread: Vec<Absent>,
    retry_at: Time,
    is_working: bool,
}

/// The result of one of its jobs.
pub(in crate::service) struct Warmed {
    places: Places,
    errors: Vec<ReadError>,
    work: Work,
}

enum Work {
    Sweep(Box<Sought>),
    Asked { lane: usize, asked: Vec<Absent> },
    Check(Warmth),
}

impl Warmer {
    pub fn new(
        loaded_at: EntryId,
        bytes: u64,
        absent: Vec<Record>,
        owed: Option<(EntryId, Store)>,
        is_urgent: Arc<AtomicBool>,
    ) -> Warmer {
        let sought = Sought::new(absent);
        Warmer {
            loaded_at,
            bytes,
            is_urgent,
            counts: (sought.len(), sought.len()),
            sweep: Some(sought.thoroughly()),
            sweep_at: Time::ZERO,
            lanes: Default::default(),
            places: Places::default(),
            newest_base: EntryId::GENESIS,
            owed,
            warmth: Warmth::Cold,
        }
    }

    pub fn warmth(&self) -> Warmth {
        self.warmth
    }

    /// Reckoned as if all the values were equally large.
    pub fn progress(&self) -> LoadProgress {
        let Warmer { counts: (all, left), bytes, .. } = *self;
        LoadProgress { read_bytes: bytes / all.max(1) as u64 * (all - left) as u64, total_bytes: bytes }
    }

    /// They are tried at least once, and then for as long as the command keeps its clone of `absent`.
    pub fn ask(&mut self, absent: Absent) {
        self.lanes[usize::from(absent.records().len() > FEW_VALUES)].asked.push(absent);
    }

    /// Returns when it is next due.
    pub fn step(
        &mut self,
        state: Option<&State>,
        config: &Config,
        replica: &Replica,
        out: &mut Outbox,
    ) -> Time {
        let (now, mut wake) = (replica.now(), Time::MAX);
        let Some(base) = replica.rebuild_from() else {
            self.lanes.iter_mut().for_each(|lane| lane.asked.retain(Absent::is_awaited));
            return wake;
        };
        self.newest_base = std::cmp::max_by_key(self.newest_base, base, |base| base.end);
        if let Some(overtaken) = self.owed.take_if(|(at, _)| at.end <= self.newest_base.end) {
            out.discard(overtaken);
        }
        for number in 0..self.lanes.len() {
            let lane = &mut self.lanes[number];
            if now >= lane.retry_at {
                lane.asked.extend(lane.unread.drain(..).filter(Absent::is_awaited));
            } else if !lane.unread.is_empty() {
                wake = wake.min(lane.retry_at);
            }
            if !lane.is_working && !lane.asked.is_empty() {
                lane.is_working = true;
                let asked = std::mem::take(&mut lane.asked);
                let work = move |mut sources: Sources| read_asked(&mut sources, number, asked);
                self.start("values", Priority::Client, config, replica, out, work);
            }
        }
        if replica.is_closing_a_gap() {
            return wake.min(now + config.heartbeat_interval);
        }
        if now < self.sweep_at {
            return wake.min(self.sweep_at);
        }
        if let Some(mut sought) = self.sweep.take_if(|sought| !sought.is_done()) {
            let (bytes_left, is_urgent) = (IO_UNITS_PER_JOB * config.io_unit_bytes, self.is_urgent.clone());
            let priority = sweep_priority(replica);
            self.start("warm", priority, config, replica, out, move |mut sources| {
                sources.pace.raise_when(is_urgent.clone(), Priority::Client);
                if priority == Priority::Client {
                    // A leader that is deposed gives the disk back.
                    let mut pieces = 0..PIECES_PER_JOB;
                    sources.hurry(&mut sought, || pieces.next().is_some() && is_urgent.load(Relaxed));
                }
                let error = Sources { bytes_left, ..sources }.fill(&mut sought).err();
                (Work::Sweep(Box::new(sought)), Vec::from_iter(error))
            });
        } else if let Some(state) = state.filter(|state| state.at.end >= self.newest_base.end)
            && let Some(spent) = self.sweep.take()
        {
            // No later state has an absent value that these lack.
            let stores = [Some(state.store.clone()), self.owed.as_ref().map(|(_, store)| store.clone())];
            self.start("warm", Priority::Client, config, replica, out, move |_| {
                drop(spent);
                let is_warm = stores.iter().flatten().all(Store::has_all_values);
                (Work::Check(if is_warm { Warmth::Warm } else { Warmth::Contradicted }), Vec::new())
            });
        }
        wake
    }

    fn start(
        &self,
        name: &'static str,
        priority: Priority,
        config: &Config,
        replica: &Replica,
        out: &mut Outbox,
        work: impl FnOnce(Sources) -> (Work, Vec<ReadError>) + Send + 'static,
    ) {
        let (reader, base) = replica.reader().zip(replica.rebuild_from()).expect("`step` has seen a base");
        let (places, newest, io_unit) = (self.places.clone(), self.loaded_at, config.io_unit_bytes);
        out.spawn(name, priority, move |pace: &mut dyn Pace| {
            let sources =
                Sources { reader, base, newest, places: places.clone(), io_unit, bytes_left: u64::MAX, pace };
            let (work, errors) = work(sources);
            Finished::Warming(Warmed { places, errors, work })
        });
    }

    /// Returns whether a command that waits may now run.
    pub fn finish(
        &mut self,
        warmed: Warmed,
        config: &Config,
        replica: &mut Replica,
        out: &mut Outbox,
    ) -> bool {
        if !self.places.is_same(&warmed.places) {
            out.discard(warmed);
            return false;
        }
        let retry_at = replica.now() + config.heartbeat_interval;
        for error in &warmed.errors {
            if let &ReadError::Suspect(suspect) = error {
                replica.handle_suspect(suspect);
            }
        }
        match warmed.work {
            Work::Sweep(sought) => {
                self.sweep_at = if warmed.errors.is_empty() { Time::ZERO } else { retry_at };
                (self.counts.1, self.sweep) = (sought.len(), Some(*sought));
                false
            }
            Work::Asked { lane, asked } => {
                let (lane, count) = (&mut self.lanes[lane], asked.len());
                let unread = Vec::from_iter(asked.into_iter().filter(|absent| !absent.is_filled()));
                let has_filled = unread.len() < count;
                lane.retry_at = if lane.unread.is_empty() { retry_at } else { lane.retry_at };
                lane.unread.extend(unread);
                lane.is_working = false;
                has_filled
            }
            Work::Check(warmth) => {
                self.warmth = warmth;
                false
            }
        }
    }
}

fn read_asked(sources: &mut Sources, lane: usize, asked: Vec<Absent>) -> (Work, Vec<ReadError>) {
    let mut sought = Sought::new(asked.iter().flat_map(Absent::records).cloned().collect());
    let mut errors = Vec::new();
    while let Err(error) = sources.fill(&mut sought) {
        errors.push(error);
        if errors.len() == MOST_FAILURES || !sought.skip() {
            break;
        }
    }
    errors.dedup();
    (Work::Asked { lane, asked }, errors)
}

/// A cold leader's writes wait for values, so its sweep is its clients' work. A follower serves meanwhile, but can
/// write no checkpoint and so delete no log. Its sweep therefore has the place of one in the budget, and its floor.
fn sweep_priority(replica: &Replica) -> Priority {
    match replica.leader() {
        Some((leader, _)) if leader == replica.me() => Priority::Client,
        // The node is not ready without them, and they are fewer bytes than a neighbour's backfill.
        _ => Priority::Room,
    }
}
