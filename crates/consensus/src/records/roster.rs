//! R3: a *roster*, which says in which quorums a node may be counted.

use super::Runs;
use crate::Members;
use serde::{Deserialize, Serialize};

/// The quorums in which a node may be counted. The default allows any four of five, and any majority of fewer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// The voters together with whom it is not counted.
    pub away: Members,
    /// The three of five, if any, that may commit with nobody else.
    pub trio: Option<Members>,
    /// Together with all of these, any majority may elect and commit at once (R16).
    pub keepers: Runs,
}

impl Roster {
    /// Whether the node may be counted in this `quorum` of five voters, with no keepers.
    pub(crate) fn allows(self, quorum: Members) -> bool {
        self.admits(quorum) && (!quorum.is_trio() || self.trio == Some(quorum))
    }

    /// Whether none of these is away.
    pub(crate) fn admits(self, members: Members) -> bool {
        self.away.iter().all(|away| !members.contains(away))
    }

    /// What both allow.
    pub(crate) fn meet(self, other: Roster) -> Roster {
        Roster {
            away: self.away.union(other.away),
            trio: self.trio.filter(|_| self.trio == other.trio),
            keepers: self.keepers.meet(other.keepers),
        }
    }

    pub(crate) fn without_trio(self) -> Roster {
        Roster { trio: None, ..self }
    }

    /// Whether this is `other`, but that it may name a trio where that names none.
    pub(super) fn covers(self, other: Roster) -> bool {
        self == other || self.without_trio() == other
    }
}
