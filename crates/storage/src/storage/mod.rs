//! One node's files: this carries out consensus's writes to them, `boot` opens them, and `examine` checks them.

mod boot;
mod examine;

pub use boot::{Boot, OpenError};

use crate::aside::{self, Reason};
use crate::checkpoint::{self, Checkpoints};
use crate::failure::Failure;
use crate::memo::StoredMemo;
use crate::metadata;
use crate::segments::Spare;
use crate::writer::Writer;
use crate::{ClusterId, Draft, HEADER_BYTES, Memory, Reader};
use caulk_consensus::{AckBound, EntryId, EntryRange, Holdings, Index, LeaderId, Offset, Write};
use std::ops::Range;

/// Of entries that a later leader replaces, this many I/O units are set aside. The node waits for the copy.
const UNITS_KEPT_OF_A_CUT: u64 = 8;

#[derive(Clone, Debug)]
pub struct Settings {
    pub member: String,
    /// Every member's name, since quorums and permits mean nothing under another list. A restore gives none.
    pub members: Vec<String>,
    pub segment_bytes: u64,
    /// The newest eight slices are verified at boot.
    pub io_unit_bytes: u64,
    /// The disk may forget its last writes.
    pub may_lie: bool,
    pub effort: Effort,
}

/// How hard a boot looks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    Quick,
    /// Also everywhere that an entry thought missing could be, and at every piece thought bad.
    SecondLook,
    /// Also at the whole log.
    Full,
}

pub struct Storage {
    settings: Settings,
    log: Writer,
    metadata: metadata::Writer,
    checkpoints: Checkpoints,
    memo_file: StoredMemo,
    deletable_to: Offset,
    /// Files that are out of use, for someone with time to remove.
    retired: Vec<String>,
    bytes_set_aside: u64,
}

impl Storage {
    pub fn cluster(&self) -> ClusterId {
        self.log.segments.cluster
    }

    /// By what was last left in the machine's memory. Nothing past it has been acknowledged.
    pub fn remembered_bound(&self) -> Option<AckBound> {
        self.memo_file.acked_at_most()
    }

    pub fn bytes_set_aside(&self) -> u64 {
        self.bytes_set_aside
    }

    pub fn draft(&self, after: EntryId, leader_id: LeaderId) -> Draft {
        Draft::new(
            self.cluster(),
            self.log.segments.block_bytes(),
            self.settings.segment_bytes,
            after,
            leader_id,
        )
    }

    pub fn reader(&self, holdings: &Holdings) -> Reader {
        let (segments, checkpoints) = (self.log.segments.clone(), self.checkpoints.clone());
        Reader { segments, checkpoints, holdings: holdings.clone() }
    }

    pub fn checkpoints(&self) -> &Checkpoints {
        &self.checkpoints
    }

    pub fn has_checkpoint_file(&self, at: EntryId) -> bool {
        self.log.segments.disk.open(&checkpoint::name(at)).is_ok()
    }

    pub fn temporary_name(&mut self) -> String {
        self.log.temporary_name()
    }

    /// Returns the work of removing the files that are out of use, if there are any.
    pub fn take_removals(&mut self) -> Option<impl FnOnce() + Send + use<>> {
        if self.retired.is_empty() {
            return None;
        }
        let (disk, names) = (self.log.segments.disk.clone(), std::mem::take(&mut self.retired));
        // Whatever cannot be removed now is tried again after the next boot.
        Some(move || names.iter().for_each(|name| _ = disk.remove(name)))
    }

    /// The part of the segments that is yet to be written.
    pub fn unwritten(&self) -> Range<Offset> {
        self.log.end()..self.log.segments.end()
    }

    pub fn spare_wanted(&mut self, early: bool) -> Option<Spare> {
        self.log.spare_wanted(early)
    }

    pub fn room(&self) -> u64 {
        self.log.room()
    }

    pub fn install(&mut self, spare: Spare) -> Result<(), Failure> {
        if self.log.still_wants(&spare) {
            return self.log.install(spare);
        }
        self.retired.push(spare.name);
        Ok(())
    }

    /// Whether entries can be put in `span` without first making a segment.
    pub fn has_room_for(&self, span: Range<Offset>) -> bool {
        self.log.segments.unbroken_to(span.start) >= span.end + HEADER_BYTES as u64
    }

    /// Call this before taking entries on: a full disk then refuses them, and nothing is half done.
    pub fn make_room(&mut self, end: Offset) -> Result<(), Failure> {
        self.log.make_room(end)
    }

    pub fn write(&mut self, write: Write, memory: &mut dyn Memory) -> Result<(), Failure> {
        let disk = self.log.segments.disk.clone();
        match write {
            Write::Put(batch) => self.log.put(batch.range.after.end, batch.bytes)?,
            Write::SetAside(ranges) => {
                self.set_aside(&ranges, Reason::Replaced, UNITS_KEPT_OF_A_CUT * self.settings.io_unit_bytes)?;
            }
            Write::Claim(ranges) => self.restore_padding(&self.check(&ranges, 0..Offset::MAX))?,
            Write::GiveUp(block) => self.log.give_up(block)?,
            Write::Cut(end) => {
                self.deletable_to = self.deletable_to.min(end);
                self.log.cut(end)?;
            }
            Write::Remember(kept) => {
                self.log.sync()?;
                self.memo_file.kept = *kept;
                self.remember(memory)?;
            }
            Write::Save(metadata) => {
                self.log.sync()?;
                let acked_at_most = metadata.head.filter(|_| metadata.refilling != AckBound::default());
                self.log.unacknowledged_from =
                    acked_at_most.map_or(Offset::MAX, |acked_at_most| acked_at_most.end);
                self.metadata.save(&*disk, *metadata)?;
                if self.memo_file.previous_run_id.take().is_some() {
                    self.remember(memory)?;
                }
                self.delete_log()?;
            }
            Write::Mark { record: metadata, refresh } => {
                self.log.sync()?;
                self.metadata.save_lazily(&*disk, *metadata, refresh)?;
                self.delete_log()?;
            }
            Write::DeleteLog(end) => self.deletable_to = end,
            Write::DeleteCheckpoint(at) => self.delete_checkpoint(&checkpoint::name_at(at))?,
        }
        Ok(())
    }

    /// Keeps a copy of entries that a forced recovery gives up, as far as there is room. Returns how many bytes that was.
    pub fn give_up(&mut self, ranges: &[EntryRange]) -> Result<u64, Failure> {
        self.set_aside(ranges, Reason::GivenUp, self.room_to_set_aside().unwrap_or(u64::MAX))
    }

    /// Takes a checkpoint that a forced recovery gives up out of use, and keeps its file.
    pub fn give_up_checkpoint(&mut self, at: Index) -> Result<(), Failure> {
        let name = checkpoint::name_at(at);
        self.log
            .segments
            .disk
            .rename(&name, &aside::checkpoint_name(at))
            .or_else(|_| self.delete_checkpoint(&name))
    }

    /// How many bytes of entries can be set aside, if the disk can tell. The rest is left for the node to run on.
    pub fn room_to_set_aside(&self) -> Option<u64> {
        let spare = self.log.segments.disk.free_bytes()?.saturating_sub(4 * self.settings.segment_bytes);
        // The copy is a little larger than its entries.
        Some(spare - spare / 32)
    }

    fn set_aside(&mut self, ranges: &[EntryRange], reason: Reason, max_bytes: u64) -> Result<u64, Failure> {
        if ranges.is_empty() {
            return Ok(0);
        }
        self.log.sync()?;
        let kept = match aside::set_aside(
            &self.log.segments,
            ranges,
            reason,
            self.settings.io_unit_bytes,
            max_bytes,
        ) {
            // No promise rests on the copy, so a disk too full to keep it is no reason to stop.
            Err(Failure::Write(_)) => 0,
            result => result?,
        };
        self.bytes_set_aside += kept;
        Ok(kept)
    }

    fn remember(&mut self, memory: &mut dyn Memory) -> std::io::Result<()> {
        self.memo_file.written = self.metadata.last_written();
        self.memo_file.store(memory)
    }

    /// Only a boot looks for checkpoints that consensus has forgotten, so one that is stuck fails the disk.
    fn delete_checkpoint(&mut self, name: &str) -> Result<(), Failure> {
        match self.log.retire(name) {
            Some(retired) => self.retired.push(retired),
            None => match self.log.segments.disk.remove(name) {
                Err(error) if error.kind() != std::io::ErrorKind::NotFound => return Err(error.into()),
                _ => {}
            },
        }
        Ok(())
    }

    /// If an older copy of the metadata were all that survived, what it names must not look lost.
    fn delete_log(&mut self) -> Result<(), Failure> {
        self.retired.extend(self.log.retire_up_to(self.deletable_to.min(self.metadata.log_start()))?);
        Ok(())
    }

    pub fn sync(&mut self) -> Result<(), Failure> {
        self.log.sync()
    }

    /// The disk has failed, and this is the last use of it until it is opened again.
    pub fn close(self, failure: Failure, memory: &mut dyn Memory) -> Failure {
        forget_on_failed_sync(failure, memory, &self.settings.member)
    }
}

/// R6: a failed sync is as bad as a power loss, so the memo must not vouch for the disk.
fn forget_on_failed_sync(failure: Failure, memory: &mut dyn Memory, member: &str) -> Failure {
    if let Failure::Sync(_) = failure {
        StoredMemo::revoke(memory, member)
            .expect("a memo that cannot be deleted would vouch for a failed disk");
    }
    failure
}
