//! The table that tells an unfinished write from a corrupt one, case by case.

use super::{BLOCK, CLUSTER, LEADER, Node, SEGMENT, configuration, each, reopen};
use crate::cursor::Cursor;
use crate::tail::Case::{self, *};
use crate::{Disk, Draft, HEADER_BYTES, metadata, tail};
use caulk_consensus::{AckBound, EntryRange, Offset, Term};

const HEADER: u64 = HEADER_BYTES as u64;

/// A log whose last batch lies beyond `synced_to`, and that batch's two entries of a few blocks each.
fn log() -> (Node, [EntryRange; 2]) {
    let mut node = Node::new();
    node.append(&[10]);
    node.save();
    let batch = node.append(&[300, 300]);
    (node, each(&batch).try_into().unwrap())
}

/// Checks the cases met after `synced_to`, and the `acked_at_most` that a boot then finds.
#[track_caller]
fn assert_tail(node: &Node, synced_to: Offset, cases: &[Case], acked_at_most: AckBound) {
    assert_eq!(
        tail::read(&mut Cursor::new(&node.segments()), synced_to, LEADER.term, AckBound::default()).cases,
        cases
    );
    let boot = reopen(&node.disk);
    let synced = AckBound::of(boot.found.metadata.unwrap().synced_to.end());
    assert_eq!(boot.found.tail.max(synced), acked_at_most);
    assert!(boot.found.corrupt <= acked_at_most || cases == [Unwritten]);
}

#[test]
fn case_a_intact_entries_are_taken_in() {
    let (node, [first, last]) = log();
    assert_tail(&node, first.after.end, &[Intact, Unwritten], AckBound::of(last.last));
}

#[test]
fn case_b_a_flipped_bit_is_never_taken_for_a_tear() {
    let (node, [first, last]) = log();
    node.flip(last.after.end + HEADER);
    assert_tail(&node, first.after.end, &[Intact, Corrupt, Unwritten], AckBound::of(last.last));
}

#[test]
fn case_c_fill_in_a_payload_shows_that_it_was_never_finished() {
    let (node, [first, last]) = log();
    node.unwrite(last.last.end - BLOCK..last.last.end);
    assert_tail(&node, first.after.end, &[Intact, TornPayload], AckBound::of(first.last));
}

#[test]
fn case_d_fill_for_a_header_ends_the_log_though_later_blocks_landed() {
    let (node, [first, last]) = log();
    node.unwrite(first.after.end..first.after.end + BLOCK);
    assert_tail(&node, first.after.end, &[Unwritten], AckBound::of(first.after));
    assert_eq!(reopen(&node.disk).found.holdings.last(), Some(&last), "it is still a copy");
}

#[test]
fn case_b_is_reported_beyond_a_write_that_the_disk_may_have_dropped() {
    let (node, [first, last]) = log();
    node.unwrite(first.after.end..first.after.end + BLOCK);
    node.flip(last.after.end + HEADER);
    assert_tail(&node, first.after.end, &[Unwritten], AckBound::of(first.after));
    assert_eq!(reopen(&node.disk).found.corrupt, AckBound::of(last.last));
}

#[test]
fn case_e_a_garbled_header_is_bounded_by_the_next() {
    let (node, [first, last]) = log();
    node.flip(first.after.end);
    assert_tail(&node, first.after.end, &[Garbled, Intact, Unwritten], AckBound::of(last.last));
}

#[test]
fn case_e_a_zeroed_batch_is_bounded_by_the_fill_after_it() {
    let (node, [first, last]) = log();
    node.harm(first.after.end..last.last.end, |bytes| bytes.fill(0));
    assert_tail(&node, first.after.end, &[Garbled, Unwritten], AckBound::of(last.last));
}

#[test]
fn case_e_may_be_of_any_term_if_one_copy_of_the_metadata_is_all_that_is_left() {
    let (node, [first, last]) = log();
    node.harm(first.after.end..last.last.end, |bytes| bytes.fill(0));
    (1..metadata::COPIES).for_each(|copy| node.disk.change(&metadata::name(copy), Vec::clear));
    assert_eq!(reopen(&node.disk).found.tail, AckBound { end: last.last.end, ..AckBound::OPEN_ENDED });
}

#[test]
fn case_e_is_of_no_lower_term_than_the_entry_before_it() {
    let (mut node, [_, last]) = log();
    node.metadata.hard_state.term = Term(0);
    node.save();
    let batch = node.append(&[300]);
    node.harm(last.last.end..batch.range.last.end, |bytes| bytes.fill(0));
    assert_eq!(reopen(&node.disk).found.tail, AckBound::of(batch.range.last));
}

#[test]
fn case_e_fill_from_another_place_proves_nothing() {
    let (node, [first, last]) = log();
    node.harm(first.after.end..SEGMENT, |bytes| {
        let (batch, fill) = bytes.split_at_mut((last.last.end - first.after.end) as usize);
        batch.copy_from_slice(&fill[..batch.len()]);
    });
    assert_tail(&node, first.after.end, &[Garbled, Unwritten], AckBound::of(last.last));
}

#[test]
fn case_f_a_file_that_ends_with_an_entry_may_have_gone_on() {
    let (node, [first, last]) = log();
    node.disk.change(&node.segment(0), |file| file.truncate(last.last.end as usize));
    assert_tail(&node, first.after.end, &[Intact, Endless], AckBound::OPEN_ENDED);
}

#[test]
fn case_f_repairing_padding_does_not_make_up_a_missing_segment() {
    // A leader with larger segments can pad an entry into this node's next one.
    let mut node = Node::new();
    node.append(&[1000]);
    let mut draft = Draft::new(
        CLUSTER,
        BLOCK,
        3 * SEGMENT / 2,
        node.metadata.synced_to.end(),
        LEADER,
        configuration().into(),
        Default::default(),
    );
    draft.push(&[b'x'; 2000]);
    let batch = draft.finish(0);
    node.put(batch.within(&each(&batch)[0]).unwrap());
    node.save();
    node.disk.remove(&node.segment(SEGMENT)).unwrap();

    let mut boot = reopen(&node.disk);
    boot.storage.examine(&boot.found.holdings, 0..SEGMENT).unwrap();
    assert_eq!(reopen(&node.disk).found.tail, AckBound::OPEN_ENDED);
}

#[test]
fn case_f_a_missing_last_segment_does_not_look_like_a_short_log() {
    let (mut node, [first, _]) = log();
    node.append(&[1500]);
    node.disk.remove(&node.segment(SEGMENT)).unwrap();
    assert_tail(&node, first.after.end, &[Intact, Endless], AckBound::OPEN_ENDED);
}

/// Only the first entry of a write is marked as such. If that is gone, the dates of the rest still tell two writes apart.
#[test]
fn a_later_write_shows_a_sync_although_its_first_entry_is_gone() {
    let (mut node, _) = log();
    let [earlier, later] = [1001, 2001].map(|date| {
        let mut draft =
            node.storage.view().draft(node.metadata.synced_to.end(), LEADER, configuration().into());
        draft.push(&[1; 200]);
        draft.push(&[2; 200]);
        each(&node.put(draft.finish(date)))
    });
    [earlier[0], later[0]].iter().for_each(|first| node.unwrite(first.span()));
    assert_eq!(reopen(&node.disk).found.past_a_sync, earlier.last().copied());
}

/// L2061. With no metadata, a hole may be a jump's. But it may as well be a lost segment, whose entries were acknowledged.
#[test]
fn a_flip_beyond_a_lost_segment_does_not_shorten_the_log() {
    let (mut node, _) = log();
    while node.append(&[300]).range.last.end <= 2 * SEGMENT {}
    node.unwrite(2 * SEGMENT..3 * SEGMENT);
    node.flip(2 * SEGMENT + BLOCK + 100);
    node.disk.remove(&node.segment(SEGMENT)).unwrap();
    let files = node.disk.list().unwrap();
    files.iter().filter(|(name, _)| name.starts_with("meta")).for_each(|it| node.disk.remove(&it.0).unwrap());
    assert!(reopen(&node.disk).found.tail.end >= 2 * SEGMENT);
}

/// L2041. To a lone copy of the metadata, the blank space could be the hole of a jump.
#[test]
fn with_a_lone_copy_a_write_past_blank_space_counts_though_no_header_is_left() {
    let unnamed_tail = |is_ruined: bool, lost_copies| {
        let mut node = Node::new();
        node.append(&[10]);
        node.save();
        let [skipped, last] = [(); 2].map(|()| node.append(&[300]).range.span());
        node.unwrite(skipped);
        match is_ruined {
            true => node.harm(last.clone(), |bytes| bytes.fill(0)),
            false => node.unwrite(last.clone()),
        }
        (0..lost_copies).for_each(|copy| node.disk.remove(&metadata::name(copy)).unwrap());
        reopen(&node.disk).found.unnamed_tail.map(|tail| (tail.is_past_a_hole, tail.end == last.end))
    };
    assert_eq!(
        [unnamed_tail(true, 3), unnamed_tail(false, 3), unnamed_tail(true, 0)],
        [Some((true, true)), None, None]
    );
}
