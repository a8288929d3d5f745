//! The memo's wrapper, which says which disk it is about (R6).
//!
//! The memo is kept in the machine's memory. A node that finds one has crashed without losing power, so its disk has
//! forgotten nothing. But that holds only for the disk that the node last ran on, and not for an older copy of it, or
//! another that was mounted in its place. So each start draws a random *run id*, and writes it to both the memo and
//! the metadata.

use crate::envelope::{self, Purpose};
use crate::metadata::Copy;
use crate::{ClusterId, Memory, Origin};
use caulk_consensus::{AckBound, MemoFile, MemoMatch};
use serde::{Deserialize, Serialize};
use std::io;

#[derive(Serialize, Deserialize)]
pub struct StoredMemo {
    pub cluster: ClusterId,
    pub member: String,
    pub run_id: u64,
    /// The run id that the disk had at boot, until the new one has been written there. A crash in between must not
    /// look like a change of disk.
    pub previous_run_id: Option<u64>,
    /// The file and the sequence number of the metadata that was last written.
    pub written: (Origin, u64),
    pub kept: MemoFile,
    /// A sync has failed. Only `acked_at_most` is left, and for every other purpose this counts as no memo.
    pub revoked: bool,
}

impl StoredMemo {
    pub fn load(memory: &mut dyn Memory, member: &str) -> Option<StoredMemo> {
        envelope::open(Purpose::Memo, &memory.load()?).filter(|memo: &StoredMemo| memo.member == member)
    }

    /// If it cannot be stored, the old one is deleted. A missing memo only costs a recovery, but a stale one would be
    /// believed.
    pub fn store(&self, memory: &mut dyn Memory) -> io::Result<()> {
        memory.store(&envelope::seal(Purpose::Memo, self, 1)).or_else(|_| memory.delete())
    }

    /// After a failed sync the memo cannot vouch for the disk, so this deletes all of it but `acked_at_most`. That is
    /// still true, and useful: the failure may have garbled the log's end, where nothing was acknowledged.
    pub fn revoke(memory: &mut dyn Memory, member: &str) -> io::Result<()> {
        let file = StoredMemo::load(memory, member);
        memory.delete()?;
        let Some(file) = file else { return Ok(()) };
        let kept = MemoFile { head: file.acked_at_most(), ..MemoFile::default() };
        StoredMemo { kept, revoked: true, ..file }.store(memory)
    }

    /// The most that the node may have acknowledged, whether it was proven or not.
    pub fn acked_at_most(&self) -> Option<AckBound> {
        self.kept.memo.as_ref().map(|memo| AckBound::of(memo.chain.end())).or(self.kept.head)
    }

    /// Drops what the memo says of the log, if this very disk has since been on another machine and recovered there.
    /// That recovery may rightly have cut entries that the memo still names.
    pub fn unless_superseded(mut self, copies: &[Copy], newest: Option<&Copy>) -> StoredMemo {
        let (origin, sequence) = self.written;
        let is_same_disk = copies.iter().any(|copy| !copy.copied && copy.stored.origin == origin);
        if let Some(Copy { stored, copied: false, .. }) = newest
            && is_same_disk
            && stored.sequence > sequence
            && !self.is_of(Some(stored.run_id))
            && (stored.metadata.head.is_none() || stored.metadata.refilling != AckBound::default())
        {
            (self.kept.memo, self.kept.head) = (None, None);
        }
        self
    }

    /// What this says of a disk whose metadata has `run_id`.
    pub fn about(self, run_id: Option<u64>) -> MemoMatch {
        let disk = if self.is_of(run_id) { MemoMatch::ThisDisk } else { MemoMatch::AnotherDisk };
        disk(self.kept)
    }

    /// Whether this was written on the disk whose metadata has `run_id`.
    pub fn is_of(&self, run_id: Option<u64>) -> bool {
        run_id.is_some() && (run_id == Some(self.run_id) || run_id == self.previous_run_id)
    }
}
