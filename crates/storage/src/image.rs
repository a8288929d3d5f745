//! A write, widened to whole blocks, since a disk takes nothing less.

use bytes::Bytes;
use caulk_consensus::Offset;

/// The whole blocks that a write covers, as they are to be.
pub struct Image {
    pub start: Offset,
    pub bytes: Bytes,
    /// Where those begin that also hold other bytes than the write's.
    pub shared: Vec<Offset>,
}

impl Image {
    pub fn block(&self, at: Offset, length: u64) -> Bytes {
        self.bytes.slice((at - self.start) as usize..(at - self.start + length) as usize)
    }
}
