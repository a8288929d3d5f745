//! A disk that would not do as it was told.

use crate::{Disk, File};
use std::io;

/// After either, what is on the disk must be found out again by opening it afresh.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("a write failed: {0}")]
    Write(#[from] io::Error),
    /// Never retried or trusted: like a power loss, it may have cost any write that was not yet synced.
    #[error("a sync failed: {0}")]
    Sync(io::Error),
}

impl Failure {
    pub fn is_disk_full(&self) -> bool {
        let (Failure::Write(error) | Failure::Sync(error)) = self;
        matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
    }
}

pub fn sync_file(file: &dyn File) -> Result<(), Failure> {
    file.sync().map_err(Failure::Sync)
}

pub fn sync_names(disk: &dyn Disk) -> Result<(), Failure> {
    disk.sync().map_err(Failure::Sync)
}
