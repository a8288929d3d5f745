//! Tells clients that wait for each answer from writes that come at their own pace.
//!
//! A fixed number of clients that each wait (a closed loop) have no more to send between beats, and would only be slowed by
//! them. They are easy to tell: a beat gathers them all into one batch, so no write arrives while that is being committed.

use caulk_consensus::Time;
use std::time::Duration;

/// A verdict takes this many commits, during which this many writes should have arrived.
const COMMITS_FOR_A_VERDICT: u32 = 8;
const WRITES_FOR_A_VERDICT: f64 = 32.0;
/// They are a closed loop if less than this share did. Followers keep those that come after their acknowledgement.
const CLOSED_LOOP_SHARE: f64 = 0.2;
/// They are taken for one for this long.
const CLOSED_LOOP_LASTS: Duration = Duration::from_secs(5);
/// A trickle has many batches of one write too, so only this many in a row stop the beat.
const LONE_BATCHES: u32 = 4;

pub(super) struct Clients {
    /// How many batches in a row were for one request, with none coming while they were under way.
    lone_batches: u32,
    evidence: Evidence,
    closed_loop_until: Time,
}

/// The commits since the last verdict.
#[derive(Default)]
struct Evidence {
    commits: u32,
    expected: f64,
    arrived: f64,
}

impl Default for Clients {
    fn default() -> Clients {
        Clients { lone_batches: LONE_BATCHES, evidence: Evidence::default(), closed_loop_until: Time::ZERO }
    }
}

impl Clients {
    pub fn arrived(&mut self, is_alone: bool) {
        self.lone_batches *= u32::from(is_alone);
    }

    pub fn executed(&mut self, is_alone: bool) {
        self.lone_batches = if is_alone { self.lone_batches.saturating_add(1) } else { 0 };
    }

    /// A batch on the beat has been committed. A steady stream would have brought `expected` writes meanwhile.
    pub fn committed(&mut self, now: Time, expected: f64, arrived: usize) {
        let evidence = &mut self.evidence;
        evidence.commits += 1;
        evidence.expected += expected;
        evidence.arrived += arrived as f64;
        if evidence.commits >= COMMITS_FOR_A_VERDICT && evidence.expected >= WRITES_FOR_A_VERDICT {
            let Evidence { expected, arrived, .. } = std::mem::take(evidence);
            if arrived < expected * CLOSED_LOOP_SHARE {
                self.closed_loop_until = now + CLOSED_LOOP_LASTS;
            }
        }
    }

    /// Whether there seems to be just one.
    pub fn is_lone(&self) -> bool {
        self.lone_batches > 0
    }

    pub fn wait_for_answers(&self, now: Time) -> bool {
        self.lone_batches >= LONE_BATCHES || now < self.closed_loop_until
    }
}
