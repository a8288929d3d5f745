//! Which configuration is in force at the end of a log, without reading the log.
//!
//! A recovering node must take the configuration from its target, because its own disk may have forgotten a change. The
//! target can be pieced together from several nodes' entries. So every node keeps a list of the configurations in the
//! entries that it holds, and sends that with its answer.

use super::Chain;
use crate::{Configuration, EntryId, LoggedConfiguration, TermIndex};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The configurations that one node knows of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configurations {
    /// The newest that is known to be committed. Every future log has it, so the earlier ones no longer matter.
    committed: Option<LoggedConfiguration>,
    /// Later ones, which may be of different branches. The lowest is first.
    pending: Vec<LoggedConfiguration>,
}

impl Configurations {
    /// For a history that begins with `first`.
    pub fn starting_with(first: LoggedConfiguration) -> Configurations {
        Configurations { committed: Some(first), pending: Vec::new() }
    }

    /// Adds one that is not known to be committed.
    pub fn insert(&mut self, logged: LoggedConfiguration) {
        let rank = logged.at.term_index();
        if self.committed_rank() < Some(rank) && self.pending.iter().all(|known| known.at != logged.at) {
            self.pending.insert(self.pending.partition_point(|known| known.at.term_index() < rank), logged);
        }
    }

    /// The highest of them, on whichever branch.
    pub fn newest(&self) -> Option<&LoggedConfiguration> {
        self.pending.last().or(self.committed.as_ref())
    }

    pub(crate) fn committed(&self) -> Option<&LoggedConfiguration> {
        self.committed.as_ref()
    }

    /// Where the committed one and the newest are. Whoever has the higher ranks has news for the other.
    pub(crate) fn ranks(&self) -> [TermIndex; 2] {
        [self.committed(), self.newest()]
            .map(|logged| logged.map(|it| it.at.term_index()).unwrap_or_default())
    }

    /// The highest first.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &LoggedConfiguration> {
        self.pending.iter().rev().chain(&self.committed)
    }

    /// The highest whose secret no removed member knows. A new secret is logged only once the removals before it are
    /// committed, so they hold even if this one is pending.
    pub(crate) fn newest_with_good_secrets(&self) -> Option<&LoggedConfiguration> {
        self.iter().find(|logged| !logged.configuration.secrets().is_stale)
    }

    /// The one in force at the end of `chain`. If the chain falls short of a committed one, it is that one.
    pub(crate) fn at_end_of(&self, chain: &Chain) -> Option<&LoggedConfiguration> {
        self.pending.iter().rfind(|logged| chain.contains(logged.at)).or(self.committed.as_ref())
    }

    /// The one by which the stamp of `entry`, which is in `chain`, names the voters: the last before it. The committed one has
    /// replaced all that came before it, and does not say whether they were the same.
    pub(crate) fn before(&self, entry: EntryId, chain: &Chain) -> Option<&LoggedConfiguration> {
        let pending = self.pending.iter().rev().filter(|logged| chain.contains(logged.at));
        pending.chain(&self.committed).find(|logged| logged.at.end < entry.end)
    }

    /// Where the lowest is, if all are the same but for their leaps.
    pub(crate) fn unchanging_since(&self) -> Option<EntryId> {
        let lowest = self.iter().last()?;
        let same = lowest.configuration.without_leaps();
        self.iter().all(|logged| logged.configuration.without_leaps() == same).then_some(lowest.at)
    }

    /// Only the committed one.
    pub(crate) fn without_pending(&self) -> Configurations {
        Configurations { committed: self.committed.clone(), pending: Vec::new() }
    }

    pub(crate) fn merge(&mut self, others: &Configurations) {
        others.committed.iter().for_each(|logged| self.commit(logged.clone()));
        others.pending.iter().for_each(|logged| self.insert(logged.clone()));
    }

    /// `chain` is committed up to `commit`. Returns whether another configuration is committed with it.
    pub(crate) fn learn_commit(&mut self, chain: &Chain, commit: EntryId) -> bool {
        let newest =
            self.pending.iter().rfind(|logged| logged.at.end <= commit.end && chain.contains(logged.at));
        newest.cloned().map(|logged| self.commit(logged)).is_some()
    }

    /// Keeps the pending ones whose entries pass `test`.
    pub(crate) fn retain_pending(&mut self, test: impl Fn(EntryId) -> bool) {
        self.pending.retain(|logged| test(logged.at));
    }

    /// R10: a new era begins with `first`. Only what was logged in that era, from `term_index` on, still counts.
    pub(crate) fn begin_era(&mut self, first: LoggedConfiguration, era: TermIndex) {
        self.retain_pending(|at| at.term_index() >= era);
        if self.committed_rank() < Some(era) {
            self.committed = Some(first);
        }
    }

    /// Replaces each one for which `edit` gives another.
    pub(crate) fn edit(&mut self, edit: impl Fn(&Configuration) -> Option<Configuration>) {
        for logged in self.committed.iter_mut().chain(&mut self.pending) {
            if let Some(edited) = edit(&logged.configuration) {
                logged.configuration = Arc::new(edited);
            }
        }
    }

    fn committed_rank(&self) -> Option<TermIndex> {
        self.committed.as_ref().map(|logged| logged.at.term_index())
    }

    fn commit(&mut self, logged: LoggedConfiguration) {
        let rank = logged.at.term_index();
        if self.committed_rank() < Some(rank) {
            self.retain_pending(|at| at.term_index() > rank);
            self.committed = Some(logged);
        }
    }
}
