//! What a person was last shown by `caulk recover`, and so may have accepted.
//!
//! It is one run of the command that prints a plan, and another that accepts it. Every member may restart in between.

use super::Replica;
use caulk_consensus::EntryId;
use serde::{Deserialize, Serialize};

/// How much a plan that was printed would keep.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shown {
    /// In microseconds since 1970, and later than any that was remembered before.
    pub(super) at: u64,
    pub(super) kept: EntryId,
    /// The same, had it gone by the disks alone.
    pub(super) kept_on_disks: EntryId,
    pub(super) keep: Option<EntryId>,
    /// How many entries up to `kept` could not be read afterwards.
    pub(super) unreadable: u64,
}

impl Replica {
    pub(super) fn remember_shown(&mut self, shown: Shown) {
        self.shown = Some(shown);
        self.with_open(|open, context| {
            open.with_storage(context, |storage, _| storage.view().mark_shown(&shown))
        });
    }

    /// For when a plan has been carried out. Its era outdates it too, but the metadata and the log that name the era may be lost.
    pub(super) fn forget_shown(&mut self) {
        self.shown = None;
        self.opened().into_iter().for_each(|open| open.storage.forget_shown());
    }

    pub(super) fn last_shown(&self) -> Option<Shown> {
        let saved = || self.opened()?.storage.shown::<Shown>().into_iter().max_by_key(|shown| shown.at);
        self.shown.or_else(saved)
    }
}
