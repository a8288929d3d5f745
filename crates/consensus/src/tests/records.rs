//! R3: how long a permit or an away record binds, and when it may be used.

use super::{e, members, n};
use crate::records::RecordKeeper;
use crate::{EntryId, Members, Records, Time};

fn at(seconds: u64) -> Time {
    Time::from_secs(seconds)
}

pub fn permit_for(trio: &[usize]) -> Records {
    let mut keeper = RecordKeeper::new(Records::default());
    assert!(keeper.record_permit(members(trio)));
    keeper.to_saved()
}

/// The records of a node that had promised up to `promised` when the member went on record as away.
pub fn away(number: usize, promised: EntryId) -> Records {
    let mut keeper = RecordKeeper::new(Records::default());
    for _ in 0..2 {
        assert!(keeper.follow_attendance(members(&[number]), Some(n(number)), promised.term_index(), at(0)));
        keeper.on_synced(at(0));
    }
    keeper.to_saved()
}

#[test]
fn a_permit_ages_from_its_sync_and_afresh_after_it_was_dropped() {
    let (mut keeper, trio) = (RecordKeeper::new(Records::default()), members(&[1, 2, 3]));
    assert!(keeper.record_permit(trio));
    assert!(!keeper.is_aged(trio, Time::MAX));
    keeper.on_synced(at(2));
    keeper.on_synced(at(5));
    assert!(!keeper.is_aged(trio, at(1)) && keeper.is_aged(trio, at(2)));

    assert!(keeper.release(None, e(1).term_index(), at(5)));
    assert!(keeper.record_permit(trio));
    assert!(!keeper.is_aged(trio, Time::MAX));
}

#[test]
fn permits_are_kept_until_four_nodes_hold_all_that_is_owed_and_then_rule_out_only_what_comes_later() {
    let (mut keeper, trio) = (RecordKeeper::new(Records::unreadable()), members(&[1, 2, 3]));
    keeper.owe_exactly(e(5).term_index());
    assert!(!keeper.release(None, e(4).term_index(), at(0)));
    assert!(keeper.release(None, e(5).term_index(), at(0)));
    assert_eq!([4, 5].map(|target| keeper.to_saved().rule_out(trio, e(target).term_index())), [false, true]);
}

#[test]
fn each_permit_is_dropped_once_what_was_promised_under_it_is_committed() {
    let (mut keeper, old, new) =
        (RecordKeeper::new(Records::default()), members(&[1, 2, 3]), members(&[1, 2, 4]));
    for (trio, promise) in [(old, e(3)), (new, e(9))] {
        assert!(keeper.record_permit(trio));
        keeper.owe(trio, promise.term_index());
    }
    assert!(!keeper.release(Some(new), e(2).term_index(), at(0)));
    assert!(keeper.release(Some(new), e(3).term_index(), at(0)));
    assert!(!keeper.release(Some(new), e(9).term_index(), at(0)));
    let rules_out = |(trio, target)| keeper.to_saved().rule_out(trio, e(target).term_index());
    assert_eq!([(old, 2), (old, 3), (new, 9)].map(rules_out), [false, true, false]);
}

#[test]
fn a_dropped_permit_may_come_back_until_the_drop_has_aged() {
    let (mut keeper, trio) = (RecordKeeper::new(Records::unreadable()), members(&[1, 2, 3]));
    assert!(keeper.release(None, e(1).term_index(), at(0)));
    assert!(keeper.may_show_permit(trio, Time::MAX));
    keeper.on_synced(at(2));
    assert_eq!([1, 2].map(|now| keeper.may_show_permit(trio, at(now))), [true, false]);
}

#[test]
fn a_permit_that_a_boot_finds_ages_afresh() {
    let (mut keeper, trio) = (RecordKeeper::new(permit_for(&[1, 4, 5])), members(&[1, 4, 5]));
    assert!(!keeper.is_aged(trio, Time::MAX));
    keeper.on_synced(at(2));
    assert_eq!([1, 2].map(|now| keeper.is_aged(trio, at(now))), [false, true]);
}

#[test]
fn a_member_that_is_back_counts_only_once_that_has_aged_afresh_after_a_boot() {
    let mut keeper = RecordKeeper::new(away(5, e(1)));
    let hears_all = |keeper: &mut RecordKeeper, now| {
        _ = keeper.follow_attendance(Members::default(), None, e(1).term_index(), at(now));
        keeper.without()
    };
    assert_eq!(hears_all(&mut keeper, 0), Some(n(5)));
    assert!(keeper.to_saved().away().is_none() && !away(5, e(1)).may_stand_for(&keeper.to_saved()));
    keeper.on_synced(at(2));
    assert_eq!(hears_all(&mut RecordKeeper::new(keeper.to_saved()), 9), Some(n(5)));
    assert_eq!([1, 2].map(|now| hears_all(&mut keeper, now)), [Some(n(5)), None]);
}
