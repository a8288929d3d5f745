//! R16: when a keeper's present run may speak for all its earlier ones.

use crate::{EntryId, LeaderId, Offset};

/// Whether a run knows of the commit of an entry that was written after it began. Whatever an earlier run was counted for, on any
/// disk, is older than that entry, and so lies before it in the log.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Succession {
    #[default]
    Unheard,
    /// That leader's log ended there when this run first heard of it.
    Awaits(LeaderId, Offset),
    Complete,
}

impl Succession {
    /// A `leader` has named its `commit` and its `end`, in a request that was made for this run (R4).
    pub fn learn(&mut self, leader: LeaderId, commit: EntryId, end: Offset) {
        *self = match *self {
            Succession::Awaits(id, old) if id == leader && commit.end > old => Succession::Complete,
            Succession::Awaits(id, _) if id == leader => return,
            Succession::Complete => return,
            _ => Succession::Awaits(leader, end),
        }
    }
}
