//! Which entries a disk holds intact.
//!
//! Heavy damage or many elections make tens of thousands of ranges. So each operation looks only at the ranges that it touches.

use super::{Chain, stored};
use crate::{EntryId, EntryRange, Offset};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;
use std::sync::Arc;

/// A set of entries, as ranges by where they end. The ranges never overlap. They need not join up, nor be of one history. Every
/// reader of the log takes a clone, so that shares them.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Holdings {
    by_end: Arc<BTreeMap<Offset, EntryRange>>,
    bytes: u64,
}

impl Holdings {
    /// In the order of their offsets.
    pub fn ranges(&self) -> impl DoubleEndedIterator<Item = &EntryRange> + ExactSizeIterator + Clone {
        self.by_end.values().inspect(|_| super::visits::count())
    }

    /// Whether it has no entry.
    pub fn is_empty(&self) -> bool {
        self.by_end.is_empty()
    }

    /// The range with the lowest offsets.
    pub fn first(&self) -> Option<&EntryRange> {
        self.ranges().next()
    }

    /// The range with the highest offsets.
    pub fn last(&self) -> Option<&EntryRange> {
        self.ranges().next_back()
    }

    /// The whole ranges that have any byte in `span`, in order.
    pub fn touching(&self, span: Range<Offset>) -> impl Iterator<Item = &EntryRange> + Clone {
        let later = self.by_end.range((Excluded(span.start), Unbounded)).map(|(_, range)| range);
        later.inspect(|_| super::visits::count()).take_while(move |range| range.after.end < span.end)
    }

    /// The held parts of `wanted`, in order.
    pub fn within(&self, wanted: EntryRange) -> impl Iterator<Item = EntryRange> {
        self.touching(wanted.span()).filter_map(move |range| range.overlap(&wanted))
    }

    /// The other parts of `wanted`, in order.
    pub fn lacking_in(&self, wanted: EntryRange) -> impl Iterator<Item = EntryRange> {
        let (mut after, end) = (wanted.after, EntryRange { after: wanted.last, last: wanted.last });
        let before =
            move |held: EntryRange| EntryRange::between(std::mem::replace(&mut after, held.last), held.after);
        self.within(wanted).chain([end]).filter_map(before)
    }

    /// The entries of `chain` that are not held, in order.
    pub fn lacking(&self, chain: &Chain) -> impl Iterator<Item = EntryRange> {
        chain.ranges().flat_map(|wanted| self.lacking_in(wanted))
    }

    /// How many bytes of the log they take.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The range that has an entry at `offset`.
    pub fn at(&self, offset: Offset) -> Option<EntryRange> {
        self.touching(offset..offset.saturating_add(1)).next().copied()
    }

    /// The held entries that follow `entry`, as far as they are unbroken and of one leadership.
    pub fn after(&self, entry: EntryId) -> Option<EntryRange> {
        let range = self.at(entry.end).filter(|range| range.after == entry || range.contains(entry))?;
        Some(EntryRange { after: entry, last: range.last })
    }

    /// Adds `new`. A range of another leadership that shares any bytes with it is forgotten.
    pub fn insert(&mut self, mut new: EntryRange) {
        let (leader_id, span) = (new.leader_id(), new.span());
        let near = self.touching(span.start.saturating_sub(1)..span.end.saturating_add(1));
        let replaced = near.filter(|old| old.leader_id() == leader_id || old.touches(&span));
        for old in Vec::from_iter(replaced.copied()) {
            self.take_out(old);
            if old.leader_id() == leader_id {
                new.after = if old.after.end < new.after.end { old.after } else { new.after };
                new.last = if old.last.end > new.last.end { old.last } else { new.last };
            }
        }
        self.put_in(new);
    }

    /// Takes out the entries that are `gone`.
    pub fn remove(&mut self, gone: &EntryRange) {
        let cut = self.touching(gone.span()).filter(|old| old.leader_id() == gone.leader_id());
        for old in Vec::from_iter(cut.copied()) {
            self.take_out(old);
            old.without(gone).for_each(|rest| self.put_in(rest));
        }
    }

    /// It must be apart from the others.
    fn put_in(&mut self, range: EntryRange) {
        let replaced = Arc::make_mut(&mut self.by_end).insert(range.last.end, range);
        self.bytes = self.bytes - replaced.map_or(0, |it| it.bytes()) + range.bytes();
    }

    fn take_out(&mut self, range: EntryRange) {
        self.bytes -= Arc::make_mut(&mut self.by_end).remove(&range.last.end).map_or(0, |it| it.bytes());
    }

    /// Keeps only a `part` of each range. Returns the rest.
    pub fn keep(&mut self, part: impl Fn(&EntryRange) -> Option<EntryRange>) -> Vec<EntryRange> {
        let mut rest = Vec::new();
        *self = Holdings::of(self.ranges().filter_map(|range| {
            let kept = part(range);
            match kept {
                Some(kept) => rest.extend(range.without(&kept)),
                None => rest.push(*range),
            }
            kept
        }));
        rest
    }

    /// These ranges, which must be apart.
    fn of(ranges: impl IntoIterator<Item = EntryRange>) -> Holdings {
        let by_end = BTreeMap::from_iter(ranges.into_iter().map(|range| (range.last.end, range)));
        Holdings { bytes: by_end.values().map(EntryRange::bytes).sum(), by_end: Arc::new(by_end) }
    }
}

impl FromIterator<EntryRange> for Holdings {
    fn from_iter<I: IntoIterator<Item = EntryRange>>(ranges: I) -> Holdings {
        let mut all = Holdings::default();
        ranges.into_iter().for_each(|range| all.insert(range));
        all
    }
}

impl TryFrom<Vec<EntryRange>> for Holdings {
    type Error = &'static str;

    fn try_from(ranges: Vec<EntryRange>) -> Result<Holdings, Self::Error> {
        stored::Holdings::try_from(ranges).map(|stored| Holdings::of(stored.0))
    }
}

impl Serialize for Holdings {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        stored::Holdings(self.ranges().copied().collect()).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Holdings {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Holdings, D::Error> {
        stored::Holdings::deserialize(from).map(|stored| Holdings::of(stored.0))
    }
}

impl fmt::Debug for Holdings {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.ranges()).finish()
    }
}
