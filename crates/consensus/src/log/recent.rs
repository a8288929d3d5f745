//! The newest batches, which stay in memory so that neither replication nor the state need read them back.
//!
//! A node that is loading its state keeps all that arrives meanwhile, up to a bound. Its loading is then a fixed amount of
//! work, and not a chase after a log that grows (journal/a-follower-returns.md).

use crate::{Batch, EntryId, EntryRange, Offset};
use std::collections::VecDeque;

/// Committed batches that are kept for a follower that is a little behind, in I/O units.
const UNITS_FOR_PEERS: u64 = 4;
/// The most that are kept because they have yet to be applied. That is over 20 s of the usual load, and fits beside the
/// usual state and a snapshot of it in 256 MB.
const UNITS_FOR_THE_STATE: u64 = 96;

/// They are unbroken up to the chain's end.
#[derive(Debug, Default)]
pub struct Recent {
    batches: VecDeque<Batch>,
    /// The state needs no entry up to here.
    applied: Offset,
    spilled_bytes: u64,
}

impl Recent {
    /// The entries that follow `after`, up to the end of their batch.
    pub fn after(&self, after: EntryId) -> Option<Batch> {
        let batch =
            self.batches.get(self.batches.partition_point(|batch| batch.range.last.end <= after.end))?;
        let rest = EntryRange { after, last: batch.range.last };
        (batch.range.after == after || batch.range.contains(after)).then(|| batch.within(&rest))?
    }

    /// The entry before the oldest that is kept.
    pub fn start(&self) -> Option<EntryId> {
        self.batches.front().map(|batch| batch.range.after)
    }

    /// How much has had to make way before it was applied, and so must be read back.
    pub fn spilled_bytes(&self) -> u64 {
        self.spilled_bytes
    }

    pub(crate) fn applied(&self) -> Offset {
        self.applied
    }

    pub(crate) fn push(&mut self, batch: Batch) {
        self.batches.push_back(batch);
    }

    pub(crate) fn clear(&mut self) {
        self.batches.clear();
    }

    pub(crate) fn set_applied(&mut self, applied: Offset) {
        self.applied = applied;
    }

    /// Drops what is not needed, or does not fit, now that the log is committed up to `commit`.
    pub(crate) fn shrink(&mut self, commit: Offset, io_unit: u64) {
        let back = |units: u64| commit.saturating_sub(units.saturating_mul(io_unit));
        let kept_after = self.applied.clamp(back(UNITS_FOR_THE_STATE), back(UNITS_FOR_PEERS));
        while let Some(oldest) = self.batches.pop_front_if(|oldest| oldest.range.last.end <= kept_after) {
            if oldest.range.last.end > self.applied {
                self.spilled_bytes += oldest.range.bytes();
            }
        }
    }
}
