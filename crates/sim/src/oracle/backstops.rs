//! What a cluster owes while its leader says that it has a backstop, and that keeper's disk is what it was declared.
//!
//! It goes by what the operator was told and what the keepers' disks hold, and knows nothing of duties or surveys.

use super::{Oracle, Written};
use crate::nodes::NodeSet;
use crate::outcome::{Check, Stop, require};
use caulk_consensus::{EntryId, Index};
use caulk_node::{Role, Status};
use std::rc::Rc;
use std::time::Duration;

#[derive(Default)]
pub struct Backing {
    /// When a leader last said so, and of whom.
    claim: Option<(Duration, NodeSet)>,
    highest_term: u32,
    /// The newest commit that is covered, when it was made, and by whom.
    newest: Option<(EntryId, Duration, NodeSet)>,
}

impl Oracle {
    /// A node has this `status`, and these `new` commits. Writes go on without a backstop only once that decision has aged.
    pub(super) fn note_backed_commits(&mut self, status: &Status, new: &[Rc<Written>]) -> Check {
        let backing = &mut self.backing;
        if status.role != Role::Leader || status.term < backing.highest_term && new.is_empty() {
            return Ok(());
        }
        backing.highest_term = status.term;
        if status.has_backstop() == Some(true) {
            let meant = status.keepers.iter().filter(|it| it.backstop.is_some()).map(|it| it.name.clone());
            backing.claim = Some((self.now, NodeSet::named(&Vec::from_iter(meant))));
        }
        // The quickest clock gains a ninth.
        let lasts = self.setup.config.fsync_window * 4 / 5;
        let claim = backing.claim.filter(|&(at, _)| self.now < at + lasts);
        let Some(((_, keepers), entry)) = claim.zip(new.last()) else { return Ok(()) };
        backing.newest = Some((entry.id, self.now, keepers));
        self.tally.add("entries committed with a backstop", new.len() as u64);
        // A fault may have taken it from one that had synced it.
        let harmed =
            self.keepers_that(|it| it.harmed_at.is_some()).filter(|it| self.has_reached(it, entry.id));
        let holders = self.keepers_with(entry).union(harmed);
        require!(
            keepers.except(holders) != keepers,
            "{:?} is committed, and is on no backstop's disk",
            entry.id
        );
        Ok(())
    }

    /// The cluster has gone on without the commit at `index`. Only harm to a backstop's disk, or a lie of it, can excuse that.
    pub(super) fn broken_backing(&self, index: Index) -> Option<Stop> {
        let (entry, at, keepers) = self.backing.newest?;
        let harmed = self.keepers_that(|it| it.harmed_at >= Some(at));
        let is_owed = index <= entry.index && self.ledger.is_committed(entry);
        (is_owed && keepers.except(harmed) == keepers)
            .then(|| Stop::Violation(format!("{entry:?} is lost in silence, though {keepers:?} backed it")))
    }
}
