//! R11: sets of voters that have been replaced, and whether their disks still show that.
//!
//! A node can only go by the newest voters that it, or those whom it asks, know of. Damage or an older copy can take a
//! disk back to before a change, and a removed member never hears of the end of one.

use super::{Oracle, raw_disk};
use crate::nodes::{MAX_NODES, NodeId, NodeSet};
use crate::setup::address;
use caulk_consensus::{Index, Member, Step};

/// A committed Switch.
struct Replacement {
    at: Index,
    old_voters: NodeSet,
}

impl Oracle {
    fn replacements(&self) -> impl Iterator<Item = Replacement> {
        self.ledger.committed_after(Index(0)).iter().filter_map(|entry| {
            let old = entry.configuration.as_ref().filter(|it| it.step() == Step::Switch)?.other_voters();
            let old_voters = NodeSet::all(MAX_NODES).filter(|node| old.contains(Member::at(&address(node))));
            Some(Replacement { at: entry.id.index, old_voters })
        })
    }

    /// The machines that still take part, and whose disks show neither that Switch nor anything later about the members.
    fn unaware_of(&self, replacement: &Replacement) -> NodeSet {
        let since = self.ledger.committed_after(Index(replacement.at.0 - 1));
        self.setup.everyone().filter(|node| {
            let synced_to = raw_disk::synced_to(self.host(node));
            !since.iter().any(|entry| {
                synced_to == Some(entry.id) || entry.configuration.is_some() && self.holds(node, entry)
            })
        })
    }

    /// Whether damage took this commit from `reporter` and all of a set of voters, and only others have a copy or have heard
    /// that it is trimmed. Nobody waits for those. The set may have been replaced, if neither they nor `reporter` can know that.
    pub(super) fn is_lost_to_some_voters(&self, reporter: NodeId, index: Index) -> bool {
        let Some(entry) = self.ledger.committed(index) else { return false };
        let misses_it = |voter| self.nodes[voter].trim < index && !self.holds(voter, entry);
        let is_unknown =
            |it: &Replacement| it.old_voters.with(reporter).except(self.unaware_of(it)).is_empty();
        let replaced = self.replacements().filter(is_unknown).map(|it| it.old_voters);
        let mut sets = self.possible_voter_sets().into_iter().chain(replaced);
        let is_known_elsewhere = !self.setup.everyone().iter().all(misses_it);
        entry.fate.get().destroyed
            && is_known_elsewhere
            && sets.any(|voters| voters.with(reporter).iter().all(misses_it))
    }

    /// Whether a copy of `member`'s disk, whose log ends at `end`, could begin a second history. It could if it were the
    /// only voter, or if half of some replaced voters would then deny that they were replaced.
    pub fn could_fork_from_a_copy(&self, member: NodeId, end: Index) -> bool {
        let is_denied = |it: Replacement| {
            let old = it.old_voters;
            let denying = || self.unaware_of(&it).with(member).filter(|node| old.contains(node));
            end < it.at && old.contains(member) && denying().len() >= old.half()
        };
        self.possible_voter_sets().contains(&NodeSet::default().with(member))
            || self.replacements().any(is_denied)
    }

    /// The copy that has just been put back is of a directory that is not mounted.
    pub fn handle_twin(&mut self, member: NodeId) {
        let id = self.directory(member);
        self.nodes[member].twins.extend(id);
    }

    /// Whether two directories have this id. Each is then an older copy of the other.
    pub fn has_twin(&self, member: NodeId, id: Option<&String>) -> bool {
        id.is_some_and(|id| self.nodes[member].twins.contains(id))
    }

    /// The last commit that `member`'s metadata names, so the least that a copy of its disk would show.
    pub fn synced_commit(&self, member: NodeId) -> Index {
        let synced_to = raw_disk::synced_to(self.host(member));
        synced_to.filter(|&entry| self.ledger.is_committed(entry)).unwrap_or_default().index
    }
}
