//! The budget for disk and network that the nodes of one machine share (journal/machine-budget.md).
//!
//! After a rack outage, dozens of nodes repair at once, and would starve each other and their healthy neighbours. They
//! share the disk without a daemon. A [`Schedule`] lies in a file in the run directory. A job that wants to move bytes
//! locks that file for a moment, takes a position in a queue, and sleeps until its turn. All other I/O of a node is
//! counted as its clients', and never waits.

use super::schedule::{STARTING, Schedule, class_of};
use super::{Monotonic, RunDir};
use crate::metrics::{Metrics, priority_class};
use crate::pipeline;
use caulk_node::{Clock, Pace, Priority, Read};
use parking_lot::Mutex;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The number is that of the schedule's layout, since a run directory outlasts an upgrade.
const FILE_NAME: &str = "budget-4";
/// More than any schedule needs, and less than a page, so that a killed process cannot tear one.
const FILE_BYTES: usize = 512;
/// A waiting job reads the schedule again this often, in case the run directory was emptied.
const LONGEST_SLEEP: Duration = Duration::from_secs(2);
/// And it looks this often whether it has become more urgent.
const RAISE_WITHIN: Duration = Duration::from_millis(50);
/// A job that makes way pauses this many times as long as it has worked, within these bounds.
const PAUSE_PER_WORK: u32 = 15;
const LONGEST_PAUSE: Duration = Duration::from_millis(10);
const PAUSES_PER_JOB: Duration = Duration::from_secs(4);
/// Each byte that it moves adds this to those. Or a large checkpoint would use them up at once, and then keep a processor and
/// the disk busy without a break.
const PAUSE_NANOS_PER_BYTE: u64 = 20;
/// Clients' bytes are charged in portions of this size, so that few writes have to open the schedule's file.
const PORTION_BYTES: i64 = 256 << 10;
/// A job pays ahead, perhaps for bytes that never reach this disk. That credit is bounded, or it would hide the
/// clients' bytes from the schedule for long.
const MOST_CREDIT_BYTES: i64 = 8 << 20;
/// A read that is so many times quicker than the budget shows that the disk is far from full.
const QUICKER_ON_A_ROOMY_DISK: u32 = 8;

#[derive(Clone)]
pub(crate) struct Budget {
    run_dir: RunDir,
    /// Zero for no limit.
    bytes_per_second: u64,
    /// Bytes that the disk has moved and that the schedule does not count yet. Negative while jobs have paid ahead.
    unpaid: Arc<AtomicI64>,
    /// Set while the node opens its files: until when its reads will wait for their turns.
    starting_until: Arc<Mutex<Option<Instant>>>,
    /// The last wait for the schedule's lock was in vain.
    is_stuck: Arc<AtomicBool>,
    metrics: Arc<Metrics>,
}

impl Budget {
    pub fn new(run_dir: RunDir, bytes_per_second: u64, metrics: Arc<Metrics>) -> Budget {
        let (unpaid, starting_until, is_stuck) = Default::default();
        Budget { run_dir, bytes_per_second, unpaid, starting_until, is_stuck, metrics }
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

    /// The disk is about to read these bytes.
    pub fn note_read(&self, bytes: usize) {
        let give_up = *self.starting_until.lock();
        let patience = give_up.map_or(Duration::ZERO, |at| at.saturating_duration_since(Instant::now()));
        if patience.is_zero() || self.bytes_per_second == 0 {
            self.note_moved(bytes);
        } else if self.add_unpaid(bytes) {
            // However low the budget, a start charges no more than the time for which it is itself willing to wait.
            self.wait_for_turn(STARTING, self.take_unpaid().min(patience), give_up, false, || false);
        }
    }

    /// The disk has moved these bytes, for a job or a client. This never waits, not even for the schedule's lock.
    pub fn note_moved(&self, bytes: usize) {
        if self.add_unpaid(bytes) && self.bytes_per_second > 0 {
            self.try_schedule(1, |schedule| schedule.charge_clients(self.take_unpaid()));
        }
    }

    /// Returns whether a whole portion is now unpaid.
    fn add_unpaid(&self, bytes: usize) -> bool {
        self.unpaid.fetch_add(bytes as i64, Relaxed) + bytes as i64 >= PORTION_BYTES
    }

    fn take_unpaid(&self) -> Duration {
        self.cost(self.unpaid.fetch_min(0, Relaxed).max(0) as u64)
    }

    /// The time that `bytes` take at the budget's rate. It is capped, so that one node with a mistyped rate cannot hold
    /// up the whole machine for days.
    fn cost(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64((bytes as f64 / self.bytes_per_second as f64).min(60.0))
    }

    pub fn claim(&self, priority: Priority) -> Claim<'_> {
        Claim {
            budget: self,
            priority,
            raises: Vec::new(),
            give_up: None,
            working_since: Instant::now(),
            pauses_left: PAUSES_PER_JOB,
        }
    }

    /// For optional work: no `spend` waits beyond `patience` from now.
    fn brief_claim(&self, patience: Duration) -> Claim<'_> {
        Claim { give_up: Some(Instant::now() + patience), ..self.claim(Priority::Scrub) }
    }

    /// It also returns once the job `is_raised`. Its turn is then wasted, like that of one that dies.
    fn wait_for_turn(
        &self,
        class: usize,
        cost: Duration,
        give_up: Option<Instant>,
        is_disk_roomy: bool,
        is_raised: impl Fn() -> bool,
    ) {
        let began = Instant::now();
        let patience = || match is_raised() {
            true => Duration::ZERO,
            false => give_up.map_or(Duration::MAX, |at| at.saturating_duration_since(Instant::now())),
        };
        let rest = |time: Duration| {
            let end = Instant::now() + time;
            let left = || end.saturating_duration_since(Instant::now()).min(patience());
            while !left().is_zero() {
                sleep(left().min(RAISE_WITHIN));
            }
        };
        let wait_of = |schedule: &mut Schedule, position| {
            if is_disk_roomy {
                schedule.refund(class);
            }
            schedule.wait(position)
        };
        let entered = self.with_schedule(|schedule| {
            let position = schedule.next_position(class);
            let wait = wait_of(schedule, position);
            // A job that will give up before its turn does not join the queue.
            if wait < patience() {
                schedule.enqueue(class, cost);
            }
            (position, wait)
        });
        // If the schedule cannot be read, this job at least keeps to the rate by itself.
        let Some((position, mut wait)) = entered else { return rest(cost) };
        while !wait.is_zero() && !patience().is_zero() {
            // A job that is overtaken again and again looks less and less often.
            rest(wait.max(began.elapsed() / 16).min(LONGEST_SLEEP));
            wait = self.with_schedule(|schedule| wait_of(schedule, position)).unwrap_or_default();
        }
    }

    /// The kernel frees a dead process's lock, but not a paused one's, so this gives up after about 25 ms. It then does not
    /// wait again until it has found the lock free, or each draw would cost that.
    fn with_schedule<T>(&self, act: impl FnOnce(&mut Schedule) -> T) -> Option<T> {
        let result = self.try_schedule(if self.is_stuck.load(Relaxed) { 1 } else { 11 }, act);
        self.is_stuck.store(result.is_none(), Relaxed);
        result
    }

    /// The file is opened each time: a lock belongs to an open file, and the folder may have been emptied.
    fn try_schedule<T>(&self, attempts: u32, act: impl FnOnce(&mut Schedule) -> T) -> Option<T> {
        let file = self.run_dir.file(FILE_NAME).ok().filter(|file| lock(file, attempts))?;
        let mut bytes = [0; FILE_BYTES];
        let read = file.read_exact_at(&mut bytes, 0);
        let (check, body) = bytes.split_at_mut(8);
        let digest = |body: &[u8]| xxh3_64_with_seed(body, self.run_dir.boot).to_le_bytes();
        let intact = read.is_ok() && *check == digest(body);
        let found = intact.then(|| postcard::from_bytes(body).ok()).flatten();
        let mut schedule = found.filter(Schedule::adds_up).unwrap_or_default();
        schedule.advance(Monotonic.now());
        let result = act(&mut schedule);
        postcard::to_slice(&schedule, body).expect("a schedule fits its file");
        check.copy_from_slice(&digest(body));
        file.write_all_at(&bytes, 0).ok().map(|()| result)
    }
}

fn lock(file: &File, attempts: u32) -> bool {
    (0..attempts).any(|attempt| {
        if attempt > 0 {
            sleep(Duration::from_micros(12 << attempt));
        }
        file.try_lock().is_ok()
    })
}

pub(crate) struct Claim<'a> {
    budget: &'a Budget,
    priority: Priority,
    raises: Vec<(Arc<AtomicBool>, Priority)>,
    give_up: Option<Instant>,
    working_since: Instant,
    pauses_left: Duration,
}

impl Claim<'_> {
    /// The priority that it has yet to change to.
    fn raised(&self) -> Option<Priority> {
        let due =
            self.raises.iter().filter(|(flag, priority)| *priority < self.priority && flag.load(Relaxed));
        due.map(|&(_, priority)| priority).min()
    }

    fn pay(&mut self, bytes: u64, is_disk_roomy: bool) {
        self.priority = self.raised().unwrap_or(self.priority);
        let Budget { bytes_per_second, metrics, unpaid, .. } = self.budget;
        let meter = priority_class(self.priority);
        if let Some(class) = class_of(self.priority).filter(|_| *bytes_per_second > 0 && bytes > 0) {
            let began = Instant::now();
            let cost = self.budget.cost(bytes);
            self.budget.wait_for_turn(class, cost, self.give_up, is_disk_roomy, || self.raised().is_some());
            metrics.job_waited_micros[meter].add(began.elapsed().as_micros() as u64);
            if self.raised().is_some() {
                return self.pay(bytes, is_disk_roomy);
            }
            unpaid.fetch_sub(bytes as i64, Relaxed);
            unpaid.fetch_max(-MOST_CREDIT_BYTES, Relaxed);
        }
        metrics.job_bytes[meter].add(bytes);
        self.pauses_left += Duration::from_nanos(bytes * PAUSE_NANOS_PER_BYTE);
        self.working_since = Instant::now();
    }
}

impl Pace for Claim<'_> {
    fn spend(&mut self, bytes: u64) {
        self.pay(bytes, false);
    }

    fn make_way(&mut self) {
        let pause = (self.working_since.elapsed() * PAUSE_PER_WORK).min(LONGEST_PAUSE).min(self.pauses_left);
        self.pauses_left -= pause;
        sleep(pause);
    }

    fn raise_when(&mut self, flag: Arc<AtomicBool>, priority: Priority) {
        self.raises.push((flag, priority));
    }

    fn allows(&mut self, bytes: u64) -> bool {
        let (Some(give_up), Some(class)) = (self.give_up, class_of(self.priority)) else { return true };
        let wait = |schedule: &mut Schedule| {
            let mut then = schedule.clone();
            then.enqueue(class, self.budget.cost(bytes));
            then.wait(then.next_position(class))
        };
        self.budget.bytes_per_second == 0
            || self.budget.with_schedule(wait).is_some_and(|wait| Instant::now() + wait < give_up)
    }

    fn read_ahead(
        &mut self,
        reads: &mut dyn Iterator<Item = Read>,
        apply: &mut (dyn FnMut(Read) -> bool + Send),
    ) {
        let paid = std::iter::from_fn(|| {
            let (began, read) = (Instant::now(), reads.next()?);
            let is_roomy = began.elapsed() * QUICKER_ON_A_ROOMY_DISK < self.budget.cost(read.bytes);
            self.pay(read.bytes, is_roomy);
            Some(read)
        });
        let mut reads = paid.peekable();
        let decoders = if reads.peek().is_some_and(Read::is_raw) { pipeline::usual_decoders() } else { 0 };
        pipeline::run(reads, decoders, Read::decode, apply);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn budget(folder: &tempfile::TempDir, rate: u64) -> Budget {
        Budget::new(RunDir::open(Some(folder.path())).unwrap(), rate, Arc::default())
    }

    #[test]
    fn nodes_that_share_a_folder_share_the_rate() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join(FILE_NAME), [0xAB; 2000]).unwrap();
        let began = Instant::now();
        for _node in 0..5 {
            budget(&folder, 1000).claim(Priority::Repair).spend(20);
        }
        assert!(began.elapsed() >= Duration::from_millis(80));
    }

    /// Each of these would wait a minute if it queued behind the debt.
    #[test]
    fn a_debt_holds_up_neither_clients_nor_more_urgent_work_nor_a_start() {
        let folder = tempfile::tempdir().unwrap();
        let budget = budget(&folder, 1000);
        budget.claim(Priority::Scrub).spend(60_000);
        budget.claim(Priority::Client).spend(60_000);
        budget.claim(Priority::Client).spend(60_000);
        budget.claim(Priority::Repair).spend(1);
        budget.claim(Priority::Repair).spend(1);
        budget.brief_claim(Duration::from_millis(10)).spend(1);
        let scrub = class_of(Priority::Scrub).unwrap();
        assert!(
            !budget.with_schedule(|schedule| schedule.wait(schedule.next_position(scrub))).unwrap().is_zero()
        );
    }

    #[test]
    fn a_job_that_is_raised_leaves_its_queue() {
        let folder = tempfile::tempdir().unwrap();
        let budget = budget(&folder, 1000);
        let mut claim = budget.claim(Priority::Checkpoint);
        claim.raise_when(Arc::new(true.into()), Priority::Repair);
        claim.raise_when(Arc::new(false.into()), Priority::Client);
        claim.spend(60_000);
        let repair = class_of(Priority::Repair).unwrap();
        let wait = budget.with_schedule(|schedule| schedule.wait(schedule.next_position(repair)));
        assert!(!wait.unwrap().is_zero());
    }

    #[test]
    fn a_raise_never_lowers_a_job() {
        let folder = tempfile::tempdir().unwrap();
        let budget = budget(&folder, 1000);
        let mut claim = budget.claim(Priority::Repair);
        claim.raise_when(Arc::new(true.into()), Priority::Scrub);
        claim.spend(60_000);
        let repair = class_of(Priority::Repair).unwrap();
        let wait = budget.with_schedule(|schedule| schedule.wait(schedule.next_position(repair)));
        assert!(!wait.unwrap().is_zero());
    }

    /// Its turn would come in a minute.
    #[test]
    fn a_job_that_is_raised_while_it_waits_goes_on() {
        let folder = tempfile::tempdir().unwrap();
        let (budget, flag, began) = (budget(&folder, 1000), Arc::<AtomicBool>::default(), Instant::now());
        let mut claim = budget.claim(Priority::Repair);
        claim.raise_when(flag.clone(), Priority::Client);
        claim.spend(60_000);
        std::thread::scope(|scope| {
            scope.spawn(|| claim.spend(1));
            sleep(2 * RAISE_WITHIN);
            flag.store(true, Relaxed);
        });
        assert!(began.elapsed() < Duration::from_secs(50));
    }

    #[test]
    fn a_schedule_of_another_layout_is_begun_afresh() {
        let folder = tempfile::tempdir().unwrap();
        let (budget, mut body) = (budget(&folder, 1000), [0; FILE_BYTES - 8]);
        // Read as ours, it has served more than was asked.
        body[30] = 9;
        let check = xxh3_64_with_seed(&body, budget.run_dir.boot).to_le_bytes();
        std::fs::write(folder.path().join(FILE_NAME), [&check[..], &body].concat()).unwrap();
        budget.claim(Priority::Repair).spend(1);
    }

    #[test]
    fn a_start_is_told_what_it_has_no_time_for() {
        let folder = tempfile::tempdir().unwrap();
        let budget = budget(&folder, 1000);
        let mut claim = budget.brief_claim(Duration::from_secs(60));
        assert!(claim.allows(1000) && !claim.allows(60_000));
    }

    #[test]
    fn a_starts_reads_take_turns_for_no_longer_than_its_patience() {
        let folder = tempfile::tempdir().unwrap();
        let read = |budget: &Budget| (0..6).for_each(|_| budget.note_read(PORTION_BYTES as usize));
        let (brisk, began) = (budget(&folder, 100 * PORTION_BYTES as u64), Instant::now());
        brisk.start(Duration::from_secs(60), |_| read(&brisk));
        assert!(began.elapsed() >= Duration::from_millis(40));
        // Each read would cost a minute.
        let (slow, patience) = (budget(&folder, 1), Duration::from_millis(10));
        slow.start(patience, |_| read(&slow));
        read(&slow);
        assert!(
            slow.with_schedule(|schedule| schedule.wait(schedule.next_position(STARTING))).unwrap()
                < 10 * patience
        );
    }

    #[test]
    fn a_process_paused_with_the_lock_blocks_no_one() {
        let folder = tempfile::tempdir().unwrap();
        let budget = budget(&folder, 1000);
        let paused = budget.run_dir.file(FILE_NAME).unwrap();
        paused.lock().unwrap();
        budget.claim(Priority::Repair).spend(1);
    }

    #[test]
    fn a_paused_process_is_waited_for_only_once() {
        let folder = tempfile::tempdir().unwrap();
        let budget = budget(&folder, u64::MAX);
        let paused = budget.run_dir.file(FILE_NAME).unwrap();
        paused.lock().unwrap();
        // However busy the machine, one of so many draws is quick, unless each sleeps.
        let draw = |_| {
            let began = Instant::now();
            budget.claim(Priority::Repair).spend(1);
            began.elapsed()
        };
        assert!((0..100).map(draw).min().unwrap() < Duration::from_millis(20));
        paused.unlock().unwrap();
        assert!(budget.with_schedule(|_| ()).is_some() && !budget.is_stuck.load(Relaxed));
    }
}
