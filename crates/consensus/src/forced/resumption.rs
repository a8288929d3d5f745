//! R10: a person accepts a mere doubt, and the cluster goes on in the same era.
//!
//! If every disk has been heard, and none knows of an entry that cannot be kept, there is nothing to cut and nobody to fence out. The
//! voters are only told to pass over rows 4b and 4c of their surveys, for this one end of the log. The term then leaps, as it does
//! under `--after-blackout resume`, so clients see a gap in the revisions and keep the history.

use super::MemberReport;
use crate::{EntryId, ForcedRecovery, Index, Introduction, Loss, Resumption};

impl Resumption {
    /// What can be done instead of `forced`, if that keeps all that anyone knows of. `None` unless mere doubts are all that stops
    /// those who are `present`, and some voter demands proof.
    pub(super) fn instead_of(
        forced: &ForcedRecovery,
        known_commit: EntryId,
        present: &[(Introduction, Option<MemberReport>)],
    ) -> Option<Resumption> {
        let (chain, voters, end) = (&forced.chain, forced.configuration.voters(), forced.chain.end());
        let reports: Vec<_> = present.iter().map(|(_, report)| report.as_ref()).collect::<Option<_>>()?;
        let losses = Vec::from_iter(reports.iter().filter_map(|report| report.doubts.loss));
        let is_doubt = |loss: &Loss| loss.cause.is_a_mere_doubt() && loss.first == Index(end.index.0 + 1);
        let applies = reports.iter().any(|report| report.doubts.demands_proof)
            && !losses.is_empty()
            && losses.iter().all(is_doubt);

        let held_to = |report: &MemberReport| {
            let held = report.answer.holdings.ranges().filter_map(|range| chain.overlap(range));
            held.map(|range| range.last.index).max()
        };
        let of_voters = present.iter().filter(|(own, _)| voters.contains(own.member()));
        let mut ends = Vec::from_iter(of_voters.filter_map(|(_, report)| held_to(report.as_ref()?)));
        ends.sort_by_key(|&index| std::cmp::Reverse(index));
        let sure = ends.get(voters.majority() - 1).copied().unwrap_or_default().max(known_commit.index);
        applies.then_some(Resumption { end, entries_in_doubt: end.index.0.saturating_sub(sure.0) })
    }
}
