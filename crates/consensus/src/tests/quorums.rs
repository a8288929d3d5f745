//! R3: which replies make a quorum, and how long a permit binds.

use super::{config, e, members};
use crate::context::LocalLag;
use crate::hard_state::Permits;
use crate::quorum::{Trios, is_quorum};
use crate::{Config, Member, Time};

#[test]
fn any_four_are_a_quorum_and_no_two_are() {
    assert!(is_quorum(&config(5), members(&[1, 2, 4, 5]), |_| None));
    assert!(!is_quorum(&config(5), members(&[1, 2]), |_| Some(members(&[1, 2]))));
}

#[test]
fn three_are_a_quorum_only_if_each_has_a_permit_for_that_very_trio() {
    let (trio, third) = (members(&[1, 2, 3]), Member::new(2));
    let with = |thirds| is_quorum(&config(5), trio, |voter| if voter == third { thirds } else { Some(trio) });
    assert!(with(Some(trio)));
    assert!(!with(None));
    assert!(!with(Some(members(&[3, 4, 5]))));
}

#[test]
fn smaller_clusters_use_plain_majorities() {
    assert!(is_quorum(&config(3), members(&[1, 3]), |_| None));
    assert!(!is_quorum(&config(3), members(&[1]), |_| None));
    assert!(is_quorum(&config(1), members(&[1]), |_| None));
}

#[test]
fn a_permit_ages_from_its_sync_and_afresh_after_it_was_dropped() {
    let (mut permits, trio, at) = (Permits::new(Trios::default()), members(&[1, 2, 3]), Time::from_secs);
    assert!(permits.record(trio));
    assert!(!permits.is_aged(trio, Time::MAX));
    permits.synced(at(2));
    permits.synced(at(5));
    assert!(!permits.is_aged(trio, at(1)) && permits.is_aged(trio, at(2)));

    assert!(permits.release(e(1).term_index(), Time::ZERO));
    assert!(permits.record(trio));
    assert!(!permits.is_aged(trio, Time::MAX));
}

#[test]
fn permits_are_kept_until_four_nodes_hold_all_that_is_owed() {
    let mut permits = Permits::new(Trios::ALL);
    permits.owe(e(5).term_index());
    assert!(!permits.release(e(4).term_index(), Time::ZERO));
    assert!(permits.release(e(5).term_index(), Time::ZERO));
    assert_eq!(permits.held(), Trios::default());
}

#[test]
fn a_dropped_permit_may_come_back_until_the_drop_has_aged() {
    let (mut permits, at) = (Permits::new(Trios::ALL), Time::from_secs);
    assert!(permits.release(e(1).term_index(), at(0)));
    assert_eq!(permits.held_or_just_dropped(Time::MAX), Trios::ALL);
    permits.synced(at(2));
    assert_eq!([1, 2].map(|now| permits.held_or_just_dropped(at(now))), [Trios::ALL, Trios::default()]);
}

#[test]
fn strain_stretches_a_timeout_fivefold_but_never_past_five_seconds() {
    let patience = |millis| {
        let config = Config { election_timeout: Time::from_millis(millis), ..config(5) };
        let mut strain = LocalLag::default();
        strain.note(Time::from_secs(60), Time::ZERO, &config);
        strain.allowance(Time::ZERO).as_millis()
    };
    assert_eq!([300, 1000, 2500].map(patience), [1500, 5000, 5000]);
}
