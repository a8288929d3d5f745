//! Keys as they were at an old revision: a snapshot of the present, with the changes since then undone.

use crate::api::{Keys, Revision};
use crate::record::Record;
use crate::store::Store;
use crate::tree::Tree;
use std::sync::Arc;

/// A range of keys as it was at one revision. It never goes out of date, and a clone costs O(1).
#[derive(Clone)]
pub struct HistoricalView {
    pub(crate) revision: Revision,
    keys: Keys,
    /// Right only within `keys`.
    pub(crate) tree: Tree<Record>,
}

impl HistoricalView {
    /// Whether a read of `keys` at `revision` can be answered from this view.
    pub fn covers(&self, keys: &Keys, revision: Revision) -> bool {
        self.revision == revision && self.keys.covers(keys)
    }
}

/// Makes a [`HistoricalView`]. Show it every change after the old revision, oldest first: a key's first change tells
/// what the key was, and the rest do not matter.
pub struct Rewind {
    view: HistoricalView,
    undone: Tree<Arc<[u8]>>,
}

impl Rewind {
    /// Starts from `store`, to find `keys` as they were at `revision`.
    pub fn new(store: &Store, keys: &Keys, revision: Revision) -> Rewind {
        Rewind {
            view: HistoricalView { revision, keys: keys.detached(), tree: store.keys.clone() },
            undone: Tree::default(),
        }
    }

    /// Whether a change to `key` matters: the key is in the range, and no earlier change to it has been undone.
    pub fn wants(&self, key: &[u8]) -> bool {
        self.view.keys.contains(key) && self.undone.get(key).is_none()
    }

    /// Sets a key that it `wants` back to `previous`. May be called again for the same key, if `previous` was
    /// not at hand the first time.
    pub fn undo(&mut self, key: &[u8], previous: Option<Record>) {
        self.undone.insert(key.into());
        match previous {
            Some(previous) => self.view.tree.insert(previous),
            None => self.view.tree.remove(key),
        };
    }

    /// Whether no later change can matter.
    pub fn is_done(&self) -> bool {
        self.view.keys.is_single() && self.undone.len() == 1
    }

    /// The view, once every change has been shown.
    pub fn finish(self) -> HistoricalView {
        self.view
    }
}
