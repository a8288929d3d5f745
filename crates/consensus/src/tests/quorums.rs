//! R3 and R13: which replies make a quorum, and which commits must age.

use super::{config, founders, members, n, node};
use crate::context::LocalLag;
use crate::quorum::Voters;
use crate::records::Conditions;
use crate::{Config, Configuration, Exposure, Introduction, Member, Members, Outage, Roster, Time};

fn is_quorum(size: usize, willing: &[usize], conditions: impl Fn(Member) -> Conditions + Copy) -> bool {
    Voters::of(&founders(size)).quorums(members(willing), conditions).next().is_some()
}

fn naming(trio: &[usize]) -> Conditions {
    Conditions { roster: Roster { trio: Some(members(trio)), ..Roster::default() }, ..Conditions::default() }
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
    assert!(!is_quorum(5, &[1, 2], |_| naming(&[1, 2])));
    assert!(!is_quorum(5, &[1, 2], |_| naming(&[1, 2, 3])));
}

#[test]
fn three_are_a_quorum_only_if_each_names_that_very_trio() {
    let with =
        |third| is_quorum(5, &[1, 2, 3], move |voter| if voter == n(3) { third } else { naming(&[1, 2, 3]) });
    assert!(with(naming(&[1, 2, 3])));
    assert!(!with(Conditions::default()));
    assert!(!with(naming(&[3, 4, 5])));
}

#[test]
fn nobody_counts_together_with_a_member_that_it_has_on_record_as_away() {
    let n1_without_n5 = |voter| {
        let roster = Roster {
            away: members(&[5]).filter(|_| voter == n(1)),
            trio: Some(members(&[1, 2, 5])),
            ..Roster::default()
        };
        Conditions { roster, ..Conditions::default() }
    };
    assert!(!is_quorum(5, &[1, 2, 3, 5], n1_without_n5));
    assert!(is_quorum(5, &[1, 2, 3, 4], n1_without_n5) && is_quorum(5, &[2, 3, 4, 5], n1_without_n5));
}

#[test]
fn any_majority_elects_once_its_votes_have_aged_whatever_its_records_say() {
    let elects = |aged: &[usize]| {
        let roster = Roster { away: members(&[1, 2, 3]), ..Roster::default() };
        let is_aged = |voter| members(aged).contains(voter);
        let conditions = |voter| Conditions {
            roster,
            is_vote_aged: is_aged(voter),
            may_show_mark: true,
            ..Conditions::default()
        };
        Voters::of(&founders(5)).aged_majority(members(&[1, 2, 3, 4]), conditions)
    };
    assert_eq!([elects(&[1, 2, 3]), elects(&[1, 2, 5])], [Some(members(&[1, 2, 3])), None]);
}

#[test]
fn smaller_clusters_use_plain_majorities() {
    let is_quorum = |size, willing| is_quorum(size, willing, |_| Conditions::default());
    assert!(is_quorum(4, &[1, 2, 4]) && is_quorum(3, &[1, 3]) && is_quorum(2, &[1, 2]) && is_quorum(1, &[1]));
    assert!(!is_quorum(4, &[1, 2]) && !is_quorum(3, &[1]) && !is_quorum(2, &[1]));
}

#[test]
fn by_default_an_entry_must_age_unless_four_hold_it_or_every_voter() {
    let exposure = |racks, holders: &[usize]| in_racks(racks).exposure(members(holders), Outage::Three);
    for racks in ["     ", "aaaaa", "aabbc", "abcde", "aaa  ", "    ", "abcd"] {
        assert_eq!(exposure(racks, &[2, 3, 4]), Some(Exposure::FewDisks));
        assert_eq!(exposure(racks, &[1, 2, 3, 4]), None);
    }
    assert_eq!(exposure("abc", &[1, 3]), Some(Exposure::FewDisks));
    assert_eq!([exposure("aaa", &[1, 2, 3]), exposure("  ", &[1, 2]), exposure(" ", &[1])], [None; 3]);
}

#[test]
fn four_in_one_rack_must_age_it_too() {
    for outage in [Outage::Three, Outage::Rack] {
        let exposure = |holders: &[usize]| in_racks("aaaab").exposure(members(holders), outage);
        assert_eq!([exposure(&[1, 2, 3, 4]), exposure(&[1, 2, 3, 5])], [Some(Exposure::OneRack), None]);
    }
}

#[test]
fn where_only_a_rack_fails_two_labels_are_enough_and_a_missing_one_is_no_label() {
    let is_exposed = |racks| in_racks(racks).exposure(members(&[1, 2, 3]), Outage::Rack).is_some();
    assert_eq!(["aabbc", "a b  "].map(is_exposed), [false; 2]);
    assert_eq!(["aaabc", "aa bb", "   ab", "aaaaa", "     "].map(is_exposed), [true; 5]);
}

#[test]
fn where_all_may_fail_every_entry_must_age() {
    for (racks, holders) in [("abcde", &[1, 2, 3, 4, 5][..]), (" ", &[1])] {
        assert_eq!(in_racks(racks).exposure(members(holders), Outage::All), Some(Exposure::EveryDisk));
    }
}

#[test]
fn three_share_a_rack_unless_every_voter_is_in_it() {
    let share = |racks| in_racks(racks).share_a_rack(members(&[1, 2, 3]));
    assert_eq!(["aaabc", "aaa  ", "aabbc", "aaaaa", "     "].map(share), [true, true, false, false, false]);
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

#[test]
fn a_standstill_in_a_sync_does_not_put_off_suspicion_but_two_of_them_do() {
    let (mut lag, at) = (LocalLag::default(), Time::from_millis);
    lag.sleeps_until(at(10_050));
    lag.note(at(4000), at(14_000), &config());
    lag.woke(at(14_001), &config());
    assert_eq!((lag.steady_allowance(at(14_001)), lag.allowance(at(14_001))), (Time::ZERO, at(5000)));
    lag.note(at(2000), at(16_001), &config());
    assert_eq!(lag.steady_allowance(at(16_001)), at(5000));
}

pub fn every_subset(of: Members) -> impl Iterator<Item = Members> {
    (0..=of.len()).flat_map(move |size| of.subsets(size))
}

/// All that can form, if the voters name whichever trio it takes.
fn every_quorum(voters: &Voters) -> Vec<Members> {
    let among = |willing| {
        let roster = Roster { trio: Some(willing), ..Roster::default() };
        voters.quorums(willing, move |_| Conditions { roster, ..Conditions::default() })
    };
    every_subset(voters.all()).flat_map(among).collect()
}

#[test]
fn a_recovery_allows_for_every_quorum_that_can_commit() {
    for voters in (1..=5).map(|size| Voters::of(&founders(size))) {
        let quorums = every_quorum(&voters);
        for others in every_subset(voters.all()) {
            let mut within = quorums.iter().filter(|&&quorum| others.contains_all(quorum));
            assert_eq!(voters.may_have_formed_a_quorum(others, |_| false), within.clone().next().is_some());
            assert!(within.all(|&formed| voters.may_have_formed_a_quorum(others, |quorum| quorum != formed)));
        }
    }
}

#[test]
fn it_is_a_blackout_just_if_all_the_holders_of_a_commit_that_need_not_age_are_unproven() {
    for survives in [Outage::Three, Outage::Rack, Outage::All] {
        let rules = Config { survives, ..config() }.rules();
        for voters in
            [" ", "ab", "aab", "abc", "aabb", "     ", "aaaab", "aaabc", "aabbc", "aa  b"].map(in_racks)
        {
            let quorums = every_quorum(&voters);
            let commit_at_once = |holders: Members| {
                quorums.iter().any(|&quorum| holders.contains_all(quorum))
                    && rules.exposure(&voters, holders).is_none()
            };
            for unproven in every_subset(voters.all()) {
                assert_eq!(
                    rules.may_drop_a_commit(&voters, unproven),
                    every_subset(unproven).any(commit_at_once)
                );
            }
        }
    }
}
