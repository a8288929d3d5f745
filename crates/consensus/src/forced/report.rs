//! What one member tells `caulk recover`.

use super::KeeperHeard;
use super::fence::Inventory;
use crate::answer::Answer;
use crate::{
    Chain, EntryId, EntryRange, ForcedRecovery, Index, LeaderId, Manifest, Member, Members, MovedKeepers,
    Term, TermIndex,
};
use serde::{Deserialize, Serialize};

/// What one member tells `caulk recover`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberReport {
    pub(crate) term: Term,
    pub(crate) forced_recovery: Option<ForcedRecovery>,
    pub(crate) answer: Answer,
    /// The history that it can name, whether or not it holds the entries.
    pub(crate) chain: Chain,
    /// See [`crate::Found::ruined_next`].
    pub(crate) ruined_next: Option<EntryRange>,
    /// The entry that its state in memory is at. It writes that state out once it is fenced.
    pub applied: Option<EntryId>,
    /// The era that it has been fenced for since it started, if any.
    pub fenced_for: Option<LeaderId>,
    /// A power loss could still undo its fence, because the voiding of its records with that has yet to age.
    pub may_forget_fence: bool,
    pub(crate) inventory: Inventory,
    #[serde(flatten)]
    pub(crate) added: Added,
    #[serde(flatten)]
    pub(crate) latest: Latest,
    #[serde(flatten)]
    pub(crate) doubts: Doubts,
}

/// What release 0.4 neither says nor reads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Doubts {
    /// See [`crate::rules::Rules::demands_proof`].
    pub demands_proof: bool,
    /// Why it has halted, or else what its own survey reports.
    pub loss: Option<crate::Loss>,
    /// See [`crate::UnnamedTail::is_past_a_hole`].
    pub has_tail_past_a_hole: bool,
}

/// What release 0.3 neither says nor reads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Latest {
    pub moved_keepers: MovedKeepers,
    /// It is halted by a fence and by nothing else, whether or not it has restarted since.
    pub is_fenced: bool,
    pub is_full: bool,
    /// See [`Answer::aged_logs`].
    pub aged_logs: crate::AgedLogs,
    /// See [`Answer::last_saved`].
    pub last_saved: Option<TermIndex>,
}

/// What release 0.2 neither says nor reads. A report travels as JSON, which allows for both.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Added {
    /// See [`Answer::stamps`].
    pub stamps: crate::AckStamps,
    /// The keepers that answer this member.
    pub keepers: Option<Vec<(Member, KeeperHeard)>>,
    /// The members whose machines have told it that no process listens there.
    pub stopped: Members,
    /// See [`crate::testimony::Testimony::drops_syncs`].
    pub drops_syncs: bool,
}

impl MemberReport {
    /// The machines of these `peers` say that no process listens there.
    pub fn note_stopped(&mut self, peers: Members) {
        self.added.stopped = peers;
    }

    /// See [`crate::Consensus::meet_keepers`].
    pub fn moved_keepers(&self) -> &MovedKeepers {
        &self.latest.moved_keepers
    }

    /// Its disk lacks room for what it needs.
    pub fn note_full(&mut self) {
        self.latest.is_full = true;
    }

    /// See [`MemberReport::note_full`].
    pub fn is_full(&self) -> bool {
        self.latest.is_full
    }

    /// Whether only a fence keeps it from following `leader`.
    pub fn is_fenced_beside(&self, leader: &MemberReport) -> bool {
        let era = |report: &MemberReport| report.forced_recovery.as_ref().map(|forced| forced.era);
        self.latest.is_fenced && era(self) == era(leader)
    }

    /// Whether it has entries or a checkpoint that a trim at this index makes useless.
    pub fn holds_any_before(&self, trim: Index) -> bool {
        self.answer.intact().any(|range| range.after.index < trim)
            || self.answer.checkpoints.iter().any(|held| held.at.index < trim)
    }

    /// It is still reading its checkpoints, and may have more or less than it says.
    pub fn is_searching(&self) -> bool {
        self.inventory.searches > 0
    }

    /// The manifest of its damaged checkpoint at `at`, for other members to search by.
    pub fn manifest(&self, at: EntryId) -> Option<&Manifest> {
        self.inventory.manifests.iter().find(|manifest| manifest.at == at)
    }

    /// Whether it has been brought the manifest of the checkpoint at `at` since it was fenced.
    pub fn has_searched_for(&self, at: EntryId) -> bool {
        self.inventory.brought.contains(&at)
    }

    /// Its last forced recovery, if it knows of an entry that was written in that era.
    pub(crate) fn forced_recovery_in_use(&self) -> Option<&ForcedRecovery> {
        let named = [self.chain.end(), self.answer.commit];
        let newest =
            self.answer.intact().map(|range| range.last).chain(named).map(|entry| entry.leader_id.term).max();
        self.forced_recovery.as_ref().filter(|forced_recovery| newest >= Some(forced_recovery.era.term))
    }

    /// See [`crate::configuration::Donor::reached`].
    pub(super) fn reach(&self) -> Option<(u32, u64)> {
        let held = self.answer.intact().map(|range| range.last);
        let ends = held.chain([self.answer.commit, self.chain.end()]).map(|entry| entry.term_index());
        let highest = ends.chain([self.answer.written_at_least]).max();
        highest.map(|it| (it.term.0, it.index.0)).filter(|_| !self.answer.synced_to_may_be_old)
    }

    /// The last entry of everything that this member holds or can name.
    pub(super) fn last_entries(&self) -> impl Iterator<Item = TermIndex> {
        let held = self.answer.intact().map(|range| range.last);
        let entries = held.chain([self.answer.commit, self.chain.end()]).chain(self.applied);
        entries.map(|entry| entry.term_index()).chain([self.answer.written_at_least, self.answer.remembered])
    }
}
