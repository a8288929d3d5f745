//! Entries that are compressed or divided by milestones, and the segments that are recycled after them.

use super::disk::TestDisk;
use super::recycling::cost_of_a_spare;
use super::{BLOCK, CLUSTER, Node, SEGMENT, configuration, open, settings};
use crate::packing::unpack;
use crate::segments::parse_name;
use crate::{Boot, Compression, Content, Settings, compress_chunk, entries, expand_chunk, inspect, verify};
use bytes::Bytes;
use caulk_consensus::{AckBound, Batch, EntryId, Metadata, Offset, Rng, Version, Versions, Write};
use caulk_fixtures::{directory, pin, pin_directory};
use proptest::prelude::*;
use std::collections::BTreeMap;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_128;

const VERSIONS: Versions = Versions { oldest: Version::THIRD, newest: Version::FOURTH };
/// Four of these fill a segment.
const LARGE: usize = 400;

fn reopen(disk: &TestDisk) -> Boot {
    open(disk.clone(), Settings { versions: VERSIONS, ..settings() }).unwrap()
}

impl Node {
    fn packing(compression: Compression) -> Node {
        let disk = TestDisk::default();
        let mut storage = reopen(&disk).storage;
        storage.raise_version(Version::FOURTH).unwrap();
        let mut node = Node { compression, ..Node::found(disk, storage) };
        let founding = Metadata::founding(configuration().at_least_at(Version::FOURTH));
        node.metadata.configurations = founding.configurations;
        node
    }

    /// Its log ends where a recycled segment begins, which held large values and has not been written since.
    fn after_large_values() -> Node {
        let mut node = Node::packing(Compression::Blocks);
        node.grow_to(2 * SEGMENT, &[10]);
        node.grow_to(3 * SEGMENT, &[LARGE]);
        let before = node.file_at(2 * SEGMENT);
        node.trim_all();
        node.grow_to(5 * SEGMENT, &[10]);
        node.save();
        assert!(node.file_at(node.end()) == before, "the segment has got some fill");
        node
    }

    fn acknowledged_to(&self) -> Offset {
        let found = reopen(&self.disk.copy()).found;
        found.tail.max(AckBound::of(found.metadata.unwrap().synced_to.end())).end
    }
}

fn data(batch: &Batch) -> Vec<Bytes> {
    let data = |content| if let Content::Data(data) = content { Some(data) } else { None };
    entries(batch).filter_map(|entry| data(entry.content)).collect()
}

fn noise(bytes: usize) -> Vec<u8> {
    let mut rng = Rng::new(bytes as u64);
    (0..bytes).map(|_| rng.draw() as u8).collect()
}

/// It shrinks by about half.
fn text(bytes: usize) -> Vec<u8> {
    let record =
        |n: u64| format!(r#"{{"name":"item","id":"{:x}","ready":true}}"#, Rng::scramble(n) >> (n % 40));
    (0..).flat_map(|n| record(n).into_bytes()).take(bytes).collect()
}

proptest! {
    #[test]
    fn data_is_read_as_it_was_pushed(
        compression in prop::sample::select(&[Compression::None, Compression::Blocks, Compression::Lz4]),
        shapes in prop::collection::vec((0..3_usize, 0..3 * SEGMENT as usize / 2), 1..6),
    ) {
        let payloads = Vec::from_iter(shapes.iter().map(|&(kind, n)| [noise(n), text(n), vec![0; n]][kind].clone()));
        let mut node = Node::packing(compression);
        let batch = node.append_data(payloads.clone());
        prop_assert!(verify(CLUSTER, &batch));
        prop_assert_eq!(data(&batch), payloads);
        prop_assert_eq!(reopen(&node.disk).found.holdings, node.metadata.holdings);
    }

    #[test]
    fn bad_bytes_give_nothing_or_little(
        start in 0..1000_u64,
        form: u8,
        flips in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 0..4),
        length in 0..700_usize,
    ) {
        let mut payload = compress_chunk(text(1000));
        payload.truncate(length.max(1));
        payload[0] = form & 0x8f;
        flips.iter().for_each(|(at, byte)| *at.get_mut(&mut payload) = *byte);
        let payload = Bytes::from(payload);
        prop_assert!(unpack(8 * start, &payload).is_none_or(|data| data.len() <= 4 * payload.len()));
        prop_assert!(expand_chunk(payload.clone()).len() <= 4 * payload.len());
    }
}

#[test]
fn values_lie_as_they_came_without_compression_and_at_version_3() {
    let old = Node { compression: Compression::Lz4, ..Node::new() };
    for mut node in [Node::packing(Compression::None), old] {
        let (value, batch) = (text(1000), node.append_data([text(1000)]));
        assert!(batch.bytes.windows(value.len()).any(|it| it == value));
    }
}

#[test]
fn nothing_shrinks_below_a_quarter_and_noise_is_not_compressed() {
    let stored = |compression, value: Vec<u8>| {
        let mut node = Node::packing(compression);
        node.append(&[1]);
        node.append_data([value]).bytes.len()
    };
    assert_eq!(stored(Compression::Lz4, noise(1200)), stored(Compression::Blocks, noise(1200)));
    assert!(stored(Compression::Lz4, text(1200)) < 900);
    assert_eq!(stored(Compression::Lz4, vec![0; 1200]), 512);
    assert_eq!(compress_chunk(vec![3; 4000]).len(), 1001);
    assert_eq!(expand_chunk(compress_chunk(vec![3; 4000]).into()), vec![3; 4000]);
    assert_eq!(compress_chunk(noise(4000)), noise(4000));
}

#[test]
fn a_segment_of_large_values_is_recycled_without_the_fill_also_after_a_restart() {
    for (compression, cost) in [(Compression::Blocks, 0), (Compression::None, SEGMENT * 3 / 4)] {
        let mut node = Node::packing(compression);
        node.grow_to(SEGMENT, &[10]);
        node.grow_to(2 * SEGMENT, &[LARGE]);
        node.save_maps();
        node.save();
        node.storage = reopen(&node.disk).storage;
        node.write(Write::Cut(node.end())).unwrap();
        node.storage.adopt_maps(node.storage.view().map_files().read().unwrap(), &node.metadata.holdings, 0);
        node.trim_all();
        assert_eq!([cost_of_a_spare(&mut node), cost_of_a_spare(&mut node)], [0, cost]);
    }
}

#[test]
fn the_log_shows_its_end_at_every_milestone() {
    let mut node = Node::after_large_values();
    for _ in 0..SEGMENT / BLOCK {
        assert_eq!(node.acknowledged_to(), node.end());
        assert_eq!(inspect(Arc::new(node.disk.clone()), VERSIONS).unwrap().damage, [""; 0]);
        node.append(&[10]);
    }
}

#[test]
fn an_old_milestone_shows_that_its_block_never_landed() {
    for block in 0..6 {
        let mut node = Node::after_large_values();
        let start = node.end();
        node.append_torn(&[600], |_| start + block * BLOCK..start + (block + 1) * BLOCK);
        assert_eq!(node.acknowledged_to(), start, "block {block}");
    }
}

/// The same value is written to the same place, so that only the milestones differ.
#[test]
fn no_damage_and_no_other_block_passes_for_an_old_milestone() {
    let probe = Node::after_large_values();
    let (start, old) = (probe.end(), probe.file_at(probe.end()));
    for block in 0..4 {
        let place = (block * BLOCK) as usize..((block + 1) * BLOCK) as usize;
        let mut node = Node::after_large_values();
        let end = node.append(&[LARGE]).range.last.end;
        let new = node.file_at(start);
        let mut flipped = new[place.clone()].to_vec();
        flipped[0] ^= 1;
        let others = [&old, &new].map(|file| file.chunks(BLOCK as usize).enumerate());
        let others = others.into_iter().flatten().filter(|&(n, _)| n as u64 != block).map(|(_, it)| it);
        for damaged in others.chain([&flipped[..], &[0; BLOCK as usize]]) {
            node.harm(start + place.start as u64..start + place.end as u64, |it| it.copy_from_slice(damaged));
            assert_eq!(node.acknowledged_to(), end, "block {block}");
        }
    }
}

/// A block that the disk has kept from two turns ago, at the same place in the same file, is damage. Without maps, the file is read.
#[test]
fn only_the_milestones_of_a_files_last_turn_are_blank() {
    for has_maps in [true, false] {
        let mut node = Node::packing(Compression::Blocks);
        // For each segment that has been written: its bytes, and where its file lay before.
        let mut turns = BTreeMap::<Offset, (Vec<u8>, Option<Offset>)>::new();
        node.grow_to(SEGMENT, &[10]);
        let former = |node: &Node, at| parse_name(&node.segment(at)).unwrap().recycled_from;
        let first = loop {
            let (start, from) = (node.end(), former(&node, node.end()));
            if let Some(first) = from.and_then(|from| turns.get(&turns.get(&from)?.1?)) {
                break first;
            }
            node.grow_to(start + SEGMENT, &[LARGE]);
            assert!(start < 20 * SEGMENT, "no file is recycled twice");
            turns.insert(start, (node.file_at(start), from));
            node.save();
            if !has_maps {
                node.storage = reopen(&node.disk).storage;
                node.write(Write::Cut(node.end())).unwrap();
            }
            node.trim_all();
        };
        let (start, last) = (node.end(), node.file_at(node.end()));
        assert!(last == turns[&former(&node, start).unwrap()].0, "the segment has got some fill");
        let end = node.append(&[LARGE]).range.last.end;
        let new = node.file_at(start);
        for block in 1..4 {
            let place = (block * BLOCK) as usize..((block + 1) * BLOCK) as usize;
            for (file, acknowledged) in [(&first.0, end), (&last, start), (&new, end)] {
                let span = start + place.start as u64..start + place.end as u64;
                node.harm(span, |it| it.copy_from_slice(&file[place.clone()]));
                assert_eq!(node.acknowledged_to(), acknowledged, "block {block}");
            }
        }
    }
}

/// A client may store a copy of the files, and a leader with `--compression none` then lays it out as it came.
#[test]
fn a_corrupt_entry_that_holds_an_old_milestone_does_not_pass_for_torn() {
    let mut node = Node { compression: Compression::None, ..Node::after_large_values() };
    let (start, old) = (node.end(), node.file_at(node.end()));
    node.append_data([old[crate::HEADER_BYTES..3 * BLOCK as usize].to_vec()]);
    node.flip(start + 2 * BLOCK + 20);
    assert_eq!(node.acknowledged_to(), node.end());
}

#[test]
fn packed_entries_are_written_and_read_as_ever() {
    let (mut node, values) =
        (Node::packing(Compression::Lz4), [noise(300), vec![7; 300], text(900), text(90)]);
    node.append_data(values.clone());
    node.save();
    pin_directory("version-4/directory", &node.disk.state().files);

    let boot = reopen(&TestDisk::with(directory("version-4/directory")));
    let reader = boot.storage.view().reader(&boot.found.holdings);
    assert_eq!(data(&reader.batch(EntryId::GENESIS, u64::MAX, u64::MAX).unwrap()), values);
}

/// Members with other releases of the library must still write the same checkpoints. It has another table for long inputs.
#[test]
fn chunks_are_compressed_as_ever() {
    let hash = |bytes| format!("{bytes}: {:032x}\n", xxh3_128(&compress_chunk(text(bytes))));
    let hashes = [300, 20_000, 65_000, 190_000, 1_500_000].map(hash);
    pin("version-4/compressed-chunks.txt", hashes.concat().as_bytes());
}
