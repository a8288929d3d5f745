//! R6: on which machine each member last ran.
//!
//! A disk with no metadata may take its head from the memo. But it cannot tell whether its member has run on
//! another machine since that memo was written, and acknowledged more there. Its peers can.

use crate::{Member, PerMember, Term};
use serde::{Deserialize, Serialize};

/// Short, since it is in every message and only has to tell one member's machines apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineId(#[serde(with = "postcard::fixint::le")] pub u32);

/// A member was on this machine in this term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    pub machine: MachineId,
    pub term: Term,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    last_heard: PerMember<Option<Sighting>>,
    /// How this node came here, if that is in any doubt. Until it is proven.
    pub arrival: Option<Arrival>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Arrival {
    /// Its disk has moved, or it has neither metadata nor memo, so this machine may be new to it.
    Unheard,
    /// Its head rests on nothing but that machine's memo, of a log that ended in that term.
    Lent(Sighting),
}

impl Whereabouts {
    pub fn head_lent_by(&self) -> Option<Sighting> {
        if let Some(Arrival::Lent(memo)) = self.arrival { Some(memo) } else { None }
    }

    /// Returns whether this is news, which must be saved.
    #[must_use]
    pub fn hear(&mut self, peer: Member, sighting: Sighting) -> bool {
        self.last_heard[peer].replace(sighting).is_none_or(|before| before.machine != sighting.machine)
    }

    /// Whether this node may have heard `peer` from another machine since the memo that `theirs` relies on.
    pub fn belies(&self, peer: Member, theirs: &Whereabouts) -> bool {
        let both = self.last_heard[peer].zip(theirs.head_lent_by());
        both.is_some_and(|(heard, memo)| heard.machine != memo.machine && heard.term >= memo.term)
    }
}
