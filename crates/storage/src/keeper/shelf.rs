//! One file of a keeper's entries: appending records to it, and finding them again.
//!
//! A record is padded to whole blocks, so a torn write harms none that was synced before.

use super::head::Head;
use crate::envelope::{self, Purpose};
use crate::failure::{Failure, sync_file};
use crate::{ClusterId, File};
use caulk_consensus::{Batch, Term};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// How many blocks a scan reads at a time.
const SCAN_BLOCKS: u64 = 256;

#[derive(Serialize, Deserialize)]
pub struct Record {
    /// Counts the fillings of all shelves. What is left of a shelf's earlier fillings has a lower one.
    pub round: u64,
    /// That of the leader who sent it.
    pub term: Term,
    pub batch: Batch,
}

impl Record {
    pub fn seal(self, cluster: ClusterId, block_bytes: u64) -> Vec<u8> {
        envelope::seal(Purpose::KeeperShelf(cluster), &self, block_bytes)
    }

    pub fn open(cluster: ClusterId, bytes: &[u8]) -> Option<Record> {
        envelope::open(Purpose::KeeperShelf(cluster), bytes)
    }
}

/// The shelf that is being appended to.
pub struct Filling {
    pub shelf: u32,
    file: Box<dyn File>,
    pub synced: u64,
    written: u64,
    /// Small records share one write.
    unwritten: Vec<u8>,
    pub head: Option<Head>,
    cluster: ClusterId,
    block: u64,
}

impl Filling {
    pub fn new(
        shelf: u32,
        file: Box<dyn File>,
        head: Option<Head>,
        cluster: ClusterId,
        block: u64,
    ) -> Filling {
        let start = head.map_or(0, |_| Head::bytes(block));
        Filling { shelf, file, synced: start, written: start, unwritten: Vec::new(), head, cluster, block }
    }

    pub fn length(&self) -> u64 {
        self.written + self.unwritten.len() as u64
    }

    /// Returns where the record lies. No more than about `most_unwritten` bytes wait in memory.
    pub fn push(&mut self, record: Vec<u8>, most_unwritten: u64) -> Result<Range<u64>, Failure> {
        let start = self.length();
        if (self.unwritten.len() + record.len()) as u64 > most_unwritten {
            self.write()?;
        }
        if self.unwritten.is_empty() {
            self.unwritten = record;
        } else {
            self.unwritten.extend(record);
        }
        Ok(start..self.length())
    }

    /// Returns whether there was anything to sync.
    pub fn sync(&mut self) -> Result<bool, Failure> {
        self.write()?;
        let is_due = self.synced < self.written;
        if is_due {
            if let Some(head) = self.head {
                self.file.write(0, &head.seal(self.cluster, self.block))?;
            }
            sync_file(&*self.file)?;
            self.synced = self.written;
        }
        Ok(is_due)
    }

    fn write(&mut self) -> Result<(), Failure> {
        let blocks = std::mem::take(&mut self.unwritten);
        if !blocks.is_empty() {
            self.file.write(self.written, &blocks)?;
            self.written += blocks.len() as u64;
        }
        Ok(())
    }
}

/// Tells of every intact record in a file of this `length`, and where it lies. Any block may begin one.
///
/// Returns whether every read worked. If not, the file may have more.
#[must_use]
pub fn scan(
    file: &dyn File,
    length: u64,
    block: u64,
    cluster: ClusterId,
    mut found: impl FnMut(Range<u64>, Record),
) -> bool {
    let length = length - length % block;
    let (mut at, mut is_whole) = (0, true);
    while at < length {
        let (start, end) = (at, length.min(at + SCAN_BLOCKS * block));
        // If a block of this stretch cannot be read, each record is read by itself.
        let stretch = envelope::read_exactly(file, start, end - start).unwrap_or_default();
        let mut read =
            |at: u64, bytes: u64| match stretch.get((at - start) as usize..(at - start + bytes) as usize) {
                Some(part) => Some(std::borrow::Cow::Borrowed(part)),
                None => {
                    let part = envelope::read_exactly(file, at, bytes);
                    is_whole &= part.is_some();
                    part.map(std::borrow::Cow::Owned)
                }
            };
        while at < end {
            let bytes = read(at, block).and_then(|first| envelope::length(&first));
            let bytes = bytes.filter(|&bytes| bytes.is_multiple_of(block) && bytes <= length - at);
            match bytes.and_then(|bytes| Some((bytes, Record::open(cluster, &read(at, bytes)?)?))) {
                Some((bytes, record)) => {
                    found(at..at + bytes, record);
                    at += bytes;
                }
                None => at += block,
            }
        }
    }
    is_whole
}
