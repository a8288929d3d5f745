//! The places in the log that a node has passed over, and has never held.
//!
//! A jump, or a recovery after a long absence, leaves holes that are no damage: nothing was ever there. Once a checkpoint
//! stands for them, the node need not wait for them before it votes (R9).

use super::Spans;
use crate::Offset;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Spans of the log that this disk has never held. A place leaves the set for good when an entry is put there, so one that is
/// lost afterwards is damage.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skipped {
    pub(super) spans: Spans,
    /// Set from a skip until the log is whole again. The disk has had no checkpoint beyond this place, so one that lacks chunks
    /// there is only being fetched.
    pub(super) checkpoints_after: Option<Offset>,
}

impl Skipped {
    pub(crate) fn remove(&mut self, span: Range<Offset>) {
        self.spans.remove(span);
    }

    /// Whether all of `span` is in the set.
    pub fn covers(&self, span: &Range<Offset>) -> bool {
        self.spans.covers(span)
    }

    /// Whether the disk has never had a whole checkpoint that ends `at` this place or later.
    pub fn is_fetching_checkpoint(&self, at: Offset) -> bool {
        self.checkpoints_after.is_some_and(|had| had < at)
    }

    /// Where the first place from `start` on lies that is not in the set.
    pub(crate) fn reach_from(&self, start: Offset) -> Offset {
        self.spans.reach_from(start)
    }

    /// How much of `span` is in the set.
    pub(crate) fn bytes_in(&self, span: Range<Offset>) -> u64 {
        self.spans.bytes_in(span)
    }
}
