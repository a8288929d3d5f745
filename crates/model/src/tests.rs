//! The share of the search that every test run makes. results.txt has the long runs.

use crate::schedule;
use crate::search::search;
use crate::switch::Switch;
use crate::world::Stats;

/// For each weakened variant, the first seed at which the long runs saw it fail.
///
/// A change to the scheduler gives every seed a new schedule. `caulk-model weaken` then finds the new ones.
const COUNTEREXAMPLES: &[(Switch, u64)] = &[
    (Switch::Majority, 36),
    (Switch::MajorityElects, 770),
    (Switch::NoAgeing, 415),
    (Switch::EarlyDrop, 80),
    (Switch::LostPermitsEmpty, 45_009),
    (Switch::NoNonces, 119),
    (Switch::IdsFromDisk, 10_622),
    (Switch::ObeyStale, 2_633),
    (Switch::LooseSurvey, 1_964),
    (Switch::QuietDamage, 58_026),
    (Switch::QuietCut, 442),
    (Switch::TrustDisk, 2),
    (Switch::TruncateAtDamage, 1),
    (Switch::DamagedVotes, 3),
    (Switch::OneWitness, 77),
    (Switch::IgnorePermits, 34),
    (Switch::FourAnswers, 16),
    (Switch::KeepOwnTerm, 1),
    (Switch::VoteAgain, 3),
    (Switch::NoSpares, 602),
    (Switch::NoFloor, 299),
    (Switch::NoHeads, 11),
    (Switch::PermitsExcuse, 1_214_988),
    (Switch::BlankDenies, 11),
    (Switch::LiteralPromise, 1_123),
    (Switch::PairReads, 25),
    (Switch::NoTrios, 2),
    (Switch::KeepPermits, 3),
    (Switch::ThreeWitnesses, 7),
    (Switch::TwoLiars, 281),
    (Switch::OneLiarNoPermits, 257),
    (Switch::NoStanding, 88),
    (Switch::AgeAfterBoot, 23),
    (Switch::AgedAtBoot, 810),
    (Switch::InstantReturner, 266),
    (Switch::StandingExcused, 57),
    (Switch::AllTriosStand, 23),
    (Switch::HastyAway, 1_420),
    (Switch::NoAnnounce, 24),
    (Switch::UnagedAnnounce, 3_217),
    (Switch::EarlyFinish, 23_346),
    (Switch::OneSidedRecovery, 56),
    (Switch::NoReleased, 991),
    (Switch::LearnersServe, 262),
    (Switch::LearnersKeepUp, 534),
    (Switch::OwnConfig, 134),
    (Switch::NoAway, 3),
    (Switch::NeverBack, 4),
    (Switch::UnagedReturn, 688),
    (Switch::ClearedAtBoot, 52_140),
    (Switch::NoAwayFloor, 9_477),
    (Switch::NoDirectories, 113),
    (Switch::UnnamedCounts, 21_801),
    (Switch::NoVacate, 4_551),
    (Switch::StrangersVouch, 6),
    (Switch::StrangersRuleOut, 12_919),
    (Switch::StrangersDeny, 7_947),
    (Switch::HastyRack, 3_455),
    (Switch::OwnQuorums, 209_912),
    (Switch::UnnamedNoAway, 397_014),
    (Switch::UnagedVacate, 154_254),
    (Switch::SplitFlag, 285_474),
    (Switch::ForgottenTerms, 316_201),
    (Switch::StaleQuorum, 117_314),
];

#[test]
fn the_base_rules_hold() {
    assert_eq!(search(Switch::None, true, 1..4_001).0, None);
}

#[test]
fn the_extended_rules_hold() {
    assert_eq!(search(Switch::Next, true, 1..4_001).0, None);
}

#[test]
fn the_extended_rules_hold_on_honest_disks() {
    assert_eq!(search(Switch::HonestNext, true, 1..1_001).0, None);
}

#[test]
fn the_extended_rules_hold_if_a_trio_calls_a_member_away() {
    assert_eq!(search(Switch::TrioAway, true, 1..1_001).0, None);
}

#[test]
fn every_weakened_variant_is_caught() {
    for &(switch, seed) in COUNTEREXAMPLES {
        let result = schedule::run(seed, switch, true, false, &mut Stats::default());
        assert!(result.is_err(), "{switch:?} passes seed {seed}");
    }
}
