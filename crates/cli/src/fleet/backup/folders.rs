//! Where each cluster's backups are, and how long they stay.
//!
//! A cluster that has been restored gets a new folder, `NAME@SERIAL`. Its predecessor's site may return, and go on writing and
//! shipping files under the old names.

use crate::backup::folder::Folder;
use crate::backup::lookout::newest;
use anyhow::{Context, Result, bail};
use caulk_fleet::{Backups, Lock};
use caulk_server::archive::Archive;
use caulk_server::missing_mount;
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// It keeps them by number as well as by age, so that neither a long outage nor a clock that jumps leaves only one.
pub fn folder(lock: &Lock, backups: &Backups, cluster: &str) -> Folder {
    let restored = lock.clusters.get(cluster).and_then(|it| it.restored.as_ref());
    Folder {
        dir: Path::new(&backups.to).join(restored.map_or(cluster.into(), |it| it.mark(cluster))),
        keep: backups.how_many(),
        keep_for: Some(Duration::from_secs(backups.keep_s)),
    }
}

/// Of the cluster's newest backup. It is endless if there is none.
pub fn age(lock: &Lock, backups: &Backups, cluster: &str) -> Duration {
    newest(&folder(lock, backups, cluster).dir).and_then(|at| at.elapsed().ok()).unwrap_or(Duration::MAX)
}

/// What to tell a person who is about to found this cluster, unless it can be seen that none of its name has left backups. Those
/// outlast a site, unlike the lock's record of the founding.
pub fn objection_to_founding(lock: &Lock, cluster: &str) -> Option<String> {
    Some(match folders_of(lock.backups.as_ref()?, cluster) {
        Ok(mut folders) => format!(
            "{} has backups of it, and a founding would make an empty cluster. Run `caulk fleet restore`, or in pods \
             `caulk restore`. Only if it is to begin empty, move that folder away",
            folders.pop_last()?.1.display()
        ),
        Err(error) if is_out_of_sight(lock.backups.as_ref()?) => format!(
            "it may have backups, and a founding would make an empty cluster: {error:#}. Run this on a machine that has the \
             backups. Only if the fleet has never had any, make the folder here"
        ),
        Err(error) => format!("it may have backups, and a founding would make an empty cluster: {error:#}"),
    })
}

/// Whether `backups.to` does not exist on this machine, and is on no disk that only wants mounting.
pub fn is_out_of_sight(backups: &Backups) -> bool {
    let to = Path::new(&backups.to);
    to.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
        && missing_mount(to).is_ok_and(|it| it.is_none())
}

/// Those that have anything, by the serial of the restore with which each began. That of the founding has zero.
pub fn folders_of(backups: &Backups, cluster: &str) -> Result<BTreeMap<u64, PathBuf>> {
    let missing = missing_mount(Path::new(&backups.to));
    if let Some(point) = missing.with_context(|| format!("cannot see which disk {} is on", backups.to))? {
        bail!("{} is not mounted, though /etc/fstab or a unit of systemd has it. Mount it", point.display());
    }
    let listed = Path::new(&backups.to).read_dir().and_then(Iterator::collect);
    let entries: Vec<_> = listed.with_context(|| format!("cannot read {}", backups.to))?;
    let mut folders = BTreeMap::new();
    for entry in entries {
        if let Some(serial) = entry.file_name().to_str().and_then(|name| serial_of(name, cluster))
            && !Archive::open(&entry.path())?.is_empty()
        {
            folders.insert(serial, entry.path());
        }
    }
    Ok(folders)
}

/// If a folder with this `name` is one of the cluster's.
pub fn serial_of(name: &str, cluster: &str) -> Option<u64> {
    match name.strip_prefix(cluster)? {
        "" => Some(0),
        rest => rest.strip_prefix('@')?.parse().ok(),
    }
}

/// Where the backup with this `hash` waits between `restore` and `apply`. No cluster can have that folder's name.
pub fn staged(backups: &Backups, cluster: &str, hash: &str) -> PathBuf {
    Path::new(&backups.to).join("_restoring").join(cluster).join(format!("{hash}.caulk"))
}
