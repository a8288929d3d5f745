//! The places in the log that a node has passed over, and has never held.
//!
//! A jump, or a recovery after a long absence, leaves holes that are no damage: nothing was ever there. Once a checkpoint
//! stands for them, the node need not wait for them before it votes (R9).

use crate::Offset;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Spans of the log that this disk has never held. A place leaves the set for good when an entry is put there, so one that is
/// lost afterwards is damage. Adjoining spans are joined.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skipped {
    spans: Vec<Range<Offset>>,
    /// Set from a skip until the log is whole again. The disk has had no checkpoint beyond this place, so one that lacks chunks
    /// there is only being fetched.
    pub(super) checkpoints_after: Option<Offset>,
}

impl Skipped {
    /// Whether all of `span` is in the set.
    pub fn covers(&self, span: &Range<Offset>) -> bool {
        self.spans.iter().any(|own| own.start <= span.start && span.end <= own.end)
    }

    /// How much of `span` is in the set.
    pub(crate) fn bytes_in(&self, span: Range<Offset>) -> u64 {
        self.spans.iter().map(|own| own.end.min(span.end).saturating_sub(own.start.max(span.start))).sum()
    }

    /// Adds `span`, which follows all that is in the set.
    pub(super) fn push(&mut self, span: Range<Offset>) {
        match self.spans.last_mut() {
            _ if span.is_empty() => {}
            Some(last) if last.end == span.start => last.end = span.end,
            _ => self.spans.push(span),
        }
    }

    pub(super) fn remove(&mut self, gone: Range<Offset>) {
        let rest =
            |own: &Range<Offset>| [own.start..own.end.min(gone.start), own.start.max(gone.end)..own.end];
        if !gone.is_empty() {
            self.spans = self.spans.iter().flat_map(rest).filter(|span| !span.is_empty()).collect();
        }
    }
}
