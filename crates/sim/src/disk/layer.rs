//! The layer itself: it asks its fault injector about each call, and journals each change.

use super::journal::{Change, Gauge, Medium, Record};
use super::power::spoil_unsynced;
use caulk_storage::{Disk, File, Origin, Subvolume};
use std::io;
use std::sync::Arc;
use std::time::Duration;

/// A call that is about to be made.
#[derive(Clone, Copy, Debug)]
pub enum Call<'a> {
    List,
    Open(&'a str),
    Create(&'a str),
    Rename(&'a str, &'a str),
    Remove(&'a str),
    SyncDirectory,
    Read {
        inode: u64,
        offset: u64,
        bytes: u64,
    },
    /// `growth` is how much longer the file gets.
    Write {
        inode: u64,
        offset: u64,
        bytes: u64,
        growth: u64,
    },
    Resize {
        inode: u64,
        growth: u64,
    },
    Sync {
        inode: u64,
    },
}

impl Call<'_> {
    pub fn is_sync(&self) -> bool {
        matches!(self, Call::Sync { .. } | Call::SyncDirectory)
    }

    pub fn is_read(&self) -> bool {
        matches!(self, Call::List | Call::Open(_) | Call::Read { .. })
    }

    pub fn growth(&self) -> u64 {
        match *self {
            Call::Write { growth, .. } | Call::Resize { growth, .. } => growth,
            _ => 0,
        }
    }
}

/// What becomes of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Done,
    /// A sync reports success and does nothing. Any other call is done.
    Dropped,
    /// It fails and changes nothing.
    Refused(io::ErrorKind),
    /// It fails half way, in a manner drawn from the seed: a write is cut short, and a sync spoils what it
    /// should have saved, so that trying again would succeed and mean nothing.
    Botched(u64),
}

/// Decides what goes wrong. It may take its time.
pub trait FaultInjector: Send + Sync {
    fn fate(&self, call: Call) -> Fate;
    /// The clock by which the fsync window is measured.
    fn now(&self) -> Duration;
    /// See [`Faults::capacity`](super::Faults::capacity).
    fn capacity(&self) -> Option<u64> {
        None
    }
    /// See [`Faults::unjournalled`](super::Faults::unjournalled).
    fn is_journalled(&self) -> bool {
        true
    }
}

#[derive(Clone)]
pub struct FaultyDisk {
    device: Arc<dyn Disk>,
    medium: Arc<dyn Medium>,
    injector: Arc<dyn FaultInjector>,
}

impl FaultyDisk {
    /// `device` and `medium` are two views of the same files.
    pub fn new(
        device: Arc<dyn Disk>,
        medium: Arc<dyn Medium>,
        injector: Arc<dyn FaultInjector>,
    ) -> FaultyDisk {
        FaultyDisk { device, medium, injector }
    }

    /// For calls that happen whole or not at all.
    fn admit(&self, call: Call) -> io::Result<Fate> {
        match self.injector.fate(call) {
            Fate::Refused(kind) => Err(injected(kind)),
            Fate::Botched(_) => Err(injected(io::ErrorKind::Other)),
            fate => Ok(fate),
        }
    }

    fn note(&self, file: Option<u64>, change: Change) -> io::Result<()> {
        if !self.injector.is_journalled() {
            return Ok(());
        }
        self.medium.note(Record { at: self.injector.now(), file, change })
    }

    fn inode(&self, name: &str) -> io::Result<u64> {
        Ok(self.device.open(name)?.origin()?.inode)
    }

    fn wrap(&self, name: &str, file: Box<dyn File>) -> io::Result<Box<dyn File>> {
        let (inode, len) = (file.origin()?.inode, self.medium.gauge(name)?);
        Ok(Box::new(FaultyFile { file, inode, len, disk: self.clone() }))
    }
}

fn injected(kind: io::ErrorKind) -> io::Error {
    io::Error::new(kind, format!("injected fault ({kind})"))
}

/// A change of names is journalled after it is made. If the process dies in between, the change is durable.
impl Disk for FaultyDisk {
    fn block_bytes(&self) -> u64 {
        self.device.block_bytes()
    }

    fn free_bytes(&self) -> Option<u64> {
        let capacity = self.injector.capacity()?;
        Some(capacity.saturating_sub(self.device.list().ok()?.iter().map(|(_, bytes)| bytes).sum()))
    }

    fn subvolume(&self) -> Option<Subvolume> {
        self.device.subvolume()
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.admit(Call::List)?;
        self.device.list()
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.admit(Call::Open(name))?;
        self.wrap(name, self.device.open(name)?)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.admit(Call::Create(name))?;
        let is_new = self.device.open(name).is_err();
        let file = self.device.create(name)?;
        if is_new {
            self.note(None, Change::Created { name: name.into(), inode: file.origin()?.inode })?;
        }
        self.wrap(name, file)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.admit(Call::Rename(from, to))?;
        if !self.injector.is_journalled() {
            return self.device.rename(from, to);
        }
        let (inode, replaced) = (self.inode(from)?, self.inode(to).ok());
        if replaced.is_some() {
            self.medium.hold(to)?;
        }
        self.device.rename(from, to)?;
        self.note(None, Change::Renamed { from: from.into(), to: to.into(), inode, replaced })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.admit(Call::Remove(name))?;
        let inode = self.injector.is_journalled().then(|| self.inode(name));
        let Some(Ok(inode)) = inode else { return self.device.remove(name) };
        self.medium.hold(name)?;
        self.device.remove(name)?;
        self.note(None, Change::Removed { name: name.into(), inode })
    }

    fn sync(&self) -> io::Result<()> {
        let dropped = self.admit(Call::SyncDirectory)? == Fate::Dropped;
        self.device.sync()?;
        self.note(None, Change::Synced { dropped })
    }
}

struct FaultyFile {
    file: Box<dyn File>,
    inode: u64,
    len: Gauge,
    disk: FaultyDisk,
}

impl FaultyFile {
    /// What the file holds in `start..end`, as far as it reaches.
    fn present(&self, start: u64, end: u64) -> io::Result<bytes::Bytes> {
        let mut bytes = vec![0; end.saturating_sub(start) as usize];
        if !bytes.is_empty() {
            let read = self.file.read(start, &mut bytes)?;
            bytes.truncate(read);
        }
        Ok(bytes.into())
    }

    /// The old bytes are journalled first: undoing a write that never happened is harmless.
    fn write_through(&self, offset: u64, blocks: &[u8], old_len: u64) -> io::Result<()> {
        if !self.disk.injector.is_journalled() {
            return self.file.write(offset, blocks);
        }
        let bytes = blocks.len() as u64;
        let old = self.present(offset, old_len.min(offset + bytes))?;
        self.disk.note(Some(self.inode), Change::Wrote { offset, bytes, old, old_len })?;
        self.file.write(offset, blocks)
    }
}

impl File for FaultyFile {
    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<usize> {
        self.disk.admit(Call::Read { inode: self.inode, offset, bytes: into.len() as u64 })?;
        self.file.read(offset, into)
    }

    fn write(&self, offset: u64, blocks: &[u8]) -> io::Result<()> {
        let (bytes, block) = (blocks.len() as u64, self.disk.block_bytes());
        assert!(offset.is_multiple_of(block) && bytes.is_multiple_of(block), "unaligned write");
        let old_len = (self.len)()?;
        let growth = (offset + bytes).saturating_sub(old_len);
        match self.disk.injector.fate(Call::Write { inode: self.inode, offset, bytes, growth }) {
            Fate::Done | Fate::Dropped => self.write_through(offset, blocks, old_len),
            Fate::Refused(kind) => Err(injected(kind)),
            Fate::Botched(seed) => {
                let landed = seed % (bytes / block + 1) * block;
                if landed > 0 {
                    self.write_through(offset, &blocks[..landed as usize], old_len)?;
                }
                Err(injected(io::ErrorKind::Other))
            }
        }
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        let old_len = (self.len)()?;
        self.disk.admit(Call::Resize { inode: self.inode, growth: len.saturating_sub(old_len) })?;
        if !self.disk.injector.is_journalled() {
            return self.file.set_len(len);
        }
        let cut = self.present(len, old_len)?;
        self.disk.note(Some(self.inode), Change::Resized { len, cut, old_len })?;
        self.file.set_len(len)
    }

    fn sync(&self) -> io::Result<()> {
        match self.disk.injector.fate(Call::Sync { inode: self.inode }) {
            Fate::Refused(kind) => Err(injected(kind)),
            Fate::Botched(seed) => {
                spoil_unsynced(&*self.disk.medium, self.inode, seed)?;
                self.disk.note(Some(self.inode), Change::Synced { dropped: false })?;
                Err(injected(io::ErrorKind::Other))
            }
            // The device is synced even if the journal says otherwise, so that a lie costs the same time.
            fate => {
                self.file.sync()?;
                self.disk.note(Some(self.inode), Change::Synced { dropped: fate == Fate::Dropped })
            }
        }
    }

    fn origin(&self) -> io::Result<Origin> {
        self.file.origin()
    }

    fn has_other_links(&self) -> io::Result<bool> {
        self.file.has_other_links()
    }
}
