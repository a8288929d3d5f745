//! R10: what a node remembers of the doubts that a person has accepted.
//!
//! Whoever leads next must put the doubtful entries' revisions in doubt. But once the voters go on, they copy those entries to each other,
//! and nothing else shows which they were. So no voter goes on until all have saved this, beyond the reach of another blackout.

use crate::{EntryId, Index, Term};
use serde::{Deserialize, Serialize};

/// Several count only if blackout follows blackout before any leader has left its gap.
const MOST_KEPT: usize = 8;

/// What the voters are told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resumption {
    /// Whatever was committed after this entry is given up.
    pub end: EntryId,
    /// So many entries up to there are on no majority. They may be a deposed leader's, whose successor's writes have vanished.
    pub entries_in_doubt: u64,
}

/// The last ones of this era, by their ends. None is struck out when its gap is committed, since a blackout could drop the gap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resumptions(Vec<Resumption>);

impl Resumptions {
    /// Whether no doubt has been accepted.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn all(&self) -> &[Resumption] {
        &self.0
    }

    /// These, and the `news`. A later plan for the same end finds fewer entries in doubt, so the higher count stands.
    pub(crate) fn with(&self, news: &[Resumption]) -> Resumptions {
        let mut all = [&self.0, news].concat();
        all.sort_by_key(|it| (it.end.term_index(), it.end.hash.0, std::cmp::Reverse(it.entries_in_doubt)));
        all.dedup_by_key(|it| it.end);
        all.drain(..all.len().saturating_sub(MOST_KEPT));
        Resumptions(all)
    }

    /// Whether the voters may go on from `end`, as far as the node that has saved these is concerned.
    pub(crate) fn allow_going_on(&self, end: EntryId, have_aged: bool) -> bool {
        self.0.iter().any(|it| it.end == end && (it.entries_in_doubt == 0 || have_aged))
    }

    /// For a leader of `term` whose gap is for so many `leaps`: the last entry that is beyond doubt, and how many revisions are in doubt.
    /// `None` unless this is the first gap since some resumption. No entry between two such takes a revision.
    pub(crate) fn owed_by_a_gap(&self, term: Term, leaps: u32) -> Option<(Index, u64)> {
        let owed = self.0.iter().filter(|it| (1..=leaps).contains(&term.leaps_since(it.end.leader_id.term)));
        owed.map(|it| (Index(it.end.index.0.saturating_sub(it.entries_in_doubt)), it.entries_in_doubt))
            .reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LeaderId;

    fn at(term: Term, index: u64, entries_in_doubt: u64) -> Resumption {
        let end = EntryId { leader_id: LeaderId { term, nonce: 1 }, index: Index(index), ..EntryId::GENESIS };
        Resumption { end, entries_in_doubt }
    }

    #[test]
    fn a_gap_owes_every_doubt_since_the_last_gap_and_no_other() {
        let (first, second, third) = (Term(1), Term(1).leap(), Term(1).leap().leap());
        let known = Resumptions::default().with(&[at(first, 10, 3)]);
        let known = known.with(&[at(second, 11, 1), at(first, 10, 0)]);
        assert_eq!(known.all(), [at(first, 10, 3), at(second, 11, 1)]);
        assert_eq!(known.owed_by_a_gap(third, 2), Some((Index(7), 3)));
        assert_eq!(known.owed_by_a_gap(third, 1), Some((Index(10), 1)));
        assert_eq!(known.owed_by_a_gap(third.leap(), 1), None);
    }

    #[test]
    fn only_the_newest_are_kept() {
        let many = Vec::from_iter((0..20).map(|index| at(Term(1), index, 1)));
        assert_eq!(Resumptions::default().with(&many).all(), &many[20 - MOST_KEPT..]);
    }
}
