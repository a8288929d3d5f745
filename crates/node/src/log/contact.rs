//! How long this node has been without a word from its leader, for clients that ask to fail without one. And whether a
//! leader has been without a word from a member, for the sake of tokens.
//!
//! Consensus cannot say. A node that is slow itself waits up to five election timeouts before it gives up on a leader,
//! since a needless election is costly. A client that could go to another node should not have to wait so long.

use super::Replica;
use caulk_consensus::Time;
use std::time::Duration;

impl Replica {
    /// For a leader: when a member that serves clients may last have been cut off, or have stopped.
    pub fn missed_a_member_at(&self) -> Time {
        let (now, patience) = (self.now(), self.context.config.election_timeout);
        let members = self.context.roster.configuration().into_iter().flat_map(|it| it.members());
        let mut others = members.filter(|it| it.directory.is_some() && it.member() != self.me());
        if others.any(|it| self.replied_at[it.member()] + patience <= now) {
            now
        } else {
            self.link_changed_at
        }
    }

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
