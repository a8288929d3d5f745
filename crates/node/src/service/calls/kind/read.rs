//! What a read keeps from one try to the next.

use super::super::effort::Effort;
use caulk_consensus::EntryId;
use caulk_kv::{Absent, HistoricalView, Keys, Revision};

#[derive(Default)]
pub(in crate::service::calls) struct Read {
    /// The highest revision that this node had shown when the read arrived.
    pub shown: Revision,
    /// The highest that it had shown on the read's connection, or else the same.
    pub seen: Revision,
    pub views: Vec<HistoricalView>,
    /// The values that it was last found to lack.
    pub awaits: Option<Absent>,
    /// The view that it was last told to wait for.
    pub awaits_view: Option<Box<(Keys, Revision)>>,
    /// It is a Tail that has waited, and no record came up to this entry.
    pub no_record_to: Option<EntryId>,
    /// It has been in the line for lookups, and if it needs more, that takes a view.
    pub has_had_lookup: bool,
    /// The least that it is known to need.
    pub effort: Effort,
    /// This node has tried it and failed, so the leader should.
    pub failed_here: bool,
    /// The leader has run it and could not send the answer, so this node should.
    pub too_large: bool,
    /// It is a peer's, and its answer has found no room on the links.
    pub awaits_links: bool,
    /// An old state has denied a serializable read. It may not know a new token yet, so a current one must decide.
    pub denied_when_stale: bool,
}

impl Read {
    pub fn new(shown: Revision) -> Read {
        Read { shown, seen: shown, ..Read::default() }
    }

    /// A forced recovery has replaced the history.
    pub fn forget_history(&mut self) {
        (self.views, self.awaits, self.awaits_view, self.no_record_to, self.shown) = Default::default();
    }
}
