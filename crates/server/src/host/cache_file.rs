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

    /// Containers that share the folder and their paths may do this at the same time.
    pub fn replace(&self, bytes: &[u8]) -> io::Result<()> {
        let folder = PrivateDir::open(&self.folder)?;
        let next = format!("{}.{:x}.part", self.name, rand::random::<u64>());
        let mut file = folder.write(&next)?;
        file.write_all(bytes)
            .and_then(|()| file.sync_data())
            .and_then(|()| folder.rename_durably(&next, &self.name))
            .inspect_err(|_| _ = folder.remove(&next))
    }

    pub fn remove(&self) -> io::Result<()> {
        if self.path().exists() { PrivateDir::open(&self.folder)?.remove(&self.name) } else { Ok(()) }
    }
}

/// H1582.
#[test]
fn several_can_replace_one_file_at_once() {
    let root = tempfile::tempdir().unwrap();
    let file = CacheFile { folder: root.path().join("cache"), name: "member".into() };
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| (0..25).for_each(|_| file.replace(b"facts").unwrap()));
        }
    });
    assert_eq!(file.read().unwrap(), b"facts");
    assert_eq!(file.folder.read_dir().unwrap().count(), 1);
}
