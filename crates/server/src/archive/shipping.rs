//! What to copy from a folder that is in use, so that the copy can be restored at every step.
//!
//! Nothing that goes may replace a file in the copy with less, whatever this folder has lost and whoever else ships there. So only
//! what has just been verified goes, and under a name that stands for those contents alone.

use super::file::{EXTENT, Extent, frame};
use super::{Archive, ChangesFile, FullBackup, Run, is_gone, numbers};
use anyhow::{Error, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// What the copy is known to have of this folder. To forget it only costs a second upload.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Shipped {
    /// How much of each file has gone, by its name here.
    pub lengths: BTreeMap<String, u64>,
    /// The last file of changes that the copy can restore, so that those before it need not be read again.
    restorable: Option<String>,
    extent: Option<Extent>,
    /// The finished files as they were at the last consignment, whether they could go or not.
    #[serde(default)]
    considered: BTreeMap<String, u64>,
    /// The copy has every write that was acknowledged before this.
    pub complete_at: Option<SystemTime>,
}

/// The first `bytes` of a file, which are whole.
pub struct Parcel {
    pub path: PathBuf,
    pub bytes: u64,
    /// In the copy.
    pub name: String,
}

pub struct Consignment {
    /// In the order in which to copy them.
    pub parcels: Vec<Parcel>,
    /// The name and contents of a file to write after those. The folder's own speaks of changes that the copy lacks.
    pub extent: Option<(&'static str, Vec<u8>)>,
    /// What the copy has after that.
    pub outcome: Shipped,
    /// Why some files do not go, or not in full.
    pub damage: Vec<Error>,
}

impl Shipped {
    pub fn note(&mut self, parcel: &Parcel) {
        self.lengths.insert(name_of(&parcel.path), parcel.bytes);
    }

    fn length_of(&self, path: &Path) -> u64 {
        self.lengths.get(&name_of(path)).copied().unwrap_or(0)
    }
}

impl Archive {
    /// `None` if no finished file is new. The last file of changes is finished once nothing has been written to it for `quiet`.
    pub fn consignment(&self, shipped: &Shipped, quiet: Duration) -> Result<Option<Consignment>> {
        let is_quiet = |path: &Path| {
            path.metadata()
                .and_then(|it| it.modified())
                .is_ok_and(|at| at.elapsed().is_ok_and(|age| age >= quiet))
        };
        let mut changes = Vec::from_iter(self.files());
        changes.retain(|&(run, at)| run.files[at].number < self.last_number || is_quiet(&run.files[at].path));
        changes.sort_by_key(|&(run, at)| run.files[at].number);
        let paths = changes.iter().map(|&(run, at)| &run.files[at].path);
        let paths = self.backups.iter().map(|it| &it.path).chain(paths);
        let considered =
            paths.filter_map(|path| Some((name_of(path), path.metadata().ok()?.len()))).collect();
        if considered == shipped.considered {
            return Ok(None);
        }

        let mut outcome = Shipped { considered, ..shipped.clone() };
        outcome.lengths.retain(|name, _| outcome.considered.contains_key(name));
        let length = |path: &Path| outcome.considered.get(&name_of(path)).copied().unwrap_or(0);
        let is_due = |path: &Path| length(path) > shipped.length_of(path);
        let (mut parcels, mut damage) = (Vec::new(), Vec::new());
        for backup @ FullBackup { path, .. } in self.backups.iter().filter(|it| is_due(&it.path)) {
            match backup.check() {
                Ok(()) => {
                    parcels.push(Parcel { path: path.clone(), bytes: length(path), name: name_of(path) })
                }
                Err(_) if is_gone(path) => {}
                Err(error) => damage.push(error),
            }
        }

        // Changes that no backup leads to would make the copy refuse `latest`. They wait for the next backup.
        let is_restorable = |&(run, at): &(&Run, usize)| {
            let known = run.files.iter().position(|it| Some(name_of(&it.path)) == shipped.restorable);
            known.is_some_and(|known| run.chain_to(at).find(|&it| it <= known) == Some(known))
                || self.check_base(run, at).is_ok()
        };
        let going = changes.iter().rposition(is_restorable).map_or(0, |last| last + 1);
        if let Some(&(run, at)) = changes[going..].last().filter(|_| self.has_backup_of_last_run()) {
            damage.extend(self.check_way_to(run, at).err());
        }
        changes.truncate(going);
        for &(run, at) in changes.iter().filter(|&&(run, at)| is_due(&run.files[at].path)) {
            let file @ ChangesFile { path, number, .. } = &run.files[at];
            let bytes = file.scan().bytes;
            if bytes > shipped.length_of(path) {
                let name = numbers::name(*number, (!run.is_sealed(at)).then_some(bytes));
                parcels.push(Parcel { path: path.clone(), bytes, name });
                damage.extend(file.end().1.err());
            }
        }
        parcels.iter().for_each(|parcel| outcome.note(parcel));

        let last = changes.last().map(|&(run, at)| &run.files[at]);
        let extent = last.map(|file| Extent { number: file.number, bytes: file.scan().bytes });
        let extent = extent.filter(|&it| Some(it) > shipped.extent);
        outcome.extent = extent.or(shipped.extent);
        outcome.restorable = last.map(|file| name_of(&file.path));
        let by_changes = last.map(|file| file.end().0.complete_at);
        let taken_at = |it: &FullBackup| Some(it.stamp.as_ref()?.at.min(it.name?.at));
        let has_gone = |it: &&FullBackup| outcome.length_of(&it.path) > 0 && it.check().is_ok();
        let by_a_backup = self.backups.iter().filter(|it| taken_at(it) > by_changes).rfind(has_gone);
        outcome.complete_at = by_a_backup.map_or(by_changes, taken_at);
        let extent = extent.map(|it| frame(&it)).transpose()?.map(|bytes| (EXTENT, bytes));
        Ok(Some(Consignment { parcels, extent, outcome, damage }))
    }
}

fn name_of(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}
