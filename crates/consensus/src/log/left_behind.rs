//! R10: intact entries before the trim point that the log no longer lists, as those from before a jump.
//!
//! No survey has a use for them, since they end before a known commit. But if every newer checkpoint is lost, they are the
//! most that a forced recovery can keep. The metadata does not name them, so the disk is searched when one is at hand.

use super::{ForcedRecovery, Log, Unchained};
use crate::{EntryRange, Offset};
use std::ops::Range;

/// What the last such search found. It is forgotten whenever those bytes may be deleted or written over.
#[derive(Debug, Default)]
pub(super) struct LeftBehind {
    searched_from: Option<Offset>,
    pub entries: Unchained,
}

impl Log {
    /// Where entries that would be of use may have been left behind, if that has yet to be searched.
    pub fn unsearched(&self) -> Option<Range<Offset>> {
        let from = self.checkpoints.iter().rfind(|it| it.lacking().is_none()).map_or(0, |it| it.at.end);
        let is_searched = self.left_behind.searched_from.is_some_and(|searched| searched <= from);
        (self.rebuild_from.is_none() && !is_searched && from < self.trim.end).then_some(from..self.trim.end)
    }

    pub(crate) fn set_left_behind(&mut self, searched_from: Offset, entries: Unchained) {
        self.left_behind = LeftBehind { searched_from: Some(searched_from), entries };
    }

    /// The entries that were left behind, as far as they have been searched for.
    pub fn left_behind(&self) -> &[EntryRange] {
        self.left_behind.entries.ranges()
    }

    /// Those of them that `forced` keeps or gives up. The rest lie before all that it keeps, and are merely trimmed.
    pub fn left_behind_for(&self, forced: &ForcedRecovery) -> impl Iterator<Item = &EntryRange> {
        self.left_behind().iter().filter(|range| range.last.end > forced.chain.start().end)
    }

    /// Those that `forced` keeps become unchained. Returns those that it gives up.
    pub(super) fn take_back_left_behind(&mut self, forced: &ForcedRecovery) -> Vec<EntryRange> {
        let mut given_up = Vec::new();
        for range in Vec::from_iter(self.left_behind_for(forced).copied()) {
            match forced.admitted_part(&range) {
                Some(kept) => {
                    self.unchained.insert(kept);
                    given_up.extend(range.without(&kept));
                }
                None => given_up.push(range),
            }
        }
        self.left_behind = LeftBehind::default();
        given_up
    }
}
