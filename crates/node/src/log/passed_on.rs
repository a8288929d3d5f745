//! R6: keeps the highest commit that this node may have told a client of.
//!
//! A node passes the leader's answers on whatever state its own log is in. If every disk that has such a commit then drops it,
//! this machine is the last that knows. The process may be restarted at any moment, so the memo must know too.

use super::{Context, Replica};
use caulk_consensus::TermIndex;
use caulk_storage::Storage;

impl Replica {
    /// Answers that rest on `commit` are about to go to clients.
    pub(super) fn pass_on(&mut self, commit: TermIndex) {
        let is_news = commit > self.passed_on;
        self.passed_on = self.passed_on.max(commit);
        self.with_open(|open, context| {
            open.consensus.remember(commit);
            // A proven node's memo names the end of its log anyway.
            let is_named = open.consensus.is_proven() && commit <= open.consensus.log().end().term_index();
            if is_news && !is_named {
                open.storage.add_commit_to_memo(commit, &mut *context.machine.memory)?;
            }
            Ok(())
        });
        if is_news && self.opened().is_none() {
            self.leave_commit_in_memo();
        }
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
            self.passed_on,
        );
    }
}
