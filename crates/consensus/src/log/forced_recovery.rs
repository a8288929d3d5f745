//! R10: what a ruling keeps of a log. How one is reached is in `crate::forced_recovery`.

use super::Chain;
use crate::{Configuration, EntryId, EntryRange, LeaderId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForcedRecovery {
    /// The era's first term, and as its nonce the time, which is later than that of any ruling known then.
    pub era: LeaderId,
    /// What is kept of the old history.
    pub chain: Chain,
    pub trim: EntryId,
    /// Above every revision of every earlier era. `crate::revision` says how that is known.
    pub first_revision: u64,
    /// The members that the era begins with.
    pub configuration: std::sync::Arc<Configuration>,
}

impl ForcedRecovery {
    pub fn admits(&self, entry: EntryId) -> bool {
        entry.leader_id.term >= self.era.term || self.chain.contains(entry)
    }

    /// Whether this would prevail over a ruling that was made after it. That one's members had forgotten this one, or
    /// never heard of it.
    pub(crate) fn outranks_later(&self, other: &ForcedRecovery) -> bool {
        self.era > other.era && self.era.nonce < other.era.nonce
    }

    pub(crate) fn admitted_part(&self, range: &EntryRange) -> Option<EntryRange> {
        if range.leader_id().term >= self.era.term { Some(*range) } else { self.chain.overlap(range) }
    }
}
