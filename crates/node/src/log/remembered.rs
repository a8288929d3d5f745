//! R6: what this process has told others, carried from one opening of its disk to the next.
//!
//! A node passes the leader's answers on whatever state its own log is in. If every disk that has such a commit then drops it,
//! this machine is the last that knows. The process may be restarted at any moment, so the memo must know too.

use super::{Context, Open, Replica};
use bytes::Bytes;
use caulk_consensus::{AckBound, DirectoryId, EntryId, LeaderId, Member, TermIndex};
use caulk_storage::Storage;

#[derive(Default)]
pub struct Remembered {
    /// The highest commit that it may have told a client of, whatever state its disk was in.
    passed_on: TermIndex,
    /// The highest that was left in the memo on its own.
    in_memo: TermIndex,
    /// Forward batches, each with its sender and its era, that wait until the write in flight has ended.
    withheld: Vec<(Member, LeaderId, Bytes)>,
    /// The most that it may have acknowledged, from that directory. What the disk shows after a failure is a looser bound.
    bound: Option<(DirectoryId, AckBound)>,
    /// See [`caulk_consensus::Consensus::is_blameless`]. It goes with `bound`.
    is_blameless: bool,
    /// See [`caulk_consensus::Consensus::is_unused`]. So does this.
    is_unused: bool,
    /// See [`caulk_consensus::Consensus::consent`], and the directory for which it was given.
    consent: Option<(DirectoryId, EntryId)>,
}

impl Remembered {
    /// `open` is about to be replaced.
    pub(super) fn keep_bound_of(&mut self, open: &Open) {
        let bound = open.consensus.unproven_ack_bound().or(open.storage.remembered_bound());
        self.bound = bound.map(|bound| (open.storage.directory(), bound));
        (self.is_blameless, self.is_unused) = (open.consensus.is_blameless(), open.consensus.is_unused());
        self.consent = open.consensus.consent().map(|end| (open.storage.directory(), end));
    }

    /// `open` has failed, and may not have saved its commit.
    pub(super) fn keep_all_of(&mut self, open: &Open) {
        self.keep_bound_of(open);
        self.passed_on = self.passed_on.max(open.consensus.log().commit().term_index());
    }

    /// `open` is new, and answers for the bound from now on.
    pub(super) fn hand_to(&mut self, open: &mut Open) {
        if let Some((_, bound)) = self.bound.take().filter(|(of, _)| *of == open.storage.directory()) {
            open.consensus.handle_known_ack_bound(bound);
            if self.is_blameless {
                open.consensus.handle_blameless();
            }
            if self.is_unused {
                open.consensus.handle_unused();
            }
        }
        if let Some((_, end)) = self.consent.take().filter(|(of, _)| *of == open.storage.directory()) {
            open.consensus.handle_consent(end);
        }
        open.consensus.remember(self.passed_on);
    }

    pub fn commit(&self) -> TermIndex {
        self.passed_on
    }

    /// It was of a cluster that is gone.
    pub fn forget_commit(&mut self) {
        (self.passed_on, self.in_memo, self.withheld) = Default::default();
    }
}

impl Replica {
    /// Answers that rest on `commit` are about to go to clients. Returns them, unless they must wait for the memo.
    pub(super) fn pass_on(&mut self, from: Member, commit: TermIndex, forwarded: Bytes) -> Option<Bytes> {
        self.remembered.passed_on = self.remembered.passed_on.max(commit);
        self.consensus_mut().into_iter().for_each(|consensus| consensus.remember(commit));
        if self.remembered.withheld.is_empty() && self.leave_in_memo(commit) {
            return Some(forwarded);
        }
        self.remembered.withheld.push((from, self.era().leader_id, forwarded));
        None
    }

    /// The forward batches that have waited for the memo, and need not any longer.
    pub fn take_withheld(&mut self) -> Vec<(Member, Bytes)> {
        if self.remembered.withheld.is_empty() || !self.leave_in_memo(self.remembered.passed_on) {
            return Vec::new();
        }
        let era = self.era().leader_id;
        self.remembered.withheld.drain(..).filter(|it| it.1 == era).map(|it| (it.0, it.2)).collect()
    }

    /// Returns false if the memo does not know of `commit`, and a write has it.
    fn leave_in_memo(&mut self, commit: TermIndex) -> bool {
        // A proven node's memo names the end of its log anyway.
        if commit <= self.remembered.in_memo || self.opened().is_some_and(|open| open.has_written(commit)) {
            return true;
        }
        match self.opened() {
            Some(open) if open.in_flight.is_some() => return false,
            Some(_) => {
                _ = self.with_open(|open, context| {
                    open.with_storage(context, |storage, memory| storage.add_commit_to_memo(commit, memory))
                })
            }
            None => self.leave_commit_in_memo(),
        }
        self.remembered.in_memo = commit;
        true
    }

    /// With no disk open, nothing else writes the memo.
    pub(super) fn leave_commit_in_memo(&mut self) {
        let Context { config, machine, full_id: Some(cluster), version, .. } = &mut self.context else {
            return;
        };
        // A memo that cannot be written is no worse than none.
        _ = Storage::remember_commit(
            &mut *machine.memory,
            &config.storage(),
            (*cluster, *version),
            self.remembered.passed_on,
        );
    }
}
