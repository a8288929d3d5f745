//! How a node comes to know that authentication has been on, and so that not everybody may run `caulk recover`.
//!
//! It sees that in its state, or finds it on its disk or in its memo, or reads it in the stamp of any message: it may
//! have lost its disk since.
//!
//! A member that was down all the while could not tell its cluster from one that never had users. So authentication is
//! turned on only once every member knows of it, and has known for so long that its disk cannot forget.

use super::{Life, Replica};
use crate::packet::Stamp;
use caulk_consensus::{Index, Member, Members, PerMember, Time};
use caulk_storage::Guard;

/// How many election timeouts a member may be silent before `auth enable` is refused, rather than kept waiting.
const PATIENCE: u32 = 3;

/// What the stamps of one peer have shown.
#[derive(Clone, Copy, Default, PartialEq)]
enum PeerGuard {
    #[default]
    Unknown,
    Since(Time),
    /// For so long that a power loss cannot undo it.
    Aged,
}

#[derive(Default)]
pub struct PeerGuards(PerMember<PeerGuard>);

impl PeerGuards {
    /// `peer` may have lost power, and with it what had not aged.
    pub fn doubt(&mut self, peer: Member) {
        if let PeerGuard::Since(_) = self.0[peer] {
            self.0[peer] = PeerGuard::Unknown;
        }
    }

    pub fn retain(&mut self, peers: Members) {
        self.0.retain(peers);
    }
}

impl Replica {
    /// Whether authentication has ever been on, as far as this node has seen or heard.
    pub fn is_guarded(&self) -> bool {
        self.context.guard != Guard::Never
    }

    /// The state after entry `at` has authentication on, or off.
    pub fn follow_authentication(&mut self, at: Index, is_on: bool) {
        match self.context.guard {
            Guard::Since(since) if (since <= at) == is_on => {}
            _ if is_on => self.context.guard = Guard::Since(at),
            Guard::Since(_) => self.context.guard = Guard::Once,
            Guard::Never | Guard::Once => {}
        }
        self.save_guard();
    }

    /// Whether authentication may be turned on. Only a leader hears from every member.
    pub fn is_every_member_guarded(&self) -> bool {
        self.context.is_guard_on_disk && self.unguarded().is_empty()
    }

    /// Has the members told that authentication is to be turned on. Fails with the names of those that do not answer this
    /// node, which has led `since` then.
    pub fn guard_every_member(&mut self, since: Time) -> Result<(), Vec<String>> {
        let (now, patience) = (self.now(), self.context.config.election_timeout * PATIENCE);
        let absent = self.unguarded().filter(|peer| self.peers.heard_at(peer).max(since) + patience <= now);
        if !absent.is_empty() {
            return Err(self.context.contacts.names(absent));
        }
        self.context.guard = self.context.guard.max(Guard::Once);
        Ok(())
    }

    /// A member with no directory is told along with the cluster's id, before it is given any data.
    fn unguarded(&self) -> Members {
        let members = self.context.contacts.configuration().into_iter().flat_map(|it| it.members());
        let with_data = members.filter(|info| info.directory.is_some()).map(|info| info.member());
        with_data
            .filter(|&member| member != self.me() && self.peer_guards.0[member] != PeerGuard::Aged)
            .collect()
    }

    pub(super) fn hear_of_guard(&mut self, from: Member, stamp: &Stamp) {
        // With a margin, since the peer's clock is not this one.
        let ageing = self.context.config.fsync_window + self.context.config.heartbeat_interval;
        self.peer_guards.0[from] = match self.peer_guards.0[from] {
            // A peer's word ages only along with this node's own record.
            _ if !stamp.is_guarded || !self.context.is_guard_on_disk => PeerGuard::Unknown,
            PeerGuard::Unknown => PeerGuard::Since(self.now()),
            PeerGuard::Since(since) if self.now() < since + ageing => PeerGuard::Since(since),
            PeerGuard::Since(_) | PeerGuard::Aged => PeerGuard::Aged,
        };
        let is_blank = matches!(self.life, Life::Blank(_));
        if stamp.is_guarded && stamp.cluster.is_some_and(|cluster| is_blank || self.is_of(cluster)) {
            self.context.guard = self.context.guard.max(Guard::Once);
        }
    }

    /// A full disk is no reason to stop: the next step tries again.
    pub(super) fn save_guard(&mut self) {
        self.with_open(|open, context| {
            let (guard, mut is_on_disk) = (context.guard, context.is_guard_on_disk);
            if open.storage.records(guard) {
                context.is_guard_on_disk = guard != Guard::Never;
                return Ok(());
            }
            let saved = open.with_storage(context, |storage, memory| {
                let result = storage.set_guard(guard, memory);
                is_on_disk = storage.has_guard_marker();
                match result {
                    Err(failure) if failure.is_disk_full() => Ok(()),
                    result => result.and_then(|()| storage.guard_metadata()),
                }
            });
            context.is_guard_on_disk = is_on_disk;
            saved
        });
    }
}
