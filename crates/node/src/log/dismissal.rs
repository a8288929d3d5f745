//! Lets a member that is being removed end its calls in good order.
//!
//! A learner is removed by one entry, which it is never sent. So the leader tells it, while it still answers what the learner
//! has asked. That is only a hint: the entry may never commit, and nothing but the member's own calls depends on it.

use super::{Context, Replica};
use crate::packet::Packet;
use caulk_consensus::{Consensus, Member};
use std::sync::Arc;

impl Context {
    /// Call it before the contacts are given the new configuration.
    pub(super) fn dismiss_the_removed(&mut self, consensus: &Consensus) {
        let new = consensus.configuration();
        if let Some(old) = self.contacts.configuration().filter(|old| !Arc::ptr_eq(old, new)).cloned()
            && consensus.leader().is_some_and(|(leader, _)| leader == self.contacts.me())
        {
            for info in old.members().iter().filter(|info| new.was_removed(info.member())) {
                self.send(info.member(), Packet::Dismissal);
            }
        }
    }
}

impl Replica {
    pub(super) fn on_dismissal(&mut self, from: Member) {
        if self.leader().is_some_and(|(leader, _)| leader == from) {
            self.dismissed_at = Some(self.now());
        }
    }

    /// It ends once this node follows a leader again. An answer to a survey is not that, nor is a message that was overtaken.
    pub(super) fn review_dismissal(&mut self) {
        if let Some((at, (leader, _))) = self.dismissed_at.zip(self.leader())
            && (self.is_learning() || self.consensus().is_some_and(Consensus::counts))
            && (leader == self.me()
                || self.peers.heard_at(leader) > at + self.context.config.election_timeout / 2)
        {
            self.dismissed_at = None;
        }
    }
}
