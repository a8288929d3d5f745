//! R14: how late the peers are that this node cannot do without.
//!
//! A peer answers only between its syncs, and a vote or a roster takes four in a row. While the others make a majority, a slow peer is
//! given up at the usual time. But if they do not, that only brings on another election, and more syncs.

use super::lag::most_patience;
use crate::{Config, Member, Members, PerMember, Time};
use std::time::Duration;

/// A peer is allowed this many times its delay, which may be the mean over a second in which it synced only once.
const ALLOWANCE: u32 = 8;

#[derive(Default)]
pub struct PeerLag {
    /// What each would be allowed if it were needed.
    allowances: PerMember<Duration>,
    /// That of the slowest in the quickest majority.
    allowance: Duration,
}

impl PeerLag {
    /// `peer` has lately kept messages waiting for `delay`.
    pub fn note(&mut self, peer: Member, delay: Duration, config: &Config) {
        self.allowances[peer] = delay.saturating_mul(ALLOWANCE).min(most_patience(config));
    }

    /// A majority takes `needed` of the `peers`. One that has been silent for twice its allowance is no part of any.
    pub fn review(
        &mut self,
        peers: Members,
        needed: usize,
        heard_at: impl Fn(Member) -> Option<Time>,
        now: Time,
        config: &Config,
    ) {
        self.allowances.retain(peers);
        let allowed = |peer| self.allowances[peer];
        let longest_silence = |peer| config.election_timeout.max(allowed(peer) * 2);
        let there = peers.filter(|peer| heard_at(peer).is_some_and(|at| now < at + longest_silence(peer)));
        let is_enough = |&time: &Duration| there.filter(|peer| allowed(peer) <= time).len() >= needed;
        self.allowance = there.iter().map(allowed).filter(is_enough).min().unwrap_or_default();
    }

    /// How long a peer should be allowed before it is given up.
    pub fn allowance(&self) -> Duration {
        self.allowance
    }
}
