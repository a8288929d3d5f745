//! A keeper's files.

use super::*;
use crate::tests::disk::Call;
use crate::{BadBatch, KeeperStore, Refusal, inspect};
use caulk_consensus::KeeperState;

fn open_store(disk: &TestDisk) -> Result<(KeeperStore, KeeperState), OpenError> {
    let settings = Settings { versions: Versions::SUPPORTED, io_unit_bytes: 16 * BLOCK, ..settings() };
    KeeperStore::open(Arc::new(disk.clone()), settings, Some((CLUSTER, Version::THIRD))).map(Option::unwrap)
}

fn batches(count: usize) -> Vec<Batch> {
    let mut leader = Node::new();
    Vec::from_iter((0..count).map(|_| leader.append(&[20])))
}

/// A keeper that has saved twice, and holds `batches`.
fn holding(batches: &[Batch]) -> (TestDisk, KeeperStore) {
    let disk = TestDisk::default();
    let (mut store, state) = open_store(&disk).unwrap();
    (0..2).for_each(|_| store.save(&state).unwrap());
    batches.iter().for_each(|batch| store.put(LEADER.term, batch.clone()).unwrap());
    store.sync().unwrap();
    (disk, store)
}

fn ranges(store: &KeeperStore) -> Vec<EntryRange> {
    store.held().map(|batch| batch.range).collect()
}

#[test]
fn a_start_finds_the_entries_their_end_and_their_configurations() {
    let batches = batches(3);
    let (disk, _) = holding(&batches);
    let (mut store, state) = open_store(&disk).unwrap();
    assert_eq!((state.term, state.end), (LEADER.term, batches[2].range.last));
    assert_eq!(Vec::from_iter(store.held().map(|batch| batch.configurations.len())), [1, 0, 0]);
    let read = store.read(LEADER, &(0..Offset::MAX)).unwrap().unwrap();
    assert!(crate::verify(CLUSTER, &read) && read.range.last == state.end);
    let found = inspect(Arc::new(disk), Versions::SUPPORTED).unwrap();
    assert!(found.is_keeper && found.damage.is_empty() && found.last_index == state.end.index.0, "{found:?}");
}

#[test]
fn a_flip_anywhere_costs_at_most_one_batch_and_changes_none() {
    let batches = batches(3);
    let (whole, _) = holding(&batches);
    for (name, length) in whole.list().unwrap() {
        for at in 0..length as usize {
            let disk = whole.copy();
            disk.change(&name, |file| file[at] ^= 1 << (at % 8));
            let (mut store, _) = open_store(&disk).unwrap();
            let held = ranges(&store);
            assert!(held.len() >= 2, "{name}+{at}");
            for batch in batches.iter().filter(|batch| held.contains(&batch.range)) {
                assert_eq!(store.read(LEADER, &batch.range.span()).unwrap().unwrap().bytes, batch.bytes);
            }
            // The last record may have been torn.
            let is_reported = !inspect(Arc::new(disk), Versions::SUPPORTED).unwrap().damage.is_empty();
            assert_eq!(is_reported, held.contains(&batches[2].range), "{name}+{at}");
        }
    }
}

#[test]
fn damage_that_a_read_finds_is_no_longer_offered() {
    let batches = batches(2);
    let (disk, mut store) = holding(&batches);
    disk.change(&disk.list().unwrap()[0].0, |shelf| shelf[200] ^= 1);
    assert_eq!(store.read(LEADER, &(0..Offset::MAX)), Err(BadBatch::Damaged(batches[0].range)));
    assert_eq!(store.read(LEADER, &(0..Offset::MAX)).unwrap().unwrap().bytes, batches[1].bytes);
}

#[test]
fn a_shelf_that_cannot_be_read_is_neither_filled_nor_removed_and_is_found_later() {
    let batches = batches(3);
    for is_at_a_start in [true, false] {
        let (disk, mut store) = holding(&batches[..1]);
        disk.state().unreadable = Some("keeper-shelf-0");
        if is_at_a_start {
            store = open_store(&disk).unwrap().0;
        } else {
            assert_eq!(store.read(LEADER, &(0..Offset::MAX)), Err(BadBatch::Unreadable(batches[0].range)));
        }
        assert!(store.read_again(&KeeperState::default()).is_empty() && store.is_partly_unread());
        store.remove_a_spare_shelf();
        store.put(LEADER.term, batches[2].clone()).and_then(|()| store.sync()).unwrap();

        disk.state().unreadable = None;
        assert_eq!(store.read_again(&KeeperState::default()), [(LEADER.term, batches[0].range)]);
        assert!(!store.is_partly_unread());
        assert_eq!(ranges(&store), [batches[0].range, batches[2].range]);
    }
}

#[test]
fn a_shelf_that_was_given_up_unread_is_not_filled_again() {
    let batches = batches(2);
    let (disk, _) = holding(&batches[..1]);
    disk.state().unreadable = Some("keeper-shelf-0");
    let mut store = open_store(&disk).unwrap().0;
    store.give_up_unread();
    store.put(LEADER.term, batches[1].clone()).and_then(|()| store.sync()).unwrap();
    assert_eq!(store.read(LEADER, &(0..Offset::MAX)).unwrap().unwrap().range, batches[1].range);
}

#[test]
fn a_batch_of_over_256_mib_is_read_back() {
    let batch = Batch { bytes: vec![0; 257 << 20].into(), ..batches(1).remove(0) };
    let (_, mut store) = holding(std::slice::from_ref(&batch));
    assert!(store.read(LEADER, &batch.range.span()).unwrap().unwrap().bytes == batch.bytes);
}

#[test]
fn a_failure_forgets_just_what_was_not_synced() {
    let faults: [fn(&mut disk::State, bool); 3] = [
        |disk, is_on| disk.is_full = is_on,
        |disk, is_on| disk.syncs_fail = is_on,
        |disk, is_on| disk.tears_after = is_on.then_some(0),
    ];
    let batches = batches(3);
    for fault in faults {
        let (disk, mut store) = holding(&batches[..1]);
        for (batch, fails) in [(&batches[1], true), (&batches[2], false)] {
            fault(&mut disk.state(), fails);
            assert_eq!(store.put(LEADER.term, batch.clone()).and_then(|()| store.sync()).is_err(), fails);
        }
        assert_eq!(ranges(&store), [batches[0].range, batches[2].range]);
        assert!(ranges(&store).iter().all(|range| ranges(&open_store(&disk).unwrap().0).contains(range)));
    }
}

#[test]
fn shelves_are_used_again_and_entries_that_come_together_share_a_sync() {
    let (batches, (disk, mut store), mut state) = (batches(400), holding(&[]), KeeperState::default());
    disk.state().calls = Some(Vec::new());
    for (number, four) in batches.chunks(4).enumerate() {
        state.released = batches[(4 * number).saturating_sub(30)].range.after.term_index();
        store.release(&state);
        four.iter().for_each(|batch| store.put(LEADER.term, batch.clone()).unwrap());
        store.sync().unwrap();
    }
    let syncs =
        disk.state().calls.take().unwrap().iter().filter(|(_, call)| matches!(call, Call::Sync)).count();
    assert!((100..120).contains(&syncs) && disk.list().unwrap().len() <= 6, "{syncs}, {:?}", disk.list());
    store.save(&state).unwrap();
    assert_eq!(
        ranges(&open_store(&disk).unwrap().0),
        Vec::from_iter(batches[366..].iter().map(|it| it.range))
    );

    state.released = batches[399].range.last.term_index();
    store.release(&state);
    while store.has_only_spare_shelves() {
        store.remove_a_spare_shelf();
    }
    assert_eq!((disk.list().unwrap().len(), store.held_bytes()), (3, 0));
}

#[test]
fn neither_a_keeper_nor_a_voter_touches_the_others_directory() {
    let (voters, keepers) = (Node::new().disk, holding(&batches(1)).0);
    let files = || [&voters, &keepers].map(|disk| disk.state().files.clone());
    let before = files();
    assert!(matches!(open_store(&voters), Err(OpenError::Refused(Refusal::NotAKeepers))));
    let as_voter = open(keepers.clone(), Settings { versions: Versions::SUPPORTED, ..settings() });
    assert!(matches!(as_voter, Err(OpenError::Refused(Refusal::AKeepers))));
    assert_eq!(files(), before);
}

/// A power-safe keeper at version 5, which saves its state only when it must.
fn backing(disk: &TestDisk, batches: &[Batch]) -> (KeeperStore, KeeperState) {
    let (mut store, mut state) = open_store(disk).unwrap();
    store.raise_version(Version::FIFTH);
    store.is_power_safe = true;
    for batch in batches {
        state.released = batch.range.after.term_index();
        store.release(&state);
        store.put(LEADER.term, batch.clone()).and_then(|()| store.sync()).unwrap();
        state.end = batch.range.last;
        if store.must_describe(&state) {
            store.save_every_copy(&state).unwrap();
        }
    }
    (store, state)
}

#[test]
fn whatever_one_file_loses_a_power_safe_disk_shows_its_end_or_says_that_it_cannot() {
    let (batches, whole) = (batches(70), TestDisk::default());
    backing(&whole, &batches);
    assert!(inspect(Arc::new(whole.copy()), Versions::SUPPORTED).unwrap().damage.is_empty());
    let mut doubts = 0;
    type Harm<'a> = &'a dyn Fn(&mut Vec<u8>);
    for (name, length) in whole.list().unwrap() {
        for at in (0..length as usize).step_by(BLOCK as usize / 2) {
            let harms: [Harm; 4] =
                [&|file| file[at] ^= 1, &|file| file[at..].fill(0), &|file| file[..at].fill(0), &|file| {
                    file.truncate(at)
                }];
            for (number, harm) in harms.into_iter().enumerate() {
                let disk = whole.copy();
                disk.change(&name, harm);
                let (mut store, state) = open_store(&disk).unwrap();
                let is_lost = store.take_lost_end();
                assert!(is_lost || state.end == batches[69].range.last, "{name}+{at}, harm {number}");
                assert!(!is_lost || number > 0, "a flip at {name}+{at} hides the end");
                doubts += u32::from(is_lost);
            }
        }
    }
    assert!(doubts > 0);
}

#[test]
fn a_power_safe_disk_that_gives_its_shelves_back_has_not_lost_its_end() {
    let (batches, disk) = (batches(3), TestDisk::default());
    let (mut store, mut state) = backing(&disk, &batches);
    state.released = state.end.term_index();
    store.release(&state);
    while store.has_only_spare_shelves() {
        store.remove_a_spare_shelf();
        let (mut restarted, found) = open_store(&disk.copy()).unwrap();
        assert!(!restarted.take_lost_end() && found.end == state.end);
        store.save_every_copy(&state).unwrap();
    }
    assert_eq!(disk.list().unwrap().len(), 3);
}

#[test]
fn inspect_misses_the_entries_that_a_power_safe_disk_has_lost_but_not_a_torn_one() {
    let (batches, whole) = (batches(6), TestDisk::default());
    backing(&whole, &batches);
    let (shelf, length) = whole.list().unwrap().into_iter().find(|(name, _)| name.contains("shelf")).unwrap();
    let is_damaged_at = |length: u64| {
        let disk = whole.copy();
        disk.change(&shelf, |file| file.truncate(length as usize));
        !inspect(Arc::new(disk), Versions::SUPPORTED).unwrap().damage.is_empty()
    };
    assert_eq!([length, length - 1, length / 2, 0].map(is_damaged_at), [false, false, true, true]);
}
