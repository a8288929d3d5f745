//! The gap that a leader leaves between batches on a crowded machine.
//!
//! If every leader there starts a batch as soon as its last is committed, the disk's queue is never empty, and a write
//! waits behind a slow sync at each node that it passes. So a leader whose commits spend time in queues leaves a gap.
//! As all leaders do that, the queues shrink, until gaps and queues are in balance.
//!
//! A leader cannot tell whether its own batches cause the queues. If they do not, a gap only adds to the latency. So it
//! never rests for longer than a commit takes: with commits of 4 ms, a batch begins at least every 8 ms.
//!
//! A gap suits writes which come at their own pace. But a fixed number of clients that each wait for an answer (a closed
//! loop) have no more to send during a gap, and would only be slowed by it. They are easy to tell: a gap gathers them
//! all into one batch, so no write arrives while that batch is being committed. The leader then leaves no gaps for a while.

use super::queueing::QueueingDelay;
use super::timer::SMALL_BYTES;
use caulk_consensus::Time;
use std::time::Duration;

/// The gap, as a multiple of the time that a commit spends in queues. The first batch interval of that time does not
/// count, since a cluster that has a machine to itself sees as much.
const GAP_PER_QUEUEING: u32 = 20;
/// It is at most this many usual commits, and this many batch intervals.
const LONGEST_GAP_IN_COMMITS: u32 = 2;
const LONGEST_GAP_IN_INTERVALS: u32 = 20;
/// A verdict on the clients takes this many commits, during which this many writes should have arrived.
const COMMITS_FOR_A_VERDICT: u32 = 8;
const WRITES_FOR_A_VERDICT: f64 = 32.0;
/// They are a closed loop if less than this share did,
const CLOSED_LOOP_SHARE: f64 = 0.25;
/// and are taken for one for this long.
const CLOSED_LOOP_LASTS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct BatchGap {
    batch_interval: Duration,
    commits: QueueingDelay,
    /// What the queueing calls for.
    wanted: Duration,
    last: LastBatch,
    evidence: Evidence,
    closed_loop_until: Time,
}

#[derive(Default)]
struct LastBatch {
    began: Time,
    /// The time since the batch before it.
    gathered_for: Duration,
    writes: usize,
    bytes: u64,
}

/// The commits since the last verdict.
#[derive(Default)]
struct Evidence {
    commits: u32,
    /// The writes that a steady stream would have brought during them, and those that came.
    expected: f64,
    arrived: f64,
}

impl BatchGap {
    pub fn new(batch_interval: Duration) -> BatchGap {
        BatchGap { batch_interval, ..BatchGap::default() }
    }

    pub fn proposed(&mut self, now: Time, writes: usize, bytes: u64) {
        self.last =
            LastBatch { began: now, gathered_for: now.saturating_sub(self.last.began), writes, bytes };
    }

    /// A batch has been committed, this long after it was proposed. So many writes are `waiting` for the next.
    pub fn committed(&mut self, now: Time, took: Duration, waiting: usize) {
        if self.length() > took && self.shows_closed_loop(took, waiting) {
            self.closed_loop_until = now + CLOSED_LOOP_LASTS;
        }
        self.commits.observe(now, took);
        let queueing = self.commits.estimate(now).saturating_sub(self.batch_interval);
        let called_for = (queueing * GAP_PER_QUEUEING)
            .min(self.commits.usual() * LONGEST_GAP_IN_COMMITS)
            .min(self.batch_interval * LONGEST_GAP_IN_INTERVALS);
        self.wanted = if now < self.closed_loop_until { Duration::ZERO } else { called_for };
    }

    /// Adds a commit to the evidence, and gives a verdict if that is now enough.
    fn shows_closed_loop(&mut self, took: Duration, waiting: usize) -> bool {
        let evidence = &mut self.evidence;
        evidence.commits += 1;
        evidence.expected += self.last.writes as f64 * took.div_duration_f64(self.last.gathered_for).min(1.0);
        evidence.arrived += waiting as f64;
        if evidence.commits < COMMITS_FOR_A_VERDICT || evidence.expected < WRITES_FOR_A_VERDICT {
            return false;
        }
        let Evidence { expected, arrived, .. } = std::mem::take(evidence);
        arrived < expected * CLOSED_LOOP_SHARE
    }

    /// The least time from one batch to the next. A large batch is worth its sync, so this is never longer than it takes
    /// to gather one.
    pub fn length(&self) -> Duration {
        let large_one =
            self.last.gathered_for.as_micros() * SMALL_BYTES as u128 / self.last.bytes.max(1) as u128;
        Duration::from_micros(self.wanted.as_micros().min(large_one) as u64)
    }

    /// Until when a batch of `queued_bytes` is held back.
    pub fn ends(&self, queued_bytes: usize) -> Time {
        if queued_bytes < SMALL_BYTES { self.last.began + self.length() } else { Time::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// A leader whose quickest commit takes 1 ms, and which begins a batch every 10 ms.
    struct Leader {
        gap: BatchGap,
        now: Time,
    }

    impl Leader {
        fn new() -> Leader {
            Leader { gap: BatchGap::new(MS), now: Time::ZERO }
        }

        /// The gap in whole ms after a second of batches of 80 writes.
        fn gap_after(&mut self, commit_micros: u64, bytes: u64, waiting: usize) -> u128 {
            for batch in 0..100 {
                let took = if batch == 0 { MS } else { Duration::from_micros(commit_micros) };
                self.now += 10 * MS;
                self.gap.proposed(self.now, 80, bytes);
                self.gap.committed(self.now + took, took, waiting);
            }
            self.gap.length().as_millis()
        }
    }

    #[test]
    fn batches_are_spaced_out_while_commits_queue() {
        let mut leader = Leader::new();
        assert_eq!(leader.gap_after(2400, 8000, 20), 0);
        assert_eq!(leader.gap_after(2720, 8000, 20), 4);
        assert_eq!(leader.gap_after(12_000, 8000, 70), 20);
        assert_eq!(leader.gap.ends(5000), leader.now + 20 * MS);
        assert_eq!(leader.gap_after(1400, 8000, 20), 0);
    }

    #[test]
    fn a_leader_rests_no_longer_than_a_commit_takes() {
        assert_eq!(Leader::new().gap_after(4200, 8000, 30), 8);
    }

    #[test]
    fn a_large_batch_is_not_held_back() {
        let mut leader = Leader::new();
        assert_eq!(leader.gap_after(4000, 2 * SMALL_BYTES as u64, 30), 5);
        assert_eq!(leader.gap.ends(SMALL_BYTES), Time::ZERO);
    }

    #[test]
    fn clients_that_all_wait_for_their_answers_get_no_gap_until_it_is_tried_again() {
        let mut leader = Leader::new();
        assert_eq!(leader.gap_after(4000, 8000, 1), 0);
        assert_eq!([(); 5].map(|()| leader.gap_after(4200, 8000, 30)), [0, 0, 0, 0, 8]);
    }
}
