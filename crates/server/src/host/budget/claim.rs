//! One job's claim on the machine's disk: it waits before each large read or write.

use super::Budget;
use super::ledger::{Shared, rest};
use super::queues::class_of;
use super::share::{Lease, Share};
use crate::metrics::priority_class;
use crate::pipeline;
use caulk_node::{Pace, Priority, Read};
use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

/// A job that makes way pauses this many times as long as it has worked, within these bounds.
const PAUSE_PER_WORK: u32 = 15;
const LONGEST_PAUSE: Duration = Duration::from_millis(10);
const PAUSES_PER_JOB: Duration = Duration::from_secs(4);
/// Each byte that it moves adds this to those. Or a large checkpoint would use them up at once, and then keep a processor and
/// the disk busy without a break.
const PAUSE_NANOS_PER_BYTE: u64 = 20;
/// A job pays ahead, perhaps for bytes that never reach this disk. That credit is bounded, or it would hide the
/// clients' bytes from the schedule for long.
const MOST_CREDIT_BYTES: i64 = 8 << 20;
/// A read that is so many times quicker than the cap shows that the disk is far from full.
const QUICKER_ON_A_ROOMY_DISK: u32 = 8;
/// A checkpoint that has had no turn by then begins without one. Its snapshot keeps old versions in memory meanwhile.
const LONGEST_WAIT_FOR_TURN: Duration = Duration::from_secs(15);
const LOOK_FOR_TURN: Duration = Duration::from_millis(100);

thread_local! {
    /// Of the background work that this thread is doing. The disk's wrapper knows nothing else of jobs.
    pub(super) static CLASS: Cell<Option<usize>> = const { Cell::new(None) };
    /// Once one of these flags is set, that work has the priority beside it.
    static RAISES: RefCell<Vec<(Arc<AtomicBool>, Priority)>> = const { RefCell::new(Vec::new()) };
}

fn highest_raise() -> Option<Priority> {
    RAISES.with_borrow(|raises| raises.iter().filter(|(flag, _)| flag.load(Relaxed)).map(|it| it.1).min())
}

/// [`CLASS`], or the one that the job has been raised to since it last paid. A call may wait long for its place.
pub(super) fn class_by_now() -> Option<usize> {
    highest_raise().map_or(CLASS.get(), |priority| class_of(priority).min(CLASS.get()))
}

pub(super) struct Claim<'a> {
    budget: &'a Budget,
    priority: Priority,
    pub give_up: Option<Instant>,
    working_since: Instant,
    pauses_left: Duration,
    turn: Cell<Option<Lease>>,
}

impl Claim<'_> {
    /// Only a start's claim will `give_up`, and all that a start reads is urgent.
    pub fn new(budget: &Budget, priority: Priority, give_up: Option<Instant>) -> Claim<'_> {
        let (working_since, pauses_left) = (Instant::now(), PAUSES_PER_JOB);
        let claim = Claim { budget, priority, give_up, working_since, pauses_left, turn: Cell::new(None) };
        RAISES.take();
        claim.mark_thread();
        claim
    }

    fn mark_thread(&self) {
        CLASS.set(if self.give_up.is_some() { Some(super::STARTING) } else { class_of(self.priority) });
    }

    /// The priority that it has yet to change to.
    fn raised(&self) -> Option<Priority> {
        highest_raise().filter(|&priority| priority < self.priority)
    }

    /// How much longer it will wait where it is.
    fn patience(&self) -> Duration {
        match self.raised() {
            Some(_) => Duration::ZERO,
            None => self.give_up.map_or(Duration::MAX, |at| at.saturating_duration_since(Instant::now())),
        }
    }

    fn pay(&mut self, bytes: u64, is_disk_roomy: bool) {
        self.priority = self.raised().unwrap_or(self.priority);
        self.mark_thread();
        let (budget, meter) = (self.budget, priority_class(self.priority));
        if let Some(class) = class_of(self.priority).filter(|_| bytes > 0) {
            let (began, patience) = (Instant::now(), || self.patience());
            let renew =
                |share: &mut Share| self.turn.set(self.turn.get().and_then(|it| share.renew_turn(it)));
            budget.wait_in_schedule(class, budget.cost(bytes), is_disk_roomy, &patience);
            budget.wait_in_share(class, bytes, &patience, renew);
            budget.metrics.job_waited_micros[meter].add(began.elapsed().as_micros() as u64);
            if self.raised().is_some() {
                return self.pay(bytes, is_disk_roomy);
            }
            budget.unpaid.fetch_sub(bytes as i64, Relaxed);
            budget.unpaid.fetch_max(-MOST_CREDIT_BYTES, Relaxed);
        }
        budget.metrics.job_bytes[meter].add(bytes);
        self.pauses_left += Duration::from_nanos(bytes * PAUSE_NANOS_PER_BYTE);
        self.working_since = Instant::now();
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        CLASS.set(None);
        RAISES.take();
        if let Some((share, turn)) = self.budget.share.as_ref().zip(self.turn.get()) {
            share.with(|share| share.end_turn(turn));
        }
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
        RAISES.with_borrow_mut(|raises| raises.push((flag, priority)));
    }

    fn take_turn(&mut self, is_urgent: &AtomicBool) {
        let Some(share) = self.budget.share.as_ref().filter(|_| self.priority >= Priority::Checkpoint) else {
            return;
        };
        let latest = Instant::now() + LONGEST_WAIT_FOR_TURN;
        let patience = || match is_urgent.load(Relaxed) {
            true => Duration::ZERO,
            false => latest.saturating_duration_since(Instant::now()).min(self.patience()),
        };
        while let Some(turn) = share.with(Share::begin_turn) {
            self.turn.set(turn);
            if turn.is_some() || patience().is_zero() {
                break;
            }
            rest(LOOK_FOR_TURN, &patience);
        }
        self.working_since = Instant::now();
    }

    fn allows(&mut self, bytes: u64) -> bool {
        let (Some(give_up), Some(class)) = (self.give_up, class_of(self.priority)) else { return true };
        let is_in_time = |wait: Option<Duration>| wait.is_some_and(|wait| Instant::now() + wait < give_up);
        let Budget { share, schedule, cap, .. } = self.budget;
        let cost = self.budget.cost(bytes);
        (*cap == 0 || is_in_time(schedule.with(|it| wait_after(it, class, |it| it.enqueue(class, cost)))))
            && share.iter().all(|share| {
                is_in_time(share.with(|it| wait_after(it, class, |it| it.enqueue(class, bytes))))
            })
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

/// How long it would be until what `enqueue` adds had been served.
fn wait_after<S: Shared + Clone>(now: &S, class: usize, enqueue: impl FnOnce(&mut S)) -> Duration {
    let mut then = now.clone();
    enqueue(&mut then);
    then.wait(then.queues().next_position(class))
}
