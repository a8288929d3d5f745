//! A segment that is written whole, from entries that peers have sent.
//!
//! It needs no fill, since no part of it is blank, and no repair journal, since it shares no block with any other entry. Until it is
//! installed it has a temporary name, so a start takes nothing from it, and removes it.

use crate::Disk;
use crate::failure::{Failure, sync_file};
use crate::segments::temporary_name;
use crate::spare::STEP_BYTES;
use caulk_consensus::Batch;

/// The file that is to be such a segment. Any thread may write it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FetchedSegment {
    /// A random number, by which [`caulk_consensus::Write::Install`] names it.
    pub file: u64,
}

impl FetchedSegment {
    /// Writes and syncs `batches`, which follow each other from the segment's start to its end. `spend` is told of each step beforehand,
    /// and may delay it.
    pub fn write(
        self,
        disk: &dyn Disk,
        batches: &[Batch],
        spend: &mut dyn FnMut(u64),
    ) -> Result<(), Failure> {
        let file = disk.create(&temporary_name(self.file))?;
        let (mut written, mut step) = (0, Vec::with_capacity(STEP_BYTES as usize));
        let mut left = batches.iter().map(|batch| batch.range.bytes()).sum::<u64>();
        for batch in batches {
            let mut rest = &batch.bytes[..];
            while !rest.is_empty() {
                let length = left.min(STEP_BYTES);
                let (part, later) = rest.split_at(rest.len().min(length as usize - step.len()));
                step.extend_from_slice(part);
                rest = later;
                if step.len() as u64 == length {
                    spend(length);
                    file.write(written, &step)?;
                    (written, left) = (written + length, left - length);
                    step.clear();
                }
            }
        }
        sync_file(&*file)
    }

    /// For one that will not be installed. If this fails, the next start does it.
    pub fn remove(self, disk: &dyn Disk) {
        _ = disk.remove(&temporary_name(self.file));
    }
}
