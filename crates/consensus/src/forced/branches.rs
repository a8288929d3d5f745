//! The histories that the disks leave open.
//!
//! Raft takes the highest log, but only because a majority are asked. Once disks are gone, the order of two branches shows
//! nothing: a later leader may have gone on from the lower one, as in figure 8 of the Raft paper, and committed it on those
//! very disks. Only a known commit rules a branch out. `journal/which-branch-to-keep.md` has the cases.

use crate::{Chain, EntryId, EntryRange, LeaderId};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// How far a new era's first term is above the reported ones. The members that did not report are too few to elect
/// anyone, so their terms cannot get this far ahead.
pub(crate) const TERM_JUMP: u32 = 4_000_000;

/// Every entry that any member can name, whether or not a copy is left.
pub struct Tree {
    /// From the first to the last that is named of each leadership. Those in between follow, since one leader never branches.
    leaderships: BTreeMap<LeaderId, EntryRange>,
    /// The entries that are known to be committed.
    commits: Vec<EntryId>,
}

/// A history that may be the true one.
pub struct Branch {
    tip: EntryId,
    /// All that is known to lead to `tip`. It is in parts where nobody can name the entries in between.
    parts: Vec<Chain>,
}

impl Branch {
    pub fn contains(&self, entry: EntryId) -> bool {
        self.parts.iter().any(|part| part.contains(entry))
    }

    /// All that is known to lead to `entry`, which is in this history. An earlier commit does, even if nobody can name the entries in
    /// between. They go by the name of the last one's leader, which does no harm, since nobody holds them.
    pub fn up_to(&self, entry: EntryId) -> Option<Chain> {
        let longest_to = |entry| {
            let parts = self.parts.iter().filter(|part| part.contains(entry));
            parts.min_by_key(|part| part.start().end).map(|part| part.up_to(entry))
        };
        let mut chain = longest_to(entry)?;
        loop {
            let bridges = self.parts.iter().map(|part| EntryRange { after: part.end(), last: chain.start() });
            // A forced recovery that everyone has forgotten may have given that commit up.
            let is_of_one_era =
                |it: &EntryRange| it.last.leader_id.term.0 - it.after.leader_id.term.0 < TERM_JUMP / 2;
            let Some(bridge) = bridges
                .filter(EntryRange::is_well_formed)
                .filter(is_of_one_era)
                .max_by_key(|it| it.after.end)
            else {
                return Some(chain);
            };
            let mut earlier = longest_to(bridge.after)?;
            [bridge].into_iter().chain(chain.ranges()).for_each(|range| earlier.push(range));
            chain = earlier;
        }
    }

    /// The entries of `range` that are in this history. They may be given more than once.
    pub fn overlap(&self, range: &EntryRange) -> impl Iterator<Item = EntryRange> {
        self.parts.iter().filter_map(|part| part.overlap(range))
    }
}

impl Tree {
    pub fn new(named: impl Iterator<Item = EntryRange>, commits: impl Iterator<Item = EntryId>) -> Tree {
        let mut tree = Tree { leaderships: BTreeMap::new(), commits: vec![EntryId::GENESIS] };
        for range in named {
            let known = tree.leaderships.entry(range.leader_id()).or_insert(range);
            known.after = std::cmp::min_by_key(known.after, range.after, |entry| entry.end);
            known.last = std::cmp::max_by_key(known.last, range.last, |entry| entry.end);
        }
        for commit in commits {
            if !tree.commits.contains(&commit) {
                tree.commits.push(commit);
            }
        }
        tree
    }

    /// The branches that no commit rules out, highest first. There is at least one. The state after each of `bases` can be
    /// rebuilt, and stands for whatever was committed before it.
    pub fn branches(&self, bases: &[EntryId]) -> Vec<Branch> {
        let ends = self.leaderships.values().flat_map(|range| [range.after, range.last]);
        let mut tips = Vec::from_iter(ends.chain(self.commits.iter().copied()));
        tips.sort_by_key(|tip| Reverse(tip.end));
        let mut branches = Vec::<Branch>::new();
        for tip in tips {
            let is_passed = |&base: &EntryId| tip.end < base.end && !self.are_rivals(tip, base);
            if !branches.iter().any(|it| it.contains(tip))
                && !bases.iter().any(is_passed)
                && !self.is_dead(tip)
            {
                let before =
                    self.commits.iter().filter(|&&it| it.end <= tip.end && !self.are_rivals(it, tip));
                let parts = before.chain([&tip]).map(|&entry| self.lineage(entry)).collect();
                branches.push(Branch { tip, parts });
            }
        }
        branches.sort_by_key(|branch| Reverse((branch.tip.term_index(), branch.tip.leader_id)));
        branches
    }

    /// Whether another entry was committed in its place. If its own branch was committed too, there are two histories (R7).
    fn is_dead(&self, tip: EntryId) -> bool {
        let lineage = self.lineage(tip);
        let own = || self.commits.iter().filter(|&&commit| lineage.contains(commit));
        let mut rivals = self.commits.iter().filter(|&&commit| self.are_rivals(tip, commit));
        rivals.any(|&rival| !own().any(|&own| self.are_rivals(own, rival)))
    }

    /// Whether it is known that no history has both.
    fn are_rivals(&self, a: EntryId, b: EntryId) -> bool {
        let (earlier, later) = if a.end <= b.end { (a, b) } else { (b, a) };
        let lineage = self.lineage(later);
        let start = lineage.start();
        // Terms never fall along a history.
        !lineage.allows(earlier) || earlier.end < start.end && earlier.leader_id.term > start.leader_id.term
    }

    /// The entries that lead to `entry`, as far back as they are named.
    fn lineage(&self, entry: EntryId) -> Chain {
        let leading_to =
            |last: EntryId| EntryRange::between(self.leaderships.get(&last.leader_id)?.after, last);
        let ranges =
            Vec::from_iter(std::iter::successors(leading_to(entry), |range| leading_to(range.after)));
        let mut chain = Chain::at(ranges.last().map_or(entry, |range| range.after));
        ranges.into_iter().rev().for_each(|range| chain.push(range));
        chain
    }
}
