//! R5: how far each voter's log is known to have aged, by which its peers recognise an old image of its disk.
//!
//! An image that is put back in place looks like a disk that has lost power, and its records would rule out quorums that it was in.
//! But no power loss takes what has aged. So the leader tells everyone what has, and they tell a survey.
//!
//! R16: so it is with the end to which a power-safe keeper has moved its gate.

use crate::{AckBound, DirectoryId, MAX_KEEPERS, MAX_VOTERS, Member, RunId, TermIndex};
use serde::{Deserialize, Serialize};

/// A commit that had aged on one voter's directory. No later leader can have had it cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AgedLog {
    pub member: Member,
    pub directory: DirectoryId,
    pub aged: AckBound,
    /// One that its metadata had named for as long. That still tells if the log's end is gone, or has been left in place.
    pub named: TermIndex,
}

impl AgedLog {
    /// Since version 4. The run stands in for the directory, and its gate's `end` for what the metadata names.
    pub fn of_gate(keeper: Member, (run, end): (RunId, TermIndex)) -> AgedLog {
        AgedLog { member: keeper, directory: DirectoryId(run.0), aged: AckBound::default(), named: end }
    }
}

/// The newest commit that is known to have aged on each voter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgedLogs(pub(crate) Vec<AgedLog>);

impl AgedLogs {
    /// Whether nothing is known.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The voters that `news` lists, each with the most that either knows of it. A new leader may know less than the last.
    pub(crate) fn updated_by(&self, news: &AgedLogs) -> AgedLogs {
        let most = |new: &AgedLog| match self.0.iter().find(|old| old.member == new.member) {
            Some(old) if old.directory == new.directory => {
                AgedLog { aged: old.aged.max(new.aged), named: old.named.max(new.named), ..*new }
            }
            Some(old) if (old.aged, old.named) >= (new.aged, new.named) => *old,
            _ => *new,
        };
        AgedLogs(news.0.iter().take(MAX_VOTERS + MAX_KEEPERS).map(most).collect())
    }

    /// The term and index of a commit that its metadata has named for good.
    pub(crate) fn named(&self, member: Member, directory: DirectoryId) -> (u32, u64) {
        self.of(member, directory).map(|log| (log.named.term.0, log.named.index.0)).unwrap_or_default()
    }

    /// The furthest that `keeper` is known to have moved its gate, and in which run.
    pub(crate) fn gate_of(&self, keeper: Member) -> Option<(RunId, TermIndex)> {
        self.0.iter().find(|log| log.member == keeper).map(|log| (RunId(log.directory.0), log.named))
    }

    /// What is known of that very directory.
    pub(crate) fn of(&self, member: Member, directory: DirectoryId) -> Option<&AgedLog> {
        self.0.iter().find(|log| (log.member, log.directory) == (member, directory))
    }
}
