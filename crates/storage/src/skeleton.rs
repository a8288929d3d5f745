//! The signatures that the rest of the workspace builds against until storage is written.
#![allow(unused)]

use crate::Disk;
use bytes::Bytes;
use caulk_consensus::{Batch, Identity, Index, Offset};
use serde::{Deserialize, Serialize};

/// Drawn at random when a cluster is founded. It keys every checksum, so clients see only a digest of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterId(pub u128);

/// The largest payload of an entry.
pub const MAX_PAYLOAD_BYTES: usize = 1 << 30;

#[derive(Clone, Debug)]
pub struct Entry {
    pub parent: Identity,
    pub identity: Identity,
    pub content: Content,
}

#[derive(Clone, Debug)]
pub enum Content {
    /// The first entry of a reign.
    Opening,
    /// Fills the rest of a segment.
    Seal,
    /// The log up to and including this entry is no longer owed to anyone.
    Trim(Identity),
    /// Opaque to storage.
    Data(Bytes),
}

/// The entries of a batch that was verified when it was read or received.
pub fn entries(batch: &Batch) -> impl Iterator<Item = Entry> + use<> {
    std::iter::empty()
}

/// A batch that a leader is putting together.
pub struct Draft;

impl Draft {
    /// Where the next entry begins, or the seal that precedes it.
    pub fn end(&self) -> Offset {
        todo!()
    }
    pub fn bytes(&self) -> usize {
        todo!()
    }
    pub fn is_empty(&self) -> bool {
        todo!()
    }
    /// Returns the entry's index. Its hash is known only once the draft is finished.
    pub fn push(&mut self, payload: &[u8]) -> Index {
        todo!()
    }
    pub fn push_trim(&mut self, to: Identity) -> Index {
        todo!()
    }
}

/// Bytes that did not verify. Whoever meets one hands it to the node, which looks again and repairs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspect {
    Log(Offset),
    Checkpoint { at: Identity, piece: u32 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadError {
    /// This node does not hold it: it is trimmed, beyond the end, or a known hole.
    Absent,
    Suspect(Suspect),
}

/// Verified reads of what a node held when the reader was made, from any thread.
#[derive(Clone)]
pub struct Reader;

impl Reader {
    /// The entries that follow `after`: at least one, about `bytes` of them, and none that ends past `until`.
    pub fn batch(&self, after: Identity, until: Offset, bytes: u64) -> Result<Batch, ReadError> {
        todo!()
    }
    /// The entry that covers `offset`.
    pub fn entry_at(&self, offset: Offset) -> Result<Entry, ReadError> {
        todo!()
    }
    /// A checkpoint's chunks, in order.
    pub fn checkpoint(&self, at: Identity) -> impl Iterator<Item = Result<Bytes, ReadError>> + use<> {
        std::iter::empty()
    }
}

/// A real directory, locked against other processes.
pub struct Directory;

impl Directory {
    /// Creates the directory if need be. One that is in use is [`std::io::ErrorKind::WouldBlock`].
    pub fn open(path: &std::path::Path) -> std::io::Result<Directory> {
        todo!()
    }
}

impl Disk for Directory {
    fn block_bytes(&self) -> u64 {
        4096
    }
    fn list(&self) -> std::io::Result<Vec<(String, u64)>> {
        todo!()
    }
    fn open(&self, name: &str) -> std::io::Result<Box<dyn crate::File>> {
        todo!()
    }
    fn create(&self, name: &str) -> std::io::Result<Box<dyn crate::File>> {
        todo!()
    }
    fn rename(&self, from: &str, to: &str) -> std::io::Result<()> {
        todo!()
    }
    fn remove(&self, name: &str) -> std::io::Result<()> {
        todo!()
    }
    fn sync(&self) -> std::io::Result<()> {
        todo!()
    }
}

/// What a stopped node's files hold.
#[derive(Debug, Serialize)]
pub struct Inspection {
    pub name: Option<String>,
    pub term: Option<u32>,
    pub first_index: u64,
    pub last_index: u64,
    pub segments: usize,
    pub checkpoints: usize,
    pub bytes_verified: u64,
    /// Remarks that are not damage, such as an unfinished write.
    pub notes: Vec<String>,
    /// Empty if the files are whole.
    pub damage: Vec<String>,
}

/// Verifies every byte and changes nothing.
pub fn inspect(disk: std::sync::Arc<dyn Disk>) -> std::io::Result<Inspection> {
    todo!()
}
