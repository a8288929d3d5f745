//! What `--after-blackout report` promises: no commit vanishes in silence, whatever the disks have dropped within W.
//!
//! It goes by the settings and by what happened to the disks, and knows nothing of marks, rosters or surveys.

use super::{Oracle, Written};
use crate::nodes::{NodeId, NodeSet};
use crate::outcome::Stop;
use caulk_consensus::Index;
use caulk_node::{AfterBlackout, Status, Version};
use std::rc::Rc;
use std::time::Duration;

#[derive(Default)]
pub struct Proof {
    /// The first commit that was made at version 5.
    owed_from: Option<Index>,
    /// Those that were at that version when they were last seen. Disks can drop a finalization too.
    at_version_5: NodeSet,
    /// Some nodes have been started with the other setting than the cluster began with.
    is_mixed: bool,
    /// A disk has gone back by more than W.
    pub has_seen_an_image: bool,
}

impl Oracle {
    /// `member` has this `status`, and these `new` commits.
    pub(super) fn follow_version(&mut self, member: NodeId, status: &Status, new: &[Rc<Written>]) {
        let (proof, is_at_5) = (&mut self.proof, status.cluster_version >= Some(Version::FIFTH));
        proof.at_version_5 =
            if is_at_5 { proof.at_version_5.with(member) } else { proof.at_version_5.without(member) };
        proof.owed_from = proof.owed_from.or(new.first().filter(|_| is_at_5).map(|entry| entry.id.index));
    }

    #[cfg(test)]
    pub fn handle_setting(&mut self, setting: AfterBlackout) {
        self.proof.is_mixed |= setting != self.setup.config.after_blackout;
    }

    /// Whether these `voters` may refuse for want of proof.
    pub(super) fn may_lack_proof(&self, voters: NodeSet) -> bool {
        (self.proof.is_mixed || self.setup.config.after_blackout == AfterBlackout::Report)
            && self.setup.program.newest.max(self.highest_version()) >= Version::FIFTH
            && self.is_blacked_out(voters)
    }

    fn highest_version(&self) -> Version {
        if self.proof.owed_from.is_none() && self.proof.at_version_5.is_empty() {
            Version::FIRST
        } else {
            Version::FIFTH
        }
    }

    /// The cluster has gone on without the commit at `index`. Only a false declaration, an old image or a lone voter can excuse that.
    pub(super) fn gone_on_without_proof(&self, index: Index) -> Option<Stop> {
        let Proof { owed_from, at_version_5, is_mixed, has_seen_an_image } = self.proof;
        let config = &self.setup.config;
        let is_promised = config.after_blackout == AfterBlackout::Report
            && !is_mixed
            && !config.fsync_window.is_zero()
            && owed_from.is_some_and(|from| from <= index)
            && self.setup.everyone().iter().any(|member| at_version_5.contains(member));
        let is_excused = has_seen_an_image
            || self.is_a_declaration_broken_since(Duration::ZERO)
            || self.voter_sets.iter().any(|voters| voters.len() == 1);
        let lost = self.ledger.committed(index)?.id;
        (is_promised && !is_excused)
            .then(|| Stop::Violation(format!("{lost:?} is lost in silence, under --after-blackout report")))
    }
}
