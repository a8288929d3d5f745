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
}
