//! R10: what a ruling keeps of a log. How one is reached is in `crate::ruling`.

use super::Chain;
use crate::seats::Moves;
use crate::{Identity, Reign, Run};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ruling {
    /// The era's first term, and as its nonce the time, which is later than that of any ruling known then.
    pub era: Reign,
    /// What is kept of the old history.
    pub chain: Chain,
    pub trim: Identity,
    /// More than all the entries of all earlier eras together, so a counter that goes on from here never falls.
    pub ceiling: u64,
    pub(crate) seats: Moves,
}

impl Ruling {
    pub fn admits(&self, entry: Identity) -> bool {
        entry.reign.term >= self.era.term || self.chain.contains(entry)
    }

    /// Whether this would prevail over a ruling that was made after it. That one's members had forgotten this one, or
    /// never heard of it.
    pub(crate) fn outranks_later(&self, other: &Ruling) -> bool {
        self.era > other.era && self.era.nonce < other.era.nonce
    }

    pub(crate) fn admitted_part(&self, run: &Run) -> Option<Run> {
        if run.reign().term >= self.era.term { Some(*run) } else { self.chain.overlap(run) }
    }
}
