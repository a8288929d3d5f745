//! Term, vote, permits, the mark and what the log holds: three copies, apart from the segments.
//!
//! Copies are written one after another, so a tear ruins one at most. A promise is made only once all three
//! have it, so any one that survives will do.

use crate::envelope::{self, Purpose};
use crate::failure::{Failure, sync_file, sync_names};
use crate::{ClusterId, Disk, Origin};
use caulk_consensus::Record;
use serde::{Deserialize, Serialize};
use std::io;

pub const COPIES: usize = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Metadata {
    pub cluster: ClusterId,
    pub member: String,
    /// Of the copies that can be read, the one with the highest counts.
    pub sequence: u64,
    /// Drawn at each start, and kept in the memo too (R6).
    pub run: u64,
    pub machine: u64,
    /// The file that this was written to (R3).
    pub origin: Origin,
    pub record: Record,
}

/// A copy that could be read.
pub struct Copy {
    pub metadata: Metadata,
    /// It is not in the file that it was written to.
    pub copied: bool,
    pub bytes: u64,
}

pub fn name(copy: usize) -> String {
    format!("meta-{copy}")
}

pub fn read(disk: &dyn Disk, copy: usize) -> Option<Copy> {
    let file = disk.open(&name(copy)).ok()?;
    let bytes = envelope::read(&*file, disk.block_bytes())?;
    let metadata: Metadata = envelope::open(Purpose::Metadata { copy }, &bytes)?;
    let copied = file.origin().ok() != Some(metadata.origin);
    Some(Copy { metadata, copied, bytes: bytes.len() as u64 })
}

pub struct Writer {
    metadata: Metadata,
    /// Each file's length, where it is known to be that of the envelope in it.
    lengths: [Option<u64>; COPIES],
}

impl Writer {
    /// `metadata.record` is not written until `set` has replaced it.
    pub fn new(metadata: Metadata) -> Writer {
        Writer { metadata, lengths: [None; COPIES] }
    }

    pub fn set(&mut self, record: Record) {
        self.metadata.record = record;
        self.metadata.sequence += 1;
    }

    /// Writes the copy whose turn it is.
    pub fn write_one(&mut self, disk: &dyn Disk) -> Result<(), Failure> {
        self.write(disk, self.metadata.sequence as usize % COPIES)
    }

    /// Begins with the copies that are not known to be good, so that the last good one is the last at risk.
    pub fn write_all(&mut self, disk: &dyn Disk) -> Result<(), Failure> {
        let mut order: [usize; COPIES] = std::array::from_fn(|copy| copy);
        order.sort_by_cached_key(|&copy| self.lengths[copy].is_some() || self.is_good(disk, copy));
        order.into_iter().try_for_each(|copy| self.write(disk, copy))
    }

    /// Reads the copies back and rewrites the bad ones. Returns how many those were.
    pub fn scrub(&mut self, disk: &dyn Disk) -> Result<usize, Failure> {
        let stale =
            |copy: &Copy| copy.copied || copy.metadata.sequence + (COPIES as u64) < self.metadata.sequence;
        let sound =
            |copy: &Copy| !stale(copy) && copy.metadata.record.promises == self.metadata.record.promises;
        let bad: Vec<usize> =
            (0..COPIES).filter(|&copy| !read(disk, copy).as_ref().is_some_and(sound)).collect();
        for &copy in &bad {
            self.lengths[copy] = None;
            self.write(disk, copy)?;
        }
        Ok(bad.len())
    }

    fn is_good(&self, disk: &dyn Disk, copy: usize) -> bool {
        read(disk, copy).is_some_and(|copy| copy.metadata.member == self.metadata.member)
    }

    fn write(&mut self, disk: &dyn Disk, copy: usize) -> Result<(), Failure> {
        let file = match disk.open(&name(copy)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.lengths[copy] = None;
                disk.create(&name(copy))
            }
            opened => opened,
        }?;
        self.metadata.origin = file.origin()?;
        let bytes = envelope::seal(Purpose::Metadata { copy }, &self.metadata, disk.block_bytes());
        let before = self.lengths[copy].take();
        file.write(0, &bytes)?;
        if before != Some(bytes.len() as u64) {
            file.set_len(bytes.len() as u64)?;
        }
        sync_file(&*file)?;
        if before.is_none() {
            sync_names(disk)?;
        }
        self.lengths[copy] = Some(bytes.len() as u64);
        Ok(())
    }
}
