//! Where each cluster's backups are, and how long they stay.

use crate::backup::folder::{Folder, newest};
use caulk_fleet::Backups;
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
