//! The store as of one committed entry, and what each kind of entry does to it.

use super::backups::Backups;
use super::landmarks::Landmarks;
use caulk_consensus::{EntryId, Index, LeaderId, Offset, Version, leaps_in_doubt};
use caulk_kv::{Change, Deletions, Effects, Malformed, Record, Store, Trail};
use caulk_storage::{BULKY_BYTES, Content, Entry};
use std::collections::VecDeque;

/// How many past leaderships a deposed leader may look back over.
const LEADERSHIPS_KEPT: usize = 16;
/// Some 150,000 deletions of keys of 40 bytes.
const IO_UNITS_OF_DELETIONS: u64 = 8;
/// An entry with more is bulky too.
const BULKY_CHANGES: usize = 16_384;

#[derive(Clone)]
pub(super) struct State {
    pub store: Store,
    /// Ends where `store` stands.
    pub deletions: Deletions,
    /// The size of all versions that have been replaced in it since it was loaded. A snapshot keeps those alive that go after it was taken.
    pub replaced_bytes: u64,
    /// Where the last entry ends that takes much memory to decode, of those that were applied since it was loaded.
    pub bulky_entry_end: Offset,
    /// The last entry applied.
    pub at: EntryId,
    /// No record of the log service lies after this entry.
    pub last_record: Index,
    pub landmarks: Landmarks,
    pub backups: Backups,
    /// The last committed entry of each recent leadership.
    leadership_ends: VecDeque<EntryId>,
}

/// What applying some entries leaves for the log to do. Only the newest of each matters.
#[derive(Default)]
pub(super) struct LogTasks {
    pub checkpoint: Option<(EntryId, Store)>,
    pub trim: Option<EntryId>,
    /// For the index: all that followed `checkpoint`, or else all that was applied.
    pub changed: Option<Changed>,
}

/// Every change that the entries between these two made to keys.
pub(super) struct Changed {
    pub after: EntryId,
    pub last: EntryId,
    pub trail: Trail,
}

impl Changed {
    pub fn after(after: EntryId) -> Changed {
        Changed { after, last: after, trail: Trail::default() }
    }
}

/// What became of an entry that this node proposed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Committed,
    /// Another entry was committed in its place.
    Replaced,
    Undecided,
}

impl State {
    pub fn new(store: Store, at: EntryId, io_unit: u64) -> State {
        let deletions = Deletions::new(store.revision(), IO_UNITS_OF_DELETIONS * io_unit);
        State {
            store,
            deletions,
            replaced_bytes: 0,
            bulky_entry_end: 0,
            at,
            last_record: at.index,
            landmarks: Landmarks::new(io_unit),
            backups: Backups::default(),
            leadership_ends: VecDeque::new(),
        }
    }

    /// Stops before the first entry that cannot be applied, and names it. `known` spares the leader decoding its
    /// own entries, and lets both of its stores share the records.
    pub fn apply_all(
        &mut self,
        entries: impl Iterator<Item = Entry>,
        mut known: impl FnMut(EntryId) -> Option<Effects>,
        tasks: &mut LogTasks,
        mut observe: impl FnMut(Change),
    ) -> Result<(), EntryId> {
        let backups = self.backups.under_way();
        let mut observe = |change: Change| {
            backups.iter().for_each(|backup| backup.note(&change));
            observe(change);
        };
        let mut decoded = entries.map(|entry| {
            let effects = match &entry.content {
                Content::Data(payload) => known(entry.id).or_else(|| Effects::decode(payload).ok()),
                _ => None,
            };
            (entry, effects)
        });
        let mut group = Vec::new();
        loop {
            group.extend(decoded.by_ref().take(Store::LOOK_AHEAD));
            if group.is_empty() {
                return Ok(());
            }
            let changes = group.iter().flat_map(|(_, effects)| effects).flat_map(Effects::changes);
            self.store.prefetch(changes.map(|(record, _)| record.key()));
            for (entry, effects) in group.drain(..) {
                self.apply(&entry, effects, tasks, &mut observe).map_err(|Malformed| entry.id)?;
            }
        }
    }

    fn apply(
        &mut self,
        entry: &Entry,
        effects: Option<Effects>,
        tasks: &mut LogTasks,
        mut observe: impl FnMut(Change),
    ) -> Result<(), Malformed> {
        assert_eq!(entry.parent, self.at, "the log does not lead on from what was applied");
        let changed = tasks.changed.get_or_insert_with(|| Changed::after(entry.parent));
        match &entry.content {
            Content::Opening(version) => {
                self.store.apply_leader_change();
                if *version >= Version::FIFTH {
                    self.store.keep_footprints();
                }
                self.store.apply_doubt(leaps_in_doubt(
                    self.at.leader_id.term,
                    entry.id.leader_id.term,
                    *version,
                ));
            }
            Content::Seal | Content::Configuration(_) => {}
            Content::Trim(to) => {
                self.store.apply_trim(to.end);
                tasks.trim = Some(*to);
            }
            Content::Data(_) => {
                let effects = effects.ok_or(Malformed)?;
                self.store.apply(&effects, |change| {
                    self.deletions.note(&change);
                    self.replaced_bytes += change.previous.as_ref().map_or(0, Record::bytes);
                    changed.trail.note(&change.record);
                    observe(change);
                })?;
                let bytes = effects.bulk_bytes().max(entry.id.end - entry.parent.end);
                if effects.changes().len() > BULKY_CHANGES || bytes > BULKY_BYTES || effects.is_abridged() {
                    self.bulky_entry_end = entry.id.end;
                }
                if effects.calls_for_checkpoint() {
                    tasks.checkpoint = Some((entry.id, self.store.clone()));
                    *changed = Changed::after(entry.id);
                }
                if effects.log_record().is_some() {
                    self.last_record = entry.id.index;
                    self.landmarks.note(entry.parent);
                }
            }
        }
        if entry.id.leader_id != self.at.leader_id {
            self.leadership_ends.truncate(LEADERSHIPS_KEPT - 1);
            self.leadership_ends.push_front(self.at);
        }
        (self.at, changed.last) = (entry.id, entry.id);
        Ok(())
    }

    /// Stays `Undecided` for ever if the state has jumped over the end of that leadership, by loading a
    /// checkpoint.
    pub fn fate(&self, leader_id: LeaderId, index: Index) -> Fate {
        match self.leadership_ends.iter().find(|end| end.leader_id == leader_id) {
            Some(end) if index <= end.index => Fate::Committed,
            Some(_) => Fate::Replaced,
            None if self.at.leader_id == leader_id && index <= self.at.index => Fate::Committed,
            None => Fate::Undecided,
        }
    }
}
