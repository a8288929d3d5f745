//! R5, row 4c: after a blackout, the voters go on only with proof that it has cost no commit.
//!
//! Disks that all drop the same writes look perfect, so no sign of a loss need be left. The burden is therefore the other way round.
//! A commit beyond the best chain is ruled out only if it would have needed one of these:
//!
//! - A voter that has kept its memory, or has recovered, or is so new that it has yet to promise anything.
//! - A voter that stopped cleanly within the chain, and promises nothing while that mark could come back (R6).
//! - A quorum that its own members' rosters deny (R3).
//! - Time to age, on disks that then could not drop it (R13).
//! - A backstop (R16).

use super::answers::{Answers, on_named_directories, who};
use super::drops::may_have_committed_at_once;
use super::keepers::backstop_proves;
use crate::answer::Answer;
use crate::quorum::Voters;
use crate::rules::Rules;
use crate::{Configuration, EntryId, Members};

/// The voters that may have committed something beyond `end` and all have dropped it, unless every voter waives the proof.
pub fn lacking(
    rules: Rules,
    configuration: &Configuration,
    end: EntryId,
    answers: &Answers,
) -> Option<Members> {
    let sets = configuration.voter_sets();
    let waiving = who(answers, |it| it.stance.waives_proof);
    if sets.iter().all(|&voters| waiving.contains_all(voters))
        || backstop_proves(configuration, end, answers)
        || is_newly_restored(end)
    {
        return None;
    }
    // A node acts at once after any other mark, so that may have come back.
    let is_cleared = |it: &Answer| {
        it.is_proven() || it.stance.is_unused || it.has_stopped_within(end) && it.records.mark.binds()
    };
    let named = on_named_directories(configuration, answers);
    let cleared = who(answers, is_cleared).filter(|member| named.contains(member));
    sets.into_iter().find_map(|all| {
        let (voters, rest) = (Voters::among(configuration, all), all.except(cleared));
        let may_have = may_have_committed_at_once(rules, configuration, &voters, rest, end, answers);
        (rules.may_demand_proof(&voters) && may_have).then_some(rest)
    })
}

/// A restored log begins with an entry that no leader wrote. No write is acknowledged until the revision gap after that has aged.
fn is_newly_restored(end: EntryId) -> bool {
    end != EntryId::GENESIS && end.leader_id == EntryId::GENESIS.leader_id
}
