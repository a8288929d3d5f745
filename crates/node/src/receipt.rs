//! How an entry is named to clients.

use caulk_consensus::{Hash, Index};
use serde::{Deserialize, Serialize};

/// A client's proof that an entry was committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The entry's index.
    pub index: Index,
    /// A digest of its hash, which covers every entry before it too.
    pub hash: Hash,
}

impl From<caulk_consensus::EntryId> for Receipt {
    fn from(entry: caulk_consensus::EntryId) -> Receipt {
        Receipt { index: entry.index, hash: Hash(crate::veil::veil(entry.hash.0)) }
    }
}

/// What the history says of a [`Receipt`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// The entry is there.
    InHistory,
    /// That part of the log is gone, so nobody can tell.
    Trimmed,
    /// The history has another entry there, or ends before it.
    Contradicted,
}
