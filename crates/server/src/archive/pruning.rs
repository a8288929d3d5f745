//! What may be deleted from a folder. A file that cannot be read now may be readable tomorrow, so it keeps what it would
//! need, by its name. It keeps nothing else, and goes when its turn comes.

use super::{Archive, FullBackup, Run};
use anyhow::{Context, Result};
use std::path::PathBuf;

impl Archive {
    /// For each gap, the last backup that leads up to it. The changes after that may have the only copy of what the cluster lost.
    pub fn backups_before_gaps(&self) -> Vec<PathBuf> {
        let last_backup = |run: &Run| {
            let leads = |it: &&FullBackup| run.files_joining(it).next().is_some() && it.check().is_ok();
            let may_lead = || self.backups.iter().rfind(|it| self.first_needed_by(it, run).is_some());
            self.backups.iter().rfind(leads).or_else(may_lead).map(|backup| backup.path.clone())
        };
        self.runs.iter().rev().skip(1).filter_map(last_backup).collect()
    }

    /// Whether a backup joins the last changes, or is one that they have yet to reach.
    pub fn has_backup_of_last_run(&self) -> bool {
        self.runs.last().is_some_and(|run| {
            let mut own =
                self.backups.iter().rev().filter(|it| it.cluster == Some(run.cluster) && it.stamp.is_some());
            own.any(|it| {
                run.files_joining(it).next().is_some() || it.order() > run.last_file().end().0.order()
            })
        })
    }

    /// The files of changes that no backup leads to any more, oldest first.
    pub fn needless_files(&self) -> Result<Vec<PathBuf>> {
        for unplaced in self.backups.iter().filter(|backup| backup.revision.is_none()) {
            unplaced.check().context("no changes are deleted until this backup is moved away")?;
        }
        let (mut needless, mut before) = (Vec::new(), 0);
        let holes = |from: u64, to: u64| self.holes.keys().copied().filter(move |it| (from..to).contains(it));
        for run in &self.runs {
            // Holes between two runs may have anything from before the second.
            let begins = self.beginning_of(run).unwrap_or(run.files[0].head.after).order();
            if !self.backups.iter().any(|it| it.revision.is_some() && it.order() < begins) {
                needless.extend(holes(before, run.id));
            }
            before = run.last_file().number;
            let needed = self.backups.iter().filter_map(|backup| self.first_needed_by(backup, run)).min();
            let needed = needed.unwrap_or(before + 1);
            needless.extend(run.files.iter().map(|file| file.number).filter(|&number| number < needed));
            needless.extend(holes(run.id, needed));
        }
        needless.sort();
        let files = self.files().map(|(run, at)| (run.files[at].number, &run.files[at].path));
        let mut all =
            Vec::from_iter(files.chain(self.holes.iter().map(|(&number, (path, _))| (number, path))));
        all.retain(|&(number, _)| number < before && needless.binary_search(&number).is_ok());
        all.sort();
        Ok(all.into_iter().map(|(_, path)| path.clone()).collect())
    }

    /// The number from which `backup` needs the files of `run`, or may once all can be read again.
    fn first_needed_by(&self, backup: &FullBackup, run: &Run) -> Option<u64> {
        let mut joined = run.files_joining(backup).map(|at| &run.files[at]);
        if let Some(first) = joined.next() {
            // While a cluster is idle, its files differ only in the times that they cover.
            let saved_at = backup.name.map(|name| name.at);
            let older = joined.take_while(|file| saved_at.is_none_or(|at| file.head.after.read_at <= at));
            return Some(older.last().unwrap_or(first).number);
        }
        let revision = backup.revision.filter(|_| backup.cluster == Some(run.cluster))?;
        let end = || self.saved.get(&run.id).and_then(|it| it.to).unwrap_or_else(|| run.last_file().end().0);
        let began = self.beginning_of(run);
        // One from just before the run may have the revision with which that began.
        let is_earlier = began.is_some_and(|from| {
            revision < from.revision || backup.order() < from.order() && backup.check().is_ok()
        });
        let before = run.files.iter().rfind(|file| file.head.after.revision < revision);
        (!is_earlier && revision <= end().revision).then(|| before.map_or(run.id, |file| file.number))
    }

    /// Each names a file of changes whose head cannot be read.
    pub fn unreadable(&self) -> impl Iterator<Item = &anyhow::Error> {
        self.holes.values().map(|(_, error)| error)
    }
}
