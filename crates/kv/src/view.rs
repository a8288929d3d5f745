//! Keys as they were at an old revision: a snapshot of the present, with the changes since then undone.

use crate::api::{Keys, Revision};
use crate::record::Record;
use crate::store::Store;
use crate::tree::Tree;
use std::sync::{Arc, Weak};

/// A slot in a leaf that is half full.
const TREE_BYTES_PER_KEY: u64 = 48;

/// A range of keys as it was at one revision. It never goes out of date, and a clone costs O(1).
#[derive(Clone)]
pub struct HistoricalView {
    pub(crate) revision: Revision,
    pub(crate) keys: Keys,
    /// Right only within `keys`, and holds little else.
    pub(crate) tree: Tree<Record>,
    /// A *listing* is right only about which keys existed. It is for a range that has changed too much to keep its old
    /// versions: it gives a read its count, and tells the few keys of which that needs a real view. A record in it that is
    /// newer than `revision` stands for an old version, to which the way backwards leads from that record's entry.
    pub(crate) is_listing: bool,
    /// See [`HistoricalView::as_last_resort`].
    pub(crate) is_last_resort: bool,
    /// Shared by the clones, so that they can be counted.
    pub(crate) own_bytes: Arc<u64>,
}

impl HistoricalView {
    /// Whether a read of `keys` at `revision` can be answered from this view.
    pub fn covers(&self, keys: &Keys, revision: Revision) -> bool {
        !self.is_listing && self.revision == revision && self.keys.covers(keys)
    }

    /// Whether it is a listing of all of `keys` at `revision`.
    pub fn lists(&self, keys: &Keys, revision: Revision) -> bool {
        self.is_listing && self.revision == revision && self.keys.covers(keys)
    }

    /// For a command that has this listing, and has insisted on a view that is too large. Given this, it asks only for its
    /// pages. `None` if it `holds` one already.
    pub fn as_last_resort(&self, holds: &[HistoricalView]) -> Option<HistoricalView> {
        (!HistoricalView::has_last_resort(holds, self.revision))
            .then(|| HistoricalView { is_last_resort: true, ..self.clone() })
    }

    pub(crate) fn has_last_resort(views: &[HistoricalView], revision: Revision) -> bool {
        views.iter().any(|view| view.is_last_resort && view.revision == revision)
    }

    /// The memory of the old versions that were read from the log for it.
    pub fn own_bytes(&self) -> u64 {
        *self.own_bytes
    }

    /// The same, for as long as any clone of it exists.
    pub fn own_bytes_while_alive(&self) -> Weak<u64> {
        Arc::downgrade(&self.own_bytes)
    }

    /// Whether a clone of it exists.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.own_bytes) > 1
    }

    /// The most that its tree takes, apart from the records.
    pub fn tree_bytes(&self) -> u64 {
        TREE_BYTES_PER_KEY * self.tree.len() as u64
    }

    /// The most that it can keep alive. It shares with the store whatever has not changed. This looks at each key.
    pub fn bytes(&self) -> u64 {
        self.tree.iter().map(Record::bytes).sum()
    }
}

/// A [`HistoricalView`] in the making, for a [`Search`](crate::Search) or [`Recent`](crate::Recent) to finish. Of a
/// key's changes after the old revision, the first tells what the key was, and the rest do not matter.
pub struct Rewind {
    pub(crate) view: HistoricalView,
    undone: Tree<Arc<[u8]>>,
}

impl Rewind {
    /// Starts from `store`, to find `keys` as they were at `revision`.
    pub fn new(store: &Store, keys: &Keys, revision: Revision) -> Rewind {
        Rewind::from_tree(&store.keys, keys, revision)
    }

    pub(crate) fn from_tree(tree: &Tree<Record>, keys: &Keys, revision: Revision) -> Rewind {
        let tree = tree.excerpt(keys.ranks(tree));
        let (keys, own_bytes) = (keys.detached(), Arc::default());
        let view =
            HistoricalView { revision, keys, tree, is_listing: false, is_last_resort: false, own_bytes };
        Rewind { view, undone: Tree::default() }
    }

    /// Has a [`Search`](crate::Search) find only which keys existed.
    pub fn into_listing(mut self) -> Rewind {
        self.view.is_listing = true;
        self
    }

    /// Whether the old versions would take more than `bytes`, if each is as large as the one that replaced it. This may look at each key.
    pub fn seems_larger_than(&self, bytes: u64) -> bool {
        let HistoricalView { revision, keys, tree, .. } = &self.view;
        let replaced = |record: &&Record| (record.header().created..record.revision()).contains(revision);
        let mut sizes = keys.select(tree).filter(replaced).map(Record::memory_bytes);
        sizes.try_fold(bytes, u64::checked_sub).is_none()
    }

    /// Whether a change to `key` matters: the key is in the range, and no earlier change to it has been undone.
    pub(crate) fn wants(&self, key: &[u8]) -> bool {
        self.view.keys.contains(key) && self.undone.get(key).is_none()
    }

    /// Sets a key that it `wants` back to `previous`. May be called again for the same key, if `previous` was
    /// not at hand the first time.
    pub(crate) fn undo(&mut self, key: &[u8], previous: Option<Record>) {
        self.undone.insert(key.into());
        match previous {
            Some(previous) => self.view.tree.insert(previous),
            None => self.view.tree.remove(key),
        };
    }

    /// Whether no later change can matter.
    pub(crate) fn is_done(&self) -> bool {
        self.view.keys.is_single() && self.undone.len() == 1
    }

    /// The view, once every change has been shown.
    pub(crate) fn finish(self) -> HistoricalView {
        self.view
    }
}
