//! What `--after-blackout report` promises: no commit vanishes in silence, whatever the disks have dropped within W.
//!
//! It goes by the settings and by what happened to the disks, and knows nothing of marks, rosters or surveys.

use super::{Oracle, Written};
use crate::nodes::{NodeId, NodeSet, PerNode};
use crate::outcome::{Check, Excuse, Stop};
use caulk_consensus::{EntryId, Index};
use caulk_node::{AfterBlackout, Status, Version};
use std::rc::Rc;
use std::time::Duration;

#[derive(Default)]
pub struct Proof {
    /// The first commit that was made at version 5.
    owed_from: Option<Index>,
    /// Since when each has been seen at that version. Disks can drop a finalization too.
    at_5_since: PerNode<Option<Duration>>,
    /// Every member has been at it for W, so they no longer can.
    is_final: bool,
    /// Some nodes have been started with the other setting than the cluster began with.
    is_mixed: bool,
    /// The newest entry that may have been acknowledged when a disk last went back by more than W.
    image_after: Index,
}

impl Oracle {
    /// `member` has this `status`, and these `new` commits.
    pub(super) fn follow_version(
        &mut self,
        member: NodeId,
        status: &Status,
        new: &[Rc<Written>],
        now: Duration,
    ) {
        let (proof, is_at_5) = (&mut self.proof, status.cluster_version >= Some(Version::FIFTH));
        proof.at_5_since[member] = proof.at_5_since[member].or(Some(now)).filter(|_| is_at_5);
        // The slowest clock takes a ninth longer over W.
        let window = self.setup.config.fsync_window * 5 / 4;
        let has_aged = |member| proof.at_5_since[member].is_some_and(|since| since + window <= now);
        proof.is_final |=
            self.setup.program.newest >= Version::FIFTH || self.setup.everyone().iter().all(has_aged);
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
        if self.proof.owed_from.is_none() && self.proof.at_5_since.0.iter().all(Option::is_none) {
            Version::FIRST
        } else {
            Version::FIFTH
        }
    }

    /// A disk has gone back by more than W. An entry that is written after that has nothing to fear from it.
    pub(super) fn note_image(&mut self, member: NodeId) {
        let written = self.ledger.top().index.max(self.nodes[member].end.index);
        self.proof.image_after = self.proof.image_after.max(written);
    }

    /// The cluster has gone on without the commit `lost`, of which the disks show no `trace`. Under the default, that is no excuse by itself.
    pub(super) fn excuse_without_proof(&self, lost: EntryId, trace: Excuse) -> Check<Excuse> {
        let (proof, config) = (&self.proof, &self.setup.config);
        let is_at_5 = proof.is_final || self.setup.everyone().iter().any(|it| proof.at_5_since[it].is_some());
        match () {
            () if config.after_blackout == AfterBlackout::Resume || proof.is_mixed => Ok(trace),
            () if !is_at_5 || proof.owed_from.is_none_or(|from| lost.index < from) => {
                Ok(Excuse::LostBeforeVersion5)
            }
            () if config.fsync_window.is_zero() || lost.index <= proof.image_after => {
                Ok(Excuse::LostToAnImage)
            }
            () if self.is_a_declaration_broken_over(lost) => Ok(Excuse::LostToAFalseDeclaration),
            () if self.possible_voter_sets().iter().any(|it| it.len() == 1) => Ok(Excuse::LostByALoneVoter),
            () => Err(Stop::Violation(format!("{lost:?} is lost in silence, under --after-blackout report"))),
        }
    }
}
