//! A disk in memory with small blocks, so that a test can afford to try every bit and every write.

use crate::{Disk, File, Memory, Origin};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

pub const BLOCK: u64 = 128;

#[derive(Clone, Default)]
pub struct TestDisk(Arc<Mutex<State>>);

#[derive(Default)]
pub struct State {
    pub files: BTreeMap<String, Vec<u8>>,
    /// After so many more writes, one leaves garbage in all its blocks and fails.
    pub tears_after: Option<usize>,
    /// So many reads will fail.
    pub read_errors: usize,
    /// Reads fail in every file whose name begins so.
    pub unreadable: Option<&'static str>,
    /// Reads fail at this place of this file, whatever is written there.
    pub bad_block: Option<(String, u64)>,
    pub syncs_fail: bool,
    /// No write may give a file another block.
    pub is_full: bool,
    /// Of every file.
    pub origin: Origin,
    /// The files that have been synced.
    pub synced: BTreeSet<String>,
    pub has_unsynced_renames: bool,
    pub free_bytes: Option<u64>,
    pub open_files: usize,
    pub most_open_files: usize,
    /// If set, it records what is done to each file.
    pub calls: Option<Vec<(String, Call)>>,
}

pub enum Call {
    Write(u64, Vec<u8>),
    SetLen(u64),
    Sync,
}

impl TestDisk {
    pub fn with(files: BTreeMap<String, Vec<u8>>) -> TestDisk {
        TestDisk(Arc::new(Mutex::new(State { files, ..State::default() })))
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    pub fn copy(&self) -> TestDisk {
        TestDisk::with(self.state().files.clone())
    }

    pub fn change(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
        change(self.state().files.get_mut(name).expect("the file exists"));
    }
}

impl Disk for TestDisk {
    fn block_bytes(&self) -> u64 {
        BLOCK
    }

    fn free_bytes(&self) -> Option<u64> {
        self.state().free_bytes
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.state().files.iter().map(|(name, bytes)| (name.clone(), bytes.len() as u64)).collect())
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let mut state = self.state();
        state.files.get(name).ok_or(io::ErrorKind::NotFound)?;
        state.open_files += 1;
        state.most_open_files = state.most_open_files.max(state.open_files);
        Ok(Box::new(TestFile { disk: self.clone(), name: name.into() }))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.state().files.entry(name.into()).or_default();
        self.open(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.state().has_unsynced_renames = true;
        if let Some((name, _)) = self.state().bad_block.as_mut().filter(|(name, _)| name == from) {
            *name = to.into();
        }
        let files = &mut self.state().files;
        let bytes = files.remove(from).ok_or(io::ErrorKind::NotFound)?;
        files.insert(to.into(), bytes);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.state().files.remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn sync(&self) -> io::Result<()> {
        self.state().has_unsynced_renames = false;
        Ok(())
    }
}

struct TestFile {
    disk: TestDisk,
    name: String,
}

impl TestFile {
    fn record(&self, call: impl FnOnce() -> Call) {
        if let Some(calls) = &mut self.disk.state().calls {
            calls.push((self.name.clone(), call()));
        }
    }
}

impl Drop for TestFile {
    fn drop(&mut self) {
        self.disk.state().open_files -= 1;
    }
}

impl File for TestFile {
    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<usize> {
        let mut state = self.disk.state();
        let span = offset..offset + into.len() as u64;
        if state.unreadable.is_some_and(|prefix| self.name.starts_with(prefix))
            || state.bad_block.as_ref().is_some_and(|(name, at)| *name == self.name && span.contains(at))
        {
            return Err(io::Error::other("unreadable"));
        }
        if state.read_errors > 0 {
            state.read_errors -= 1;
            return Err(io::Error::other("unreadable"));
        }
        let file = state.files.get(&self.name).ok_or(io::ErrorKind::NotFound)?;
        io::Read::read(&mut file.get(offset as usize..).unwrap_or_default(), into)
    }

    fn write(&self, offset: u64, blocks: &[u8]) -> io::Result<()> {
        assert!(offset.is_multiple_of(BLOCK) && (blocks.len() as u64).is_multiple_of(BLOCK));
        self.record(|| Call::Write(offset, blocks.into()));
        let mut state = self.disk.state();
        let length = state.files.get(&self.name).map_or(0, Vec::len);
        if state.is_full && offset as usize + blocks.len() > length.next_multiple_of(BLOCK as usize) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let torn = state.tears_after == Some(0);
        state.tears_after = state.tears_after.and_then(|writes| writes.checked_sub(1));
        let file = state.files.get_mut(&self.name).ok_or(io::ErrorKind::NotFound)?;
        let place = offset as usize..offset as usize + blocks.len();
        file.resize(file.len().max(place.end), 0);
        if torn {
            file[place].fill(0x5a);
            return Err(io::Error::other("torn"));
        }
        file[place].copy_from_slice(blocks);
        Ok(())
    }

    fn set_len(&self, bytes: u64) -> io::Result<()> {
        self.record(|| Call::SetLen(bytes));
        self.disk.change(&self.name, |file| file.resize(bytes as usize, 0));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.record(|| Call::Sync);
        self.disk.state().synced.insert(self.name.clone());
        if self.disk.state().syncs_fail { Err(io::Error::other("not synced")) } else { Ok(()) }
    }

    fn origin(&self) -> io::Result<Origin> {
        Ok(self.disk.state().origin)
    }

    fn has_other_links(&self) -> io::Result<bool> {
        Ok(false)
    }
}

#[derive(Default)]
pub struct TestMemory {
    memo: Option<Vec<u8>>,
    pub is_elsewhere: bool,
    pub room: Option<usize>,
}

impl Memory for TestMemory {
    fn machine(&self) -> u64 {
        1 + u64::from(self.is_elsewhere)
    }

    fn load(&mut self) -> Option<Vec<u8>> {
        self.memo.clone()
    }

    fn store(&mut self, memo: &[u8]) -> io::Result<()> {
        if self.room.is_some_and(|room| room < memo.len()) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.memo = Some(memo.into());
        Ok(())
    }

    fn delete(&mut self) -> io::Result<()> {
        self.memo = None;
        Ok(())
    }
}
