//! A directory of a version that this program no longer runs, and the one write that migrates it (R15).
//!
//! Every format can still be read, so a migration rewrites nothing. It only makes the marker of the oldest supported version,
//! which an older program refuses. A power loss leaves that file there or not, and either directory is whole.

use crate::keeper::read_state;
use crate::keeper_names::{self, STATE_COPIES};
use crate::memo::StoredMemo;
use crate::metadata::{self, COPIES};
use crate::reserve::SEGMENT_RESERVE;
use crate::scan::file_length;
use crate::writer::REPAIR_RESERVE;
use crate::{ClusterId, Disk, Failure, Memory, Owner, PACKED_BACKUP, checkpoint, identify, version};
use caulk_consensus::{LoggedConfiguration, Version, Versions};
use std::io;
use std::sync::Arc;

/// What is known of a directory that is, or may be, older than the oldest supported version. Finding that out writes nothing.
#[derive(Clone, Debug)]
pub struct OldDirectory {
    /// The cluster that it is of.
    pub cluster: ClusterId,
    /// What says which version it is at.
    pub dated_by: Dating,
    /// The newest that it knows of.
    pub configuration: Option<LoggedConfiguration>,
}

/// How a directory's version is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dating {
    /// An intact copy of its metadata, or of a keeper's state.
    Metadata(Version),
    /// It has no such copy, and may be empty. But this machine has not been rebooted since the member ran.
    Memo(Version),
    /// No marker says that it is newer. Damage could have taken that too.
    Absence,
}

impl OldDirectory {
    /// Of a voter's or a learner's directory. `memory` is asked for only if no metadata can be read.
    ///
    /// `None` also if the node would refuse the directory for another reason, since nobody must migrate that.
    pub fn find<M: Memory>(
        disk: Arc<dyn Disk>,
        node: &Owner,
        supported: Versions,
        memory: impl FnOnce() -> Option<M>,
    ) -> io::Result<Option<OldDirectory>> {
        let files = disk.list()?;
        if version::marked(&files) >= supported.oldest
            || file_length(&files, PACKED_BACKUP).is_some()
            || keeper_names::is_a_keepers(&files)
        {
            return Ok(None);
        }
        let copies = Vec::from_iter((0..COPIES).filter_map(|copy| metadata::read(&*disk, copy)));
        let named = identify::cluster(&files, &copies);
        let is_readable = version::refuse_later(&*disk, &files, &copies, named, supported).is_ok();
        let Some(copies) = identify::own_copies(copies, named, node).ok().filter(|_| is_readable) else {
            return Ok(None);
        };
        if let (Some(cluster), Some(version)) = (named, copies.iter().map(|copy| copy.version).max()) {
            let newest = copies.iter().max_by_key(|copy| copy.stored.sequence);
            let known = newest.and_then(|copy| copy.stored.metadata.configurations.newest());
            return Ok(OldDirectory::new(cluster, Dating::Metadata(version), known, supported));
        }

        let kept = memory().and_then(|mut memory| {
            let memo = StoredMemo::load(&mut memory, node, supported)?;
            named.map_or_else(|| !memory.is_inherited(), |named| named == memo.cluster).then_some(memo)
        });
        if let Some(StoredMemo { cluster, version, kept, .. }) = kept {
            let known = kept.memo.as_ref().and_then(|memo| memo.configurations.newest());
            return Ok(OldDirectory::new(cluster, Dating::Memo(version), known, supported));
        }

        // Checkpoints say no version. If all else is gone, down to the empty files, a missing marker means nothing.
        let has_small_files = version::marked(&files) > Version::FIRST
            || [REPAIR_RESERVE, SEGMENT_RESERVE].iter().any(|name| file_length(&files, name).is_some());
        let Some(cluster) = named.or_else(|| has_small_files.then(|| checkpoint::cluster(&disk, &files))?)
        else {
            return Ok(None);
        };
        let logged = crate::inspect(disk, supported).ok().and_then(|it| it.configuration);
        let is_newer = logged.as_ref().is_some_and(|it| it.configuration.version() >= supported.oldest);
        Ok(OldDirectory::new(cluster, Dating::Absence, logged.as_ref(), supported).filter(|_| !is_newer))
    }

    /// The same, of a keeper's.
    pub fn find_keepers(disk: &dyn Disk, supported: Versions) -> io::Result<Option<OldDirectory>> {
        let files = disk.list()?;
        let is_unmarked = keeper_names::is_a_keepers(&files) && version::marked(&files) < supported.oldest;
        let Some(cluster) = keeper_names::cluster(&files).filter(|_| is_unmarked) else { return Ok(None) };
        let copies = Vec::from_iter((0..STATE_COPIES).filter_map(|copy| read_state(disk, cluster, copy)));
        let dated_by =
            copies.iter().map(|(version, _)| *version).max().map_or(Dating::Absence, Dating::Metadata);
        let newest = copies.into_iter().filter_map(|(_, file)| file).max_by_key(|file| file.sequence);
        Ok(OldDirectory::new(
            cluster,
            dated_by,
            newest.as_ref().and_then(|it| it.state.configurations.newest()),
            supported,
        ))
    }

    fn new(
        cluster: ClusterId,
        dated_by: Dating,
        known: Option<&LoggedConfiguration>,
        supported: Versions,
    ) -> Option<OldDirectory> {
        let old = OldDirectory { cluster, dated_by, configuration: known.cloned() };
        old.version().is_none_or(|version| version < supported.oldest).then_some(old)
    }

    /// `None` if it cannot be told.
    pub fn version(&self) -> Option<Version> {
        match self.dated_by {
            Dating::Metadata(version) | Dating::Memo(version) => Some(version),
            Dating::Absence => None,
        }
    }

    /// From now on this program opens the directory, and an older one than the last release does not.
    pub fn migrate(disk: &dyn Disk, supported: Versions) -> Result<(), Failure> {
        version::mark(disk, supported.oldest)
    }
}
