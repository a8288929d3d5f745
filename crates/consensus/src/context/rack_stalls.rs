//! R13: the spells in which a commit was overdue, and only one rack's three were there, and were not named.
//!
//! An outsider that keeps coming back for a moment never lets one last for the rack's patience, whether it follows or leads. One such return
//! says nothing, since it is how any outage ends.

use crate::Time;
use crate::quorum::RACK_PATIENCE;

#[derive(Default)]
pub struct RackStalls {
    is_under_way: bool,
    /// When the last two ended, the older first.
    ended_at: [Option<Time>; 2],
}

impl RackStalls {
    pub fn observe(&mut self, is_stalled: bool, now: Time) {
        if std::mem::replace(&mut self.is_under_way, is_stalled) && !is_stalled {
            self.ended_at = [self.ended_at[1], Some(now)];
        }
    }

    pub fn recur(&self, now: Time) -> bool {
        self.ended_at[0].is_some_and(|at| now < at + RACK_PATIENCE * 2)
    }
}
