//! The naive model of a log: every entry ever written, each with a pointer to its parent.

use crate::{Chain, EntryId, EntryRange, Hash, Index, LeaderId, Term};
use proptest::prelude::*;
use proptest::sample::Index as Pick;

#[derive(Clone, Debug)]
pub struct History {
    /// Each entry after its parent. The empty log is not among them.
    steps: Vec<EntryRange>,
}

/// Leaderships of a few entries, each branching off anywhere. Sizes are few, so that offsets often coincide.
pub fn histories() -> impl Strategy<Value = History> {
    let leader_id = (any::<Pick>(), prop::collection::vec(1..4u64, 1..5));
    prop::collection::vec(leader_id, 1..7).prop_map(|leaderships| {
        let mut history = History { steps: Vec::new() };
        for (term, (parent, sizes)) in (1..).zip(leaderships) {
            let mut after = history.pick(parent);
            for size in sizes {
                let last = EntryId {
                    leader_id: LeaderId { term: Term(term), nonce: 0 },
                    index: Index(after.index.0 + 1),
                    end: after.end + size,
                    hash: Hash([history.steps.len() as u8; 16]),
                };
                history.steps.push(EntryRange { after, last });
                after = last;
            }
        }
        history
    })
}

impl History {
    pub fn entries(&self) -> Vec<EntryId> {
        std::iter::once(EntryId::GENESIS).chain(self.steps.iter().map(|step| step.last)).collect()
    }

    pub fn pick(&self, pick: Pick) -> EntryId {
        *pick.get(&self.entries())
    }

    /// From the empty log to `entry`, both included.
    pub fn path(&self, entry: EntryId) -> Vec<EntryId> {
        let parent = |entry: &EntryId| self.steps.iter().find(|step| step.last == *entry).map(|s| s.after);
        let mut path: Vec<EntryId> = std::iter::successors(Some(entry), parent).collect();
        path.reverse();
        path
    }

    /// Some path's end, from somewhere on.
    pub fn stretch(&self, (start, end): (Pick, Pick)) -> Vec<EntryId> {
        let path = self.path(self.pick(end));
        path[start.index(path.len())..].to_vec()
    }

    pub fn range(&self, (first, last): (Pick, Pick)) -> EntryRange {
        let last = last.get(&self.steps).last;
        let own = |step: &&EntryRange| step.leader_id() == last.leader_id && step.last.index <= last.index;
        EntryRange { after: first.get(&self.steps.iter().filter(own).collect::<Vec<_>>()).after, last }
    }

    /// The entries of `ranges`, one by one.
    pub fn spell(&self, ranges: impl IntoIterator<Item = EntryRange>) -> Vec<EntryId> {
        let spell = |range: EntryRange| {
            let path = self.path(range.last);
            let (before, entries) = path.split_at(range.after.index.0 as usize + 1);
            assert_eq!(before.last(), Some(&range.after));
            assert!(!entries.is_empty() && entries.iter().all(|entry| entry.leader_id == range.leader_id()));
            entries.to_vec()
        };
        ranges.into_iter().flat_map(spell).collect()
    }

    /// Whether two entries have a byte's place in common.
    pub fn collide(&self, a: EntryId, b: EntryId) -> bool {
        let start = |entry| self.path(entry).iter().rev().nth(1).map_or(0, |parent| parent.end);
        start(a) < b.end && start(b) < a.end
    }
}

pub fn chain_of(stretch: &[EntryId]) -> Chain {
    let mut chain = Chain::at(stretch[0]);
    stretch.windows(2).for_each(|pair| chain.push(EntryRange { after: pair[0], last: pair[1] }));
    chain
}
