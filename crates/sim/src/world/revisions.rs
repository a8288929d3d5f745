//! Judging revisions alone, once the cluster has gone on without a write and been excused for it.
//!
//! No other check holds from then on, since all rest on one history. But a revision must still never be used twice.

use super::World;
use crate::oracle::Oracle;
use crate::outcome::{Check, require};
use caulk_consensus::{EntryId, Index, LeaderId};
use caulk_node::kv::{Effects, Revision};
use caulk_storage::Content;
use std::collections::BTreeSet;

/// Of every history that has been committed.
#[derive(Default)]
pub struct Revisions {
    judged: BTreeSet<(LeaderId, Index)>,
    highest: Revision,
    /// K13: what deposed leaders had written when the histories parted. It cannot be given other revisions.
    deposed: BTreeSet<(LeaderId, Index)>,
    /// How many of them went to writes.
    pub writes: u64,
}

impl Revisions {
    pub(super) fn judge_up_to(&mut self, commit: EntryId, oracle: &Oracle) -> Check {
        if self.judged.contains(&(commit.leader_id, commit.index)) {
            return Ok(());
        }
        for entry in oracle.entries_between(EntryId::GENESIS, commit) {
            if self.judged.insert((entry.id.leader_id, entry.id.index))
                && let Content::Data(payload) = &entry.content
                && let Some(effects) =
                    Effects::decode(payload).ok().filter(|it| it.revision_before().is_some())
            {
                let (revision, used) = (effects.revision(), self.highest);
                require!(
                    revision > used || self.deposed.contains(&(entry.id.leader_id, entry.id.index)),
                    "revisions are used again: {:?} has {revision:?}, after {used:?}",
                    entry.id
                );
                self.highest = revision.max(used);
                self.writes += u64::from(!effects.changes().is_empty());
            }
        }
        Ok(())
    }
}

impl World {
    /// Called as a write is found to be lost.
    pub fn allow_for_deposed_leaders(&mut self) -> Check {
        self.judge_revisions_alone()?;
        let newest = self.oracle.newest_commit().leader_id.term;
        let deposed = self.oracle.written_before(newest).map(|id| (id.leader_id, id.index)).collect();
        self.eras().revisions_alone.get_or_insert_default().deposed = deposed;
        Ok(())
    }

    /// From the first call on, nothing else is judged.
    pub fn judge_revisions_alone(&mut self) -> Check<&Revisions> {
        let revisions = self.eras.get_or_insert_default().revisions_alone.get_or_insert_default();
        revisions.judge_up_to(self.oracle.newest_commit(), &self.oracle)?;
        Ok(revisions)
    }
}
