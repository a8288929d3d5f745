//! R4: stamps and rounds, which keep a promise that has since been forgotten from being counted.
//!
//! A node's *stamp* changes whenever it, or a node that it is about to vouch for, may have forgotten
//! something. A *round* is a span of time in which the asker knew of no such change. Replies of one round
//! were therefore all true together.

use crate::{Member, PerMember, Rng};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp(#[serde(with = "postcard::fixint::le")] u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round(#[serde(with = "postcard::fixint::le")] u64);

/// Names one attempt to recover. It is random because a counter on disk could roll back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryId(u64);

impl RecoveryId {
    pub fn draw(rng: &mut Rng) -> RecoveryId {
        RecoveryId(rng.draw())
    }
}

#[derive(Debug, Default)]
pub struct Rounds {
    stamp: Stamp,
    round: Round,
    /// Each peer's stamp, as known when the round began.
    stamps: PerMember<Stamp>,
    /// The last recovery that each peer told of.
    recoveries: PerMember<RecoveryId>,
}

impl Rounds {
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    pub fn round(&self) -> Round {
        self.round
    }

    pub fn stamp_of(&self, peer: Member) -> Stamp {
        self.stamps[peer]
    }

    pub fn draw_stamp(&mut self, rng: &mut Rng) {
        self.stamp = Stamp(rng.draw());
    }

    pub fn draw_round(&mut self, rng: &mut Rng) {
        self.round = Round(rng.draw());
    }

    /// Returns whether this is news, which ends the round.
    #[must_use]
    pub fn learn_stamp(&mut self, peer: Member, stamp: Stamp) -> bool {
        std::mem::replace(&mut self.stamps[peer], stamp) != stamp
    }

    /// Returns whether this is news, which calls for a new stamp.
    #[must_use]
    pub fn learn_recovery(&mut self, peer: Member, recovery: RecoveryId) -> bool {
        std::mem::replace(&mut self.recoveries[peer], recovery) != recovery
    }
}
