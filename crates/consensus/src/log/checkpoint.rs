//! What consensus knows of a checkpoint: where it was cut, and how much of it this node has.

use crate::{Identity, Time};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The state after the committed entry `at`, byte for byte the same on every node that has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub at: Identity,
    pub stage: Stage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// These pieces are damaged, or have yet to arrive.
    Lacking(Pieces),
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

    pub fn lacking(&self) -> Option<&Pieces> {
        match &self.stage {
            Stage::Lacking(pieces) => Some(pieces),
            _ => None,
        }
    }
}

/// Piece 0 of the checkpoint at `at`. Only storage can read it, and checks it first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub at: Identity,
    pub bytes: Bytes,
}

/// A set of a checkpoint's pieces. Piece 0 is the manifest, which names the others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pieces(Vec<Range<u32>>);

impl Pieces {
    /// What a node lacks until it has the manifest: without it, no other piece can be found or checked.
    pub fn all() -> Pieces {
        Pieces(std::iter::once(0..u32::MAX).collect())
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

    pub fn contains(&self, piece: u32) -> bool {
        self.0.iter().any(|range| range.contains(&piece))
    }

    pub fn insert(&mut self, piece: u32) {
        if piece == 0 {
            *self = Pieces::all();
        } else if !self.contains(piece) {
            match self.0.partition_point(|range| range.start < piece) {
                at if at > 0 && self.0[at - 1].end == piece => self.0[at - 1].end += 1,
                at => self.0.insert(at, piece..piece + 1),
            }
        }
    }

    pub fn remove(&mut self, gone: &Range<u32>) {
        let rest = |range: &Range<u32>| {
            [range.start..range.end.min(gone.start), range.start.max(gone.end)..range.end]
        };
        self.0 = self.0.iter().flat_map(rest).filter(|range| !range.is_empty()).collect();
    }

    pub fn intersection(&self, other: &Pieces) -> Pieces {
        let pairs =
            self.0.iter().flat_map(|a| other.0.iter().map(|b| a.start.max(b.start)..a.end.min(b.end)));
        Pieces(pairs.filter(|range| !range.is_empty()).collect())
    }
}
