//! The record that this disk has been caught dropping syncs (R5).
//!
//! Only its name counts here. So no damage to a block takes it, it goes away with the disk, and a person can remove it or make it.
//! The server takes an empty one for a new catch, tells the other nodes on the disk, and notes in it that it has done so.

use crate::Disk;
use crate::failure::{Failure, sync_names};

/// The file's name.
pub const DROPS_SYNCS: &str = "drops-syncs";

pub fn is_marked(files: &[(String, u64)]) -> bool {
    files.iter().any(|(name, _)| name == DROPS_SYNCS)
}

/// A disk that has no room for it must still recover.
pub fn mark(disk: &dyn Disk) -> Result<(), Failure> {
    match disk.create(DROPS_SYNCS).and_then(|file| file.set_len(0)).map_err(Failure::Write) {
        Ok(()) => sync_names(disk),
        Err(failure) if failure.is_disk_full() => Ok(()),
        Err(failure) => Err(failure),
    }
}
