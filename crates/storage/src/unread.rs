//! Keeps hold of metadata that a start has given up as unreadable, in case the errors pass after all.
//!
//! Bad blocks are cured only by a write, so a node cannot wait for them for ever. But it need not write over these very files.
//! New ones take their names, and the old stay open for as long as the process may have a use for them.

use crate::failure::{Failure, sync_file};
use crate::memo::StoredMemo;
use crate::metadata::{self, BUSY, COPIES, Copy};
use crate::scan::file_length;
use crate::segments::TEMPORARY;
use crate::{Disk, File, Memory, Settings, Storage};
use caulk_consensus::{Metadata, Skipped};

/// Files of the metadata that could not be read, and have lost their names.
pub struct UnreadMetadata {
    files: Vec<(usize, Box<dyn File>)>,
    /// As it was then. It may show that these were not the files of the last run.
    memo: Option<StoredMemo>,
    block_bytes: u64,
}

impl UnreadMetadata {
    /// Call this before a start that gives them up. It returns `None` if some copy can be read, or the disk has no room.
    pub fn keep(disk: &dyn Disk, memory: &mut dyn Memory, settings: &Settings) -> Option<UnreadMetadata> {
        let reads = Vec::from_iter((0..COPIES).map(|copy| metadata::try_read(disk, copy)));
        if reads.iter().any(|read| matches!(read, Ok(Some(_)))) {
            return None;
        }
        let unread = (0..COPIES).filter(|&copy| reads[copy].is_err());
        let files = Vec::from_iter(unread.filter_map(|copy| Some((copy, replace(disk, copy).ok()?))));
        let memo = StoredMemo::load(memory, &settings.owner, settings.versions);
        (!files.is_empty()).then(|| UnreadMetadata { files, memo, block_bytes: disk.block_bytes() })
    }

    /// The newest metadata, once two copies can be read, if a start would have believed it of the directory that `storage` has open.
    pub fn read(&self, storage: &Storage) -> Option<Metadata> {
        let read = |(copy, file): &(usize, Box<dyn File>)| {
            metadata::read_file(&**file, *copy, self.block_bytes).ok()?
        };
        let copies = Vec::from_iter(self.files.iter().filter_map(read));
        let is_own = |copy: &Copy| {
            !copy.copied
                && copy.version <= storage.version()
                && (copy.stored.cluster, copy.stored.directory)
                    == (storage.cluster(), Some(storage.directory()))
        };
        let is_believed = copies.len() >= 2 && copies.iter().all(is_own);
        let has_last_save = copies.iter().any(|copy| copy.number == BUSY);
        let mut newest =
            copies.into_iter().max_by_key(|copy| copy.stored.sequence).filter(|_| is_believed)?.stored;
        // R9: what older metadata calls skipped may have been fetched since, and lost.
        if !has_last_save {
            newest.metadata.skipped = Skipped::default();
        }
        let is_of_last_run = self
            .memo
            .as_ref()
            .is_none_or(|memo| memo.directory != storage.directory() || memo.is_of(newest.run_id));
        is_of_last_run.then_some(newest.metadata)
    }
}

/// Returns the old file. The new one is as long, so that there is room for the metadata, and a start takes it for damaged.
fn replace(disk: &dyn Disk, copy: usize) -> Result<Box<dyn File>, Failure> {
    let (name, temporary) = (metadata::name(copy), format!("{TEMPORARY}metadata"));
    let length = file_length(&disk.list()?, &name).unwrap_or(0).next_multiple_of(disk.block_bytes());
    let (old, new) = (disk.open(&name)?, disk.create(&temporary)?);
    new.write(0, &vec![0; length as usize])?;
    sync_file(&*new)?;
    disk.rename(&temporary, &name)?;
    Ok(old)
}
