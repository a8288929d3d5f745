//! A small file in which a machine remembers something of one data directory, outside it and across reboots.

use super::private_dir::PrivateDir;
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_128;

/// Systems delete what has lain untouched in `/var/tmp` for some weeks.
pub(crate) const RENEW_EVERY: Duration = Duration::from_secs(3600);

/// systemd's `CacheDirectory`, or else this user's folder in `/var/tmp`.
pub(super) fn cache_folder() -> PathBuf {
    let default = || format!("/var/tmp/caulk-{}", rustix::process::geteuid().as_raw()).into();
    std::env::var_os("CACHE_DIRECTORY").map_or_else(default, PathBuf::from)
}

/// Its methods block on a disk.
pub(super) struct CacheFile {
    pub folder: PathBuf,
    pub name: String,
}

impl CacheFile {
    /// Containers can share its folder, and have one path for different directories. As for the memo, `--run-dir` then tells
    /// them apart.
    pub fn of(kind: &str, data_dir: &Path, run_dir: &Path) -> CacheFile {
        let paths = [data_dir, run_dir].map(|path| path.as_os_str().as_bytes());
        CacheFile { folder: cache_folder(), name: format!("{kind}-{:032x}", xxh3_128(&paths.join(&0))) }
    }

    pub fn path(&self) -> PathBuf {
        self.folder.join(&self.name)
    }

    /// Empty if there is none.
    pub fn read(&self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        if self.path().exists() {
            PrivateDir::open(&self.folder)?.read(&self.name)?.take(1 << 16).read_to_end(&mut bytes)?;
        }
        Ok(bytes)
    }

    pub fn replace(&self, bytes: &[u8]) -> io::Result<()> {
        let (folder, next) = (PrivateDir::open(&self.folder)?, format!("{}.part", self.name));
        let mut file = folder.write(&next)?;
        file.set_len(0)?;
        file.write_all(bytes)?;
        file.sync_data()?;
        folder.rename_durably(&next, &self.name)
    }

    pub fn remove(&self) -> io::Result<()> {
        if self.path().exists() { PrivateDir::open(&self.folder)?.remove(&self.name) } else { Ok(()) }
    }
}
