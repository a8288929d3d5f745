//! A view of a disk that refuses every change, as a read-only file system does.

use caulk_storage::{Disk, File, Origin, Subvolume};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub struct Unwritable<T> {
    pub inner: T,
    /// It is set once something that exists could not be read. Such an error may pass.
    pub has_failed: Arc<AtomicBool>,
}

impl<T> Unwritable<T> {
    fn note(&self, error: &io::Error) {
        self.has_failed.fetch_or(error.kind() != io::ErrorKind::NotFound, Relaxed);
    }
}

fn refuse<T>() -> io::Result<T> {
    Err(io::ErrorKind::ReadOnlyFilesystem.into())
}

impl Disk for Unwritable<Arc<dyn Disk>> {
    fn block_bytes(&self) -> u64 {
        self.inner.block_bytes()
    }

    fn free_bytes(&self) -> Option<u64> {
        self.inner.free_bytes()
    }

    fn subvolume(&self) -> Option<Subvolume> {
        self.inner.subvolume()
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.inner.list().inspect_err(|error| self.note(error))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let inner = self.inner.open(name).inspect_err(|error| self.note(error))?;
        Ok(Box::new(Unwritable { inner, has_failed: self.has_failed.clone() }))
    }

    fn create(&self, _name: &str) -> io::Result<Box<dyn File>> {
        refuse()
    }

    fn rename(&self, _from: &str, _to: &str) -> io::Result<()> {
        refuse()
    }

    fn remove(&self, _name: &str) -> io::Result<()> {
        refuse()
    }

    fn sync(&self) -> io::Result<()> {
        refuse()
    }
}

impl File for Unwritable<Box<dyn File>> {
    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<usize> {
        self.inner.read(offset, into).inspect_err(|error| self.note(error))
    }

    fn write(&self, _offset: u64, _blocks: &[u8]) -> io::Result<()> {
        refuse()
    }

    fn set_len(&self, _bytes: u64) -> io::Result<()> {
        refuse()
    }

    fn sync(&self) -> io::Result<()> {
        refuse()
    }

    fn origin(&self) -> io::Result<Origin> {
        self.inner.origin()
    }

    fn has_other_links(&self) -> io::Result<bool> {
        self.inner.has_other_links()
    }
}
