//! The pacer and the intake, on a clock of their own.

use super::*;

const MS: Duration = Duration::from_millis(1);

fn at(micros: u64) -> Time {
    Duration::from_micros(micros)
}

fn after_a_batch() -> Pacer {
    let mut pacer = Pacer::new(MS, 4096);
    pacer.executed(false);
    pacer.proposed(at(10_000), at(10_000), Index(1), 2, 4096);
    pacer
}

/// A second of batches of 80 writes, one every 10 ms. The quickest commit takes 1 ms.
#[derive(Clone, Copy)]
struct Second {
    commit_micros: u64,
    bytes: u64,
    crowding: f64,
}

const EMPTY: Second = Second { commit_micros: 1400, bytes: 8000, crowding: 0.0 };
const CROWDED: Second = Second { commit_micros: 2000, crowding: 1.0, ..EMPTY };

impl Pacer {
    /// In whole ms. A trial without the beat is passed over.
    fn period_after(&mut self, Second { commit_micros, bytes, crowding }: Second) -> u128 {
        for batch in 0.. {
            if batch >= 100 && !self.clients.wait_for_answers() {
                break;
            }
            let (now, took) = (self.last.began + 10 * MS, if batch == 0 { MS } else { at(commit_micros) });
            self.proposed(now, now, Index(1), 80, bytes);
            self.committed(now + took, Index(1), MS, crowding);
        }
        self.period.as_millis()
    }
}

#[test]
fn a_batch_starts_when_a_block_spills_unless_that_is_too_soon() {
    let mut pacer = after_a_batch();
    pacer.queue_grew(at(10_400), 4000, 4500, false);
    pacer.queue_grew(at(10_600), 4500, 8000, false);
    assert_eq!(pacer.due(8000, false), at(11_500));
    pacer.queue_grew(at(10_700), 8000, 8500, false);
    assert!(pacer.due(8500, false) <= at(10_700));
}

#[test]
fn only_what_would_leave_a_block_part_empty_is_left_behind() {
    let ends = |drafted, rest| after_a_batch().ends_before(at(11_000), at(11_000), drafted, 500, rest);
    assert_eq!(
        [ends(4000, 500), ends(3000, 1500), ends(4000, 3000), ends(0, 500)],
        [true, false, false, false]
    );
}

#[test]
fn nothing_is_left_behind_once_it_or_the_batch_is_late() {
    let can_leave = |now, arrived| after_a_batch().ends_before(at(now), at(arrived), 4000, 500, 500);
    assert!(can_leave(11_000, 10_600) && can_leave(12_000, 11_600));
    assert!(!can_leave(11_000, 10_500));
    assert!(!can_leave(13_000, 13_000));
}

#[test]
fn only_a_small_batch_waits_for_the_one_before_and_not_for_ever() {
    let mut pacer = after_a_batch();
    assert_eq!([5000, SMALL_BYTES].map(|bytes| pacer.due(bytes, true)), [19_500, 11_500].map(at));
    for now in (2..100).map(|batch| batch * 10 * MS) {
        pacer.committed(now, Index(1), MS, 0.0);
        pacer.proposed(now, now, Index(1), 20, 4096);
    }
    assert_eq!(pacer.due(5000, true), at(992_500), "the followers are far");
}

#[test]
fn only_small_batches_on_a_congested_disk_are_spaced_out() {
    let due = |requests, micros| after_a_batch().due_for_few(at(10_000), requests, at(micros), at(500_000));
    assert_eq!([due(1, 10_000), due(1, 900_000)], [60_000, 510_000].map(at).map(Some));
    assert_eq!([due(1, 0), due(100, 10_000)], [None; 2]);
}

#[test]
fn a_queue_that_always_spills_gets_one_batch_in_each_interval() {
    let mut pacer = after_a_batch();
    for _ in 0..100 {
        pacer.proposed(pacer.earliest, pacer.earliest, Index(1), 2, 4096);
    }
    assert_eq!(pacer.earliest, at(110_500));
}

#[test]
fn the_beat_stretches_while_commits_queue_but_to_no_more_than_two_of_them() {
    let mut pacer = after_a_batch();
    let periods = [2400, 2720, 4200, 12_000, 1400]
        .map(|commit_micros| pacer.period_after(Second { commit_micros, ..EMPTY }));
    assert_eq!(periods, [0, 4, 8, 20, 0]);
}

#[test]
fn the_beat_follows_the_crowding_of_the_processors() {
    let mut pacer = after_a_batch();
    assert_eq!([0.5, 1.0, 0.0].map(|crowding| pacer.period_after(Second { crowding, ..EMPTY })), [4, 8, 0]);
}

#[test]
fn a_large_batch_is_not_held_back() {
    let mut pacer = after_a_batch();
    assert_eq!(pacer.period_after(Second { bytes: 2 * SMALL_BYTES as u64, ..CROWDED }), 5);
    assert_eq!(pacer.due(SMALL_BYTES, false), pacer.latest);
}

#[test]
fn the_leader_waits_for_its_followers_after_the_beat_but_not_for_long() {
    let (mut pacer, followers) = (after_a_batch(), ["a:1", "b:1"].map(Member::at));
    pacer.period_after(CROWDED);
    let now = pacer.last.began + 2 * MS;
    followers.iter().for_each(|&follower| pacer.heard(now, follower));
    let (left, told) = pacer.announce(now, Members::default()).unwrap();
    assert_eq!(told, Members::from_iter(followers));
    let beat = now + left;
    pacer.heard(now, followers[0]);
    pacer.heard(beat, followers[1]);
    assert!((beat + MS..beat + 3 * MS).contains(&pacer.due(5000, false)));
    pacer.heard(beat, followers[0]);
    assert_eq!(pacer.due(5000, false), beat);
}

#[test]
fn a_starved_follower_is_told_of_the_beat_and_not_waited_for() {
    let (mut pacer, follower) = (after_a_batch(), Member::at("a:1"));
    pacer.period_after(CROWDED);
    let (now, starved) = (pacer.last.began + 2 * MS, Members::from_iter([follower]));
    pacer.heard(now, follower);
    let (left, told) = pacer.announce(now, starved).unwrap();
    assert_eq!((told, pacer.due(5000, false)), (starved, now + left));
}

/// It has a request, and has been told of a beat at 10 ms.
fn intake() -> Intake {
    let mut intake = Intake::default();
    intake.hear_of_beat(Member::at("a:1"), 10 * MS);
    intake.ask(Member::at("a:1"), 500);
    intake
}

#[test]
fn requests_are_kept_until_the_beat_and_not_for_long_if_no_other_is_announced() {
    let mut intake = intake();
    intake.hear_of_beat(Member::at("a:1"), 20 * MS);
    assert_eq!(
        [9, 10, 11, 18, 19].map(|ms| intake.sends(ms * MS, MS, false)),
        [false, true, false, true, true]
    );
    assert_eq!(intake.deadline(), Time::MAX);
}

#[test]
fn nothing_is_kept_from_a_new_leader_nor_a_backlog_from_any() {
    for (leader, bytes) in [("b:1", 500), ("a:1", SMALL_BYTES)] {
        let mut intake = intake();
        intake.ask(Member::at(leader), bytes);
        assert!(intake.sends(MS, MS, false));
    }
}
