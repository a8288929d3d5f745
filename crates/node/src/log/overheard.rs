//! Lets a node whose disk has failed go on forwarding its clients' requests.
//!
//! Such a node has no consensus, and so follows nobody. But etcd's clients spread their calls over all members, and
//! would see a fifth of them fail. The leader's appends still arrive, and say who leads. Nothing is promised on the
//! strength of that: a request is addressed to one leadership, and a wrong guess only delays it.

use super::Replica;
use caulk_consensus::{EntryId, LeaderId, Member, Message, Time};

/// The sender of the last append that found the disk failed.
#[derive(Clone, Copy)]
pub(super) struct Overheard {
    leader: (Member, LeaderId),
    at: Time,
}

impl Replica {
    /// Where to send what only the leader can do.
    pub fn forwarding_target(&self) -> Option<(Member, LeaderId)> {
        // The disk is opened again several times a second, and may work until the first write. So this outlasts that.
        let overheard =
            self.overheard.filter(|heard| self.now() < heard.at + self.context.config.election_timeout);
        self.leader().or(overheard.map(|heard| heard.leader))
    }

    /// Whatever `leader` proposes from now on comes after this entry.
    pub fn commit_told_by(&self, leader: LeaderId) -> Option<EntryId> {
        self.told_commit.filter(|&(teller, _)| teller == leader).map(|(_, commit)| commit)
    }

    pub(super) fn overhear(&mut self, from: Member, message: &Message) {
        if let Some(leader_id) = message.leader_id(self.era().leader_id) {
            self.overheard = Some(Overheard { leader: (from, leader_id), at: self.now() });
        }
    }
}
