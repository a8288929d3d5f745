//! One record of dropped syncs for all the nodes on a disk (R5), so that a catch by one warns the rest.
//!
//! The record is a [`Verdict`], and the latest counts. Each node copies that between three places, since none is enough alone:
//!
//! - The run directory is the one place that all nodes of a machine share, but it does not outlast a power loss.
//! - The keepsake's folder outlasts that, and a wipe. But a container has its own, and may lose it.
//! - `drops-syncs` in the data directory moves with the disk, and is what a node starts from. An empty one is a new catch.
//!
//! Clocks can go back, so a clearing undoes only the catches that it names. Any other is made afresh, after it.
//!
//! A missing copy clears nothing. A person clears the record by deleting that file and restarting its node.

use super::cache_file::cache_folder;
use super::private_dir::PrivateDir;
use super::{RunDir, wall_clock};
use caulk_node::DiskRecord;
use caulk_node::storage::DROPS_SYNCS;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fs::{self, File, Metadata};
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use xxhash_rust::xxh3::xxh3_128;

/// One node's view of the record of its disk.
pub(crate) struct DiskRecorder {
    data_dir: PathBuf,
    run_dir: RunDir,
    cache: PathBuf,
    /// Of the shared copies. Another disk has another, and so does another run directory, which stands for another machine.
    name: String,
    /// Of its [`Reminder`], in the run directory.
    reminder: String,
    verdict: Verdict,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Verdict {
    /// In microseconds since 1970, but always after the verdict that it replaces.
    at: u64,
    drops_syncs: bool,
    /// The times of the last catches that were known when it was reached, its own among them. Release 0.4 names none.
    #[serde(default)]
    catches: [u64; CATCHES_NAMED],
}

/// A directory that comes back with an older catch than so many puts its disk on record again.
const CATCHES_NAMED: usize = 8;

impl Verdict {
    /// One that replaces all those that are `known`.
    fn after(known: &[Verdict], drops_syncs: bool) -> Verdict {
        let at = known.iter().map(|it| it.at.saturating_add(1)).fold(wall_clock(), u64::max);
        let standing = known.iter().filter(|it| it.drops_syncs).map(|it| it.at);
        let earlier = (0..CATCHES_NAMED).flat_map(|age| known.iter().map(move |it| it.catches[age]));
        let mut catches = [0; CATCHES_NAMED];
        for time in drops_syncs.then_some(at).into_iter().chain(standing).chain(earlier) {
            if let Some(place) = catches.iter_mut().find(|it| **it == 0 || **it == time) {
                *place = time;
            }
        }
        Verdict { at, drops_syncs, catches }
    }

    /// Whether it is a catch of which whoever reached `later` had not heard. Of release 0.4's, only the time is known.
    fn is_overlooked_by(self, later: Verdict) -> bool {
        self.drops_syncs && self.catches.contains(&self.at) && !later.catches.contains(&self.at)
    }
}

/// What each of the files holds.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Note {
    verdict: Verdict,
    /// In the run directory: the boot during which the verdict was reached, if that is this one.
    boot: Option<u64>,
    /// In a data directory: which one. A copy of it may be on another disk.
    directory: u128,
    /// There too: it was not this node that was caught.
    is_warning: bool,
}

impl Note {
    /// For one in a data directory.
    fn is_new_catch(self) -> bool {
        self.verdict == Verdict::default()
    }
}

/// That a data directory has had its file since the machine started.
#[derive(PartialEq, Serialize, Deserialize)]
struct Reminder {
    boot: u64,
    /// One that is left from before the record was last cleared must not clear it again.
    verdict: Verdict,
    /// See [`DiskRecorder::metadata`].
    metadata: u128,
    /// When the file was written. A directory that has not changed since is an older image.
    written: SystemTime,
}

impl DiskRecorder {
    /// Call it before the node opens its directory, which must exist.
    pub fn new(data_dir: &Path, run_dir: &RunDir) -> io::Result<DiskRecorder> {
        DiskRecorder::with_cache(data_dir, run_dir, cache_folder())
    }

    fn with_cache(data_dir: &Path, run_dir: &RunDir, cache: PathBuf) -> io::Result<DiskRecorder> {
        let data_dir = data_dir.canonicalize()?;
        let disk = [&file_system(&data_dir)?.to_le_bytes(), run_dir.path.as_os_str().as_bytes()].concat();
        Ok(DiskRecorder {
            name: format!("{DROPS_SYNCS}-{:032x}", xxh3_128(&disk)),
            reminder: format!("on-record-{:032x}", xxh3_128(data_dir.as_os_str().as_bytes())),
            data_dir,
            run_dir: run_dir.clone(),
            cache,
            verdict: Verdict::default(),
        })
    }

    /// Before the node opens its directory. A catch since the machine started is left for later: it is not of an earlier outage,
    /// and to save it would hold up the node's return from this one.
    pub fn start(&mut self) -> io::Result<()> {
        let mut shared = self.share(false);
        if self.was_deleted() {
            shared = self.share(true);
        }
        let is_new =
            read::<Note>(&self.run_dir.path, &self.name).is_some_and(|it| it.boot == Some(self.run_dir.boot));
        if !(is_new && self.verdict.drops_syncs) {
            self.follow()?;
        }
        shared
    }

    /// Exchanges news with the neighbours. Returns what to tell the node, unless its own file has yet to [`follow`](Self::follow).
    pub fn look(&mut self) -> (Option<DiskRecord>, io::Result<()>) {
        let shared = self.share(false);
        let record = match (self.own(), self.verdict.drops_syncs) {
            (Ok(None), false) => Some(DiskRecord::Clear),
            (Ok(Some(own)), true) if own.verdict == self.verdict => {
                Some(if own.is_warning { DiskRecord::Warned } else { DiskRecord::Caught })
            }
            _ => None,
        };
        (record, shared)
    }

    /// Brings the data directory into line. A file that a person has deleted stays so, for the next start to find.
    pub fn follow(&self) -> io::Result<()> {
        let own = self.own()?;
        if self.verdict.drops_syncs {
            let is_due = self.metadata().is_some() && !self.was_deleted();
            return if is_due { self.save_own(own.is_none_or(|own| own.is_warning)) } else { Ok(()) };
        }
        if own.is_some_and(Note::is_new_catch) {
            return Ok(());
        }
        match fs::remove_file(self.data_dir.join(DROPS_SYNCS)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }

    /// Finds the latest verdict, or reaches a new one, and gives it to each shared place that lacks it.
    fn share(&mut self, clears: bool) -> io::Result<()> {
        let (own, in_memory, cached) =
            (self.own()?, read(&self.run_dir.path, &self.name), read(&self.cache, &self.name));
        let known = [own, in_memory, cached].into_iter().flatten().map(|note| note.verdict);
        let known = Vec::from_iter(known.chain([self.verdict]));
        // Release 0.4 names no catches. But a clearing that it reached in this boot had this node's catch before it.
        let is_cleared_unnamed = |it: Note| {
            it.boot == Some(self.run_dir.boot) && !it.verdict.drops_syncs && it.verdict.catches[0] == 0
        };
        let is_cleared = in_memory.is_some_and(|it| is_cleared_unnamed(it) && it.verdict > self.verdict);
        let clears = clears || self.verdict.drops_syncs && is_cleared;
        self.verdict = known.iter().copied().fold(self.verdict, Verdict::max);
        let is_caught = own.is_some_and(Note::is_new_catch);
        let is_overlooked = known.iter().any(|it| it.is_overlooked_by(self.verdict));
        let is_new = clears || (is_caught || is_overlooked) && !self.verdict.drops_syncs;
        if is_new {
            self.verdict = Verdict::after(&known, !clears);
        }
        let note = Note { verdict: self.verdict, ..Note::default() };
        let give = |folder: &Path, held: Option<Note>, note: Note| {
            let is_behind = held.unwrap_or_default().verdict < note.verdict;
            if is_behind { replace(folder, &self.name, &serde_json::to_vec(&note)?) } else { Ok(()) }
        };
        // A catch that was overlooked may be of an earlier outage.
        let boot = (is_new && !is_overlooked).then_some(self.run_dir.boot);
        // Each place is tried, whatever becomes of the others.
        let results = [
            give(&self.run_dir.path, in_memory, Note { boot, ..note }),
            give(&self.cache, cached, note),
            if is_caught { self.save_own(false) } else { Ok(()) },
            if own.is_some() { self.remind() } else { Ok(()) },
        ];
        results.into_iter().collect()
    }

    /// A file that says nothing has been made by the node or by a person, or is damaged. A look that fails shows nothing.
    fn own(&self) -> io::Result<Option<Note>> {
        match fs::symlink_metadata(self.data_dir.join(DROPS_SYNCS)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            found => found?,
        };
        let is_passing = |error: &io::Error| {
            matches!(
                Errno::from_io_error(error),
                Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::NOENT)
            )
        };
        let file = match self.open_own(OFlags::RDONLY) {
            Err(error) if is_passing(&error) => return Err(error),
            file => file,
        };
        let Some(note) = file.ok().and_then(parse::<Note>) else { return Ok(Some(Note::default())) };
        let is_copied = fs::metadata(&self.data_dir).is_ok_and(|found| identity(&found) != note.directory);
        Ok((!is_copied).then_some(note))
    }

    fn save_own(&self, is_warning: bool) -> io::Result<()> {
        let directory = identity(&fs::metadata(&self.data_dir)?);
        let note = Note { verdict: self.verdict, boot: None, directory, is_warning };
        if self.own()? != Some(note) {
            // No sync: the shared copies bring back a file that a power loss takes, and one that it empties still counts.
            self.open_own(OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC)?
                .write_all(&serde_json::to_vec(&note)?)?;
        }
        self.remind()
    }

    fn open_own(&self, access: OFlags) -> io::Result<File> {
        let flags = access | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        Ok(rustix::fs::open(self.data_dir.join(DROPS_SYNCS), flags, Mode::RUSR | Mode::WUSR)?.into())
    }

    /// Whether the file is gone, with no power loss, wipe or restore to explain that.
    fn was_deleted(&self) -> bool {
        let has_changed_since =
            |time| fs::metadata(&self.data_dir).and_then(|it| it.modified()).is_ok_and(|it| it >= time);
        let reminder = read::<Reminder>(&self.run_dir.path, &self.reminder);
        matches!(self.own(), Ok(None))
            && reminder
                .is_some_and(|it| has_changed_since(it.written) && self.reminder(it.written) == Some(it))
    }

    fn reminder(&self, written: SystemTime) -> Option<Reminder> {
        let (boot, verdict) = (self.run_dir.boot, Some(self.verdict).filter(|it| it.drops_syncs)?);
        Some(Reminder { boot, verdict, metadata: self.metadata()?, written })
    }

    fn remind(&self) -> io::Result<()> {
        let written = fs::symlink_metadata(self.data_dir.join(DROPS_SYNCS)).and_then(|it| it.modified());
        match written.ok().and_then(|written| self.reminder(written)) {
            Some(due) if read(&self.run_dir.path, &self.reminder).as_ref() != Some(&due) => {
                replace(&self.run_dir.path, &self.reminder, &serde_json::to_vec(&due)?)
            }
            _ => Ok(()),
        }
    }

    /// Which files hold the node's metadata. `None` if it has none, and so has promised nothing.
    fn metadata(&self) -> Option<u128> {
        let files = fs::read_dir(&self.data_dir).ok()?.flatten().filter(|file| {
            [&b"meta-"[..], b"keeper-state-"].iter().any(|it| file.file_name().as_bytes().starts_with(it))
        });
        files.filter_map(|file| Some(identity(&file.metadata().ok()?))).reduce(u128::wrapping_add)
    }
}

fn read<T: DeserializeOwned>(folder: &Path, name: &str) -> Option<T> {
    // Opening the folder would make it.
    folder.join(name).exists().then(|| parse(PrivateDir::open(folder).ok()?.read(name).ok()?))?
}

fn parse<T: DeserializeOwned>(file: File) -> Option<T> {
    let mut bytes = Vec::new();
    file.take(1 << 10).read_to_end(&mut bytes).ok()?;
    serde_json::from_slice(&bytes).ok()
}

/// Neighbours may do so at the same time. If the older verdict wins, the next look mends that.
fn replace(folder: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    let (folder, next) = (PrivateDir::open(folder)?, format!("{name}.{:016x}", rand::random::<u64>()));
    let mut file = folder.write(&next)?;
    let written = file.write_all(bytes).and_then(|()| file.sync_data());
    written.and_then(|()| folder.rename_durably(&next, name)).inspect_err(|_| _ = folder.remove(&next))
}

/// The same for a file or directory after any mount, and not for its copy.
fn identity(found: &Metadata) -> u128 {
    let born = found.created().ok().and_then(|born| born.duration_since(std::time::UNIX_EPOCH).ok());
    u128::from(found.ino()) << 64 | u128::from(born.unwrap_or_default().as_nanos() as u64)
}

/// What tells the file system under `path` from any other. Its device number may change at a boot, or pass to its replacement.
///
/// ext4 and ZFS derive an id from their own. Others derive it from that number, so they go by the birth of their top directory.
fn file_system(path: &Path) -> io::Result<u128> {
    if matches!(rustix::fs::statfs(path)?.f_type as u32, 0xef53 | 0x2fc1_2fc1) {
        return Ok(rustix::fs::statvfs(path)?.f_fsid.into());
    }
    let own = fs::metadata(path)?;
    let above = path.ancestors().map_while(|it| fs::metadata(it).ok().filter(|it| it.dev() == own.dev()));
    Ok(identity(&above.last().unwrap_or(own)))
}

#[cfg(test)]
mod tests;
