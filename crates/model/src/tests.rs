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
    (Switch::NoEpochs, 4_910),
    (Switch::UnagedEpoch, 181_488),
    (Switch::HastyTrio, 9_404),
    (Switch::HastyRack, 7_777),
    (Switch::AgedAtBoot, 157),
    (Switch::InstantReturner, 157),
    (Switch::NoAnnounce, 46),
    (Switch::UnagedAnnounce, 8_543),
    (Switch::EarlyFinish, 29_766),
    (Switch::OneSidedRecovery, 46),
    (Switch::NoReleased, 27_571),
    (Switch::LearnersServe, 5_361),
    (Switch::LearnersKeepUp, 700),
    (Switch::OwnConfig, 98),
    (Switch::NoAway, 32),
    (Switch::NeverBack, 7),
    (Switch::UnagedReturn, 410),
    (Switch::ClearedAtBoot, 7_077),
    (Switch::NoAwayFloor, 2_990),
    (Switch::OwnQuorums, 166_042),
    (Switch::NoDirectories, 359),
    (Switch::UnnamedCounts, 65_351),
    (Switch::NoVacate, 341),
    (Switch::UnagedVacate, 62_818),
    (Switch::StrangersVouch, 697),
    (Switch::StrangersRuleOut, 7_258),
    (Switch::StrangersDeny, 6_328),
    (Switch::StaleQuorum, 56_571),
];

#[test]
fn the_base_rules_hold() {
    assert_eq!(search(Switch::None, true, 1..4_001).0, None);
}

#[test]
fn the_extended_rules_hold() {
    assert_eq!(search(Switch::Next, true, 1..5_001).0, None);
}

#[test]
fn the_extended_rules_hold_on_honest_disks() {
    assert_eq!(search(Switch::HonestNext, true, 1..1_001).0, None);
}

#[test]
fn every_weakened_variant_is_caught() {
    for &(switch, seed) in COUNTEREXAMPLES {
        let result = schedule::run(seed, switch, true, false, &mut Stats::default());
        assert!(result.is_err(), "{switch:?} passes seed {seed}");
    }
}
