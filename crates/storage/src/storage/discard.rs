//! Makes a directory that has never held anything empty again, so that it can become another cluster's.

use super::Storage;
use crate::failure::{Failure, sync_names};
use crate::header_map::MAP_FILES;
use crate::metadata::{self, COPIES};
use crate::reserve::SEGMENT_RESERVE;
use crate::segments::{self, TEMPORARY};
use crate::writer::{REPAIR_JOURNAL, REPAIR_RESERVE};
use crate::{Disk, Memory, guard, index, saved, subvolume, unread, version};

impl Storage {
    /// Deletes the memo, and the files that tie the directory to its cluster. The caller must know that the log is empty,
    /// and must not use this storage again. Returns false, and changes nothing, if there is a file that an empty log does not
    /// explain.
    pub fn discard(&self, disk: &dyn Disk, memory: &mut dyn Memory) -> Result<bool, Failure> {
        let ties = |name: &str| {
            segments::parse_name(name).is_some_and(|name| name.directory == self.directory())
                || (0..COPIES).any(|copy| name == metadata::name(copy))
                || name.starts_with(version::MARKER_PREFIX)
                || name.starts_with(subvolume::MARKER_PREFIX)
                || name.starts_with(saved::MARKER_PREFIX)
                || name.starts_with(unread::PREFIX)
                || name == REPAIR_JOURNAL
                || index::is_index(name)
                || MAP_FILES.contains(&name)
        };
        let may_stay = |name: &str| {
            [TEMPORARY, crate::HINTS].iter().any(|prefix| name.starts_with(prefix))
                || [REPAIR_RESERVE, SEGMENT_RESERVE, guard::MARKER].contains(&name)
        };
        let files = disk.list()?;
        if !files.iter().all(|(name, length)| ties(name) || may_stay(name) || *length == 0) {
            return Ok(false);
        }
        for (name, _) in files.iter().filter(|(name, _)| ties(name)) {
            disk.remove(name)?;
        }
        sync_names(disk)?;
        // Last, so that a start after a crash here still finds the directory empty, or else has all its evidence.
        memory.delete()?;
        Ok(true)
    }
}
