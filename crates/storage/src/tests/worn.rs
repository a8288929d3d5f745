//! H623: a bad block that no write cures.

use super::disk::TestDisk;
use super::{Node, SEGMENT, reopen};
use crate::segments::{SUCCESSOR, WORN};
use caulk_consensus::{Batch, Write};

/// The first block of this batch is bad, and the node has noticed.
fn with_a_bad_block() -> (Node, Batch) {
    let mut node = Node::new();
    node.append(&[30]);
    let batch = node.append(&[300]);
    node.save();
    node.disk.state().bad_block = Some((node.segment(0), batch.range.after.end));
    node.storage = reopen(&node.disk).storage;
    node.write(Write::Cut(batch.range.last.end)).unwrap();
    (node, batch)
}

fn repaired() -> Node {
    let (mut node, batch) = with_a_bad_block();
    node.write(Write::Put(batch)).unwrap();
    node
}

fn has(disk: &TestDisk, prefix: &str) -> bool {
    disk.state().files.keys().any(|name| name.starts_with(prefix))
}

#[test]
fn a_repair_that_cannot_be_read_back_goes_to_a_new_file_and_later_entries_too() {
    let mut node = repaired();
    node.append(&[10]);
    assert_eq!(reopen(&node.disk).found.holdings, node.metadata.holdings);
}

#[test]
fn a_crash_between_the_renames_loses_nothing() {
    let node = repaired();
    let name = node.segment(0);
    crate::Disk::rename(&node.disk, &name, &format!("{SUCCESSOR}{name}")).unwrap();
    assert_eq!(reopen(&node.disk).found.holdings, node.metadata.holdings);
}

#[test]
fn a_disk_that_drops_the_copy_loses_only_the_repair() {
    let (mut node, batch) = with_a_bad_block();
    node.write(Write::Put(batch.clone())).unwrap();
    node.disk.change(&node.segment(0), |file| file.fill(0));
    assert_eq!(reopen(&node.disk).found.holdings, node.holdings_without(&[batch.range]));
}

#[test]
fn a_repair_fails_if_there_is_no_room_for_the_copy() {
    let (mut node, batch) = with_a_bad_block();
    node.disk.state().is_full = true;
    assert!(node.write(Write::Put(batch)).unwrap_err().is_disk_full());
    assert!(!has(&node.disk, SUCCESSOR) && !has(&node.disk, WORN));
}

#[test]
fn a_worn_file_goes_with_its_segment() {
    let mut node = repaired();
    let trim = node.append(&[SEGMENT as usize]).range.last;
    node.storage = reopen(&node.disk).storage;
    node.write(Write::Cut(trim.end)).unwrap();
    assert!(has(&node.disk, WORN));
    node.metadata.holdings = Default::default();
    (node.metadata.trim, node.metadata.synced_to) = (trim, caulk_consensus::Chain::at(trim));
    node.write(Write::DeleteLog(trim.end)).unwrap();
    for _ in 0..crate::metadata::COPIES {
        node.write(Write::SaveOneCopy { metadata: Box::new(node.metadata.clone()), refresh: true }).unwrap();
    }
    node.storage.take_removals().expect("a file is out of use")();
    assert!(!has(&node.disk, WORN));
}
