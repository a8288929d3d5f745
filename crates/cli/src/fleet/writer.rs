//! Changes the lock so that neither a kill nor a second operator can harm it.

use super::files::{folder_of, read_lock, write_whole};
use super::foundings::Foundings;
use anyhow::{Context, Result, anyhow};
use caulk_fleet::Lock;
use std::fs::File;
use std::path::Path;

/// While this lives, no other command changes the lock.
pub struct Writer<'a> {
    path: &'a Path,
    _folder: File,
}

impl Writer<'_> {
    pub fn wait_for(path: &Path) -> Result<Writer<'_>> {
        let real = path.canonicalize().unwrap_or(path.into());
        let folder = File::open(folder_of(&real)).and_then(|folder| folder.lock().map(|()| folder));
        Ok(Writer { path, _folder: folder.with_context(|| format!("cannot write {}", path.display()))? })
    }

    pub fn write(self, lock: &Lock) -> Result<()> {
        let path = self.path.display();
        lock.check()
            .map_err(|cause| anyhow!("{path} was left as it is, since it would be unusable: {cause}"))?;
        let foundings = Foundings::beside(self.path)?;
        write_whole(&self.path.canonicalize().unwrap_or(self.path.into()), &lock.to_text())?;
        foundings.add(lock)
    }

    /// For a lock that needs no change. Release 0.2, or another checkout, may have left it without its second record.
    ///
    /// A command that changes no lock must still work in a folder that is read-only.
    pub fn keep(self, lock: &Lock) {
        if let Err(error) = Foundings::beside(self.path).and_then(|foundings| foundings.add(lock)) {
            eprintln!("Warning: only the lock records which clusters have been founded: {error:#}");
        }
    }
}

/// Applies `change` to the lock as it is now, which may not be as the caller last read it. Returns the new lock.
pub fn change_lock(path: &Path, change: impl FnOnce(&mut Lock)) -> Result<Lock> {
    let (writer, old) = (Writer::wait_for(path)?, read_lock(path)?);
    let mut lock = old.clone();
    change(&mut lock);
    if lock == old {
        writer.keep(&lock);
    } else {
        lock.succeed(&old);
        writer.write(&lock)?;
    }
    Ok(lock)
}
