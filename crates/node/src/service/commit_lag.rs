//! Notices that commits are slow, as they are while they must age (R13), and in a failover that leads to that.
//!
//! More requests are then under way, and each takes longer, without anybody being overloaded. Only the leader knows why,
//! but every node has clients. So this goes by what any node can see.

use crate::config::Config;
use crate::log::Replica;
use caulk_consensus::{Index, Time};
use std::time::Duration;

#[derive(Default)]
pub(super) struct CommitLag {
    /// An entry that is not committed yet, and since when it has been waited for.
    awaited: Option<(Index, Time)>,
    slow_until: Time,
    ages_until: Time,
    /// What slow commits may add to a call just now.
    pub allowance: Duration,
    /// They are slow although enough voters answer, so a shorter line of calls would help.
    pub is_due_to_load: bool,
}

impl CommitLag {
    pub fn observe(&mut self, replica: &Replica, config: &Config) {
        let (now, commit) = (replica.now(), replica.last_commit().index);
        // Without a leader, it is the next one's first entry that is waited for.
        let newest = Index(replica.end().index.0 + u64::from(replica.leader().is_none()));
        self.awaited = self.awaited.filter(|&(index, _)| commit < index && index <= newest);
        self.awaited = self.awaited.or((newest > commit).then_some((newest, now)));
        if self.awaited.is_some_and(|(_, since)| now >= since + config.fsync_window / 2) {
            self.slow_until = now + config.longest_ageing();
            if replica.commits_may_age() {
                self.ages_until = now + config.fsync_window;
            }
        }
        self.is_due_to_load = self.ages_until <= now;
        self.allowance = if now < self.slow_until { config.longest_ageing() } else { Duration::ZERO };
    }
}
