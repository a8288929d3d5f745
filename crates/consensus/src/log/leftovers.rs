//! Intact entries that have no place among a node's holdings, and may yet be the last copies.

use crate::Run;
use serde::{Deserialize, Serialize};

/// A boot finds two kinds. One shares its bytes with another history's entry, which lies in its padding: the
/// disk cannot say which came first. The other lies past a gap, beyond all that a proven node acknowledged.
///
/// The node answers for neither, but offers both, until it next adopts a chain or adds to its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Run>")]
pub struct Leftovers(Vec<Run>);

impl Leftovers {
    pub fn runs(&self) -> &[Run] {
        &self.0
    }

    pub fn insert(&mut self, run: Run) {
        self.0.push(run);
    }

    pub fn remove(&mut self, gone: &Run) {
        self.0 = self.0.iter().flat_map(|run| run.without(gone)).collect();
    }

    pub fn take(&mut self) -> Vec<Run> {
        std::mem::take(&mut self.0)
    }
}

impl TryFrom<Vec<Run>> for Leftovers {
    type Error = &'static str;

    fn try_from(runs: Vec<Run>) -> Result<Leftovers, Self::Error> {
        runs.iter().all(Run::is_well_formed).then_some(Leftovers(runs)).ok_or("not a run")
    }
}
