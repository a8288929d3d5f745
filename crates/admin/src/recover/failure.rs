//! Why a run stopped: in words for a person, and in one word for a program.

use crate::Forbidden;
use caulk_node::RecoverError;
use serde::Serialize;

/// A run that did not reach its end.
#[derive(Debug)]
pub struct Failure {
    /// The kind of cause.
    pub reason: Reason,
    /// It had begun to halt the members. Otherwise nothing was changed.
    pub has_begun: bool,
    /// What happened, and what to do.
    pub error: anyhow::Error,
}

/// The kinds of [`Failure`] that call for different next steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The cluster takes writes.
    InService,
    /// It is recovering by itself.
    Repairing,
    /// Too few members answer.
    TooFew,
    /// No member has any data.
    AllBlank,
    /// The caller has not shown that it is an administrator.
    Forbidden,
    /// The plan is not the one that the consent names.
    PlanChanged,
    /// The plan keeps less than the last one that was shown.
    KeepsLess,
    /// Authentication may be off afterwards, and that has not been accepted.
    AuthOff,
    /// Changes to users or roles would be undone, and that has not been accepted.
    OldAccess,
    /// Most members lack room, and that has not been accepted.
    FewCopies,
    /// The members need a longer timeout, or room to write out a state that is only in memory.
    TimeUp,
    /// Only the words say.
    Other,
}

#[derive(Debug, thiserror::Error)]
#[error("{1}")]
pub struct Refusal(Reason, String);

impl Reason {
    pub(super) fn because(self, words: impl Into<String>) -> Refusal {
        Refusal(self, words.into())
    }

    fn of(error: &anyhow::Error) -> Reason {
        match error.downcast_ref() {
            Some(RecoverError::InService) => Reason::InService,
            Some(RecoverError::Repairing) => Reason::Repairing,
            Some(RecoverError::TooFew { .. }) => Reason::TooFew,
            Some(RecoverError::AllBlank) => Reason::AllBlank,
            Some(RecoverError::OnlyInMemory) => Reason::TimeUp,
            Some(RecoverError::Guarded) => Reason::Forbidden,
            Some(RecoverError::Worse | RecoverError::OtherBranches) => Reason::PlanChanged,
            _ if error.is::<Forbidden>() => Reason::Forbidden,
            _ => error.downcast_ref().map_or(Reason::Other, |&Refusal(reason, _)| reason),
        }
    }
}

impl Failure {
    pub(super) fn without_a_plan(error: anyhow::Error) -> Failure {
        Failure { error: anyhow::anyhow!("{error:#}. Nothing was changed."), ..error.into() }
    }

    pub(super) fn half_way(error: anyhow::Error) -> Failure {
        Failure { has_begun: true, ..error.into() }
    }
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Failure {
        Failure { reason: Reason::of(&error), has_begun: false, error }
    }
}
