//! Finds the watchers of a key without asking each of them.
//!
//! A range is filed under a prefix that all its keys share. Most ranges *are* prefixes, and in practice those
//! have few different lengths, so a key costs one look-up for each length in use. No budget counts those,
//! so a prefix is cut at [`LONGEST_PREFIX`]. The watchers that then share one are candidates, which are counted.

use crate::api::Keys;
use bytes::Bytes;
use std::collections::BTreeMap;

const LONGEST_PREFIX: usize = 64;

#[derive(Default)]
pub(super) struct Index {
    singles: Bucket,
    /// By the length of the prefix.
    ranges: BTreeMap<usize, Bucket>,
}

type Bucket = BTreeMap<Bytes, BTreeMap<u64, Keys>>;

impl Index {
    pub fn is_empty(&self) -> bool {
        self.singles.is_empty() && self.ranges.is_empty()
    }

    pub fn insert(&mut self, keys: &Keys, watcher: u64) {
        let prefix = prefix(keys);
        // A slice would keep all of this watcher's key alive for as long as any other shares the prefix.
        let prefix = if keys.is_single() { prefix } else { Bytes::copy_from_slice(&prefix) };
        let bucket =
            if keys.is_single() { &mut self.singles } else { self.ranges.entry(prefix.len()).or_default() };
        bucket.entry(prefix).or_default().insert(watcher, keys.clone());
    }

    pub fn remove(&mut self, keys: &Keys, watcher: u64) {
        let prefix = prefix(keys);
        let bucket =
            if keys.is_single() { &mut self.singles } else { self.ranges.entry(prefix.len()).or_default() };
        if let Some(watchers) = bucket.get_mut(&prefix) {
            watchers.remove(&watcher);
            if watchers.is_empty() {
                bucket.remove(&prefix);
            }
        }
        if bucket.is_empty() && !keys.is_single() {
            self.ranges.remove(&prefix.len());
        }
    }

    pub fn watches(&self, key: &[u8]) -> bool {
        self.near(key).any(|(_, keys)| keys.contains(key))
    }

    /// All the watchers of `key`, and those whose ranges only share a prefix with it.
    pub fn candidates(&self, key: &[u8]) -> impl Iterator<Item = u64> {
        self.near(key).map(|(&watcher, _)| watcher)
    }

    fn near(&self, key: &[u8]) -> impl Iterator<Item = (&u64, &Keys)> {
        let ranges = self.ranges.range(..=key.len()).filter_map(|(&len, bucket)| bucket.get(&key[..len]));
        self.singles.get(key).into_iter().chain(ranges).flatten()
    }
}

/// For how many of the `sorted` keys a watcher of `keys` is a candidate.
pub(super) fn count_candidacies(keys: &Keys, sorted: &[&[u8]]) -> usize {
    let prefix = prefix(keys);
    let rest = &sorted[sorted.partition_point(|&key| key < &prefix[..])..];
    rest.partition_point(|&key| if keys.is_single() { key == prefix } else { key.starts_with(&prefix) })
}

fn prefix(keys: &Keys) -> Bytes {
    let Keys { key, end } = keys;
    if keys.is_single() {
        return key.clone();
    }
    if keys.is_open_ended() {
        return Bytes::new();
    }
    let shared = key.iter().zip(end).take(LONGEST_PREFIX).take_while(|(a, b)| a == b).count();
    // The keys from "ab…" up to "ac" all begin with "ab".
    let one_more = end.len() == shared + 1
        && key.get(shared).is_some_and(|&byte| end[shared].checked_sub(1) == Some(byte));
    key.slice(..LONGEST_PREFIX.min(shared + usize::from(one_more)))
}

#[test]
fn prefixes_of_many_lengths_cost_a_key_few_look_ups() {
    let mut index = Index::default();
    for length in 1..1000 {
        let [key, end] = ["b", "c"].map(|last| ("a".repeat(length) + last).into());
        index.insert(&Keys { key, end }, length as u64);
    }
    assert!(index.ranges.len() <= LONGEST_PREFIX);
    let is_watched = |last| index.watches(("a".repeat(500) + last).as_bytes());
    assert_eq!(["a", "b", "bb", "c"].map(is_watched), [false, true, true, false]);
}

#[test]
fn a_shared_prefix_does_not_keep_the_key_of_a_watcher_that_has_ended() {
    let mut index = Index::default();
    let [long, short] = [vec![b'a'; 1000], vec![b'a']].map(|key| Keys { key: key.into(), end: "b".into() });
    index.insert(&long, 1);
    index.insert(&short, 2);
    index.remove(&long, 1);
    assert!(long.key.is_unique() && index.watches(b"a"));
}
