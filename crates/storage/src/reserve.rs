//! Keeps the blocks for one segment, so that a full disk can still replace one that is missing, or the missing end of one.
//!
//! Whatever filled the disk has taken the blocks of the lost file too. The log never grows into the reserve: only a write that
//! consensus cannot do without gets it.

use crate::Disk;
use crate::failure::{Failure, sync_file, sync_names};
use crate::scan::file_length;

pub const SEGMENT_RESERVE: &str = "segment-reserve";
/// It is made only while this many segments would fit, so that it takes no room that the node is about to need.
pub const SEGMENTS_TO_SPARE: u64 = 4;

/// Makes the file, unless the disk is short of room, and returns whether it did. The caller syncs its name.
pub fn make(disk: &dyn Disk, segment_bytes: u64) -> Result<bool, Failure> {
    if disk.free_bytes().is_some_and(|free| free < SEGMENTS_TO_SPARE * segment_bytes) {
        return Ok(false);
    }
    match disk.create(SEGMENT_RESERVE).and_then(|file| file.allocate(segment_bytes).map(|()| file)) {
        Ok(file) => sync_file(&*file).map(|()| true),
        Err(_) => {
            _ = disk.remove(SEGMENT_RESERVE);
            Ok(false)
        }
    }
}

/// Frees so many of its `bytes`, and returns whether it had any left. No repair can begin, and no log be deleted, until the metadata is saved.
pub fn give_up(disk: &dyn Disk, bytes: u64) -> Result<bool, Failure> {
    let Some(length) = file_length(&disk.list()?, SEGMENT_RESERVE).filter(|&length| length > 0) else {
        return Ok(false);
    };
    let file = disk.open(SEGMENT_RESERVE)?;
    file.set_len(length.saturating_sub(bytes))?;
    // Some file systems hand the blocks out again only once that is durable.
    sync_file(&*file).map(|()| true)
}

/// Whether some of it has been used, by the metadata, or by a file system that needed room to overwrite a block.
pub fn has_shrunk(files: &[(String, u64)], segment_bytes: u64) -> bool {
    file_length(files, SEGMENT_RESERVE).is_some_and(|length| length < segment_bytes)
}

/// Gives it the temporary name of a spare, and returns whether there was one. The name must last before the file gets any fill,
/// since only a spare is emptied by the next start.
pub fn take(disk: &dyn Disk, name: &str) -> Result<bool, Failure> {
    if disk.rename(SEGMENT_RESERVE, name).is_err() {
        return Ok(false);
    }
    sync_names(disk).map(|()| true)
}
