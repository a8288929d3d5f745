//! R5: what a node that needs a person must not forget, whatever becomes of the disks that showed it.
//!
//! It saves one position, and takes no target short of that. So a refusal can be disproved, but does not end because its evidence,
//! or the last copy of a commit, is destroyed.

use super::answers::{Answers, all, best_chain, configurations, highest_trim};
use super::drops::caught_dropping;
use super::survey::is_blackout;
use crate::answer::Answer;
use crate::rules::Rules;
use crate::{EntryId, Loss, LossCause, TermIndex};

/// The entry that any later target must reach, where everyone has answered, and there is this `loss` or a disk is missing.
pub fn entry(loss: Option<Loss>, rules: Rules, answers: &Answers) -> TermIndex {
    let best = best_chain(highest_trim(answers), answers);
    let (end, configurations) = (best.end(), configurations(answers));
    let is_dropped = |it: Loss| {
        matches!(it.cause, LossCause::Dropped(_) | LossCause::KnownToDrop(_) | LossCause::Unproven(_))
    };
    let has_dropped_commits = || {
        let logged = configurations.at_end_of(&best);
        !caught_dropping(&best, answers).is_empty()
            && logged.is_some_and(|it| is_blackout(rules, &it.configuration, end, answers))
    };
    // Disks that drop syncs also drop the news of a commit, so any entry that is left may be one.
    let held = (loss.is_some_and(is_dropped) || has_dropped_commits()).then_some(end.term_index());
    let commits = all(answers).map(|it| it.commit.term_index());
    commits
        .chain(held)
        .chain(loss.and_then(|loss| shown_beyond(end, loss, answers)))
        .max()
        .unwrap_or_default()
}

/// The entry beyond the best chain that `loss` has evidence of. `None` for a mere doubt.
fn shown_beyond(end: EntryId, loss: Loss, answers: &Answers) -> Option<TermIndex> {
    let is_shown =
        matches!((loss.cause, loss.certain), (LossCause::Written(_), _) | (LossCause::MayBeAcked(_), true));
    let end = end.term_index();
    let named = all(answers).flat_map(|it| [it.written_at_least, it.commit.term_index(), it.remembered]);
    // Of the entries past a gap, the highest may be of a write that was torn.
    let held = all(answers).flat_map(Answer::intact).map(|range| range.last.term_index());
    let shown = named.filter(|&it| it > end).max().or(held.filter(|&it| it > end).min());
    // The report names the whole gap, and must not end while any of that is missing.
    let before_held = all(answers).flat_map(Answer::intact).map(|range| range.after.term_index());
    let last = before_held.filter(|it| Some(it.index) == loss.last).max();
    shown.filter(|_| is_shown).map(|shown| shown.max(last.unwrap_or_default()))
}
