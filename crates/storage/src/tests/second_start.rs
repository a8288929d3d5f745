//! A start saves metadata, which the next start reads. That must not change what the node concludes from its files.

use super::boot::{do_harm, harms};
use super::disk::TestMemory;
use super::{FALLBACK, Node, SEGMENT, configuration_of, owner, settings};
use crate::metadata::{self, COPIES};
use crate::{Disk, Owner, Storage};
use caulk_consensus::{Config, Consensus, Introduction, Metadata, Time};
use proptest::prelude::*;
use proptest::sample::Index as Pick;
use std::sync::Arc;
use std::time::Duration;

fn config(storage: &Storage) -> Config {
    let Owner { name, address } = owner("n1");
    let (directory, versions) = (storage.directory(), super::RELEASED);
    let own = Introduction { name, address, rack: None, directory, versions };
    Config {
        me: own.member(),
        own,
        seeds: Vec::new(),
        fsync_window: Duration::from_secs(2),
        survives: Default::default(),
        strict_recovery: false,
        after_blackout: Default::default(),
        allows_lone_voter_changes: false,
        draw_secret: None,
        heartbeat_interval: Duration::from_millis(100),
        election_timeout: Duration::from_secs(1),
        commit_delay: Duration::from_millis(1),
        io_unit_bytes: 1024,
        io_unit_chunks: 4,
        pin_bytes: 1 << 20,
        far_bytes: 8 << 20,
    }
}

/// Starts after a power loss, carries out that start's writes, and returns all that the node would tell a survey or an operator.
fn start(node: &Node) -> String {
    let memory = &mut TestMemory::default();
    let mut boot =
        Storage::open(Arc::new(node.disk.clone()), memory, settings(), 1, FALLBACK).unwrap().unwrap();
    let mut consensus = Consensus::boot(config(&boot.storage), Time::ZERO, 1, boot.found);
    while let Some(write) = consensus.poll_write() {
        boot.storage.write(write, memory).unwrap();
    }
    format!("{:#?}", consensus.report(None))
}

fn remove_metadata(node: &Node, is_lost: [bool; COPIES]) {
    let lost = (0..COPIES).filter(|&copy| is_lost[copy]);
    lost.for_each(|copy| node.disk.remove(&metadata::name(copy)).unwrap());
}

#[test]
fn a_second_start_without_metadata_does_not_take_a_missing_segment_for_the_tail() {
    let mut node = Node::new();
    while node.append(&[900]).range.last.end < SEGMENT {}
    let dropped = SEGMENT..node.append(&[10]).range.last.end;
    node.append(&[10]);
    node.unwrite(dropped);
    node.disk.remove(&node.segment(0)).unwrap();
    remove_metadata(&node, [true; COPIES]);
    assert_eq!(start(&node), start(&node));
}

/// H2617. The last segment is cut off, so nothing bounds the log, and the second start does not read the tail at all.
#[test]
fn a_first_start_that_finds_no_end_to_the_log_calls_nothing_torn() {
    let mut node = Node::new();
    [&[97, 745][..], &[57], &[441, 305], &[0, 881]].into_iter().for_each(|sizes| _ = node.append(sizes));
    node.unwrite(1496..1544);
    node.disk.change(&node.segment(2 * SEGMENT), Vec::clear);
    node.disk.remove(&node.segment(SEGMENT)).unwrap();
    remove_metadata(&node, [true; COPIES]);
    let first = start(&node);
    assert!(first.contains("is_torn: false") && first == start(&node), "{first}");
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 3000, failure_persistence: None, ..Default::default() })]

    #[test]
    fn after_any_damage_a_second_start_concludes_what_the_first_did(
        sizes in prop::collection::vec(prop::collection::vec(0..900usize, 1..4), 1..10),
        saved: Pick,
        harms in harms(),
        lost_copies in prop_oneof![Just([true; COPIES]), any::<[bool; COPIES]>()],
        is_lone: bool,
    ) {
        let mut node = Node::new();
        if is_lone {
            node.metadata.configurations = Metadata::founding(configuration_of(&["n1"])).configurations;
        }
        for (number, batch) in sizes.iter().enumerate() {
            node.append(batch);
            if number == saved.index(sizes.len() + 1) {
                node.save();
            }
        }
        harms.into_iter().for_each(|harm| do_harm(&node, harm));
        remove_metadata(&node, lost_copies);
        let (mut first, second) = (start(&node), start(&node));
        // A lone member's first start is its whole recovery, which cuts a torn end.
        if is_lone && !second.contains("is_torn: true") {
            first = first.replace("is_torn: true", "is_torn: false");
        }
        let difference = first.lines().zip(second.lines()).find(|(first, second)| first != second);
        prop_assert!(first == second, "{difference:?} in {first}");
    }
}
