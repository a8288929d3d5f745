//! No bit can change unnoticed, and a change costs no more than the entry or chunk that it is in.

use super::{BLOCK, CLUSTER, Node, each, reopen};
use crate::entry::Header;
use crate::envelope::{self, Purpose};
use crate::{ClusterId, checkpoint, inspect, verify};
use caulk_consensus::{Batch, EntryRange};
use std::sync::Arc;

/// `bytes` with each bit flipped in turn, and where that was.
fn flips(bytes: &[u8]) -> impl Iterator<Item = (usize, Vec<u8>)> {
    (0..bytes.len() * 8).map(|bit| {
        let mut flipped = bytes.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        (bit / 8, flipped)
    })
}

#[test]
fn every_flipped_bit_of_a_batch_from_a_peer_is_noticed() {
    let batch = Node::new().append(&[0, 13, 200]);
    assert!(verify(CLUSTER, &batch));
    for (byte, flipped) in flips(&batch.bytes) {
        assert!(!verify(CLUSTER, &Batch { bytes: flipped.into(), ..batch.clone() }), "byte {byte}");
    }
}

#[test]
fn a_batch_is_refused_if_it_is_short_or_of_another_range_or_cluster() {
    let batch = Node::new().append(&[13, 200]);
    for length in 0..batch.bytes.len() {
        assert!(!verify(CLUSTER, &Batch { bytes: batch.bytes.slice(..length), ..batch.clone() }));
    }
    assert!(each(&batch).into_iter().all(|range| !verify(CLUSTER, &Batch { range, ..batch.clone() })));
    assert!(!verify(ClusterId(CLUSTER.0 ^ 1), &batch));
}

#[test]
fn a_flipped_bit_on_disk_costs_just_its_entry_and_in_padding_nothing() {
    let mut node = Node::new();
    let batch = node.append(&[0, 13, 200]);
    node.save();
    for (byte, flipped) in flips(&batch.bytes) {
        let entry = each(&batch).into_iter().find(|range| range.span().contains(&(byte as u64))).unwrap();
        let start = entry.after.end as usize;
        let header = Header::read(CLUSTER, entry.after.end, &batch.bytes[start..]).unwrap();
        let holes: Vec<EntryRange> =
            (byte < start + header.padding_from()).then_some(entry).into_iter().collect();

        let disk = node.disk.copy();
        disk.change(&node.segment(0), |file| file[..flipped.len()].copy_from_slice(&flipped));
        let boot = reopen(&disk);
        assert_eq!(boot.found.holdings, node.holdings_without(&holes), "byte {byte}");
        assert_eq!(disk.state().files == node.disk.state().files, holes.is_empty(), "padding is repaired");
    }
}

#[test]
fn every_flipped_bit_of_an_envelope_is_noticed_and_so_is_another_purpose() {
    let open = envelope::open::<String>;
    let sealed = envelope::seal(Purpose::MetadataFile { copy: 0 }, &"promise", BLOCK);
    assert_eq!(open(Purpose::MetadataFile { copy: 0 }, &sealed).unwrap(), "promise");
    assert_eq!(
        (open(Purpose::MetadataFile { copy: 1 }, &sealed), open(Purpose::Memo, &sealed)),
        (None, None)
    );
    for (byte, flipped) in flips(&sealed) {
        assert_eq!(open(Purpose::MetadataFile { copy: 0 }, &flipped), None, "byte {byte}");
    }
}

#[test]
fn a_flipped_bit_of_a_checkpoint_costs_just_its_chunk() {
    let mut node = Node::new();
    let at = node.append(&[]).range.last;
    node.checkpoint(at, &["one block", "", "each"]);
    let whole = node.disk.state().files[&checkpoint::name(at)].clone();
    for (byte, flipped) in flips(&whole) {
        node.disk.change(&checkpoint::name(at), |file| *file = flipped);
        let (bad, _) = node.storage.checkpoints().verify(at, 0, u64::MAX, &mut |_| {});
        let chunk = Some(byte as u32 / BLOCK as u32 + 1).filter(|&chunk| chunk <= 3).unwrap_or(0);
        assert!(bad.contains(chunk) && bad.count() == 1, "byte {byte}");
    }
}

#[test]
fn inspect_notices_a_change_to_any_byte_of_any_file() {
    let mut node = Node::new();
    let at = node.append(&[13, 200]).range.last;
    node.checkpoint(at, &["state"]);
    node.save();
    assert_eq!(inspect(Arc::new(node.disk.clone()), super::RELEASED).unwrap().damage, [""; 0]);
    let mut files = node.disk.state().files.clone();
    // These only take up room, and are written before they are ever read.
    files.remove(crate::writer::REPAIR_RESERVE);
    files.remove(crate::reserve::SEGMENT_RESERVE);
    for (name, byte) in files.iter().flat_map(|(name, file)| (0..file.len()).map(move |byte| (name, byte))) {
        let disk = node.disk.copy();
        disk.change(name, |file| file[byte] ^= 1);
        assert!(
            !inspect(Arc::new(disk), super::RELEASED).unwrap().damage.is_empty(),
            "byte {byte} of {name}"
        );
    }
}
