//! R3: quorums, and the permits that let three of five nodes be one.
//!
//! Four-node quorums are the rule, so that any two nodes hold every commit between them and can vouch for
//! the three that lost power. A trio may stand in only after each of its members has recorded that it may
//! exist, and has waited until no lying disk can take that record back.
//!
//! Such a disk can also take back the record that permits were dropped. The node then holds them again, which can
//! only make a recovery wait.

use crate::{Config, Member, Members};
use serde::{Deserialize, Serialize};

/// The trios that a node holds a permit for, one bit for each set of members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trios(u32);

impl Trios {
    /// What a node must assume when it cannot read which permits it gave.
    pub const ALL: Trios = Trios(u32::MAX);

    pub fn contains(self, trio: Members) -> bool {
        self.0 >> u8::from(trio) & 1 == 1
    }

    pub fn covers(self, other: Trios) -> bool {
        other.0 & !self.0 == 0
    }

    pub fn union(self, other: Trios) -> Trios {
        Trios(self.0 | other.0)
    }

    pub(crate) fn insert(&mut self, trio: Members) {
        self.0 |= 1 << u8::from(trio);
    }

    pub fn iter(self) -> impl Iterator<Item = Members> {
        (0..32).map(Members::from).filter(move |&trio| trio.len() == 3 && self.contains(trio))
    }
}

/// Whether `voters` may elect or commit. `permit` gives the aged permit, if any, that came with each vote.
pub fn is_quorum(config: &Config, voters: Members, permit: impl Fn(Member) -> Option<Members>) -> bool {
    voters.len() >= config.wide_quorum()
        || voters.len() == 3 && voters.iter().all(|voter| permit(voter) == Some(voters))
}
