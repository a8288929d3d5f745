//! The entries of the chain that the disk lacks.
//!
//! They are asked for at every turn, and there may be tens of thousands. So they are kept as sets, and an entry that comes or goes
//! changes only its own part of those.

use super::{Holdings, Log, Spans};
use crate::{Batch, EntryId, EntryRange, Offset};
use std::ops::Range;

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Holes {
    /// All of the chain that is neither held nor a gap.
    lacking: Holdings,
    /// The part of that which follows [`Log::owed_after`].
    owed: Holdings,
    /// The places of that part which were not skipped.
    lost: Spans,
}

impl Log {
    /// The entries after the trim point that are not held, apart from the gaps.
    pub fn holes(&self) -> &Holdings {
        &self.holes.owed
    }

    /// The entry that the holes follow.
    pub(crate) fn owed_after(&self) -> EntryId {
        if self.chain.contains(self.trim) { self.trim } else { self.chain.end() }
    }

    /// The holes that keep this node from serving. R9: those that it has never held do not, once a checkpoint of its own
    /// stands for them.
    pub fn damage(&self) -> impl Iterator<Item = &EntryRange> {
        let base = self.rebuild_from.unwrap_or_default();
        let from = self.first_lost().map_or(base.end, |lost| lost.min(base.end));
        let holes = self.holes().touching(from..Offset::MAX);
        holes.filter(move |hole| hole.last.end > base.end || !self.skipped.covers(&hole.span()))
    }

    /// Whether any hole is no [damage](Self::damage).
    pub fn has_harmless_holes(&self) -> bool {
        let end = self.rebuild_from.unwrap_or_default().end;
        let mut near = self.skipped.spans.within(0..end).flat_map(|span| self.holes().touching(span));
        near.any(|hole| self.skipped.covers(&hole.span()) && hole.last.end <= end)
    }

    /// Whether this disk has never held any of `hole` that the chain still has. That is no news of a bad disk.
    pub fn has_only_skipped(&self, hole: &EntryRange) -> bool {
        let start = hole.after.end.max(self.chain.start().end);
        start < hole.last.end && self.skipped.covers(&(start..hole.last.end))
    }

    fn first_lost(&self) -> Option<Offset> {
        self.holes.lost.iter().next().map(|span| span.start)
    }

    /// If any hole is not a skipped commit, then one of these two is not.
    pub(super) fn lacks_only_skipped_commits(&self) -> bool {
        let lost = self.first_lost().and_then(|offset| self.holes().at(offset));
        lost.iter().chain(self.holes().last()).all(|hole| self.is_skipped_commit(hole))
    }

    fn is_skipped_commit(&self, hole: &EntryRange) -> bool {
        hole.last.end <= self.commit.end && self.skipped.covers(&hole.span())
    }

    /// The holes that must be filled before the log can be [excused](Self::excuse), if it can be at all.
    pub(crate) fn inexcusable(&self) -> impl Iterator<Item = EntryRange> {
        let from = self.first_lost().map_or(self.commit.end, |lost| lost.min(self.commit.end));
        let holes = self
            .skipped
            .checkpoints_after
            .into_iter()
            .flat_map(move |_| self.holes().touching(from..Offset::MAX));
        let parts = holes.flat_map(|hole| {
            let split = if hole.contains(self.commit) { self.commit } else { hole.last };
            [EntryRange::between(hole.after, split), EntryRange::between(split, hole.last)]
        });
        parts.flatten().filter(|part| !self.is_skipped_commit(part))
    }

    /// The parts of `holes` that have not arrived. The others wait for a block to be given up, or for the rest of their segment.
    pub(crate) fn yet_to_come(
        &self,
        holes: impl Iterator<Item = EntryRange>,
    ) -> impl Iterator<Item = EntryRange> {
        holes
            .flat_map(|hole| self.unreadable.yet_to_come(hole))
            .flat_map(|hole| self.gathered.lacking_in(hole))
    }

    /// The entries of `range` that are in the chain, and are [yet to come](Self::yet_to_come).
    pub(crate) fn holes_in(&self, range: &EntryRange) -> Vec<EntryRange> {
        let known = self.chain.overlap(range).filter(|_| self.anchored && !self.is_complete());
        self.yet_to_come(known.into_iter().flat_map(|known| self.holes.lacking.within(known))).collect()
    }

    /// Whether an entry that is [yet to come](Self::yet_to_come) begins or ends at `edge`, beside one that is not.
    pub(crate) fn expects_entry_at(&self, edge: Offset) -> bool {
        let is_awaited = |offset: Offset| {
            let hole = self.holes().at(offset);
            hole.filter(|_| self.gathered.at(offset).is_none() && !self.unreadable.has_in_hand(offset))
        };
        is_awaited(edge) != edge.checked_sub(1).and_then(is_awaited)
    }

    /// The entries after `entry` that are not held, apart from the gaps. The chain must contain it.
    pub(crate) fn lacking_after(&self, entry: EntryId) -> impl Iterator<Item = EntryRange> {
        assert!(self.chain.contains(entry), "{entry:?} is not in {:?}", self.chain);
        self.holes.lacking.touching(entry.end..Offset::MAX).filter_map(move |hole| hole.starting_at(entry))
    }

    /// Takes out the unreadable blocks in which nothing after `base` is yet to come, and the entries that only they barred.
    pub(crate) fn release_blocks(&mut self, base: EntryId) -> (Vec<Range<Offset>>, Vec<Batch>) {
        self.unreadable.release(&self.holes.lacking, base)
    }

    /// The holes in `span` are damage from now on.
    pub(crate) fn demand(&mut self, span: Range<Offset>) {
        self.skipped.spans.remove(span.clone());
        for hole in self.holes.owed.touching(span.clone()) {
            self.holes.lost.insert(hole.after.end.max(span.start)..hole.last.end.min(span.end));
        }
    }

    /// After any change to the chain, the trim point or the gaps.
    pub(super) fn find_holes(&mut self) {
        self.holes = Holes::default();
        let lacking = Vec::from_iter(self.holdings.lacking(&self.chain));
        self.add_holes(lacking);
    }

    /// After the entries of `range` have come or gone.
    pub(super) fn review_holes_in(&mut self, range: &EntryRange) {
        let Some(range) = self.chain.overlap(range) else { return };
        self.holes.lacking.remove(&range);
        self.holes.owed.remove(&range);
        self.holes.lost.remove(range.span());
        self.add_holes(self.holdings.lacking_in(range).collect());
    }

    fn add_holes(&mut self, unheld: Vec<EntryRange>) {
        let owed_after = self.owed_after();
        for hole in unheld.into_iter().flat_map(|range| self.gaps.lacking_in(range)) {
            self.holes.lacking.insert(hole);
            if let Some(owed) = hole.starting_at(owed_after) {
                self.holes.owed.insert(owed);
                self.holes.lost.insert(owed.span());
                self.skipped.spans.within(owed.span()).for_each(|span| self.holes.lost.remove(span));
            }
        }
    }
}

#[cfg(test)]
mod tests;
