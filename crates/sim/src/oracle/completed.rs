//! Nothing is promised, counted or dated before its write has ended.
//!
//! A write stores the memo after its entries are synced, and each write of entries or of a vote stores one. So the memos that
//! a machine was given show what has ended, whatever the node makes of its numbers.

use super::{Observation, Oracle, raw_disk};
use crate::nodes::NodeId;
use crate::outcome::{Check, require};
use bytes::Bytes;
use caulk_consensus::{EntryId, Memo, Reliance, Term};
use caulk_node::{Role, Status};
use caulk_storage::Header;

impl Oracle {
    /// `memos` are the last from before this step, and those of the step. If the node `has_become_unproven` in it, the write that
    /// did so has stored no such memo, and has saved the metadata after the entries instead.
    pub fn check_message(
        &self,
        member: NodeId,
        message: &Bytes,
        memos: &[Memo],
        has_become_unproven: bool,
    ) -> Check {
        let Some(reliance @ Reliance { term, entry, is_vote }) = caulk_node::reliance_of(message) else {
            return Ok(());
        };
        // The same write may go on to a later term, whose leader has replaced the entry.
        let backs_it = |saved: Term, has_voted: bool, names: &dyn Fn(EntryId) -> bool| {
            saved > term || saved == term && entry.is_none_or(names) && (!is_vote || has_voted)
        };
        let is_in_memo = |Memo { hard_state: saved, chain, .. }: &Memo| {
            let names = |entry: EntryId| entry.end <= chain.start().end || chain.contains(entry);
            backs_it(saved.term, saved.has_voted(), &names)
        };
        let is_in_metadata = || {
            let saved = raw_disk::metadata(self.host(member));
            let names =
                |entry: EntryId| saved.synced_to.is_some_and(|end| entry.term_index() <= end.term_index());
            saved.term.is_some_and(|it| backs_it(Term(it), saved.has_voted, &names))
        };
        require!(
            memos.iter().any(is_in_memo) || has_become_unproven && is_in_metadata(),
            "{member:?} sent {reliance:?} before that was written"
        );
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
