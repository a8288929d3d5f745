//! When disks that drop syncs excuse a report of a loss that is none.

use super::Oracle;
use crate::nodes::{NodeId, NodeSet};
use crate::outcome::{Check, Excuse, require};
use caulk_node::Status;

impl Oracle {
    /// No node may blame a disk that has never gone back.
    pub(super) fn follow_drops(&mut self, member: NodeId, status: &Status) -> Check {
        let known = &mut self.nodes[member];
        known.has_run_since_going_back = known.has_ever_gone_back;
        known.is_on_record = status.drops_syncs || known.is_on_record && status.directory.is_none();
        known.is_known_to_drop |= known.has_ever_gone_back && status.proven;
        let may_be_blamed = known.has_ever_gone_back || known.is_known_to_drop;
        require!(may_be_blamed || !status.drops_syncs, "{member:?} blames an honest disk");
        Ok(())
    }

    /// A person, or a neighbour on the same disk, has put it on record.
    pub fn handle_declared(&mut self, member: NodeId) {
        self.nodes[member].is_known_to_drop = true;
    }

    pub fn on_mended(&mut self, member: NodeId) {
        self.nodes[member].was_on_record = true;
    }

    pub(super) fn why_drops_refuse(&self, voters: NodeSet) -> Vec<Excuse> {
        let known = self.in_doubt().filter(|voter| self.nodes[voter].is_known_to_drop);
        let known = known.filter(|voter| !self.setup.mends_caches || self.nodes[voter].was_on_record);
        let is_known = self.is_blackout(voters, voters.except(known));
        let excuses = [
            (Excuse::OneHonestDisk, self.leaves_one_honest_disk(voters)),
            (Excuse::KnownToDrop, is_known),
            (Excuse::NoProof, self.may_lack_proof(voters)),
        ];
        excuses.into_iter().filter_map(|(excuse, applies)| applies.then_some(excuse)).collect()
    }

    /// Whether the disks are as they would be if the best of them had dropped a commit too. One that lacks a commit shows nothing of the end.
    fn leaves_one_honest_disk(&self, voters: NodeSet) -> bool {
        let lying = voters.filter(|voter| self.nodes[voter].has_lied);
        if lying.len() < 2 || !self.is_blacked_out(voters) {
            return false;
        }
        let newest = self.ledger.top().term_index();
        let showing = voters.except(lying).filter(|voter| {
            let known = &self.nodes[voter];
            known.proven_end >= newest
                && !known.end_hidden
                && known.end_blurred.is_none()
                && known.torn_unseen <= newest
        });
        showing.len() <= 1 || showing.iter().all(|voter| self.nodes[voter].write_spoiled)
    }
}
