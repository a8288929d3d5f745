//! R6: on which machine each member last ran.
//!
//! A disk with no metadata may take its head from the memo. But it cannot tell whether its member has run on
//! another machine since that memo was written, and acknowledged more there. Its peers can.

use crate::{Member, PerMember};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineId(#[serde(with = "postcard::fixint::le")] pub u64);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    heard_from: PerMember<Option<MachineId>>,
    /// This node's head rests on nothing but that machine's memo, until the node is proven.
    pub head_lent_by: Option<MachineId>,
}

impl Whereabouts {
    /// Returns whether `peer` has changed machines, which must be saved.
    #[must_use]
    pub fn hear(&mut self, peer: Member, machine: MachineId) -> bool {
        self.heard_from[peer].replace(machine).is_some_and(|before| before != machine)
    }

    /// Whether this node last heard `peer` from somewhere else than the memo that `theirs` relies on.
    pub fn belies(&self, peer: Member, theirs: &Whereabouts) -> bool {
        self.heard_from[peer].zip(theirs.head_lent_by).is_some_and(|(heard, lender)| heard != lender)
    }
}
