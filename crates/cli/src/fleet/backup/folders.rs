//! Where each cluster's backups are, and how long they stay.
//!
//! A cluster that has been restored gets a new folder, `NAME@SERIAL`. Its predecessor's site may return, and go on writing and
//! shipping files under the old names.

use crate::backup::folder::{Folder, newest};
use caulk_fleet::{Backups, Lock};
use caulk_server::archive::Archive;
use std::collections::BTreeMap;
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

/// What to tell a person who is about to found this cluster, if one of its name has left backups. Those outlast a site, unlike the
/// lock's record of the founding.
pub fn objection_to_founding(lock: &Lock, cluster: &str) -> Option<String> {
    let (_, dir) = folders_of(lock.backups.as_ref()?, cluster).pop_last()?;
    let evidence = if Archive::open(&dir).is_ok() {
        "has backups of it"
    } else {
        "cannot be read, and may have backups of it"
    };
    Some(format!(
        "{} {evidence}, and a founding would make an empty cluster. Run `caulk fleet restore`, or in pods \
         `caulk restore`. Only if it is to begin empty, move that folder away",
        dir.display()
    ))
}

/// Those that may have anything, by the serial of the restore with which each began. That of the founding has zero.
pub fn folders_of(backups: &Backups, cluster: &str) -> BTreeMap<u64, PathBuf> {
    let restored = Path::new(&backups.to).read_dir().into_iter().flatten().flatten().filter_map(|entry| {
        let serial = entry.file_name().to_str()?.strip_prefix(cluster)?.strip_prefix('@')?.parse().ok()?;
        Some((serial, entry.path()))
    });
    let is_empty =
        |dir: &Path| Archive::open(dir).is_ok_and(|it| it.backups.is_empty() && it.runs.is_empty());
    let all = restored.chain([(0, Path::new(&backups.to).join(cluster))]);
    all.filter(|(_, dir)| dir.is_dir() && !is_empty(dir)).collect()
}

/// Where the backup with this `hash` waits between `restore` and `apply`. No cluster can have that folder's name.
pub fn staged(backups: &Backups, cluster: &str, hash: &str) -> PathBuf {
    Path::new(&backups.to).join("_restoring").join(cluster).join(format!("{hash}.caulk"))
}
