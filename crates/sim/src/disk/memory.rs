//! A data directory in memory, for the simulator.

use super::journal::{Change, Gauge, Medium, Record};
use caulk_storage::{Disk, File, Origin};
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

pub struct MemoryDisk {
    block_bytes: u64,
    state: Mutex<State>,
}

#[derive(Clone, Default)]
struct State {
    files: BTreeMap<String, MemoryFile>,
    held: BTreeMap<u64, MemoryFile>,
    journal: Vec<Record>,
    last_inode: u64,
}

#[derive(Clone)]
struct MemoryFile {
    inode: u64,
    bytes: Arc<Mutex<Vec<u8>>>,
}

/// All that a disk held at one moment, its inodes and its journal included.
#[derive(Clone)]
pub struct Image {
    state: State,
    bytes: Vec<Vec<u8>>,
}

impl State {
    fn all_files(&self) -> impl Iterator<Item = &MemoryFile> {
        self.files.values().chain(self.held.values())
    }
}

impl MemoryDisk {
    pub fn new(block_bytes: u64) -> MemoryDisk {
        MemoryDisk { block_bytes, state: Mutex::default() }
    }

    /// Shows each file's name, inode and bytes, without copying them.
    pub fn visit(&self, mut visitor: impl FnMut(&str, u64, &[u8])) {
        for (name, file) in &self.state().files {
            visitor(name, file.inode, &file.bytes());
        }
    }

    pub fn image(&self) -> Image {
        let state = self.state().clone();
        Image { bytes: state.all_files().map(|file| file.bytes().clone()).collect(), state }
    }

    pub fn revert(&self, image: Image) {
        image.state.all_files().zip(image.bytes).for_each(|(file, bytes)| *file.bytes() = bytes);
        *self.state() = image.state;
    }

    /// As `revert`, for an image of another directory. No two directories share an inode.
    pub fn mount(&self, image: Image) {
        let last_inode = self.state().last_inode;
        self.revert(image);
        self.state().last_inode = last_inode;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    fn find(&self, name: &str) -> io::Result<MemoryFile> {
        self.state().files.get(name).cloned().ok_or(io::ErrorKind::NotFound.into())
    }
}

impl Disk for MemoryDisk {
    fn block_bytes(&self) -> u64 {
        self.block_bytes
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.state().files.iter().map(|(name, file)| (name.clone(), file.bytes().len() as u64)).collect())
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(self.find(name)?))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let state = &mut *self.state();
        let file = state.files.entry(name.into()).or_insert_with(|| {
            state.last_inode += 1;
            MemoryFile { inode: state.last_inode, bytes: Arc::default() }
        });
        Ok(Box::new(file.clone()))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.state();
        let file = state.files.remove(from).ok_or(io::ErrorKind::NotFound)?;
        state.files.insert(to.into(), file);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.state().files.remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

impl Medium for MemoryDisk {
    fn gauge(&self, name: &str) -> io::Result<Gauge> {
        let file = self.find(name)?;
        Ok(Box::new(move || Ok(file.bytes().len() as u64)))
    }

    /// Forgets only what an honest sync has covered, so that a missing sync is exposed for ever.
    fn note(&self, record: Record) -> io::Result<()> {
        let journal = &mut self.state().journal;
        match record.change {
            Change::Synced { dropped: false } => journal.retain(|earlier| earlier.file != record.file),
            _ => journal.push(record),
        }
        Ok(())
    }

    fn records(&self) -> io::Result<Vec<Record>> {
        Ok(self.state().journal.clone())
    }

    fn hold(&self, name: &str) -> io::Result<()> {
        let file = self.find(name)?;
        self.state().held.insert(file.inode, file);
        Ok(())
    }

    fn bring_back(&self, inode: u64, name: &str) -> io::Result<()> {
        let mut state = self.state();
        let file = state.held.remove(&inode).ok_or(io::ErrorKind::NotFound)?;
        state.files.insert(name.into(), file);
        Ok(())
    }

    fn settle(&self) -> io::Result<()> {
        let mut state = self.state();
        state.journal.clear();
        state.held.clear();
        Ok(())
    }
}

impl MemoryFile {
    fn bytes(&self) -> MutexGuard<'_, Vec<u8>> {
        self.bytes.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }
}

impl File for MemoryFile {
    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.bytes();
        let rest = bytes.get(offset as usize..).unwrap_or_default();
        let read = rest.len().min(into.len());
        into[..read].copy_from_slice(&rest[..read]);
        Ok(read)
    }

    fn write(&self, offset: u64, new: &[u8]) -> io::Result<()> {
        let (mut bytes, start) = (self.bytes(), offset as usize);
        if !new.is_empty() {
            let len = bytes.len().max(start + new.len());
            bytes.resize(len, 0);
            bytes[start..start + new.len()].copy_from_slice(new);
        }
        Ok(())
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.bytes().resize(len as usize, 0);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn origin(&self) -> io::Result<Origin> {
        Ok(Origin { inode: self.inode, born_nanos: self.inode })
    }

    fn has_other_links(&self) -> io::Result<bool> {
        Ok(false)
    }
}
