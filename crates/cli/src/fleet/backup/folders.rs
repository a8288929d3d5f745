//! Where each cluster's backups are, and how long they stay.

use crate::backup::folder::{Folder, newest};
use caulk_fleet::{Backups, Lock};
use caulk_server::archive::Archive;
use std::path::Path;
use std::time::Duration;

/// It keeps them by number as well as by age, so that neither a long outage nor a clock that jumps leaves only one.
pub fn folder(backups: &Backups, cluster: &str) -> Folder {
    Folder {
        dir: Path::new(&backups.to).join(cluster),
        keep: backups.how_many(),
        keep_for: Some(Duration::from_secs(backups.keep_s)),
    }
}

/// Of the cluster's newest backup. It is endless if there is none.
pub fn age(backups: &Backups, cluster: &str) -> Duration {
    newest(&folder(backups, cluster).dir).and_then(|at| at.elapsed().ok()).unwrap_or(Duration::MAX)
}

/// What to tell a person who is about to found this cluster, if one of its name has left backups. Those outlast a site, unlike the
/// lock's record of the founding.
pub fn objection_to_founding(lock: &Lock, cluster: &str) -> Option<String> {
    let dir = Some(folder(lock.backups.as_ref()?, cluster).dir).filter(|dir| dir.is_dir())?;
    let evidence = match Archive::open(&dir) {
        Ok(archive) if archive.backups.is_empty() && archive.runs.is_empty() => return None,
        Ok(_) => "has backups of it",
        Err(_) => "cannot be read, and may have backups of it",
    };
    Some(format!(
        "{} {evidence}, and a founding would make an empty cluster. Stop its members, run `caulk restore` for each, start \
         them, and run `caulk fleet apply`. Only if it is to begin empty, move that folder away",
        dir.display()
    ))
}
