//! When so few voters have kept their power that a commit may be left on one disk, or on none.

use super::{Oracle, Written};
use crate::nodes::{NodeId, NodeSet};
use crate::outcome::Excuse;
use crate::setup::address;
use caulk_consensus::{Member, Outage};
use std::time::Duration;

impl Oracle {
    /// Whether the `voters` other than the `proven` could have committed an entry that all their disks then dropped.
    pub(super) fn is_blackout(&self, voters: NodeSet, proven: NodeSet) -> bool {
        let (others, config) = (voters.except(proven), &self.setup.config);
        let labels = || others.iter().filter_map(|other| self.setup.rack_of(other));
        let need_not_age = match config.survives {
            Outage::All => false,
            Outage::Rack if labels().min() != labels().max() => true,
            Outage::Rack | Outage::Three => others.len() >= voters.len().min(4),
        };
        !self.setup.trusts_disks()
            && others.len() >= voters.majority()
            && (need_not_age || config.strict_recovery)
    }

    /// Whether a cluster in which only these are `proven` must wait for a directory that is not mounted.
    pub fn may_await_disks(&self, proven: NodeSet) -> bool {
        let mut sets = self.unnamed_voters().into_iter();
        // A majority whose keepers have stopped too may have dropped a commit just as well, whatever else is amiss.
        let is_unvouched = |voters| self.why_refuse().is_some() && self.is_unvouched(voters);
        // A keeper that no leader has reached yet looks just like one that was wiped.
        let configurations = self.possible_configurations();
        let is_listed =
            |keeper| configurations.iter().any(|it| it.keeper(Member::at(&address(keeper))).is_some());
        let is_a_keeper_blank = self.keepers_that(|it| !it.knows_a_commit).iter().any(is_listed)
            || !self.keepers_that(|it| it.harmed_at.is_some()).is_empty();
        sets.any(|(voters, unnamed)| {
            (!unnamed.is_empty() || is_a_keeper_blank)
                && (is_unvouched(voters) || self.is_blackout(voters, proven.except(unnamed)))
        })
    }

    /// Whether `entry` is intact after a blackout, and so shows that those before it were written.
    pub(super) fn outlasts_a_blackout(&self, entry: &Written, voters: NodeSet) -> bool {
        self.is_blacked_out(voters) && !self.copies(entry).is_empty()
    }

    pub(super) fn is_blacked_out(&self, voters: NodeSet) -> bool {
        let named = self.surely_named();
        self.is_blackout(voters, self.proven().filter(|it| !self.nodes[it].recovering && named.contains(it)))
    }

    /// The same, on a disk that may have dropped part of a cut. That leaves the same bytes as a write that was dropped.
    pub(super) fn may_be_left_by_a_cut(&self, entry: &Written, voters: NodeSet) -> bool {
        self.outlasts_a_blackout(entry, voters) && self.copies(entry).iter().any(|it| self.nodes[it].has_lied)
    }

    /// A disk has undone its last `forget`. If that is more than W, its peers may know, and then do not believe where its log ends.
    pub fn handle_going_back(&mut self, member: NodeId, forget: Duration) {
        let window = self.setup.config.fsync_window;
        if forget > window && !window.is_zero() {
            self.nodes[member].end_blurred = Some(Excuse::OldImages);
            self.note_image(member);
        }
    }

    /// Whether two of the `voters` hold one later commit than `entry`. No tear could explain that.
    pub(super) fn is_followed_by_a_commit(&self, entry: &Written, voters: NodeSet) -> bool {
        let mut later = self.ledger.committed_after(entry.id.index).iter();
        later.any(|later| voters.filter(|voter| self.holds(voter, later)).len() >= 2)
    }
}
