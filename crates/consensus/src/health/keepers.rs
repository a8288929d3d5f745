//! R16: what a survey must allow for where a majority may have acted with keepers.
//!
//! Such a majority needed every keeper that its rosters name. So any one of those *vouches* that it did nothing beyond a target, by
//! answering in that very run, or after its clean stop, with its end within the target. If none does, and their gates
//! were not shut, the only copies of a commit may have been on that majority and its keepers.

use super::answers::{Answers, all, on_named_directories, who};
use crate::answer::Answer;
use crate::quorum::Voters;
use crate::rules::Rules;
use crate::{Configuration, Duty, EntryId, KeeperInfo, Member, Members, Run, Runs, TermIndex};

/// Whether one of these `runs` is answered for, and has acknowledged nothing beyond `end`.
pub fn has_voucher(runs: Runs, end: EntryId, answers: &Answers) -> bool {
    runs.iter()
        .filter_map(|run| answer_of(run, answers).or(answer_after_a_stop(run, answers)))
        .any(|answer| answer.written_at_least <= end.term_index())
}

fn answer_after_a_stop(run: Run, answers: &Answers) -> Option<&Answer> {
    answers[run.keeper].as_ref().filter(|answer| answer.past_runs.stopped.contains(&run.id))
}

fn answer_of(run: Run, answers: &Answers) -> Option<&Answer> {
    answers[run.keeper].as_ref().filter(|answer| answer.run == Some(run.id))
}

/// Whether this is a keeper's answer, in a run that some voter's roster names.
pub fn has_outlived(keeper: &Answer, answers: &Answers) -> bool {
    let mut named = all(answers).flat_map(|it| it.records.rosters()).flat_map(|roster| roster.keepers.iter());
    named.any(|run| keeper.run == Some(run.id))
}

/// The keepers that have not answered, unless another has, in a run that has outlasted the voters' outage. That one knows as much,
/// if a majority still name it.
pub fn missed(configuration: &Configuration, answers: &Answers) -> Members {
    let names_a_survivor = |answer: &&Answer| {
        let mut named = answer.records.rosters().iter().flat_map(|roster| roster.keepers.iter());
        named.any(|run| answer_of(run, answers).is_some())
    };
    let has_survivor = all(answers).filter(names_a_survivor).count() >= configuration.voters().majority();
    let started = configuration.keepers().iter().filter(|info| info.rack.is_some()).map(|info| info.member());
    started.filter(|&keeper| !has_survivor && answers[keeper].is_none()).collect()
}

/// Whether the backstops show that nothing beyond `end` was committed, whatever the voters have dropped.
///
/// The last is given up only once that has aged, so one that `configuration` has settled would have any later commit. Or else the other
/// keeper on duty has it, and so each must deny it, from the directory on record. One that has lost its end is not that directory.
pub fn backstop_proves(configuration: &Configuration, end: EntryId, answers: &Answers) -> bool {
    let denies = |info: &KeeperInfo| {
        answers[info.member()].as_ref().is_some_and(|it| {
            let is_whole =
                info.directory.is_some() && is_heard(info, answers) && !is_old(info.member(), answers);
            is_whole && !it.past_runs.moving.is_empty() && it.written_at_least <= end.term_index()
        })
    };
    let mut on_duty =
        configuration.keepers_on_duty().iter().filter_map(|keeper| configuration.keeper(keeper));
    !configuration.keepers_with(Duty::Backstop).is_empty() && on_duty.all(denies)
}

/// Whether a keeper has answered from its own directory, which is neither blank nor partly unread. See [`crate::Tail::commit`].
fn is_heard(info: &KeeperInfo, answers: &Answers) -> bool {
    let Some(answer) = answers[info.member()].as_ref() else { return false };
    // With no directory on record, another is known only by being old, and by lacking a run that the voters know of.
    let is_another = || {
        let mut gates = all(answers).filter_map(|it| it.aged_logs.gate_of(info.member()));
        gates.any(|(run, end)| answer.past_runs.moved_to(run).is_none() && answer.written_at_least < end)
    };
    let is_unnamed = matches!(info.duty, Duty::Changing | Duty::Backstop) && info.directory.is_none();
    answer.commit != EntryId::GENESIS
        && !info.expects_other_than(answer.directory)
        && !(is_unnamed && is_another())
}

/// Whether a keeper's disk ends before where a voter knows that it saved its gate. It is an old image, or has dropped syncs.
fn is_old(keeper: Member, answers: &Answers) -> bool {
    // A deposed leader may have raised its end since, but not the record of an earlier run.
    let shown =
        |run| answers[keeper].as_ref().map(|it| it.past_runs.moved_to(run).unwrap_or(it.written_at_least));
    all(answers).filter_map(|it| it.aged_logs.gate_of(keeper)).any(|(run, end)| shown(run) < Some(end))
}

/// What is owed to a majority that may have committed something with keepers. The later outweighs the earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    /// A machine that the commit needed cannot have forgotten it, and denies it.
    Cleared,
    /// Nobody is left who could deny it.
    Reported,
    /// A keeper that it needed has not answered.
    Awaited,
}

/// The majorities that have no proven voter, and so may all have dropped what they did beyond a chain.
pub struct KeptMajorities<'a> {
    configuration: &'a Configuration,
    end: EntryId,
    answers: &'a Answers,
    majorities: Vec<Members>,
    /// Strict recovery lets no records stand in for a disk. Nor does it believe a gate.
    is_strict: bool,
}

impl<'a> KeptMajorities<'a> {
    /// For the chain that reaches `end`, where `configuration` is in force.
    pub fn beyond(
        rules: Rules,
        configuration: &'a Configuration,
        end: EntryId,
        answers: &'a Answers,
    ) -> Self {
        let (majorities, is_strict) = (Vec::new(), rules.is_strict());
        let none = KeptMajorities { configuration, end, answers, majorities, is_strict };
        if configuration.keepers().is_empty() || !rules.may_drop_what_was_kept() {
            return none;
        }
        let proven = none.those(Answer::is_proven);
        let among = |voters: Members| Voters::among(configuration, voters).majorities(voters.except(proven));
        KeptMajorities {
            majorities: configuration.voter_sets().into_iter().flat_map(among).collect(),
            ..none
        }
    }

    /// Row 3: the silent keepers, while any majority is awaited.
    pub fn awaited(&self) -> Members {
        self.first_that_is(Standing::Awaited).map(|_| self.silent()).unwrap_or_default()
    }

    /// Row 4b: a majority that is not cleared.
    pub fn uncleared(&self) -> Option<Members> {
        self.first_that_is(Standing::Reported)
    }

    /// Whether a disk that is declared power-safe may be all that clears a majority. If the declaration is false, a commit may be gone
    /// without a trace, as after a blackout.
    pub fn may_rest_on_a_declaration(&self) -> bool {
        let is_denied = |&majority: &Members| {
            self.has_stopped(majority)
                || self.on_record(majority, |runs| has_voucher(runs, self.end, self.answers))
        };
        all(self.answers).any(|it| !it.past_runs.moving.is_empty())
            && !self.is_denied_for_all_runs()
            && !self.majorities.iter().all(is_denied)
    }

    /// Row 4a: the keepers whose disks have not been heard, if one of them may have been sent entries. Even a commit that needed no keeper
    /// may have its last copy there.
    pub fn may_hold_more(&self) -> Members {
        let unheard = self.unheard();
        let needs_none =
            |&majority: &Members| self.has_stopped(majority) || self.did_without(majority, unheard);
        unheard.filter(|_| !self.majorities.iter().all(needs_none))
    }

    /// Row 4a: the backstops whose disks have not been heard. No record or mark excuses one, since dropped syncs can bring those back.
    pub fn unheard_backstops(&self) -> Members {
        self.unheard().filter(|keeper| self.configuration.keepers_on_duty().contains(keeper))
    }

    pub fn silent(&self) -> Members {
        self.configuration.keeper_set().filter(|keeper| self.answers[keeper].is_none())
    }

    fn first_that_is(&self, at_least: Standing) -> Option<Members> {
        self.majorities.iter().copied().find(|&majority| self.standing_of(majority) >= at_least)
    }

    /// The whole rule. It makes no exception for a blackout, since the disks that drop a commit also drop every sign that keepers were in use.
    fn standing_of(&self, majority: Members) -> Standing {
        let has_voucher = |runs| has_voucher(runs, self.end, self.answers);
        let is_vouched_for = self.on_record(majority, has_voucher);
        let is_shut_out = |runs| {
            has_voucher(runs)
                || !self.has_an_old_keeper() && (self.were_shut(runs, majority) || self.has_moved(runs))
        };
        match () {
            () if self.is_strict && !self.silent().is_empty() => Standing::Awaited,
            () if is_vouched_for || self.has_stopped(majority) => Standing::Cleared,
            () if !self.did_without(majority, self.silent()) => Standing::Awaited,
            () if self.is_denied_by_one_mark(majority) => Standing::Cleared,
            () if self.on_record(majority, is_shut_out) || self.is_denied_for_all_runs() => Standing::Cleared,
            () => Standing::Reported,
        }
    }

    /// Whether the gates of these `runs` show that `majority` committed nothing with them beyond the end. They may have forgotten an
    /// election, so this is of no use to row 2.
    ///
    /// One gate would do, but its disk may be an old image. So no other disk may show that the gates were opened, unless it has shut since.
    fn were_shut(&self, runs: Runs, majority: Members) -> bool {
        let end = self.end.term_index();
        let shut_at = |run: Run| {
            self.answers[run.keeper]
                .as_ref()
                .filter(|it| it.written_at_least <= end)?
                .past_runs
                .shut_at(run.id)
        };
        let on_keepers = self.those(|it| it.records.is_on_keepers());
        let all_agree =
            majority.except(on_keepers) == majority && runs.iter().all(|run| shut_at(run).is_some());
        let is_recent =
            |at: TermIndex| at.term == end.term && all(self.answers).all(|it| it.commit.term_index() <= at);
        !self.is_strict && (all_agree || runs.iter().filter_map(shut_at).any(is_recent))
    }

    /// Whether the gate of one of these `runs` moves, and its disk shows nothing beyond the end.
    fn has_moved(&self, runs: Runs) -> bool {
        let denies = |run: Run| {
            let answer = self.answers[run.keeper].as_ref();
            answer.is_some_and(|it| {
                it.past_runs.moved_to(run.id).is_some() && it.written_at_least <= self.end.term_index()
            })
        };
        !self.is_strict && runs.iter().any(denies)
    }

    /// If one disk is old, the other may be no better, so no gate is then believed.
    fn has_an_old_keeper(&self) -> bool {
        self.configuration
            .keeper_set()
            .except(self.unheard())
            .iter()
            .any(|keeper| is_old(keeper, self.answers))
    }

    /// This needs no records. It needs every keeper, since the majority may have struck any off.
    fn is_denied_for_all_runs(&self) -> bool {
        who(self.answers, |it| it.covers_all_runs && it.written_at_least <= self.end.term_index())
            .contains_all(self.configuration.keeper_set())
    }

    fn has_stopped(&self, majority: Members) -> bool {
        self.those(|it| it.has_stopped_within(self.end)).contains_all(majority)
    }

    /// A voter that stops on keepers acts with none while that mark could come back. But one disk may be an old image. So its word is
    /// taken only once the keepers' disks have been heard, and only if no voter has kept its power.
    fn is_denied_by_one_mark(&self, majority: Members) -> bool {
        let voters = self.configuration.voters().union(self.configuration.other_voters());
        // One that has leapt has merely recovered first.
        let survivors = self.those(|it| it.is_proven() && !it.term.has_leapt_since(self.end.leader_id.term));
        let stopped = self.those(|it| it.records.is_on_keepers() && it.has_stopped_within(self.end));
        majority.except(stopped) != majority
            && voters.except(survivors) == voters
            && self.did_without(majority, self.unheard())
    }

    fn unheard(&self) -> Members {
        let keepers = self.configuration.keepers().iter();
        keepers.filter(|info| !is_heard(info, self.answers)).map(KeeperInfo::member).collect()
    }

    /// Whether `majority` is known to have used none of these `keepers`. Void records may have named any.
    fn did_without(&self, majority: Members, keepers: Members) -> bool {
        keepers.is_empty()
            || self.on_record(majority, |runs| runs.iter().all(|run| !keepers.contains(run.keeper)))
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
