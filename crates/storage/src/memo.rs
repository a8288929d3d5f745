//! R6: the memo's wrapping, which ties it to one run on one disk.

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
    /// The disk's run id until the new one has been written there. A crash in between must not look like a
    /// change of disk.
    pub previous_run_id: Option<u64>,
    /// The file and the sequence number of the metadata that was last written.
    pub written: (Origin, u64),
    pub kept: MemoFile,
    /// A sync has failed. Only the head is left, and otherwise this counts as no memo.
    pub revoked: bool,
}

impl StoredMemo {
    pub fn load(memory: &mut dyn Memory, member: &str) -> Option<StoredMemo> {
        envelope::open(Purpose::Memo, &memory.load()?).filter(|memo: &StoredMemo| memo.member == member)
    }

    /// No memo is always safe, and an old one never is.
    pub fn store(&self, memory: &mut dyn Memory) -> io::Result<()> {
        memory.store(&envelope::seal(Purpose::Memo, self, 1)).or_else(|_| memory.delete())
    }

    /// Deletes the memo, but for its head: a failed sync can garble the log's end, and nothing there was acknowledged.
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

    /// Forgets the log if these very files have since recovered elsewhere, which may have cut its end for good.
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
