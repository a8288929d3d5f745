//! The priority at which a serving node fetches the old log that it skipped.
//!
//! That must not keep its state from loading, and is usually soon done. But until it is, the old log has one copy fewer. So a
//! backfill that lasts goes ahead of the machine's checkpoints, which have a share of the budget of their own.

use crate::job::Priority;
use caulk_consensus::{Loaded, Time};
use std::time::Duration;

const YIELDS_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Backfill {
    began_at: Option<Time>,
}

impl Backfill {
    pub fn next_priority(&mut self, loaded: Loaded, now: Time) -> Priority {
        let has_lasted = *self.began_at.get_or_insert(now) + YIELDS_FOR <= now;
        if has_lasted && loaded.holds_whole_state() { Priority::Room } else { Priority::Checkpoint }
    }
}
