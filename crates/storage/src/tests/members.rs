//! A directory keeps its id for as long as it can prove it, and a boot finds every configuration (R11, R12).

use super::disk::{TestDisk, TestMemory};
use super::{DIRECTORY, FALLBACK, LEADER, Node, SEGMENT, configuration, reopen, settings};
use crate::metadata::{self, COPIES};
use crate::segments::{Name, parse_name};
use crate::{Boot, Disk, Fallback, Settings, Storage, configurations};
use caulk_consensus::{DirectoryId, Memo, MemoFile, Metadata, Write};
use std::sync::Arc;

const FRESH: DirectoryId = DirectoryId(0xf4e5);
const PEERS: DirectoryId = DirectoryId(0xbeef);

fn three_segments() -> Node {
    let mut node = Node::new();
    while node.append(&[900]).range.last.end < 2 * SEGMENT + 100 {}
    node.save();
    node
}

fn start(disk: &TestDisk, memory: &mut TestMemory) -> Boot {
    let fallback = Fallback { directory: Some(FRESH), ..FALLBACK };
    Storage::open(Arc::new(disk.clone()), memory, settings(), 2, fallback).unwrap().unwrap()
}

fn remove_metadata(disk: &TestDisk) {
    (0..COPIES).for_each(|copy| disk.remove(&metadata::name(copy)).unwrap());
}

/// As if the first segment had been lost, and copied back from a peer.
fn give_a_segment_a_peers_name(node: &Node) {
    let own = node.segment(0);
    node.disk.rename(&own, &Name { directory: PEERS, ..parse_name(&own).unwrap() }.to_string()).unwrap();
}

#[test]
fn the_id_outlasts_the_loss_of_all_metadata_but_not_of_everything() {
    let mut node = three_segments();
    node.write(Write::Memo(Box::default())).unwrap();
    let mut identify = |disk: &TestDisk| {
        let boot = start(disk, &mut node.memory);
        (boot.storage.directory(), boot.found.memo.unwrap().is_same_directory)
    };
    assert_eq!(identify(&node.disk), (DIRECTORY, true));
    remove_metadata(&node.disk);
    assert_eq!(identify(&node.disk), (DIRECTORY, true));
    assert_eq!(identify(&TestDisk::default()), (FRESH, false));
}

#[test]
fn a_copy_gets_a_new_id_and_keeps_all_that_it_holds_even_if_its_first_start_is_cut_short() {
    let node = three_segments();
    node.disk.state().origin.inode += 1;
    // Neither start saves the metadata, so the second finds the segments under other names than that has.
    for _ in 0..2 {
        let boot = start(&node.disk, &mut TestMemory::default());
        assert_eq!((boot.storage.directory(), &boot.found.holdings), (FRESH, &node.metadata.holdings));
        assert_eq!(boot.found.metadata.as_ref(), Some(&node.metadata));
    }
}

#[test]
fn a_segment_from_a_peer_is_taken_in_and_does_not_change_the_id() {
    let node = three_segments();
    give_a_segment_a_peers_name(&node);
    let boot = start(&node.disk, &mut TestMemory::default());
    assert_eq!((boot.storage.directory(), &boot.found.holdings), (DIRECTORY, &node.metadata.holdings));
    remove_metadata(&node.disk);
    assert_eq!(start(&node.disk, &mut TestMemory::default()).storage.directory(), DIRECTORY);
}

#[test]
fn with_no_metadata_and_names_that_disagree_it_is_a_new_directory_that_keeps_its_entries() {
    let node = three_segments();
    give_a_segment_a_peers_name(&node);
    remove_metadata(&node.disk);
    let boot = start(&node.disk, &mut TestMemory::default());
    assert_eq!((boot.storage.directory(), &boot.found.holdings), (FRESH, &node.metadata.holdings));
}

#[test]
fn a_directory_with_a_packed_backup_is_opened_only_to_unpack_it() {
    let disk = TestDisk::default();
    crate::Disk::create(&disk, crate::PACKED_BACKUP).unwrap();
    let open = |is_unpacking| {
        let settings = Settings { is_unpacking, ..settings() };
        Storage::open(Arc::new(disk.clone()), &mut TestMemory::default(), settings, 1, FALLBACK)
    };
    Node::found((), open(true).unwrap().unwrap().storage);
    assert!(matches!(open(false), Err(crate::OpenError::Refused(crate::Refusal::Packed))));
    crate::Disk::remove(&disk, crate::PACKED_BACKUP).unwrap();
    assert_eq!(reopen(&disk).storage.directory(), FALLBACK.directory.unwrap());
}

#[test]
fn a_boot_finds_the_configuration_in_each_entry_that_the_metadata_does_not_list() {
    let mut node = Node::new();
    let mut draft = node.storage.view().draft(node.metadata.synced_to.end(), LEADER, configuration().into());
    draft.push(b"data");
    draft.push_trim(node.metadata.trim);
    draft.push_configuration();
    let batch = node.put(draft.finish(0));
    let stated = Vec::from_iter(batch.configurations.iter().map(|logged| logged.at.index.0));
    assert_eq!(stated, [1, 3, 4]);
    assert_eq!(configurations(&batch), batch.configurations);
    assert_eq!(reopen(&node.disk).found.configurations, batch.configurations);
    node.save();
    assert_eq!(reopen(&node.disk).found.configurations, []);
}

#[test]
fn a_memo_that_outgrows_its_room_is_reported_and_still_tells_a_wiped_disk_where_the_log_ended() {
    let mut node = three_segments();
    node.memory.room = Some(200);
    let Metadata { hard_state, synced_to: chain, configurations, trim, .. } = node.metadata.clone();
    let (end, memo) = (chain.end().term_index(), Some(Memo { hard_state, chain, configurations, trim }));
    node.write(Write::Memo(Box::new(MemoFile { memo, ..MemoFile::default() }))).unwrap();
    assert!(node.storage.memo_error().is_some());
    let kept = start(&TestDisk::default(), &mut node.memory).found.memo.unwrap();
    assert_eq!((kept.is_revoked, kept.file.remembered), (true, end));
}
