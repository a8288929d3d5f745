//! The newest changes, kept in memory so that a watch or a read from a moment ago needs no disk.

use crate::api::{Keys, Revision};
use crate::record::{Change, Record};
use crate::store::Store;
use crate::view::{HistoricalView, Rewind};
use std::collections::VecDeque;

/// The last few changes that were applied to a store.
pub struct Recent {
    /// Every change above `floor`, in order.
    changes: VecDeque<Change>,
    pub(crate) floor: Revision,
    bytes: u64,
}

impl Recent {
    /// For the changes that follow `revision`.
    pub fn new(revision: Revision) -> Recent {
        Recent { changes: VecDeque::new(), floor: revision, bytes: 0 }
    }

    /// Adds the next change.
    pub fn push(&mut self, change: Change) {
        self.bytes += change.bytes();
        self.changes.push_back(change);
    }

    /// Adds the changes that follow these. It takes time only for those that were here before.
    pub fn append(&mut self, mut later: Recent) {
        self.changes.drain(..).rev().for_each(|change| later.changes.push_front(change));
        (self.changes, self.bytes) = (later.changes, self.bytes + later.bytes);
    }

    /// The size of the changes.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// How many changes a [`Recent::rewind`] to `revision` would go through.
    pub fn count_after(&self, revision: Revision) -> usize {
        self.changes.len() - self.count_while(|change| change.record.revision() <= revision)
    }

    /// Live watchers want only the last few changes, and each step of a search through all would miss the cache.
    fn count_while(&self, is_older: impl Fn(&Change) -> bool) -> usize {
        // All before `low` are older, and none from `high` on. Steps from the end double until one has gone too far.
        let (mut low, mut high, mut step) = (0usize, self.changes.len(), 1usize);
        while low < high {
            let at = high.saturating_sub(step).max(low.midpoint(high));
            if is_older(&self.changes[at]) {
                low = at + 1
            } else {
                high = at
            }
            step = step.saturating_mul(2);
        }
        low
    }

    /// Forgets the oldest revisions until `bytes` are left. This is not part of `push`, so that watchers can be
    /// shown each change before it goes.
    pub fn shrink_to(&mut self, bytes: u64) {
        // Old records have left the processor's cache. Touching them first, in a short loop that does not depend on what it
        // loads, lets it wait for many at once. It cannot do that between two drops.
        let (mut count, mut touched) = (0, 0);
        for change @ Change { record, previous } in &self.changes {
            if self.bytes <= bytes {
                break;
            }
            self.bytes -= change.bytes();
            touched ^= record.touch_counts() ^ previous.as_ref().map_or(0, Record::touch_counts);
            count += 1;
        }
        std::hint::black_box(touched);
        if let Some(last) = self.changes.range(..count).next_back() {
            self.floor = last.record.revision();
        }
        for change in self.changes.range(count..).take_while(|change| change.record.revision() == self.floor)
        {
            self.bytes -= change.bytes();
            count += 1;
        }
        self.changes.drain(..count);
        if self.changes.capacity() > 4 * self.changes.len().max(1024) {
            self.changes.shrink_to(2 * self.changes.len());
        }
    }

    pub(crate) fn holds_from(&self, first: Revision) -> bool {
        first > self.floor
    }

    /// The changes of revision `first` and later, if they are all here.
    pub(crate) fn from(&self, first: Revision) -> Option<impl Iterator<Item = &Change> + Clone> {
        let start = self.count_while(|change| change.record.revision() < first);
        self.holds_from(first).then(|| self.changes.range(start..))
    }

    /// The keys at `revision`, if every change since then is here, with what it replaced. `store` must be the state after
    /// the last change pushed.
    pub fn rewind(&self, store: &Store, keys: &Keys, revision: Revision) -> Option<HistoricalView> {
        let changes = self.from(Revision(revision.0 + 1))?;
        let mut rewind = Rewind::new(store, keys, revision);
        for change in changes {
            if rewind.wants(change.record.key()) {
                if change.lacks_previous() {
                    return None;
                }
                rewind.undo(change.record.key(), change.previous.clone());
            }
        }
        Some(rewind.finish())
    }
}

#[cfg(test)]
fn change_at(revision: i64) -> Change {
    let header = crate::record::Header { modified: Revision(revision), ..Default::default() };
    Change { record: Record::new(header, b"key", &[]), previous: None }
}

#[test]
fn a_revision_is_forgotten_as_a_whole() {
    let mut recent = Recent::new(Revision(1));
    [2, 2, 2, 3].into_iter().for_each(|revision| recent.push(change_at(revision)));
    let each = recent.bytes() / 4;
    recent.shrink_to(3 * each);
    assert_eq!((recent.bytes(), recent.changes.len(), recent.floor), (each, 1, Revision(2)));
}

#[test]
fn the_search_from_the_end_finds_every_place() {
    let mut recent = Recent::new(Revision(0));
    for last in 1..100 {
        recent.push(change_at(last));
        assert!((0..=last).all(|revision| recent.count_after(Revision(revision)) as i64 == last - revision));
    }
}

#[test]
fn appended_changes_follow_those_that_were_there() {
    let (mut recent, mut later) = (Recent::new(Revision(1)), Recent::new(Revision(3)));
    [2, 3].into_iter().for_each(|revision| recent.push(change_at(revision)));
    later.push(change_at(4));
    recent.append(later);
    let revisions = recent.from(Revision(2)).unwrap().map(|change| change.record.revision().0);
    assert_eq!(Vec::from_iter(revisions), [2, 3, 4]);
}
