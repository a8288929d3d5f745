//! R5's table, row by row. The asker is n1.

use super::rosters::{naming, of};
use super::{chain, config, e, founded, founders, holdings, logged, members, n, node};
use crate::answer::Answer;
use crate::health::answers::{Answers, manifests_to_fetch};
use crate::health::survey::{Asker, Verdict, decide};
use crate::{
    AckBound, Chain, Checkpoint, ChunkSet, Config, Configuration, DirectoryId, Grounds, Index, Loss,
    LossCause, Records, Stage,
};

/// Stands for the directory that the answering member was founded with.
const NAMED: DirectoryId = DirectoryId(0);

/// A node that lost power, holds these entries intact, and whose tail shows that it wrote no more.
fn holding(intact: &[u64]) -> Answer {
    let unbroken = (1..).take_while(|index| intact.contains(index)).last().unwrap_or(0);
    Answer {
        aged_logs: Default::default(),
        stamps: Default::default(),
        testimony: Default::default(),
        stance: Default::default(),
        last_saved: None,
        term: Default::default(),
        run: None,
        past_runs: Default::default(),
        covers_all_runs: false,
        serving: None,
        is_repairing: false,
        written_at_least: e(0).term_index(),
        acked_at_most: AckBound::of(e(unbroken)),
        // The core never says more than `acked_at_most`, and `answers` sees to that.
        aged_at_most: AckBound::OPEN_ENDED,
        remembered: e(0).term_index(),
        term_may_be_old: false,
        synced_to_may_be_old: false,
        directory: NAMED,
        records: Records::default(),
        holdings: holdings(intact),
        unchained: Default::default(),
        gaps: Default::default(),
        searched_to: u64::MAX,
        checkpoints: Vec::new(),
        loaded: false,
        trim: e(0),
        proposed_trim: e(0),
        commit: e(0),
        configurations: founded(5),
    }
}

pub fn whole(last: u64) -> Answer {
    holding(&Vec::from_iter(1..=last))
}

pub fn serving(last: u64) -> Answer {
    Answer { serving: Some(chain(last)), written_at_least: e(last).term_index(), ..whole(last) }
}

/// Its entry after `last` is corrupt, and lies beyond its `synced_to`.
fn corrupt_after(last: u64) -> Answer {
    Answer { acked_at_most: AckBound::of(e(last + 1)), ..whole(last) }
}

pub fn wiped() -> Answer {
    Answer { acked_at_most: AckBound::OPEN_ENDED, ..whole(0) }
}

/// Holds entries 3 and 4, and a checkpoint for the trimmed ones that lacks these chunks.
fn trimmed(bad_chunks: &[u32]) -> Answer {
    let mut lacking = ChunkSet::default();
    bad_chunks.iter().for_each(|&chunk| lacking.insert(chunk));
    let stage = if lacking.is_empty() { Stage::Aged } else { Stage::Lacking(lacking) };
    Answer { trim: e(2), checkpoints: vec![Checkpoint { at: e(2), stage }], ..holding(&[3, 4]) }
}

/// The same, from a directory that is not the one on record.
fn stranger(answer: Answer) -> Answer {
    Answer { directory: DirectoryId(99), ..answer }
}

/// They are n1's, n2's and so on. The members after those are silent.
pub fn answers(answered: impl IntoIterator<Item = Answer>) -> Answers {
    let mut answers = Answers::default();
    for (number, answer) in (1..).zip(answered) {
        let directory = if answer.directory == NAMED { node(number).directory } else { answer.directory };
        let aged_at_most = answer.aged_at_most.min(answer.acked_at_most);
        answers[n(number)] = Some(Answer { directory, aged_at_most, ..answer });
    }
    answers
}

/// One that has never needed a person.
pub fn asker(config: &Config, known: &[usize]) -> Asker {
    Asker {
        rules: config.rules(),
        known: members(known),
        owed: Default::default(),
        accepted: None,
        has_moved: false,
    }
}

fn verdict_by<const N: usize>(config: Config, answered: [Answer; N]) -> Verdict {
    let answers = answers(answered);
    let directory = answers[config.me].as_ref().unwrap().directory;
    let asker = asker(&config, &[1]);
    decide(&Config { own: crate::Introduction { directory, ..config.own }, ..config }, asker, &answers)
}

fn verdict<const N: usize>(answered: [Answer; N]) -> Verdict {
    verdict_by(config(), answered)
}

fn verdict_of<const N: usize>(size: usize, answered: [Answer; N]) -> Verdict {
    verdict(answered.map(|answer| Answer { configurations: founded(size), ..answer }))
}

fn with(records: Records, answer: Answer) -> Answer {
    Answer { records, ..answer }
}

/// It knows of `configuration`, in entry `index`.
fn knowing(index: u64, configuration: &Configuration, mut answer: Answer) -> Answer {
    answer.configurations.insert(logged(index, configuration.clone()));
    answer
}

pub fn by_witnesses(last: u64, witnesses: &[usize]) -> Verdict {
    Verdict::Target { chain: chain(last), grounds: Grounds::Witnesses(members(witnesses)) }
}

pub fn by_everyone(chain: Chain) -> Verdict {
    Verdict::Target { chain, grounds: Grounds::Everyone }
}

pub fn lost(first: u64, last: Option<u64>, certain: bool, cause: LossCause) -> Verdict {
    Verdict::Lost(Loss { first: Index(first), last: last.map(Index), certain, cause })
}

#[test]
fn row_1_strangers_cannot_be_admitted_by_a_minority() {
    let answers = [stranger(wiped()), stranger(whole(2)), stranger(wiped()), serving(2), serving(2)];
    assert_eq!(verdict(answers), lost(3, None, false, LossCause::OtherDirectories(members(&[1, 2, 3]))));
}

#[test]
fn row_2_three_witnesses_vouch_even_for_a_node_with_void_records() {
    let answers = [with(Records::unreadable(), wiped()), serving(2), serving(4), serving(3)];
    assert_eq!(verdict(answers), by_witnesses(4, &[2, 3, 4]));
}

#[test]
fn row_2_two_survivors_vouch_for_a_node_with_no_trio_that_excludes_them() {
    let answers = [with(naming(&[1, 2, 4]), whole(9)), serving(3), serving(2)];
    assert_eq!(verdict(answers), by_witnesses(3, &[2, 3]));
}

#[test]
fn row_2_is_barred_by_a_roster_that_names_the_other_three_or_by_strict_recovery() {
    let waiting = Verdict::Waiting(members(&[4, 5]));
    assert_eq!(verdict([with(naming(&[1, 4, 5]), whole(1)), serving(3), serving(2)]), waiting);
    let strict = Config { strict_recovery: true, ..config() };
    assert_eq!(verdict_by(strict, [whole(1), serving(3), serving(2)]), waiting);
}

#[test]
fn row_2_any_member_of_a_trio_can_rule_it_out_but_only_from_its_named_directory() {
    let with_fourth =
        |fourth| verdict([with(Records::unreadable(), whole(1)), serving(3), serving(2), fourth]);
    assert_eq!(with_fourth(whole(1)), by_witnesses(3, &[2, 3]));
    assert_eq!(with_fourth(stranger(whole(1))), Verdict::Waiting(members(&[5])));
}

#[test]
fn row_2_one_witness_is_enough_if_a_member_was_away_and_two_answers_rule_out_the_rest() {
    let without_5 = |last| {
        let away = of(crate::Roster { away: members(&[5]), ..Default::default() });
        with(crate::Records { floor: e(2).term_index(), ..away }, whole(last))
    };
    assert_eq!(verdict([without_5(1), serving(3), without_5(1)]), by_witnesses(3, &[2]));
    assert_eq!(verdict([without_5(1), serving(3)]), Verdict::Waiting(members(&[3, 4, 5])));
    assert_eq!(verdict([whole(1), serving(3), whole(1)]), Verdict::Waiting(members(&[4, 5])));
    // They may have been counted with n5 up to entry 2, which this witness lacks.
    assert_eq!(verdict([without_5(1), serving(1), without_5(1)]), Verdict::Waiting(members(&[4, 5])));
}

#[test]
fn row_2_a_stranger_is_no_witness_and_takes_no_target() {
    assert_eq!(verdict([whole(1), serving(2), stranger(serving(2))]), Verdict::Waiting(members(&[4, 5])));
    assert_eq!(
        verdict([stranger(whole(1)), serving(2), serving(2), serving(2), whole(1)]),
        Verdict::NotAdmitted
    );
}

#[test]
fn row_2_goes_by_the_configuration_in_the_target_and_satisfies_both_sets() {
    // n5 is leaving. n2 and n3 would do for the four that stay, but the five may have committed on n1, n4 and n5.
    let switched = founders(5).announce(members(&[1, 2, 3, 4])).unwrap().switch();
    let answers = |configuration| {
        [with(Records::unreadable(), whole(1)), knowing(2, configuration, serving(2)), serving(1)]
    };
    assert_eq!(verdict(answers(&switched)), Verdict::Waiting(members(&[4, 5])));
    assert_eq!(verdict(answers(&switched.finish())), by_witnesses(2, &[2, 3]));
}

#[test]
fn row_4_a_stranger_cannot_deny_having_acknowledged_more() {
    assert_eq!(
        verdict([corrupt_after(2), corrupt_after(2), stranger(whole(2)), whole(2), whole(2)]),
        lost(3, None, false, LossCause::MayBeAcked(members(&[1, 2, 3])))
    );
}

#[test]
fn row_4_one_entry_written_above_the_best_chain_may_be_a_loss() {
    let finished = Answer { written_at_least: e(3).term_index(), ..corrupt_after(2) };
    assert_eq!(
        verdict([whole(2), whole(2), whole(2), whole(2), finished]),
        lost(3, Some(3), false, LossCause::Written(members(&[5])))
    );
}

#[test]
fn row_4_a_known_commit_or_four_writers_make_the_loss_certain() {
    let knows = Answer { commit: e(3), ..whole(2) };
    assert_eq!(
        verdict([knows, whole(2), whole(2), whole(2), whole(2)]),
        lost(3, None, true, LossCause::Written(members(&[1])))
    );
    let holed = || Answer { written_at_least: e(5).term_index(), ..holding(&[1, 4, 5]) };
    assert_eq!(
        verdict([whole(1), holed(), holed(), holed(), holed()]),
        lost(2, Some(3), true, LossCause::Written(members(&[2, 3, 4, 5])))
    );
}

#[test]
fn row_4_three_who_may_have_acked_may_have_been_a_quorum() {
    assert_eq!(
        verdict([corrupt_after(2), wiped(), corrupt_after(2), whole(2), whole(2)]),
        lost(3, None, false, LossCause::MayBeAcked(members(&[1, 2, 3])))
    );
}

/// L2041 and H2262. Two of five are proven, so this is no blackout.
#[test]
fn row_4_a_tail_of_an_unknown_term_counts_just_if_it_ends_after_every_known_commit() {
    let is_lost = |acked_at_most, last, is_past_a_hole| {
        let unnamed_tail = Some(crate::UnnamedTail { end: e(last).end, is_past_a_hole });
        let stance = crate::testimony::Stance { unnamed_tail, ..Default::default() };
        let own = Answer { acked_at_most, stance, term_may_be_old: true, ..whole(1) };
        let proven = || Answer { searched_to: Answer::PROVEN, commit: e(2), ..whole(3) };
        matches!(verdict([own, wiped(), wiped(), proven(), proven()]), Verdict::Lost(_))
    };
    let unknown = |last| AckBound { end: e(last).end, ..AckBound::OPEN_ENDED };
    assert_eq!([2, 3].map(|last| is_lost(unknown(last), last, false)), [false, true]);
    assert_eq!([2, 3].map(|last| is_lost(AckBound::of(e(1)), last, true)), [false, true]);
}

#[test]
fn row_4_trimmed_entries_are_lost_with_a_chunk_that_nobody_has() {
    assert_eq!(
        verdict([trimmed(&[1]), trimmed(&[1, 2]), trimmed(&[1]), wiped(), trimmed(&[1])]),
        lost(1, Some(2), true, LossCause::Checkpoints)
    );
    assert_eq!(verdict([[0]; 5].map(|bad| trimmed(&bad))), lost(1, Some(2), true, LossCause::Checkpoints));
}

#[test]
fn row_4_waits_for_a_node_that_is_repairing() {
    let is_repairing = Answer { is_repairing: true, ..whole(2) };
    assert_eq!(
        verdict([wiped(), wiped(), wiped(), is_repairing, serving(2)]),
        Verdict::Doubtful(members(&[4]))
    );
}

#[test]
fn row_5_two_who_may_have_acked_were_never_a_quorum() {
    assert_eq!(verdict([corrupt_after(2), wiped(), whole(2), whole(1), whole(2)]), by_everyone(chain(2)));
}

#[test]
fn row_5_uses_copies_past_a_gap() {
    let answers = [holding(&[1]), holding(&[2, 5]), holding(&[3]), holding(&[4, 7]), holding(&[])];
    assert_eq!(verdict(answers), by_everyone(chain(5)));
}

#[test]
fn row_5_waits_for_a_node_that_has_not_searched_as_far_as_the_best_chain() {
    let hasty = Answer { searched_to: e(2).end, ..whole(1) };
    assert_eq!(verdict([whole(2), hasty, whole(2), whole(2), whole(2)]), Verdict::Doubtful(members(&[2])));
}

#[test]
fn row_5_takes_a_checkpoint_in_parts_or_a_state_in_memory_for_the_trimmed_log() {
    let target = by_everyone(chain(4).starting_at(e(2)));
    assert_eq!(verdict([trimmed(&[1]), trimmed(&[2]), trimmed(&[1, 2]), trimmed(&[0]), wiped()]), target);
    let loaded = Answer { loaded: true, ..trimmed(&[1]) };
    assert_eq!(verdict([trimmed(&[1]), trimmed(&[1]), trimmed(&[1]), trimmed(&[1]), loaded]), target);
}

#[test]
fn row_5_counts_on_the_chunks_of_a_node_that_lacks_only_the_manifest() {
    let answers = [[1], [1], [1], [1], [0]].map(|bad| trimmed(&bad));
    assert_eq!(verdict(answers), by_everyone(chain(4).starting_at(e(2))));
}

#[test]
fn a_lost_manifest_is_fetched_from_those_who_have_it() {
    let answers = answers([trimmed(&[0]), trimmed(&[1]), trimmed(&[0]), wiped(), trimmed(&[])]);
    let offers = |me| Vec::from_iter(members(&[me]).iter().flat_map(|me| manifests_to_fetch(me, &answers)));
    assert_eq!(offers(1), Vec::from_iter(members(&[2, 5]).iter().map(|peer| (peer, e(2)))));
    assert_eq!((offers(2), offers(4)), (Vec::new(), Vec::new()));
}

#[test]
fn row_5_needs_no_checkpoint_while_someone_has_the_trimmed_entries() {
    let answers = [trimmed(&[1]), trimmed(&[1]), trimmed(&[1]), trimmed(&[1]), whole(2)];
    assert_eq!(verdict(answers), by_everyone(chain(4)));
}

#[test]
fn row_3_the_silent_node_may_have_the_only_copy() {
    assert_eq!(verdict([whole(2), whole(2), whole(2), serving(2)]), Verdict::Waiting(members(&[5])));
}

#[test]
fn row_3_during_a_change_waits_for_both_sets_of_voters() {
    let switched = founders(5).announce(members(&[1, 2, 3, 4])).unwrap().switch();
    let four = |configuration| [(); 4].map(|()| knowing(2, configuration, whole(2)));
    assert_eq!(verdict(four(&switched)), Verdict::Waiting(members(&[5])));
    assert_eq!(verdict(four(&switched.finish())), by_everyone(chain(2)));
}

#[test]
fn of_three_members_both_peers_must_answer_and_two_ruined_tails_are_a_loss() {
    assert_eq!(verdict_of(3, [whole(1), serving(2)]), Verdict::Waiting(members(&[3])));
    assert_eq!(verdict_of(3, [wiped(), serving(2), serving(1)]), by_witnesses(2, &[2, 3]));
    assert_eq!(verdict_of(3, [wiped(), whole(2), whole(1)]), by_everyone(chain(2)));
    assert_eq!(
        verdict_of(3, [wiped(), wiped(), serving(2)]),
        lost(3, None, false, LossCause::MayBeAcked(members(&[1, 2])))
    );
}

#[test]
fn one_member_trusts_its_disk_but_not_a_corrupt_tail() {
    assert_eq!(verdict_of(1, [whole(2)]), by_everyone(chain(2)));
    assert_eq!(verdict_of(1, [corrupt_after(2)]), lost(3, None, false, LossCause::MayBeAcked(members(&[1]))));
}

#[test]
fn an_entry_that_was_written_and_is_gone_is_no_loss_if_witnesses_show_that_it_was_never_committed() {
    let bound = |answer| with(naming(&[1, 4, 5]), answer);
    let finished = || Answer { written_at_least: e(3).term_index(), ..corrupt_after(2) };
    let with_last = |last| verdict([bound(whole(2)), serving(2), serving(2), bound(whole(2)), last]);
    assert_eq!(with_last(finished()), by_witnesses(2, &[2, 3]));
    // The three may have run alone. But then they committed only what had aged, and two of them deny it.
    assert_eq!(with_last(bound(finished())), by_everyone(chain(2)));

    let is_lost = |answers| matches!(verdict(answers), Verdict::Lost(_));
    let (denies, wrote) = (|| bound(whole(2)), || bound(finished()));
    assert!(is_lost([denies(), serving(2), whole(2), denies(), wrote()]), "four may have had it");
    assert!(is_lost([denies(), serving(2), serving(2), wrote(), wrote()]), "two say so");
    assert!(
        is_lost([denies(), serving(2), serving(2), bound(wiped()), wrote()]),
        "only one of the three denies"
    );
    assert!(is_lost([denies(), serving(2), serving(2), denies(), Answer { commit: e(3), ..wrote() }]));

    let dropped = || Answer { aged_at_most: AckBound::of(e(2)), ..wrote() };
    assert_eq!(verdict([dropped(), serving(2), serving(2), dropped(), wrote()]), by_everyone(chain(2)));
}

#[test]
fn row_2a_four_that_stopped_cleanly_deny_what_lies_beyond_their_own_logs() {
    let stopped =
        |answer| with(Records { mark: crate::records::Mark::Stopped, ..Records::default() }, answer);
    let beside = |fourth| verdict([stopped(whole(3)), stopped(whole(2)), stopped(whole(3)), fourth]);
    let target = Verdict::Target { chain: chain(3), grounds: Grounds::Denials(members(&[1, 2, 3, 4])) };
    assert_eq!(beside(stopped(corrupt_after(2))), target);
    assert_eq!(beside(stopped(corrupt_after(3))), Verdict::Waiting(members(&[5])));
    assert_eq!(beside(whole(3)), Verdict::Waiting(members(&[5])));
}

#[test]
fn row_2a_two_of_three_that_ran_alone_deny_what_the_third_may_hold() {
    let bound = |answer| with(naming(&[1, 4, 5]), answer);
    let beside = |second| [bound(whole(3)), serving(2), serving(2), second];
    let target = Verdict::Target { chain: chain(3), grounds: Grounds::Denials(members(&[1, 2, 3, 4])) };
    assert_eq!(verdict(beside(bound(whole(2)))), target);

    let waits = Verdict::Waiting(members(&[5]));
    assert_eq!(verdict(beside(bound(corrupt_after(3)))), waits);
    assert_eq!(verdict(beside(stranger(whole(3)))), waits);
    assert_eq!(verdict(beside(with(Records::unreadable(), whole(3)))), waits);
    assert_eq!(verdict(beside(Answer { term_may_be_old: true, ..bound(whole(3)) })), waits);
    assert_eq!(verdict(beside(Answer { remembered: e(4).term_index(), ..bound(whole(3)) })), waits);
    assert_eq!(
        verdict([bound(whole(3)), serving(2), whole(2), bound(whole(3))]),
        waits,
        "four may have had more"
    );
    for config in
        [Config { survives: crate::Outage::Rack, ..config() }, Config { strict_recovery: true, ..config() }]
    {
        assert_eq!(verdict_by(config, beside(bound(whole(3)))), waits);
    }
}

#[test]
fn a_proposed_trim_counts_only_past_a_gap_and_if_a_wiped_member_may_have_acted_on_it() {
    let gapped =
        || Answer { trim: e(0), proposed_trim: e(2), written_at_least: e(4).term_index(), ..trimmed(&[]) };
    let with = |first, last| verdict_of(3, [first, whole(0), last]);
    let rebuilt = || Answer { records: Records::unreadable(), ..wiped() };
    assert_eq!(with(gapped(), rebuilt()), by_everyone(chain(4).starting_at(e(2))));
    assert_eq!(with(Answer { proposed_trim: e(2), ..whole(4) }, rebuilt()), by_everyone(chain(4)));
    assert!(matches!(with(gapped(), Answer { commit: e(1), ..rebuilt() }), Verdict::Lost(_)));
    // This one has its own metadata, and never finished an entry.
    assert!(matches!(with(gapped(), wiped()), Verdict::Lost(_)));
}

#[test]
fn row_4_beside_another_directory_a_node_that_has_lost_its_term_denies_nothing() {
    let termless = || Answer { term_may_be_old: true, ..whole(3) };
    assert_eq!(verdict([termless(), termless(), termless(), whole(3), whole(3)]), by_everyone(chain(3)));
    assert_eq!(
        verdict([termless(), whole(3), stranger(wiped()), whole(3), whole(3)]),
        Verdict::Unmounted(members(&[3]))
    );
    let cause = LossCause::MayBeAcked(members(&[1, 2, 3]));
    assert_eq!(
        verdict([termless(), termless(), stranger(wiped()), whole(3), whole(3)]),
        Verdict::Lost(Loss { first: Index(4), last: None, certain: false, cause })
    );
}

/// A cluster that writes little and changes its leader often. To look each range up among all the others would take minutes.
#[test]
#[expect(clippy::disallowed_types, reason = "it is about the time taken")]
fn a_log_of_many_leaderships_is_recovered_in_time() {
    let entry = |index| crate::EntryId {
        leader_id: crate::LeaderId { term: crate::Term(index as u32), nonce: 0 },
        ..e(index)
    };
    let (last, mut holdings, began) = (40_000, crate::Holdings::default(), std::time::Instant::now());
    (0..last).for_each(|at| holdings.insert(crate::EntryRange { after: entry(at), last: entry(at + 1) }));
    let answer = Answer { acked_at_most: AckBound::of(entry(last)), holdings: holdings.clone(), ..whole(0) };
    let mut answers = Answers::default();
    (1..=5).for_each(|number| {
        answers[n(number)] = Some(Answer { directory: node(number).directory, ..answer.clone() })
    });
    let Verdict::Target { chain, .. } = decide(&config(), asker(&config(), &[1, 2, 3, 4, 5]), &answers)
    else {
        panic!()
    };
    let mut log =
        crate::Log::new(chain.clone(), holdings, Default::default(), e(0), e(0), Vec::new(), founded(5));
    log.adopt(chain.clone(), e(0), &founded(5));
    assert!(log.is_complete() && log.end() == entry(last));
    let plan = super::forced::plan(
        [(); 5].map(|()| super::forced::report(answer.clone(), chain.clone())),
        Default::default(),
    );
    assert_eq!(plan.forced_recovery.chain.end(), entry(last));
    assert!(began.elapsed().as_secs() < 45);
}

/// It has kept its power, and is being repaired.
fn damaged(last: u64) -> Answer {
    Answer { serving: None, searched_to: Answer::PROVEN, ..serving(last) }
}

#[test]
fn row_4_an_entry_past_a_gap_counts_unless_it_may_be_its_leaders_torn_write() {
    let gapped = || holding(&[1, 2, 4]);
    assert_eq!(verdict([gapped(), whole(2), whole(2), whole(2), whole(2)]), by_everyone(chain(2)));
    let lost = |holders| {
        let cause = LossCause::Written(members(holders));
        Verdict::Lost(Loss { first: Index(3), last: Some(Index(3)), certain: false, cause })
    };
    assert_eq!(verdict([gapped(), gapped(), whole(2), whole(2), whole(2)]), lost(&[1, 2]));
    let mut follower = gapped();
    follower.unchained.insert(*holdings(&[4]).first().unwrap());
    assert_eq!(verdict([follower, whole(2), whole(2), whole(2), serving(2)]), lost(&[1]));
}

#[test]
fn row_4a_a_vacant_voter_is_awaited_whatever_it_holds() {
    let vacated = founders(5).with_edit(n(3), |info| info.directory = None).unwrap();
    let answers = |third| [whole(2), whole(2), stranger(third), whole(2), knowing(2, &vacated, whole(2))];
    assert_eq!(verdict(answers(wiped())), Verdict::Unmounted(members(&[3])));
    assert_eq!(verdict(answers(whole(1))), Verdict::Unmounted(members(&[3])));
}

#[test]
fn beside_two_proven_voters_neither_a_gap_nor_another_directory_holds_a_recovery_up() {
    let gapped = || holding(&[1, 2, 4]);
    assert_eq!(
        verdict([gapped(), gapped(), stranger(wiped()), damaged(2), damaged(2)]),
        by_everyone(chain(2))
    );
    let beside_one = verdict([whole(2), whole(2), stranger(wiped()), whole(2), damaged(2)]);
    assert_eq!(beside_one, Verdict::Unmounted(members(&[3])));
}
