//! Heavy damage. Repairs share one use of the repair journal, with the power cut after every call to the disk.

use super::disk::{Call, TestDisk};
use super::{BLOCK, Node, SEGMENT, each, open, reopen, settings};
use crate::Disk;
use crate::cursor::Cursor;
use crate::writer::REPAIR_JOURNAL;
use caulk_consensus::{EntryRange, Rng, Write};
use std::cell::Cell;

/// `disk` after these calls and a power loss. Each block that awaited a sync is old, new or garbage.
fn after_power_loss(disk: &TestDisk, calls: &[(String, Call)], rng: &mut Rng) -> TestDisk {
    let disk = disk.copy();
    for (position, (name, call)) in calls.iter().enumerate() {
        let is_synced = calls[position..].iter().any(|(of, call)| of == name && matches!(call, Call::Sync));
        let mut fate = || if is_synced { 0 } else { rng.draw() % 3 };
        let file = disk.open(name).unwrap();
        match call {
            Call::Write(start, blocks) => {
                for (at, block) in (*start..).step_by(BLOCK as usize).zip(blocks.chunks(BLOCK as usize)) {
                    match fate() {
                        0 => file.write(at, block).unwrap(),
                        1 => file.write(at, &[0x5a; BLOCK as usize]).unwrap(),
                        _ => {}
                    }
                }
            }
            Call::SetLen(bytes) if fate() == 0 => file.set_len(*bytes).unwrap(),
            Call::SetLen(_) | Call::Sync => {}
        }
    }
    disk
}

/// Appends `batches` of `sizes`, damages every other entry, and repairs those before one sync, in the order that `arrange` gives.
/// Returns how often the journal was written.
fn repair_together(mut node: Node, batches: usize, sizes: &[usize], arrange: fn(&mut [Write])) -> usize {
    let (mut holes, mut puts) = (Vec::<EntryRange>::new(), Vec::new());
    let unused = node.disk.state().files.clone();
    for _ in 0..batches {
        let batch = node.append(sizes);
        for hole in each(&batch).into_iter().rev().skip(1).step_by(2).rev() {
            puts.push(Write::Put(batch.within(&hole).unwrap()));
            holes.push(hole);
        }
    }
    node.save();
    for hole in &holes {
        // Where it can, a hole shows what was there before, as after a torn write.
        let (file, start) = (unused.get(&node.segment(hole.after.end)), (hole.after.end % SEGMENT) as usize);
        match file.and_then(|file| file.get(start..start + hole.bytes() as usize)) {
            Some(old) => node.harm(hole.span(), |bytes| bytes.copy_from_slice(old)),
            None => node.flip(hole.after.end),
        }
    }
    let shares_a_block = |pair: &[EntryRange]| pair[0].last.end / BLOCK == pair[1].after.end / BLOCK;
    assert!(holes.windows(2).any(shares_a_block));
    let before = node.disk.copy();
    assert_eq!(reopen(&before.copy()).found.holdings, node.holdings_without(&holes));

    arrange(&mut puts);
    // As the node does. Holes that share a block must not be filled from a reading that is out of date.
    holes.iter().for_each(|hole| _ = node.storage.read_ends(hole.span()));
    node.disk.state().calls = Some(Vec::new());
    puts.into_iter().for_each(|put| node.storage.write(put, &mut node.memory).unwrap());
    node.storage.sync().unwrap();
    let calls = node.disk.state().calls.take().unwrap();

    let mut rng = Rng::new(1);
    for made in (0..=calls.len()).flat_map(|made| [made; 4]) {
        let disk = after_power_loss(&before, &calls[..made], &mut rng);
        // The start that replays the journal may be torn too.
        disk.state().tears_after = Some(rng.draw() as usize % 8);
        drop(open(disk.clone(), settings()));
        disk.state().tears_after = None;
        let mut holdings = reopen(&disk).found.holdings;
        let unfilled = if made == calls.len() { &[] } else { &holes[..] };
        unfilled.iter().for_each(|hole| holdings.remove(hole));
        assert_eq!(holdings, node.holdings_without(unfilled), "after {made} of {} calls", calls.len());
    }
    calls.iter().filter(|(name, call)| name == REPAIR_JOURNAL && matches!(call, Call::Write(..))).count()
}

const SIZES: &[usize] = &[72, 0, 0, 0, 8, 0, 300, 0, 0, 150];

#[test]
fn holes_that_are_filled_together_cost_no_neighbour() {
    assert_eq!(repair_together(Node::new(), 3, SIZES, |_| {}), 1);
}

#[test]
fn more_holes_than_the_journal_takes_cost_no_neighbour() {
    assert_eq!(repair_together(Node::new(), 7, SIZES, |_| {}), 2);
}

#[test]
fn holes_that_are_filled_out_of_order_cost_no_neighbour() {
    let shuffle = |puts: &mut [Write]| puts.chunks_mut(3).for_each(|puts| puts.rotate_left(1));
    assert_eq!(repair_together(Node::new(), 2, SIZES, shuffle), 1);
}

#[test]
fn holes_in_a_recycled_segment_cost_no_neighbour() {
    assert_eq!(repair_together(Node::recycling(&[10, 20]), 2, SIZES, |_| {}), 1);
}

#[test]
fn bad_padding_in_many_places_is_repaired_together_and_costs_no_entry() {
    let mut node = Node::new();
    let ends = [(); 3].map(|()| node.append(&[10]).range.last.end);
    node.save();
    ends.iter().for_each(|end| node.flip(end - 1));
    let before = node.disk.copy();
    node.disk.state().calls = Some(Vec::new());
    assert_eq!(node.storage.examine(&node.metadata.holdings, 0..ends[2]).unwrap(), (Vec::new(), true));
    let calls = node.disk.state().calls.take().unwrap();
    let is_journal =
        |(name, call): &&(String, Call)| name == REPAIR_JOURNAL && matches!(call, Call::Write(..));
    assert_eq!(calls.iter().filter(is_journal).count(), 1);
    assert_eq!(reopen(&node.disk).local_damage, 0);
    let mut rng = Rng::new(1);
    for made in (0..=calls.len()).flat_map(|made| [made; 4]) {
        let disk = after_power_loss(&before, &calls[..made], &mut rng);
        assert_eq!(reopen(&disk).found.holdings, node.metadata.holdings);
    }
}

/// A start may search gigabytes that are cut off or zeroed, before it fetches anything.
#[test]
fn h2603_a_search_tries_each_block_once_where_the_log_is_cut_off_or_zeroed() {
    for is_cut in [true, false] {
        let mut node = Node::new();
        (0..40).for_each(|_| _ = node.append(&[BLOCK as usize]));
        let (span, files) = (0..2 * SEGMENT, [0, SEGMENT].map(|at| node.segment(at)));
        for name in &files {
            let bytes = vec![0; if is_cut { 0 } else { SEGMENT as usize }];
            node.disk.state().files.insert(name.clone(), bytes);
        }
        let (reader, tries) = (node.storage.view().reader(&node.metadata.holdings), Cell::new(0));
        let look = |cursor: &mut Cursor, at| {
            tries.set(tries.get() + 1);
            cursor.header(at)
        };
        assert!(Cursor::new(&reader.segments).first_in(span.clone(), look).is_none());
        assert!(Cursor::new(&reader.segments).last_in(span.clone(), look).is_none());
        assert_eq!(tries.get(), 2 * span.end / BLOCK);
    }
}
