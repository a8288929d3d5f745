//! Whether a forced recovery keeps all that it could, and says what it gives up.

use super::{Oracle, Written, raw_disk};
use crate::nodes::NodeSet;
use crate::outcome::{Check, require};
use caulk_consensus::{EntryId, Index};
use caulk_node::Plan;
use std::rc::Rc;

impl Oracle {
    /// For the first forced recovery, while the disks still hold the old history. With `trims`, the operator has asked
    /// for the log before a gap to be given up.
    pub fn judge_plan(&mut self, Plan { recovery, .. }: &Plan, trims: bool) -> Check {
        let (absent, learners) =
            (NodeSet::named(&recovery.absent), NodeSet::named(&recovery.absent_learners));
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
            let within = owed.iter().filter(|entry| (first..=last).contains(&entry.id.index));
            let mut intact =
                within.filter(|entry| !self.copies(entry).except(absent).except(learners).is_empty());
            let dropped = intact.next().map(|entry| entry.id);
            require!(
                dropped.is_none() || fork.is_some() || trims,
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
            || !absent.is_empty()
            || !learners.is_empty();
        require!(warned || self.excusable.is_some(), "recover gives up {first_lost:?} and does not say so");
        if self.excusable.is_some_and(|(from, _)| from <= first_lost) {
            return Ok(());
        }
        let gap = owed.iter().find(|entry| self.copies(entry).except(learners).is_empty());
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

    /// The entries after `ancestor` that lead to `top`, oldest first.
    pub fn entries_between(&self, ancestor: EntryId, top: EntryId) -> Vec<Rc<Written>> {
        let chain = std::iter::successors(self.ledger.get(top), |entry| self.ledger.get(entry.parent));
        let mut entries: Vec<_> =
            chain.take_while(|entry| entry.id.index > ancestor.index).cloned().collect();
        entries.reverse();
        entries
    }
}
