//! What the clients of one cluster know of its keys, against which every answer is checked.
//!
//! A full linearizability check cannot keep up with a benchmark. etcd's revisions allow a cheap one: each answer
//! names the revision that it shows, and a value ends with a digest of its key and its random bytes.

use super::Values;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const PREFIX: &[u8] = b"/bench/k/";
const DIGITS: usize = 9;
const WORD: usize = 8;
/// Versions kept for a key that always has calls under way. Answers older than these are only partly checked.
const VERSIONS_KEPT: usize = 64;
const EXAMPLES_KEPT: usize = 10;

/// How many keys there are, and how long their values are on average.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Shape {
    pub keys: u32,
    pub value_bytes: usize,
}

pub struct Keys {
    pub shape: Shape,
    values: Values,
    keys: Vec<Mutex<Key>>,
    /// The highest revision that any answer has shown.
    revision: AtomicI64,
    /// The highest term in which a write has been acknowledged.
    term: AtomicU64,
    epoch: Instant,
    wrong_answers: AtomicU64,
    examples: Mutex<Vec<String>>,
}

#[derive(Default)]
struct Key {
    /// Oldest first. The last one is the newest that any answer has shown.
    versions: Vec<Version>,
    /// The digests of values that were sent, and neither acknowledged nor refused.
    in_doubt: Vec<u64>,
    calls: u32,
    acknowledged: u32,
}

#[derive(Clone, Copy, Debug)]
struct Version {
    revision: i64,
    digest: u64,
    /// The revision that this version's guard named, or its own revision if no guard is known.
    replaced: i64,
}

/// What was known when a call was sent. Its answer may show nothing older.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct KnownRevisions {
    pub store: i64,
    pub key: i64,
}

pub(super) struct Write {
    pub key: u32,
    pub value: Bytes,
    pub known: KnownRevisions,
    /// When it was sent, no write had been acknowledged in a later term.
    pub term: u64,
    digest: u64,
}

pub(super) enum Outcome {
    Acknowledged { revision: i64, guarded: bool },
    DidNotHappen,
    InDoubt,
}

impl Key {
    fn revision(&self) -> i64 {
        self.versions.last().map_or(0, |version| version.revision)
    }

    fn learn(&mut self, new: Version) -> Result<(), String> {
        for old in &self.versions {
            let skips = |a: &Version, b: &Version| a.replaced < b.revision && b.revision < a.revision;
            if (old.revision == new.revision) != (old.digest == new.digest) {
                return Err(format!("{old:?} and {new:?} disagree"));
            } else if skips(&new, old) || skips(old, &new) {
                return Err(format!("a guard held although another write came between: {old:?}, {new:?}"));
            }
        }
        match self.versions.binary_search_by_key(&new.revision, |version| version.revision) {
            Ok(at) => self.versions[at].replaced = self.versions[at].replaced.min(new.replaced),
            Err(at) => self.versions.insert(at, new),
        }
        let keep = if self.calls == 0 { 1 } else { VERSIONS_KEPT };
        self.versions.drain(..self.versions.len().saturating_sub(keep));
        Ok(())
    }
}

impl Keys {
    pub fn new(shape: Shape) -> Keys {
        Keys {
            shape,
            values: Values::Random,
            keys: (0..shape.keys).map(|_| Mutex::default()).collect(),
            revision: AtomicI64::new(0),
            term: AtomicU64::new(0),
            epoch: Instant::now(),
            wrong_answers: AtomicU64::new(0),
            examples: Mutex::default(),
        }
    }

    pub fn with_values(self, values: Values) -> Keys {
        Keys { values, ..self }
    }

    pub fn wrong_answers(&self) -> u64 {
        self.wrong_answers.load(Relaxed)
    }

    /// The first few wrong answers, in words.
    pub fn examples(&self) -> Vec<String> {
        self.examples.lock().clone()
    }

    pub(super) fn wrong(&self, what: String) {
        if self.wrong_answers.fetch_add(1, Relaxed) < EXAMPLES_KEPT as u64 {
            self.examples.lock().push(what);
        }
    }

    pub(crate) fn name(key: u32) -> Bytes {
        let (mut digits, mut rest) = ([0; DIGITS], key);
        for digit in digits.iter_mut().rev() {
            (*digit, rest) = (b'0' + (rest % 10) as u8, rest / 10);
        }
        [PREFIX, &digits].concat().into()
    }

    pub(super) fn number(&self, name: &[u8]) -> Option<u32> {
        let digits = name.strip_prefix(PREFIX).filter(|digits| digits.len() == DIGITS)?;
        str::from_utf8(digits).ok()?.parse().ok().filter(|&key| key < self.shape.keys)
    }

    pub(super) fn revision(&self) -> i64 {
        self.revision.load(SeqCst)
    }

    /// The newest revision of `key` that an answer has shown, and how many writes to it were acknowledged.
    pub(super) fn known(&self, key: u32) -> (i64, u32) {
        let key = self.keys[key as usize].lock();
        (key.revision(), key.acknowledged)
    }

    /// Checks the revision in an answer's header against the least that it may be.
    pub(super) fn check_revision(&self, revision: i64, least: i64) {
        if revision < least {
            self.wrong(format!("an answer is at revision {revision}, but had to be at {least} or later"));
        }
        self.revision.fetch_max(revision, SeqCst);
    }

    /// A fresh value is the time of its making, random bytes, and the digest of both.
    pub(super) fn begin_write(&self, key: u32, random: &mut fastrand::Rng) -> Write {
        let mut value = vec![0; self.shape.draw_value_bytes(random).max(3 * WORD)];
        let (body, tail) = value.split_last_chunk_mut::<WORD>().expect("three words at least");
        self.values.fill(body, random);
        body[..WORD].copy_from_slice(&(self.epoch.elapsed().as_nanos() as u64).to_le_bytes());
        let digest = xxh3_64_with_seed(body, key.into());
        *tail = digest.to_le_bytes();

        let mut state = self.keys[key as usize].lock();
        state.calls += 1;
        state.in_doubt.push(digest);
        Write {
            key,
            value: value.into(),
            known: KnownRevisions { store: self.revision(), key: state.revision() },
            term: self.term.load(Relaxed),
            digest,
        }
    }

    pub(super) fn note_term_of_write(&self, term: u64) {
        // Nearly always it is known, and the threads then share its cache line.
        if term > self.term.load(Relaxed) {
            self.term.fetch_max(term, Relaxed);
        }
    }

    pub(super) fn end_write(&self, write: &Write, outcome: Outcome) {
        let mut state = self.keys[write.key as usize].lock();
        state.calls -= 1;
        if !matches!(outcome, Outcome::InDoubt) {
            let at = state.in_doubt.iter().rposition(|&digest| digest == write.digest);
            state.in_doubt.remove(at.expect("a write ends once"));
        }
        let checked = match outcome {
            Outcome::Acknowledged { revision, guarded } => {
                state.acknowledged += 1;
                self.check_revision(revision, write.known.store.max(write.known.key) + 1);
                let replaced = if guarded { write.known.key } else { revision };
                state.learn(Version { revision, digest: write.digest, replaced })
            }
            Outcome::DidNotHappen if state.versions.iter().any(|seen| seen.digest == write.digest) => {
                Err("a write was refused, but its value has been seen".into())
            }
            _ => Ok(()),
        };
        checked.unwrap_or_else(|why| self.wrong(format!("key {}: {why}", write.key)));
    }

    /// Checks a version that a read or a watch showed. It must be at revision `least` or later.
    pub(super) fn check_version(&self, key: u32, revision: i64, value: &[u8], least: i64) -> bool {
        let mut state = self.keys[key as usize].lock();
        let checked =
            match value.split_last_chunk::<WORD>().map(|(body, tail)| (body, u64::from_le_bytes(*tail))) {
                _ if revision < least => Err(format!("it had reached revision {least} before")),
                Some((body, digest)) if digest == xxh3_64_with_seed(body, key.into()) => {
                    if revision > state.revision() && !state.in_doubt.contains(&digest) {
                        Err("no write that could have made this version was sent".into())
                    } else {
                        state.learn(Version { revision, digest, replaced: revision })
                    }
                }
                _ => Err("the value is not one that was written to this key".into()),
            };
        checked.map_err(|why| self.wrong(format!("key {key} at revision {revision}: {why}"))).is_ok()
    }

    /// How long ago a checked value was made.
    pub(super) fn age(&self, value: &[u8]) -> Duration {
        let made = value.first_chunk().map_or(0, |word| u64::from_le_bytes(*word));
        self.epoch.elapsed().saturating_sub(Duration::from_nanos(made))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Key 0 was written at revision 2.
    fn written() -> (Keys, Write, fastrand::Rng) {
        let (keys, mut random) = (Keys::new(Shape { keys: 2, value_bytes: 100 }), fastrand::Rng::new());
        let first = keys.begin_write(0, &mut random);
        keys.end_write(&first, Outcome::Acknowledged { revision: 2, guarded: false });
        (keys, first, random)
    }

    #[test]
    fn a_write_in_doubt_may_appear_or_not() {
        let (keys, first, mut random) = written();
        let second = keys.begin_write(0, &mut random);
        keys.end_write(&second, Outcome::InDoubt);
        assert!(keys.check_version(0, 2, &first.value, keys.known(0).0));
        assert!(keys.check_version(0, 3, &second.value, keys.known(0).0));
        assert!(!keys.check_version(0, 2, &first.value, keys.known(0).0), "once seen, it stays");
    }

    #[test]
    fn a_refused_write_may_not_appear() {
        let (keys, _, mut random) = written();
        let second = keys.begin_write(0, &mut random);
        keys.end_write(&second, Outcome::DidNotHappen);
        assert!(!keys.check_version(0, 3, &second.value, 0));
    }

    #[test]
    fn an_altered_or_misplaced_value_is_wrong() {
        let (keys, first, _) = written();
        let mut altered = first.value.to_vec();
        altered[10] ^= 1;
        assert!(!keys.check_version(0, 2, &altered, 0));
        assert!(!keys.check_version(1, 2, &first.value, 0));
        assert!(!keys.check_version(0, 3, &first.value, 0));
    }

    #[test]
    fn two_guards_on_one_revision_cannot_both_hold() {
        let (keys, _, mut random) = written();
        let (one, other) = (keys.begin_write(0, &mut random), keys.begin_write(0, &mut random));
        keys.end_write(&one, Outcome::Acknowledged { revision: 4, guarded: true });
        assert_eq!(keys.wrong_answers(), 0);
        keys.end_write(&other, Outcome::Acknowledged { revision: 3, guarded: true });
        assert_eq!(keys.wrong_answers(), 1);
    }

    #[test]
    fn a_revision_is_never_given_twice() {
        let (keys, _, mut random) = written();
        let write = keys.begin_write(1, &mut random);
        keys.end_write(&write, Outcome::Acknowledged { revision: 2, guarded: false });
        assert_eq!(keys.wrong_answers(), 1);
    }
}
