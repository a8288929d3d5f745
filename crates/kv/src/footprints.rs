//! Which keys have changed when, roughly, for longer than the log remembers it.
//!
//! A client resumes a watch after its last message. For a quiet watch that may be days ago, while a busy cluster's log holds
//! minutes. The footprints show that such a watch has missed nothing, so that it can go on as it would in etcd.
//!
//! They have a bounded size, so a [`Mark`] may stand for all keys with some prefix. It then claims more changes than there were,
//! and never fewer. They are a part of every checkpoint, so how marks are joined is a part of the format.
//!
//! Deletions are marked a second time, by themselves. Where there was none, the keys that exist tell exactly when they last changed.

use crate::api::{Keys, Revision};
use crate::codec::{Malformed, Sink, Source};
use crate::record::Record;
use crate::tree::Tree;
use std::sync::Arc;

/// Keys that begin with the same so many bytes are not told apart.
const LONGEST_STEM: usize = 78;
/// A list with more marks than the first is thinned to at most the second.
const MOST_MARKS: usize = 384;
const MARKS_AFTER_THINNING: usize = 256;
/// Keys are set apart if the branches on the way to them could be so many times as numerous, and still each have a mark.
const SLACK: usize = 4;
/// A larger range is judged by its marks alone.
const MOST_KEYS_LOOKED_AT: usize = 1024;

#[derive(Clone)]
pub(crate) struct Footprints {
    changes: Tracks,
    deletions: Tracks,
}

#[derive(Clone)]
struct Tracks {
    /// Every change above this revision is within a mark.
    since: Revision,
    /// In order of their stems. No two of one list stand for the same key.
    marks: Arc<Vec<Mark>>,
    /// Those whose changes are all old. Their keys' next changes make new marks, so the quiet time between shows.
    aged: Arc<Vec<Mark>>,
}

/// A key, or all keys with a prefix, may have changed at the revisions from `first` to `last`.
#[derive(Clone, Copy)]
#[repr(C)]
struct Mark {
    first: Revision,
    last: Revision,
    is_prefix: bool,
    length: u8,
    bytes: [u8; LONGEST_STEM],
}

impl Mark {
    fn of(key: &[u8], revision: Revision) -> Mark {
        let (length, mut bytes) = (key.len().min(LONGEST_STEM), [0; LONGEST_STEM]);
        bytes[..length].copy_from_slice(&key[..length]);
        Mark {
            first: revision,
            last: revision,
            is_prefix: length == LONGEST_STEM,
            length: length as u8,
            bytes,
        }
    }

    fn stem(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }

    fn stands_for(&self, key: &[u8]) -> bool {
        if self.is_prefix { key.starts_with(self.stem()) } else { key == self.stem() }
    }

    fn take_in(&mut self, other: &Mark) {
        (self.first, self.last) = (self.first.min(other.first), self.last.max(other.last));
    }
}

/// The place of the mark that stands for `key`, or else where one would go.
fn find(marks: &[Mark], key: &[u8]) -> Result<usize, usize> {
    let after = marks.partition_point(|mark| mark.stem() <= key);
    after.checked_sub(1).filter(|&at| marks[at].stands_for(key)).ok_or(after)
}

fn thin_if_full(marks: &mut Vec<Mark>) {
    if marks.len() > MOST_MARKS {
        let mut kept = Vec::with_capacity(MOST_MARKS + 1);
        thin(marks, MARKS_AFTER_THINNING, &mut kept);
        kept.sort_unstable_by(|one, other| one.stem().cmp(other.stem()));
        *marks = kept;
    }
}

/// How many bytes all the stems share, and the marks by the byte that follows. There must be a mark.
fn part(marks: &[Mark]) -> (usize, Vec<&[Mark]>) {
    let (lowest, highest) = (marks[0].stem(), marks[marks.len() - 1].stem());
    let shared = lowest.iter().zip(highest).take_while(|(one, other)| one == other).count();
    (shared, marks.chunk_by(|one, other| one.stem().get(shared) == other.stem().get(shared)).collect())
}

/// Whether `thin` would join no marks across `edge`, even if every branch took its whole share of `room`.
fn spares(marks: &[Mark], edge: &[u8], room: usize) -> bool {
    if marks.len() < 2 {
        return true;
    }
    let (shared, branches) = part(marks);
    let own = branches.iter().find(|branch| branch[0].stem().get(shared) == edge.get(shared));
    !edge.starts_with(&marks[0].stem()[..shared])
        || branches.len() <= room && own.is_none_or(|own| spares(own, edge, room / branches.len()))
}

/// Adds at most `room` marks to `kept`, which stand for all that `marks` do.
///
/// Where the stems part, the branches share the room evenly, and what a small one leaves goes to the larger. So a million
/// keys under one prefix do not blur the few under another.
fn thin(marks: &[Mark], room: usize, kept: &mut Vec<Mark>) {
    if marks.len() <= room {
        return kept.extend_from_slice(marks);
    }
    let (shared, mut branches) = part(marks);
    if branches.len() > room {
        let mut joined = Mark { is_prefix: true, length: shared as u8, ..marks[0] };
        marks.iter().for_each(|mark| joined.take_in(mark));
        return kept.push(joined);
    }
    branches.sort_by_key(|branch| branch.len());
    let end = kept.len() + room;
    for (left, branch) in (1..=branches.len()).rev().zip(branches) {
        thin(branch, (end - kept.len()) / left, kept);
    }
}

impl Footprints {
    /// For the changes that follow `revision`.
    pub fn after(revision: Revision) -> Footprints {
        Footprints { changes: Tracks::after(revision), deletions: Tracks::after(revision) }
    }

    /// Must be shown the changes of every revision, in order.
    pub fn note<'a>(&mut self, changes: impl Iterator<Item = &'a Record> + Clone, revision: Revision) {
        self.deletions.note(changes.clone().filter(|it| it.is_deletion()).map(Record::key), revision);
        self.changes.note(changes.map(Record::key), revision);
    }

    /// The changes up to `old` have left the history, or soon will.
    pub fn age(&mut self, old: Revision) {
        self.changes.age(old);
        self.deletions.age(old);
    }

    /// The first revision from `start` on at which one of `keys` may have changed. `present` has all keys as they are now.
    pub fn first_change(&self, keys: &Keys, start: Revision, present: &Tree<Record>) -> Option<Revision> {
        let marked = self.changes.first_change(keys, start)?;
        if self.deletions.first_change(keys, start).is_some()
            || keys.ranks(present).len() > MOST_KEYS_LOOKED_AT
        {
            return Some(marked);
        }
        let changed = keys.select(present).filter(|it| it.revision() >= start);
        Some(changed.map(|it| it.header().created).min()?.max(marked))
    }

    /// Whether `keys` have not changed from `start` on, and that is likely to show even after they have.
    pub fn vouch_for(&self, keys: &Keys, start: Revision) -> bool {
        self.changes.first_change(keys, start).is_none() && self.changes.sets_apart(keys)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        self.changes.encode(out);
        self.deletions.encode(out);
    }

    pub fn decode(from: &mut Source) -> Result<Footprints, Malformed> {
        Ok(Footprints { changes: Tracks::decode(from)?, deletions: Tracks::decode(from)? })
    }
}

impl Tracks {
    fn after(revision: Revision) -> Tracks {
        Tracks { since: revision, marks: Arc::default(), aged: Arc::default() }
    }

    fn note<'a>(&mut self, keys: impl Iterator<Item = &'a [u8]>, revision: Revision) {
        let mut noted = None::<usize>;
        for key in keys {
            // The keys of a large deletion are in order, so most share their mark with the one before.
            if noted.is_some_and(|at| self.marks[at].stands_for(key)) {
                continue;
            }
            let marks = Arc::make_mut(&mut self.marks);
            let found = find(marks, key);
            match found {
                Ok(at) => marks[at].last = revision,
                Err(at) => {
                    marks.insert(at, Mark::of(key, revision));
                    thin_if_full(marks);
                }
            }
            noted = found.ok();
        }
    }

    fn age(&mut self, old: Revision) {
        let aged = Arc::make_mut(&mut self.aged);
        aged.extend(Arc::make_mut(&mut self.marks).extract_if(.., |mark| mark.last <= old));
        aged.sort_by(|one, other| (one.stem(), !one.is_prefix).cmp(&(other.stem(), !other.is_prefix)));
        aged.dedup_by(|later, kept| kept.stands_for(later.stem()).then(|| kept.take_in(later)).is_some());
        thin_if_full(aged);
    }

    fn first_change(&self, keys: &Keys, start: Revision) -> Option<Revision> {
        if start <= self.since {
            return Some(start);
        }
        let touched = [&self.aged, &self.marks].into_iter().flat_map(|marks| {
            let (Ok(first) | Err(first)) = find(marks, &keys.key);
            marks[first..].iter().take_while(|mark| mark.stands_for(&keys.key) || keys.contains(mark.stem()))
        });
        touched.filter(|mark| mark.last >= start).map(|mark| mark.first.max(start)).min()
    }

    /// Whether `keys` are unlikely to share a mark with their neighbours soon, if those become more.
    fn sets_apart(&self, keys: &Keys) -> bool {
        let spares_both = |edge| {
            [&self.aged, &self.marks].iter().all(|marks| spares(marks, edge, MARKS_AFTER_THINNING / SLACK))
        };
        spares_both(&keys.key) && (keys.is_single() || spares_both(&keys.end))
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.signed(self.since.0);
        for marks in [&self.marks, &self.aged] {
            out.number(marks.len() as u64);
            for mark in marks.iter() {
                out.bytes(mark.stem());
                out.number(mark.is_prefix.into());
                out.signed(mark.first.0);
                out.signed(mark.last.0);
            }
        }
    }

    fn decode(from: &mut Source) -> Result<Tracks, Malformed> {
        let since = Revision(from.natural()?);
        let mut list = || {
            let mut marks = Vec::<Mark>::new();
            for _ in 0..from.number()? {
                let (stem, is_prefix) = (from.bytes()?, from.number()? != 0);
                let (first, last) = (Revision(from.natural()?), Revision(from.natural()?));
                let follows = marks.last().is_none_or(|it| it.stem() < stem && !it.stands_for(stem));
                let fits = stem.len() < LONGEST_STEM + usize::from(is_prefix) && marks.len() < MOST_MARKS;
                if !follows || !fits {
                    return Err(Malformed);
                }
                marks.push(Mark { is_prefix, last, ..Mark::of(stem, first) });
            }
            Ok(Arc::new(marks))
        };
        Ok(Tracks { since, marks: list()?, aged: list()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bytes::Bytes;

    fn keys(key: &[u8], end: &[u8]) -> Keys {
        Keys { key: Bytes::copy_from_slice(key), end: Bytes::copy_from_slice(end) }
    }

    fn encoded(footprints: &Tracks) -> Vec<u8> {
        let mut bytes = Vec::new();
        footprints.encode(&mut bytes);
        bytes
    }

    #[test]
    fn no_change_is_hidden_and_a_copy_that_is_loaded_stays_the_same() {
        for seed in 0..40 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (stem, letters) = (vec![1; [0, 3, LONGEST_STEM - 4][seed as usize % 3]], rng.u8(2..20));
            let key = |rng: &mut fastrand::Rng| {
                let rest = Vec::from_iter((0..rng.usize(1..12)).map(|_| rng.u8(..letters)));
                [&stem[..if rng.u8(..10) == 0 { 0 } else { stem.len() }], &rest].concat()
            };
            let (mut changes, mut proven) = (Vec::new(), 0);
            let [mut footprints, mut copy] = [(); 2].map(|()| Tracks::after(Revision(1)));
            for revision in (2..3000).map(Revision) {
                let changed = Vec::from_iter((0..rng.usize(1..4)).map(|_| key(&mut rng)));
                let floor = (rng.u16(..300) == 0).then(|| Revision(revision.0 - rng.i64(..500)));
                for one in [&mut footprints, &mut copy] {
                    one.note(changed.iter().map(Vec::as_slice), revision);
                    floor.into_iter().for_each(|floor| one.age(floor));
                }
                changes.extend(changed.into_iter().map(|key| (revision, key)));
                if rng.u8(..50) == 0 {
                    copy = Tracks::decode(&mut Source(&encoded(&copy))).unwrap();
                }
                let end = [Vec::new(), vec![0], key(&mut rng)][rng.usize(..3)].clone();
                let (keys, start) = (keys(&key(&mut rng), &end), Revision(rng.i64(1..=revision.0)));
                let actual = changes.iter().find(|(at, key)| *at >= start && keys.contains(key));
                let claimed = footprints.first_change(&keys, start);
                assert!(actual.is_none_or(|(at, _)| claimed.is_some_and(|it| it <= *at)), "seed {seed}");
                proven += usize::from(claimed != Some(start));
            }
            assert!(proven > 0 && encoded(&footprints) == encoded(&copy), "seed {seed}");
        }
    }

    #[test]
    fn many_keys_under_some_prefixes_do_not_blur_the_others() {
        let (mut footprints, mut rng) = (Tracks::after(Revision(1)), fastrand::Rng::with_seed(1));
        let quiet = ["clusterroles", "configmaps", "podtemplates", "secrets", "serviceaccounts", "unused"];
        let busy = ["events", "endpoints", "leases", "pods", "services", "controllerrevisions"];
        for revision in 2..100_000 {
            let kind = if revision < 5000 { quiet[rng.usize(..5)] } else { busy[rng.usize(..6)] };
            let key = format!("/registry/{kind}/space-{}/{:x}", rng.u8(..40), rng.u32(..));
            footprints.note([key.as_bytes()].into_iter(), Revision(revision));
            if revision % 10_000 == 0 {
                footprints.age(Revision(revision - 9000));
            }
        }
        let first_change = |kind| {
            let [key, end] = ['/', '0'].map(|last| format!("/registry/{kind}{last}"));
            footprints.first_change(&keys(key.as_bytes(), end.as_bytes()), Revision(5000))
        };
        assert_eq!(quiet.map(first_change), [None; 6]);
        assert!(busy.map(first_change).iter().all(Option::is_some));
    }
}
