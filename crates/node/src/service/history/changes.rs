//! Changes to keys, read from the log together with the versions that they replaced.
//!
//! Most entries only point at the version that they replaced. Following each pointer with a read of its own is
//! slower than the log grows. So the pointers are gathered first, and where they lie close together the log
//! between them is read in one sweep. What that passes is remembered, if the state is small. Otherwise there are [`Forecasts`].

use super::History;
use super::foresight::Forecasts;
use caulk_consensus::Offset;
use caulk_kv::{CatchUp, Change, Effects, LogOffset, PrevVersion, Record, Revision};
use caulk_storage::{Content, Entry, ReadError};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Enough for the whole of the usual state.
const IO_UNITS_OF_VERSIONS: u64 = 64;
const BOOKMARKS: usize = 64;
/// Fewer versions than this are not worth a forecast.
const FEW_VERSIONS: usize = 16;
/// The most that one read fetches of the versions that were replaced, unless a single revision needs more.
const IO_UNITS_FETCHED: u64 = 16;
/// If that needs more than this, they are left in the log.
const MOST_BYTES_OF_ONE_REVISION: u64 = 32 << 20;

/// The version of each key that catching up came across last: most likely what the key's next change points at.
#[derive(Default)]
pub(in crate::service) struct Versions {
    by_key: BTreeMap<Box<[u8]>, Record>,
    bytes: u64,
    forecasts: Forecasts,
    /// Where the latest reads ended, and the revision that follows there. To bisect the log can take a hundred reads.
    bookmarks: VecDeque<(Revision, Offset)>,
}

impl Versions {
    /// No change points at a deletion.
    fn insert(&mut self, record: &Record) {
        let old = if record.is_deletion() {
            self.by_key.remove(record.key())
        } else {
            self.bytes += record.bytes();
            self.by_key.insert(record.key().into(), record.clone())
        };
        self.bytes -= old.map_or(0, |old| old.bytes());
    }
}

/// Versions still to be read: the offset of each, and the place of the change that replaced it. There may be millions.
/// One that a forecast has supplied stays here, so that it counts towards what a step may hold.
pub(super) type Missing = Vec<(LogOffset, usize)>;

impl History {
    /// Some of the changes that `catch_up` wants, and the revision to go on from.
    pub fn changes(
        &self,
        catch_up: &mut CatchUp,
        seen: &mut Versions,
    ) -> Result<(Vec<Change>, Revision), ReadError> {
        let room = IO_UNITS_OF_VERSIONS * self.io_unit;
        if seen.bytes > 2 * room {
            (seen.by_key, seen.bytes) = Default::default();
        }
        let remembers = self.state_bytes <= room;
        let (mut changes, mut missing, mut next) = (Vec::new(), Missing::new(), catch_up.first);
        let (mut start, mut end, mut kept) = (None, 0, 0);
        let bookmark =
            seen.bookmarks.iter().find(|&&(revision, _)| revision == next).map(|&(_, offset)| offset);
        for found in self.revisions_at(next, bookmark)? {
            let effects;
            (end, effects) = found?;
            for (record, prev) in effects.changes().iter().filter(|(record, _)| catch_up.wants(record.key()))
            {
                let mut previous = None;
                if catch_up.wants_previous(record.key()) {
                    previous = inline(prev)?;
                    if let PrevVersion::At(offset) = *prev {
                        previous =
                            seen.by_key.get(record.key()).filter(|seen| seen.offset() == offset).cloned();
                        if previous.is_none() {
                            missing.push((offset, changes.len()));
                            previous = seen.forecasts.previous(record, offset);
                        }
                    }
                    if remembers {
                        seen.insert(record);
                    }
                    kept += previous.as_ref().unwrap_or(record).bytes();
                }
                kept += record.bytes();
                changes.push(Change { record: record.clone(), previous });
            }
            next = Revision(effects.revision().0 + 1);
            if self.is_enough(end - *start.get_or_insert(end), kept) {
                break;
            }
        }
        seen.bookmarks.truncate(BOOKMARKS - 1);
        seen.bookmarks.push_front((next, end));
        seen.forecasts.note_read(catch_up.first..next);
        let unforeseen = Vec::from_iter(missing.iter().filter(|&&(_, at)| changes[at].previous.is_none()));
        if !remembers && unforeseen.len() >= FEW_VERSIONS {
            self.foresee(catch_up, changes[unforeseen[0].1].record.revision(), &mut seen.forecasts);
            for &(offset, at) in unforeseen {
                changes[at].previous = seen.forecasts.previous(&changes[at].record, offset);
            }
        }
        // A sweep also serves the reads that follow this one, so it pays off much sooner than in a rewind.
        let gap = if remembers && seen.bytes < room && next <= self.revision {
            self.io_unit
        } else {
            self.io_unit / 8
        };
        let mut keep = |record: &Record| {
            let replaced = |seen: &Record| (record.offset()..end).contains(&seen.offset());
            if remembers
                && seen.bytes < room
                && catch_up.wants_previous(record.key())
                && !seen.by_key.get(record.key()).is_some_and(replaced)
            {
                seen.insert(record);
            }
        };
        // A change says nothing of the size of what it replaced. So if that is too much, half of them are left for later.
        loop {
            let cut = middle_revision(&changes);
            let most_bytes = cut.map_or(MOST_BYTES_OF_ONE_REVISION, |_| IO_UNITS_FETCHED * self.io_unit);
            let fits = self.fetch(&mut changes, &mut missing, gap, most_bytes, &mut keep)?;
            let Some(cut) = cut.filter(|_| !fits) else {
                if !fits {
                    catch_up.left_in_log = Some(self.leave_in_log(&mut changes, missing)?);
                }
                return Ok((changes, next));
            };
            next = changes[cut].record.revision();
            changes.truncate(cut);
            missing.retain(|&(_, at)| at < cut);
        }
    }

    /// Gives `changes` their missing versions, and shows `visit` the other puts that it reads on the way. It stops, and
    /// returns false, once those versions come to more than `most_bytes`.
    fn fetch(
        &self,
        changes: &mut [Change],
        missing: &mut Missing,
        gap: u64,
        most_bytes: u64,
        mut visit: impl FnMut(&Record),
    ) -> Result<bool, ReadError> {
        missing.sort_unstable_by_key(|&(offset, at)| (offset, changes[at].record.key()));
        let mut bytes: u64 =
            missing.iter().flat_map(|&(_, at)| &changes[at].previous).map(Record::bytes).sum();
        if bytes > most_bytes {
            return Ok(false);
        }
        let unread = missing.iter().filter(|&&(_, at)| changes[at].previous.is_none());
        self.visit_entries(&unread.map(|&(offset, _)| offset).collect(), gap, |effects| {
            for (record, _) in effects.changes().iter().filter(|(record, _)| !record.is_deletion()) {
                let found = missing
                    .binary_search_by_key(&(record.offset(), record.key()), |&(offset, at)| {
                        (offset, changes[at].record.key())
                    });
                match found.map(|found| &mut changes[missing[found].1].previous) {
                    Ok(Some(_)) => {}
                    Ok(previous) => bytes += previous.insert(record.clone()).bytes(),
                    Err(_) => visit(record),
                }
            }
            bytes <= most_bytes
        })?;
        let is_whole = missing.iter().all(|&(_, at)| changes[at].previous.is_some());
        if is_whole || bytes > most_bytes { Ok(is_whole) } else { Err(ReadError::Absent) }
    }

    /// Shows `visit` the puts of the entries at `offsets`, until it returns false. If they lie less than `gap` apart on average, it
    /// reads and shows all the log between them.
    pub(super) fn visit_entries(
        &self,
        offsets: &BTreeSet<LogOffset>,
        gap: u64,
        mut visit: impl FnMut(&Effects) -> bool,
    ) -> Result<(), ReadError> {
        let (Some(&first), Some(&last)) = (offsets.first(), offsets.last()) else { return Ok(()) };
        let entries: Box<dyn Iterator<Item = _>> = if last - first < gap * (offsets.len() as u64 - 1) {
            Box::new(self.entries_after(self.reader.entry_at(first)?.parent))
        } else {
            Box::new(offsets.iter().map(|&offset| self.reader.entry_written_at(offset)))
        };
        for entry in entries {
            let Entry { id, content, .. } = entry?;
            let Some(effects) = self.abridged_effects(&content)? else { continue };
            if !visit(&effects) || id.end > last {
                break;
            }
        }
        Ok(())
    }

    /// The entries of revision `first` and every later one, and where they end. It fails rather than skip one.
    /// The revisions of a gap share the entry that left it.
    pub(super) fn revisions_from(
        &self,
        first: Revision,
    ) -> Result<impl Iterator<Item = Result<(Offset, Effects), ReadError>>, ReadError> {
        self.revisions_at(first, None)
    }

    /// The same, without a search if the revision before `first` is known to end at `bookmark`.
    fn revisions_at(
        &self,
        first: Revision,
        bookmark: Option<Offset>,
    ) -> Result<impl Iterator<Item = Result<(Offset, Effects), ReadError>>, ReadError> {
        // A forced recovery compacts every revision, so none is sought before a gap.
        let stretch = self.stretch_at(self.end.index);
        let bookmark = bookmark.filter(|offset| (stretch.0.end + 1..stretch.1.end).contains(offset));
        let start = match bookmark.and_then(|offset| self.reader.entry_at(offset).ok()) {
            Some(entry) => entry.parent,
            None => {
                self.seek(stretch, |entry| Ok(revision(&entry.content)?.map(|revision| revision < first)))?
            }
        };
        let (mut rest, mut next) = (self.entries_after(start), Some(first));
        let mut read = move |wanted| loop {
            let entry = rest.next().ok_or(ReadError::Absent)??;
            if revision(&entry.content)? >= Some(wanted) {
                let leads_there = |it: &Effects| it.revision_before().is_some_and(|before| before < wanted);
                let effects = self.effects(&entry.content)?.filter(leads_there);
                return Ok((entry.id.end, effects.ok_or(ReadError::Absent)?));
            }
        };
        Ok(std::iter::from_fn(move || {
            let found = read(next.filter(|&next| next <= self.revision)?);
            next = found.as_ref().ok().map(|(_, effects)| Revision(effects.revision().0 + 1));
            Some(found)
        }))
    }
}

/// Where a revision near the middle begins, unless there is only one.
fn middle_revision(changes: &[Change]) -> Option<usize> {
    let begins = |&at: &usize| changes[at - 1].record.revision() != changes[at].record.revision();
    (1..=changes.len() / 2).rfind(begins).or_else(|| (1..changes.len()).find(begins))
}

fn inline(prev: &PrevVersion) -> Result<Option<Record>, ReadError> {
    match prev {
        PrevVersion::None | PrevVersion::At(_) => Ok(None),
        PrevVersion::Inline(record) => Ok(Some(record.clone())),
        PrevVersion::Forgotten | PrevVersion::InPreface(_) => Err(ReadError::Absent),
    }
}

fn revision(content: &Content) -> Result<Option<Revision>, ReadError> {
    let Content::Data(payload) = content else { return Ok(None) };
    Effects::revision_of(payload).map(Some).map_err(|_| ReadError::Absent)
}
