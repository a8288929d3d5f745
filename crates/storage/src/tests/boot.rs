//! What a start makes of files that are missing, short, ruined or someone else's.

use super::disk::{TestDisk, TestMemory};
use super::{
    BLOCK, CLUSTER, FALLBACK, LEADER, Node, SEGMENT, configuration_of, each, open, owner, reopen, settings,
};
use crate::cursor::Cursor;
use crate::entry::Header;
use crate::metadata::{self, COPIES};
use crate::{Disk, Effort, OpenError, Origin, Owner, Refusal, Settings, Spare, Storage, verify};
use caulk_consensus::{AckBound, Batch, EntryId, EntryRange, MemoFile, Metadata, Records, Write};
use proptest::prelude::*;
use proptest::sample::Index as Pick;
use std::sync::Arc;

/// A log of so many segments, whose `synced_to` is at its end.
fn filled(segments: u64) -> Node {
    let mut node = Node::new();
    while node.append(&[900]).range.last.end < segments * SEGMENT {}
    node.save();
    node
}

fn remove_metadata(disk: &TestDisk, but: Option<usize>) {
    (0..COPIES)
        .filter(|&copy| Some(copy) != but)
        .for_each(|copy| disk.remove(&metadata::name(copy)).unwrap());
}

#[test]
fn a_quick_boot_reads_little_and_still_finds_a_missing_and_a_short_segment() {
    let node = filled(100);
    node.disk.remove(&node.segment(3 * SEGMENT)).unwrap();
    node.disk.change(&node.segment(7 * SEGMENT), Vec::clear);
    let boot = open(node.disk.clone(), Settings { effort: Effort::Quick, ..settings() }).unwrap();
    let mut holes: Vec<_> = boot.damage.iter().map(EntryRange::span).collect();
    holes.sort_by_key(|hole| hole.start);
    assert_eq!(holes, [3 * SEGMENT..4 * SEGMENT, 7 * SEGMENT..8 * SEGMENT]);
    assert!(boot.bytes_read < 25 * SEGMENT, "{} bytes", boot.bytes_read);
}

/// A crashed process may have written that fill, and not synced it.
#[test]
fn a_start_syncs_the_fill_that_shows_where_the_log_ends() {
    let node = filled(2);
    let disk = node.disk.copy();
    reopen(&disk);
    assert!(disk.state().synced.contains(&node.segment(node.metadata.synced_to.end().end)));
}

#[test]
fn a_lone_voter_clears_the_far_end_of_a_torn_write() {
    let mut node = Node::new();
    node.metadata = Metadata::founding(configuration_of(&["n1"]));
    let kept = node.append(&[10]).range.last;
    node.save();
    let torn = node.append(&[8 * BLOCK as usize]).range;
    node.unwrite(kept.end..torn.last.end - BLOCK);

    let mut boot = open(node.disk.clone(), Settings { effort: Effort::Quick, ..settings() }).unwrap();
    boot.storage.write(Write::Cut(kept.end), &mut node.memory).unwrap();
    assert_eq!(Cursor::not_blank(&node.segments(), kept.end..SEGMENT, SEGMENT), []);
}

#[test]
fn with_no_metadata_the_segments_speak_for_themselves_and_few_are_open_at_once() {
    let node = filled(100);
    remove_metadata(&node.disk, None);
    let found = reopen(&node.disk).found;
    let acked_at_most = AckBound::of(node.metadata.synced_to.end());
    assert_eq!((found.metadata, &found.holdings, found.tail), (None, &node.metadata.holdings, acked_at_most));
    assert!(node.disk.state().most_open_files < 50);
}

#[test]
fn any_one_copy_of_the_metadata_has_a_new_permit() {
    let mut node = Node::new();
    node.metadata.hard_state.records = Records::unreadable();
    node.save();
    for survivor in 0..COPIES {
        let disk = node.disk.copy();
        remove_metadata(&disk, Some(survivor));
        assert_eq!(reopen(&disk).found.metadata.unwrap().hard_state.records, Records::unreadable());
    }
}

#[test]
fn a_torn_save_leaves_the_old_metadata_or_the_new() {
    for writes in 0..COPIES - 1 {
        let mut node = filled(1);
        let old = node.metadata.clone();
        node.metadata.commit = old.synced_to.end();
        node.disk.state().tears_after = Some(writes);
        assert!(node.write(Write::Save(Box::new(node.metadata.clone()))).is_err());
        assert!([old, node.metadata].contains(&reopen(&node.disk).found.metadata.unwrap()));
    }
}

#[test]
fn the_memo_knows_its_own_disk_from_a_copy_of_an_earlier_run() {
    let mut node = Node::new();
    let backup = node.disk.copy();
    let mut start = |disk: &TestDisk, seed| {
        let opened = Storage::open(Arc::new(disk.clone()), &mut node.memory, settings(), seed, FALLBACK);
        let mut boot = opened.unwrap().unwrap();
        for write in [Write::Memo(Box::default()), Write::Save(Box::new(node.metadata.clone()))] {
            boot.storage.write(write, &mut node.memory).unwrap();
        }
        boot.found.memo.map(|memo| memo.is_same_run)
    };
    assert_eq!(start(&node.disk, 2), None);
    assert_eq!(start(&node.disk, 3), Some(true));
    assert_eq!(start(&backup, 4), Some(false));
}

#[test]
fn after_a_crash_in_mid_recovery_the_memo_has_a_lower_bound_than_the_log_shows() {
    let mut node = filled(1);
    let end = node.metadata.synced_to.end();
    let kept = MemoFile { acked_at_most: Some(AckBound::of(end)), ..MemoFile::default() };
    node.write(Write::Memo(Box::new(kept))).unwrap();
    node.harm(end.end..end.end + BLOCK, |bytes| bytes.fill(0));
    let crashed = Storage::open(Arc::new(node.disk.clone()), &mut node.memory, settings(), 2, FALLBACK);
    let found = crashed.unwrap().unwrap().found;
    assert_eq!(found.memo.unwrap().file.acked_at_most, Some(AckBound::of(end)));
    assert!(found.tail > AckBound::of(end) && reopen(&node.disk).found.memo.is_none());
}

#[test]
fn an_ack_bound_that_was_left_bounds_a_node_that_has_recovered_but_not_yet_written_its_memo() {
    let mut node = filled(1);
    let acked_at_most = Some(AckBound::of(node.metadata.synced_to.end()));
    node.write(Write::Memo(Box::new(MemoFile { acked_at_most, ..MemoFile::default() }))).unwrap();
    assert_eq!(node.storage.remembered_bound(), acked_at_most);
}

#[test]
fn no_copy_of_a_moved_disks_metadata_keeps_the_run_id_that_its_old_machine_knows() {
    let (node, mut memory) = (filled(1), TestMemory::default());
    memory.is_elsewhere = true;
    let run_ids = || (0..COPIES).map(|copy| metadata::read(&node.disk, copy).unwrap().stored.run_id);
    let old_run_id = run_ids().next_back().unwrap();
    let opened = Storage::open(Arc::new(node.disk.clone()), &mut memory, settings(), 2, FALLBACK);
    let save = Write::Save(Box::new(node.metadata.clone()));
    opened.unwrap().unwrap().storage.write(save, &mut memory).unwrap();
    assert!(run_ids().all(|run_id| run_id != old_run_id));
}

#[test]
fn a_failed_sync_of_entries_that_are_set_aside_is_a_failed_sync() {
    let mut node = filled(1);
    let discarded = Vec::from_iter(node.metadata.holdings.ranges().copied());
    node.disk.state().syncs_fail = true;
    assert!(matches!(node.write(Write::SetAside(discarded)), Err(crate::Failure::Sync(_))));
}

#[test]
fn a_directory_is_refused_to_another_member_but_not_to_one_that_is_renamed_or_moved() {
    let node = filled(1);
    let before = node.disk.copy();
    let other = open(node.disk.clone(), Settings { owner: owner("n2"), ..settings() });
    assert!(matches!(other, Err(OpenError::Refused(Refusal::OtherMember { owner })) if owner == "n1"));
    assert_eq!(node.disk.state().files, before.state().files);
    for owner in
        [Owner { name: "renamed".into(), ..owner("n1") }, Owner { address: "moved".into(), ..owner("n1") }]
    {
        assert!(open(node.disk.copy(), Settings { owner, ..settings() }).unwrap().found.metadata.is_some());
    }
}

/// What is done to a stretch of the log.
#[derive(Clone, Copy, Debug)]
pub enum Harm {
    Flip,
    Zero,
    Unwrite,
    Truncate,
    Remove,
}

pub fn harms() -> impl Strategy<Value = Vec<(Harm, Pick, u64)>> {
    let kind = prop::sample::select(&[Harm::Flip, Harm::Zero, Harm::Unwrite, Harm::Truncate, Harm::Remove]);
    prop::collection::vec((kind, any::<Pick>(), 1..40u64), 0..4)
}

pub fn do_harm(node: &Node, (harm, place, words): (Harm, Pick, u64)) {
    let start = place.index(node.metadata.synced_to.end().end as usize / 8) as u64 * 8;
    let segments = node.segments();
    let Some(segment) = segments.at(start) else { return };
    let (name, at) = (segments.name(&segment), (start - segment.start) as usize);
    node.disk.change(&name, |file| {
        let end = file.len().min(at + words as usize * 8);
        match (harm, file.get_mut(at..end).unwrap_or_default()) {
            (Harm::Flip, bytes) => bytes.iter_mut().take(1).for_each(|byte| *byte ^= 4),
            (Harm::Zero, bytes) => bytes.fill(0),
            (Harm::Unwrite, bytes) => CLUSTER.fill(start, bytes),
            (Harm::Truncate | Harm::Remove, _) => file.truncate(at),
        }
    });
    if let Harm::Remove = harm {
        node.disk.remove(&name).unwrap();
    }
}

/// The entries whose header or payload differs from what was written.
fn changed(node: &Node, batches: &[Batch]) -> Vec<EntryRange> {
    let mut log = Vec::new();
    node.segments().read(0..node.metadata.synced_to.end().end, &mut log);
    let differs = |entry: &Batch| {
        let start = entry.range.after.end;
        let length = Header::read(CLUSTER, start, &entry.bytes).unwrap().padding_from();
        log[start as usize..][..length] != entry.bytes[..length]
    };
    let entries =
        batches.iter().flat_map(|batch| each(batch).into_iter().filter_map(|range| batch.within(&range)));
    entries.filter(differs).map(|entry| entry.range).collect()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 500, failure_persistence: None, ..Default::default() })]

    /// Some entries are larger than a segment, and the segment size changes at the restart.
    #[test]
    fn after_any_damage_a_boot_holds_exactly_the_unchanged_entries_and_a_repair_restores_the_rest(
        sizes in prop::collection::vec(prop::collection::vec(prop_oneof![9 => 0..400usize, 1 => 0..5000usize], 0..5), 1..8),
        synced: Pick,
        harms in harms(),
        segment_blocks in 1..40u64,
    ) {
        let (mut node, mut batches) = (Node::new(), Vec::new());
        for (number, batch) in sizes.iter().enumerate() {
            batches.push(node.append(batch));
            if number == synced.index(sizes.len() + 1) {
                node.save();
            }
        }
        harms.into_iter().for_each(|harm| do_harm(&node, harm));
        let (holes, end) = (changed(&node, &batches), node.metadata.synced_to.end());
        let settings = Settings { segment_bytes: segment_blocks * BLOCK, ..settings() };
        let boot = open(node.disk.clone(), settings).unwrap();
        assert_eq!(boot.found.holdings, node.holdings_without(&holes));

        node.storage = boot.storage;
        node.write(Write::Cut(end.end)).unwrap();
        for hole in holes.iter().rev() {
            node.write(Write::Put(batches.iter().find_map(|batch| batch.within(hole)).unwrap())).unwrap();
        }
        let found = reopen(&node.disk).found;
        assert_eq!(found.holdings, node.metadata.holdings);
        assert!(found.tail.max(found.corrupt) <= AckBound { term: LEADER.term, end: end.end });
        let read = node.storage.view().reader(&found.holdings).batch(EntryId::GENESIS, end.end, u64::MAX).unwrap();
        assert!(read.range.last == end && verify(CLUSTER, &read));
    }
}

#[test]
fn a_segment_that_is_made_in_a_hurry_leaves_no_spare_with_the_same_fill() {
    for is_written_first in [false, true] {
        let mut node = filled(1);
        let mut spare = node.storage.spare_wanted(SEGMENT).expect("less than a segment is left");
        if is_written_first {
            spare = spare.prepare(&mut |_| {}).unwrap();
        }
        node.storage.make_room(2 * SEGMENT).unwrap();
        if !is_written_first {
            spare.prepare(&mut |_| {}).unwrap();
        }
        assert!(
            node.disk.list().unwrap().iter().all(|(name, length)| !name.starts_with("tmp-") || *length == 0)
        );
    }
}

#[test]
fn where_fill_is_trusted_a_start_empties_the_spare_that_the_last_one_left() {
    let mut node = filled(1);
    node.storage.spare_wanted(SEGMENT).expect("less than a segment is left").prepare(&mut |_| {}).unwrap();
    let honest = crate::Settings { may_lie: false, ..settings() };
    Storage::open(Arc::new(node.disk.clone()), &mut node.memory, honest, 2, FALLBACK).unwrap();
    assert!(node.disk.list().unwrap().iter().all(|(name, length)| !name.starts_with("tmp-") || *length == 0));
}

#[test]
fn a_start_leaves_a_persons_files_alone() {
    let node = filled(1);
    for name in ["tmp-notes", "tmp-0123456789abcdef-old", "tmp-trial"] {
        node.disk.create(name).unwrap();
    }
    reopen(&node.disk).storage.take_removals().unwrap()();
    let names = node.disk.list().unwrap().into_iter().map(|(name, _)| name);
    assert_eq!(Vec::from_iter(names.filter(|name| name.starts_with("tmp-"))), ["tmp-notes"]);
}

/// R5, row 2: blank space below `synced_to` says that the write was dropped, and so was never committed.
#[test]
fn no_block_of_a_spare_that_the_last_start_left_can_deny_an_entry() {
    let mut node = filled(1);
    let spare = node.storage.spare_wanted(SEGMENT).expect("less than a segment is left");
    let Spare { span, .. } = spare.prepare(&mut |_| {}).unwrap();
    node.storage = reopen(&node.disk).storage;
    while node.append(&[900]).range.last.end < span.start + 2 * BLOCK {}
    node.save();

    // The disk misplaces the spare's first block, if it has one.
    let mut block = vec![0; BLOCK as usize];
    let (name, _) = node.disk.list().unwrap().into_iter().find(|(name, _)| name.starts_with("tmp-")).unwrap();
    node.disk.open(&name).unwrap().read(0, &mut block).unwrap();
    node.harm(span.start..span.start + BLOCK, |bytes| bytes.copy_from_slice(&block));
    let boot = reopen(&node.disk);
    assert!(!boot.damage.is_empty());
    assert_eq!(boot.found.dropped_after, None);
}

/// A running node opens its disk again for a second look, and its jobs go on meanwhile.
#[test]
fn a_checkpoint_that_a_start_takes_for_a_spare_never_gets_its_name() {
    let node = filled(1);
    let (at, mut steps) = (node.metadata.synced_to.end(), 0);
    let chunks = std::iter::repeat_n(vec![1; 100_000], 4);
    let written = node.storage.checkpoints().write(at, "tmp-0123456789abcdef", chunks, &mut |_| {
        steps += 1;
        if steps == 2 {
            open(node.disk.clone(), Settings { segment_bytes: 1 << 20, ..settings() }).unwrap();
        }
    });
    assert!(written.is_err() && !node.storage.view().has_checkpoint_file(at));
}

#[test]
fn a_birth_time_shows_a_copy_only_if_it_is_known_both_times() {
    let file = |inode, born_nanos| Origin { inode, born_nanos };
    for (written_to, found_in, is_copy) in [
        (file(1, 5), file(1, 0), false),
        (file(1, 0), file(1, 5), false),
        (file(1, 5), file(1, 6), true),
        (file(1, 5), file(2, 0), true),
    ] {
        let mut node = Node::new();
        node.disk.state().origin = written_to;
        node.save();
        node.disk.state().origin = found_in;
        assert_eq!(reopen(&node.disk).found.copied, is_copy, "{written_to:?}, {found_in:?}");
    }
}
