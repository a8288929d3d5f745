//! `--run-dir`: memory that outlasts a process, but not a power loss. A node keeps its memo here, and so can tell the
//! two apart (R6).
//!
//! A disk can go back in time while its machine stays up, and an old memo would then vouch for equally old data. So if the
//! folder is on a disk, the memo lies in the default folder instead. This one then holds only a random *tag* without which
//! the memo does not count, so that emptying it is still a power loss.

use super::homes;
use super::private_dir::PrivateDir;
use anyhow::{Context, Result, bail};
use caulk_node::storage::Memory;
use parking_lot::Mutex;
use rustix::io::Errno;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

/// Room for a memo whose chain has about a hundred leaders.
const RESERVED_BYTES: usize = 8 << 10;

#[derive(Clone)]
pub(crate) struct RunDir {
    pub path: PathBuf,
    /// Replaced if someone removes the directory.
    directory: Arc<Mutex<PrivateDir>>,
    /// A hash of the kernel's boot id. Every file here is bound to it, so that a run directory that wrongly survives a
    /// reboot counts as empty.
    pub boot: u64,
}

fn default_path() -> PathBuf {
    format!("/dev/shm/caulk-{}", rustix::process::geteuid().as_raw()).into()
}

impl RunDir {
    pub fn open(path: Option<&Path>) -> Result<RunDir> {
        let default = default_path();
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
        let claim = match self.claim(&name) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => bail!(
                "the path {} is in use by another node with this --run-dir; give each a path of its own",
                data_dir.display()
            ),
            claim => claim.with_context(|| format!("cannot write in {}", self.path.display()))?,
        };
        let data_dir = data_dir.as_os_str().as_bytes();
        // A container may have no machine id, but has a name.
        let host = fs::read("/etc/machine-id").ok().filter(|id| !id.is_empty());
        let host = host.unwrap_or_else(|| rustix::system::uname().nodename().to_bytes().into());
        Ok(Memo {
            machine: xxh3_64(&[&host, data_dir, self.path.as_os_str().as_bytes()].join(&0)),
            keeper: self.keeper(&name),
            name,
            last_at_address: None,
            claim,
            run_dir: self.clone(),
            file: None,
        })
    }

    /// In containers, two nodes can have one path for different directories, and would read each other's memo.
    fn claim(&self, name: &str) -> io::Result<File> {
        let claim = self.file(&format!("{name}.lock"))?;
        claim.try_lock()?;
        Ok(claim)
    }

    fn keeper(&self, name: &str) -> Keeper {
        if self.directory.lock().is_in_memory() {
            homes::sweep(&self.directory.lock());
            return Keeper::RunDir;
        }
        let on_disk = format!("--run-dir {} is not in memory", self.path.display());
        let default = RunDir::open(None).ok().filter(|default| default.directory.lock().is_in_memory());
        default.iter().for_each(|default| homes::sweep(&default.directory.lock()));
        let note =
            default.as_ref().and_then(|default| homes::note(&default.directory.lock(), &self.path).ok());
        match default.filter(|default| default.file(&self.name_elsewhere(name)).is_ok()) {
            Some(default) => {
                tracing::info!("{on_disk}, so the memo is kept in {}", default.path.display());
                Keeper::Default { default, note }
            }
            None => {
                tracing::warn!(
                    "{on_disk}, and /dev/shm cannot be used, so every restart counts as a power loss"
                );
                Keeper::Nobody
            }
        }
    }

    /// Fails only for a shortage, which says nothing of the file.
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let mut bytes = Vec::new();
        let Err(error) = self.directory.lock().read(name).and_then(|mut file| file.read_to_end(&mut bytes))
        else {
            return Ok(Some(bytes));
        };
        match Errno::from_io_error(&error) {
            Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM) => Err(error),
            _ => Ok(None),
        }
    }

    pub fn remove(&self, name: &str) -> io::Result<()> {
        match self.directory.lock().remove(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    /// What one of this folder's files is called in the default one.
    fn name_elsewhere(&self, name: &str) -> String {
        homes::name_elsewhere(&self.path, name)
    }

    fn tag(&self, name: &str) -> io::Result<Option<[u8; 16]>> {
        Ok(self.read(name)?.and_then(|bytes| bytes.first_chunk().copied()))
    }

    fn new_tag(&self, name: &str) -> io::Result<[u8; 16]> {
        let tag: [u8; 16] = rand::random();
        self.file(name)?.write_all_at(&tag, 0).map(|()| tag)
    }

    /// The bytes of a file that only this user can read.
    pub fn secret(&self, name: &str) -> io::Result<Vec<u8>> {
        let (file, mut bytes) = (PrivateDir::open(&self.path)?.read(name)?, Vec::new());
        if file.metadata()?.mode() & 0o077 != 0 {
            return Err(io::Error::other("other users may read or write it. Give it the mode 600"));
        }
        file.take(1 << 16).read_to_end(&mut bytes).map(|_| bytes)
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

/// The folder in memory that holds the memo.
enum Keeper {
    RunDir,
    Default { default: RunDir, note: Option<File> },
    Nobody,
}

/// A file in memory, and what it must begin with to count: the boot id, and its tag if it has one.
struct Kept {
    file: File,
    prefix: Vec<u8>,
}

impl Kept {
    fn write(&self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(&[&self.prefix, bytes].concat(), 0)
    }

    fn read(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (self.file.metadata()?.len() as usize).saturating_sub(self.prefix.len())];
        self.file.read_exact_at(&mut bytes, self.prefix.len() as u64).map(|()| bytes)
    }

    fn blank_if_reserved(&self) -> bool {
        self.file.metadata().is_ok_and(|found| found.len() >= RESERVED_BYTES as u64)
            && self.file.write_all_at(&[0; RESERVED_BYTES], 0).is_ok()
    }

    /// Makes room for so many `bytes`, and changes none that are there.
    fn reserve(&self, bytes: usize) -> io::Result<()> {
        let length = self.file.metadata()?.len();
        self.file.write_all_at(&vec![0; (self.prefix.len() + bytes).saturating_sub(length as usize)], length)
    }
}

/// One node's memo file.
pub(crate) struct Memo {
    run_dir: RunDir,
    keeper: Keeper,
    name: String,
    /// The file that names the memo which was last used at this node's peer address.
    last_at_address: Option<String>,
    machine: u64,
    claim: File,
    /// Kept open, since the memo is written before each vote or acknowledgement that changes it.
    file: Option<Kept>,
}

impl Memo {
    /// If the member is run on another directory and then on this one again, this one's memo is stale, and its
    /// peers cannot tell. So the other's is read instead, which shows that this is not the disk that it last ran on.
    /// A path that has no memo yet gets that one too: it may hold an old copy of the directory.
    /// In containers, clusters can share addresses, and then differ by their `token`.
    pub fn at_address(mut self, token: &str, address: impl Display) -> Memo {
        let address = format!("{token} {address}");
        self.last_at_address = Some(format!("address-{:032x}", xxh3_128(address.as_bytes())));
        self
    }

    /// Takes the room that the memo will need, so that the folder may fill up later. If that fails, so will a `store`, which
    /// is reported.
    pub fn reserved(self) -> Memo {
        if let Some(pointer) = &self.last_at_address {
            _ = self.open(pointer).and_then(|file| file.reserve(self.name.len()));
        }
        _ = self.open(&self.name).and_then(|file| file.reserve(RESERVED_BYTES - file.prefix.len()));
        self
    }

    /// Whether somebody has deleted a file that the next start would need. It would take that for a power loss.
    pub(super) fn is_deleted(&self) -> bool {
        let is_unlinked = |file: &File| file.metadata().is_ok_and(|found| found.nlink() == 0);
        let is_gone = |name: &String| matches!(self.read(name), Ok(None));
        self.file.as_ref().is_some_and(|kept| {
            is_unlinked(&kept.file)
                || is_unlinked(&self.claim)
                || is_gone(&self.name)
                || self.last_at_address.iter().any(is_gone)
        })
    }

    /// Makes those files again, from the one that is still open.
    pub(super) fn renew(&mut self) -> io::Result<()> {
        let Some(old) = &self.file else { return Ok(()) };
        if self.claim.metadata()?.nlink() == 0 {
            self.claim = self.run_dir.claim(&self.name)?;
        }
        let (memo, new) = (old.read()?, self.open(&self.name)?);
        // The old file is kept until there is room. But a file that has a memo must be the one that `store` keeps up to date.
        new.reserve(memo.len())?;
        self.file.insert(new).write(&memo)?;
        if let Keeper::Default { default, note } = &mut self.keeper {
            *note = homes::note(&default.directory.lock(), &self.run_dir.path).ok();
        }
        self.take_address()
    }

    /// The memo that was last used at this address, if that is another path's.
    fn stand_in(&self) -> io::Result<Option<String>> {
        let Some(pointer) = &self.last_at_address else { return Ok(None) };
        let other = self.read(pointer)?.filter(|last| last != self.name.as_bytes());
        Ok(other.map(|name| String::from_utf8_lossy(&name).into()))
    }

    fn erase(&self, name: &str) -> io::Result<()> {
        // Without its prefix it does not count, and yet keeps its room.
        if self.open(name).is_ok_and(|kept| kept.blank_if_reserved()) {
            return Ok(());
        }
        match &self.keeper {
            Keeper::RunDir => self.run_dir.remove(name),
            Keeper::Default { default, .. } => default.remove(&self.run_dir.name_elsewhere(name)),
            // An earlier run's memo may come within reach again. Without its tag, it will not count.
            Keeper::Nobody if self.run_dir.tag(name)?.is_some() => self.run_dir.remove(name),
            Keeper::Nobody => Ok(()),
        }
    }

    fn take_address(&self) -> io::Result<()> {
        self.last_at_address.iter().try_for_each(|pointer| self.open(pointer)?.write(self.name.as_bytes()))
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let Memo { run_dir, keeper, .. } = self;
        let tagged = match keeper {
            Keeper::RunDir => run_dir.read(name)?.map(|bytes| (bytes, Vec::new())),
            Keeper::Default { default, .. } => {
                default.read(&run_dir.name_elsewhere(name))?.zip(run_dir.tag(name)?.map(Vec::from))
            }
            Keeper::Nobody => None,
        };
        Ok(tagged.and_then(|(bytes, tag)| Some(bytes.strip_prefix(&self.prefix(&tag)[..])?.into())))
    }

    fn open(&self, name: &str) -> io::Result<Kept> {
        let Memo { run_dir, keeper, .. } = self;
        match keeper {
            Keeper::RunDir => Ok(Kept { file: run_dir.file(name)?, prefix: self.prefix(&[]) }),
            Keeper::Default { default, .. } => {
                let tag = run_dir.tag(name)?.map_or_else(|| run_dir.new_tag(name), Ok)?;
                Ok(Kept { file: default.file(&run_dir.name_elsewhere(name))?, prefix: self.prefix(&tag) })
            }
            Keeper::Nobody => {
                Err(io::Error::other("--run-dir is not in memory, and /dev/shm cannot be used"))
            }
        }
    }

    fn prefix(&self, tag: &[u8]) -> Vec<u8> {
        [&self.run_dir.boot.to_le_bytes(), tag].concat()
    }
}

/// A memo that cannot be read for now must not pass for none, which means a power loss.
fn outwait_shortage<T>(read: impl Fn() -> io::Result<T>) -> T {
    let mut result =
        read().inspect_err(|error| tracing::warn!("cannot read its memo, and waits until it can: {error}"));
    loop {
        match result {
            Ok(found) => return found,
            Err(_) => std::thread::sleep(std::time::Duration::from_millis(100)),
        }
        result = read();
    }
}

impl Memory for Memo {
    fn machine(&self) -> u64 {
        self.machine
    }

    fn load(&mut self) -> Option<Vec<u8>> {
        outwait_shortage(|| self.read(&self.stand_in()?.unwrap_or_else(|| self.name.clone())))
    }

    fn is_inherited(&self) -> bool {
        outwait_shortage(|| self.read(&self.name)).is_none()
    }

    fn store(&mut self, memo: &[u8]) -> io::Result<()> {
        if let Some(file) = &self.file {
            return file.write(memo);
        }
        let file = self.open(&self.name)?;
        file.write(memo)?;
        self.take_address()?;
        self.file = Some(file);
        Ok(())
    }

    fn delete(&mut self) -> io::Result<()> {
        self.file = None;
        self.erase(&self.name)?;
        // Or the other path's would be loaded again, however stale it has become.
        self.stand_in()?.map_or(Ok(()), |other| self.take_address().or_else(|_| self.erase(&other)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit on files is the whole process's, so the test runs itself in one of its own.
    #[test]
    fn a_memo_is_awaited_while_no_file_can_be_opened() {
        use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
        if std::env::var_os("RUNS_ALONE").is_none() {
            let mut alone = std::process::Command::new(std::env::current_exe().unwrap());
            return assert!(
                alone.arg("a_memo_is_awaited").env("RUNS_ALONE", "1").status().unwrap().success()
            );
        }
        let root = tempfile::tempdir().unwrap();
        let mut memo = RunDir::open(Some(&root.path().join("run"))).unwrap().memory(root.path()).unwrap();
        memo.store(b"promised").unwrap();
        let usual = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..usual }).unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(std::time::Duration::from_millis(300));
            setrlimit(Resource::Nofile, usual).unwrap();
        });
        assert_eq!(memo.load().unwrap(), b"promised");
    }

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
        assert_eq!(open("second", "here").load().unwrap(), b"one");
        assert!(open("second", "here").is_inherited() && !open("first", "here").is_inherited());
        assert_eq!(open("second", "elsewhere").load(), None);
        assert_eq!(open("first", "here").load().unwrap(), b"one");

        open("second", "here").store(b"two").unwrap();
        assert_eq!(open("first", "here").load().unwrap(), b"two");
        open("first", "here").store(b"new").unwrap();
        assert_eq!(open("first", "here").load().unwrap(), b"new");

        open("third", "here").delete().unwrap();
        assert_eq!(open("third", "here").load(), None);
        assert_eq!(open("first", "here").load(), None, "the member has run elsewhere since");
    }

    #[test]
    fn a_folder_on_a_disk_that_goes_back_in_time_brings_no_old_memo_back() {
        // Beside this program, since the usual place for temporary files may be in memory.
        let root = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        if rustix::fs::statfs(root.path()).unwrap().f_type == rustix::fs::statfs("/dev/shm").unwrap().f_type {
            return;
        }
        let run = root.path().join("run");
        let open = || RunDir::open(Some(&run)).unwrap().memory(root.path()).unwrap().at_address("", "here");
        open().store(b"old").unwrap();
        let paths = fs::read_dir(&run).unwrap().map(|file| file.unwrap().path());
        let earlier: Vec<_> = paths.map(|path| (fs::read(&path).unwrap(), path)).collect();
        open().store(b"new").unwrap();
        earlier.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        assert_eq!(open().load().unwrap(), b"new");
        open().delete().unwrap();
        assert_eq!(open().load(), None);
    }

    #[test]
    fn a_default_folder_that_cannot_be_written_costs_the_memo_and_no_more() {
        let root = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let run_dir = RunDir::open(Some(&root.path().join("run"))).unwrap();
        let open = || run_dir.memory(root.path()).unwrap();
        let mut memo = open();
        let Keeper::Default { .. } = memo.keeper else { return };
        let file = default_path().join(run_dir.name_elsewhere(&memo.name));
        memo.store(b"old").unwrap();
        drop(memo);

        // Like a file on a read-only mount, a directory can be neither written nor unlinked.
        let old = fs::read(&file).unwrap();
        fs::remove_file(&file).and_then(|()| fs::create_dir(&file)).unwrap();
        let mut memo = open();
        let outcome = memo.store(b"new").or_else(|_| memo.delete());
        drop(memo);
        fs::remove_dir(&file).and_then(|()| fs::write(&file, old)).unwrap();
        let stale = open().load();
        fs::remove_file(&file).unwrap();
        outcome.unwrap();
        assert_eq!(stale, None);
    }

    #[test]
    fn the_reserved_room_is_no_memo_harms_none_and_outlasts_a_deletion() {
        let (run, data) = (tempfile::tempdir_in("/dev/shm").unwrap(), tempfile::tempdir().unwrap());
        let run_dir = RunDir::open(Some(run.path())).unwrap();
        let open = || run_dir.memory(data.path()).unwrap().at_address("", "here").reserved();
        assert_eq!(open().load(), None);
        open().store(b"promised").unwrap();
        let mut memo = open();
        assert!(memo.load().unwrap().starts_with(b"promised"));
        memo.delete().unwrap();
        assert_eq!(memo.load(), None);
        assert_eq!(fs::metadata(run.path().join(&memo.name)).unwrap().len(), RESERVED_BYTES as u64);
    }

    #[test]
    fn whichever_of_its_files_is_deleted_the_memo_is_made_again() {
        let beside_this_program = std::env::current_exe().unwrap().with_file_name("");
        for folder in ["/dev/shm".into(), beside_this_program] {
            let [run, data, other] = [(); 3].map(|()| tempfile::tempdir_in(&folder).unwrap());
            let run_dir = RunDir::open(Some(run.path())).unwrap();
            let open = |data: &Path| run_dir.memory(data).map(|memo| memo.at_address("", "here"));
            let mut memo = open(data.path()).unwrap();
            memo.store(&[0]).unwrap();
            let mut paths = Vec::from_iter(fs::read_dir(&run).unwrap().map(|file| file.unwrap().path()));
            paths.push(default_path().join(run_dir.name_elsewhere(&memo.name)));
            for (last, path) in (0..).zip(paths.iter().filter(|path| path.exists())) {
                assert!(!memo.is_deleted());
                fs::remove_file(path).unwrap();
                assert!(memo.is_deleted(), "{path:?}");
                memo.renew().unwrap();
                assert_eq!(open(other.path()).unwrap().load().unwrap(), [last]);
                assert!(open(data.path()).is_err(), "its path is still claimed");
                memo.store(&[last + 1]).unwrap();
                assert_eq!(memo.load().unwrap(), [last + 1]);
            }
            memo.delete().and_then(|()| memo.renew()).unwrap();
            assert_eq!(memo.load(), None, "one that the node itself deleted stays so");
        }
    }

    #[test]
    fn a_deleted_memo_does_not_replace_that_of_a_node_which_has_taken_its_path() {
        let (root, data) = (tempfile::tempdir_in("/dev/shm").unwrap(), tempfile::tempdir().unwrap());
        let run = root.path().join("run");
        let open = || RunDir::open(Some(&run)).unwrap().memory(data.path()).unwrap();
        let mut first = open();
        first.store(b"first").and_then(|()| fs::remove_dir_all(&run)).unwrap();
        let mut second = open();
        second.store(b"other").unwrap();
        assert!(first.renew().is_err());
        first.store(b"later").unwrap();
        assert_eq!(second.load().unwrap(), b"other");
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
