//! When disks that drop syncs excuse a report of a loss that is none.

use super::{Observation, Oracle};
use crate::nodes::{NodeId, NodeSet};
use crate::outcome::{Check, Excuse, require};
use caulk_consensus::TermIndex;
use caulk_node::{Role, Status};
use std::collections::BTreeMap;
use std::time::Duration;

/// How old the entries were when the last leader was at work.
#[derive(Default)]
pub struct Timeline {
    /// When each was first seen at the end of a log.
    written_at: BTreeMap<TermIndex, Duration>,
    led_until: Duration,
}

impl Oracle {
    /// No node may blame a disk that has never gone back.
    pub(super) fn follow_drops(&mut self, member: NodeId, seen: &Observation, status: &Status) -> Check {
        self.timeline.written_at.entry(seen.end.term_index()).or_insert(seen.time);
        if status.role == Role::Leader {
            self.timeline.led_until = self.timeline.led_until.max(seen.time);
        }
        let known = &mut self.nodes[member];
        known.has_run_since_going_back = known.has_ever_gone_back;
        known.is_known_to_drop |= known.has_ever_gone_back && status.proven;
        require!(known.has_ever_gone_back || !status.drops_syncs, "{member:?} blames an honest disk");
        Ok(())
    }

    pub fn on_mended(&mut self, member: NodeId) {
        self.nodes[member].was_mended = true;
    }

    pub(super) fn why_drops_refuse(&self, voters: NodeSet) -> Vec<Excuse> {
        let known = self.in_doubt().filter(|voter| self.nodes[voter].is_known_to_drop);
        let known = known.filter(|voter| !self.setup.mends_caches || self.nodes[voter].was_mended);
        let is_known = self.is_blackout(voters, voters.except(known));
        let excuses =
            [(Excuse::OneHonestDisk, self.leaves_one_honest_disk(voters)), (Excuse::KnownToDrop, is_known)];
        excuses.into_iter().filter_map(|(excuse, applies)| applies.then_some(excuse)).collect()
    }

    /// Whether the disks are as they would be if the best of them had dropped a commit too. An honest disk that merely lags is no reason.
    fn leaves_one_honest_disk(&self, voters: NodeSet) -> bool {
        let lying = voters.filter(|voter| self.nodes[voter].has_lied);
        if lying.len() < 2 || !self.is_blacked_out(voters) {
            return false;
        }
        let (newest, aged) = (self.ledger.top().term_index(), self.newest_aged_commit());
        let showing = voters.except(lying).filter(|voter| {
            let known = &self.nodes[voter];
            let owed = if self.in_doubt().contains(voter) { aged } else { newest };
            known.proven_end >= owed
                && !known.end_hidden
                && known.end_blurred.is_none()
                && known.torn_unseen <= newest
        });
        showing.len() <= 1 || showing.iter().all(|voter| self.nodes[voter].write_spoiled)
    }

    /// The newest that was as old as W by the quickest clock, while there was a leader to say so.
    fn newest_aged_commit(&self) -> TermIndex {
        let Timeline { written_at, led_until } = &self.timeline;
        let window = self.setup.config.fsync_window * 100 / (100 + self.setup.timing.drift_percent);
        let aged = written_at.iter().rfind(|&(_, &at)| at + window <= *led_until);
        aged.map(|(&entry, _)| entry.min(self.ledger.top().term_index())).unwrap_or_default()
    }
}
