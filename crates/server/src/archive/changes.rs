//! What the files of changes really hold, and so what joins them to each other and to backups.

use super::{FullBackup, Gap, Head, Page, Place, cannot_read, file, numbers};
use anyhow::{Context, Result, anyhow};
use caulk_node::{Index, Receipt};
use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

/// A state stands for a time only if it has every write from longer before that than this.
pub(super) const MOST_LAG: Duration = Duration::from_secs(10);

/// Changes that were saved with no gap between them. Some may have been lost since. And in a copy some may be there twice, if a
/// folder went on from an earlier point than it had shipped.
pub struct Run {
    /// The number that its first file had.
    pub(super) id: u64,
    pub cluster: u64,
    /// Why it does not go on from the one before.
    pub gap: Option<Gap>,
    /// At least one, by number.
    pub files: Vec<ChangesFile>,
}

pub struct ChangesFile {
    pub path: PathBuf,
    pub head: Head,
    pub(super) number: u64,
    /// Where the folder's backups were taken, and its files begin.
    pub(super) joints: Arc<BTreeSet<Index>>,
    scan: OnceLock<Scan>,
}

/// What a file has, as far as it can be read.
pub(super) struct Scan {
    pub end: Place,
    pub bytes: u64,
    /// Why that is not to its end.
    failure: Option<String>,
    /// Its receipts at the joints, and when each was fetched.
    receipts: Vec<(Receipt, SystemTime)>,
    /// See [`unwatched`].
    pub unwatched: Vec<Range<SystemTime>>,
}

impl Run {
    pub fn last_file(&self) -> &ChangesFile {
        self.files.last().expect("a run has one")
    }

    /// Whether the changes lead from its file `at` into the next that is there.
    pub(super) fn goes_on_from(&self, at: usize) -> bool {
        self.files.get(at + 1).is_some_and(|next| self.files[at].reaches(next.head.after.entry).is_some())
    }

    /// Whether the next file says nothing of where the file `at` ends.
    pub(super) fn breaks_off_at(&self, at: usize) -> bool {
        let file = &self.files[at];
        self.files.get(at + 1).is_none_or(|next| {
            let (begins, then) = (file.head.after, next.head.after);
            // Up to 0.4, a new folder's files replaced the first of the old ones in a copy.
            next.number - file.number != 1 || then.order() < begins.order() || then.read_at < begins.read_at
        })
    }

    /// Whether the file `at` has provably all that it ever had, and will get no more.
    pub(super) fn is_sealed(&self, at: usize) -> bool {
        let file = &self.files[at];
        numbers::is_unique(file.number)
            && !self.breaks_off_at(at)
            && file.end().0 == self.files[at + 1].head.after
    }

    /// It reads no file.
    fn may_have(&self, at: usize, index: Index) -> bool {
        let begins = |at: usize| self.files[at].head.after.entry.index;
        begins(at) <= index && (self.breaks_off_at(at) || begins(at + 1) >= index)
    }

    /// The nearest earlier file whose changes lead into the file `at`.
    pub(super) fn file_before(&self, at: usize) -> Option<usize> {
        let joint = self.files[at].head.after.entry;
        (0..at).rfind(|&it| self.may_have(it, joint.index) && self.files[it].reaches(joint).is_some())
    }

    /// The file `at`, and those that lead to it, newest first.
    pub(super) fn chain_to(&self, at: usize) -> impl Iterator<Item = usize> {
        // Each is read only once it is asked for.
        let mut last = None;
        std::iter::from_fn(move || {
            last = Some(last.map_or(Some(at), |last| self.file_before(last))?);
            last
        })
    }

    /// The files that `backup` joins, oldest first. There are several if nothing was written after it.
    pub(super) fn files_joining(&self, backup: &FullBackup) -> impl Iterator<Item = usize> {
        let index = backup.stamp.as_ref().map(|stamp| stamp.entry.index);
        let may_join = move |&at: &usize| index.is_some_and(|index| self.may_have(at, index));
        (0..self.files.len()).filter(may_join).filter(|&at| self.files[at].joins(backup).is_some())
    }
}

impl ChangesFile {
    /// The one that the cluster had when its entries were written, or a later one.
    pub fn version(&self) -> Result<caulk_node::Version> {
        Ok(file::Reader::open(&self.path)?.2.version)
    }

    pub(super) fn new(path: PathBuf, head: Head, number: u64) -> ChangesFile {
        ChangesFile { path, head, number, joints: Arc::default(), scan: OnceLock::new() }
    }

    pub fn pages(&self) -> Result<impl Iterator<Item = Result<Page>>> {
        let (.., pages) = file::Reader::open(&self.path).with_context(|| cannot_read(&self.path))?;
        Ok(pages.map(|page| page.with_context(|| cannot_read(&self.path))))
    }

    /// How far it can be read, and the error if that is not to its end.
    pub fn end(&self) -> (Place, Result<()>) {
        let Scan { end, failure, .. } = self.scan();
        (*end, failure.clone().map_or(Ok(()), |failure| Err(anyhow!(failure))))
    }

    /// If it has the last entry of `backup`, or begins there: when that was fetched.
    pub(super) fn joins(&self, backup: &FullBackup) -> Option<SystemTime> {
        self.reaches(backup.stamp.as_ref().filter(|stamp| stamp.cluster == self.head.cluster)?.entry)
    }

    fn reaches(&self, joint: Receipt) -> Option<SystemTime> {
        self.scan().receipts.iter().find(|(entry, _)| *entry == joint).map(|&(_, read_at)| read_at)
    }

    pub(super) fn scan(&self) -> &Scan {
        self.scan.get_or_init(|| {
            let end = self.head.after;
            let receipts = vec![(end.entry, end.read_at)];
            let mut scan = Scan { end, bytes: 0, failure: None, receipts, unwatched: Vec::new() };
            let read = self.read_into(&mut scan).with_context(|| cannot_read(&self.path));
            scan.failure = read.err().map(|error| format!("{error:#} after {}", scan.end));
            scan
        })
    }

    fn read_into(&self, scan: &mut Scan) -> Result<()> {
        let (.., mut pages) = file::Reader::open(&self.path)?;
        loop {
            scan.bytes = pages.bytes;
            let Some(Page { entries, end }) = pages.next().transpose()? else { return Ok(()) };
            let joints = entries.iter().filter(|(entry, _)| self.joints.contains(&entry.index));
            scan.receipts.extend(joints.map(|&(entry, _)| (entry, end.read_at)));
            scan.unwatched.extend(unwatched(scan.end, end));
            scan.end = end;
        }
    }
}

/// The times between two fetches for which the first is too old to stand.
pub(super) fn unwatched(place: Place, next: Place) -> Option<Range<SystemTime>> {
    Some(place.complete_at + MOST_LAG..next.read_at).filter(|times| !times.is_empty())
}
