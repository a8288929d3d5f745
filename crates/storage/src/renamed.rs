//! A view of a disk in which files can be renamed, while the disk itself is not changed.

use crate::{Disk, File, Subvolume};
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};

pub struct Renamed {
    disk: Arc<dyn Disk>,
    /// The real name of each file that has been renamed, by its new one.
    real: Mutex<BTreeMap<String, String>>,
}

impl Renamed {
    pub fn new(disk: Arc<dyn Disk>) -> Renamed {
        Renamed { disk, real: Mutex::default() }
    }

    fn real(&self) -> std::sync::MutexGuard<'_, BTreeMap<String, String>> {
        self.real.lock().expect("nothing panics while it is held")
    }
}

impl Disk for Renamed {
    fn block_bytes(&self) -> u64 {
        self.disk.block_bytes()
    }

    fn free_bytes(&self) -> Option<u64> {
        self.disk.free_bytes()
    }

    fn subvolume(&self) -> Option<Subvolume> {
        self.disk.subvolume()
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = self.disk.list()?;
        for (new, real) in self.real().iter() {
            files.iter_mut().filter(|(name, _)| name == real).for_each(|(name, _)| name.clone_from(new));
        }
        files.sort();
        Ok(files)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let real = self.real().get(name).cloned();
        self.disk.open(real.as_deref().unwrap_or(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut real = self.real();
        let name = real.remove(from).unwrap_or_else(|| from.into());
        real.insert(to.into(), name);
        Ok(())
    }

    fn create(&self, _name: &str) -> io::Result<Box<dyn File>> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn remove(&self, _name: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
