//! Which voters have outlived an outage of the others, so that it was no common blackout.
//!
//! This goes by what happened to each machine, and never by what its node has saved.

use super::keepers::named_by;
use super::losses::Cause;
use super::{Observation, Oracle};
use crate::fault_kinds::DiskDamage;
use crate::nodes::NodeId;
use caulk_consensus::Term;
use caulk_node::Status;
use std::time::Duration;

#[derive(Clone, Default)]
pub struct Survival {
    /// When it was last seen to need a recovery.
    unproven_at: Option<Duration>,
    /// Since when its process has been proven, with a working disk and no leader.
    leaderless_since: Option<Duration>,
    /// When that had gone on for so long that it must have noticed.
    stranded_at: Option<Duration>,
    /// When it was stopped cleanly, unless it has been at work since.
    stopped_at: Option<Duration>,
    /// When its last step ended.
    seen_at: Duration,
}

impl Survival {
    /// Whether it kept its power after `time`, or did not lose that in the middle of its work.
    pub fn has_outlived(&self, time: Duration) -> bool {
        self.unproven_at < Some(time) || self.stranded_at.or(self.stopped_at).is_some()
    }

    pub fn handle_unproven(&mut self, now: Duration) {
        self.unproven_at = Some(now);
    }

    pub fn handle_start(&mut self) {
        self.leaderless_since = None;
    }

    /// A disk cannot show what happened after the time that it is taken back to.
    pub fn handle_fault(&mut self, cause: &Cause) {
        let back_to = match *cause {
            Cause::PowerLoss { since, .. } => since,
            Cause::DiskDamage(DiskDamage::Wipe | DiskDamage::Remount(_) | DiskDamage::OlderCopy) => {
                Duration::ZERO
            }
            Cause::DiskDamage(_) => return,
        };
        self.stranded_at.take_if(|at| back_to <= *at);
        self.stopped_at.take_if(|at| back_to <= *at);
    }
}

impl Oracle {
    pub(super) fn note_survival(&mut self, voter: NodeId, seen: &Observation, status: &Status) {
        self.survival[voter].seen_at = seen.time;
        if self.has_judged_a_blackout(status) {
            return;
        }
        let known = &mut self.survival[voter];
        known.stopped_at.take_if(|_| status.proven);
        known.stranded_at.take_if(|_| status.proven && status.leader.is_some());
        let is_leaderless = can_tell(status) && status.leader.is_none() && !seen.sync_failed;
        known.leaderless_since = known.leaderless_since.or(Some(seen.time)).filter(|_| is_leaderless);
        if known
            .leaderless_since
            .is_some_and(|since| since + self.setup.config.election_timeout * 2 <= self.now)
        {
            known.stranded_at.get_or_insert(seen.time);
        }
    }

    pub fn handle_clean_stop(&mut self, voter: NodeId, status: &Status) {
        if can_tell(status) && !self.has_judged_a_blackout(status) {
            self.survival[voter].stopped_at = Some(self.survival[voter].seen_at);
        }
    }

    /// What it does from then on is no part of that outage.
    fn has_judged_a_blackout(&self, status: &Status) -> bool {
        Term(status.term).has_leapt_since(self.ledger.top().leader_id.term)
    }
}

/// Whether a voter is in good order, and knows of keepers.
fn can_tell(status: &Status) -> bool {
    status.proven && status.damage.is_empty() && !named_by(status).is_empty()
}
