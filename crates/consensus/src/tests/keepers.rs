//! R16: which majorities count with keepers, and what a survey makes of that. The keepers are n6 and n7, and the asker is n1.

use super::forced::{plan, report};
use super::quorums::every_subset;
use super::rosters::{Node, of};
use super::survey::{answers, asker, by_everyone, by_witnesses, lost, serving, whole};
use super::{chain, config, e, founded, holdings, logged, members, n, node};
use crate::answer::Answer;
use crate::context::Context;
use crate::health::survey::{Verdict, decide};
use crate::keeping::Tail;
use crate::quorum::Voters;
use crate::records::{Conditions, Mark, Rosters};
use crate::{
    Config, Configuration, Configurations, EntryRange, Grounds, HardState, Introduction, Log, LossCause,
    Members, Records, Rng, Roster, Run, RunId, Runs, Time, Unchained, Version,
};

const FIRST: RunId = RunId(1);
const SECOND: RunId = RunId(2);

fn naming(runs: &[(usize, RunId)]) -> Roster {
    let keepers = Runs::of(runs.iter().map(|&(keeper, id)| Run { keeper: n(keeper), id }));
    Roster { keepers, ..Roster::default() }
}

fn both() -> Roster {
    naming(&[(6, FIRST), (7, FIRST)])
}

/// One letter for the rack of each voter, or a space for none, and one for that of each keeper.
fn placed(voters: &str, keepers: &str) -> Configuration {
    let labelled = |number| Introduction { rack: Some("?".into()), ..node(number) };
    let founded = Configuration::founding(&Vec::from_iter((1..=voters.len()).map(labelled))).unwrap();
    let mut all = founded.at_least_at(Version::THIRD);
    for (number, rack) in (6..).zip(keepers.chars()) {
        all = all.with_keeper(node(number).name, node(number).address).unwrap();
        all = all.with_keeper_edit(n(number), |info| info.rack = Some(rack.into())).unwrap();
    }
    for (number, rack) in (1..).zip(voters.chars()) {
        all = all.with_edit(n(number), |info| info.rack = (rack != ' ').then(|| rack.into())).unwrap();
    }
    all
}

fn counts(configuration: &Configuration, roster: Roster, replied: Members) -> bool {
    let (voters, conditions) = (Voters::of(configuration), Conditions { roster, ..Conditions::default() });
    let has_replied = |run: Run| run.id == FIRST && replied.contains(run.keeper);
    voters.kept_quorum(replied.except(members(&[6, 7])), |_| conditions, has_replied).is_some()
}

#[test]
fn a_majority_needs_every_keeper_that_it_names_in_that_very_run() {
    let counts = |roster, replied| counts(&placed("aaabc", "bc"), roster, members(replied));
    assert!(counts(both(), &[1, 2, 3, 6, 7]) && counts(naming(&[(7, FIRST)]), &[1, 2, 3, 7]));
    assert!(!counts(both(), &[1, 2, 3, 6]) && !counts(both(), &[1, 2, 6, 7]));
    assert!(!counts(naming(&[(6, FIRST), (7, SECOND)]), &[1, 2, 3, 6, 7]));
    assert!(!counts(Roster::default(), &[1, 2, 3, 6, 7]));
    assert!(!counts(Roster { away: members(&[3]), ..both() }, &[1, 2, 3, 6, 7]));
}

#[test]
fn two_of_three_voters_need_two_keepers() {
    let counts = |roster| counts(&placed("abc", "ab"), roster, members(&[1, 2, 6, 7]));
    assert!(counts(both()) && !counts(naming(&[(6, FIRST)])));
}

#[test]
fn no_keeper_counts_whose_rack_may_hold_a_majority() {
    let counts = |voters| counts(&placed(voters, "ac"), both(), members(&[1, 2, 3, 6, 7]));
    assert_eq!(["aabbc", "a bbb", "aaabc", "aa bb", "aaaaa"].map(counts), [true, true, false, false, false]);
}

#[test]
fn keepers_do_not_make_up_for_marks() {
    let counts = |marked: &[usize]| {
        let conditions = |voter| Conditions {
            roster: both(),
            may_show_mark: members(marked).contains(voter),
            ..Default::default()
        };
        Voters::of(&placed("aaabc", "bc")).kept_quorum(members(&[1, 2, 3]), conditions, |_| true).is_some()
    };
    assert!(counts(&[1]) && !counts(&[1, 2]));
}

#[test]
fn two_of_three_count_with_keepers_just_if_their_marks_could_not_deny_that() {
    let counts = |marked: &[usize]| {
        let conditions = |voter| Conditions {
            roster: both(),
            may_show_mark: members(marked).contains(voter),
            ..Default::default()
        };
        Voters::of(&placed("abc", "bc")).kept_quorum(members(&[1, 2]), conditions, |_| true).is_some()
    };
    assert!(counts(&[1]) && !counts(&[1, 2]));
    let survey = Survey { records: Records { mark: Mark::Stopped, ..of(both()) }, ..Survey::of("abc") };
    assert_eq!(survey.verdict([2; 3].map(whole), [None, None]), by_everyone(chain(2)));
}

#[test]
fn a_run_counts_once_its_roster_has_aged_and_is_needed_until_the_next_has() {
    let mut node = Node::boot(of(Roster::default()), 0);
    assert_eq!([5, 6, 7].map(|now| node.follow(both(), now)), [naming(&[]), naming(&[]), both()]);
    let one = naming(&[(6, FIRST)]);
    assert_eq!([8, 9, 10].map(|now| node.follow(one, now)), [both(), both(), one]);
    let restarted = naming(&[(6, SECOND)]);
    assert_eq!([11, 12, 13].map(|now| node.follow(restarted, now)), [naming(&[]), naming(&[]), restarted]);
}

/// A keeper that knows of a commit of entry 1, and holds those after it, up to `end`.
fn tail(run: RunId, end: u64) -> Option<Tail> {
    let entries = Unchained::try_from(Vec::from_iter(EntryRange::between(e(1), e(end)))).unwrap();
    Some(Tail {
        run,
        past: Default::default(),
        covers_all_runs: false,
        directory: None,
        end: e(end),
        commit: e(1),
        entries,
        configurations: Configurations::default(),
    })
}

struct Survey {
    config: Config,
    configuration: Configuration,
    /// Every voter's.
    records: Records,
}

impl Survey {
    fn of(voters: &str) -> Survey {
        Survey { config: config(), configuration: placed(voters, "bc"), records: of(both()) }
    }

    fn with(records: Records) -> Survey {
        Survey { records, ..Survey::of("aaabc") }
    }

    fn verdict(&self, voters: impl IntoIterator<Item = Answer>, tails: [Option<Tail>; 2]) -> Verdict {
        let mut answers = answers(voters.into_iter().map(|answer| Answer {
            records: self.records.clone(),
            configurations: Configurations::starting_with(logged(0, self.configuration.clone())),
            ..answer
        }));
        (6..).zip(tails).for_each(|(keeper, tail)| answers[n(keeper)] = tail.map(Answer::from));
        decide(&self.config, asker(&self.config, &[1]), &answers)
    }
}

fn one_returns() -> [Answer; 3] {
    [whole(1), serving(2), serving(2)]
}

fn three_return() -> [Answer; 5] {
    [whole(1), serving(2), serving(2), whole(1), whole(1)]
}

fn waiting(silent: &[usize]) -> Verdict {
    Verdict::Waiting(members(silent))
}

fn perhaps_lost(majority: &[usize]) -> Verdict {
    lost(3, None, false, LossCause::Kept(members(majority)))
}

#[test]
fn either_keeper_vouches_but_only_in_the_run_that_is_named() {
    let verdict = |tails| Survey::of("aaabc").verdict(one_returns(), tails);
    assert_eq!(verdict([tail(FIRST, 2), None]), by_witnesses(2, &[2, 3]));
    assert_eq!(verdict([tail(SECOND, 1), tail(FIRST, 1)]), by_witnesses(2, &[2, 3]));
    assert_eq!(verdict([tail(SECOND, 1), tail(SECOND, 1)]), waiting(&[4, 5]));
    assert_eq!(verdict([None, None]), waiting(&[4, 5]));
}

#[test]
fn every_roster_needs_a_voucher_unless_it_names_no_keeper_or_has_one_of_the_three_away() {
    let verdict = |list: &[Roster]| {
        let records = Records { rosters: Rosters::of(list.iter().copied()), ..of(both()) };
        Survey::with(records).verdict(one_returns(), [tail(SECOND, 1), None])
    };
    let (restarted, away) = (naming(&[(6, SECOND)]), Roster { away: members(&[5]), ..both() });
    assert_eq!(verdict(&[both(), restarted]), waiting(&[4, 5]));
    assert_eq!(verdict(&[away, Roster::default(), restarted]), by_witnesses(2, &[2, 3]));
}

#[test]
fn what_only_a_keeper_holds_is_part_of_the_target() {
    let grounds = Grounds::Denials(members(&[1, 2, 3]));
    let verdict = Survey::of("aaabc").verdict(one_returns(), [None, tail(FIRST, 4)]);
    assert_eq!(verdict, Verdict::Target { chain: chain(4), grounds });
}

#[test]
fn logs_do_not_deny_what_was_kept_but_marks_do() {
    let four = || three_return().into_iter().take(4);
    assert_eq!(Survey::of("aaabc").verdict(four(), [None, None]), waiting(&[5]));
    let verdict = Survey::with(Records { mark: Mark::Stopped, ..of(both()) }).verdict(four(), [None, None]);
    assert_eq!(
        verdict,
        Verdict::Target { chain: chain(2), grounds: Grounds::Denials(members(&[1, 2, 3, 4])) }
    );
}

#[test]
fn after_a_blackout_every_majority_is_cleared_or_awaited_or_reported() {
    let blank = || tail(SECOND, 1).map(|tail| Tail { end: e(0), commit: e(0), ..tail });
    for voters in ["abc", "aaabc"] {
        let blackout = |tails| Survey::of(voters).verdict(voters.chars().map(|_| whole(2)), tails);
        assert_eq!(blackout([None, None]), waiting(&[6, 7]));
        assert_eq!(blackout([tail(SECOND, 3), None]), waiting(&[7]));
        assert_eq!(blackout([tail(SECOND, 1), blank()]), Verdict::Unmounted(members(&[7])));
        let verdict = blackout([tail(SECOND, 1), tail(SECOND, 1)]);
        assert!(matches!(verdict, Verdict::Lost(loss) if matches!(loss.cause, LossCause::Kept(_))));
        // One vouches. The other may still have the last copy of a commit that needed neither.
        assert_eq!(blackout([tail(FIRST, 1), None]), waiting(&[7]));
        assert_eq!(blackout([tail(FIRST, 1), blank()]), Verdict::Unmounted(members(&[7])));
        assert_eq!(blackout([tail(FIRST, 1), tail(SECOND, 3)]), by_everyone(chain(3)));
    }
}

#[test]
fn a_majority_that_lost_power_with_its_keepers_may_have_dropped_a_commit() {
    let (survey, restarted) = (Survey::of("aaabc"), || [tail(SECOND, 1), tail(SECOND, 1)]);
    assert_eq!(survey.verdict(three_return(), restarted()), perhaps_lost(&[1, 4, 5]));
    assert_eq!(
        Survey::of("abc").verdict([whole(2), whole(2), serving(2)], restarted()),
        perhaps_lost(&[1, 2])
    );

    let mut one_crashed = three_return();
    one_crashed[4].searched_to = Answer::PROVEN;
    assert_eq!(survey.verdict(one_crashed, restarted()), by_everyone(chain(2)));
    let honest_disks = Survey { config: Config { fsync_window: Time::ZERO, ..config() }, ..survey };
    assert_eq!(honest_disks.verdict(three_return(), restarted()), by_everyone(chain(2)));
}

#[test]
fn strict_recovery_waits_for_every_keeper_and_then_needs_only_one_that_survived() {
    let survey = Survey::with(Records { is_on_keepers: true, ..of(both()) });
    let survey = Survey { config: Config { strict_recovery: true, ..config() }, ..survey };
    assert_eq!(survey.verdict(one_returns(), [tail(FIRST, 2), tail(FIRST, 2)]), waiting(&[4, 5]));
    assert_eq!(survey.verdict(three_return(), [tail(FIRST, 2), None]), waiting(&[7]));
    assert_eq!(survey.verdict(three_return(), [tail(FIRST, 2), tail(SECOND, 1)]), by_everyone(chain(2)));
    assert_eq!(survey.verdict(three_return(), [tail(SECOND, 2), tail(SECOND, 1)]), perhaps_lost(&[1, 4, 5]));
}

#[test]
fn one_stop_on_keepers_is_believed_once_they_are_heard_and_no_voter_kept_its_power() {
    let stopped = Records { mark: Mark::Stopped, is_on_keepers: true, ..of(both()) };
    let survey = Survey { records: stopped, ..Survey::of("abc") };
    let verdict = |third, second_tail| {
        let unbounded = Answer { acked_at_most: crate::AckBound::OPEN_ENDED, ..whole(2) };
        survey.verdict([whole(2), unbounded, third], [tail(SECOND, 1), second_tail])
    };
    let leapt = || Answer { term: e(2).leader_id.term.leap(), ..serving(2) };
    let blank = tail(SECOND, 1).map(|tail| Tail { commit: e(0), ..tail });
    assert_eq!(verdict(leapt(), tail(SECOND, 1)), by_everyone(chain(2)));
    assert_eq!(verdict(leapt(), None), waiting(&[7]));
    assert_eq!(verdict(leapt(), blank), Verdict::Unmounted(members(&[7])));
    assert_eq!(verdict(serving(2), tail(SECOND, 1)), perhaps_lost(&[1, 2]));
}

#[test]
fn a_blackout_is_reported_if_a_disk_shows_that_it_ran_on_keepers_and_none_survived() {
    let survey =
        Survey::with(Records { is_on_keepers: true, ..of(Roster { away: members(&[4, 5]), ..both() }) });
    let verdict = |run| survey.verdict([2; 5].map(whole), [tail(run, 2), tail(SECOND, 2)]);
    assert_eq!([SECOND, FIRST].map(verdict), [perhaps_lost(&[1, 2, 3]), by_everyone(chain(2))]);
}

/// A keeper in its second run. Its disk says that the gate of the first shut at that entry, or with 0 that it was never open.
fn shut(at: u64) -> Option<Tail> {
    let past = crate::PastRuns { shut: vec![(FIRST, e(at).term_index())], ..Default::default() };
    tail(SECOND, at.max(1)).map(|tail| Tail { past, ..tail })
}

#[test]
fn shut_gates_clear_a_majority_only_once_everyone_has_answered() {
    let survey = Survey::of("aaabc");
    assert_eq!(survey.verdict([2; 5].map(whole), [shut(0), shut(0)]), by_everyone(chain(2)));
    assert_eq!(survey.verdict(three_return(), [shut(0), shut(0)]), by_everyone(chain(2)));
    assert_eq!(survey.verdict(three_return(), [shut(2), None]), waiting(&[7]));
    assert_eq!(survey.verdict(one_returns(), [shut(2), shut(2)]), waiting(&[4, 5]));
    let strict = Survey { config: Config { strict_recovery: true, ..config() }, ..survey };
    assert_eq!(strict.verdict(three_return(), [shut(2), shut(2)]), perhaps_lost(&[1, 4, 5]));
}

#[test]
fn where_a_disk_shows_that_the_gates_opened_one_must_have_shut_since() {
    let voters = || three_return().map(|answer| Answer { commit: e(2), ..answer });
    let on_keepers = Survey::with(Records { is_on_keepers: true, ..of(both()) });
    for (survey, other) in [(Survey::of("aaabc"), tail(SECOND, 1)), (on_keepers, shut(0))] {
        assert_eq!(
            [0, 1, 2].map(|at| survey.verdict(voters(), [shut(at), other.clone()])),
            [perhaps_lost(&[1, 4, 5]), perhaps_lost(&[1, 4, 5]), by_everyone(chain(2))]
        );
    }
}

#[test]
fn void_records_are_cleared_only_if_every_keeper_speaks_for_all_its_runs() {
    let survey = Survey::with(Records { is_void: true, ..of(both()) });
    let covering = || tail(FIRST, 2).map(|tail| Tail { covers_all_runs: true, ..tail });
    assert_eq!(
        [covering(), tail(FIRST, 2), shut(2), None]
            .map(|other| survey.verdict(three_return(), [covering(), other])),
        [by_everyone(chain(2)), perhaps_lost(&[1, 4, 5]), perhaps_lost(&[1, 4, 5]), waiting(&[7])]
    );
}

#[test]
fn a_keeper_shows_up_old_images_of_all_five() {
    let keeper = tail(SECOND, 1).map(|tail| Tail { end: e(9), commit: e(9), ..tail });
    for mark in [Mark::None, Mark::Stopped] {
        let survey = Survey::with(Records { mark, ..of(both()) });
        let verdict = |other| survey.verdict([2; 5].map(whole), [keeper.clone(), other]);
        assert_eq!(verdict(tail(SECOND, 1)), lost(3, Some(9), true, LossCause::Written(members(&[6]))));
        // W3000: the other may have those entries. Marks show that it was sent none.
        let is_awaited = verdict(None) == Verdict::Waiting(members(&[7]));
        assert!(if mark == Mark::None { is_awaited } else { verdict(None) == verdict(tail(SECOND, 1)) });
    }
}

/// The voters of the quorum lose power, and drop entry 3. Each keeper does the same, or survives, or is silent.
#[test]
fn no_survey_passes_over_a_commit_of_any_quorum_with_keepers() {
    let rosters = [both(), naming(&[(6, FIRST)]), Roster { away: members(&[3]), ..both() }];
    for (voters, roster) in
        ["abc", "aabc", "aaabc"].into_iter().flat_map(|it| rosters.map(|roster| (it, roster)))
    {
        let survey = Survey { records: of(roster), ..Survey::of(voters) };
        let all = survey.configuration.voters();
        let is_bare = |machines: &Members| machines.except(members(&[6, 7])).len() == all.majority();
        let quorums = every_subset(all.union(members(&[6, 7]))).filter(is_bare);
        let quorums = Vec::from_iter(quorums.filter(|&it| counts(&survey.configuration, roster, it)));
        assert_eq!(quorums.is_empty(), voters == "abc" && roster == rosters[1]);
        for quorum in quorums {
            let fates =
                |keeper| [None, tail(SECOND, 2), tail(FIRST, 2 + u64::from(quorum.contains(n(keeper))))];
            for tails in fates(6).into_iter().flat_map(|first| fates(7).map(|second| [first.clone(), second]))
            {
                for answering in 1..=voters.len() {
                    let answer = |voter| if quorum.contains(n(voter)) { whole(2) } else { serving(2) };
                    let verdict = survey.verdict((1..=answering).map(answer), tails.clone());
                    assert!(
                        !matches!(verdict, Verdict::Target { chain, .. } if !chain.contains(e(3))),
                        "{quorum:?}"
                    );
                }
            }
        }
    }
}

#[test]
fn recover_has_no_doubt_of_a_keeper_that_has_run_all_along() {
    let fenced = |survivors: &[usize], floor| {
        let mut records = Records { floor: e(floor).term_index(), ..of(both()) }.voided();
        records.retain_runs(|run| members(survivors).contains(run.keeper));
        let configurations = Configurations::starting_with(logged(0, placed("abc", "de")));
        report(Answer { records, configurations, ..whole(4) }, chain(4))
    };
    let doubts = |survivors, floor| {
        let reports = [fenced(&[6, 7], 4), fenced(&[6, 7], 0), fenced(survivors, floor)];
        plan(reports, Default::default()).keepers_relied_on.len()
    };
    assert_eq!([doubts(&[6, 7], 4), doubts(&[7], 4), doubts(&[], 4), doubts(&[7], 5)], [0, 1, 2, 2]);
    assert_eq!(plan([fenced(&[7], 4), fenced(&[7], 4)], Default::default()).keepers_relied_on.len(), 2);
}

/// Its log ends at entry 3, and it holds these.
fn context(records: Records, held: &[u64]) -> Context {
    let mut log = Log::new(chain(3), holdings(held), Default::default(), e(0), e(3), Vec::new(), founded(3));
    log.adopt(chain(3), e(0), &founded(3));
    Context::new(config(), Time::ZERO, Rng::new(0), HardState { records, ..HardState::default() }, log)
}

#[test]
fn a_voter_acts_with_no_keeper_while_its_disk_may_show_a_stop_on_keepers() {
    let keepers_after = |mark, is_on_keepers| {
        let mut cx = context(Records { mark, is_on_keepers, ..of(both()) }, &[1, 2, 3]);
        cx.hard.edit_records(|records| {
            records.list.timers().for_each(|timer| timer.sync(Time::from_secs(2)));
            false
        });
        cx.now = Time::from_secs(5);
        cx.own_conditions().roster.keepers
    };
    assert_eq!([keepers_after(Mark::Stopped, false), keepers_after(Mark::None, true)], [both().keepers; 2]);
    assert_eq!([Mark::Stopped, Mark::Withdrawn].map(|mark| keepers_after(mark, true)), [Runs::default(); 2]);
}

/// L2261.
#[test]
fn keepers_release_nothing_until_the_leaders_last_hole_has_been_filled_for_good() {
    assert_eq!(context(Records::default(), &[1, 2, 3]).may_lack_up_to(), 0);
    let mut cx = context(Records::default(), &[1, 3]);
    let is_mended_at = |cx: &mut Context, second| {
        cx.now = Time::from_secs(second);
        cx.watch_holes();
        cx.may_lack_up_to() == 0
    };
    assert!(!is_mended_at(&mut cx, 10));
    let range = EntryRange { after: e(1), last: e(2) };
    cx.fill(crate::Write::Put(crate::Batch {
        range,
        bytes: vec![0; 100].into(),
        configurations: Vec::new(),
    }));
    assert_eq!([11, 19].map(|second| is_mended_at(&mut cx, second)), [false, false], "its sync is slow");
    super::saves::sync(&mut cx);
    assert_eq!([20, 22, 24].map(|second| is_mended_at(&mut cx, second)), [false, false, true]);
}

#[test]
fn backstops_are_proof_only_if_one_is_settled_and_each_on_duty_is_whole() {
    use crate::{DirectoryId, Duty};
    let own = Some(DirectoryId(7));
    let proves = |duties: [Duty; 2], named: Option<DirectoryId>, tails: [Option<Tail>; 2]| {
        let duty = |info: &crate::KeeperInfo| (duties[usize::from(info.member() == n(7))], named);
        let mut answers = crate::PerMember::default();
        for (number, tail) in (6..).zip(tails) {
            answers[n(number)] = tail.map(Answer::from);
        }
        crate::health::keepers::backstop_proves(&placed("aabbc", "de").with_duties(duty), e(2), &answers)
    };
    let past = crate::PastRuns { moving: vec![(FIRST, e(1).term_index())], ..Default::default() };
    let whole = || tail(SECOND, 2).map(|tail| Tail { past: past.clone(), directory: own, ..tail });
    let (lone, two) = ([Duty::Backstop, Duty::Lapsed], [Duty::Backstop, Duty::Changing]);
    assert!(proves(lone, own, [whole(), None]) && proves(two, own, [whole(), whole()]));
    assert!(!proves(two, own, [whole(), None]) && !proves([Duty::Changing; 2], own, [whole(), whole()]));
    assert!(!proves(lone, None, [whole(), None]));
    let flaws: [fn(Tail) -> Tail; 4] = [
        |tail| Tail { directory: Some(DirectoryId(8)), ..tail },
        |tail| Tail { commit: e(0), ..tail },
        |tail| Tail { end: e(3), ..tail },
        |tail| Tail { past: Default::default(), ..tail },
    ];
    assert_eq!(flaws.map(|flaw| proves(lone, own, [whole().map(flaw), None])), [false; 4]);
}
