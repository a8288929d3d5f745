//! How long this node has been without a word from its leader, for clients that ask to fail without one.
//!
//! Consensus cannot say. A node that is slow itself waits up to five election timeouts before it gives up on a leader,
//! since a needless election is costly. A client that could go to another node should not have to wait so long.

use super::Replica;
use caulk_consensus::Time;
use std::time::Duration;

impl Replica {
    /// For a leader, how long it is since it had heard from a majority of the voters. Zero if no leader is known.
    pub(super) fn leader_silence(&self) -> Duration {
        let (now, me, voters) = (self.now(), self.me(), self.context.roster.voters());
        let heard_at = match self.leader() {
            None => now,
            Some((leader, _)) if leader != me => self.heard_at[leader],
            Some(_) => {
                let mut times: Vec<Time> =
                    voters.without(me).iter().map(|peer| self.heard_at[peer]).chain([now]).collect();
                times.sort();
                times[times.len().saturating_sub(voters.majority())]
            }
        };
        now.saturating_sub(heard_at)
    }
}
