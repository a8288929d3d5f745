//! One node's files. This module carries out the writes of consensus, `boot` opens the files, and `examine` checks
//! them while the node runs.

mod boot;
mod discard;
pub mod drops_syncs;
mod examine;
mod recycling;
mod salvage;
mod shown;
mod view;

pub use boot::{Boot, Fallback, OpenError};
pub use view::View;

use crate::aside::{self, Reason};
use crate::checkpoint::{self, Checkpoints};
use crate::failure::Failure;
use crate::guard::Guard;
use crate::index;
use crate::memo::StoredMemo;
use crate::metadata;
use crate::spare::Spare;
use crate::unread::UnreadMetadata;
use crate::writer::{Standing, Writer};
use crate::{ClusterId, Memory, Owner, version};
use caulk_consensus::{
    AckBound, DirectoryId, EntryRange, Index, Metadata, Offset, TermIndex, Version, Versions, Write,
};

/// Of entries that a later leader replaces, this many I/O units are set aside. The node waits for the copy.
const UNITS_KEPT_OF_A_CUT: u64 = 8;

/// What storage is told when it is opened.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The node that is to use the directory.
    pub owner: Owner,
    /// What its program supports.
    pub versions: Versions,
    /// The size of new segments. It is rounded up to whole blocks.
    pub segment_bytes: u64,
    /// How many bytes of trimmed segments may wait to be recycled.
    pub recyclable_bytes: u64,
    /// The unit of bulk work. A boot verifies the newest eight units of the log.
    pub io_unit_bytes: u64,
    /// Whether the disk may lose writes that it has reported as synced: `--fsync-window` is not zero.
    pub may_lie: bool,
    /// The caller is the one who unpacks a [`PACKED_BACKUP`](crate::PACKED_BACKUP), and so is not refused for it.
    // Off so that nobody else starts on a backup that is not unpacked yet. Only a restored member's first start turns
    // it on. There is no gain to measure. The nearest entry is journal/restore.md.
    pub is_unpacking: bool,
    /// How much a boot reads.
    pub effort: Effort,
    /// Whether a boot takes for damage even what would otherwise be [`Failure::Unreadable`].
    // Lets a node with bad sectors start and be repaired; no gain was measured. Off because an error that passes would
    // then cost intact metadata. The node turns it on once a start has failed that way for 10 s. See
    // journal/bugs/h03-passing-read-errors-end-in-a-loss.md.
    pub gives_up_unreadable: bool,
    /// The caller will write nothing, and only tell others what it has found. A boot then fails if its findings would have to be
    /// saved first: if a read fails, or the disk has moved, or has no id or no metadata, or a repair was interrupted.
    // Lets a node with a read-only disk answer surveys, so that the cluster need not wait for it; no gain was measured.
    // Off because such a node can promise nothing. The node turns it on when it finds its disk read-only. See
    // journal/bugs/h18-a-read-only-disk.md.
    pub only_reads: bool,
}

/// How much a boot reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effort {
    /// As `Quick`. But a node that has lost power, and so must ask its peers anyway, leaves the newest commits for later: see
    /// [`caulk_consensus::Found::unread`].
    Glance,
    /// The metadata and the newest entries. It searches where nothing is listed, but gives up on a segment after a
    /// stretch of blank space.
    Quick,
    /// Also every place where a missing entry could be, and every chunk that was thought to be bad. This comes before
    /// any report of a loss.
    SecondLook,
    /// Also the whole log.
    Full,
}

/// An open data directory. After any [`Failure`] it must be closed, and opened again.
///
/// It keeps two orders. Entries are synced before any metadata or memo that names them is written. And a segment is
/// deleted only after every copy of the metadata has ceased to name it.
pub struct Storage {
    settings: Settings,
    log: Writer,
    metadata: metadata::Writer,
    unread: UnreadMetadata,
    checkpoints: Checkpoints,
    memo_file: StoredMemo,
    memo_error: Option<String>,
    /// The version that the directory's marker names.
    marked: Version,
    /// What its other marker says.
    guard: Guard,
    /// Consensus no longer needs the log before this offset.
    deletable_to: Offset,
    /// Files that are out of use. Removing them is slow, and is left to another thread.
    retired: Vec<String>,
    bytes_set_aside: u64,
}

impl Storage {
    /// The cluster that these files are of.
    pub fn cluster(&self) -> ClusterId {
        self.log.segments.cluster
    }

    /// The id of this directory (R12).
    pub fn directory(&self) -> DirectoryId {
        self.log.segments.directory
    }

    /// The version that this directory is at. It holds no bytes of a later one.
    pub fn version(&self) -> Version {
        self.metadata.version()
    }

    /// Puts the directory at `version`, durably, unless it is at a higher one. Call this before any bytes of that version
    /// are written. It also replaces a marker that has been lost.
    pub fn raise_version(&mut self, version: Version) -> Result<(), Failure> {
        let (disk, version) = (self.log.segments.disk.clone(), version.max(self.version()));
        assert!(self.settings.versions.contains(version));
        if self.marked < version {
            version::mark(&*disk, version)?;
            self.marked = version;
        }
        if self.version() < version {
            self.memo_file.version = version;
            self.metadata.raise_version(&*disk, version)?;
        }
        Ok(())
    }

    /// What the marker, or failing that the metadata or the memo, says of authentication.
    pub fn guard(&self) -> Guard {
        self.guard.max(if self.memo_file.is_guarded { Guard::Once } else { Guard::Never })
    }

    /// Whether the marker says so, and a power loss would not end the knowledge.
    pub fn has_guard_marker(&self) -> bool {
        self.guard != Guard::Never
    }

    /// Records `guard` in both, unless it is there already. Nothing goes back to [`Guard::Never`].
    pub fn set_guard(&mut self, guard: Guard, memory: &mut dyn Memory) -> Result<(), Failure> {
        if guard != self.guard && guard != Guard::Never {
            if !std::mem::replace(&mut self.memo_file.is_guarded, true) {
                StoredMemo::guard(memory, &self.settings.owner, self.settings.versions)?;
            }
            guard.mark(&*self.log.segments.disk, self.guard)?;
            self.guard = guard;
        }
        Ok(())
    }

    /// Has the metadata say so too, if authentication has been on. Unlike with the marker, a full disk is a failure like any other.
    pub fn guard_metadata(&mut self) -> Result<(), Failure> {
        if self.memo_file.is_guarded { self.metadata.guard(&*self.log.segments.disk) } else { Ok(()) }
    }

    /// The most that this node may have acknowledged, according to the memo that it last wrote.
    pub fn remembered_bound(&self) -> Option<AckBound> {
        self.memo_file.acked_at_most()
    }

    /// The names and addresses of the voters, according to the memo. It outlasts the disk. This node's own address is empty if
    /// it has moved since.
    pub fn remembered_voters(&self) -> &[(String, String)] {
        &self.memo_file.voters
    }

    /// Why the last memo could not be kept. A crash would then count as a power loss.
    pub fn memo_error(&self) -> Option<&str> {
        self.memo_error.as_deref()
    }

    /// How many bytes of entries have been set aside since the directory was opened.
    pub fn bytes_set_aside(&self) -> u64 {
        self.bytes_set_aside
    }

    /// The checkpoint files.
    pub fn checkpoints(&self) -> &Checkpoints {
        &self.checkpoints
    }

    /// Gives those up, because something else needs the space.
    pub fn release_indexes(&mut self) {
        if self.settings.only_reads {
            return;
        }
        let files = self.log.segments.disk.list().unwrap_or_default().into_iter().map(|(name, _)| name);
        let retired =
            files.filter(|name| index::is_index(name)).map(|name| self.log.retire(&name).unwrap_or(name));
        self.retired.extend(Vec::from_iter(retired));
    }

    /// A name for a new file, which the next boot removes unless it has been renamed.
    pub fn temporary_name(&mut self) -> String {
        self.log.temporary_name()
    }

    /// Returns the work of removing the files that are out of use, if there are any.
    pub fn take_removals(&mut self) -> Option<impl FnOnce() + Send + use<>> {
        if self.retired.is_empty() {
            return None;
        }
        let (disk, names) = (self.log.segments.disk.clone(), std::mem::take(&mut self.retired));
        // Whatever cannot be removed now is tried again after the next boot.
        Some(move || names.iter().for_each(|name| _ = disk.remove(name)))
    }

    /// Gives up the trimmed segments that wait to be recycled, and the index files, because something else needs the space.
    pub fn release_space(&mut self) {
        self.release_indexes();
        self.retired.extend(self.log.recycle_at_most(0));
    }

    /// The next segment, if there is less [room](Self::room) than is `wanted`.
    pub fn spare_wanted(&mut self, wanted: u64) -> Option<Spare> {
        self.log.spare_wanted(wanted)
    }

    /// How far the log can grow in the segments that exist.
    pub fn room(&self) -> u64 {
        self.log.room()
    }

    /// Puts a prepared segment to use, or discards it if it is no longer wanted.
    pub fn install(&mut self, spare: Spare) -> Result<(), Failure> {
        if self.log.still_wants(&spare) {
            return self.log.install(spare);
        }
        self.retired.push(spare.name);
        Ok(())
    }

    /// Creates the segments for the log to grow to `end`. Call this before consensus is given the entries, so that a
    /// full disk refuses them while nothing is half done.
    pub fn make_room(&mut self, end: Offset) -> Result<(), Failure> {
        self.log.grow(end)
    }

    /// Keeps the blocks for a missing segment again, once those have been used and there is room.
    pub fn renew_reserve(&mut self) -> Result<(), Failure> {
        if self.settings.only_reads { Ok(()) } else { self.log.renew_reserve() }
    }

    /// Carries out one of consensus's writes. Entries are durable only after the next [`Storage::sync`].
    pub fn write(&mut self, write: Write, memory: &mut dyn Memory) -> Result<(), Failure> {
        let disk = self.log.segments.disk.clone();
        // A target clears that flag, and is saved before the log changes.
        if let Write::Save(metadata) | Write::SaveOneCopy { metadata, .. } = &write
            && !metadata.term_may_be_old
        {
            self.unread.remove(&*disk)?;
            if !self.memo_file.unread.is_empty() {
                self.remember(memory)?;
            }
        }
        if let Write::Save(metadata) | Write::SaveOneCopy { metadata, .. } = &write {
            self.log.standing = Standing::of(metadata);
        }
        match write {
            Write::Put(batch) => self.log.put(batch.range.after.end, batch.bytes)?,
            Write::Install { file, batches } => self.retired.extend(self.log.install_fetched(file, batches)?),
            Write::SetAside(ranges) => {
                self.set_aside(&ranges, Reason::Replaced, UNITS_KEPT_OF_A_CUT * self.settings.io_unit_bytes)?;
            }
            Write::Claim(ranges) => self.restore_padding(&self.check(&ranges, 0..Offset::MAX))?,
            Write::GiveUp(block) => self.log.give_up(block)?,
            Write::Cut(end) => {
                self.deletable_to = self.deletable_to.min(end);
                if self.version() >= Version::FIFTH {
                    self.log.carry_stock(end)?;
                }
                self.log.cut(end)?;
            }
            Write::Memo(kept) => {
                self.log.sync()?;
                self.memo_file.keep(*kept);
                self.remember(memory)?;
            }
            Write::Save(metadata) => {
                self.log.sync()?;
                let acked_at_most =
                    metadata.acked_at_most.filter(|_| metadata.refilling != AckBound::default());
                self.log.unacknowledged_from =
                    acked_at_most.map_or(Offset::MAX, |acked_at_most| acked_at_most.end);
                self.metadata.save(&*disk, *metadata)?;
                if self.memo_file.previous_run_id.take().is_some() {
                    self.remember(memory)?;
                }
                self.delete_log()?;
            }
            Write::SaveOneCopy { metadata, refresh } => {
                self.log.sync()?;
                self.metadata.save_lazily(&*disk, *metadata, refresh)?;
                self.delete_log()?;
            }
            Write::MarkDropsSyncs => drops_syncs::mark(&*disk)?,
            Write::DeleteLog(end) => self.deletable_to = end,
            Write::DeleteLogNow(end) => {
                self.metadata.refresh_below(&*disk, end.min(self.deletable_to))?;
                self.delete_log()?;
            }
            Write::DeleteCheckpoint(at) => self.delete_checkpoint(&checkpoint::name_at(at))?,
        }
        Ok(())
    }

    /// Whether metadata that was given up as unreadable is still kept.
    pub fn has_unread_metadata(&self) -> bool {
        !self.unread.is_empty()
    }

    /// That metadata, if it can be read now.
    pub fn unread_metadata(&self) -> Option<Metadata> {
        self.unread.read(&self.log.segments, self.version())
    }

    /// Makes that the node's metadata again. The directory must then be opened afresh.
    pub fn take_back(&mut self, old: Metadata, memory: &mut dyn Memory) -> Result<(), Failure> {
        // It is saved as that of an unproven node, and under this run's id, so that no older memo vouches for it.
        let unproven = Metadata { acked_at_most: Some(old.acked_at_most.unwrap_or_default()), ..old };
        let mut files = std::mem::take(&mut self.unread);
        self.write(Write::Save(Box::new(unproven)), memory)?;
        files.remove(&*self.log.segments.disk)
    }

    /// Keeps a copy of entries that a forced recovery gives up, as far as there is room. Returns how many bytes that was.
    pub fn give_up(&mut self, ranges: &[EntryRange]) -> Result<u64, Failure> {
        self.set_aside(ranges, Reason::GivenUp, self.view().room_to_set_aside().unwrap_or(u64::MAX))
    }

    /// Takes a checkpoint that a forced recovery gives up out of use, and keeps its file.
    pub fn give_up_checkpoint(&mut self, at: Index) -> Result<(), Failure> {
        let (disk, name) = (self.log.segments.disk.clone(), checkpoint::name_at(at));
        let kept = aside::checkpoint_name(at, &disk.list()?);
        disk.rename(&name, &kept).or_else(|_| self.delete_checkpoint(&name))
    }

    /// Replaces [`Settings::recyclable_bytes`], from the next trim on.
    pub fn set_recyclable_bytes(&mut self, bytes: u64) {
        self.settings.recyclable_bytes = bytes;
    }

    fn set_aside(&mut self, ranges: &[EntryRange], reason: Reason, max_bytes: u64) -> Result<u64, Failure> {
        if ranges.is_empty() {
            return Ok(0);
        }
        self.log.sync()?;
        let kept = match aside::set_aside(
            &self.log.segments,
            ranges,
            reason,
            self.settings.io_unit_bytes,
            max_bytes,
        ) {
            // No promise rests on the copy, so a disk too full to keep it is no reason to stop.
            Err(Failure::Write(_)) => 0,
            result => result?,
        };
        self.bytes_set_aside += kept;
        Ok(kept)
    }

    fn remember(&mut self, memory: &mut dyn Memory) -> std::io::Result<()> {
        self.memo_file.written = self.metadata.last_written();
        self.memo_file.unread = self.unread.names().to_vec();
        self.memo_error = self.memo_file.store_what_fits(memory)?.map(|error| error.to_string());
        Ok(())
    }

    /// Consensus has forgotten the checkpoint, and only a boot would find it again. So a file that can be neither
    /// renamed nor removed counts as a failure of the disk.
    fn delete_checkpoint(&mut self, name: &str) -> Result<(), Failure> {
        match self.log.retire(name) {
            Some(retired) => self.retired.push(retired),
            None => match self.log.segments.disk.remove(name) {
                Err(error) if error.kind() != std::io::ErrorKind::NotFound => return Err(error.into()),
                _ => {}
            },
        }
        Ok(())
    }

    /// Retires the segments that no copy of the metadata names. An older copy may be the only one to survive, and
    /// what it names must not look lost.
    fn delete_log(&mut self) -> Result<(), Failure> {
        let recyclable_bytes = if self.may_recycle() { self.settings.recyclable_bytes } else { 0 };
        // The last segment stays even if the log is to end beyond it, since a boot needs blank space to find an end.
        let end =
            self.deletable_to.min(self.metadata.log_start()).min(self.log.segments.end().saturating_sub(1));
        self.retired.extend(self.log.retire_up_to(end, recyclable_bytes)?);
        Ok(())
    }

    /// Makes every entry that has been written durable.
    pub fn sync(&mut self) -> Result<(), Failure> {
        self.log.sync()
    }

    /// Leaves it in the memo that `commit` is committed, until consensus next writes that.
    pub fn add_commit_to_memo(&mut self, commit: TermIndex, memory: &mut dyn Memory) -> Result<(), Failure> {
        self.memo_file.kept.remembered = self.memo_file.kept.remembered.max(commit);
        Ok(self.memo_file.store(memory)?)
    }

    /// The same with no disk open, for a cluster that is at this version.
    pub fn remember_commit(
        memory: &mut dyn Memory,
        settings: &Settings,
        cluster: (ClusterId, Version),
        commit: TermIndex,
    ) -> std::io::Result<()> {
        StoredMemo::remember(memory, &settings.owner, settings.versions, cluster, commit)
    }

    /// Ends the use of a disk that has failed, and gives the failure back.
    pub fn close(&self, failure: Failure, memory: &mut dyn Memory) -> Failure {
        forget_on_failed_sync(failure, memory, &self.settings)
    }
}

/// R6: a failed sync is as bad as a power loss, so the memo must not vouch for the disk.
fn forget_on_failed_sync(failure: Failure, memory: &mut dyn Memory, settings: &Settings) -> Failure {
    if let Failure::Sync(_) = failure {
        StoredMemo::revoke(memory, &settings.owner, settings.versions)
            .expect("a memo that cannot be deleted would vouch for a failed disk");
    }
    failure
}
