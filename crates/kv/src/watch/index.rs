//! Finds the watchers of a key without asking each of them.
//!
//! Single keys are in a map, and ranges in an interval tree. So the work for a key follows the number of its own watchers,
//! and the logarithm of all the others, however alike their ranges are.

use super::intervals::Intervals;
use crate::api::Keys;
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Index {
    singles: BTreeMap<Bytes, BTreeSet<u64>>,
    ranges: Intervals,
}

impl Index {
    pub fn is_empty(&self) -> bool {
        self.singles.is_empty() && self.ranges.is_empty()
    }

    pub fn insert(&mut self, keys: &Keys, watcher: u64) {
        if keys.is_single() {
            self.singles.entry(keys.key.clone()).or_default().insert(watcher);
        } else {
            self.ranges.insert(keys, watcher);
        }
    }

    pub fn remove(&mut self, keys: &Keys, watcher: u64) {
        if !keys.is_single() {
            self.ranges.remove(keys, watcher);
        } else if self.singles.get_mut(&keys.key).is_some_and(|all| all.remove(&watcher) && all.is_empty()) {
            self.singles.remove(&keys.key);
        }
    }

    pub fn watches(&self, key: &[u8]) -> bool {
        self.watchers_of(key).next().is_some()
    }

    pub fn watchers_of(&self, key: &[u8]) -> impl Iterator<Item = u64> {
        self.singles.get(key).into_iter().chain(self.ranges.around(key)).flatten().copied()
    }
}

/// How many of the `sorted` keys are among `keys`.
pub(super) fn count_among(keys: &Keys, sorted: &[&[u8]]) -> usize {
    sorted[sorted.partition_point(|&key| key < &keys.key[..])..].partition_point(|&key| keys.contains(key))
}

#[test]
fn the_key_of_a_watcher_that_has_ended_is_not_kept() {
    let mut index = Index::default();
    let [long, short] = [vec![b'a'; 1000], vec![b'a']].map(|key| Keys { key: key.into(), end: "b".into() });
    index.insert(&long, 1);
    index.insert(&short, 2);
    index.remove(&long, 1);
    assert!(long.key.is_unique() && index.watches(b"a"));
}
