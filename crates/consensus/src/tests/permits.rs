//! Version 1: how long a permit or an away record binds, and when it may be used.

use super::{e, members, n};
use crate::records::{ListWriter, Mark, PermitWriter, RecordsWriter};
use crate::{EntryId, Members, Records, Time};

fn at(seconds: u64) -> Time {
    Time::from_secs(seconds)
}

fn writer(records: Records) -> PermitWriter {
    let ListWriter::Permits(permits) = RecordsWriter::new(records).list else { panic!("they are rosters") };
    permits
}

pub fn permit_for(trio: &[usize]) -> Records {
    let mut permits = writer(Records::default());
    assert!(permits.record(members(trio)));
    permits.to_saved(Mark::None)
}

/// The records of a node that had promised up to `promised` when the member went on record as away.
pub fn away(number: usize, promised: EntryId) -> Records {
    let mut permits = writer(Records::default());
    for _ in 0..2 {
        assert!(permits.follow_attendance(members(&[number]), Some(n(number)), promised.term_index(), at(0)));
        permits.on_synced(at(0));
    }
    permits.to_saved(Mark::None)
}

#[test]
fn a_permit_ages_from_its_sync_and_afresh_after_it_was_dropped() {
    let (mut permits, trio) = (writer(Records::default()), members(&[1, 2, 3]));
    assert!(permits.record(trio));
    assert!(!permits.is_aged(trio, Time::MAX));
    permits.on_synced(at(2));
    permits.on_synced(at(5));
    assert!(!permits.is_aged(trio, at(1)) && permits.is_aged(trio, at(2)));

    assert!(permits.release(None, e(1).term_index(), at(5)));
    assert!(permits.record(trio));
    assert!(!permits.is_aged(trio, Time::MAX));
}

#[test]
fn permits_are_kept_until_four_nodes_hold_all_that_is_owed_and_then_rule_out_only_what_comes_later() {
    let (mut permits, trio) = (writer(Records::unreadable()), members(&[1, 2, 3]));
    permits.owe_exactly(e(5).term_index());
    assert!(!permits.release(None, e(4).term_index(), at(0)));
    assert!(permits.release(None, e(5).term_index(), at(0)));
    assert_eq!(
        [4, 5].map(|target| permits.to_saved(Mark::None).deny(trio, e(target).term_index())),
        [false, true]
    );
}

#[test]
fn each_permit_is_dropped_once_what_was_promised_under_it_is_committed() {
    let (mut permits, old, new) = (writer(Records::default()), members(&[1, 2, 3]), members(&[1, 2, 4]));
    for (trio, promise) in [(old, e(3)), (new, e(9))] {
        assert!(permits.record(trio));
        permits.owe(trio, promise.term_index());
    }
    assert!(!permits.release(Some(new), e(2).term_index(), at(0)));
    assert!(permits.release(Some(new), e(3).term_index(), at(0)));
    assert!(!permits.release(Some(new), e(9).term_index(), at(0)));
    let rules_out = |(trio, target)| permits.to_saved(Mark::None).deny(trio, e(target).term_index());
    assert_eq!([(old, 2), (old, 3), (new, 9)].map(rules_out), [false, true, false]);
}

#[test]
fn a_dropped_permit_may_come_back_until_the_drop_has_aged() {
    let (mut permits, trio) = (writer(Records::unreadable()), members(&[1, 2, 3]));
    assert!(permits.release(None, e(1).term_index(), at(0)));
    assert!(permits.may_show(trio, Time::MAX));
    permits.on_synced(at(2));
    assert_eq!([1, 2].map(|now| permits.may_show(trio, at(now))), [true, false]);
}

#[test]
fn a_permit_that_a_boot_finds_ages_afresh() {
    let (mut permits, trio) = (writer(permit_for(&[1, 4, 5])), members(&[1, 4, 5]));
    assert!(!permits.is_aged(trio, Time::MAX));
    permits.on_synced(at(2));
    assert_eq!([1, 2].map(|now| permits.is_aged(trio, at(now))), [false, true]);
}

#[test]
fn a_member_that_is_back_counts_only_once_that_has_aged_afresh_after_a_boot() {
    let mut permits = writer(away(5, e(1)));
    let hears_all = |permits: &mut PermitWriter, now| {
        _ = permits.follow_attendance(Members::default(), None, e(1).term_index(), at(now));
        permits.without()
    };
    assert_eq!(hears_all(&mut permits, 0), Some(n(5)));
    assert!(
        permits.to_saved(Mark::None).away().is_empty()
            && !away(5, e(1)).may_stand_for(&permits.to_saved(Mark::None))
    );
    permits.on_synced(at(2));
    assert_eq!(hears_all(&mut writer(permits.to_saved(Mark::None)), 9), Some(n(5)));
    assert_eq!([1, 2].map(|now| hears_all(&mut permits, now)), [Some(n(5)), None]);
}

#[test]
fn the_rosters_that_permits_become_deny_no_more_than_they_did() {
    let (trio, four) = (members(&[1, 2, 3]), members(&[1, 2, 3, 5]));
    let converted = |records| writer(records).converted(Mark::None, e(7).term_index());
    let denies =
        |records: &Records, quorum| [6, 7].map(|target| records.deny(quorum, e(target).term_index()));
    assert_eq!(denies(&converted(Records::default()), trio), [true, true]);
    assert_eq!(denies(&converted(permit_for(&[1, 2, 3])), trio), [false, true]);
    assert_eq!(denies(&converted(Records::unreadable()), trio), [false, false]);
    assert_eq!(denies(&converted(away(5, e(1))), four), [true, true]);

    // Another copy of the metadata may not have the away record yet, or may still have it.
    let mut unsettled = writer(Records::default());
    assert!(unsettled.follow_attendance(members(&[5]), Some(n(5)), e(1).term_index(), at(0)));
    let rosters = converted(unsettled.to_saved(Mark::None));
    assert_eq!(denies(&rosters, four), [false, false]);
    assert_eq!(rosters.rosters().last().unwrap().away, members(&[5]));
}

#[test]
fn a_copy_with_permits_may_rest_through_the_conversion_and_not_through_the_next_roster() {
    let converted = writer(away(5, e(1))).converted(Mark::None, e(1).term_index());
    assert!(away(5, e(1)).may_stand_for(&converted) && !converted.may_stand_for(&away(5, e(1))));
    assert!(!permit_for(&[1, 2, 3]).may_stand_for(&super::rosters::naming(&[1, 2, 3])));
}
