//! What an unproven node can still say about the promises that it may have forgotten.
//!
//! If no peer can vouch for it, the cluster must decide from everyone's disks whether an entry is lost or was never
//! committed (R5). For that, each node gives two bounds on its old log: an entry that it surely wrote, and a point past
//! which it surely acknowledged nothing. Refilling the log would hide both, so they are saved before it begins.

use crate::{AckBound, Chain, EntryId, TermIndex, UnnamedTail};

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// The sync of this entry had returned, so the node finished writing it.
    pub written_at_least: EntryId,
    /// The node acknowledged nothing past this.
    pub acked_at_most: AckBound,
    /// Nothing past this had been on its disk for W. It is lower than `acked_at_most` if the disk has visibly dropped a write.
    pub aged_at_most: AckBound,
    /// As much of `acked_at_most` as the log itself will not show at the next boot. The rest may have come from a read error
    /// that passes, and must not be saved.
    pub bound_to_save: AckBound,
    /// Each boot finds this anew, until there is a target.
    pub unnamed_tail: Option<UnnamedTail>,
    /// See [`crate::Metadata::refilling`].
    pub refilling: AckBound,
    /// See [`crate::Metadata::term_may_be_old`].
    pub term_may_be_old: bool,
    /// See [`crate::Metadata::synced_to_may_be_old`].
    pub synced_to_may_be_old: bool,
    /// The disk was on record for dropping syncs when this process found it. A `refilling` that is saved does not excuse it, for it may
    /// have dropped the save that ended that. Only a target that this process takes does.
    pub is_blamed: bool,
}

impl Bounds {
    /// Of a proven node whose log ends at `end`: it knows exactly.
    pub fn exactly(end: EntryId) -> Bounds {
        let bound = AckBound::of(end);
        Bounds {
            written_at_least: end,
            acked_at_most: bound,
            aged_at_most: bound,
            bound_to_save: bound,
            unnamed_tail: None,
            refilling: AckBound::default(),
            term_may_be_old: false,
            synced_to_may_be_old: false,
            is_blamed: false,
        }
    }

    /// The `synced_to` of the last save before the boot. A target makes it unknown whether that save was read.
    pub fn last_saved(self) -> Option<TermIndex> {
        let is_known = !self.synced_to_may_be_old && self.refilling == AckBound::default();
        is_known.then(|| self.written_at_least.term_index())
    }

    /// The same, with a new bound, all of which is saved.
    pub fn with_bound(self, bound: AckBound) -> Bounds {
        Bounds { acked_at_most: bound, bound_to_save: bound, unnamed_tail: None, ..self }
    }

    /// The node is about to replace its `old` chain by `target`. What it wrote or acknowledged outside the target was
    /// never committed, so both bounds come down. Otherwise a crash during the cut would look like a loss.
    pub fn retargeted(self, old: &Chain, target: &Chain) -> Bounds {
        let written_at_least = kept_of(self.written_at_least, old, target);
        let bound = match self.acked_at_most {
            AckBound::OPEN_ENDED => AckBound::OPEN_ENDED,
            bound => target.highest_within(bound),
        };
        assert!(bound <= self.acked_at_most);
        let refilling = AckBound::of(target.end());
        Bounds {
            written_at_least,
            refilling,
            term_may_be_old: false,
            synced_to_may_be_old: false,
            is_blamed: false,
            ..self.with_bound(bound)
        }
    }
}

/// How much of the `old` chain, which was `written` that far, is left in `target`.
pub fn kept_of(written: EntryId, old: &Chain, target: &Chain) -> EntryId {
    if target.allows(written) {
        return written;
    }
    old.shared(target).filter(|shared| shared.end <= written.end).unwrap_or(EntryId::GENESIS)
}
