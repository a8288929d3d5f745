//! The newest changes, kept in memory so that a watch or a read from a moment ago needs no disk.

use crate::api::{Keys, Revision};
use crate::record::Change;
use crate::store::Store;
use crate::view::{HistoricalView, Rewind};
use std::collections::VecDeque;

/// How many changes are looked at from the end, before a search bisects them all.
const NEWEST: usize = 64;

/// The last few changes that were applied to a store.
pub struct Recent {
    /// Every change above `floor`, in order.
    changes: VecDeque<Change>,
    floor: Revision,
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
        match self.changes.iter().rev().take(NEWEST).position(&is_older) {
            Some(newer) => self.changes.len() - newer,
            None => self.changes.partition_point(is_older),
        }
    }

    /// Forgets the oldest revisions until `bytes` are left. This is not part of `push`, so that watchers can be
    /// shown each change before it goes.
    pub fn shrink_to(&mut self, bytes: u64) {
        // Old records have left the processor's cache. Counting them first lets it wait for many at once, which it
        // cannot do between two drops.
        let mut count = 0;
        for change in &self.changes {
            if self.bytes <= bytes && change.record.revision() != self.floor {
                break;
            }
            self.bytes -= change.bytes();
            self.floor = change.record.revision();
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
        let mut rewind = Rewind::new(store, keys, revision);
        for change in self.from(Revision(revision.0 + 1))? {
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
