//! Which entries a disk holds intact.

use super::Chain;
use crate::{Identity, Offset, Run};
use serde::{Deserialize, Serialize};

/// Runs in the order of their offsets. They never overlap, but need not join up, nor be of one history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Run>")]
pub struct Holdings(Vec<Run>);

impl Holdings {
    pub fn runs(&self) -> &[Run] {
        &self.0
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(Run::bytes).sum()
    }

    /// The run with an entry at `offset`.
    pub fn at(&self, offset: Offset) -> Option<Run> {
        let first = self.0.partition_point(|run| run.last.end <= offset);
        self.0.get(first).copied().filter(|run| run.after.end <= offset)
    }

    /// The held entries, of one reign, that follow `entry`.
    pub fn after(&self, entry: Identity) -> Option<Run> {
        let run = self.at(entry.end).filter(|run| run.after == entry || run.contains(entry))?;
        Some(Run { after: entry, last: run.last })
    }

    /// Whatever lay in the same place, of another history, is forgotten.
    pub fn insert(&mut self, mut new: Run) {
        let first = self.0.partition_point(|run| run.last.end < new.after.end);
        let past = self.0.partition_point(|run| run.after.end <= new.last.end);
        let (mut before, mut behind) = (None, None);
        for old in &self.0[first..past] {
            if old.reign() == new.reign() {
                new.after = if old.after.end < new.after.end { old.after } else { new.after };
                new.last = if old.last.end > new.last.end { old.last } else { new.last };
            } else if old.last.end == new.after.end {
                before = Some(*old);
            } else if old.after.end == new.last.end {
                behind = Some(*old);
            }
        }
        self.0.splice(first..past, [before, Some(new), behind].into_iter().flatten());
    }

    pub fn remove(&mut self, gone: &Run) {
        self.0 = self.0.iter().flat_map(|run| run.without(gone)).collect();
    }

    /// Keeps only a `part` of each run. Returns the rest.
    pub fn keep(&mut self, part: impl Fn(&Run) -> Option<Run>) -> Vec<Run> {
        let mut strays = Vec::new();
        for run in std::mem::take(&mut self.0) {
            let kept = part(&run);
            self.0.extend(kept);
            match kept {
                Some(kept) => strays.extend(run.without(&kept)),
                None => strays.push(run),
            }
        }
        strays
    }

    /// The entries of `chain` that are not held, in order.
    pub fn lacking(&self, chain: &Chain) -> Vec<Run> {
        let mut holes = Vec::new();
        for wanted in chain.runs() {
            let first = self.0.partition_point(|run| run.last.end <= wanted.after.end);
            let near = self.0[first..].iter().take_while(|run| run.after.end < wanted.last.end);
            let mut after = wanted.after;
            for held in near.filter_map(|run| run.overlap(&wanted)) {
                holes.extend(Run::between(after, held.after));
                after = held.last;
            }
            holes.extend(Run::between(after, wanted.last));
        }
        holes
    }
}

impl TryFrom<Vec<Run>> for Holdings {
    type Error = &'static str;

    fn try_from(runs: Vec<Run>) -> Result<Holdings, Self::Error> {
        let apart = runs.windows(2).all(|pair| pair[0].last.end <= pair[1].after.end);
        (apart && runs.iter().all(Run::is_well_formed)).then_some(Holdings(runs)).ok_or("runs out of order")
    }
}
