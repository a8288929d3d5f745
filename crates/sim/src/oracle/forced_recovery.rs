//! Whether a forced recovery keeps all that it could, and says what it gives up.

use super::{Oracle, Written, raw_disk};
use crate::nodes::{NodeId, NodeSet};
use crate::outcome::{Check, require};
use crate::setup::address;
use caulk_consensus::{EntryId, Index};
use caulk_node::Plan;
use std::rc::Rc;

impl Oracle {
    /// For the first forced recovery, while the disks still hold the old history. With `trims`, the operator has asked
    /// for the log before a gap to be given up.
    pub fn judge_plan(&mut self, Plan { recovery, .. }: &Plan, trims: bool) -> Check {
        let nameless = self.setup.everyone().filter(|node| recovery.absent_learners.contains(&address(node)));
        let (absent, learners) =
            (NodeSet::named(&recovery.absent), NodeSet::named(&recovery.absent_learners).union(nameless));
        let (kept, top) = (recovery.forced_recovery.chain.end(), self.ledger.top());
        let fork = self.ledger.fork(kept)?;
        let present = self.setup.everyone().except(absent).except(learners);
        let synced = present.iter().filter_map(|member| raw_disk::synced_to(self.host(member)));
        let newest_synced =
            synced.max_by_key(EntryId::term_index).filter(|&synced_to| self.ledger.is_committed(synced_to));
        require!(
            fork.is_none_or(|fork| newest_synced.is_none_or(|synced_to| synced_to.index < fork)),
            "recover keeps {kept:?}, which a synced_to of {newest_synced:?} shows is not of the history"
        );

        let owed = self.ledger.committed_after(self.highest_trim_heard);
        for (first, last) in recovery.unreadable() {
            // The trim takes intact entries with it, but must end at one that is gone.
            let first = if trims { last } else { first };
            let within = owed.iter().filter(|entry| (first..=last).contains(&entry.id.index));
            let has_copy = |entry: &Written| !self.copies(entry).except(absent).except(learners).is_empty();
            let intact = within.filter(|entry| has_copy(entry));
            let mut provable = intact.filter(|entry| !self.may_be_of_a_dead_branch(entry, kept, present));
            let dropped = provable.next().map(|entry| entry.id);
            require!(
                dropped.is_none() || fork.is_some(),
                "recover makes {dropped:?} unreadable, which is intact"
            );
        }

        let first_lost = fork.unwrap_or(Index(kept.index.0 + 1));
        if first_lost > top.index {
            self.tally.add("forced recoveries that kept every commit", 1);
            return Ok(());
        }
        let warned = recovery.discarded_to.is_some()
            || !recovery.open_ended.is_empty()
            || !recovery.unproven.is_empty()
            || !recovery.keepers_relied_on.is_empty() && self.excusable.is_some()
            || !absent.is_empty()
            || !learners.is_empty();
        let lost = self.ledger.committed(first_lost).map(|entry| entry.id);
        let may_be_silent = self
            .excusable
            .is_some_and(|(_, trace)| lost.is_none_or(|it| self.excuse_without_proof(it, trace).is_ok()));
        require!(warned || may_be_silent, "recover gives up {first_lost:?} and does not say so");
        if self.excusable.is_some_and(|(from, _)| from <= first_lost) {
            return Ok(());
        }
        let gap = owed.iter().find(|entry| {
            self.copies(entry).except(learners).is_empty() && !self.is_owed_by_a_keeper(entry.id)
        });
        let reachable = gap.map_or(top, |entry| entry.parent);
        require!(
            first_lost > reachable.index || !absent.is_empty() || !self.can_rebuild(present),
            "recover keeps only {kept:?}, though {reachable:?} can be pieced together"
        );
        Ok(())
    }

    pub fn leads_to(&self, ancestor: EntryId, mut entry: EntryId) -> bool {
        while let Some(written) = self.ledger.get(entry).filter(|_| entry.index > ancestor.index) {
            entry = written.parent;
        }
        entry == ancestor || ancestor == EntryId::GENESIS
    }

    /// K12: whether the disks of those `present` would be the same if a later leader had replaced `entry`. Nothing shows where that
    /// leader began, and none of them knows that the entry was committed.
    fn may_be_of_a_dead_branch(&self, entry: &Written, kept: EntryId, present: NodeSet) -> bool {
        let metadata = Vec::from_iter(present.iter().map(|member| raw_disk::metadata(self.host(member))));
        let later = self.entries_between(entry.id, kept);
        let is_unnamed = |leader_id| {
            let mut own = later.iter().filter(|it| it.id.leader_id == leader_id);
            own.next().is_some_and(|first| present.iter().all(|member| !self.can_name(member, first)))
                && metadata.iter().filter_map(|it| it.synced_to).all(|it| it.leader_id.term < leader_id.term)
        };
        let mut openings = later.iter().filter(|it| it.id.leader_id != it.parent.leader_id);
        openings.find(|it| is_unnamed(it.id.leader_id)).is_some_and(|opening| {
            let in_memory = present.iter().map(|member| self.nodes[member].commit);
            let commits =
                metadata.iter().filter_map(|it| it.commit).chain(in_memory).map(|commit| commit.index);
            let mut commits = commits.chain(self.whole_checkpoints(present));
            !commits.any(|commit| (entry.id.index..opening.id.index).contains(&commit))
        })
    }

    /// A header names its parent, and a node looks for one after the last entry that it has intact.
    fn can_name(&self, member: NodeId, entry: &Written) -> bool {
        let last_intact = || self.intact_entries(member).iter().map(|it| it.id).max_by_key(|id| id.end);
        self.holds(member, entry) || self.has_header(member, entry) && last_intact() == Some(entry.parent)
    }

    /// The entries after `ancestor` that lead to `top`, oldest first.
    pub fn entries_between(&self, ancestor: EntryId, top: EntryId) -> Vec<Rc<Written>> {
        let chain = std::iter::successors(self.ledger.get(top), |entry| self.ledger.get(entry.parent));
        let mut entries: Vec<_> =
            chain.take_while(|entry| entry.id.index > ancestor.index).cloned().collect();
        entries.reverse();
        entries
    }

    /// Every entry so far of a lower term than this.
    pub fn written_before(&self, term: caulk_consensus::Term) -> impl Iterator<Item = EntryId> {
        self.ledger.ids().filter(move |id| id.leader_id.term < term)
    }
}
