//! How entries are named.
//!
//! Raft names an entry by its term and index. That is not enough here, because every disk can forget a term, which
//! may then be used again. So each leadership has a [`LeaderId`], which is its term and a random number, and a leader id and
//! an index name one entry for ever.
//!
//! The log is one sequence of bytes, and an entry lies at the same offset on every node. One leader's entries never
//! branch. So any number of them can be named by their two ends, as an [`EntryRange`].

use crate::Configuration;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

/// Raft's term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Term(pub u32);

/// R12: how many terms make an *epoch*.
const EPOCH_TERMS: u32 = 1024;
/// R5: how many epochs make a *leap*. Other recoveries pass one epoch each, so they do not add up to this between two entries.
const LEAP_EPOCHS: u32 = 16;

impl Term {
    /// The number of its epoch.
    pub fn epoch(self) -> u32 {
        self.0 / EPOCH_TERMS
    }

    /// The first term of the next epoch.
    pub(crate) fn next_epoch(self) -> Term {
        Term((self.epoch() + 1).saturating_mul(EPOCH_TERMS))
    }

    /// Where a recovery goes on if it cannot rule out that a commit has vanished.
    pub(crate) fn leap(self) -> Term {
        Term((self.epoch() + LEAP_EPOCHS).saturating_mul(EPOCH_TERMS))
    }

    /// How many leaps fit between `earlier` and this term.
    pub fn leaps_since(self, earlier: Term) -> u32 {
        self.epoch().saturating_sub(earlier.epoch()) / LEAP_EPOCHS
    }

    /// Whether commits that followed an entry of the `earlier` term may have vanished without a trace, before this term began.
    pub fn has_leapt_since(self, earlier: Term) -> bool {
        self.leaps_since(earlier) > 0
    }
}

/// An entry's number. The first is 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Index(pub u64);

/// A count of bytes from the very beginning of the log.
pub type Offset = u64;

/// A hash of an entry, which covers its predecessor's.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Hash(pub [u8; 16]);

/// Names one leadership. Unlike a term, it is never used twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaderId {
    /// The term that the leader won.
    pub term: Term,
    /// A number that it drew at random on winning.
    pub nonce: u64,
}

/// Names an entry, and with it the whole history that leads there.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EntryId {
    /// The leadership that appended it.
    pub leader_id: LeaderId,
    /// Raft's index.
    pub index: Index,
    /// Where this entry ends and its successor begins.
    pub end: Offset,
    /// Covers its bytes, and its predecessor's hash.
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

    /// Its place in Raft's order.
    pub fn term_index(&self) -> TermIndex {
        TermIndex { term: self.leader_id.term, index: self.index }
    }
}

/// An entry, and the time in its header.
#[derive(Clone, Copy, Debug, Default)]
pub struct DatedEntry {
    /// The entry.
    pub id: EntryId,
    /// When its leader wrote it, by that leader's clock, in microseconds since 1970.
    pub time: u64,
}

/// Raft's "more up to date" order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TermIndex {
    /// Compared first.
    pub term: Term,
    /// Compared if the terms are equal.
    pub index: Index,
}

/// Consecutive entries of one leadership.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryRange {
    /// The entry before the first. It is not in the range, and may be an earlier leader's.
    pub after: EntryId,
    /// The last entry in the range.
    pub last: EntryId,
}

impl EntryRange {
    /// The range from one entry of a chain to a later one, or `None` if that would be empty.
    pub fn between(after: EntryId, last: EntryId) -> Option<EntryRange> {
        (after.end < last.end).then_some(EntryRange { after, last })
    }

    /// The leadership that appended these entries.
    pub fn leader_id(&self) -> LeaderId {
        self.last.leader_id
    }

    /// Where their bytes lie in the log.
    pub fn span(&self) -> Range<Offset> {
        self.after.end..self.last.end
    }

    /// How many bytes of the log they take.
    pub fn bytes(&self) -> u64 {
        self.last.end - self.after.end
    }

    /// Whether any of their bytes lies in `span`.
    pub fn touches(&self, span: &Range<Offset>) -> bool {
        self.after.end < span.end && span.start < self.last.end
    }

    /// Whether it has at least one entry, and its ends are in order.
    pub fn is_well_formed(&self) -> bool {
        self.after.index < self.last.index
            && self.after.end < self.last.end
            && self.after.leader_id.term <= self.last.leader_id.term
    }

    /// Whether `entry` is in the range.
    pub fn contains(&self, entry: EntryId) -> bool {
        entry == self.last
            || entry.leader_id == self.leader_id() && self.after.end < entry.end && entry.end < self.last.end
    }

    /// The entries that are in both ranges.
    pub fn overlap(&self, other: &EntryRange) -> Option<EntryRange> {
        let after = if self.after.end >= other.after.end { self.after } else { other.after };
        let last = if self.last.end <= other.last.end { self.last } else { other.last };
        EntryRange::between(after, last).filter(|_| self.leader_id() == other.leader_id())
    }

    /// Those that follow `entry`, which must be of the same history.
    pub fn starting_at(&self, entry: EntryId) -> Option<EntryRange> {
        EntryRange::between(if entry.end > self.after.end { entry } else { self.after }, self.last)
    }

    /// The entries that are not in `other`, as up to two ranges.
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

/// A range of entries with their bytes. Consensus moves those bytes, and never looks inside.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// Which entries they are.
    pub range: EntryRange,
    /// Exactly as they lie in the log.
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

/// An upper bound on the entries that a node may have acknowledged (R5).
///
/// It has an offset in place of an index, because a corrupt entry's index cannot be read, but where it ends can still
/// be seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AckBound {
    /// No such entry is of a higher term.
    pub term: Term,
    /// None of that term ends after this offset.
    pub end: Offset,
}

impl AckBound {
    /// No bound at all, for a node that cannot tell where its log ended.
    pub const OPEN_ENDED: AckBound = AckBound { term: Term(u32::MAX), end: Offset::MAX };

    /// The lowest bound that allows `entry`.
    pub fn of(entry: EntryId) -> AckBound {
        AckBound { term: entry.leader_id.term, end: entry.end }
    }
}
