//! What the files of changes really hold, and so what joins them to each other and to backups.

use super::{FullBackup, Gap, Head, Page, Place, cannot_read, file};
use anyhow::{Context, Result, anyhow};
use caulk_node::{Index, Receipt};
use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

/// A state stands for a time only if it has every write from longer before that than this.
pub(super) const MOST_LAG: Duration = Duration::from_secs(10);

/// Changes that were saved with no gap between them. Some may have been lost since.
pub struct Run {
    /// The number that its first file had.
    pub(super) id: u64,
    pub cluster: u64,
    /// Why it does not go on from the one before.
    pub gap: Option<Gap>,
    /// At least one.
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

    /// The files that `backup` joins, oldest first. There are several if nothing was written after it. No other is read.
    pub(super) fn files_joining(&self, backup: &FullBackup) -> impl Iterator<Item = usize> {
        let index = backup.stamp.as_ref().map(|stamp| stamp.entry.index);
        let begins = |at: usize| self.files.get(at).map(|file| Some(file.head.after.entry.index));
        let may_join =
            move |&at: &usize| begins(at) <= Some(index) && begins(at + 1).is_none_or(|it| it >= index);
        (0..self.files.len()).filter(may_join).filter(|&at| self.files[at].joins(backup).is_some())
    }
}

impl ChangesFile {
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
