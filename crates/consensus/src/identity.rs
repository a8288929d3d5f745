//! How entries are named.
//!
//! The log is one sequence of bytes, and an entry lies at the same offset on every node. A leader writes
//! a single unbranching stretch of it, its *reign*, so a reign and an index name one entry for ever, even
//! if every disk forgets a term and it is used again. A stretch of any length is therefore named by its
//! two ends: a [`Run`].

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::Range;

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
pub struct Reign {
    pub term: Term,
    pub nonce: u64,
}

/// Names an entry, and with it the whole chain that leads there.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identity {
    pub reign: Reign,
    pub index: Index,
    /// Where this entry ends and its successor begins.
    pub end: Offset,
    pub hash: Hash,
}

impl Identity {
    /// The end of the empty log.
    pub const GENESIS: Identity =
        Identity { reign: Reign { term: Term(0), nonce: 0 }, index: Index(0), end: 0, hash: Hash([0; 16]) };

    pub fn rank(&self) -> Rank {
        Rank { term: self.reign.term, index: self.index }
    }
}

/// Raft's "more up to date" order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    pub term: Term,
    pub index: Index,
}

/// The entries that follow `after`, up to and including `last`. All are of `last`'s reign.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub after: Identity,
    pub last: Identity,
}

impl Run {
    /// The run from one entry of a chain to a later one, if there is anything between them.
    pub fn between(after: Identity, last: Identity) -> Option<Run> {
        (after.end < last.end).then_some(Run { after, last })
    }

    pub fn reign(&self) -> Reign {
        self.last.reign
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
            && self.after.reign.term <= self.last.reign.term
    }

    /// Whether `entry` is one of this run's.
    pub fn contains(&self, entry: Identity) -> bool {
        entry == self.last
            || entry.reign == self.reign() && self.after.end < entry.end && entry.end < self.last.end
    }

    /// The entries that are in both runs.
    pub fn overlap(&self, other: &Run) -> Option<Run> {
        let after = if self.after.end >= other.after.end { self.after } else { other.after };
        let last = if self.last.end <= other.last.end { self.last } else { other.last };
        Run::between(after, last).filter(|_| self.reign() == other.reign())
    }

    /// The entries that are not in `other`: up to two runs.
    pub fn without(&self, other: &Run) -> impl Iterator<Item = Run> + use<> {
        let parts = match self.overlap(other) {
            Some(gone) => [Run::between(self.after, gone.after), Run::between(gone.last, self.last)],
            None => [Some(*self), None],
        };
        parts.into_iter().flatten()
    }
}

/// A run's entries, as they lie in the log. Consensus moves these bytes and never looks inside.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub run: Run,
    pub bytes: Bytes,
}

impl Batch {
    /// The entries that are also in `run`.
    pub fn within(&self, run: &Run) -> Option<Batch> {
        let part = self.run.overlap(run)?;
        let start = (part.after.end - self.run.after.end) as usize;
        Some(Batch { run: part, bytes: self.bytes.slice(start..start + part.bytes() as usize) })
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

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "e{}t{}@{}", self.index.0, self.reign.term.0, self.end)
    }
}

impl fmt::Debug for Run {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "({:?}, {:?}]", self.after, self.last)
    }
}

impl fmt::Debug for Batch {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.run.fmt(f)
    }
}

/// A bound on the entries that a node may have acknowledged. It is in bytes, not indexes, because that
/// much can still be told of entries that are ruined.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Head {
    pub term: Term,
    pub end: Offset,
}

impl Head {
    /// The node cannot tell where its log ended.
    pub const OPEN_ENDED: Head = Head { term: Term(u32::MAX), end: Offset::MAX };

    pub fn of(entry: Identity) -> Head {
        Head { term: entry.reign.term, end: entry.end }
    }
}
