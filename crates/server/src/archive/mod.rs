//! A folder that `caulk backup follow` keeps: full backups, and numbered files of the changes between them.
//!
//! Neither kind names the other. A backup's stamp and each change carry a receipt, whose hash covers all that came before. So
//! a backup joins the changes only where they have its cluster and receipt, and so does one file of changes the next.
//! Restoring, listing, verifying and pruning all go by those two joins, in [`Run`].

mod changes;
mod choice;
mod file;
mod full;
mod inventory;
mod moment;
mod numbers;
mod pruning;
#[cfg(test)]
mod random_tests;
mod replay;
mod shipping;
#[cfg(test)]
mod tests;

pub use changes::{ChangesFile, Run};
pub use file::{Gap, Head, Page, Place, Writer, decode_page, leads_to};
pub use full::{FullBackup, Name};
pub use inventory::{Inventory, Span};
pub use moment::Moment;
pub use shipping::{Consignment, Parcel, Shipped};

use anyhow::{Context, Result, bail, ensure};
use caulk_node::Version;
use file::{EXTENT, Extent, Saved};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Opening one reads only the beginnings of its files. The rest of a file is read once, when it is needed.
pub struct Archive {
    dir: PathBuf,
    /// By the numbers of their last files.
    pub runs: Vec<Run>,
    /// Whole or not, oldest first.
    pub backups: Vec<FullBackup>,
    /// The files of changes whose heads cannot be read, by number.
    holes: BTreeMap<u64, (PathBuf, anyhow::Error)>,
    /// What the heads say of each run, even of one that has no file left.
    saved: BTreeMap<u64, Saved>,
    extent: Option<Extent>,
    /// That of the last file of changes, even if it cannot be read.
    last_number: u64,
}

impl Archive {
    pub fn open(dir: &Path) -> Result<Archive> {
        // First, since the changes may be growing.
        let extent = Extent::read(dir);
        let listed = fs::read_dir(dir).and_then(|files| files.map(|file| Ok(file?.path())).collect());
        let mut paths: Vec<PathBuf> = listed.with_context(|| cannot_read(dir))?;
        // Of two copies of one file, the longer comes last.
        let place = |(number, bytes): (u64, Option<u64>)| (number, bytes.unwrap_or(u64::MAX));
        paths.sort_by_cached_key(|path| (numbers::parse(path).map(place), path.clone()));
        let (runs, backups, holes, saved, last_number) = Default::default();
        let mut archive = Archive { dir: dir.into(), runs, backups, holes, saved, extent, last_number };
        for path in paths {
            if let Some((number, _)) = numbers::parse(&path) {
                archive.add_changes(&path, number);
            } else if name_within(&path, "backup-", ".caulk").is_some() {
                archive.backups.extend(Some(FullBackup::peek(path)).filter(|it| !is_gone(&it.path)));
            }
        }
        archive.backups.sort_by_key(FullBackup::order);
        let files = archive.runs.iter().flat_map(|run| &run.files).map(|file| file.head.after.entry);
        let backups = archive.backups.iter().filter_map(|backup| Some(backup.stamp.as_ref()?.entry));
        let joints = Arc::new(BTreeSet::from_iter(files.chain(backups).map(|entry| entry.index)));
        for run in &mut archive.runs {
            run.files.iter_mut().for_each(|file| file.joints = joints.clone());
        }
        Ok(archive)
    }

    fn add_changes(&mut self, path: &Path, number: u64) {
        self.last_number = number;
        let (head, saved) = match file::Reader::open(path) {
            Ok((head, saved, _)) => (head, saved),
            Err(_) if is_gone(path) => return,
            Err(error) => {
                return drop(self.holes.insert(number, (path.into(), error.context(cannot_read(path)))));
            }
        };
        self.saved.extend(saved.into_iter().map(|saved| (saved.run, saved)));
        let Head { run: id, cluster, gap, .. } = head;
        let file = ChangesFile::new(path.into(), head, number);
        let known = self.runs.iter().rposition(|run| (run.id, run.cluster) == (id, cluster));
        let mut run = known.map_or(Run { id, cluster, gap, files: Vec::new() }, |at| self.runs.remove(at));
        run.files.push(file);
        self.runs.push(run);
    }

    /// Each file of changes, as a place in its run.
    fn files(&self) -> impl DoubleEndedIterator<Item = (&Run, usize)> {
        self.runs.iter().flat_map(|run| (0..run.files.len()).map(move |at| (run, at)))
    }

    /// Whether it has any trace of changes, readable or not.
    pub fn was_followed(&self) -> bool {
        self.last_number > 0 || !is_gone(&self.dir.join(EXTENT))
    }

    /// It has nothing, and no sign of having lost anything.
    pub fn is_empty(&self) -> bool {
        self.backups.is_empty() && !self.was_followed()
    }

    /// The one whose changes it has last, or else all that it has backups of. A restore gives a cluster a new id.
    pub fn clusters(&self) -> Vec<u64> {
        let all = BTreeSet::from_iter(self.backups.iter().filter_map(|backup| backup.cluster));
        self.runs.last().map_or(Vec::from_iter(all), |run| vec![run.cluster])
    }

    fn changes_path(&self, number: u64) -> PathBuf {
        self.dir.join(numbers::name(number, None))
    }

    /// The last file of changes, unless there is none, or it cannot be read.
    pub fn last_file(&self) -> Result<Option<&ChangesFile>, Gap> {
        let last = self.runs.last().map(Run::last_file);
        if last.map_or(0, |file| file.number) == self.last_number { Ok(last) } else { Err(Gap::Unreadable) }
    }

    /// The extent, if it says that more changes were saved than can be read.
    fn lost_end(&self) -> Option<Extent> {
        let extent = self.extent?;
        let reaches = |file: &ChangesFile| {
            numbers::series_of(file.number) == numbers::series_of(extent.number)
                && (file.number > extent.number
                    || file.number == extent.number && file.scan().bytes >= extent.bytes)
        };
        (!self.runs.iter().flat_map(|run| &run.files).any(reaches)).then_some(extent)
    }

    /// Fails unless the changes are known to end where they seem to.
    pub fn check_end(&self) -> Result<()> {
        let Ok(last) = self.last_file() else { bail!("the last changes cannot be read") };
        last.map_or(Ok(()), |file| file.end().1)?;
        if let Some(Extent { number, .. }) = self.lost_end() {
            let path = self.changes_path(number);
            bail!("the last changes are lost: by {EXTENT}, {} is missing or cut short", path.display());
        }
        ensure!(
            self.extent.is_some() || !self.was_followed(),
            "{EXTENT} is missing or damaged, so it is not known whether the last changes are there"
        );
        Ok(())
    }

    /// Unless there is a `gap`, the last file must end at `after`. `own` is the last file that this process began.
    pub fn begin_file(
        self,
        own: Option<u64>,
        version: Version,
        cluster: u64,
        after: Place,
        gap: Option<Gap>,
    ) -> Result<Writer> {
        let number = numbers::after(self.last_number, own == Some(self.last_number));
        let number = number.with_context(|| format!("no number is left in {}", self.dir.display()))?;
        let head = match self.last_file() {
            Ok(Some(last)) if gap.is_none() => Head { cluster, after, ..last.head },
            last => {
                // What is lost can no longer be fetched, and the extent that shows it is about to be replaced.
                let gap = self.lost_end().map(|_| Gap::Unreadable).or(gap).or(last.err());
                Head { cluster, after, run: number, gap }
            }
        };
        let path = self.changes_path(number);
        Writer::create(&path, number, version, &head, &self.saved_before(&head))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// What a new file is to say of the runs so far, for as long as anything of them is in the folder.
    fn saved_before(&self, head: &Head) -> Vec<Saved> {
        let mut all = self.saved.clone();
        if let Some(run) = self.runs.last()
            && let Some(from) = self.beginning_of(run)
        {
            let to = (run.id != head.run).then(|| run.last_file().end().0);
            all.insert(run.id, Saved { run: run.id, cluster: run.cluster, from, to });
        }
        let matters = |saved: &Saved| {
            self.runs.iter().any(|run| run.id == saved.run) || self.backups.iter().any(|it| it.is_amid(saved))
        };
        all.into_values().filter(matters).collect()
    }

    /// Its changes were saved from here on, if not earlier. That is not known if only a hole could tell.
    fn beginning_of(&self, run: &Run) -> Option<Place> {
        let first = &run.files[0];
        let is_first = !self.holes.keys().any(|number| (run.id..first.number).contains(number));
        self.saved.get(&run.id).map(|saved| saved.from).or(is_first.then_some(first.head.after))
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
