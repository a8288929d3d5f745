//! Nothing is promised, counted or dated before its write has ended.
//!
//! A write stores the memo after its entries are synced, and each write of entries or of a vote stores one. So the memos that
//! a machine was given show what has ended, whatever the node makes of its numbers.

use super::{Observation, Oracle};
use crate::nodes::NodeId;
use crate::outcome::{Check, require};
use bytes::Bytes;
use caulk_consensus::{Memo, Reliance};
use caulk_node::{Role, Status};
use caulk_storage::Header;

impl Oracle {
    /// `memos` are the last from before this step, and those of the step.
    pub fn check_message(&self, member: NodeId, message: &Bytes, memos: &[Memo]) -> Check {
        let Some(reliance @ Reliance { term, entry, is_vote }) = caulk_node::reliance_of(message) else {
            return Ok(());
        };
        // The same write may go on to a later term, whose leader has replaced the entry.
        let backs_it = |Memo { hard_state: saved, chain, .. }: &Memo| {
            saved.term > term
                || saved.term == term
                    && entry.is_none_or(|entry| entry.end <= chain.start().end || chain.contains(entry))
                    && (!is_vote || saved.has_voted())
        };
        require!(memos.iter().any(backs_it), "{member:?} sent {reliance:?} before that was written");
        Ok(())
    }

    /// A leader counts only its synced copy, and marks just the entry with which a write begins.
    pub fn check_leaders_writes(
        &self,
        member: NodeId,
        seen: &Observation,
        status: &Status,
        memos: &[Memo],
    ) -> Check {
        let leads = |status: &Status| (status.role, status.term) == (Role::Leader, seen.end.leader_id.term.0);
        let Some((first, last)) =
            memos.first().zip(memos.last()).filter(|_| leads(&seen.before) && leads(status))
        else {
            return Ok(());
        };
        let (commit, own) = (seen.commit, seen.end.leader_id);
        require!(
            commit.leader_id != own || commit.end <= last.chain.end().end,
            "{member:?} committed {commit:?} before its own copy was written"
        );
        for entry in self.ledger.ending_in(first.chain.end().end..last.chain.end().end) {
            let header = Header::read(self.ledger.cluster, entry.parent.end, &entry.bytes);
            let is_marked = entry.id.leader_id == own && header.is_some_and(|header| header.time & 1 == 1);
            require!(
                !is_marked || memos.iter().any(|memo| memo.chain.end() == entry.parent),
                "{member:?} marked {:?} as the first of a write, in the middle of one",
                entry.id
            );
            require!(
                is_marked || entry.id.leader_id != own || entry.parent != first.chain.end(),
                "{member:?} began a write with {:?}, and did not mark it",
                entry.id
            );
        }
        Ok(())
    }
}
