//! One history, named without naming each of its entries.

use crate::{Head, Identity, Run};
use serde::{Deserialize, Serialize};

/// A stretch of history: where it starts, then the last entry of each reign in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Identity>")]
pub struct Chain(Vec<Identity>);

impl Chain {
    /// The chain that starts and ends at `entry`.
    pub fn at(entry: Identity) -> Chain {
        Chain(vec![entry])
    }

    pub fn start(&self) -> Identity {
        self.0[0]
    }

    pub fn end(&self) -> Identity {
        self.0[self.0.len() - 1]
    }

    /// One run for each reign.
    pub fn runs(&self) -> impl DoubleEndedIterator<Item = Run> + '_ {
        self.0.windows(2).map(|pair| Run { after: pair[0], last: pair[1] })
    }

    pub fn contains(&self, entry: Identity) -> bool {
        match self.0.partition_point(|corner| corner.end < entry.end) {
            0 => entry == self.start(),
            at => at < self.0.len() && Run { after: self.0[at - 1], last: self.0[at] }.contains(entry),
        }
    }

    /// Whether `entry` could be in this history: it is, or lies before the part that is named.
    pub fn allows(&self, entry: Identity) -> bool {
        entry.end < self.start().end || self.contains(entry)
    }

    /// The newest entry that is in both chains. Chains part only where one of them ends a reign.
    pub fn shared(&self, other: &Chain) -> Option<Identity> {
        let newest_in = |a: &Chain, b: &Chain| a.0.iter().rev().copied().find(|&corner| b.contains(corner));
        [newest_in(self, other), newest_in(other, self)].into_iter().flatten().max_by_key(|entry| entry.end)
    }

    /// `head`, lowered as far as it can be without passing an entry of this chain.
    pub fn highest_within(&self, head: Head) -> Head {
        let corner = self.0.iter().rev().find(|corner| corner.reign.term <= head.term);
        corner.map_or(head, |&corner| head.min(Head::of(corner)))
    }

    /// The entries of `run` that are in this chain.
    pub fn overlap(&self, run: &Run) -> Option<Run> {
        self.runs().rev().take_while(|own| own.last.end > run.after.end).find_map(|own| own.overlap(run))
    }

    pub fn push(&mut self, run: Run) {
        assert_eq!(run.after, self.end());
        if self.0.len() > 1 && run.reign() == self.end().reign {
            self.0.pop();
        }
        self.0.push(run.last);
    }

    /// Starts the chain earlier, with the part of `run` that leads to its start.
    pub fn push_front(&mut self, run: Run) {
        assert!(run.contains(self.start()));
        if self.0.len() > 1 && self.0[1].reign == run.reign() {
            self.0.remove(0);
        }
        self.0.insert(0, run.after);
    }

    pub fn up_to(&self, end: Identity) -> Chain {
        assert!(self.contains(end), "{end:?} is not in {self:?}");
        Chain(self.0.iter().copied().take_while(|corner| corner.end < end.end).chain([end]).collect())
    }

    pub fn starting_at(&self, start: Identity) -> Chain {
        assert!(self.contains(start), "{start:?} is not in {self:?}");
        Chain([start].into_iter().chain(self.0.iter().copied().filter(|c| c.end > start.end)).collect())
    }

    /// The highest chain from `root` whose every entry is in one of `runs`, whoever holds them.
    pub fn piece_together(root: Identity, runs: impl IntoIterator<Item = Run>) -> Chain {
        let mut runs: Vec<Run> = runs.into_iter().collect();
        runs.sort_by_key(|run| run.after.end);
        // For each reign that can be reached, how far.
        let mut reached = vec![Run { after: root, last: root }];
        for run in runs {
            match reached.iter_mut().find(|known| known.reign() == run.reign()) {
                Some(known) if run.after.end <= known.last.end && known.last.end < run.last.end => {
                    known.last = run.last;
                }
                Some(_) => {}
                None => {
                    let joins = reached.iter().any(|known| known.contains(run.after) || root == run.after);
                    reached.extend(joins.then_some(run));
                }
            }
        }
        let mut corner = reached.iter().map(|run| run.last).max_by_key(Identity::rank).unwrap_or(root);
        let mut corners = vec![corner];
        // A reign is reached after the one that it branches from, so one pass leads back to the root.
        for run in reached.iter().rev() {
            if corner != root && run.reign() == corner.reign {
                corner = run.after;
                corners.push(corner);
            }
        }
        corners.reverse();
        Chain(corners)
    }
}

impl TryFrom<Vec<Identity>> for Chain {
    type Error = &'static str;

    fn try_from(corners: Vec<Identity>) -> Result<Chain, Self::Error> {
        let chain = Chain(corners);
        let sound = !chain.0.is_empty() && chain.runs().all(|run| run.is_well_formed());
        sound.then_some(chain).ok_or("not a chain")
    }
}
