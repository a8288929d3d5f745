//! The link to each peer, and when that was last heard from.
//!
//! That shows how long this node has been without a word from its leader, for clients that ask to fail without one. It also shows
//! whether a leader has been without a word from a member, for the sake of tokens.
//!
//! Consensus cannot say. A node that is slow itself waits up to five election timeouts before it gives up on a leader,
//! since a needless election is costly. A client that could go to another node should not have to wait so long.

use super::Replica;
use caulk_consensus::{Link, Member, Members, Message, PerMember, Time};
use std::time::Duration;

/// Even an idle keeper is asked more often.
const LONGEST_GAP: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Peers {
    /// The last news of each connection. Consensus is told again whenever it is booted.
    links: PerMember<Option<Link>>,
    heard_at: PerMember<Time>,
    /// When each last sent a reply. Those of a keeper that takes no entries do not count.
    replied_at: PerMember<Time>,
    /// Since when each has done so on one link, and with no long gap.
    replies_since: PerMember<Option<Time>>,
    /// When a link to any was last made or broken.
    link_changed_at: Time,
}

impl Peers {
    pub fn on_link(&mut self, now: Time, peer: Member, link: Link) {
        (self.links[peer], self.link_changed_at) = (Some(link), now);
        self.replies_since[peer] = None;
    }

    pub fn on_message(&mut self, now: Time, from: Member, message: &Message) {
        self.heard_at[from] = now;
        if message.is_from_a_useless_keeper() {
            self.replies_since[from] = None;
        } else if message.is_reply() {
            let last = std::mem::replace(&mut self.replied_at[from], now);
            let since = &mut self.replies_since[from];
            *since = since.filter(|_| now < last + LONGEST_GAP).or(Some(now));
        }
    }

    pub fn link(&self, peer: Member) -> Option<Link> {
        self.links[peer]
    }

    /// When `peer` last sent a message of the protocol.
    pub fn heard_at(&self, peer: Member) -> Time {
        self.heard_at[peer]
    }

    pub fn replied_at(&self, peer: Member) -> Time {
        self.replied_at[peer]
    }

    pub fn replies_since(&self, peer: Member) -> Option<Time> {
        self.replies_since[peer]
    }

    pub fn retain_links(&mut self, peers: Members) {
        self.links.retain(peers);
    }
}

impl Replica {
    /// For a leader: when a member that serves clients may last have been cut off, or have stopped.
    pub fn missed_a_member_at(&self) -> Time {
        let (now, patience) = (self.now(), self.context.config.election_timeout);
        let members = self.context.contacts.configuration().into_iter().flat_map(|it| it.members());
        let mut others = members.filter(|it| it.directory.is_some() && it.member() != self.me());
        if others.any(|it| self.peers.replied_at[it.member()] + patience <= now) {
            now
        } else {
            self.peers.link_changed_at
        }
    }

    /// For a leader, how long it is since it had heard from a majority of the voters. Zero if no leader is known.
    pub(super) fn leader_silence(&self) -> Duration {
        let (now, me, voters) = (self.now(), self.me(), self.context.contacts.voters());
        let heard_at = match self.leader() {
            None => now,
            Some((leader, _)) if leader != me => self.peers.heard_at[leader],
            Some(_) => {
                let mut times: Vec<Time> =
                    voters.without(me).iter().map(|peer| self.peers.heard_at[peer]).chain([now]).collect();
                times.sort();
                times[times.len().saturating_sub(voters.majority())]
            }
        };
        now.saturating_sub(heard_at)
    }
}
