//! R5, row 4: after a blackout, the best chain is believed only if two disks may have kept all that they acknowledged.
//!
//! Nothing can show that the best disk has dropped anything. But if all the others provably have, then more disks drop syncs than
//! `--survive-power-loss-of` allows for, and to believe the last one would be a guess.

use super::answers::{Answers, all, configurations, who};
use super::keepers::has_outlived;
use crate::answer::Answer;
use crate::{AckBound, Chain, Configuration, EntryId, Members, PerMember};

/// Those who have dropped syncs, if they leave the end of `best` to the word of one disk.
pub fn leave_one_disk(configuration: &Configuration, best: &Chain, answers: &Answers) -> Option<Members> {
    let voters = configuration.voters();
    let dropped = caught_dropping(best, answers).filter(|member| voters.contains(member));
    let saved_commit = all(answers).map(|it| AckBound::of(it.commit)).max().unwrap_or_default();
    let commit = acknowledged(best, answers).values().copied().fold(saved_commit, AckBound::max);
    // A voter that had been gone for W, or that kept its power and lacks a commit, was not there to see the end.
    let aged = all(answers).flat_map(|it| &it.aged_logs.0).map(|log| log.aged).max().unwrap_or_default();
    let left_out = who(answers, |it| it.acked_at_most < if it.is_proven() { commit } else { aged });
    let keeps_commit =
        |it: &Answer| it.run.is_some() && it.intact().any(|range| AckBound::of(range.last) >= commit);
    let is_vouched = all(answers).any(|it| keeps_commit(it) && has_outlived(it, answers));
    let others = voters.except(dropped.union(left_out)).union(who(answers, keeps_commit));
    (dropped.len() >= 2 && others.len() <= 1 && !is_vouched).then_some(dropped)
}

/// Those whose logs end before a commit that the stamps in `best` say they acknowledged.
pub fn caught_dropping(best: &Chain, answers: &Answers) -> Members {
    let acked = acknowledged(best, answers);
    let lacks_it = |member| answers[member].as_ref().is_some_and(|it| it.acked_at_most < acked[member]);
    who(answers, |_| true).filter(lacks_it)
}

/// What the stamps in `best` say that each member acknowledged, on the directory from which it answers.
fn acknowledged(best: &Chain, answers: &Answers) -> PerMember<AckBound> {
    let (configurations, mut acked) = (configurations(answers), PerMember::<AckBound>::default());
    let voter_at = |place, entry: EntryId| {
        let logged = configurations.at_end_of(&best.contains(entry).then(|| best.up_to(entry))?)?;
        let voter = logged.configuration.voters().iter().nth(place)?;
        // The stamp of an entry that changes the voters goes by the old ones.
        let is_sure = logged.at.end < entry.end;
        (is_sure && logged.configuration.names(voter, answers[voter].as_ref()?.directory)).then_some(voter)
    };
    for (place, stamp) in all(answers).flat_map(|it| it.stamps.0.into_iter().enumerate()) {
        if let Some((bound, entry)) = stamp
            && let Some(voter) = voter_at(place, entry)
        {
            acked[voter] = acked[voter].max(bound);
        }
    }
    acked
}
