//! The priority at which a serving node fetches the old log that it skipped.
//!
//! That must not keep its state from loading, and is usually soon done. But until it is, the old log has one copy fewer. So a
//! backfill that lasts goes ahead of the machine's checkpoints, which have a share of the budget of their own.
//!
//! It pauses while the node is behind its leader. Clients are counted for only three quarters of the budget, so a backfill would always
//! get the rest, and its fill as much again. At a node's usual share that leaves nothing to catch up with (H300).

use crate::job::Priority;
use caulk_consensus::{Loaded, Time};
use std::time::Duration;

const YIELDS_FOR: Duration = Duration::from_secs(10);
/// A node that has not caught up by then may never do so.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Backfill {
    began_at: Option<Time>,
    behind_since: Option<Time>,
}

impl Backfill {
    pub fn pauses(&mut self, is_behind: bool, now: Time) -> bool {
        self.behind_since = self.behind_since.or(Some(now)).filter(|_| is_behind);
        self.behind_since.is_some_and(|since| now < since + LONGEST_PAUSE)
    }

    pub fn next_priority(&mut self, loaded: Loaded, now: Time) -> Priority {
        let has_lasted = *self.began_at.get_or_insert(now) + YIELDS_FOR <= now;
        if has_lasted && loaded.holds_whole_state() { Priority::Room } else { Priority::Checkpoint }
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
    fn a_backfill_yields_to_checkpoints_only_at_first() {
        let mut backfill = Backfill::default();
        let priorities =
            [100, 109, 110].map(|second| backfill.next_priority(Loaded::Whole, Time::from_secs(second)));
        assert_eq!(priorities, [Priority::Checkpoint, Priority::Checkpoint, Priority::Room]);
    }
}
