//! The cluster's id, and what is derived from it: checksums, the fill and milestones.
//!
//! The *fill* is the pattern that a new segment holds wherever nothing has been written yet. It is not zeros, because a
//! disk can zero a block, or put one in the wrong place, and such a block must not pass for one that was never
//! written.

use caulk_consensus::{Hash, Offset, Rng};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128_with_seed};

/// Entries begin on multiples of this, and the fill is recognised in units of it.
pub const WORD: usize = 8;

/// Drawn at random when a cluster is founded, or a restored one first starts.
///
/// It seeds every checksum and the fill, and clients see only a digest of it. A client that knew it could store a
/// value that looks like an entry, or like the fill, and so mislead a node that searches a damaged log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterId(pub u128);

impl ClusterId {
    /// The `cluster_id` of etcd's headers. Never zero.
    pub fn public(self) -> u64 {
        xxh3_64(&self.0.to_le_bytes()).max(1)
    }

    /// A hash that depends on the cluster and on `place`, so that bytes from anywhere else fail their check.
    pub fn hash(self, place: u64, bytes: &[u8]) -> Hash {
        Hash(xxh3_128_with_seed(bytes, self.seed(place)).to_le_bytes())
    }

    /// As [`ClusterId::hash`], in four bytes.
    pub fn short_hash(self, place: u64, bytes: &[u8]) -> u32 {
        xxh3_64_with_seed(bytes, self.seed(place)) as u32
    }

    fn seed(self, place: u64) -> u64 {
        Rng::scramble(self.0 as u64 ^ place)
    }

    /// What the log holds at `offset` until something is written there.
    fn fill_word(self, offset: Offset) -> [u8; WORD] {
        Rng::scramble((self.0 >> 64) as u64 ^ offset).to_le_bytes()
    }

    /// What a packed entry has at `offset`, if a block begins there. It differs from every word of the fill.
    pub(crate) fn milestone(self, offset: Offset) -> [u8; WORD] {
        self.fill_word(offset | 1)
    }

    /// Sets `bytes` to the fill that belongs at `offset`.
    pub(crate) fn fill(self, offset: Offset, bytes: &mut [u8]) {
        for (word, at) in bytes.as_chunks_mut().0.iter_mut().zip((offset..).step_by(WORD)) {
            *word = self.fill_word(at);
        }
    }

    /// For each word of `bytes`, which were read at `offset`, whether it still holds the fill.
    pub(crate) fn words_of_fill(self, offset: Offset, bytes: &[u8]) -> impl Iterator<Item = bool> {
        bytes
            .as_chunks()
            .0
            .iter()
            .zip((offset..).step_by(WORD))
            .map(move |(word, at)| *word == self.fill_word(at))
    }
}
