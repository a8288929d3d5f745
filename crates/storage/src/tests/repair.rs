//! Repairs and cuts rewrite blocks that hold other entries, and must never cost them.

use super::disk::Call;
use super::{BLOCK, CLUSTER, LEADER, Node, SEGMENT, configuration, each, reopen};
use crate::envelope::{self, Purpose};
use crate::reserve::SEGMENT_RESERVE;
use crate::{Disk, HEADER_BYTES, checkpoint};
use bytes::Bytes;
use caulk_consensus::{AckBound, Batch, EntryId, EntryRange, Holdings, LeaderId, Term, Write};

/// A log with a hole that shares both its first and its last block, and the write that repairs it.
fn holed() -> (Node, EntryRange, Write) {
    let mut node = Node::new();
    let batch = node.append(&[30, 300, 10]);
    node.save();
    let hole = each(&batch)[2];
    node.flip(hole.after.end + HEADER_BYTES as u64);
    (node, hole, Write::Put(batch.within(&hole).unwrap()))
}

/// Tears each of the disk writes that `write` makes in turn. `hurt` are the only entries that it may cost.
fn tear_everywhere(setup: impl Fn() -> (Node, EntryRange, Write)) {
    for writes in 0.. {
        let (mut node, hurt, write) = setup();
        node.disk.state().tears_after = Some(writes);
        if node.write(write).is_ok() {
            return assert!(writes >= 2, "the journal and the log were both torn");
        }
        assert_eq!(node.disk.state().tears_after, None, "it failed though nothing tore");
        let mut holdings = reopen(&node.disk).found.holdings;
        holdings.remove(&hurt);
        assert_eq!(holdings, node.holdings_without(&[hurt]), "torn after {writes} writes");
    }
}

#[test]
fn a_repair_fills_the_hole_and_empties_the_journal() {
    let (mut node, _, repair) = holed();
    node.write(repair).unwrap();
    assert!(node.disk.state().files[crate::writer::REPAIR_JOURNAL].is_empty());
    assert_eq!(reopen(&node.disk).found.holdings, node.metadata.holdings);
}

#[test]
fn an_entry_that_is_intact_though_its_last_byte_is_cut_off_stays_intact() {
    let mut node = Node::new();
    let mut draft = node.storage.view().draft(EntryId::GENESIS, LEADER, configuration().into());
    draft.push(&[crate::segments::UNREADABLE; 64]);
    draft.push(b"the next entry");
    let cut = each(&node.put(draft.finish(0)))[1];
    node.save();
    let name = node.segment(cut.last.end);
    node.disk.change(&name, |file| file.truncate(cut.last.end as usize - 1));
    assert!(reopen(&node.disk).found.holdings.first().unwrap().contains(cut.last));
    // As a write further on does.
    node.disk.change(&name, |file| file.resize(file.len() + 2 * BLOCK as usize, 0));
    assert!(reopen(&node.disk).found.holdings.first().unwrap().contains(cut.last));
}

#[test]
fn what_the_journal_adds_to_a_short_file_is_kept() {
    let mut node = Node::new();
    let end = each(&node.append(&[30, 300]))[2].last.end;
    node.save();
    let (name, start) = (node.segment(0), (end - 1) / BLOCK * BLOCK);
    let block = Bytes::copy_from_slice(&node.disk.state().files[&name][start as usize..][..BLOCK as usize]);
    node.disk.change(&name, |file| file.truncate(start as usize));

    let journal = envelope::seal(Purpose::RepairJournal(CLUSTER), &vec![(start, block)], BLOCK);
    node.disk.open(crate::writer::REPAIR_JOURNAL).unwrap().write(0, &journal).unwrap();
    reopen(&node.disk);
    assert_eq!(reopen(&node.disk).found.holdings, node.metadata.holdings);
}

#[test]
fn a_torn_repair_harms_no_neighbour() {
    tear_everywhere(holed);
}

#[test]
fn a_torn_repair_on_a_full_disk_harms_no_neighbour() {
    tear_everywhere(|| {
        let setup = holed();
        setup.0.disk.state().is_full = true;
        setup
    });
}

#[test]
fn an_interrupted_repair_on_a_full_disk_keeps_the_reserve() {
    let (mut node, _, repair) = holed();
    let reserved = node.disk.state().files[crate::writer::REPAIR_RESERVE].len();
    node.disk.state().is_full = true;
    // The first write is to the reserve, and the second to the log.
    node.disk.state().tears_after = Some(1);
    node.write(repair).unwrap_err();
    assert!(!node.disk.state().files.contains_key(crate::writer::REPAIR_RESERVE));
    reopen(&node.disk);
    let left = node.disk.state().files[crate::writer::REPAIR_RESERVE].len();
    assert_eq!(left, reserved);
}

#[test]
fn a_torn_cut_harms_no_entry_before_it() {
    tear_everywhere(|| {
        let (node, hole, _) = holed();
        let cut = EntryRange { after: hole.after, last: node.metadata.synced_to.end() };
        (node, cut, Write::Cut(cut.after.end))
    });
}

#[test]
fn a_read_error_that_passes_does_not_cost_the_neighbours() {
    let (mut node, _, repair) = holed();
    node.disk.state().read_errors = 1;
    node.write(repair).unwrap();
    assert_eq!(reopen(&node.disk).found.holdings, node.metadata.holdings);
}

#[test]
fn a_repair_fails_sooner_than_cost_the_entries_in_a_block_that_it_cannot_read() {
    let (mut node, hole, repair) = holed();
    node.disk.state().read_errors = usize::MAX;
    assert!(node.storage.unreadable_at(hole.after.end).is_some());
    node.write(repair).unwrap_err();
    node.disk.state().read_errors = 0;
    assert_eq!(reopen(&node.disk).found.holdings, node.holdings_without(&[hole]));
}

#[test]
fn a_block_that_is_given_up_is_spared_if_it_can_be_read_after_all() {
    let (mut node, hole, _) = holed();
    node.write(Write::GiveUp(0..BLOCK)).unwrap();
    assert_eq!(reopen(&node.disk).found.holdings, node.holdings_without(&[hole]));
}

#[test]
fn a_journal_that_comes_back_does_not_undo_a_later_repair() {
    let (mut node, hole, repair) = holed();
    let start = hole.after.end / BLOCK * BLOCK;
    let mut block = vec![0; BLOCK as usize];
    node.disk.open(&node.segment(0)).unwrap().read(start, &mut block).unwrap();
    node.write(repair).unwrap();

    let stale = envelope::seal(Purpose::RepairJournal(CLUSTER), &vec![(start, Bytes::from(block))], BLOCK);
    node.disk.open(crate::writer::REPAIR_JOURNAL).unwrap().write(0, &stale).unwrap();
    assert_eq!(reopen(&node.disk).found.holdings, node.metadata.holdings);
}

#[test]
fn a_cut_leaves_alone_a_shared_block_that_it_cannot_read() {
    for read_errors in 0..20 {
        let mut node = Node::new();
        let kept = each(&node.append(&[30, 30]))[1].last;
        node.disk.state().read_errors = read_errors;
        node.write(Write::Cut(kept.end)).unwrap();
        node.disk.state().read_errors = 0;
        assert!(reopen(&node.disk).found.holdings.bytes() >= kept.end, "{read_errors} errors");
    }
}

#[test]
fn an_append_fails_sooner_than_cost_the_entries_in_a_block_that_it_cannot_read() {
    let mut node = Node::new();
    let batch = node.append(&[30, 30]);
    let rest = each(&batch)[2];
    node.write(Write::Cut(rest.after.end)).unwrap();
    node.disk.state().read_errors = usize::MAX;
    node.write(Write::Put(batch.within(&rest).unwrap())).unwrap_err();
    node.disk.state().read_errors = 0;
    assert_eq!(reopen(&node.disk).found.holdings.bytes(), rest.after.end);
}

#[test]
fn an_append_and_what_shows_through_its_padding_are_both_found() {
    let (mut source, mut node) = (Node::new(), Node::new());
    let mut newer = node.storage.view().draft(
        EntryId::GENESIS,
        LeaderId { term: Term(2), ..LEADER },
        configuration().into(),
    );
    newer.push(&[]);
    let newer = newer.finish(0);
    node.write(Write::Put(newer.clone())).unwrap();
    let older = source.append(&[8, 8]);
    assert!(each(&newer)[1].span().contains(&each(&older)[2].after.end));
    node.write(Write::Put(older.within(&each(&older)[2]).unwrap())).unwrap();
    let both_are_found = |node: &Node| {
        let found = reopen(&node.disk).found;
        assert_eq!(Vec::from_iter(found.holdings.ranges().copied()), [each(&newer)[0], each(&older)[2]]);
        assert_eq!(found.unchained.ranges(), [each(&newer)[1]]);
    };
    both_are_found(&node);
    node.metadata.holdings.insert(newer.range);
    node.save();
    both_are_found(&node);

    node.write(Write::Claim(vec![each(&newer)[1]])).unwrap();
    assert_eq!(Vec::from_iter(reopen(&node.disk).found.holdings.ranges().copied()), [newer.range]);
}

#[test]
fn what_is_cut_is_gone_and_the_fill_proves_the_new_end() {
    let mut node = Node::new();
    let kept = each(&node.append(&[30, 300]))[1].last;
    node.append(&[1500, 1500]);
    node.write(Write::Cut(kept.end)).unwrap();
    let found = reopen(&node.disk).found;
    assert_eq!((found.holdings.bytes(), found.tail), (kept.end, AckBound::of(kept)));
}

#[test]
fn the_padding_of_a_discarded_entry_is_not_restored_over_what_a_repair_put_there() {
    let (mut source, mut node) = (Node::new(), Node::new());
    let mut discarded =
        node.storage.view().draft(EntryId::GENESIS, LeaderId { nonce: 8, ..LEADER }, configuration().into());
    discarded.push(&[]);
    let discarded = discarded.finish(0);
    node.write(Write::Put(discarded.clone())).unwrap();

    // The target's later entries arrive first, and begin where the replaced entry has only padding.
    let target = source.append(&[8, 300]);
    let later = each(&target)[2];
    assert!(each(&discarded)[1].span().contains(&later.after.end));
    node.write(Write::Put(target.within(&later).unwrap())).unwrap();
    node.metadata.holdings.insert(later);
    node.save();
    assert_eq!(reopen(&node.disk).found.holdings.last(), Some(&later));
}

#[test]
fn a_checkpoint_from_a_peer_reuses_chunks_refuses_wrong_ones_and_ends_up_the_same_file() {
    let (mut source, mut node) = (Node::new(), Node::new());
    let (old, new) = (source.append(&[]).range.last, source.append(&[]).range.last);
    node.checkpoint(old, &["same", "old"]);
    source.checkpoint(new, &["same", "new"]);
    let chunks: Vec<Bytes> = source.storage.checkpoints().read(new, 0..3).map(Result::unwrap).collect();
    let store = |first, chunk: &Bytes| {
        node.storage.checkpoints().store(new, first, std::slice::from_ref(chunk), &[old], &mut |_| {})
    };

    node.storage.checkpoints().reserve(new);
    let in_place = store(0, &chunks[0]).unwrap();
    assert_eq!([1, 2].map(|chunk| in_place.iter().any(|chunks| chunks.contains(&chunk))), [true, false]);
    assert_eq!(store(2, &chunks[1]), Err(crate::NotStored::Other));
    assert!(store(2, &chunks[2]).is_ok());
    let name = checkpoint::name(new);
    assert_eq!(node.disk.state().files[&name], source.disk.state().files[&name]);
}

#[test]
fn a_reply_of_many_chunks_is_stored_with_few_writes_or_not_at_all() {
    let (mut source, node) = (Node::new(), Node::new());
    let at = source.append(&[]).range.last;
    let contents = Vec::from_iter((0..30).map(|number| format!("{number:02}").repeat(30_000 + number)));
    source.checkpoint(at, &Vec::from_iter(contents.iter().map(String::as_str)));
    let mut chunks: Vec<Bytes> = source.storage.checkpoints().read(at, 0..31).map(Result::unwrap).collect();
    let store = |first, chunks: &[Bytes]| {
        node.disk.state().calls = Some(Vec::new());
        let stored = node.storage.checkpoints().store(at, first, chunks, &[], &mut |_| {});
        let calls = node.disk.state().calls.take().unwrap();
        (stored.is_ok(), calls.iter().filter(|(_, call)| matches!(call, Call::Write(..))).count())
    };
    node.storage.checkpoints().reserve(at);
    assert!(store(0, &chunks[..1]).0);

    chunks.swap(29, 30);
    assert_eq!(store(4, &chunks[4..]), (false, 0));
    chunks.swap(29, 30);
    assert_eq!(store(4, &chunks[4..]), (true, 2));
    assert_eq!(store(1, &chunks[1..4]), (true, 1));
    let name = checkpoint::name(at);
    assert!(node.disk.state().files[&name] == source.disk.state().files[&name]);
}

#[test]
fn a_segment_that_the_start_did_not_see_is_never_replaced() {
    let mut node = Node::new();
    let batch = node.append(&[10, 20]);
    node.save();
    let name = node.segment(0);
    let bytes = node.disk.state().files.remove(&name).unwrap();
    node.storage = reopen(&node.disk).storage;
    node.disk.state().files.insert(name.clone(), bytes.clone());

    assert!(node.write(Write::Cut(batch.range.last.end)).is_err());
    assert!(node.disk.state().files[&name] == bytes);
    assert_eq!(reopen(&node.disk).found.holdings, node.metadata.holdings);
}

#[test]
fn a_missing_segment_gets_the_reserve() {
    let mut node = Node::new();
    let batch = node.append(&[30, 300]);
    node.save();
    node.disk.remove(&node.segment(0)).unwrap();
    // Whatever has been misplaced in the reserve must not show in the hole.
    node.disk.change(SEGMENT_RESERVE, |file| CLUSTER.fill(0, file));
    node.disk.state().is_full = true;
    node.storage = reopen(&node.disk).storage;
    node.write(Write::Cut(batch.range.last.end)).unwrap();
    node.harm(0..batch.range.last.end, |hole| assert!(hole.iter().all(|&byte| byte == 0)));
    node.write(Write::Put(batch)).unwrap();
    assert_eq!(reopen(&node.disk).found.holdings, node.metadata.holdings);

    node.disk.state().is_full = false;
    node.storage.make_room(SEGMENT).unwrap();
    node.disk.state().is_full = true;
    assert!(node.storage.make_room(2 * SEGMENT).unwrap_err().is_disk_full());
    assert_eq!(node.disk.state().files[SEGMENT_RESERVE].len() as u64, SEGMENT);
}

/// A full disk, whose one segment was cut to `length`. Its log has been cut to where it ended, as before any repair.
fn cut_short_on_a_full_disk(length: u64) -> (Node, Batch, Holdings) {
    let mut node = Node::new();
    let batch = node.append(&[30, 300, 10, 10, 200]);
    node.save();
    node.disk.change(&node.segment(0), |file| file.truncate(length as usize));
    node.disk.state().is_full = true;
    let boot = reopen(&node.disk);
    node.storage = boot.storage;
    node.write(Write::Cut(batch.range.last.end)).unwrap();
    (node, batch, boot.found.holdings)
}

#[test]
fn the_rest_of_a_short_segment_gets_the_reserve() {
    for length in (0..SEGMENT).step_by(7) {
        let (mut node, batch, intact) = cut_short_on_a_full_disk(length);
        let found = reopen(&node.disk.copy()).found.holdings;
        assert_eq!(
            Holdings::from_iter(found.ranges().chain(intact.ranges()).copied()),
            found,
            "cut to {length}"
        );
        for hole in Vec::from_iter(intact.lacking(&node.metadata.synced_to)) {
            node.write(Write::Put(batch.within(&hole).unwrap())).unwrap();
        }
        node.append(&[100]);
        let found = reopen(&node.disk).found;
        assert_eq!(found.holdings, node.metadata.holdings, "cut to {length}");
        assert_eq!(found.tail, AckBound::of(node.metadata.synced_to.end()));
    }
}

#[test]
fn a_split_is_finished_if_the_disk_forgets_its_rename() {
    let whole = Node::new().segment(0);
    let (mut node, batch, _) = cut_short_on_a_full_disk(2 * BLOCK + 1);
    node.write(Write::Put(batch)).unwrap();
    let front = node.segment(0);
    assert_ne!(front, whole);
    node.save();
    let damage =
        |node: &Node| crate::inspect(std::sync::Arc::new(node.disk.clone()), super::RELEASED).unwrap().damage;
    let before = damage(&node);
    node.disk.rename(&front, &whole).unwrap();
    assert_eq!((damage(&node), node.disk.open(&whole).is_ok()), (before, true));
    assert_eq!(reopen(&node.disk).found.holdings, node.metadata.holdings);
    assert_eq!(node.segment(0), front);
}

#[test]
fn a_full_disk_opens_although_only_padding_is_cut_off() {
    let mut node = Node::new();
    node.append(&[SEGMENT as usize / 2, SEGMENT as usize / 2]);
    node.save();
    node.disk.change(&node.segment(0), |file| file.truncate((SEGMENT - BLOCK) as usize));
    node.disk.state().is_full = true;
    node.disk.state().free_bytes = Some(0);
    let mut boot = reopen(&node.disk);
    let (held, end) = (&node.metadata.holdings, node.metadata.synced_to.end().end);
    assert_eq!(boot.found.holdings, *held);
    assert_eq!(boot.storage.examine(held, 0..end).unwrap(), (Vec::new(), true));

    node.storage = boot.storage;
    node.write(Write::Cut(end)).unwrap();
    let held = &node.metadata.holdings;
    assert_eq!([(); 2].map(|()| node.storage.examine(held, 0..end).unwrap().1), [true, false]);
}
