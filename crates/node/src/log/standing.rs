//! What a leader knows of its members: who answers and since when, and one number that stands for all of it.
//!
//! A program that changes members by itself decides on a leader's status, and may be paused for any time before its call arrives.
//! So the call names that number, and the leader refuses it if anything that the decision rested on has changed.

use super::Replica;
use crate::status::Contact;
use caulk_consensus::{Member, Version};
use xxhash_rust::xxh3::xxh3_64;

/// In election timeouts. An idle leader asks each member more often than once in each.
const SILENT_AFTER: u32 = 2;

impl Replica {
    /// `None` unless this node leads. What happened before that is not known, so no time is longer than the leadership.
    pub(super) fn contact_with(&self, member: Member) -> Option<Contact> {
        let (consensus, now) = (self.consensus()?, self.now());
        let (began, last) = (consensus.leading_since()?, self.peers.replied_at(member));
        let is_recent = now < last + self.context.config.election_timeout * SILENT_AFTER;
        let is_heard = match consensus.configuration().keeper(member) {
            Some(_) => consensus.hears_keeper(member)?,
            None => is_recent,
        };
        let (answers, since) = match self.peers.replies_since(member).filter(|_| is_heard) {
            _ if member == self.me() => (true, began),
            Some(since) => (true, since),
            None => (false, last),
        };
        Some(Contact { answers, for_ms: now.saturating_sub(since.max(began)).as_millis() as u64 })
    }

    /// See [`Status::standing`](crate::Status::standing).
    pub fn standing(&self, store: &caulk_kv::Store) -> Option<u64> {
        let consensus = self.consensus().filter(|_| self.version() >= Version::FOURTH)?;
        let configuration = consensus.configuration();
        let of = |address: &String| {
            let member = Member::at(address);
            // A member that has come back and gone again has not been silent for long.
            let last_word = (!self.contact_with(member)?.answers).then(|| self.peers.replied_at(member));
            Some((last_word, consensus.is_follower_whole(member), crate::holds::count(address, store) > 0))
        };
        let members = Option::<Vec<_>>::from_iter(configuration.addresses().map(of))?;
        let facts = (self.leader()?.1, &configuration.without_secrets(), members);
        Some(xxh3_64(&postcard::to_stdvec(&facts).expect("these can be encoded")))
    }
}
