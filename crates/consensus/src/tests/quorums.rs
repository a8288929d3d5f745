//! R3: which replies make a quorum, and how long a permit binds.

use super::{config, e, members};
use crate::Rng;
use crate::permits::{Permits, Serial, Trios, is_quorum};
use crate::strain::Strain;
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
    let (mut permits, trio, at) =
        (Permits::new(Trios::default(), Serial::default()), members(&[1, 2, 3]), Time::from_secs);
    let rng = &mut Rng::new(0);
    assert!(permits.record(trio, rng));
    assert!(!permits.is_aged(trio, Time::MAX));
    permits.synced(at(2));
    permits.synced(at(5));
    assert!(!permits.is_aged(trio, at(1)) && permits.is_aged(trio, at(2)));

    assert!(permits.release(e(1).term_index()));
    assert!(permits.record(trio, rng));
    assert!(!permits.is_aged(trio, Time::MAX));
}

#[test]
fn permits_are_kept_until_four_nodes_hold_all_that_is_owed() {
    let mut permits = Permits::new(Trios::ALL, Serial::default());
    permits.owe(e(5).term_index());
    assert!(!permits.release(e(4).term_index()));
    assert!(permits.release(e(5).term_index()));
    assert_eq!(permits.held(), Trios::default());
}

#[test]
fn permits_that_a_disk_shows_are_not_used_under_a_serial_that_may_have_been_dropped() {
    let (rng, trio) = (&mut Rng::new(0), members(&[1, 2, 3]));
    let serial = Serial::draw(rng);
    assert!(Permits::found(Trios::ALL, serial).release_again(serial));

    let mut permits = Permits::found(Trios::ALL, serial);
    assert!(!permits.release_again(Serial::draw(rng)));
    permits.synced(Time::ZERO);
    assert!(!permits.is_aged(trio, Time::MAX));
    permits.renew(rng);
    permits.synced(Time::ZERO);
    assert!(permits.is_aged(trio, Time::MAX) && permits.serial() != serial);
}

#[test]
fn strain_stretches_a_timeout_fivefold_but_never_past_five_seconds() {
    let patience = |millis| {
        let config = Config { election_timeout: Time::from_millis(millis), ..config(5) };
        let mut strain = Strain::default();
        strain.note(Time::from_secs(60), Time::ZERO, &config);
        strain.patience(Time::ZERO).as_millis()
    };
    assert_eq!([300, 1000, 2500].map(patience), [1500, 5000, 5000]);
}
