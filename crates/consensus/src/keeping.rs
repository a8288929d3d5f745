//! What voters and keepers say to each other. It carries R4's nonces.

use crate::{
    Batch, Configurations, DirectoryId, EntryId, Introduction, LeaderId, RunId, TermIndex, Unchained,
};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How long a keeper hears nothing while there is no news, in election timeouts.
pub const QUIET_TIMEOUTS: u32 = 10;
/// And at most, since a keeper does not know the election timeout of its leader.
pub const LONGEST_QUIET: Duration = Duration::from_secs(10);

/// From a leader to a keeper. Without entries it is a heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Keep {
    pub leader_id: LeaderId,
    pub commit: EntryId,
    /// How far entries have been sent before, or the commit if that is further.
    pub after: EntryId,
    /// They follow `after`.
    pub entries: Option<Batch>,
    /// This entry is committed, and has aged on a majority of the voters.
    pub release: TermIndex,
    /// Echoed in [`Kept::gap`], so that the leader steps back only once for one gap.
    pub attempt: u32,
    /// The run whose labels the leader has.
    pub known_run: Option<RunId>,
    /// A majority could commit together with that run.
    pub counts: bool,
}

/// A keeper's reply to a leader or a candidate. The term of its message is the keeper's, and is synced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kept {
    pub run: RunId,
    /// It has synced every entry from a commit that this leader named up to here. To a candidate it says `None`. To a leader that
    /// does not know its run yet, it says the newest commit that it has from an earlier one, if there is any.
    pub upto: Option<EntryId>,
    /// It lacks entries before those of this attempt.
    pub gap: Option<u32>,
    /// Its disk works, and has room.
    pub takes_entries: bool,
    /// Unless the asker has them.
    pub labels: Option<Introduction>,
    /// See [`Configurations::ranks`].
    pub knows_members_at: [TermIndex; 2],
}

/// What a keeper's reply to a leader says of its gate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Passage {
    Shut,
    /// For W by now.
    Open,
    /// Its disk is power-safe, and shows this end. The reply counts that far.
    MovedTo(TermIndex),
}

/// A keeper's answer to a survey.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tail {
    /// The run that answers.
    pub run: RunId,
    /// They are sent beside the rest.
    #[serde(skip)]
    pub past: PastRuns,
    /// So is this: `end` covers every commit that any run of this keeper was counted for.
    #[serde(skip)]
    pub covers_all_runs: bool,
    /// And from version 5, this. See [`crate::KeeperState::directory`].
    #[serde(skip)]
    pub directory: Option<DirectoryId>,
    /// The highest entry that it knows of. This run has acknowledged none beyond.
    pub end: EntryId,
    /// The highest that it knows to be committed. It names none if its directory is blank, or is not wholly read. A survey has then not
    /// heard its disk.
    pub commit: EntryId,
    /// What it can hand out.
    pub entries: Unchained,
    /// Those that these entries state. None is marked as committed.
    pub configurations: Configurations,
}

/// How many runs of each kind a keeper speaks for.
const RUNS_REMEMBERED: usize = 16;

/// Runs of this era, the newest first.
/// The `end` that is saved with them covers every commit that they were counted for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastRuns {
    /// Those that stopped cleanly. The saved term covers their elections too.
    pub stopped: Vec<RunId>,
    /// Those whose gates are shut. If one had been open, it has the keeper's end of when it shut.
    pub shut: Vec<(RunId, TermIndex)>,
    /// Since version 4: those whose gates move, each with the end to which it was last moved. It is saved and sent after the rest.
    #[serde(skip)]
    pub moving: MovingGates,
}

/// See [`PastRuns::moving`].
pub type MovingGates = Vec<(RunId, TermIndex)>;

impl PastRuns {
    pub(crate) fn shut_at(&self, run: RunId) -> Option<TermIndex> {
        self.shut.iter().find(|&&(id, _)| id == run).map(|&(_, at)| at)
    }

    pub(crate) fn moved_to(&self, run: RunId) -> Option<TermIndex> {
        self.moving.iter().find(|&&(id, _)| id == run).map(|&(_, at)| at)
    }

    pub(crate) fn note_move(&mut self, run: RunId, to: TermIndex) {
        self.erase_gate(run);
        remember(&mut self.moving, (run, to));
    }

    /// The last run before the `present` one has moved its gate at least to `end`, if it had one that moved.
    pub(crate) fn note_last_move(&mut self, present: RunId, end: TermIndex) {
        if let Some((_, at)) = self.moving.iter_mut().find(|(run, _)| *run != present) {
            *at = end.max(*at);
        }
    }

    pub(crate) fn note_stop(&mut self, run: RunId) {
        self.erase_gate(run);
        remember(&mut self.stopped, run);
    }

    pub(crate) fn note_shut(&mut self, run: RunId, at: TermIndex) {
        self.erase_gate(run);
        remember(&mut self.shut, (run, at));
    }

    pub(crate) fn erase_gate(&mut self, run: RunId) {
        self.moving.retain(|&(id, _)| id != run);
        self.shut.retain(|&(id, _)| id != run);
    }
}

fn remember<T>(list: &mut Vec<T>, newest: T) {
    list.insert(0, newest);
    list.truncate(RUNS_REMEMBERED);
}
