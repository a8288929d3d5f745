//! A write that needs the segment which a job is still preparing.
//!
//! The write could make that segment itself. But the job's work would then be lost, and on a slow disk the backlog that builds up
//! meanwhile makes the next segment late too, for good (journal/catching-up-beside-clients.md). So the write waits for as long as the job gets on.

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
    is_awaited: bool,
}

impl LateSpare {
    /// Returns what a new job calls before each of its steps.
    pub fn watch(&mut self) -> impl Fn() + Send + use<> {
        *self = LateSpare::default();
        let steps = self.steps.clone();
        move || _ = steps.fetch_add(1, Relaxed)
    }

    /// Call it in each step. A job that has not begun a step for `patience` may hang, or have no thread.
    pub fn review(&mut self, is_needed: bool, now: Time, patience: Duration) {
        let steps = self.steps.load(Relaxed);
        if steps != self.seen.0 {
            self.seen = (steps, now + patience);
        }
        self.is_awaited = is_needed && now < self.seen.1;
    }

    pub fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    pub fn deadline(&self) -> Time {
        if self.is_awaited { self.seen.1 } else { Time::MAX }
    }
}

#[test]
fn a_write_waits_only_for_a_job_that_gets_on() {
    let mut spare = LateSpare::default();
    let step = spare.watch();
    let mut waits_at = |ms| {
        spare.review(true, Time::from_millis(ms), Duration::from_millis(250));
        spare.is_awaited()
    };
    assert!(!waits_at(0), "it has not begun");
    step();
    assert!(waits_at(10) && waits_at(259));
    step();
    assert!(waits_at(260) && !waits_at(510));
}
