//! What consensus knows of a checkpoint: where it was cut, and how much of it this node has.

use crate::{EntryId, Time};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The state after the committed entry `at`, byte for byte the same on every node that has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub at: EntryId,
    pub stage: Stage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// These pieces are damaged, or have yet to arrive.
    Lacking(ChunkSet),
    /// Every piece was written, but not yet read back.
    Written,
    /// Read back. Until `aged_at` a lying disk could still lose it, so a restart reads it again.
    Verified { aged_at: Time },
    /// Only such a checkpoint justifies trimming or deleting.
    Aged,
}

impl Checkpoint {
    pub fn is_whole(&self) -> bool {
        matches!(self.stage, Stage::Verified { .. } | Stage::Aged)
    }

    pub fn lacking(&self) -> Option<&ChunkSet> {
        match &self.stage {
            Stage::Lacking(chunks) => Some(chunks),
            _ => None,
        }
    }
}

/// Piece 0 of the checkpoint at `at`. Only storage can read it, and checks it first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub at: EntryId,
    pub bytes: Bytes,
}

/// A set of a checkpoint's pieces. Piece 0 is the manifest, which names the others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkSet(Vec<Range<u32>>);

impl ChunkSet {
    /// What a node lacks until it has the manifest: without it, no other piece can be found or checked.
    pub fn all() -> ChunkSet {
        ChunkSet(std::iter::once(0..u32::MAX).collect())
    }

    pub fn ranges(&self) -> &[Range<u32>] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count(&self) -> u64 {
        if self.contains(0) { 1 } else { self.0.iter().map(|range| range.len() as u64).sum() }
    }

    /// Whether it has chunk 0, and so all of them.
    pub fn lacks_manifest(&self) -> bool {
        self.contains(0)
    }

    pub fn contains(&self, chunk: u32) -> bool {
        self.0.iter().any(|range| range.contains(&chunk))
    }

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

    pub fn remove(&mut self, gone: &Range<u32>) {
        let rest = |range: &Range<u32>| {
            [range.start..range.end.min(gone.start), range.start.max(gone.end)..range.end]
        };
        self.0 = self.0.iter().flat_map(rest).filter(|range| !range.is_empty()).collect();
    }

    pub fn intersection(&self, other: &ChunkSet) -> ChunkSet {
        let pairs =
            self.0.iter().flat_map(|a| other.0.iter().map(|b| a.start.max(b.start)..a.end.min(b.end)));
        ChunkSet(pairs.filter(|range| !range.is_empty()).collect())
    }
}
