//! How the nodes of one machine share its disk (journal/sharing-the-disk.md, journal/machine-budget.md).
//!
//! After a rack outage, dozens of nodes repair at once, and would starve each other and their healthy neighbours. They
//! share the disk without a daemon. A [`Share`] lies in a file in the run directory. A job that wants to move bytes
//! locks that file for a moment, takes a position in a queue, and sleeps until its turn. The logs never wait: they only
//! report how long their syncs take, and that sets the jobs' pace.
//!
//! With `--recovery-budget`, a job also waits in a [`Schedule`], which has a fixed rate. All other I/O of a node is counted there as its clients'.

mod claim;
mod ledger;
#[cfg(test)]
mod modelled_disk;
mod precedence;
pub(super) mod queues;
mod schedule;
mod share;
mod steering;
#[cfg(test)]
mod tests;

use super::RunDir;
use crate::metrics::{Metrics, ShareReading};
use caulk_node::{Done, Job, Pace, Priority};
use claim::{CLASS, Claim, class_by_now};
use ledger::Ledger;
use parking_lot::Mutex;
use queues::STARTING;
use schedule::Schedule;
use share::{LONGEST_LEASE, Share};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};
use steering::{PIECE_BYTES, Syncs};

/// Clients' bytes are charged in portions of this size, so that few writes have to open the schedule's file.
const PORTION_BYTES: i64 = 256 << 10;
/// For the same reason, a log's syncs are reported only so often.
const REPORT_EVERY: Duration = Duration::from_millis(40);
/// A smaller call needs no place in flight. It would cost more to ask for one.
const SMALL_CALL_BYTES: usize = 64 << 10;
/// A call that waits for a place looks again after this, or a quarter of what it has waited.
const LOOK_FOR_PLACE: Duration = Duration::from_micros(250);
/// The bytes a second to which a job keeps by itself, if the share cannot be read.
const RATE_ALONE: u64 = 64_000_000;

#[derive(Clone)]
pub(crate) struct Budget {
    /// None if the node is to wait for nothing.
    share: Option<Ledger<Share>>,
    schedule: Ledger<Schedule>,
    /// The schedule's bytes a second. Zero for no limit.
    cap: u64,
    /// Bytes that the disk has moved and that the schedule does not count yet. Negative while jobs have paid ahead.
    unpaid: Arc<AtomicI64>,
    /// What the share does not know of yet, and when it was last told.
    syncs: Arc<Mutex<(Syncs, Option<Instant>)>>,
    /// Set while the node opens its files: until when its reads will wait for their turns.
    starting_until: Arc<Mutex<Option<Instant>>>,
    metrics: Arc<Metrics>,
}

impl Budget {
    /// With a `cap` of zero nothing waits at all.
    pub fn new(run_dir: RunDir, cap: Option<u64>, metrics: Arc<Metrics>) -> Budget {
        let (unpaid, syncs, starting_until) = Default::default();
        let share = (cap != Some(0)).then(|| Ledger::new(run_dir.clone()));
        let (schedule, cap) = (Ledger::new(run_dir), cap.unwrap_or(0));
        Budget { share, schedule, cap, unpaid, syncs, starting_until, metrics }
    }

    /// Runs a node's start, whose reads take turns as the most urgent work. A whole rack starts at once, and would
    /// otherwise put a read from every node in front of each write of a healthy neighbour. Nothing waits beyond
    /// `patience` from now, and `open` is given a claim for optional work.
    pub fn start<T>(&self, patience: Duration, open: impl FnOnce(&mut dyn Pace) -> T) -> T {
        let mut optional = self.brief_claim(patience);
        *self.starting_until.lock() = optional.give_up;
        let opened = open(&mut optional);
        *self.starting_until.lock() = None;
        opened
    }

    pub fn run(&self, job: Job) -> Done {
        let mut claim = self.claim(job.priority);
        job.run(&mut claim)
    }

    fn claim(&self, priority: Priority) -> Claim<'_> {
        Claim::new(self, priority, None)
    }

    /// For optional work: no `spend` waits beyond `patience` from now.
    fn brief_claim(&self, patience: Duration) -> Claim<'_> {
        Claim::new(self, Priority::Scrub, Some(Instant::now() + patience))
    }

    /// The disk is about to read these bytes.
    pub fn note_read(&self, bytes: usize) {
        let give_up = self.starting_until.lock().filter(|&at| Instant::now() < at);
        let Some(give_up) = give_up else { return self.note_moved(bytes) };
        if self.add_unpaid(bytes) {
            let patience = || give_up.saturating_duration_since(Instant::now());
            // However low the cap, a start charges no more than the time for which it is itself willing to wait.
            let bytes = self.take_unpaid();
            self.wait_in_schedule(STARTING, self.cost(bytes).min(patience()), false, &patience);
            self.wait_in_share(STARTING, bytes, &patience, |_| {});
        }
    }

    /// The disk has moved these bytes, for a job or a client. This never waits, not even for the schedule's lock.
    pub fn note_moved(&self, bytes: usize) {
        if self.cap > 0 && self.add_unpaid(bytes) {
            self.schedule.try_with(|schedule| schedule.charge_clients(self.cost(self.take_unpaid())));
        }
    }

    /// A segment has been synced. That took so much `time`, with the writes of so many `bytes` before it. This never waits.
    pub fn note_sync(&self, bytes: u64, time: Duration) {
        let Some(share) = self.share.as_ref().filter(|_| bytes > 0 && CLASS.get().is_none()) else { return };
        let (syncs, reported_at) = &mut *self.syncs.lock();
        *syncs = Syncs { count: syncs.count + 1, bytes: syncs.bytes + bytes, time: syncs.time + time };
        if reported_at.is_none_or(|at| at.elapsed() >= REPORT_EVERY) {
            let report = std::mem::take(syncs);
            *reported_at = Some(Instant::now());
            share.try_with(|share| {
                share.note_syncs(report);
                let (spare, base) = (share.rate(queues::SCRUB), share.steering().base());
                *self.metrics.share.lock() =
                    ShareReading { spare_bytes_per_second: spare, base_sync_seconds: base };
            });
        }
    }

    /// Makes a `call` that reads or writes so many `bytes`, and tells it in pieces of what size. A background job's first waits for
    /// a place in flight.
    pub fn call<T>(&self, bytes: usize, call: impl FnOnce(usize) -> T) -> T {
        let (Some(share), Some(_), SMALL_CALL_BYTES..) = (&self.share, CLASS.get(), bytes) else {
            return call(usize::MAX);
        };
        let latest = self.starting_until.lock().unwrap_or_else(|| Instant::now() + LONGEST_LEASE);
        let began = Instant::now();
        let place = loop {
            let Some(class) = class_by_now() else { return call(PIECE_BYTES) };
            match share.with(|share| share.begin_call(class, bytes, Some(self.cap).filter(|&cap| cap > 0))) {
                Some(Some(place)) => break place,
                Some(None) if Instant::now() < latest => {
                    sleep((began.elapsed() / 4).clamp(LOOK_FOR_PLACE, ledger::RAISE_WITHIN))
                }
                _ => return call(PIECE_BYTES),
            }
        };
        let (began, result) = (Instant::now(), call(place.piece_bytes));
        let time = began.elapsed();
        share.with(|share| share.end_call(place, bytes, time));
        result
    }

    /// Returns whether a whole portion is now unpaid.
    fn add_unpaid(&self, bytes: usize) -> bool {
        self.unpaid.fetch_add(bytes as i64, Relaxed) + bytes as i64 >= PORTION_BYTES
    }

    fn take_unpaid(&self) -> u64 {
        self.unpaid.fetch_min(0, Relaxed).max(0) as u64
    }

    /// The time that `bytes` take at the cap. It is bounded, so that one node with a mistyped rate cannot hold
    /// up the whole machine for days.
    fn cost(&self, bytes: u64) -> Duration {
        if self.cap == 0 { Duration::ZERO } else { time_for(bytes, self.cap) }
    }

    fn wait_in_schedule(
        &self,
        class: usize,
        cost: Duration,
        is_roomy: bool,
        patience: &dyn Fn() -> Duration,
    ) {
        if self.cap > 0 {
            let refund = |schedule: &mut Schedule| _ = is_roomy.then(|| schedule.refund(class));
            self.schedule.wait_for_turn(class, cost, patience, |it| it.enqueue(class, cost), refund);
        }
    }

    fn wait_in_share(
        &self,
        class: usize,
        bytes: u64,
        patience: &dyn Fn() -> Duration,
        at_each_look: impl FnMut(&mut Share),
    ) {
        if let Some(share) = &self.share {
            let alone = time_for(bytes, RATE_ALONE);
            share.wait_for_turn(class, alone, patience, |it| it.enqueue(class, bytes), at_each_look);
        }
    }
}

fn time_for(bytes: u64, bytes_per_second: u64) -> Duration {
    Duration::from_secs_f64((bytes as f64 / bytes_per_second as f64).min(60.0))
}
