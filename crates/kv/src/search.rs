//! Finds in the log what a range of keys was at an old revision, without reading all that was written since.
//!
//! Memory tells which keys of the range differ from then: those with a newer revision, and those among the
//! [`Deletions`]. The log has two ways to the version that such a key had:
//!
//! - **Backwards.** Every change points at the version that it replaced. This takes one read for each change to the
//!   key, and nothing for other keys. It is quick for a key that seldom changes.
//! - **Forwards** from the old revision, to the key's first change. This reads every key's changes, but in large
//!   reads. It is quick for a key that often changes, and when nearly all have.
//!
//! The caller may mix the two as it likes. Only if the list of deletions does not reach back far enough must it go
//! forwards, as far as where the list begins.
//!
//! The old versions can be as large as all the log, however small the store is now. So a search has an allowance of memory.
//! One for a listing seeks no versions, and reads the log only for the deletions that are no longer remembered. One for
//! a page starts from such a listing, and so needs no deletions at all.

use crate::api::{Keys, Revision};
use crate::codec::Malformed;
use crate::deletions::Deletions;
use crate::effects::{Effects, PrevVersion};
use crate::links::Link;
use crate::record::{Header, LogOffset, Record};
use crate::view::{HistoricalView, Rewind};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// What a search spends on each key that it seeks or has settled, apart from the key itself.
const BYTES_PER_KEY: u64 = 128;

/// Makes a [`HistoricalView`] from entries of the log. Every error means that the log does not hold what it should.
pub struct Search {
    rewind: Rewind,
    /// The keys whose old versions are still to be found, and the entry to read next for each.
    sought: BTreeMap<Arc<[u8]>, LogOffset>,
    /// The same by entry. The first is for keys that the way forwards has not met. For the others, the entry is known
    /// to hold the old version.
    trails: BTreeSet<(LogOffset, Arc<[u8]>)>,
    located: BTreeSet<(LogOffset, Arc<[u8]>)>,
    /// The way forwards has seen every change up to here, and must go on at least to `floor`.
    reached: Revision,
    floor: Revision,
    /// The memory of the old versions that it has found, and of its own lists.
    version_bytes: u64,
    list_bytes: u64,
    allowance: u64,
    is_given_up: bool,
}

impl Search {
    /// `deletions` must end where the store stood that `rewind` was made from. This looks at each key of the range.
    pub fn new(rewind: Rewind, deletions: &Deletions, allowance: u64) -> Search {
        let HistoricalView { revision, keys, tree, is_listing, .. } = rewind.view.clone();
        let mut search = Search::seeking_nothing(rewind, deletions.floor, allowance);
        for record in keys.select(&tree).filter(|record| record.revision() > revision) {
            if record.header().created > revision {
                // An earlier key of this name may have existed then. If so, it is found as a deleted one.
                search.rewind.view.tree.remove(record.key());
            } else if !is_listing {
                search.follow(record.key().into(), record.offset());
            }
        }
        // A key that has existed ever since need not be sought among the deletions.
        if keys.is_single() && keys.select(&tree).any(|record| record.header().created <= revision) {
            search.floor = revision;
            return search;
        }
        for (key, offset) in deletions.since(&keys, revision) {
            if is_listing { search.list(key, offset) } else { search.follow(key.into(), offset) }
        }
        if keys.is_single() && !search.sought.is_empty() {
            search.floor = revision;
        }
        search
    }

    /// For some of the keys of `listing`, at its revision. This looks at each of them.
    pub fn for_page(listing: &HistoricalView, keys: &Keys, allowance: u64) -> Search {
        let HistoricalView { revision, ref tree, .. } = *listing;
        assert!(listing.lists(keys, revision));
        let mut search =
            Search::seeking_nothing(Rewind::from_tree(tree, keys, revision), revision, allowance);
        for record in keys.select(tree).filter(|record| record.revision() > revision) {
            search.follow(record.key().into(), record.offset());
        }
        search
    }

    fn seeking_nothing(rewind: Rewind, floor: Revision, allowance: u64) -> Search {
        let (sought, trails, located, version_bytes, list_bytes) = Default::default();
        let reached = rewind.view.revision;
        Search {
            rewind,
            sought,
            trails,
            located,
            reached,
            floor,
            version_bytes,
            list_bytes,
            allowance,
            is_given_up: false,
        }
    }

    /// Whether it has exceeded its allowance. It then keeps nothing more, and is of no further use.
    pub fn is_too_large(&self) -> bool {
        self.is_given_up || self.bytes() > self.allowance
    }

    /// From now on it counts as too large.
    pub fn give_up(&mut self) {
        self.is_given_up = true;
    }

    /// The memory that it has taken so far.
    pub fn bytes(&self) -> u64 {
        self.version_bytes + self.list_bytes
    }

    /// Lowers its allowance, if that was more.
    pub fn allow_at_most(&mut self, bytes: u64) {
        self.allowance = self.allowance.min(bytes);
    }

    /// The revision that the way forwards needs next, unless nothing is left for it to find.
    pub fn next_forwards(&self) -> Option<Revision> {
        let may_lack_deletions = self.reached < self.floor && !self.rewind.is_done();
        (may_lack_deletions || !self.trails.is_empty()).then_some(Revision(self.reached.0 + 1))
    }

    /// Takes the entry that made the revision of [`Search::next_forwards`], or the gap that begins with it.
    pub fn step_forwards(&mut self, effects: &Effects) -> Result<(), Malformed> {
        assert_eq!(effects.revision_before(), Some(self.reached), "no revision may be skipped");
        self.reached = effects.revision;
        for (record, prev) in &effects.changes {
            if !self.rewind.wants(record.key()) || self.is_too_large() {
                continue;
            }
            match prev {
                PrevVersion::None => self.settle(record.key(), None),
                _ if self.rewind.view.is_listing => self.list(record.key(), effects.offset),
                PrevVersion::Inline(old) => self.settle(record.key(), Some(old.clone())),
                PrevVersion::At(offset) => {
                    self.settle(record.key(), None);
                    self.locate(record.key().into(), *offset);
                }
                PrevVersion::Forgotten | PrevVersion::InPreface(_) => return Err(Malformed),
            }
        }
        Ok(())
    }

    /// For how many keys it is not yet known which entry holds the old version.
    pub fn trail_count(&self) -> usize {
        self.trails.len()
    }

    /// The entry that the way backwards needs next. It is the newest, so that no entry is needed twice.
    pub fn next_backwards(&self) -> Option<LogOffset> {
        self.trails.last().map(|&(offset, _)| offset)
    }

    /// Takes the entry of [`Search::next_backwards`].
    pub fn step_backwards(&mut self, effects: &Effects) -> Result<(), Malformed> {
        let revision = self.rewind.view.revision;
        if self.next_backwards() != Some(effects.offset) {
            return Err(Malformed);
        }
        if effects.revision <= revision {
            self.take_versions(effects);
        }
        // If an entry changed a key twice, the first change tells what came before, and moves the trail on.
        for (record, prev) in effects.changes.iter().filter(|_| effects.revision > revision) {
            if self.sought.get(record.key()) != Some(&effects.offset) {
                continue;
            }
            match prev {
                PrevVersion::Inline(old) if old.revision() <= revision => {
                    self.settle(record.key(), Some(old.clone()))
                }
                PrevVersion::Inline(old) => self.follow(record.key().into(), old.offset()),
                PrevVersion::At(offset) => self.follow(record.key().into(), *offset),
                PrevVersion::None | PrevVersion::Forgotten | PrevVersion::InPreface(_) => {
                    return Err(Malformed);
                }
            }
        }
        if self.next_backwards() < Some(effects.offset) { Ok(()) } else { Err(Malformed) }
    }

    /// In place of a step backwards, moves the newest trail on by as many links as there are. Returns whether it has moved.
    /// `first_change` is the offset of the entry that led on from the old revision.
    pub fn skip_backwards(
        &mut self,
        first_change: LogOffset,
        mut link_of: impl FnMut(&[u8], LogOffset) -> Option<Link>,
    ) -> bool {
        let Some((start, key)) = self.trails.last().cloned() else { return false };
        let (revision, mut at) = (self.rewind.view.revision, start);
        while at >= first_change {
            match link_of(&key, at).filter(|link| !link.has_copy_for(revision) && link.offset < at) {
                Some(link) => at = link.offset,
                None if at == start => return false,
                None => {
                    self.follow(key, at);
                    return true;
                }
            }
        }
        self.locate(key, at);
        true
    }

    /// The entries that are known to hold old versions, in order. Read them last, when they can be read together.
    pub fn located(&self) -> BTreeSet<LogOffset> {
        self.located.iter().map(|&(offset, _)| offset).collect()
    }

    /// Takes the old versions that it seeks from an entry at or before the old revision. Any such entry may be shown.
    pub fn take_versions(&mut self, effects: &Effects) {
        for (record, _) in effects.changes.iter().rev() {
            if !record.is_deletion() && self.sought.get(record.key()) == Some(&effects.offset) {
                self.settle(record.key(), Some(record.clone()));
            }
        }
    }

    /// The view, if everything has been found.
    pub fn finish(self) -> Result<HistoricalView, Malformed> {
        if !self.sought.is_empty() || self.next_forwards().is_some() || self.is_too_large() {
            return Err(Malformed);
        }
        Ok(HistoricalView { own_bytes: self.version_bytes.into(), ..self.rewind.finish() })
    }

    fn follow(&mut self, key: Arc<[u8]>, offset: LogOffset) {
        if !self.is_too_large() {
            self.stop_seeking(&key);
            self.list_bytes += bytes_to_list(&key);
            self.trails.insert((offset, key.clone()));
            self.sought.insert(key, offset);
        }
    }

    fn locate(&mut self, key: Arc<[u8]>, offset: LogOffset) {
        self.stop_seeking(&key);
        self.list_bytes += bytes_to_list(&key);
        self.located.insert((offset, key.clone()));
        self.sought.insert(key, offset);
    }

    /// Notes that `key` existed, and that the entry at `offset` has changed it since.
    fn list(&mut self, key: &[u8], offset: LogOffset) {
        let header = Header { modified: Revision(i64::MAX), offset, ..Header::default() };
        match self.rewind.view.tree.get(key).cloned() {
            None => self.settle(key, Some(Record::new(header, key, &[]))),
            Some(_) if self.is_too_large() => {}
            present => {
                self.list_bytes += bytes_to_list(key);
                self.rewind.undo(key, present);
            }
        }
    }

    fn settle(&mut self, key: &[u8], old: Option<Record>) {
        if !self.is_too_large() {
            self.stop_seeking(key);
            self.list_bytes += if self.rewind.wants(key) { bytes_to_list(key) } else { 0 };
            self.version_bytes += old.as_ref().map_or(0, Record::memory_bytes);
            self.rewind.undo(key, old);
        }
    }

    fn stop_seeking(&mut self, key: &[u8]) {
        if let Some((key, offset)) = self.sought.remove_entry(key) {
            self.list_bytes -= bytes_to_list(&key);
            let item = (offset, key);
            self.trails.remove(&item);
            self.located.remove(&item);
        }
    }
}

fn bytes_to_list(key: &[u8]) -> u64 {
    BYTES_PER_KEY + key.len() as u64
}
