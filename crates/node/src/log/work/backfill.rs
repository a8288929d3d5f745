//! The priority at which a serving node fetches the old log that it skipped.
//!
//! That must not keep its state from loading. But until it is done, the old log has one copy fewer, and the node is not ready. So once
//! the state is loaded, a backfill goes ahead of the machine's checkpoints, which have a share of the budget of their own.
//!
//! It pauses while the node is behind its leader. Clients are counted for only three quarters of the budget, so a backfill would always
//! get the rest, and its fill as much again. At a node's usual share that leaves nothing to catch up with (H300).

use crate::job::Priority;
use caulk_consensus::{Loaded, Time};
use std::time::Duration;

/// A node that has not caught up by then may never do so.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Backfill {
    behind_since: Option<Time>,
}

impl Backfill {
    pub fn pauses(&mut self, is_behind: bool, now: Time) -> bool {
        self.behind_since = self.behind_since.or(Some(now)).filter(|_| is_behind);
        self.behind_since.is_some_and(|since| now < since + LONGEST_PAUSE)
    }

    pub fn priority(loaded: Loaded) -> Priority {
        if loaded.holds_whole_state() { Priority::Room } else { Priority::Checkpoint }
    }
}

#[test]
fn a_backfill_pauses_for_up_to_a_minute_each_time_that_its_node_falls_behind() {
    let mut backfill = Backfill::default();
    let looks = [(100, true), (159, true), (160, true), (170, false), (171, true)];
    let pauses = looks.map(|(second, is_behind)| backfill.pauses(is_behind, Time::from_secs(second)));
    assert_eq!(pauses, [true, true, false, false, true]);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// H251.
    #[test]
    fn a_backfill_yields_to_checkpoints_only_until_the_state_is_loaded() {
        let priorities = [Loaded::No, Loaded::Cold, Loaded::Whole].map(Backfill::priority);
        assert_eq!(priorities, [Priority::Checkpoint, Priority::Checkpoint, Priority::Room]);
    }
}
