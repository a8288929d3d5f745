//! The record that this disk has been caught dropping syncs (R5).
//!
//! It is an empty file. So no damage to a block takes it, it goes away with the disk, and a person can remove it or make it.

use crate::Disk;
use crate::failure::{Failure, sync_names};

/// The file's name.
pub const DROPS_SYNCS: &str = "drops-syncs";

pub fn is_marked(files: &[(String, u64)]) -> bool {
    files.iter().any(|(name, _)| name == DROPS_SYNCS)
}

/// A disk that has no room for it must still recover.
pub fn mark(disk: &dyn Disk) -> Result<(), Failure> {
    match disk.create(DROPS_SYNCS).map_err(Failure::Write) {
        Ok(_) => sync_names(disk),
        Err(failure) if failure.is_disk_full() => Ok(()),
        Err(failure) => Err(failure),
    }
}
