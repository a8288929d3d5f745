//! What to copy from a folder that is in use, so that the copy can be restored at every step.

use super::Archive;
use super::file::{EXTENT, Extent, frame};
use anyhow::Result;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

pub struct Consignment {
    /// In the order in which to copy them.
    pub files: Vec<PathBuf>,
    /// The name and contents of a file to write after those. The folder's own speaks of changes that the copy lacks.
    pub extent: Option<(&'static str, Vec<u8>)>,
    /// The copy then has every write that was acknowledged before this.
    pub complete_at: Option<SystemTime>,
}

impl Archive {
    /// The files that are finished. The last file of changes is, once nothing has been written to it for so long.
    pub fn finished_files(&self, quiet: Duration) -> Vec<PathBuf> {
        let is_quiet = |path: &PathBuf| {
            path.metadata()
                .and_then(|it| it.modified())
                .is_ok_and(|at| at.elapsed().is_ok_and(|age| age >= quiet))
        };
        let changes = self.runs.iter().flat_map(|run| &run.files);
        let finished = changes.filter(|it| it.number < self.last_number || is_quiet(&it.path));
        self.backups.iter().map(|it| &it.path).chain(finished.map(|it| &it.path)).cloned().collect()
    }

    /// Of `files`, from [`Archive::finished_files`]. It reads the last of them.
    pub fn consignment(&self, files: Vec<PathBuf>) -> Result<Consignment> {
        let mut changes = self.runs.iter().flat_map(|run| run.files.iter().map(move |file| (run, file)));
        let last = changes.rfind(|(_, file)| files.contains(&file.path));
        let extent = last.map(|(_, file)| frame(&Extent { number: file.number, bytes: file.scan().bytes }));
        let is_restorable =
            |id| self.runs.last().is_some_and(|it| it.id == id) && self.has_backup_of_last_run();
        let by_changes =
            last.filter(|(run, _)| is_restorable(run.id)).map(|(_, file)| file.end().0.complete_at);
        let by_backups =
            self.backups.iter().filter_map(|it| Some(it.stamp.as_ref()?.at.min(it.name?.at))).max();
        Ok(Consignment {
            files,
            extent: extent.transpose()?.map(|bytes| (EXTENT, bytes)),
            complete_at: by_changes.max(by_backups),
        })
    }
}
