//! What consensus knows of a checkpoint (R8): which entry it is at, and how much of it this node has.

use crate::{EntryId, Time};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A snapshot of the state. It is the same bytes on every node that has it, so any peer can repair it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The committed entry after which it was taken.
    pub at: EntryId,
    /// How far this node's copy can be relied on.
    pub stage: Stage,
}

/// How far a copy of a checkpoint can be relied on, from least to most.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// These chunks are damaged, or have yet to arrive.
    Lacking(ChunkSet),
    /// Every chunk has been written, but not yet read back.
    Written,
    /// Every chunk has been checked against its hash. A power loss could still take it, so a restart reads it again.
    Verified {
        /// When that will no longer be so.
        aged_at: Time,
    },
    /// No power loss can take it. Only such a checkpoint justifies trimming or deleting.
    Aged,
}

impl Stage {
    /// R8: its chunks were checked as they came from peers, or hashed as they were made, and have been synced.
    /// It does not begin to age until it is read back.
    pub const UNREAD: Stage = Stage::Verified { aged_at: Time::MAX };

    /// Whether it has every chunk, and has yet to be read back.
    pub fn is_unread(&self) -> bool {
        [Stage::Written, Stage::UNREAD].contains(self)
    }
}

impl Checkpoint {
    /// Whether every chunk has been checked.
    pub fn is_whole(&self) -> bool {
        matches!(self.stage, Stage::Verified { .. } | Stage::Aged)
    }

    /// Its bad or missing chunks, if it is known to have any.
    pub fn lacking(&self) -> Option<&ChunkSet> {
        match &self.stage {
            Stage::Lacking(chunks) => Some(chunks),
            _ => None,
        }
    }
}

/// A checkpoint's chunk 0, which lists the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// Which checkpoint.
    pub at: EntryId,
    /// Consensus does not look inside. Storage checks them before it uses them.
    pub bytes: Bytes,
}

/// The chunks that a copy of a checkpoint lacks. Chunk 0 is the manifest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkSet(Vec<Range<u32>>);

impl ChunkSet {
    /// What a node lacks until it has the manifest, without which no other chunk can be found or checked.
    pub fn all() -> ChunkSet {
        ChunkSet(std::iter::once(0..u32::MAX).collect())
    }

    /// The chunks' numbers, in order.
    pub fn ranges(&self) -> &[Range<u32>] {
        &self.0
    }

    /// Whether nothing is lacking.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many there are. Without the manifest that is unknown, and counts as one.
    pub fn count(&self) -> u64 {
        if self.contains(0) { 1 } else { self.0.iter().map(|range| range.len() as u64).sum() }
    }

    /// Whether chunk 0 is in the set, and so all the others too.
    pub fn lacks_manifest(&self) -> bool {
        self.contains(0)
    }

    /// Whether `chunk` is in the set.
    pub fn contains(&self, chunk: u32) -> bool {
        self.0.iter().any(|range| range.contains(&chunk))
    }

    /// Adds `chunk`. Adding the manifest adds them all.
    pub fn insert(&mut self, chunk: u32) {
        if chunk == 0 {
            *self = ChunkSet::all();
        } else if !self.contains(chunk) {
            match self.0.partition_point(|range| range.start < chunk) {
                at if at > 0 && self.0[at - 1].end == chunk => self.0[at - 1].end += 1,
                at => self.0.insert(at, chunk..chunk + 1),
            }
        }
    }

    /// Takes out the chunks that are `gone`.
    pub fn remove(&mut self, gone: &Range<u32>) {
        let rest = |range: &Range<u32>| {
            [range.start..range.end.min(gone.start), range.start.max(gone.end)..range.end]
        };
        self.0 = self.0.iter().flat_map(rest).filter(|range| !range.is_empty()).collect();
    }

    /// The chunks that are in both sets.
    pub fn intersection(&self, other: &ChunkSet) -> ChunkSet {
        let pairs =
            self.0.iter().flat_map(|a| other.0.iter().map(|b| a.start.max(b.start)..a.end.min(b.end)));
        ChunkSet(pairs.filter(|range| !range.is_empty()).collect())
    }
}
