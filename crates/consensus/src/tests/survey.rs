//! R5's table, row by row. The asker is n1.

use super::{chain, config, e, holdings, members};
use crate::Trios;
use crate::answer::Answer;
use crate::hard_state::Permits;
use crate::health::survey::{Verdict, decide, manifests_to_fetch};
use crate::{
    AckBound, Chain, Checkpoint, ChunkSet, Config, Grounds, Index, Loss, LossCause, PerMember, Stage,
};

/// A node that lost power, holds these entries intact, and whose tail shows that it wrote no more.
fn holding(intact: &[u64]) -> Answer {
    let unbroken = (1..).take_while(|index| intact.contains(index)).last().unwrap_or(0);
    Answer {
        serving: None,
        is_repairing: false,
        written_at_least: e(0).term_index(),
        acked_at_most: AckBound::of(e(unbroken)),
        permits: Trios::default(),
        holdings: holdings(intact),
        unchained: Default::default(),
        searched_to: u64::MAX,
        checkpoints: Vec::new(),
        loaded: false,
        trim: e(0),
        proposed_trim: e(0),
        commit: e(0),
        seats: Vec::new(),
    }
}

pub fn whole(last: u64) -> Answer {
    holding(&Vec::from_iter(1..=last))
}

fn serving(last: u64) -> Answer {
    Answer { serving: Some(chain(last)), written_at_least: e(last).term_index(), ..whole(last) }
}

/// Its entry after `last` is corrupt, and lies beyond its mark.
fn corrupt_after(last: u64) -> Answer {
    Answer { acked_at_most: AckBound::of(e(last + 1)), ..whole(last) }
}

fn wiped() -> Answer {
    Answer { acked_at_most: AckBound::OPEN_ENDED, ..whole(0) }
}

/// Holds entries 3 and 4, and a checkpoint for the trimmed ones that lacks these pieces.
fn trimmed(bad_pieces: &[u32]) -> Answer {
    let mut lacking = ChunkSet::default();
    bad_pieces.iter().for_each(|&chunk| lacking.insert(chunk));
    let stage = if lacking.is_empty() { Stage::Aged } else { Stage::Lacking(lacking) };
    Answer { trim: e(2), checkpoints: vec![Checkpoint { at: e(2), stage }], ..holding(&[3, 4]) }
}

/// The members after those who answer are silent.
fn verdict_with<const N: usize>(config: Config, permits: Trios, answered: [Answer; N]) -> Verdict {
    let mut answers = PerMember::<Option<Answer>>::default();
    answers.0.iter_mut().zip(answered).for_each(|(place, answer)| *place = Some(answer));
    answers[config.me].iter_mut().for_each(|own| own.permits = permits);
    decide(&config, &answers)
}

fn verdict<const N: usize>(answered: [Answer; N]) -> Verdict {
    verdict_with(config(5), Trios::default(), answered)
}

fn permit_for(trio: &[usize]) -> Trios {
    let mut permits = Permits::new(Trios::default());
    assert!(permits.record(members(trio)));
    permits.held()
}

fn by_witnesses(last: u64, witnesses: &[usize]) -> Verdict {
    Verdict::Target { chain: chain(last), grounds: Grounds::Witnesses(members(witnesses)) }
}

fn by_everyone(chain: Chain) -> Verdict {
    Verdict::Target { chain, grounds: Grounds::Everyone }
}

fn lost(first: u64, last: Option<u64>, certain: bool, cause: LossCause) -> Verdict {
    Verdict::Lost(Loss { first: Index(first), last: last.map(Index), certain, cause })
}

#[test]
fn row_1_three_serving_nodes_vouch_even_for_a_wiped_one() {
    let answers = [wiped(), serving(2), serving(4), serving(3)];
    assert_eq!(verdict_with(config(5), Trios::ALL, answers), by_witnesses(4, &[2, 3, 4]));
}

#[test]
fn row_2_two_survivors_vouch_for_a_node_with_no_permit_that_excludes_them() {
    let answers = [whole(9), serving(3), serving(2)];
    assert_eq!(verdict_with(config(5), permit_for(&[1, 2, 4]), answers), by_witnesses(3, &[2, 3]));
}

#[test]
fn row_2_is_barred_by_a_permit_for_the_other_three_or_by_strict_recovery() {
    let (answers, waiting) = (|| [whole(1), serving(3), serving(2)], Verdict::Waiting(members(&[4, 5])));
    assert_eq!(verdict_with(config(5), permit_for(&[1, 4, 5]), answers()), waiting);
    let strict = Config { strict_recovery: true, ..config(5) };
    assert_eq!(verdict_with(strict, Trios::default(), answers()), waiting);
}

#[test]
fn row_3_one_floor_above_the_best_chain_may_be_a_loss() {
    let finished = Answer { written_at_least: e(3).term_index(), ..corrupt_after(2) };
    assert_eq!(
        verdict([whole(2), whole(2), whole(2), whole(2), finished]),
        lost(3, Some(3), false, LossCause::Floors(members(&[5])))
    );
}

#[test]
fn row_3_a_known_commit_or_four_floors_make_the_loss_certain() {
    let knows = Answer { commit: e(3), ..whole(2) };
    assert_eq!(
        verdict([knows, whole(2), whole(2), whole(2), whole(2)]),
        lost(3, None, true, LossCause::Floors(members(&[1])))
    );
    let holed = || Answer { written_at_least: e(5).term_index(), ..holding(&[1, 4, 5]) };
    assert_eq!(
        verdict([whole(1), holed(), holed(), holed(), holed()]),
        lost(2, Some(3), true, LossCause::Floors(members(&[2, 3, 4, 5])))
    );
}

#[test]
fn row_3_three_heads_may_have_been_a_quorum() {
    assert_eq!(
        verdict([corrupt_after(2), wiped(), corrupt_after(2), whole(2), whole(2)]),
        lost(3, None, false, LossCause::Heads(members(&[1, 2, 3])))
    );
}

#[test]
fn row_3_trimmed_entries_are_lost_with_a_piece_that_nobody_has() {
    assert_eq!(
        verdict([trimmed(&[1]), trimmed(&[1, 2]), trimmed(&[1]), wiped(), trimmed(&[1])]),
        lost(1, Some(2), true, LossCause::Checkpoints)
    );
    assert_eq!(verdict([[0]; 5].map(|bad| trimmed(&bad))), lost(1, Some(2), true, LossCause::Checkpoints));
}

#[test]
fn row_3_waits_for_a_node_that_is_mending() {
    let is_repairing = Answer { is_repairing: true, ..whole(2) };
    assert_eq!(
        verdict([wiped(), wiped(), wiped(), is_repairing, serving(2)]),
        Verdict::Doubtful(members(&[4]))
    );
}

#[test]
fn row_4_two_heads_were_never_a_quorum() {
    assert_eq!(verdict([corrupt_after(2), wiped(), whole(2), whole(1), whole(2)]), by_everyone(chain(2)));
}

#[test]
fn row_4_uses_copies_past_a_gap() {
    let answers = [holding(&[1]), holding(&[2, 5]), holding(&[3]), holding(&[4, 7]), holding(&[])];
    assert_eq!(verdict(answers), by_everyone(chain(5)));
}

#[test]
fn row_4_waits_for_a_node_that_has_not_searched_as_far_as_the_best_chain() {
    let hasty = Answer { searched_to: e(2).end, ..whole(1) };
    assert_eq!(verdict([whole(2), hasty, whole(2), whole(2), whole(2)]), Verdict::Doubtful(members(&[2])));
}

#[test]
fn row_4_takes_a_checkpoint_in_pieces_or_a_state_in_memory_for_the_trimmed_log() {
    let target = by_everyone(chain(4).starting_at(e(2)));
    assert_eq!(verdict([trimmed(&[1]), trimmed(&[2]), trimmed(&[1, 2]), trimmed(&[0]), wiped()]), target);
    let loaded = Answer { loaded: true, ..trimmed(&[1]) };
    assert_eq!(verdict([trimmed(&[1]), trimmed(&[1]), trimmed(&[1]), trimmed(&[1]), loaded]), target);
}

#[test]
fn row_4_hopes_for_the_chunks_of_a_node_that_lacks_only_the_manifest() {
    let answers = [[1], [1], [1], [1], [0]].map(|bad| trimmed(&bad));
    assert_eq!(verdict(answers), by_everyone(chain(4).starting_at(e(2))));
}

#[test]
fn a_lost_manifest_is_fetched_from_those_who_have_it() {
    let mut answers = PerMember::<Option<Answer>>::default();
    let answered = [trimmed(&[0]), trimmed(&[1]), trimmed(&[0]), wiped(), trimmed(&[])];
    answers.0.iter_mut().zip(answered).for_each(|(place, answer)| *place = Some(answer));
    let offers = |me| Vec::from_iter(members(&[me]).iter().flat_map(|me| manifests_to_fetch(me, &answers)));
    assert_eq!(offers(1), Vec::from_iter(members(&[2, 5]).iter().map(|peer| (peer, e(2)))));
    assert_eq!((offers(2), offers(4)), (Vec::new(), Vec::new()));
}

#[test]
fn row_4_needs_no_checkpoint_while_someone_has_the_trimmed_entries() {
    let answers = [trimmed(&[1]), trimmed(&[1]), trimmed(&[1]), trimmed(&[1]), whole(2)];
    assert_eq!(verdict(answers), by_everyone(chain(4)));
}

#[test]
fn row_5_the_silent_node_may_have_the_only_copy() {
    assert_eq!(verdict([whole(2), whole(2), whole(2), serving(2)]), Verdict::Waiting(members(&[5])));
}

#[test]
fn of_three_members_both_peers_must_answer_and_two_heads_are_a_loss() {
    let none = Trios::default();
    assert_eq!(verdict_with(config(3), none, [whole(1), serving(2)]), Verdict::Waiting(members(&[3])));
    assert_eq!(verdict_with(config(3), none, [wiped(), serving(2), serving(1)]), by_witnesses(2, &[2, 3]));
    assert_eq!(verdict_with(config(3), none, [wiped(), whole(2), whole(1)]), by_everyone(chain(2)));
    assert_eq!(
        verdict_with(config(3), none, [wiped(), wiped(), serving(2)]),
        lost(3, None, false, LossCause::Heads(members(&[1, 2])))
    );
}

#[test]
fn one_member_trusts_its_disk_but_not_a_corrupt_tail() {
    let none = Trios::default();
    assert_eq!(verdict_with(config(1), none, [whole(2)]), by_everyone(chain(2)));
    assert_eq!(
        verdict_with(config(1), none, [corrupt_after(2)]),
        lost(3, None, false, LossCause::Heads(members(&[1])))
    );
}

#[test]
fn a_loss_waits_for_a_node_that_two_witnesses_can_vouch_for() {
    let permits = permit_for(&[1, 4, 5]);
    let bound = || Answer { permits, ..whole(2) };
    let finished = |permits| Answer { written_at_least: e(3).term_index(), permits, ..corrupt_after(2) };
    let with = |last| verdict_with(config(5), permits, [bound(), serving(2), serving(2), bound(), last]);
    assert_eq!(with(finished(Trios::default())), Verdict::Doubtful(members(&[5])));
    assert!(matches!(with(finished(permits)), Verdict::Lost(_)));
}

#[test]
fn a_proposed_trim_counts_only_past_a_gap_and_if_a_wiped_member_may_have_acted_on_it() {
    let gapped =
        || Answer { trim: e(0), proposed_trim: e(2), written_at_least: e(4).term_index(), ..trimmed(&[]) };
    let with = |first, last| verdict_with(config(3), Trios::default(), [first, whole(0), last]);
    let rebuilt = || Answer { permits: Trios::ALL, ..wiped() };
    assert_eq!(with(gapped(), rebuilt()), by_everyone(chain(4).starting_at(e(2))));
    assert_eq!(with(Answer { proposed_trim: e(2), ..whole(4) }, rebuilt()), by_everyone(chain(4)));
    assert!(matches!(with(gapped(), Answer { commit: e(1), ..rebuilt() }), Verdict::Lost(_)));
    // This one has its own metadata, and never finished an entry.
    assert!(matches!(with(gapped(), wiped()), Verdict::Lost(_)));
}
