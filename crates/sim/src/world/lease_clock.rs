//! When the lease clock must stand still: while no leader could have taken a renewal. Leases are judged by a clock that
//! leaves that time out.

use super::World;
use crate::nodes::{NodeId, PerNode};
use caulk_node::kv::{Outcome, Response};
use caulk_node::{Error, Reply, RequestId, Role};
use std::time::Duration;

#[derive(Default)]
pub struct Leaders {
    /// When an entry was last committed, an election won, or a renewal sent that a leader took.
    last_commit_at: Duration,
    /// How much of W the clock has been granted since then.
    granted: Duration,
    /// A machine's time runs ahead of the world's while it syncs. This is as far as any leader's has got.
    pub busy_until: Duration,
    /// For each node, when a message from each other last arrived.
    pub heard_at: PerNode<PerNode<Duration>>,
}

impl Leaders {
    pub fn handle_commit(&mut self, time: Duration) {
        (self.last_commit_at, self.granted) = (self.last_commit_at.max(time), Duration::ZERO);
    }
}

impl World {
    /// A renewal needs no entry, so a leader that cannot commit may take it. A later end of that lease puts off its next tick, and so lets
    /// its clock run on, though never for as long as a commit does.
    pub(super) fn note_renewal(&mut self, id: RequestId, result: &Result<Reply, Error>) {
        if let Ok(Reply::Kv(Response { outcome: Outcome::Renewed { ttl_seconds: 1.. }, .. })) = result {
            self.leaders.last_commit_at = self.leaders.last_commit_at.max(self.clients.sent_at(id));
        }
    }

    /// How much of the time from now `until` then does not count.
    pub(super) fn lease_clock_standstill(&mut self, until: Duration) -> Duration {
        let (from, overrun) = (self.now.max(self.leaders.busy_until), self.lease_clock_overrun());
        let leads = |(_, site): &(usize, &super::Site)| {
            site.process.as_ref().is_some_and(|process| process.status.role == Role::Leader)
        };
        let mut leaders = self.sites.iter().enumerate().filter(leads).peekable();
        if leaders.peek().is_none() {
            return until.saturating_sub(from);
        }
        let (window, stops_at) = (self.setup.config.fsync_window, self.leaders.last_commit_at + overrun);
        // The time for which a leader is busy counts anyway, so it uses up the grant.
        let busy = until.min(from).saturating_sub(self.now.max(stops_at));
        self.leaders.granted = window.min(self.leaders.granted + busy);
        let from = from.max(stops_at);
        if until <= from {
            return Duration::ZERO;
        }
        // A leader that a majority still follow lets its ticks age, for up to W.
        let followed_at = leaders.map(|(position, _)| self.followed_at(NodeId::new(position))).max();
        let followed = until.min(followed_at.unwrap_or_default() + overrun).saturating_sub(from);
        let granted = followed.min(window - self.leaders.granted);
        self.leaders.granted += granted;
        until - from - granted
    }

    /// How far a leader's lease clock may run on after a commit, if there is no other: to its next tick, and half an
    /// election timeout more. Twice that, since one that wakes from a pause and commits at once may count both.
    fn lease_clock_overrun(&self) -> Duration {
        let slack = self.setup.config.election_timeout / 2;
        ((self.clients.longest_ttl / 4).max(slack) + slack) * 2
    }

    /// The last time since which `leader` has heard from a majority. While the voters change, it may be one by itself.
    fn followed_at(&self, leader: NodeId) -> Duration {
        let others = self.setup.size() / 2;
        if others == 0 || self.is_changing_members || self.eras.is_some() {
            return self.now;
        }
        let mut times = self.leaders.heard_at[leader].0;
        times.sort_unstable();
        times[times.len() - others]
    }
}
