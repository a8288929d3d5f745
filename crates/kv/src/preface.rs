//! Keeps the entry of a huge deletion small.
//!
//! A revision is one entry, and history needs the name of each key that it deleted, and the version that the key had. For
//! millions of keys that would be far more than a batch. So the leader first writes that list in *parts,* between other
//! writes. Together they are the deletion's *preface,* which changes nothing. Then it executes the command again, and
//! writes an *abridged* entry, which points at the preface wherever that is still true.
//!
//! To apply an abridged entry needs no part: it gives the ranks of the keys in the store. Only history needs them. They lie
//! in the entry's own trim unit, so they are kept as long as it is.

use crate::codec::Malformed;
use crate::effects::{Action, Effects, Omission, Place, PrevVersion};
use crate::execute::ExecContext;
use crate::record::{LogOffset, Record};
use crate::store::Store;
use bytes::Bytes;
use std::collections::BTreeMap;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// What a deletion takes in an entry, apart from its key and any copy.
const BYTES_PER_DELETION: u64 = 8;

/// The preface of one command, as its leader knows it.
#[derive(Default)]
pub struct Preface {
    /// The version that each change would replace, and how the log tells of it. The records are the store's own.
    versions: Vec<(Record, PrevVersion)>,
    /// What each [`Preface::extend`] added to those, in the order of keys.
    rounds: Vec<Range<usize>>,
    /// The first version of each part, and where that part lies.
    parts: Vec<(usize, LogOffset)>,
    written: usize,
}

impl Preface {
    /// How often it has been extended. From the first time on, no trim unit may begin.
    pub fn rounds(&self) -> usize {
        self.rounds.len()
    }

    /// Whether all its parts have been made.
    pub fn is_written(&self) -> bool {
        self.written == self.versions.len()
    }

    /// Adds what `effects` still write out. They came of executing a command on `before`.
    pub fn extend(&mut self, effects: &Effects, before: &Store) {
        let first = self.versions.len();
        let replaced = |(record, prev): &(Record, PrevVersion)| {
            Some((before.keys.get(record.key())?.clone(), prev.clone()))
        };
        self.versions
            .extend(effects.changes.iter().skip(1).filter(|it| bulk_of(it) > 0).filter_map(replaced));
        self.versions[first..].sort_by(|(a, _), (b, _)| a.key().cmp(b.key()));
        self.rounds.push(first..self.versions.len());
    }

    /// The entry of the next part, which has about so many `bytes`.
    pub fn next_part(&mut self, store: &mut Store, bytes: usize, context: ExecContext) -> Option<Effects> {
        let (first, mut list, mut last_key) = (self.written, Vec::new(), &[][..]);
        for (old, prev) in &self.versions[first..] {
            Effects::encode_deletion(old.key(), std::mem::replace(&mut last_key, old.key()), prev, &mut list);
            self.written += 1;
            if list.len() >= bytes {
                break;
            }
        }
        (self.written > first).then(|| {
            self.parts.push((first, context.offset));
            store.note(Action::Preface(list.into()), context)
        })
    }

    /// `effects` without what has been written of them here. They came of executing a command on `before`.
    ///
    /// The first change is always written out, so that the entry shows by itself that it makes a revision, and whether it
    /// ends the history.
    pub fn abridge(&self, effects: &Effects, before: &Store) -> Effects {
        let mut abridged = effects.without_changes();
        // The version after the last that was found, and the keys after the last that was omitted.
        let (mut next, mut following) = (0, None);
        for (record, prev) in &effects.changes {
            let found = self.find(record.key(), prev, next).filter(|_| !abridged.changes.is_empty());
            let Some(at) = found else {
                abridged.changes.push((record.clone(), prev.clone()));
                continue;
            };
            let (place, written_out) = (self.place_of(at), abridged.changes.len());
            next = at + 1;
            if !record.is_deletion() {
                abridged.changes.push((record.clone(), PrevVersion::InPreface(place)));
                continue;
            }
            let adjoins = |last: &&mut Omission| {
                (last.after, last.first.plus(last.count)) == (written_out, place)
                    && following.as_mut().and_then(Iterator::next) == Some(record.key())
            };
            if let Some(last) = abridged.omitted.last_mut().filter(adjoins) {
                (last.count, last.hash) = (last.count + 1, hash(last.hash, record.key()));
            } else if let Some(rank) = before.rank_for(&effects.action, record.key()) {
                let hash = hash(0, record.key());
                abridged.omitted.push(Omission { after: written_out, count: 1, rank, first: place, hash });
                following = Some(before.keys_for(&effects.action, rank + 1));
            } else {
                abridged.changes.push((record.clone(), prev.clone()));
            }
        }
        abridged
    }

    /// Which of the written versions says that a change to `key` replaced `prev`. It is most likely the one at `guess`.
    fn find(&self, key: &[u8], prev: &PrevVersion, guess: usize) -> Option<usize> {
        let search = |round: &Range<usize>| {
            round.start + self.versions[round.clone()].partition_point(|(old, _)| old.key() < key)
        };
        let is_it = |(old, told): &(Record, PrevVersion)| old.key() == key && told == prev;
        let mut candidates = std::iter::once(guess).chain(self.rounds.iter().map(search));
        candidates.find(|&at| self.versions[..self.written].get(at).is_some_and(is_it))
    }

    fn place_of(&self, version: usize) -> Place {
        let (first, part) = self.parts[self.parts.partition_point(|&(first, _)| first <= version) - 1];
        Place { part, nth: version - first }
    }
}

/// How much of a change a preface can take over.
fn bulk_of((record, prev): &(Record, PrevVersion)) -> u64 {
    let copy = if let PrevVersion::Inline(old) = prev { old.bytes() } else { 0 };
    copy + if record.is_deletion() { BYTES_PER_DELETION + record.key().len() as u64 } else { 0 }
}

fn hash(so_far: u32, key: &[u8]) -> u32 {
    xxh3_64_with_seed(key, so_far.into()) as u32
}

impl Effects {
    /// At most so many bytes of the entry could go into a preface.
    pub fn bulk_bytes(&self) -> u64 {
        self.changes.iter().skip(1).map(bulk_of).sum()
    }

    /// Whether [`Effects::changes`] lacks anything that a preface has.
    pub fn is_abridged(&self) -> bool {
        !self.omitted.is_empty() || self.changes.iter().any(|(_, prev)| prev.place().is_some())
    }

    /// How many deletions [`Effects::changes`] lacks.
    pub fn omitted_deletions(&self) -> usize {
        self.omitted.iter().map(|omission| omission.count).sum()
    }

    /// The same with all their changes. `read` gives the effects of the entry that was written at an offset, and is asked
    /// once for each part.
    pub fn complete(
        mut self,
        mut read: impl FnMut(LogOffset) -> Option<Effects>,
    ) -> Result<Effects, Malformed> {
        if !self.is_abridged() {
            return Ok(self);
        }
        // For each part: the omissions that it has, and the puts whose copies it has.
        let mut wanted = BTreeMap::<LogOffset, (Vec<usize>, Vec<(usize, usize)>)>::new();
        for (at, omission) in self.omitted.iter().enumerate() {
            wanted.entry(omission.first.part).or_default().0.push(at);
        }
        for (at, (_, prev)) in self.changes.iter().enumerate() {
            prev.place().into_iter().for_each(|it| wanted.entry(it.part).or_default().1.push((at, it.nth)));
        }
        let mut runs = vec![Vec::new(); self.omitted.len()];
        for (offset, (omissions, puts)) in wanted {
            let part = read(offset).ok_or(Malformed)?;
            let (Action::Preface(list), true) = (&part.action, part.offset == offset) else {
                return Err(Malformed);
            };
            let listed = self.decode_list(list)?;
            for at in omissions {
                let Omission { first, count, .. } = self.omitted[at];
                runs[at] = listed.get(first.nth..first.nth + count).ok_or(Malformed)?.to_vec();
            }
            for (at, nth) in puts {
                let (record, prev) = &mut self.changes[at];
                *prev =
                    listed.get(nth).filter(|(it, _)| it.key() == record.key()).ok_or(Malformed)?.1.clone();
            }
        }
        self.with_runs(runs.into_iter())
    }

    /// The keys that they put or delete, except those that only a part names which `read` cannot give.
    pub fn readable_keys(&self, mut read: impl FnMut(LogOffset) -> Option<Effects>) -> Vec<Bytes> {
        let key = |(record, _): &(Record, PrevVersion)| Bytes::copy_from_slice(record.key());
        let (mut keys, mut omitted) = (Vec::from_iter(self.changes.iter().map(key)), self.omitted.clone());
        omitted.sort_by_key(|omission| omission.first.part);
        for of_a_part in omitted.chunk_by(|a, b| a.first.part == b.first.part) {
            let omitted = of_a_part.iter().map(|&omission| Omission { after: 0, ..omission }).collect();
            let listed = Effects { omitted, ..self.without_changes() }.complete(&mut read);
            keys.extend(listed.iter().flat_map(|effects| &effects.changes).map(key));
        }
        keys
    }

    /// Puts the deletions of each omission in their place.
    fn with_runs(
        &self,
        runs: impl Iterator<Item = Vec<(Record, PrevVersion)>>,
    ) -> Result<Effects, Malformed> {
        let (mut whole, mut taken) = (self.without_changes(), 0);
        for (omission, run) in self.omitted.iter().zip(runs) {
            let of_keys = run.iter().fold(0, |so_far, (record, _)| hash(so_far, record.key()));
            if (run.len(), of_keys) != (omission.count, omission.hash) {
                return Err(Malformed);
            }
            whole.changes.extend_from_slice(self.changes.get(taken..omission.after).ok_or(Malformed)?);
            whole.changes.extend(run);
            taken = omission.after;
        }
        whole.changes.extend_from_slice(&self.changes[taken..]);
        Ok(whole)
    }
}

impl Store {
    /// `effects` with the deletions that they omit. This must be the state just before them.
    pub(crate) fn spell_out(&self, effects: &Effects) -> Result<Effects, Malformed> {
        effects.with_runs(effects.omitted.iter().map(|omission| {
            let keys = self.keys_for(&effects.action, omission.rank).take(omission.count).enumerate();
            let deletion =
                |(nth, key)| (effects.deletion(key), PrevVersion::InPreface(omission.first.plus(nth)));
            keys.map(deletion).collect()
        }))
    }

    /// The keys from `rank` on: of the lease if `action` ends one, and otherwise of the store.
    fn keys_for(&self, action: &Action, rank: usize) -> Box<dyn Iterator<Item = &[u8]> + '_> {
        let from = move |len: usize| rank.min(len)..len;
        match *action {
            Action::Revoke(lease) => {
                let keys = self.leases.get(lease).into_iter().map(|lease| &lease.keys);
                Box::new(keys.flat_map(move |keys| keys.slice(from(keys.len()))).map(|key| &**key))
            }
            _ => Box::new(self.keys.slice(from(self.keys.len())).map(Record::key)),
        }
    }

    /// The rank of `key` among those, if it is one of them.
    fn rank_for(&self, action: &Action, key: &[u8]) -> Option<usize> {
        let rank = match *action {
            Action::Revoke(lease) => self.leases.get(lease)?.keys.rank(key),
            _ => self.keys.rank(key),
        };
        (self.keys_for(action, rank).next() == Some(key)).then_some(rank)
    }
}

/// Completes abridged entries for whoever reads a log in order.
#[derive(Clone, Default)]
pub struct PartsSeen(BTreeMap<LogOffset, Bytes>);

impl PartsSeen {
    /// Decodes the next entry. It stays abridged if its preface began before the first entry that was shown.
    pub fn decode(&mut self, payload: &[u8]) -> Result<Effects, Malformed> {
        let effects = Effects::decode(payload)?;
        match effects.action {
            Action::Preface(_) => drop(self.0.insert(effects.offset, Bytes::copy_from_slice(payload))),
            Action::TrimUnit { .. } => self.0.clear(),
            _ if effects.is_abridged() => {
                let parts = std::mem::take(&mut self.0);
                let read = |offset| Effects::decode(parts.get(&offset)?).ok();
                return Ok(effects.clone().complete(read).unwrap_or(effects));
            }
            _ => {}
        }
        Ok(effects)
    }
}
