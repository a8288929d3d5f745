//! R5, rows 6 and 7: who else must be heard before the verdict of the earlier rows is acted on.

use super::answers::{Answers, all, best_configuration, configurations, silent_learners};
use super::keepers;
use super::survey::{self, Asker, Verdict};
use crate::{Config, DirectoryId, Grounds, Member, Members};

/// All that the table says.
#[derive(Clone)]
pub struct Ruling {
    pub verdict: Verdict,
    /// Row 7: the verdict waits a while for these learners and keepers.
    pub latecomers: Members,
}

pub fn rule(config: &Config, asker: Asker, answers: &Answers) -> Ruling {
    let verdict = survey::decide(config, asker, answers);
    let row_6 = asker.has_moved.then(|| row_6_move(config.me, &verdict, answers)).flatten();
    row_7_latecomers(asker, row_6.unwrap_or(verdict), answers)
}

/// R12: a disk that has moved may be an image, whose original still runs. Its own records say nothing of what that will do, so
/// some other member of every majority must know of the move. Returns the rest of a majority, if none of them does.
///
/// A member knows only if the directory on which it has `heard` is the named one. Any other takes no news to that disk.
pub fn unaware_of_move(
    me: Member,
    verdict: &Verdict,
    heard: impl Fn(Member) -> Option<DirectoryId>,
    answers: &Answers,
) -> Option<Members> {
    let Verdict::Target { chain, .. } = verdict else { return None };
    let configurations = configurations(answers);
    let configuration = &configurations.at_end_of(chain)?.configuration;
    let knows = |member| heard(member).is_some_and(|directory| configuration.names(member, directory));
    configuration.voter_sets().into_iter().find_map(|voters| {
        let unaware = voters.filter(|voter| !knows(voter)).without(me);
        (!unaware.is_empty() && unaware.with(me).has_majority_of(voters)).then_some(unaware)
    })
}

/// If all the unaware have answered, the rest are too few to admit their directories. So that wait needs a person.
fn row_6_move(me: Member, verdict: &Verdict, answers: &Answers) -> Option<Verdict> {
    let answered_from = |member| answers[member].as_ref().map(|answer| answer.directory);
    let unaware = unaware_of_move(me, verdict, answered_from, answers)?;
    let silent = unaware.filter(|member| answers[member].is_none());
    Some(if silent.is_empty() { Verdict::Unmounted(unaware) } else { Verdict::Waiting(silent) })
}

/// A learner may have the only copy of a commit, if every voter's disk has gone back in time. But it was in no quorum,
/// and a dead one cannot be removed with no leader. So only strict recovery waits for it without end.
fn row_7_latecomers(asker: Asker, verdict: Verdict, answers: &Answers) -> Ruling {
    let is_lost = match verdict {
        Verdict::Target { grounds: Grounds::Everyone | Grounds::Denials(_), .. } => false,
        Verdict::Lost(_) => true,
        _ => return Ruling { verdict, latecomers: Members::default() },
    };
    // Row 3 has waited for the keepers that may have been in a quorum. The others can add only that every disk is an old image.
    let has_witness = all(answers).any(|answer| answer.serving.is_some());
    let configuration = best_configuration(answers);
    let keepers = keepers::missed(&configuration, answers).filter(|_| !has_witness || is_lost);
    let started = silent_learners(&configuration, false, answers).union(keepers);
    let latecomers = started.union(silent_learners(&configuration, !has_witness, answers));
    // A learner that may never have started is not waited for without end.
    let is_endless = asker.rules.is_strict() && !is_lost && !started.is_empty();
    Ruling { verdict: if is_endless { Verdict::Waiting(latecomers) } else { verdict }, latecomers }
}
