//! What a keeper saves beside the entries, and which of those it still needs.

use crate::keeping::PastRuns;
use crate::{
    Configurations, DirectoryId, EntryId, EntryRange, ForcedRecovery, LeaderId, LoggedConfiguration, Term,
    TermIndex,
};
use serde::{Deserialize, Serialize};

/// A batch on a keeper's disk, without its bytes.
#[derive(Clone, Debug)]
pub struct KeptBatch {
    /// Which entries it has.
    pub range: EntryRange,
    /// The configurations that they state.
    pub configurations: Vec<LoggedConfiguration>,
}

/// A keeper's metadata. The default is as safe after a restart, and so is any state that a power loss can bring back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeeperState {
    /// The highest term of a candidate or a leader.
    pub term: Term,
    /// The highest entry that a leader of that entry's own term has named.
    pub end: EntryId,
    /// The highest that is known to be committed.
    pub commit: EntryId,
    /// Whatever ranks no higher has aged on a majority, or can never be committed.
    pub released: TermIndex,
    /// As a voter last told them. They only say whom to talk to.
    pub configurations: Configurations,
    forced_recovery: Option<ForcedRecovery>,
    /// It is saved after the rest.
    #[serde(skip)]
    pub past: PastRuns,
    /// Tells this directory from any other of the same keeper, and from what it was before it lost its end. It is saved from version 5.
    #[serde(skip)]
    pub directory: Option<DirectoryId>,
}

impl KeeperState {
    /// Names the history that it is in (R10).
    pub fn era(&self) -> LeaderId {
        self.forced_recovery.as_ref().map(|forced| forced.era).unwrap_or_default()
    }

    /// The forced recovery that began this era, unless something that was committed since is known to have aged on the voters.
    pub(super) fn unconfirmed_era(&self) -> Option<&ForcedRecovery> {
        self.forced_recovery.as_ref().filter(|forced| self.released.term < forced.era.term)
    }

    /// What the last forced recovery has given up of a stored batch. Entries before the chain that it kept had been trimmed.
    pub fn given_up_parts(&self, range: &EntryRange) -> Vec<EntryRange> {
        match self.forced_recovery.as_ref().filter(|forced| !forced.chain.allows(range.last)) {
            Some(forced) => {
                forced.admitted_part(range).map_or(vec![*range], |kept| range.without(&kept).collect())
            }
            None => Vec::new(),
        }
    }

    /// Whether this must be synced before any reply leaves, if the disk has `saved`. The rest may wait: a heartbeat is promised
    /// nothing, and stored entries show their own end.
    pub fn must_replace(&self, saved: &KeeperState) -> bool {
        let essence = |state: &KeeperState| (state.term, state.era(), state.configurations.ranks());
        essence(self) != essence(saved) || self.past != saved.past
    }

    /// The part of a stored batch that is neither released nor given up. A batch is released only as a whole.
    pub fn needed_part(&self, range: &EntryRange) -> Option<EntryRange> {
        let admitted =
            self.forced_recovery.as_ref().map_or(Some(*range), |forced| forced.admitted_part(range));
        admitted.filter(|part| part.last.term_index() > self.released)
    }

    /// A start has found this batch, which a leader of `term` sent.
    pub fn on_found(&mut self, term: Term, range: &EntryRange) {
        if let Some(part) = self.needed_part(range) {
            self.raise_term(term);
            self.raise_end(term, part.last);
        }
    }

    pub(super) fn raise_term(&mut self, term: Term) {
        self.term = self.term.max(term);
    }

    /// As in Raft, copies of an earlier leader's entry commit nothing.
    pub(super) fn raise_end(&mut self, sender: Term, entry: EntryId) {
        if entry.leader_id.term == sender {
            self.end = std::cmp::max_by_key(entry, self.end, EntryId::term_index);
        }
    }

    /// `release` is taken even if it is lower, so that no leader is acknowledged an entry that another's word discards.
    pub(super) fn learn_commit(&mut self, commit: EntryId, release: TermIndex) {
        self.commit = std::cmp::max_by_key(commit, self.commit, EntryId::term_index);
        self.released = release;
    }

    /// R10: an operator has accepted the loss of all that `forced` leaves out, so that must not show a loss again.
    pub(super) fn enter_era(&mut self, forced: ForcedRecovery) {
        let kept = |entry| if forced.admits(entry) { entry } else { EntryId::GENESIS };
        // Its commit is of another era, even if that had the same terms.
        let commit = if forced.chain.contains(self.commit) { self.commit } else { EntryId::GENESIS };
        (self.end, self.commit, self.released) = (kept(self.end), commit, TermIndex::default());
        let first = LoggedConfiguration {
            at: forced.chain.end(),
            configuration: forced.configuration.without_eras().into(),
        };
        self.configurations = Configurations::starting_with(first);
        (self.forced_recovery, self.past) = (Some(forced), PastRuns::default());
    }
}
