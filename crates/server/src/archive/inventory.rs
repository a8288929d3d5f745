//! All that a folder can restore, and all that it has lost. `caulk backup list` and `verify` both print this.

use super::changes::unwatched;
use super::file::Saved;
use super::{Archive, FullBackup, Gap, Place, Run, is_gone, numbers};
use anyhow::{Error, Result, anyhow, bail, ensure};
use caulk_node::kv::Revision;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// How often a folder is read, while its follower deletes files from under the reader.
const MOST_READINGS: usize = 10;

pub struct Inventory {
    pub archive: Archive,
    /// For each of its runs, oldest first.
    pub spans: Vec<Vec<Span>>,
    /// The whole backups that join no changes.
    pub lone_backups: Vec<PathBuf>,
    /// What is damaged or missing.
    pub flaws: Vec<Error>,
}

/// A whole backup, and the whole changes after it.
pub struct Span {
    pub from: Revision,
    /// The first time that can be restored.
    pub since: SystemTime,
    pub to: Place,
    /// Times at which nothing was fetched, so that they cannot be named. Their revisions can.
    pub unwatched: Vec<Range<SystemTime>>,
    /// The whole ones, oldest first.
    pub backups: Vec<PathBuf>,
}

impl Inventory {
    /// It reads every file.
    pub fn of(dir: &Path) -> Result<Inventory> {
        let mut inventory = Archive::open(dir)?.inventory();
        for _ in 1..MOST_READINGS {
            let Inventory { archive: Archive { runs, backups, .. }, flaws, .. } = &inventory;
            let changes = runs.iter().flat_map(|run| &run.files).map(|file| &file.path);
            if flaws.is_empty() || !backups.iter().map(|it| &it.path).chain(changes).any(|it| is_gone(it)) {
                break;
            }
            inventory = Archive::open(dir)?.inventory();
        }
        Ok(inventory)
    }
}

impl Archive {
    fn inventory(self) -> Inventory {
        let mut flaws = Vec::from_iter(self.backups.iter().filter_map(|backup| backup.check().err()));
        flaws.extend(self.unreadable().map(|error| anyhow!("{error:#}")));
        flaws.extend(self.saved.values().filter_map(|saved| self.check_beginning(saved).err()));
        let spans = Vec::from_iter(self.runs.iter().map(|run| self.spans_of(run)));
        for (at, run) in self.runs.iter().enumerate() {
            flaws.extend((1..run.files.len()).filter_map(|next| self.check_link(run, next - 1).err()));
            flaws.extend(self.runs.get(at + 1).and_then(|next| self.check_gap(run, next).err()));
            // The newest backup may be a moment ahead of the changes, and have replaced the one before.
            let is_overtaken = || at + 1 == self.runs.len() && self.has_backup_of_last_run();
            if spans[at].is_empty() && !is_overtaken() {
                flaws.push(anyhow!("no full backup leads to the changes up to {}", run.last_file().end().0));
            }
        }
        flaws.extend(self.check_end().err());
        let is_joined = |it: &FullBackup| spans.iter().flatten().any(|span| span.backups.contains(&it.path));
        let lone = self.backups.iter().filter(|it| it.check().is_ok() && !is_joined(it));
        Inventory { lone_backups: lone.map(|it| it.path.clone()).collect(), archive: self, spans, flaws }
    }

    fn spans_of(&self, run: &Run) -> Vec<Span> {
        // For each file so far, the span that has its end.
        let (mut spans, mut ending) = (Vec::<Span>::new(), Vec::<Option<usize>>::new());
        for (at, file) in run.files.iter().enumerate() {
            let mut open = run.file_before(at).and_then(|before| ending[before]);
            let mut times = Vec::from_iter(open.and_then(|it| unwatched(spans[it].to, file.head.after)));
            for backup in &self.backups {
                if let (Some(since), Some(from), Ok(())) =
                    (file.joins(backup), backup.revision, backup.check())
                {
                    let (unwatched, backups) = Default::default();
                    let span = *open.get_or_insert_with(|| {
                        spans.push(Span { from, since, to: file.head.after, unwatched, backups });
                        spans.len() - 1
                    });
                    let span = &mut spans[span];
                    span.backups.extend((!span.backups.contains(&backup.path)).then(|| backup.path.clone()));
                }
            }
            if let Some(span) = open.map(|it| &mut spans[it]) {
                span.to = std::cmp::max_by_key(span.to, file.scan().end, Place::order);
                times.extend(file.scan().unwatched.iter().cloned());
                times.into_iter().for_each(|times| span.leave_out(times));
            }
            ending.push(open);
        }
        spans
    }

    /// The first files of a run are deleted only once no backup leads to them.
    pub(super) fn check_beginning(&self, saved: &Saved) -> Result<()> {
        // If none of its files is left, and none says where it ended, that was before the next began.
        let next = self.runs.iter().filter(|run| run.id >= saved.run).min_by_key(|run| run.id);
        let next = next.map(|run| run.files[0].head.after);
        let gone = Saved { to: next.into_iter().chain(saved.to).min_by_key(Place::order), ..*saved };
        match (self.backups.iter().find(|backup| backup.is_amid(&gone)), gone.to) {
            (Some(backup), Some(to)) => {
                bail!("the changes from {} up to {to} are missing", backup.path.display())
            }
            _ => Ok(()),
        }
    }

    fn check_link(&self, run: &Run, at: usize) -> Result<()> {
        let (file, next) = (&run.files[at], &run.files[at + 1]);
        self.check_numbers(file.number + 1..next.number)?;
        if run.file_before(at + 1).is_none() {
            let (end, read) = file.end();
            read?;
            let or = if next.number - file.number == 1 { "" } else { ", or the file after it is missing" };
            ensure!(
                self.holes.keys().any(|it| (file.number..next.number).contains(it)),
                "{} is cut short after {end}{or}",
                file.path.display()
            );
        }
        Ok(())
    }

    /// Holes are told by themselves. Nothing says how many numbers an earlier series had.
    fn check_numbers(&self, between: Range<u64>) -> Result<()> {
        let mut in_series = between.start.max(numbers::series_of(between.end))..between.end;
        let missing = in_series.find(|number| !self.holes.contains_key(number));
        missing.map_or(Ok(()), |number| Err(anyhow!("{} is missing", self.changes_path(number).display())))
    }

    /// The last changes before a gap may be the only copy of their writes.
    fn check_gap(&self, run: &Run, next: &Run) -> Result<()> {
        let file = run.last_file();
        let ((end, read), path) = (file.end(), file.path.display());
        ensure!(next.gap != Some(Gap::Unreadable), "there is a gap after {end}: {}", Gap::Unreadable);
        let saved_to = self.saved.get(&run.id).and_then(|saved| saved.to);
        if saved_to.is_some_and(|to| to.entry == end.entry) {
            return Ok(());
        }
        read?;
        self.check_numbers(file.number + 1..next.id)?;
        ensure!(saved_to.is_none(), "{path} is cut short after {end}, or the file after it is missing");
        // If no head says where it ended, a page that was never finished cannot be told from one that was cut.
        ensure!(
            file.path.metadata()?.len() == file.scan().bytes,
            "{path} is cut short after {end}, or caulk 0.2 was killed as it wrote more. The changes up to there are intact"
        );
        Ok(())
    }
}

impl Span {
    fn leave_out(&mut self, times: Range<SystemTime>) {
        match self.unwatched.last_mut() {
            _ if times.end <= self.since => {}
            Some(last) if times.start <= last.end => last.end = times.end,
            _ => self.unwatched.push(times),
        }
    }
}
