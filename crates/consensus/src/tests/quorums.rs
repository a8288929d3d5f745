//! R3 and R13: which replies make a quorum, and which trios stand.

use super::{config, founders, members, n, node};
use crate::context::LocalLag;
use crate::quorum::{Conditions, Voters};
use crate::{Config, Configuration, Introduction, Member, Members, Time};

fn is_quorum(size: usize, willing: &[usize], conditions: impl Fn(Member) -> Conditions + Copy) -> bool {
    Voters::of(&founders(size)).quorums(members(willing), conditions).next().is_some()
}

fn permit(trio: &[usize]) -> Conditions {
    Conditions { permit: Some(members(trio)), without: None }
}

/// One letter for each voter's rack, or a space for none.
fn in_racks(racks: &str) -> Voters {
    let in_rack = |(number, rack): (usize, char)| Introduction {
        rack: (rack != ' ').then(|| rack.into()),
        ..node(number)
    };
    Voters::of(&Configuration::founding(&Vec::from_iter((1..).zip(racks.chars()).map(in_rack))).unwrap())
}

#[test]
fn any_four_are_a_quorum_and_no_two_are() {
    assert!(is_quorum(5, &[1, 2, 4, 5], |_| Conditions::default()));
    assert!(!is_quorum(5, &[1, 2], |_| permit(&[1, 2])));
    assert!(!is_quorum(5, &[1, 2], |_| permit(&[1, 2, 3])));
}

#[test]
fn three_are_a_quorum_only_if_each_has_a_permit_for_that_very_trio() {
    let with =
        |third| is_quorum(5, &[1, 2, 3], move |voter| if voter == n(3) { third } else { permit(&[1, 2, 3]) });
    assert!(with(permit(&[1, 2, 3])));
    assert!(!with(Conditions::default()));
    assert!(!with(permit(&[3, 4, 5])));
}

#[test]
fn nobody_counts_together_with_a_member_that_it_has_on_record_as_away() {
    let n1_without_n5 = |voter| Conditions { without: (voter == n(1)).then_some(n(5)), ..permit(&[1, 2, 5]) };
    assert!(!is_quorum(5, &[1, 2, 3, 5], n1_without_n5));
    assert!(is_quorum(5, &[1, 2, 3, 4], n1_without_n5) && is_quorum(5, &[2, 3, 4, 5], n1_without_n5));
}

#[test]
fn smaller_clusters_use_plain_majorities() {
    let is_quorum = |size, willing| is_quorum(size, willing, |_| Conditions::default());
    assert!(is_quorum(4, &[1, 2, 4]) && is_quorum(3, &[1, 3]) && is_quorum(2, &[1, 2]) && is_quorum(1, &[1]));
    assert!(!is_quorum(4, &[1, 2]) && !is_quorum(3, &[1]) && !is_quorum(2, &[1]));
}

#[test]
fn the_trios_that_one_racks_outage_can_leave_stand() {
    let stand = |racks, trios: &[&[usize]]| {
        let (voters, trios) =
            (in_racks(racks), Vec::<Members>::from_iter(trios.iter().map(|trio| members(trio))));
        voters.standing().len() == trios.len() && trios.iter().all(|trio| voters.standing().contains(trio))
    };
    assert!(stand("aaabc", &[&[1, 4, 5], &[2, 4, 5], &[3, 4, 5]]));
    assert!(stand("aabbc", &[&[1, 2, 5], &[3, 4, 5]]));
    assert!(stand("aaabb", &[&[1, 4, 5], &[2, 4, 5], &[3, 4, 5]]));
    assert!(stand("abcde", &[]) && stand("aaaaa", &[]) && stand("     ", &[]));
}

#[test]
fn a_quorum_is_exposed_inside_one_rack_unless_every_voter_is_in_it() {
    let is_exposed = |racks| in_racks(racks).share_a_rack(members(&[1, 2, 3]));
    assert_eq!(
        ["aaabc", "aaa  ", "aabbc", "aaaaa", "     "].map(is_exposed),
        [true, true, false, false, false]
    );
}

#[test]
fn lateness_stretches_a_timeout_fivefold_but_never_past_five_seconds() {
    let allowance = |millis| {
        let config = Config { election_timeout: Time::from_millis(millis), ..config() };
        let mut lag = LocalLag::default();
        lag.note(Time::from_secs(60), Time::ZERO, &config);
        lag.allowance(Time::ZERO).as_millis()
    };
    assert_eq!([300, 1000, 2500].map(allowance), [1500, 5000, 5000]);
}

#[test]
fn one_late_wake_up_delays_nothing_but_two_do() {
    let (mut lag, late) = (LocalLag::default(), Time::from_millis(100));
    lag.note(late, Time::ZERO, &config());
    assert_eq!(lag.steady_allowance(Time::ZERO), Time::ZERO);
    assert!(lag.allowance(Time::ZERO) < config().election_timeout);
    lag.note(late, Time::ZERO, &config());
    assert!(lag.steady_allowance(Time::ZERO) > late);
}
