//! R16: where the last blackouts ended the log. Once that part is trimmed, nothing else can tell whether the commit that a returning
//! keeper shows is a part of the history.

use super::Configuration;
use serde::{Deserialize, Serialize};

/// How many are remembered. A keeper that stays away through more blackouts shows no loss in the earlier ones.
pub(super) const MAX_LEAPS: usize = 16;

/// Two neighbouring entries of the log, between which the term leapt (R5).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Leap {
    /// The term and index of the first.
    pub after: (u32, u64),
    /// The term of the second.
    pub to: u32,
}

impl Configuration {
    /// Only a keeper can show a commit that every voter has forgotten, so without one nothing is recorded.
    pub(crate) fn with_leap(mut self, leap: Option<Leap>) -> Configuration {
        self.leaps.extend(leap.filter(|_| !self.keepers.is_empty()));
        self.leaps.drain(..self.leaps.len().saturating_sub(MAX_LEAPS));
        self
    }

    pub(crate) fn without_leaps(&self) -> Configuration {
        Configuration { leaps: Vec::new(), ..self.clone() }
    }

    /// Whether such an entry ranks between two neighbours in the log that has this configuration, and so is not in it.
    pub(crate) fn has_leapt_over(&self, term: u32, index: u64) -> bool {
        self.leaps.iter().any(|leap| leap.after < (term, index) && term < leap.to)
    }
}
