//! A full backup in a folder: its name, and what is known of it even if it is damaged.

use super::file::{Order, Saved};
use super::{cannot_read, name_within};
use crate::backup::{self, Stamp};
use anyhow::{Context, Result, anyhow};
use caulk_node::kv::{Revision, Store};
use caulk_node::storage::Unsupported;
use caulk_node::{Version, Versions};
use std::fmt;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::SystemTime;

/// Such as `backup-20270105T061500Z-c5f0e19d2a4b7c836-h0-r8812.caulk`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Name {
    /// In whole seconds, by the clock of whoever saved it.
    pub at: SystemTime,
    pub cluster: u64,
    /// The revision at which the cluster's present history began.
    pub history: Revision,
    pub revision: Revision,
}

impl Name {
    pub fn of(path: &Path) -> Option<Name> {
        let (time, rest) = name_within(path, "backup-", ".caulk")?.split_once("-c")?;
        let (cluster, rest) = rest.split_once("-h")?;
        let (history, revision) = rest.split_once("-r")?;
        let [year, month, day_and_hour, minute, second] =
            [0..4, 4..6, 6..11, 11..13, 13..time.len()].map(|part| time.get(part));
        let time = format!("{}-{}-{}:{}:{}", year?, month?, day_and_hour?, minute?, second?);
        Some(Name {
            at: humantime::parse_rfc3339(&time).ok()?,
            cluster: u64::from_str_radix(cluster, 16).ok()?,
            history: Revision(history.parse().ok()?),
            revision: Revision(revision.parse().ok()?),
        })
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let time = humantime::format_rfc3339_seconds(self.at).to_string().replace(['-', ':'], "");
        write!(f, "backup-{time}-c{:x}-h{}-r{}.caulk", self.cluster, self.history.0, self.revision.0)
    }
}

pub struct FullBackup {
    pub path: PathBuf,
    pub name: Option<Name>,
    /// It is not verified. But a damaged one joins no changes that it does not belong to.
    pub(super) stamp: Option<Stamp>,
    /// These two are from its name, unless the file is whole and says otherwise.
    pub(super) cluster: Option<u64>,
    pub(super) revision: Option<Revision>,
    failure: OnceLock<Option<String>>,
}

impl FullBackup {
    pub(super) fn peek(path: PathBuf) -> FullBackup {
        let (name, (own_revision, stamp)) = (Name::of(&path), backup::peek(&path).ok().flatten().unzip());
        let own = (stamp.as_ref().map(|stamp| stamp.cluster), own_revision);
        let (cluster, revision) = name.map(|name| (name.cluster, name.revision)).unzip();
        let mut backup = FullBackup { path, name, stamp, cluster, revision, failure: OnceLock::new() };
        if backup.stamp.is_some() && own != (cluster, revision) && backup.check().is_ok() {
            (backup.cluster, backup.revision) = own;
        }
        backup
    }

    /// Fails unless it is whole. The first call reads all of it.
    pub fn check(&self) -> Result<()> {
        let read = || {
            let (version, _) = backup::read(File::open(&self.path)?, drop)?;
            anyhow::Ok(Unsupported::check("the backup", version, Versions::SUPPORTED)?)
        };
        let failure = self.failure.get_or_init(|| read().err().map(|error| format!("{error:#}")));
        failure.clone().map_or(Ok(()), |failure| Err(anyhow!(failure).context(cannot_read(&self.path))))
    }

    pub(super) fn load(&self) -> Result<(Store, Stamp, Version)> {
        let loaded = backup::load(&self.path).with_context(|| cannot_read(&self.path))?;
        let unknown =
            || format!("{} does not say which cluster it is of; name that file", self.path.display());
        Ok((loaded.store, loaded.stamp.with_context(unknown)?, loaded.version))
    }

    /// At the latest, by the clocks of the member and of whoever saved it.
    pub(super) fn taken_at(&self) -> Option<SystemTime> {
        self.name.map(|name| name.at).max(self.stamp.as_ref().map(|stamp| stamp.at))
    }

    pub(super) fn order(&self) -> Order {
        (self.revision, self.stamp.as_ref().map(|stamp| stamp.entry.index))
    }

    /// Whether it was taken within these changes, and before their end.
    pub(super) fn is_amid(&self, saved: &Saved) -> bool {
        self.cluster == Some(saved.cluster)
            && saved.from.order() <= self.order()
            && saved.to.is_none_or(|to| self.order() < to.order())
    }
}

#[test]
fn a_name_gives_back_its_parts() {
    let at = SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(1_800_012_345);
    let name = Name { at, cluster: 0xc1, history: Revision(0), revision: Revision(7) };
    assert_eq!(name.to_string(), "backup-20270115T112545Z-cc1-h0-r7.caulk");
    assert_eq!(Name::of(Path::new(&name.to_string())), Some(name));
}
