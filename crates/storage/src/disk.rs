//! All that storage needs of a machine: one flat directory of files, and a little memory that outlives the process.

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
    /// The subvolume that it is in, if the file system has those.
    fn subvolume(&self) -> Option<Subvolume> {
        None
    }
    /// Every file's name and length, sorted by name. It fails rather than leave one out.
    fn list(&self) -> io::Result<Vec<(String, u64)>>;
    /// Opens a file that exists, for reading and, unless the file system is read-only, for writing.
    fn open(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Opens a file, and creates it if there is none. An existing file keeps its bytes.
    fn create(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Replaces `to`, if it exists.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Slow, for a large file. Whoever still has it open may find it cut short.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes every earlier creation, renaming and removal durable.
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
    /// As `set_len`, and takes the blocks now where the file system can, so that a later write needs no room.
    fn allocate(&self, bytes: u64) -> io::Result<()> {
        self.set_len(bytes)
    }
    /// Makes every earlier write durable. After a failure, what the file holds is unknown. It may fail if the file no
    /// longer has the name by which it was opened.
    fn sync(&self) -> io::Result<()>;
    /// Which file this is.
    fn origin(&self) -> io::Result<Origin>;
    /// Whether the file has more than one hard link.
    fn has_other_links(&self) -> io::Result<bool>;
}

/// The identity of a file. A copy of it has another, even if its name and bytes are the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The file's number in its file system. It may be used again once the file is removed.
    pub inode: u64,
    /// When the file was created, or zero where the file system does not record that.
    pub born_nanos: u64,
}

impl Origin {
    /// A time that is unknown is no evidence. Btrfs can lose a file's in a power cut, and a sandbox can hide them all.
    pub fn may_be(self, other: Origin) -> bool {
        let times = [self.born_nanos, other.born_nanos];
        self.inode == other.inode && (times[0] == times[1] || times.contains(&0))
    }
}

/// A part of a file system of which snapshots can be taken. Each of those is another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subvolume {
    /// Numbers of different series say nothing about each other. Another kernel, or another mount, may use another.
    pub series: u32,
    /// Within a series, it never changes.
    pub number: u64,
}

/// Where the memo is kept (R6). It outlives the process, and is gone after a power loss, so a node can tell which of
/// the two it has been through.
pub trait Memory: Send {
    /// Identifies the machine, so that a node can tell that its disk has been on another. It is the same after a
    /// reboot.
    fn machine(&self) -> u64;
    /// Whether this is a copy of that machine, on which the node has not been proven yet. Its disk has then moved.
    fn is_clone(&self) -> bool {
        false
    }
    /// What was last stored since the machine booted. Zeros, or the end of a longer, earlier memo, may follow it.
    fn load(&mut self) -> Option<Vec<u8>>;
    /// Whether that was stored by whoever last ran at this node's address, on a directory at another path. It is evidence about its
    /// cluster, but does not make an empty directory a part of that: a new path is how people begin a new cluster.
    fn is_inherited(&self) -> bool {
        false
    }
    /// Replaces the memo.
    fn store(&mut self, memo: &[u8]) -> io::Result<()>;
    /// Leaves no memo, as after a power loss.
    fn delete(&mut self) -> io::Result<()>;
}

/// How often a part of a checkpoint, or a block that is about to be rewritten, is read before it counts as unreadable.
pub(crate) const READ_ATTEMPTS: usize = 3;

/// Opens a file whose absence would count as damage. An error may pass, so like a read it gets a second try.
pub(crate) fn open_with_retry(disk: &dyn Disk, name: &str) -> io::Result<Box<dyn File>> {
    match disk.open(name) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => disk.open(name),
        opened => opened,
    }
}

/// For a name under which entries are kept. A file that has it, though the last listing showed none, may hold the last
/// copy of one. The error has the directory opened, and so listed, again.
pub(crate) fn rename_to_unused(disk: &dyn Disk, from: &str, to: &str) -> io::Result<()> {
    match open_with_retry(disk, to) {
        Ok(_) => Err(io::Error::new(io::ErrorKind::AlreadyExists, format!("{to} has appeared"))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => disk.rename(from, to),
        Err(error) => Err(error),
    }
}
