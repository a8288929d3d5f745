//! How long this node has been without a word from its leader, for clients that ask to fail without one.
//!
//! Consensus cannot say. A node that is slow itself waits up to five election timeouts before it gives up on a leader,
//! since a needless election is costly. A client that could go to another node should not have to wait so long.

use super::Replica;
use caulk_consensus::Time;
use std::time::Duration;

impl Replica {
    /// For a leader, how long it is since it had heard from a majority. Zero if no leader is known.
    pub(super) fn leader_silence(&self) -> Duration {
        let (now, config) = (self.now(), self.context.consensus_config());
        let heard_at = match self.leader() {
            None => now,
            Some((leader, _)) if leader != config.me => self.heard_at[leader],
            Some(_) => {
                let mut times: Vec<Time> =
                    config.peers().iter().map(|peer| self.heard_at[peer]).chain([now]).collect();
                times.sort();
                times[times.len() - config.majority()]
            }
        };
        now.saturating_sub(heard_at)
    }
}
