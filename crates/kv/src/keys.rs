//! What etcd's pair of `key` and `range_end` stands for.

use crate::api::Keys;
use crate::record::Record;
use crate::tree::Tree;
use bytes::Bytes;
use std::ops::Range;

impl Keys {
    /// Every key.
    pub fn all() -> Keys {
        Keys { key: Bytes::new(), end: Bytes::from_static(&[0]) }
    }

    /// Whether it names one key, and no range.
    pub fn is_single(&self) -> bool {
        self.end.is_empty()
    }

    pub(crate) fn is_open_ended(&self) -> bool {
        self.end[..] == [0]
    }

    pub(crate) fn contains(&self, key: &[u8]) -> bool {
        if self.is_single() {
            key == self.key
        } else {
            key >= self.key && (self.is_open_ended() || key < self.end)
        }
    }

    /// Whether all of `other` lies within these keys. May say no for a range that happens to hold one key or
    /// none.
    pub fn covers(&self, other: &Keys) -> bool {
        if other.is_single() {
            return self.contains(&other.key);
        }
        let reaches = self.is_open_ended() || !other.is_open_ended() && other.end <= self.end;
        self.key <= other.key && reaches
    }

    /// A copy to keep for long. The original shares, and would keep alive, the buffer of the request that
    /// brought it.
    pub fn detached(&self) -> Keys {
        Keys { key: Bytes::copy_from_slice(&self.key), end: Bytes::copy_from_slice(&self.end) }
    }

    pub(crate) fn ranks(&self, tree: &Tree<Record>) -> Range<usize> {
        let start = tree.rank(&self.key);
        let end = if self.is_single() {
            start + usize::from(tree.get(&self.key).is_some())
        } else if self.is_open_ended() {
            tree.len()
        } else {
            tree.rank(&self.end).max(start)
        };
        start..end
    }

    /// The records of these keys, in order. One key, the usual case, takes a single descent.
    pub(crate) fn select<'a>(&self, tree: &'a Tree<Record>) -> impl Iterator<Item = &'a Record> + use<'a> {
        let (one, many) =
            if self.is_single() { (tree.get(&self.key), 0..0) } else { (None, self.ranks(tree)) };
        one.into_iter().chain(tree.slice(many))
    }
}
