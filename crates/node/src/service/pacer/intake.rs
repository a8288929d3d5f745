//! Every node's part in the beat: until when it may ignore its clients, and keep their requests to itself.
//!
//! A beat is announced as the time that is left until it, so no clocks are compared. Each announcement is good for one beat.
//! If no other follows, the node is soon back to forwarding each request as it comes.

use super::{PATIENCE, SMALL_BYTES};
use caulk_consensus::{Member, Time};
use std::time::Duration;

/// A node's share of a batch that is too large to wait.
const MOST_KEPT_BYTES: usize = SMALL_BYTES / 2;

#[derive(Default)]
pub(in crate::service) struct Intake {
    /// Who announced the last beat.
    leader: Option<Member>,
    /// That beat, until it has come.
    beat: Option<Time>,
    /// A node that had requests for it expects their batch, and then the next announcement, until this time.
    rests_until: Time,
    kept_bytes: usize,
}

impl Intake {
    /// A beat is never put off, or a stream of announcements could keep a request waiting.
    pub fn hear_of_beat(&mut self, leader: Member, at: Time) {
        (self.leader, self.beat) = (Some(leader), Some(self.beat.map_or(at, |earlier| earlier.min(at))));
    }

    /// A request of so many `bytes` is ready for `leader`.
    pub fn ask(&mut self, leader: Member, bytes: usize) {
        if self.leader.is_some_and(|announcer| announcer != leader) {
            *self = Intake::default();
        }
        self.kept_bytes = self.kept_bytes.saturating_add(bytes);
    }

    /// There is a message that must not be kept.
    pub fn hurry(&mut self) {
        self.kept_bytes = usize::MAX;
    }

    pub fn is_between_beats(&self, now: Time) -> bool {
        self.leader.is_some() && now < self.deadline()
    }

    /// Call it as each step ends. Returns whether what is ready is sent now. It costs little if something `leaves_anyway`.
    pub fn sends(&mut self, now: Time, interval: Duration, leaves_anyway: bool) -> bool {
        if self.is_between_beats(now) {
            if !leaves_anyway && self.kept_bytes < MOST_KEPT_BYTES {
                return false;
            }
        } else if self.beat.take().is_some() && self.kept_bytes > 0 {
            self.rests_until = now + interval * PATIENCE;
        } else if self.leader.is_some() {
            *self = Intake::default();
        }
        self.kept_bytes = 0;
        true
    }

    pub fn deadline(&self) -> Time {
        self.leader.map_or(Time::MAX, |_| self.clients_wait_until())
    }

    pub fn clients_wait_until(&self) -> Time {
        self.beat.unwrap_or(self.rests_until)
    }
}
