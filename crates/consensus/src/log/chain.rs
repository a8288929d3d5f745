//! One history, named without naming each of its entries.
//!
//! One leader's entries never branch, so it is enough to name the entries at which the leadership changes. A log of
//! gigabytes is then a few ids, which fit in a message or in the metadata.

use crate::{AckBound, EntryId, EntryRange};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A stretch of history. It is stored as its *corners*: the entry that it starts after, and then the last entry of each
/// leadership in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<EntryId>")]
pub struct Chain(Vec<EntryId>);

impl Chain {
    /// The chain that starts and ends at `entry`.
    pub fn at(entry: EntryId) -> Chain {
        Chain(vec![entry])
    }

    /// The entry that it starts after. The chain contains that entry, but need not have its bytes.
    pub fn start(&self) -> EntryId {
        self.0[0]
    }

    /// Its last entry.
    pub fn end(&self) -> EntryId {
        self.0[self.0.len() - 1]
    }

    /// Its entries after the start, as one range for each leadership.
    pub fn ranges(&self) -> impl DoubleEndedIterator<Item = EntryRange> + '_ {
        self.0.windows(2).map(|pair| EntryRange { after: pair[0], last: pair[1] })
    }

    /// Whether `entry` is its start, or one of its entries.
    pub fn contains(&self, entry: EntryId) -> bool {
        match self.0.partition_point(|corner| corner.end < entry.end) {
            0 => entry == self.start(),
            at => at < self.0.len() && EntryRange { after: self.0[at - 1], last: self.0[at] }.contains(entry),
        }
    }

    /// Whether `entry` could be in this history: it is, or lies before the part that is named.
    pub fn allows(&self, entry: EntryId) -> bool {
        entry.end < self.start().end || self.contains(entry)
    }

    /// The newest entry that is in both chains. That is always a corner of one of them.
    pub fn shared(&self, other: &Chain) -> Option<EntryId> {
        let newest_in = |a: &Chain, b: &Chain| a.0.iter().rev().copied().find(|&corner| b.contains(corner));
        [newest_in(self, other), newest_in(other, self)].into_iter().flatten().max_by_key(|entry| entry.end)
    }

    /// `bound`, lowered to the highest entry of this chain that it allows, if there is one.
    pub fn highest_within(&self, bound: AckBound) -> AckBound {
        let corner = self.0.iter().rev().find(|corner| corner.leader_id.term <= bound.term);
        corner.map_or(bound, |&corner| bound.min(AckBound::of(corner)))
    }

    /// The entries of `range` that are in this chain.
    pub fn overlap(&self, range: &EntryRange) -> Option<EntryRange> {
        let before = self.0.partition_point(|corner| corner.end < range.last.end).min(self.0.len() - 1);
        self.0[..=before]
            .windows(2)
            .map(|pair| EntryRange { after: pair[0], last: pair[1] })
            .rev()
            .take_while(|own| own.last.end > range.after.end)
            .find_map(|own| own.overlap(range))
    }

    /// Adds `range`, which must follow its end.
    pub fn push(&mut self, range: EntryRange) {
        assert_eq!(range.after, self.end());
        if self.0.len() > 1 && range.leader_id() == self.end().leader_id {
            self.0.pop();
        }
        self.0.push(range.last);
    }

    /// Starts the chain earlier, for as long as `before` gives a range that leads to its start.
    pub fn extend_back(&mut self, mut before: impl FnMut(EntryId) -> Option<EntryRange>) {
        let corners = &mut self.0;
        corners.reverse();
        while let Some(range) = corners.last().copied().and_then(&mut before) {
            assert!(range.contains(corners[corners.len() - 1]));
            if corners.iter().nth_back(1).is_some_and(|next| next.leader_id == range.leader_id()) {
                corners.pop();
            }
            corners.push(range.after);
        }
        corners.reverse();
    }

    /// The part that ends at `end`, which it must contain.
    pub fn up_to(&self, end: EntryId) -> Chain {
        assert!(self.contains(end), "{end:?} is not in {self:?}");
        Chain(self.0.iter().copied().take_while(|corner| corner.end < end.end).chain([end]).collect())
    }

    /// The part that starts at `start`, which it must contain.
    pub fn starting_at(&self, start: EntryId) -> Chain {
        assert!(self.contains(start), "{start:?} is not in {self:?}");
        Chain([start].into_iter().chain(self.0.iter().copied().filter(|c| c.end > start.end)).collect())
    }

    /// The highest chain from `root` whose every entry is in one of `ranges`, whoever holds them.
    pub fn piece_together(root: EntryId, ranges: impl IntoIterator<Item = EntryRange>) -> Chain {
        let mut ranges: Vec<EntryRange> = ranges.into_iter().collect();
        ranges.sort_by_key(|range| range.after.end);
        // For each leadership that can be reached from the root, how far its entries lead.
        let mut reached = vec![EntryRange { after: root, last: root }];
        let mut places = BTreeMap::from([(root.leader_id, 0)]);
        for range in ranges {
            match places.get(&range.leader_id()).map(|&place| &mut reached[place]) {
                Some(known) if range.after.end <= known.last.end && known.last.end < range.last.end => {
                    known.last = range.last;
                }
                Some(_) => {}
                None => {
                    let parent = places.get(&range.after.leader_id).map(|&place| reached[place]);
                    if root == range.after || parent.is_some_and(|known| known.contains(range.after)) {
                        places.insert(range.leader_id(), reached.len());
                        reached.push(range);
                    }
                }
            }
        }
        let mut corner =
            reached.iter().map(|range| range.last).max_by_key(EntryId::term_index).unwrap_or(root);
        let mut corners = vec![corner];
        // A leadership is reached after the one that it branches from, so one pass leads back to the root.
        for range in reached.iter().rev() {
            if corner != root && range.leader_id() == corner.leader_id {
                corner = range.after;
                corners.push(corner);
            }
        }
        corners.reverse();
        Chain(corners)
    }
}

impl TryFrom<Vec<EntryId>> for Chain {
    type Error = &'static str;

    fn try_from(corners: Vec<EntryId>) -> Result<Chain, Self::Error> {
        let chain = Chain(corners);
        let sound = !chain.0.is_empty() && chain.ranges().all(|range| range.is_well_formed());
        sound.then_some(chain).ok_or("not a chain")
    }
}
