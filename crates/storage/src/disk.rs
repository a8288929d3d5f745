//! All that storage asks of a machine: one flat directory of files, and a scrap of memory.

use serde::{Deserialize, Serialize};
use std::io;

/// A data directory. A name that was created, renamed or removed is durable only after [`Disk::sync`].
pub trait Disk: Send + Sync {
    /// The unit of writing, a power of two. A torn write may ruin the blocks that it covers, and no others.
    fn block_bytes(&self) -> u64;
    /// How much more can be written, if that can be told. It is only advice: any write may still find the disk full.
    fn free_bytes(&self) -> Option<u64> {
        None
    }
    /// Every file's name and length, sorted by name.
    fn list(&self) -> io::Result<Vec<(String, u64)>>;
    fn open(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Opens a file, first making it empty if there is none.
    fn create(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Replaces `to`, if it exists.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Slow, for a large file. Whoever still has it open may find it cut short.
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
}

/// An open file. What was written is durable only after [`File::sync`].
pub trait File: Send + Sync {
    /// Reads from the device, not from a cache. Returns fewer bytes only at the end of the file.
    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<usize>;
    /// Writes whole, aligned blocks. A full disk is [`io::ErrorKind::StorageFull`].
    fn write(&self, offset: u64, blocks: &[u8]) -> io::Result<()>;
    /// Cuts the file, or extends it with zeros.
    fn set_len(&self, bytes: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    fn origin(&self) -> io::Result<Origin>;
}

/// Tells a file from a copy of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub inode: u64,
    /// Zero where the file system keeps no birth time.
    pub born_nanos: u64,
}

/// Where the memo lives (R6): it outlasts the process and is gone after a power loss.
pub trait Memory: Send {
    /// Stays the same across reboots, and differs wherever another memo would be used for the same disk.
    fn machine(&self) -> u64;
    /// What was last stored since the machine booted, possibly followed by leftovers of earlier memos.
    fn load(&mut self) -> Option<Vec<u8>>;
    fn store(&mut self, memo: &[u8]) -> io::Result<()>;
    fn delete(&mut self) -> io::Result<()>;
}
