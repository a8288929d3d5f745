//! What a write keeps, in case its leader fails.

use crate::service::forwarder::{CallId, ForwardResponse};
use crate::service::history::Committed;
use caulk_consensus::{EntryId, Index, LeaderId};
use caulk_kv::{HistoricalView, Revision};

pub(in crate::service::calls) struct Write {
    /// An entry that was committed before any attempt that is still in doubt was sent. Its own can only come later.
    pub sent_after: EntryId,
    /// Since the last attempt was sent, the link to its leader has broken, which may have lost it or its response.
    has_link_broken: bool,
    /// How many requests to settle went before the last attempt.
    pub settles_before: u64,
    /// Its leader has said that the last attempt has no entry after this.
    pub ends_by: Option<Index>,
    /// The last attempt was sent ahead: an earlier one may yet commit instead, until this one's leader has committed something.
    pub is_ahead: bool,
    /// That leader has refused it meanwhile, which says nothing of the earlier one.
    pub refusal: Option<Box<(CallId, ForwardResponse)>>,
    /// The earlier attempts that can no longer commit, and may have left an entry on some disk. Each is given with its leadership.
    pub overruled: Vec<(u32, LeaderId)>,
    /// A revision that was committed before any attempt ran, and in whose history they all did.
    pub first_sent_at: Option<Revision>,
    /// Once it has been found in the log.
    pub rebuild: Option<Box<Rebuild>>,
}

/// A write's entry, and the old revisions that its response needs.
pub(in crate::service::calls) struct Rebuild {
    pub committed: Committed,
    pub views: Vec<HistoricalView>,
    pub together: Together,
}

/// Writes that read ranges are first tried together, in one job.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::service::calls) enum Together {
    Untried,
    Awaited,
    Failed,
}

impl Default for Write {
    fn default() -> Write {
        Write {
            sent_after: EntryId::GENESIS,
            has_link_broken: false,
            settles_before: 0,
            ends_by: None,
            is_ahead: false,
            refusal: None,
            overruled: Vec::new(),
            first_sent_at: None,
            rebuild: None,
        }
    }
}

impl Write {
    pub fn handle_sent(&mut self, known_commit: EntryId, settles_before: u64) {
        (self.settles_before, self.ends_by) = (settles_before, None);
        (self.sent_after, self.has_link_broken) = (known_commit, false);
        (self.is_ahead, self.refusal) = (false, None);
    }

    pub fn handle_link_down(&mut self) {
        self.has_link_broken = true;
    }

    pub fn has_link_broken(&self) -> bool {
        self.has_link_broken
    }
}
