//! Intact entries that have no place among a node's holdings, and may yet be the last copies.

use crate::EntryRange;
use serde::{Deserialize, Serialize};

/// Intact entries that are outside a node's holdings.
///
/// A boot finds two kinds. One shares its bytes with an entry of another history, which lies in its padding, and the
/// disk cannot say which came first. The other lies past a gap, beyond all that a proven node acknowledged. The node
/// answers for neither. But it offers both to its peers, until it next adopts a chain or adds to its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<EntryRange>")]
pub struct Unchained(Vec<EntryRange>);

impl Unchained {
    /// The same entries as `ranges`, in as few.
    pub(crate) fn joining(mut ranges: Vec<EntryRange>) -> Unchained {
        ranges.sort_by_key(|range| (range.leader_id(), range.after.end));
        ranges.dedup_by(|next, joined| {
            let joins = next.leader_id() == joined.leader_id() && next.after.end <= joined.last.end;
            if joins && next.last.end > joined.last.end {
                joined.last = next.last;
            }
            joins
        });
        Unchained(ranges)
    }

    /// In no order. They may overlap.
    pub fn ranges(&self) -> &[EntryRange] {
        &self.0
    }

    /// Adds `range`.
    pub fn insert(&mut self, range: EntryRange) {
        self.0.push(range);
    }

    /// Takes out the entries that are `gone`.
    pub fn remove(&mut self, gone: &EntryRange) {
        self.0 = self.0.iter().flat_map(|range| range.without(gone)).collect();
    }

    /// Takes them all out.
    pub fn take(&mut self) -> Vec<EntryRange> {
        std::mem::take(&mut self.0)
    }
}

impl TryFrom<Vec<EntryRange>> for Unchained {
    type Error = &'static str;

    fn try_from(ranges: Vec<EntryRange>) -> Result<Unchained, Self::Error> {
        ranges
            .iter()
            .all(EntryRange::is_well_formed)
            .then_some(Unchained(ranges))
            .ok_or("not a range of entries")
    }
}
