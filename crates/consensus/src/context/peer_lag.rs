//! R14: how late the peers are that this node cannot do without.
//!
//! A peer answers only between its syncs, and a vote or a roster takes four in a row. While the others make a majority, a slow peer is
//! given up at the usual time. But if they do not, that only brings on another election or another trio, and more syncs.

use super::lag::most_patience;
use crate::{Config, Member, Members, PerMember, Time};
use std::time::Duration;

/// A peer is allowed this many times its delay, which may be the mean over a second in which it synced only once.
const ALLOWANCE: u32 = 8;

#[derive(Default)]
pub struct PeerLag {
    peers: PerMember<Peer>,
    /// The last that this node asked for. If it were forgotten at once, the patience would shrink, and the trio be wanted again.
    pub trio: Option<Members>,
    allowance: Duration,
}

#[derive(Default)]
struct Peer {
    /// What it is allowed if it is needed.
    allowance: Duration,
    /// From then on it is no part of any majority, unless it helps again.
    helps_until: Time,
}

impl PeerLag {
    /// `peer` has voted or can take entries. It may have shown that it keeps messages waiting for `delay`.
    pub fn note(&mut self, peer: Member, delay: Option<Duration>, now: Time, config: &Config) {
        let peer = &mut self.peers[peer];
        if let Some(delay) = delay {
            peer.allowance = delay.saturating_mul(ALLOWANCE).min(most_patience(config));
        }
        peer.helps_until = now + config.election_timeout.max(peer.allowance * 2);
    }

    /// A majority takes `needed` peers, and may have to be found in any one of these `groups`.
    pub fn review(&mut self, groups: [Members; 3], needed: usize, now: Time) {
        let allowed = |peer| self.peers[peer].allowance;
        let quickest_in = |group: Members| {
            let there = group.filter(|peer| now < self.peers[peer].helps_until);
            let is_enough = |&time: &Duration| there.filter(|peer| allowed(peer) <= time).len() >= needed;
            there.iter().map(allowed).filter(is_enough).min()
        };
        self.allowance = groups.into_iter().filter_map(quickest_in).max().unwrap_or_default();
    }

    pub fn is_any_slow(&self, config: &Config) -> bool {
        self.peers.values().map(|peer| peer.allowance).fold(self.allowance, Duration::max)
            > config.election_timeout
    }

    pub fn retain(&mut self, peers: Members) {
        self.peers.retain(peers);
    }

    /// What the slowest member of the quickest majority should be allowed before it is given up.
    pub fn allowance(&self) -> Duration {
        self.allowance
    }
}
