//! Segments in stock that a jump takes along.

use super::*;
use crate::cursor::Cursor;
use crate::inspect;
use crate::segments::Name;
use caulk_consensus::{AckBound, Chain, Index};

const FIFTH: Versions = Versions { oldest: Version::THIRD, newest: Version::FIFTH };
/// It is far beyond any stock, and not at the start of a segment.
const FAR: Offset = 40 * SEGMENT + 9 * BLOCK;

fn start(disk: &TestDisk, effort: Effort) -> Boot {
    open(disk.clone(), Settings { versions: FIFTH, effort, ..settings() }).unwrap()
}

impl Node {
    /// It has three segments in stock, beyond the one that it needs next. Some are recycled.
    fn stocked(version: Version) -> Node {
        let disk = TestDisk::default();
        let mut node = Node::found(disk.clone(), start(&disk, Effort::Full).storage);
        node.storage.raise_version(version).unwrap();
        node.grow_to(2 * SEGMENT + BLOCK, &[10]);
        node.trim_all();
        node.append(&[10]);
        node.save();
        while let Some(spare) = node.storage.spare_wanted(3 * SEGMENT) {
            node.storage.install(spare.prepare(&mut |_| {}).unwrap()).unwrap();
        }
        node
    }

    fn jump(&mut self, end: Offset) {
        self.write(Write::Cut(end)).unwrap();
        self.answer_for(end);
    }

    fn answer_for(&mut self, end: Offset) {
        let to = EntryId { end, index: Index(end), ..self.metadata.synced_to.end() };
        (self.metadata.synced_to, self.metadata.commit, self.metadata.trim) = (Chain::at(to), to, to);
        self.metadata.holdings = Holdings::default();
        self.save();
    }

    fn names(&self) -> Vec<Name> {
        self.disk.list().unwrap().iter().filter_map(|(name, _)| parse_name(name)).collect()
    }

    /// Where each carried segment begins, in segments.
    fn carried(&self) -> Vec<u64> {
        self.names().iter().filter(|it| it.filled_as.is_some()).map(|it| it.span.start / SEGMENT).collect()
    }

    fn bound(&self, effort: Effort) -> Offset {
        let found = start(&self.disk.copy(), effort).found;
        found.tail.max(AckBound::of(found.metadata.unwrap().synced_to.end())).end
    }
}

#[test]
fn a_jump_renames_the_stock_and_fills_nothing() {
    let mut node = Node::stocked(Version::FIFTH);
    let stock = [3, 4, 5].map(|it| node.file_at(it * SEGMENT));
    node.jump(FAR);
    assert!([40, 41, 42].map(|it| node.file_at(it * SEGMENT)) == stock);
    node.jump(2 * FAR);
    assert!([81, 82].map(|it| node.file_at(it * SEGMENT)) == stock[1..]);
    assert_eq!(node.carried(), [40, 81, 82]);
}

#[test]
fn release_0_4_could_not_read_such_a_name() {
    let mut node = Node::stocked(Version::FOURTH);
    node.jump(FAR);
    assert_eq!(node.carried(), []);
}

#[test]
fn every_block_of_a_carried_segment_tells_a_tear_from_damage() {
    let mut node = Node::stocked(Version::FIFTH);
    node.jump(FAR);
    while node.end() < 43 * SEGMENT - BLOCK {
        let (before, file) = (node.end(), node.file_at(node.end()));
        let span = node.append(&[10]).range.span();
        let (written, block) = (node.file_at(before), (before % SEGMENT) as usize..);
        assert_eq!(node.bound(Effort::Quick), span.end);
        node.harm(span.clone(), |bytes| bytes.copy_from_slice(&file[block.clone()][..bytes.len()]));
        assert_eq!(node.bound(Effort::Quick), before, "the write never landed");
        node.harm(span.clone(), |bytes| bytes.fill(0));
        assert_eq!(node.bound(Effort::Quick), span.end, "it was zeroed");
        node.harm(span.clone(), |bytes| CLUSTER.fill(before, bytes));
        assert_eq!(node.bound(Effort::Quick), span.end, "a spare's block for that place was misplaced");
        node.harm(span, |bytes| bytes.copy_from_slice(&written[block][..bytes.len()]));
    }
}

#[test]
fn a_cut_makes_a_carried_segment_blank_again() {
    let mut node = Node::stocked(Version::FIFTH);
    node.jump(FAR);
    node.grow_to(FAR + 2 * SEGMENT, &[10, 300]);
    node.write(Write::Cut(FAR)).unwrap();
    assert_eq!(Cursor::not_blank(&node.segments(), FAR..43 * SEGMENT, u64::MAX), []);
}

/// The jump was never saved, so the log goes on from where it was.
#[test]
fn a_new_segment_never_has_the_fill_of_a_carried_one() {
    let mut node = Node::stocked(Version::FIFTH);
    node.write(Write::Cut(FAR)).unwrap();
    node.storage = start(&node.disk, Effort::Quick).storage;
    assert_eq!(node.bound(Effort::Quick), node.end());
    node.write(Write::Cut(node.end())).unwrap();
    node.grow_to(6 * SEGMENT, &[10]);
    let mut fills = Vec::from_iter(node.names().iter().map(Name::fill_span));
    fills.sort_by_key(|fill| fill.start);
    assert!(fills.is_sorted_by(|one, next| one.end <= next.start), "{fills:?}");
    assert_eq!(node.bound(Effort::Quick), node.end());
    assert_eq!(inspect(Arc::new(node.disk.clone()), FIFTH).unwrap().damage, [""; 0]);
}

#[test]
fn an_unproven_node_carries_its_stock_to_the_commit_unless_it_may_have_acknowledged_that() {
    for (acked_at_most, carried) in [(None, &[40, 41, 42][..]), (Some(AckBound::OPEN_ENDED), &[])] {
        let mut node = Node::stocked(Version::FIFTH);
        node.storage = start(&node.disk, Effort::Quick).storage;
        let bound = AckBound::of(node.metadata.synced_to.end());
        node.metadata.acked_at_most = acked_at_most.or(Some(bound));
        node.metadata.refilling = AckBound { end: FAR + SEGMENT, ..bound };
        node.answer_for(FAR);
        node.write(Write::Cut(FAR + SEGMENT)).unwrap();
        assert_eq!(node.carried(), carried);
    }
}

#[test]
fn an_unproven_node_fills_no_hole_below_the_commit() {
    let mut node = Node::stocked(Version::FOURTH);
    let bound = AckBound::of(node.metadata.synced_to.end());
    (node.metadata.acked_at_most, node.metadata.refilling) =
        (Some(bound), AckBound { end: FAR + BLOCK, ..bound });
    node.answer_for(FAR);
    node.write(Write::Cut(FAR + BLOCK)).unwrap();
    let written = Cursor::not_blank(&node.segments(), 40 * SEGMENT..41 * SEGMENT, u64::MAX);
    assert!(written.into_iter().eq(std::iter::once(40 * SEGMENT..FAR)));
    assert_eq!(node.bound(Effort::Quick), FAR);
}

/// L2041. The blank space before the jump's end is more than a quick start would search.
#[test]
fn a_lone_copy_from_before_the_jump_hides_no_write_in_a_carried_segment() {
    for (end, is_ruined) in [(FAR, false), (FAR, true), (FAR + 8, true), (5 * SEGMENT + 9 * BLOCK, false)] {
        let mut node = Node::stocked(Version::FIFTH);
        let old = node.disk.state().files["meta-3"].clone();
        node.jump(end);
        let last = node.append(&[10]).range;
        if is_ruined {
            node.harm(last.span(), |bytes| bytes.fill(1));
        }
        (0..3).for_each(|copy| node.disk.remove(&format!("meta-{copy}")).unwrap());
        node.disk.change("meta-3", |bytes| bytes.clone_from(&old));
        let found = start(&node.disk, Effort::Quick).found;
        assert!(found.tail.end >= last.last.end, "at {end}: {:?}", found.tail);
        assert_eq!(found.holdings.at(end).is_none(), is_ruined);
    }
}

#[test]
fn a_carried_segments_name_is_pinned() {
    let name = Node::stocked(Version::FIFTH).names().swap_remove(0);
    let carried = Name { span: 0x800..0xc00, recycled_from: Some(0), filled_as: Some(0x400), ..name };
    let text = "log-0000000000000800-400-0123456789abcdeffedcba9876543210-00000000000000d1-0-as-400";
    assert!(carried.to_string() == text && parse_name(text) == Some(carried));
    assert!(parse_name(&text.replace("as-400", "as-401")).is_none());
}
