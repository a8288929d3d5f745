//! R4: nonces, which keep a promise that has since been forgotten from being counted.
//!
//! Suppose that A acknowledges an entry, loses power, forgets the entry, and recovers from B and C, who have yet to
//! receive it. If the leader then counted A's old acknowledgement with theirs, it would commit on one copy fewer than
//! it thinks. So every node has a *receiver nonce*, and changes it whenever it, or a node that it is about to vouch
//! for, may have forgotten something. A request must carry the receiver's present nonce.
//!
//! A node that learns of such a change begins a new *round*: it draws a new *request nonce*, discards the replies that
//! it has, and asks again. The replies of one round were therefore all true at the same moment.
//!
//! A member that restarts again and again would end every round before its replies were in. So each peer may end only so many,
//! and its further messages are dropped for a while. That is as safe as any loss of a message.

use crate::{DirectoryId, Member, PerMember, Rng, Time};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How many recoveries a peer may begin in a row, and after that, in how many election timeouts it may begin one.
const RECOVERIES_IN_A_ROW: u32 = 4;
const TIMEOUTS_PER_RECOVERY: u32 = 2;
/// R12: each recovery begins an incarnation, and so does a start that ends before it has surveyed anyone.
const INCARNATIONS_IN_A_ROW: u32 = 8;
/// A peer changes its nonce for the recoveries of each of the others too, so it may do that this many times as often.
const NONCES_PER_RECOVERY: u32 = 4;

/// Changes whenever its node may have forgotten a promise, or vouches for one that may have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiverNonce(#[serde(with = "postcard::fixint::le")] u64);

/// Names a round. Replies echo it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestNonce(#[serde(with = "postcard::fixint::le")] u64);

/// Names one attempt to recover. It is random because a counter on disk could roll back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryId(u64);

impl RecoveryId {
    pub fn draw(rng: &mut Rng) -> RecoveryId {
        RecoveryId(rng.draw())
    }
}

/// This node's nonces, and what it knows of its peers'. None of it is saved: a boot draws new ones.
#[derive(Debug, Default)]
pub struct Nonces {
    own: ReceiverNonce,
    round: RequestNonce,
    /// Each peer's nonce. None of them has changed since the round began.
    peers: PerMember<ReceiverNonce>,
    /// The directory from which each of those came.
    directories: PerMember<Option<DirectoryId>>,
    /// The last recovery that each peer told of.
    recoveries: PerMember<RecoveryId>,
    /// What is left of each peer's rations of new nonces, recoveries and incarnations.
    nonce_rations: PerMember<Ration>,
    recovery_rations: PerMember<Ration>,
    incarnation_rations: PerMember<Ration>,
}

/// A token bucket, kept as the time at which it will be full again.
#[derive(Debug, Default)]
struct Ration(Time);

impl Ration {
    fn has_one(&self, capacity: u32, refill: Duration, now: Time) -> bool {
        self.0 + refill <= now + refill * capacity
    }

    /// If none is left, the wait for the next begins anew.
    fn spend(&mut self, capacity: u32, refill: Duration, now: Time) {
        self.0 = (self.0.max(now) + refill).min(now + refill * capacity);
    }

    fn take(&mut self, capacity: u32, refill: Duration, now: Time) -> bool {
        let has_one = self.has_one(capacity, refill, now);
        if has_one {
            self.spend(capacity, refill, now);
        }
        has_one
    }
}

impl Nonces {
    pub fn own(&self) -> ReceiverNonce {
        self.own
    }

    pub fn round(&self) -> RequestNonce {
        self.round
    }

    pub fn of(&self, peer: Member) -> ReceiverNonce {
        self.peers[peer]
    }

    /// The caller must begin a new round too.
    pub fn draw_own(&mut self, rng: &mut Rng) {
        self.own = ReceiverNonce(rng.draw());
    }

    /// The caller must discard the replies that it has.
    pub fn draw_round(&mut self, rng: &mut Rng) {
        self.round = RequestNonce(rng.draw());
    }

    /// Whether to heed `peer` when it tells of `nonce`.
    pub fn admits(&mut self, peer: Member, nonce: ReceiverNonce, now: Time, timeout: Duration) -> bool {
        let refill = timeout * TIMEOUTS_PER_RECOVERY / NONCES_PER_RECOVERY;
        self.peers[peer] == nonce
            || self.nonce_rations[peer].take(RECOVERIES_IN_A_ROW * NONCES_PER_RECOVERY, refill, now)
    }

    /// Whether to heed a survey that `peer` makes for `recovery`.
    pub fn admits_recovery(
        &mut self,
        peer: Member,
        recovery: RecoveryId,
        now: Time,
        timeout: Duration,
    ) -> bool {
        self.recoveries[peer] == recovery
            || self.recovery_rations[peer].take(RECOVERIES_IN_A_ROW, timeout * TIMEOUTS_PER_RECOVERY, now)
    }

    /// R12: whether to heed `peer` when it tells of a new incarnation of its own.
    pub fn admits_incarnation(&self, peer: Member, now: Time, timeout: Duration) -> bool {
        self.incarnation_rations[peer].has_one(INCARNATIONS_IN_A_ROW, timeout * TIMEOUTS_PER_RECOVERY, now)
    }

    /// It counts whoever has told of it, because the news spreads. So all voters together take in no more than one of them would.
    pub fn count_incarnation(&mut self, of: Member, now: Time, timeout: Duration) {
        self.incarnation_rations[of].spend(INCARNATIONS_IN_A_ROW, timeout * TIMEOUTS_PER_RECOVERY, now);
    }

    /// Returns whether this is news, which ends the round.
    #[must_use]
    pub fn learn(&mut self, peer: Member, nonce: ReceiverNonce) -> bool {
        std::mem::replace(&mut self.peers[peer], nonce) != nonce
    }

    /// Whether `peer`'s nonce may have come from `directory`.
    pub fn may_be_of(&self, peer: Member, directory: DirectoryId) -> bool {
        self.directories[peer].is_none_or(|it| it == directory)
    }

    pub fn note_directory(&mut self, peer: Member, directory: DirectoryId) {
        self.directories[peer] = Some(directory);
    }

    /// R12: `directory` has a new incarnation. Returns whether `peer`'s nonce was an earlier one's, which ends the round.
    #[must_use]
    pub fn forget_if_of(&mut self, peer: Member, directory: DirectoryId) -> bool {
        self.may_be_of(peer, directory) && self.learn(peer, ReceiverNonce::default())
    }

    /// Returns whether this is news, which calls for a new receiver nonce.
    #[must_use]
    pub fn learn_recovery(&mut self, peer: Member, recovery: RecoveryId) -> bool {
        std::mem::replace(&mut self.recoveries[peer], recovery) != recovery
    }
}
