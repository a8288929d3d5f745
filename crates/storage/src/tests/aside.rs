//! What is set aside can be read back.

use super::{BLOCK, Node, each};
use crate::{ASIDE_CHECKPOINT_PREFIX, ASIDE_PREFIX, Disk, aside::read_aside};
use caulk_consensus::{EntryRange, Write};

const GIVEN_UP: &str = "aside-given-up-0000000001";

/// A log of far more than eight I/O units, and its entries.
fn long_log() -> (Node, Vec<EntryRange>) {
    let mut node = Node::new();
    let entries = (0..100).flat_map(|_| each(&node.append(&[200, 30]))).collect();
    (node, entries)
}

/// The entries in the file, and how many of its blocks are damaged.
fn read(node: &Node, name: &str) -> (Vec<EntryRange>, usize) {
    let (file, length) = (node.disk.open(name).unwrap(), node.disk.state().files[name].len());
    let batches: Vec<_> = read_aside(file, length as u64, BLOCK).collect();
    (
        batches.iter().flatten().flat_map(each).collect(),
        batches.iter().filter(|batch| batch.is_none()).count(),
    )
}

#[test]
fn every_intact_entry_that_is_given_up_is_kept_and_routine_cuts_do_not_push_it_out() {
    let (mut node, mut entries) = long_log();
    node.flip(entries.remove(51).after.end + 70);
    let ranges = Vec::from_iter(node.metadata.holdings.ranges().copied());
    assert_eq!(node.storage.give_up(&ranges).unwrap(), entries.iter().map(EntryRange::bytes).sum::<u64>());
    (0..20).for_each(|_| node.write(Write::SetAside(ranges.clone())).unwrap());
    assert_eq!(node.disk.state().files.keys().filter(|name| name.starts_with(ASIDE_PREFIX)).count(), 1 + 8);
    assert_eq!(read(&node, GIVEN_UP), (entries, 0));
}

#[test]
fn damage_to_the_copy_costs_only_the_entries_near_it() {
    let (mut node, entries) = long_log();
    node.storage.give_up(&Vec::from_iter(node.metadata.holdings.ranges().copied())).unwrap();
    node.disk.change(GIVEN_UP, |file| file[5000] ^= 1);
    let (left, damaged) = read(&node, GIVEN_UP);
    assert!(damaged > 0 && (entries.len() - 4..entries.len()).contains(&left.len()));
}

#[test]
fn a_disk_that_is_short_of_room_keeps_the_first_entries_and_room_for_the_log() {
    let (mut node, entries) = long_log();
    let free = 6 * super::SEGMENT;
    node.disk.state().free_bytes = Some(free);
    let room = node.storage.view().room_to_set_aside().unwrap();
    let kept = node.storage.give_up(&Vec::from_iter(node.metadata.holdings.ranges().copied())).unwrap();
    assert!(room < free && (room..room + 4 * BLOCK).contains(&kept));
    assert!(entries.starts_with(&read(&node, GIVEN_UP).0));
}

#[test]
fn a_checkpoint_that_is_given_up_replaces_no_earlier_one_of_the_same_index() {
    let mut node = Node::new();
    let at = node.append(&[10]).range.last;
    for state in ["first", "second"] {
        node.checkpoint(at, &[state]);
        node.storage.give_up_checkpoint(at.index).unwrap();
    }
    let files = node.disk.list().unwrap();
    assert_eq!(files.iter().filter(|(name, _)| name.starts_with(ASIDE_CHECKPOINT_PREFIX)).count(), 2);
}
