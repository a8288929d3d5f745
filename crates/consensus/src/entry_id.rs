//! How entries are named.
//!
//! The log is one sequence of bytes, and an entry lies at the same offset on every node. A leader writes
//! a single unbranching stretch of it, its *reign*, so a reign and an index name one entry for ever, even
//! if every disk forgets a term and it is used again. A stretch of any length is therefore named by its
//! two ends: a [`EntryRange`].

use crate::Configuration;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

/// Raft's term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Term(pub u32);

/// An entry's number. The first is 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Index(pub u64);

/// A count of bytes from the very beginning of the log.
pub type Offset = u64;

/// A hash of an entry, which covers its predecessor's.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Hash(pub [u8; 16]);

/// One leader's time in office: its term, and a number that it drew at random on winning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaderId {
    pub term: Term,
    pub nonce: u64,
}

/// Names an entry, and with it the whole chain that leads there.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EntryId {
    pub leader_id: LeaderId,
    pub index: Index,
    /// Where this entry ends and its successor begins.
    pub end: Offset,
    pub hash: Hash,
}

impl EntryId {
    /// The end of the empty log.
    pub const GENESIS: EntryId = EntryId {
        leader_id: LeaderId { term: Term(0), nonce: 0 },
        index: Index(0),
        end: 0,
        hash: Hash([0; 16]),
    };

    pub fn term_index(&self) -> TermIndex {
        TermIndex { term: self.leader_id.term, index: self.index }
    }
}

/// Raft's "more up to date" order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TermIndex {
    pub term: Term,
    pub index: Index,
}

/// The entries that follow `after`, up to and including `last`. All are of `last`'s reign.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryRange {
    pub after: EntryId,
    pub last: EntryId,
}

impl EntryRange {
    /// The run from one entry of a chain to a later one, if there is anything between them.
    pub fn between(after: EntryId, last: EntryId) -> Option<EntryRange> {
        (after.end < last.end).then_some(EntryRange { after, last })
    }

    pub fn leader_id(&self) -> LeaderId {
        self.last.leader_id
    }

    pub fn span(&self) -> Range<Offset> {
        self.after.end..self.last.end
    }

    pub fn bytes(&self) -> u64 {
        self.last.end - self.after.end
    }

    pub fn touches(&self, span: &Range<Offset>) -> bool {
        self.after.end < span.end && span.start < self.last.end
    }

    /// Whether it has at least one entry, and its ends are in order.
    pub fn is_well_formed(&self) -> bool {
        self.after.index < self.last.index
            && self.after.end < self.last.end
            && self.after.leader_id.term <= self.last.leader_id.term
    }

    /// Whether `entry` is one of this run's.
    pub fn contains(&self, entry: EntryId) -> bool {
        entry == self.last
            || entry.leader_id == self.leader_id() && self.after.end < entry.end && entry.end < self.last.end
    }

    /// The entries that are in both runs.
    pub fn overlap(&self, other: &EntryRange) -> Option<EntryRange> {
        let after = if self.after.end >= other.after.end { self.after } else { other.after };
        let last = if self.last.end <= other.last.end { self.last } else { other.last };
        EntryRange::between(after, last).filter(|_| self.leader_id() == other.leader_id())
    }

    /// The entries that are not in `other`: up to two runs.
    pub fn without(&self, other: &EntryRange) -> impl Iterator<Item = EntryRange> + use<> {
        let parts = match self.overlap(other) {
            Some(gone) => {
                [EntryRange::between(self.after, gone.after), EntryRange::between(gone.last, self.last)]
            }
            None => [Some(*self), None],
        };
        parts.into_iter().flatten()
    }
}

/// A run's entries, as they lie in the log. Consensus moves these bytes and never looks inside.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub range: EntryRange,
    pub bytes: Bytes,
    /// The configurations that those entries state. Whoever makes or verifies the bytes of an append fills this in.
    #[serde(skip)]
    pub configurations: Vec<LoggedConfiguration>,
}

/// A configuration, and an entry at which it is in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedConfiguration {
    /// The entry that states it, or the start of the history that it was given for.
    pub at: EntryId,
    /// The configuration.
    pub configuration: Arc<Configuration>,
}

impl Batch {
    /// The entries that are also in `range`.
    pub fn within(&self, range: &EntryRange) -> Option<Batch> {
        let part = self.range.overlap(range)?;
        let start = (part.after.end - self.range.after.end) as usize;
        let configurations =
            self.configurations.iter().filter(|logged| part.contains(logged.at)).cloned().collect();
        Some(Batch {
            range: part,
            bytes: self.bytes.slice(start..start + part.bytes() as usize),
            configurations,
        })
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl fmt::Debug for EntryId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "e{}t{}@{}", self.index.0, self.leader_id.term.0, self.end)
    }
}

impl fmt::Debug for EntryRange {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "({:?}, {:?}]", self.after, self.last)
    }
}

impl fmt::Debug for Batch {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.range.fmt(f)
    }
}

/// A bound on the entries that a node may have acknowledged. It is in bytes, not indexes, because that
/// much can still be told of entries that are ruined.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AckBound {
    pub term: Term,
    pub end: Offset,
}

impl AckBound {
    /// The node cannot tell where its log ended.
    pub const OPEN_ENDED: AckBound = AckBound { term: Term(u32::MAX), end: Offset::MAX };

    pub fn of(entry: EntryId) -> AckBound {
        AckBound { term: entry.leader_id.term, end: entry.end }
    }
}
