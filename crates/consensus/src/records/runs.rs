//! R16: the runs of keepers that a roster names.

use crate::{MAX_KEEPERS, Member, Members};
use serde::{Deserialize, Serialize};

/// Drawn at each start of a keeper. So a *run* has forgotten nothing, whatever its disk has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunId(#[serde(with = "postcard::fixint::le")] pub u64);

/// One keeper, from a start until it stops. Its memory holds how far it has acknowledged, whatever its disk does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Run {
    /// Whose run it is.
    pub keeper: Member,
    /// What it drew when it started.
    pub id: RunId,
}

/// At most one run of each keeper. A majority counts with keepers only if *all* of these have replied, so that any one can vouch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Runs([Option<Run>; MAX_KEEPERS]);

impl Runs {
    /// There are none if two are different runs of one keeper, or if they are too many: those can never all reply.
    pub fn of(runs: impl IntoIterator<Item = Run>) -> Runs {
        let add = |Runs(mut all): Runs, run: Run| {
            let place = all.iter_mut().find(|place| place.is_none_or(|it| it.keeper == run.keeper))?;
            (*place.get_or_insert(run) == run).then(|| {
                all.sort_unstable_by_key(|run| (run.is_none(), *run));
                Runs(all)
            })
        };
        runs.into_iter().try_fold(Runs::default(), add).unwrap_or_default()
    }

    /// In the order of the keepers.
    pub fn iter(self) -> impl Iterator<Item = Run> + Clone {
        self.0.into_iter().flatten()
    }

    /// Whose runs they are.
    pub fn keepers(self) -> Members {
        self.iter().map(|run| run.keeper).collect()
    }

    /// Whether there are none.
    pub fn is_empty(self) -> bool {
        self == Runs::default()
    }

    /// Whether `run` is among them.
    pub fn contains(self, run: Run) -> bool {
        self.0.contains(&Some(run))
    }

    /// Those that must reply to satisfy both. No keepers can satisfy a roster that names none.
    pub(super) fn meet(self, other: Runs) -> Runs {
        if self.is_empty() || other.is_empty() {
            Runs::default()
        } else {
            Runs::of(self.iter().chain(other.iter()))
        }
    }
}
