//! A start that leaves the newest commits for later.

use super::*;
use caulk_consensus::AckBound;

/// Twelve batches, of which the metadata lists ten and calls eight committed.
fn node() -> (Node, Vec<EntryRange>) {
    let (mut node, mut batches) = (Node::new(), Vec::new());
    for number in 1..=12 {
        batches.push(node.append(&[BLOCK as usize]).range);
        if number == 10 {
            node.metadata.commit = batches[7].last;
            node.save();
        }
    }
    (node, batches)
}

fn start(node: &Node, effort: Effort) -> Boot {
    open(node.disk.clone(), Settings { effort, ..settings() }).unwrap()
}

#[test]
fn it_reads_no_commit_and_says_which_it_owes() {
    let (node, batches) = node();
    node.flip(batches[6].after.end);
    let (quick, glance) = (start(&node, Effort::Quick), start(&node, Effort::Glance));
    assert_eq!((quick.damage, quick.found.unread), (vec![batches[6]], None));
    assert_eq!((glance.damage, glance.found.unread), (vec![], Some(quick.checked_from..batches[7].last.end)));
    assert!(glance.bytes_read + (glance.checked_from - quick.checked_from) <= quick.bytes_read);
}

#[test]
fn its_bounds_are_those_of_a_start_that_reads_on() {
    for (flipped, dropped) in (0..12).flat_map(|flipped| (0..12).map(move |dropped| (flipped, dropped))) {
        let (node, batches) = node();
        node.flip(batches[flipped].after.end + BLOCK / 2);
        node.unwrite(batches[dropped].after.end..batches[dropped].after.end + BLOCK);
        let [quick, glance] = [Effort::Quick, Effort::Glance].map(|effort| {
            let found = start(&node, effort).found;
            (found.tail.max(found.corrupt).max(AckBound::of(batches[9].last)), found.dropped_after)
        });
        assert_eq!(quick, glance, "batch {flipped} flipped, and {dropped} dropped");
    }
}

#[test]
fn a_node_that_may_need_no_peers_or_was_recovering_leaves_nothing() {
    let (mut node, _) = node();
    let honest = Settings { effort: Effort::Glance, may_lie: false, ..settings() };
    assert_eq!(open(node.disk.clone(), honest).unwrap().found.unread, None);
    node.metadata.acked_at_most = Some(AckBound::default());
    node.save();
    assert_eq!(start(&node, Effort::Glance).found.unread, None);
}

#[test]
fn it_leaves_an_old_spare_until_a_segment_is_made() {
    let (mut node, _) = node();
    let spare = node.storage.spare_wanted(2 * SEGMENT).expect("there is less room");
    let span = spare.prepare(&mut |_| {}).unwrap().span;
    let has_spare =
        |node: &Node| node.disk.list().unwrap().iter().any(|it| it.0.starts_with("tmp-") && it.1 > 0);
    node.storage = start(&node, Effort::Glance).storage;
    node.write(Write::Cut(node.metadata.synced_to.end().end)).unwrap();
    let late_job = node.storage.take_removals().unwrap();
    assert!(has_spare(&node));
    while node.segments().at(span.start).is_none() {
        node.append(&[BLOCK as usize]);
    }
    assert!(!has_spare(&node));
    late_job();
    assert!(node.disk.list().unwrap().iter().all(|(name, _)| !name.starts_with("tmp-")));
}

#[test]
fn it_reads_little_of_the_segments_in_stock() {
    let (mut node, _) = node();
    let mut bytes_with = |room| {
        while let Some(spare) = node.storage.spare_wanted(room) {
            node.storage.install(spare.prepare(&mut |_| {}).unwrap()).unwrap();
        }
        start(&node, Effort::Glance).bytes_read
    };
    let (with_one, with_three) = (bytes_with(SEGMENT), bytes_with(3 * SEGMENT));
    assert!(with_three - with_one <= 2 * 3 * BLOCK, "{with_one} bytes, and then {with_three}");
}
