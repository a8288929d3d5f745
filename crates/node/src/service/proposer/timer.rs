//! When a busy leader starts its next batch, and where that batch ends.
//!
//! A batch is padded to whole disk blocks, so one that a timer alone cuts off wastes half a block on every
//! disk, on average. A batch therefore starts when a request arrives that no longer fits into its last block,
//! and leaves that request for the next. Batches then come at uneven times, but on average no more often than
//! the batch interval.
//!
//! On a crowded machine that is too often, and the leader also leaves a gap (see `gap`).
//!
//! A lightly loaded leader has a sync for every write, and thousands of those can keep a disk's queue so full that no
//! commit is ever quick. So while its own syncs are very slow, it leaves far longer gaps between its smallest batches.

use caulk_consensus::Time;
use caulk_storage::HEADER_BYTES;
use std::time::Duration;

/// About what an entry takes beyond its keys and values. A wrong guess costs only padding.
const ENTRY_OVERHEAD: usize = HEADER_BYTES + 40;
/// A queue of less than this waits for the last batch to commit,
pub(super) const SMALL_BYTES: usize = 64 << 10;
/// but for at most this many batch intervals.
const PATIENCE: u32 = 8;
/// A batch of this many requests is worth its sync on any disk.
const WORTH_A_SYNC: usize = 16;
/// The gap between small batches, as a multiple of the time that a sync spends in the disk's queue.
const GAP_PER_WAIT: u32 = 5;

pub(super) struct BatchTimer {
    interval: Duration,
    block_bytes: usize,
    last: Time,
    earliest: Time,
    latest: Time,
    /// The queue has grown into a new block since `earliest`.
    has_spilled: bool,
}

/// The length that requests are expected to have in the log.
pub(super) fn log_bytes(requests: usize, weight: usize) -> usize {
    requests * ENTRY_OVERHEAD + weight
}

impl BatchTimer {
    pub fn new(interval: Duration, block_bytes: usize) -> BatchTimer {
        let (last, earliest, latest) = Default::default();
        BatchTimer { interval, block_bytes, last, earliest, latest, has_spilled: false }
    }

    pub fn due(&self) -> Time {
        if self.has_spilled { self.earliest } else { self.latest }
    }

    /// When the next batch is due while the last is uncommitted. A small one waits for that commit, because on
    /// a slow or shared disk its syncs would hold up all others. If followers are far away, waiting would add a
    /// round trip, so it waits one interval at most.
    pub fn due_behind_another(&self, queued_bytes: usize, is_far: bool) -> Time {
        let patience = if is_far { self.interval } else { self.interval * PATIENCE };
        if queued_bytes < SMALL_BYTES { self.due() + patience } else { self.due() }
    }

    /// Until when a batch of so many `requests` is held back, if syncs wait for `congestion`.
    pub fn spares_disk_until(&self, requests: usize, congestion: Duration, longest: Duration) -> Time {
        if requests < WORTH_A_SYNC {
            self.last + (congestion * GAP_PER_WAIT).min(longest)
        } else {
            Time::ZERO
        }
    }

    pub fn longest_wait(&self) -> Duration {
        self.interval * 3 / 2 + self.interval * PATIENCE
    }

    pub fn queue_grew(&mut self, now: Time, from_bytes: usize, to_bytes: usize) {
        self.has_spilled |=
            now >= self.earliest && from_bytes / self.block_bytes < to_bytes / self.block_bytes;
    }

    /// Whether a request may be left for the next batch. One that has already waited would be among the slowest,
    /// and where batches are far apart the wait costs more than the padding.
    pub fn can_leave(&self, now: Time, arrived: Time) -> bool {
        now < arrived + self.interval / 2 && now < self.last + self.interval * 3
    }

    /// Whether a batch of `drafted` bytes is to end here, because the `rest` of the queue would begin a block and
    /// leave much of it empty. `next` is the first request of the rest.
    pub fn ends_before(&self, drafted: usize, next: usize, rest: usize) -> bool {
        let room = drafted.next_multiple_of(self.block_bytes) - drafted;
        drafted > 0 && next > room && rest < self.block_bytes * 2 / 3
    }

    pub fn proposed(&mut self, now: Time) {
        self.earliest = (self.earliest + self.interval).clamp(now + self.interval / 2, now + self.interval);
        (self.last, self.latest, self.has_spilled) = (now, now + self.interval * 3 / 2, false);
    }

    pub fn rest_until(&mut self, until: Time) {
        (self.earliest, self.latest, self.has_spilled) = (until, until, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(micros: u64) -> Time {
        Time::ZERO + Duration::from_micros(micros)
    }

    fn after_a_batch() -> BatchTimer {
        let mut timer = BatchTimer::new(Duration::from_millis(1), 4096);
        timer.proposed(at(10_000));
        timer
    }

    #[test]
    fn a_batch_starts_when_a_block_spills_unless_that_is_too_soon() {
        let mut timer = after_a_batch();
        timer.queue_grew(at(10_400), 4000, 4500);
        timer.queue_grew(at(10_600), 4500, 8000);
        assert_eq!(timer.due(), at(11_500));
        timer.queue_grew(at(10_700), 8000, 8500);
        assert!(timer.due() <= at(10_700));
    }

    #[test]
    fn only_what_would_leave_a_block_part_empty_is_left_behind() {
        let timer = after_a_batch();
        assert!(timer.ends_before(4000, 500, 500));
        assert!(!timer.ends_before(3000, 500, 1500));
        assert!(!timer.ends_before(4000, 500, 3000));
        assert!(!timer.ends_before(0, 500, 500));
    }

    #[test]
    fn nothing_is_left_behind_once_it_or_the_batch_is_late() {
        let can_leave = |now, arrived| after_a_batch().can_leave(at(now), at(arrived));
        assert!(can_leave(11_000, 10_600) && can_leave(12_000, 11_600));
        assert!(!can_leave(11_000, 10_500));
        assert!(!can_leave(13_000, 13_000));
    }

    #[test]
    fn only_a_small_batch_waits_for_the_one_before_and_not_for_ever() {
        let timer = after_a_batch();
        assert_eq!(timer.due_behind_another(5000, false), at(19_500));
        assert_eq!(timer.due_behind_another(5000, true), at(12_500));
        assert_eq!(timer.due_behind_another(SMALL_BYTES, false), at(11_500));
    }

    #[test]
    fn only_small_batches_on_a_congested_disk_are_spaced_out() {
        let until = |requests, micros| after_a_batch().spares_disk_until(requests, at(micros), at(500_000));
        assert_eq!([until(1, 0), until(1, 10_000), until(1, 900_000)], [10_000, 60_000, 510_000].map(at));
        assert_eq!(until(100, 10_000), Time::ZERO);
    }

    #[test]
    fn a_queue_that_always_spills_gets_one_batch_in_each_interval() {
        let mut timer = after_a_batch();
        for _ in 0..100 {
            timer.proposed(timer.earliest);
        }
        assert_eq!(timer.earliest, at(110_500));
    }
}
