//! R16: what a survey must allow for where a majority may have acted with keepers.
//!
//! Such a majority needed every keeper that its rosters name. So any one of those *vouches* that it did nothing beyond a target, by
//! answering in that very run with its end within the target. If none does, the only copies of a commit may have been on that
//! majority and its keepers.

use super::answers::{Answers, all, on_named_directories, who};
use crate::answer::Answer;
use crate::quorum::Voters;
use crate::rules::Rules;
use crate::{Configuration, EntryId, Members, Run, Runs};

/// Whether the keeper has answered in that `run`, which has acknowledged nothing beyond `end`.
pub fn vouches(run: Run, end: EntryId, answers: &Answers) -> bool {
    answer_of(run, answers).is_some_and(|answer| answer.written_at_least <= end.term_index())
}

fn answer_of(run: Run, answers: &Answers) -> Option<&Answer> {
    answers[run.keeper].as_ref().filter(|answer| answer.run == Some(run.id))
}

/// The keepers that have not answered, unless another has, in a run that has outlasted the voters' outage. That one knows as much.
pub fn missed(configuration: &Configuration, answers: &Answers) -> Members {
    let mut named = all(answers).flat_map(|it| it.records.rosters()).flat_map(|roster| roster.keepers.iter());
    let has_survivor = named.any(|run| answer_of(run, answers).is_some());
    let started = configuration.keepers().iter().filter(|info| info.rack.is_some()).map(|info| info.member());
    started.filter(|&keeper| !has_survivor && answers[keeper].is_none()).collect()
}

/// The majorities that may have committed something beyond a chain with keepers, and may all have dropped it.
pub struct KeptMajorities<'a> {
    configuration: &'a Configuration,
    end: EntryId,
    answers: &'a Answers,
    majorities: Vec<Members>,
    /// Strict recovery lets no records stand in for a disk. Once all have answered it has no more to go by than any other.
    awaits_all: bool,
}

impl<'a> KeptMajorities<'a> {
    /// For the chain that reaches `end`, where `configuration` is in force.
    pub fn beyond(
        rules: Rules,
        configuration: &'a Configuration,
        end: EntryId,
        answers: &'a Answers,
    ) -> Self {
        let none = KeptMajorities { configuration, end, answers, majorities: Vec::new(), awaits_all: false };
        if configuration.keepers().is_empty() || !rules.may_drop_what_was_kept() {
            return none;
        }
        let proven = none.those(Answer::is_proven);
        let among = |voters: Members| Voters::among(configuration, voters).majorities(voters.except(proven));
        let stopped = none.those(|it| it.has_stopped_within(end));
        let is_denied =
            |majority| none.on_record(majority, |runs| runs.iter().any(|it| vouches(it, end, answers)));
        let mut all = configuration.voter_sets().into_iter().flat_map(among).peekable();
        let awaits_all = rules.is_strict() && all.peek().is_some();
        KeptMajorities {
            majorities: all
                .filter(|&majority| !is_denied(majority) && !stopped.contains_all(majority))
                .collect(),
            awaits_all,
            ..none
        }
    }

    pub fn any(&self) -> Option<Members> {
        self.majorities.first().copied()
    }

    /// One to report even after a blackout, because not every voter lost power while it was at work with no need of keepers.
    pub fn shown(&self) -> Option<Members> {
        let voters = self.configuration.voters().union(self.configuration.other_voters());
        let any_voter =
            |test: &dyn Fn(&Answer) -> bool| self.those(test).iter().any(|it| voters.contains(it));
        if any_voter(&|it| it.is_proven() && !self.has_leapt(it)) {
            return self.any();
        }
        let has_sign =
            |it: &Answer| it.records.is_on_keepers() || it.records.has_stopped() || it.has_lost_metadata();
        let is_shown = any_voter(&|it| !it.is_proven() && has_sign(it));
        let stopped = self.those(|it| it.records.is_on_keepers() && it.has_stopped_within(self.end));
        self.majorities.iter().copied().find(|&majority| is_shown && majority.except(stopped) == majority)
    }

    /// Whether they are merely the last to recover from a blackout: another voter has leapt, and nothing has been written since.
    pub fn are_left_from_a_blackout(&self) -> bool {
        self.any().is_some() && !self.those(|it| self.has_leapt(it)).is_empty()
    }

    fn has_leapt(&self, answer: &Answer) -> bool {
        answer.term.has_leapt_since(self.end.leader_id.term)
    }

    /// Row 3: the silent keepers, until each majority has been heard on four disks. No outage of three machines takes all those.
    pub fn awaited(&self) -> Members {
        let is_heard = |&majority: &Members| {
            let heard = |runs: Runs| runs.keepers().filter(|keeper| self.answers[keeper].is_some());
            self.on_record(majority, |runs| majority.union(heard(runs)).outlast_any_three())
        };
        let are_heard = !self.awaits_all && self.majorities.iter().all(is_heard);
        self.configuration.keeper_set().filter(|keeper| !are_heard && self.answers[keeper].is_none())
    }

    /// Whether one of `majority` has records by which it can have acted only with keepers that pass `test`.
    fn on_record(&self, majority: Members, test: impl Fn(Runs) -> bool + Copy) -> bool {
        let showing = self.those(|it| it.records.confine_keepers(majority, self.end.term_index(), test));
        majority.iter().any(|voter| showing.contains(voter))
    }

    fn those(&self, test: impl Fn(&Answer) -> bool) -> Members {
        let named = on_named_directories(self.configuration, self.answers);
        who(self.answers, test).filter(|member| named.contains(member))
    }
}
