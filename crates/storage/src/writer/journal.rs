//! The repair journal, which holds the blocks that a write shares with other entries until that write is durable.

use super::Writer;
use crate::File;
use crate::cluster::WORD;
use crate::cursor::Cursor;
use crate::envelope::{self, Purpose};
use crate::failure::{Failure, sync_file, sync_names};
use crate::image::Image;
use crate::scan::{file_length, short_parts};
use crate::segments::UNREADABLE;
use bytes::Bytes;
use caulk_consensus::Offset;
use std::collections::BTreeMap;
use std::io;

/// The name of the repair journal. It is empty except during such a write.
pub const REPAIR_JOURNAL: &str = "repair-journal";
/// A full disk has no room for the journal to grow, so this file is kept to stand in for it.
pub const REPAIR_RESERVE: &str = "repair-reserve";
/// Enough for the two ends of one write, in their envelope.
const RESERVE_BLOCKS: u64 = 3;

impl Writer {
    /// Finishes a write through the repair journal that was interrupted, and makes the files for the next.
    pub fn open_for_repairs(
        &mut self,
        files: &[(String, u64)],
        is_patient: bool,
        has_lost_power: bool,
    ) -> Result<(), Failure> {
        let disk = self.segments.disk.clone();
        // A disk that is full already must do without these files.
        let unless_full =
            |made: Result<(), Failure>| made.or_else(|it| if it.is_disk_full() { Ok(()) } else { Err(it) });
        let is_reserve = |name| file_length(files, name) >= Some(RESERVE_BLOCKS * disk.block_bytes());
        match file_length(files, REPAIR_JOURNAL) {
            // Only a crashed process leaves its emptying to be synced. This shows whether the disk can be written to.
            Some(0) if has_lost_power => disk.create(REPAIR_JOURNAL)?.set_len(0)?,
            Some(length) => {
                let journal = self.replay_journal(is_patient && length > 0)?;
                // Emptied, it would give up blocks that a full disk may not give back.
                if is_reserve(REPAIR_JOURNAL) && !is_reserve(REPAIR_RESERVE) {
                    return self.put_reserve_back();
                }
                self.clear_journal(&*journal)?;
            }
            None => unless_full(disk.create(REPAIR_JOURNAL).map(drop).map_err(Failure::Write))?,
        }
        if !is_reserve(REPAIR_RESERVE) {
            unless_full(self.make_reserve())?;
        }
        sync_names(&*disk)
    }

    fn make_reserve(&self) -> Result<(), Failure> {
        let reserve = self.segments.disk.create(REPAIR_RESERVE)?;
        reserve.write(0, &vec![0; (RESERVE_BLOCKS * self.segments.block_bytes()) as usize])?;
        sync_file(&*reserve)
    }

    fn replay_journal(&mut self, must_read: bool) -> Result<Box<dyn File>, Failure> {
        let disk = self.segments.disk.clone();
        let journal = disk.create(REPAIR_JOURNAL)?;
        let blocks = match envelope::read(&*journal, 0, disk.block_bytes()) {
            Err(_) if must_read => return Err(Failure::Unreadable("the repair journal")),
            read => read.ok().flatten(),
        };
        let blocks: Option<Vec<(Offset, Bytes)>> =
            blocks.and_then(|bytes| envelope::open(Purpose::RepairJournal(self.segments.cluster), &bytes));
        let size = disk.block_bytes();
        let is_block =
            |(start, block): &(Offset, Bytes)| start.is_multiple_of(size) && block.len() as u64 == size;
        for (start, block) in blocks.into_iter().flatten().filter(is_block) {
            let block = self.keeping_intact_entries(start, block.into());
            self.write_blocks(start, &block)?;
        }
        Ok(journal)
    }

    /// A disk can forget that the journal was emptied, and yet keep a later repair of the same block. Replaying the
    /// journal would undo that repair, so any entry that is intact in the block now is copied into the journal's
    /// `image`.
    fn keeping_intact_entries(&self, start: Offset, mut image: Vec<u8>) -> Vec<u8> {
        let (mut cursor, end) = (Cursor::new(&self.segments), start + image.len() as u64);
        let first = cursor.last_in(0..start, |cursor, at| {
            (cursor.shows_blank(at..at + WORD as u64) || cursor.header(at).is_some()).then_some(at)
        });
        for at in first.into_iter().chain((start..end).step_by(WORD)) {
            let Some(entry) = cursor.intact(at, self.segments.end()) else { continue };
            let kept = at.max(start)..(at + entry.header.padding_from() as u64).min(end);
            if !kept.is_empty() {
                let place = (kept.start - start) as usize..(kept.end - start) as usize;
                image[place].copy_from_slice(cursor.bytes(kept));
            }
        }
        image
    }

    fn clear_journal(&mut self, journal: &dyn File) -> Result<(), Failure> {
        self.sync()?;
        journal.set_len(0)?;
        sync_file(journal)
    }

    /// Any block that is shared with other bytes goes through the repair journal.
    pub(super) fn write_images(&mut self, images: &[Image]) -> Result<(), Failure> {
        let Some(record) = self.journal_for(images) else {
            return images.iter().try_for_each(|image| self.write_blocks(image.start, &image.bytes));
        };
        if self.segments.disk.free_bytes().is_some_and(|free| free < self.segment_bytes) {
            self.write_beyond_files_ends(images)?;
        }
        let written =
            self.open_journal().and_then(|journal| Ok(journal.write(0, &record).map(|()| journal)?));
        let journal = match written {
            Err(failure) if failure.is_disk_full() => {
                self.write_beyond_files_ends(images)?;
                return images.iter().try_for_each(|image| self.write_on_full_disk(image));
            }
            written => written?,
        };
        sync_file(&*journal)?;
        images.iter().try_for_each(|image| self.write_blocks(image.start, &image.bytes))?;
        self.clear_journal(&*journal)
    }

    /// A shared block that a short file lacks has nothing to tear, and may take a split. That must come before the journal
    /// has the block, since a replay can make none.
    fn write_beyond_files_ends(&mut self, images: &[Image]) -> Result<(), Failure> {
        let block = self.segments.block_bytes();
        for at in images.iter().flat_map(|image| image.shared.iter().copied()) {
            if short_parts(&self.segments, &self.segments.disk.list()?).iter().any(|part| part.contains(&at))
            {
                self.write_blocks(at, &vec![UNREADABLE; block as usize])?;
            }
        }
        Ok(())
    }

    /// The reserve has the journal's name for as long as the write takes, and so never gives up its blocks.
    fn write_on_full_disk(&mut self, image: &Image) -> Result<(), Failure> {
        let Some(record) = self.journal_for(std::slice::from_ref(image)) else {
            return self.write_blocks(image.start, &image.bytes);
        };
        let disk = self.segments.disk.clone();
        let reserve = disk.create(REPAIR_RESERVE)?;
        reserve.write(0, &record)?;
        sync_file(&*reserve)?;
        disk.rename(REPAIR_RESERVE, REPAIR_JOURNAL)?;
        sync_names(&*disk)?;
        self.write_blocks(image.start, &image.bytes)?;
        self.put_reserve_back()
    }

    fn put_reserve_back(&mut self) -> Result<(), Failure> {
        self.sync()?;
        self.segments.disk.rename(REPAIR_JOURNAL, REPAIR_RESERVE)?;
        sync_names(&*self.segments.disk)
    }

    fn open_journal(&self) -> Result<Box<dyn File>, Failure> {
        let disk = &*self.segments.disk;
        match disk.open(REPAIR_JOURNAL) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let journal = disk.create(REPAIR_JOURNAL)?;
                sync_names(disk).map(|()| journal)
            }
            opened => Ok(opened?),
        }
    }

    /// `None` if no block is shared.
    fn journal_for(&self, images: &[Image]) -> Option<Vec<u8>> {
        let block = self.segments.block_bytes();
        let shared =
            images.iter().flat_map(|image| image.shared.iter().map(|&at| (at, image.block(at, block))));
        // Of two images of one block, the later includes the earlier.
        let blocks = Vec::from_iter(BTreeMap::from_iter(shared));
        (!blocks.is_empty())
            .then(|| envelope::seal(Purpose::RepairJournal(self.segments.cluster), &blocks, block))
    }
}
