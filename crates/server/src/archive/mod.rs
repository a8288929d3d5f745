//! A folder that `caulk backup follow` keeps: full backups, and numbered files of the changes between them.
//!
//! Neither kind names the other. A backup's stamp and each change carry a receipt, whose hash covers all that came before. So
//! any backup joins the changes at its own entry, and can never be joined to another history's.

mod file;
mod moment;
mod replay;
#[cfg(test)]
mod tests;

pub use file::{Gap, Head, Page, Place, Writer, decode_page};
pub use moment::Moment;

use crate::backup::{self, Stamp};
use anyhow::{Context, Result, anyhow};
use caulk_node::Version;
use caulk_node::kv::Revision;
use file::{EXTENT, Extent};
use std::fs;
use std::path::{Path, PathBuf};

/// What the beginnings of its files say.
pub struct Archive {
    dir: PathBuf,
    /// Oldest first.
    pub runs: Vec<Run>,
    /// The backups from before any run, and those with no stamp.
    pub lone_backups: Vec<PathBuf>,
    /// Each names its file.
    pub unreadable: Vec<anyhow::Error>,
    /// That of the last file of changes, even if it cannot be read.
    last_number: u64,
    /// More changes were saved than are there.
    has_lost_its_end: bool,
}

/// Changes with no gap between them.
pub struct Run {
    /// Why it does not go on from the one before.
    pub gap: Option<Gap>,
    /// At least one.
    pub files: Vec<ChangesFile>,
    /// Those that were taken since it began, and before the next did. Oldest first.
    pub backups: Vec<FullBackup>,
}

pub struct ChangesFile {
    pub path: PathBuf,
    pub head: Head,
    number: u64,
}

#[derive(Clone)]
pub struct FullBackup {
    pub path: PathBuf,
    pub revision: Revision,
    pub stamp: Stamp,
}

impl Archive {
    pub fn open(dir: &Path) -> Result<Archive> {
        // First, since the changes may be growing.
        let saved = Extent::read(dir);
        let listed = fs::read_dir(dir).and_then(|files| files.map(|file| Ok(file?.path())).collect());
        let mut paths: Vec<PathBuf> = listed.with_context(|| format!("cannot read {}", dir.display()))?;
        paths.sort();
        let (runs, lone_backups, unreadable, last_number, has_lost_its_end) = Default::default();
        let mut archive =
            Archive { dir: dir.into(), runs, lone_backups, unreadable, last_number, has_lost_its_end };
        for path in &paths {
            if let Some(number) = name_within(path, "changes-", ".log").and_then(|it| it.parse().ok()) {
                archive.add_changes(path, number);
            }
        }
        saved.into_iter().for_each(|saved| archive.check_end(saved));
        for path in paths.into_iter().filter(|path| name_within(path, "backup-", ".caulk").is_some()) {
            archive.add_backup(path);
        }
        archive.runs.iter_mut().for_each(|run| run.backups.sort_by_key(|backup| backup.stamp.entry.index));
        Ok(archive)
    }

    fn add_changes(&mut self, path: &Path, number: u64) {
        self.last_number = number;
        let head = match file::Reader::open(path) {
            Ok((head, _)) => head,
            Err(_) if is_gone(path) => return,
            Err(error) => return self.unreadable.push(error.context(cannot_read(path))),
        };
        let before = self.runs.last().map(Run::last_file).filter(|before| before.head.run == head.run);
        let goes_on = before.is_some_and(|before| before.number + 1 == number);
        let gap = if before.is_some() { Some(Gap::Unreadable) } else { head.gap };
        let file = ChangesFile { path: path.into(), head, number };
        match self.runs.last_mut().filter(|_| goes_on) {
            Some(run) => run.files.push(file),
            None => self.runs.push(Run { gap, files: vec![file], backups: Vec::new() }),
        }
    }

    fn check_end(&mut self, saved: Extent) {
        // One that has gone since the folder was listed was no longer the last.
        let bytes = self.changes_path(self.last_number).metadata().map_or(u64::MAX, |file| file.len());
        self.has_lost_its_end = Extent { number: self.last_number, bytes } < saved;
        if self.has_lost_its_end {
            self.unreadable.push(anyhow!(
                "the last changes are lost: by {EXTENT}, {} is missing or cut short",
                self.changes_path(saved.number).display()
            ));
        }
    }

    fn changes_path(&self, number: u64) -> PathBuf {
        self.dir.join(format!("changes-{number:010}.log"))
    }

    fn add_backup(&mut self, path: PathBuf) {
        let backup = match backup::peek(&path) {
            Ok(Some((revision, stamp))) => FullBackup { path, revision, stamp },
            Ok(None) => return self.lone_backups.push(path),
            Err(_) if is_gone(&path) => return,
            Err(error) => {
                return self.unreadable.push(anyhow::Error::from(error).context(cannot_read(&path)));
            }
        };
        let began_before = |Head { cluster, after, .. }: &Head| {
            *cluster == backup.stamp.cluster
                && after.entry.index <= backup.stamp.entry.index
                && after.revision <= backup.revision
        };
        match self.runs.iter_mut().rfind(|run| began_before(&run.files[0].head)) {
            Some(run) => run.backups.push(backup),
            None => self.lone_backups.push(backup.path),
        }
    }

    /// The last file of changes, unless there is none, or it cannot be read.
    pub fn last_file(&self) -> Result<Option<&ChangesFile>, Gap> {
        let last = self.runs.last().map(Run::last_file);
        if last.map_or(0, |file| file.number) == self.last_number { Ok(last) } else { Err(Gap::Unreadable) }
    }

    /// Unless there is a `gap`, the last file must end at `after`.
    pub fn begin_file(
        self,
        version: Version,
        cluster: u64,
        after: Place,
        gap: Option<Gap>,
    ) -> Result<Writer> {
        let number = self.last_number + 1;
        let head = match self.last_file() {
            Ok(Some(last)) if gap.is_none() => Head { cluster, after, ..last.head },
            last => Head { cluster, after, run: number, gap: gap.or(last.err()) },
        };
        let path = self.changes_path(number);
        Writer::create(&path, number, version, &head)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// For each gap, the last backup that leads up to it. The changes after that may have the only copy of what the cluster lost.
    pub fn backups_before_gaps(&self) -> Vec<PathBuf> {
        let ended = self.runs.iter().rev().skip(1).filter(|run| !run.backups.is_empty());
        let last_backup = |run: &Run| {
            let (end, _) = run.last_file().end();
            let leads =
                |it: &&FullBackup| it.revision <= end.revision && it.stamp.entry.index <= end.entry.index;
            run.backups.iter().rfind(leads).or(run.backups.first()).map(|backup| backup.path.clone())
        };
        ended.filter_map(last_backup).collect()
    }

    /// The files of changes that no backup leads to any more. While any file cannot be read, that is not known.
    pub fn needless_files(&self) -> Vec<&Path> {
        let needless = self.runs.iter().flat_map(|run| {
            &run.files[..run.backups.first().map_or(run.files.len(), |oldest| run.file_of(oldest))]
        });
        let may_go = |file: &&ChangesFile| file.number < self.last_number && self.unreadable.is_empty();
        needless.filter(may_go).map(|file| &*file.path).collect()
    }
}

impl Run {
    pub fn last_file(&self) -> &ChangesFile {
        self.files.last().expect("a run has one")
    }

    /// Which of its files has what follows one of its backups.
    fn file_of(&self, backup: &FullBackup) -> usize {
        let begins_before = |file: &ChangesFile| file.head.after.entry.index <= backup.stamp.entry.index;
        self.files.iter().rposition(begins_before).expect("the first does")
    }
}

impl ChangesFile {
    pub fn pages(&self) -> Result<impl Iterator<Item = Result<Page>>> {
        let (_, pages) = file::Reader::open(&self.path).with_context(|| cannot_read(&self.path))?;
        Ok(pages.map(|page| page.with_context(|| cannot_read(&self.path))))
    }

    /// How far it can be read, and the error if that is not to its end.
    pub fn end(&self) -> (Place, Result<()>) {
        let mut end = self.head.after;
        let read = self.pages().and_then(|mut pages| pages.try_for_each(|page| page.map(|it| end = it.end)));
        (end, read)
    }
}

fn name_within<'a>(path: &'a Path, prefix: &str, suffix: &str) -> Option<&'a str> {
    path.file_name()?.to_str()?.strip_prefix(prefix)?.strip_suffix(suffix)
}

/// It was rotated away after the folder was listed.
fn is_gone(path: &Path) -> bool {
    path.symlink_metadata().is_err_and(|error| error.kind() == std::io::ErrorKind::NotFound)
}

fn cannot_read(path: &Path) -> String {
    format!("cannot read {}", path.display())
}
