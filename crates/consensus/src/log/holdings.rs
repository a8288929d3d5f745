//! Which entries a disk holds intact.

use super::Chain;
use crate::{EntryId, EntryRange, Offset};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

/// The entries that a disk has intact, as ranges in the order of their offsets. The ranges never overlap. They need not
/// join up, nor be of one history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<EntryRange>")]
pub struct Holdings(Vec<EntryRange>);

impl Holdings {
    /// In the order of their offsets.
    pub fn ranges(&self) -> &[EntryRange] {
        &self.0
    }

    /// How many bytes of the log they take.
    pub fn bytes(&self) -> u64 {
        self.0.iter().map(EntryRange::bytes).sum()
    }

    /// The range that has an entry at `offset`.
    pub fn at(&self, offset: Offset) -> Option<EntryRange> {
        let first = self.0.partition_point(|range| range.last.end <= offset);
        self.0.get(first).copied().filter(|range| range.after.end <= offset)
    }

    /// The held entries that follow `entry`, as far as they are unbroken and of one leadership.
    pub fn after(&self, entry: EntryId) -> Option<EntryRange> {
        let range = self.at(entry.end).filter(|range| range.after == entry || range.contains(entry))?;
        Some(EntryRange { after: entry, last: range.last })
    }

    /// Adds `new`. A range of another leadership that shares any bytes with it is forgotten.
    pub fn insert(&mut self, mut new: EntryRange) {
        let first = self.0.partition_point(|range| range.last.end < new.after.end);
        let past = self.0.partition_point(|range| range.after.end <= new.last.end);
        let (mut before, mut behind) = (None, None);
        for old in &self.0[first..past] {
            if old.leader_id() == new.leader_id() {
                new.after = if old.after.end < new.after.end { old.after } else { new.after };
                new.last = if old.last.end > new.last.end { old.last } else { new.last };
            } else if old.last.end == new.after.end {
                before = Some(*old);
            } else if old.after.end == new.last.end {
                behind = Some(*old);
            }
        }
        self.0.splice(first..past, [before, Some(new), behind].into_iter().flatten());
    }

    /// Takes out the entries that are `gone`.
    pub fn remove(&mut self, gone: &EntryRange) {
        self.0 = self.0.iter().flat_map(|range| range.without(gone)).collect();
    }

    /// Keeps only a `part` of each range. Returns the rest.
    pub fn keep(&mut self, part: impl Fn(&EntryRange) -> Option<EntryRange>) -> Vec<EntryRange> {
        let mut rest = Vec::new();
        for range in std::mem::take(&mut self.0) {
            let kept = part(&range);
            self.0.extend(kept);
            match kept {
                Some(kept) => rest.extend(range.without(&kept)),
                None => rest.push(range),
            }
        }
        rest
    }

    /// These and the `others`.
    pub fn with(&self, others: &Holdings) -> Cow<'_, Holdings> {
        let mut all = Cow::Borrowed(self);
        others.0.iter().for_each(|&range| all.to_mut().insert(range));
        all
    }

    /// The entries of `chain` that are not held, in order.
    pub fn lacking(&self, chain: &Chain) -> Vec<EntryRange> {
        let mut holes = Vec::new();
        for wanted in chain.ranges() {
            let first = self.0.partition_point(|range| range.last.end <= wanted.after.end);
            let near = self.0[first..].iter().take_while(|range| range.after.end < wanted.last.end);
            let mut after = wanted.after;
            for held in near.filter_map(|range| range.overlap(&wanted)) {
                holes.extend(EntryRange::between(after, held.after));
                after = held.last;
            }
            holes.extend(EntryRange::between(after, wanted.last));
        }
        holes
    }
}

impl TryFrom<Vec<EntryRange>> for Holdings {
    type Error = &'static str;

    fn try_from(ranges: Vec<EntryRange>) -> Result<Holdings, Self::Error> {
        let apart = ranges.windows(2).all(|pair| pair[0].last.end <= pair[1].after.end);
        (apart && ranges.iter().all(EntryRange::is_well_formed))
            .then_some(Holdings(ranges))
            .ok_or("ranges out of order")
    }
}
