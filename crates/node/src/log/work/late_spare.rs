//! A write that needs the segment which a job is still preparing.
//!
//! The write could make that segment itself. But the job's work would then be lost, and on a slow disk the backlog that builds up
//! meanwhile makes the next segment late too, for good (journal/catching-up-beside-clients.md). So the write waits for as long as the job gets on.
//!
//! A leader waits for at most an election timeout. All clients wait with it, and its heartbeats keep the others from replacing it (H2180).

use caulk_consensus::Time;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

#[derive(Default)]
pub struct LateSpare {
    /// From the job: how many steps it has begun.
    steps: Arc<AtomicU64>,
    /// That count when it was last seen to rise, and until when that shows the job to be at work.
    seen: (u64, Time),
    /// When the write began to wait.
    awaited_since: Option<Time>,
    /// While it waits: for how long it will, unless the job gets on.
    awaited_until: Option<Time>,
}

impl LateSpare {
    /// Returns what a new job calls before each of its steps.
    pub fn watch(&mut self) -> impl Fn() + Send + use<> {
        *self = LateSpare::default();
        let steps = self.steps.clone();
        move || _ = steps.fetch_add(1, Relaxed)
    }

    /// Call it in each step. A job that has not begun a step for half of an election `timeout` may hang, or have no thread.
    pub fn review(&mut self, is_needed: bool, is_leader: bool, now: Time, timeout: Duration) {
        let steps = self.steps.load(Relaxed);
        if steps != self.seen.0 {
            self.seen = (steps, now + timeout / 2);
        }
        let since = self.awaited_since.unwrap_or(now);
        let until = if is_leader { self.seen.1.min(since + timeout) } else { self.seen.1 };
        self.awaited_until = Some(until).filter(|&until| is_needed && now < until);
        self.awaited_since = self.awaited_until.map(|_| since).or(self.awaited_since).filter(|_| is_needed);
    }

    pub fn is_awaited(&self) -> bool {
        self.awaited_until.is_some()
    }

    pub fn deadline(&self) -> Time {
        self.awaited_until.unwrap_or(Time::MAX)
    }
}

#[test]
fn a_write_waits_only_for_a_job_that_gets_on() {
    let mut spare = LateSpare::default();
    let step = spare.watch();
    let mut waits_at = |ms| {
        spare.review(true, false, Time::from_millis(ms), Duration::from_millis(500));
        spare.is_awaited()
    };
    assert!(!waits_at(0), "it has not begun");
    step();
    assert!(waits_at(10) && waits_at(259));
    step();
    assert!(waits_at(260) && !waits_at(510));
}

/// H2180.
#[test]
fn a_leader_waits_for_a_crawling_job_for_one_election_timeout() {
    let waits = |is_leader| {
        let mut spare = LateSpare::default();
        let step = spare.watch();
        [0, 400, 800, 1000, 1400].map(|ms| {
            step();
            spare.review(true, is_leader, Time::from_millis(ms), Duration::from_secs(1));
            spare.is_awaited()
        })
    };
    assert_eq!([true, false].map(waits), [[true, true, true, false, false], [true; 5]]);
}
