//! R10: what a forced recovery keeps of a log. `crate::forced` works that out.

use super::{Chain, Holdings};
use crate::{Configuration, EntryId, EntryRange, LeaderId, Member, Members, Offset, Secret};
use serde::{Deserialize, Serialize};

/// What `caulk recover` decided. It begins a new *era*, and every member of that era keeps it in its metadata.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForcedRecovery {
    /// Names the era. Its term is the era's first. Its nonce is the time in microseconds since 1970, and is above that
    /// of every forced recovery that was known then.
    pub era: LeaderId,
    /// What is kept of the old history.
    pub chain: Chain,
    /// The trim point of what is kept.
    pub trim: EntryId,
    /// The *gaps*: entries of `chain` that had no copy left, and whose effects are in a checkpoint. Nobody holds them in this era,
    /// and they are no holes. The entries before them are kept for the log service's readers, but lead to no state.
    /// Those that it trims past stay here, so that the receipts of their records are contradicted.
    pub gaps: Holdings,
    /// Above every revision of every earlier era. `crate::revision` says how that is known.
    pub first_revision: u64,
    /// The members that the era begins with.
    pub configuration: std::sync::Arc<Configuration>,
    /// A node clears this when it is given the forced recovery by a caller who has not shown that it is an administrator.
    pub is_by_administrator: bool,
}

impl ForcedRecovery {
    /// R11: the same, with the era's first secret, so that a member which hears no more can believe a card. It is left out
    /// if one of its `readers` is no member.
    pub fn with_secret(mut self, secret: Secret, readers: Members) -> ForcedRecovery {
        let known = &self.configuration;
        if readers.iter().all(|reader| known.lists(reader)) {
            self.configuration = known.with_secret(secret, Members::default()).into();
        }
        self
    }

    /// A node that is no member must hear of the era too, but not of its secret.
    pub(crate) fn as_told_to(&self, peer: Member) -> ForcedRecovery {
        let mut told = self.clone();
        if !self.configuration.lists(peer) {
            told.configuration = self.configuration.awaiting_a_secret().into();
        }
        told
    }

    /// Whether `entry` is in the new history: it was kept, or was written in the new era.
    pub fn admits(&self, entry: EntryId) -> bool {
        entry.leader_id.term >= self.era.term || self.chain.contains(entry)
    }

    /// The gaps after `trim`.
    pub fn retained_gaps(&self) -> Vec<EntryRange> {
        self.gaps.touching(self.trim.end..Offset::MAX).copied().collect()
    }

    /// The entry of `chain` after which it has no gap.
    pub fn unbroken_from(&self) -> EntryId {
        self.gaps.last().map_or(self.chain.start(), |gap| gap.last)
    }

    /// Whether this has the higher era, although `other` was made after it. That happens if `other`'s members had
    /// forgotten this one, or never heard of it.
    pub(crate) fn outranks_later(&self, other: &ForcedRecovery) -> bool {
        self.era > other.era && self.era.nonce < other.era.nonce
    }

    /// Whether `known` has a voter of whom this has never heard, or has removed one that this still counts.
    pub(crate) fn misses_change_in(&self, known: &Configuration) -> bool {
        let own = &self.configuration;
        let is_unheard_of = |voter| !own.may_have_removed(voter) && !own.has_taken_back(voter);
        let is_still_counted = |voter| known.was_removed(voter) && !own.has_taken_back(voter);
        let left_out = known.voters().except(own.voters());
        left_out.iter().any(is_unheard_of) || own.voters().iter().any(is_still_counted)
    }

    pub(crate) fn admitted_part(&self, range: &EntryRange) -> Option<EntryRange> {
        if range.leader_id().term >= self.era.term { Some(*range) } else { self.chain.overlap(range) }
    }
}
