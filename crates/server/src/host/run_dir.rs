//! `--run-dir`: memory that outlasts a process, but not a power loss. A node keeps its memo here, and so can tell the
//! two apart (R6).

use super::private_dir::PrivateDir;
use anyhow::{Context, Result, ensure};
use caulk_node::storage::Memory;
use parking_lot::Mutex;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

#[derive(Clone)]
pub(crate) struct RunDir {
    path: PathBuf,
    /// Replaced if someone removes the directory.
    directory: Arc<Mutex<PrivateDir>>,
    /// A hash of the kernel's boot id. Every file here is bound to it, so that a run directory that wrongly survives a
    /// reboot counts as empty.
    pub boot: u64,
}

impl RunDir {
    pub fn open(path: Option<&Path>) -> Result<RunDir> {
        let user = rustix::process::geteuid().as_raw();
        let default = PathBuf::from(format!("/dev/shm/caulk-{user}"));
        let chosen = path.unwrap_or(&default);
        let unusable = || format!("cannot use --run-dir {}", chosen.display());
        let directory = Arc::new(Mutex::new(PrivateDir::open(chosen).with_context(unusable)?));
        let boot = fs::read("/proc/sys/kernel/random/boot_id").context("cannot read the boot id")?;
        Ok(RunDir { path: chosen.canonicalize().with_context(unusable)?, directory, boot: xxh3_64(&boot) })
    }

    /// The memo of the node whose data directory this is, however the path is spelled.
    pub fn memory(&self, data_dir: &Path) -> Result<Memo> {
        let data_dir = data_dir.canonicalize()?;
        let name = format!("memo-{:032x}", xxh3_128(data_dir.as_os_str().as_bytes()));
        // In containers, two nodes can have one path for different directories, and would read each other's memo.
        let claim = self
            .file(&format!("{name}.lock"))
            .with_context(|| format!("cannot write in {}", self.path.display()))?;
        ensure!(
            claim.try_lock().is_ok(),
            "the path {} is in use by another node with this --run-dir; give each a path of its own",
            data_dir.display()
        );
        let data_dir = data_dir.as_os_str().as_bytes();
        // A container may have no machine id, but has a name.
        let host = fs::read("/etc/machine-id").ok().filter(|id| !id.is_empty());
        let host = host.unwrap_or_else(|| rustix::system::uname().nodename().to_bytes().into());
        Ok(Memo {
            machine: xxh3_64(&[&host, data_dir, self.path.as_os_str().as_bytes()].join(&0)),
            name,
            last_at_address: None,
            _claim: claim,
            run_dir: self.clone(),
            file: None,
        })
    }

    /// The bytes of a file that only this user can read.
    pub fn secret(&self, name: &str) -> Option<Vec<u8>> {
        let (file, mut bytes) = (PrivateDir::open(&self.path).ok()?.read(name).ok()?, Vec::new());
        (file.metadata().ok()?.mode() & 0o077 == 0).then_some(())?;
        file.take(1 << 16).read_to_end(&mut bytes).ok().map(|_| bytes)
    }

    /// Opens a file, making it, and the folder too, if need be.
    pub fn file(&self, name: &str) -> io::Result<File> {
        let mut directory = self.directory.lock();
        match directory.write(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                *directory = PrivateDir::open(&self.path)?;
                directory.write(name)
            }
            result => result,
        }
    }
}

/// One node's memo file: the boot id, and then whatever the node stored.
pub(crate) struct Memo {
    run_dir: RunDir,
    name: String,
    /// The file that names the memo which was last used at this node's peer address.
    last_at_address: Option<String>,
    machine: u64,
    _claim: File,
    /// Kept open, since the memo is written before each vote or acknowledgement that changes it. If someone empties the
    /// directory meanwhile, the next start finds no memo and takes that for a power loss, which is safe.
    file: Option<File>,
}

impl Memo {
    /// If the member is run on another directory and then on this one again, this one's memo is stale, and its
    /// peers cannot tell. So the other's is read instead, which shows that this is not the disk that it last ran on.
    /// In containers, clusters can share addresses, and then differ by their `token`.
    pub fn at_address(mut self, token: &str, address: impl Display) -> Memo {
        let address = format!("{token} {address}");
        self.last_at_address = Some(format!("address-{:032x}", xxh3_128(address.as_bytes())));
        self
    }

    fn read(&self, name: &str) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        self.run_dir.directory.lock().read(name).ok()?.read_to_end(&mut bytes).ok()?;
        Some(bytes.strip_prefix(&self.run_dir.boot.to_le_bytes())?.into())
    }

    fn write(&self, file: &File, bytes: &[u8]) -> io::Result<()> {
        file.write_all_at(&[&self.run_dir.boot.to_le_bytes(), bytes].concat(), 0)
    }
}

impl Memory for Memo {
    fn machine(&self) -> u64 {
        self.machine
    }

    fn load(&mut self) -> Option<Vec<u8>> {
        let own = self.read(&self.name)?;
        match self.last_at_address.as_ref().and_then(|pointer| self.read(pointer)) {
            Some(last) if last != self.name.as_bytes() => self.read(str::from_utf8(&last).ok()?),
            _ => Some(own),
        }
    }

    fn store(&mut self, memo: &[u8]) -> io::Result<()> {
        if let Some(file) = &self.file {
            return self.write(file, memo);
        }
        let file = self.run_dir.file(&self.name)?;
        self.write(&file, memo)?;
        if let Some(pointer) = &self.last_at_address {
            self.write(&self.run_dir.file(pointer)?, self.name.as_bytes())?;
        }
        self.file = Some(file);
        Ok(())
    }

    fn delete(&mut self) -> io::Result<()> {
        self.file = None;
        match self.run_dir.directory.lock().remove(&self.name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_memo_outlasts_a_process_and_a_wipe_but_not_a_boot() {
        let root = tempfile::tempdir().unwrap();
        let (run, data) = (root.path().join("run"), root.path().join("data"));
        let open = |data: &Path| {
            fs::create_dir_all(data).unwrap();
            RunDir::open(Some(&run)).unwrap().memory(data).unwrap()
        };
        assert_eq!(open(&data).load(), None);
        open(&data).store(b"promised").unwrap();

        fs::remove_dir(&data).unwrap();
        assert_eq!(open(&data).load().unwrap(), b"promised");
        assert_eq!(open(&data.join("../data")).load().unwrap(), b"promised");
        assert_eq!(open(&root.path().join("other")).load(), None);

        let mut rebooted = open(&data);
        rebooted.run_dir.boot ^= 1;
        assert_eq!(rebooted.load(), None);
        assert!(rebooted.run_dir.memory(&data).is_err(), "one path has one memo");
    }

    #[test]
    fn a_directory_that_another_has_stood_in_for_gets_that_ones_memo() {
        let root = tempfile::tempdir().unwrap();
        let open = |data: &str, address| {
            fs::create_dir_all(root.path().join(data)).unwrap();
            let run_dir = RunDir::open(Some(&root.path().join("run"))).unwrap();
            run_dir.memory(&root.path().join(data)).unwrap().at_address("token", address)
        };
        open("first", "here").store(b"one").unwrap();
        open("neighbour", "there").store(b"its").unwrap();
        assert_eq!(open("second", "here").load(), None);
        assert_eq!(open("first", "here").load().unwrap(), b"one");

        open("second", "here").store(b"two").unwrap();
        assert_eq!(open("first", "here").load().unwrap(), b"two");
        open("first", "here").store(b"new").unwrap();
        assert_eq!(open("first", "here").load().unwrap(), b"new");
    }

    #[test]
    fn an_emptied_folder_is_a_power_loss_on_the_same_machine() {
        let root = tempfile::tempdir().unwrap();
        let open =
            |run: &str| RunDir::open(Some(&root.path().join(run))).unwrap().memory(root.path()).unwrap();
        let mut memo = open("run");
        memo.store(b"promised").unwrap();
        fs::remove_dir_all(root.path().join("run")).unwrap();
        assert_eq!(memo.load(), None);
        memo.delete().unwrap();
        memo.store(b"again").unwrap();
        assert_eq!(open("run").load().unwrap(), b"again");
        assert_eq!(open("run").machine(), memo.machine());
        assert_ne!(open("elsewhere").machine(), memo.machine());
    }
}
