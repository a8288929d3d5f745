//! Trimmed segments that are used again.

use super::{BLOCK, LEADER, Node, SEGMENT, TestMemory, configuration, each, open, reopen, settings};
use crate::cursor::Cursor;
use crate::header_map::MAP_FILES;
use crate::segments::{Name, parse_name};
use crate::{Boot, Directory, Disk, HEADER_BYTES, Settings, inspect};
use caulk_consensus::{
    AckBound, Batch, Configuration, EntryRange, Introduction, LeaderId, Metadata, Offset, Term, Write,
};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

impl<D> Node<D> {
    pub(super) fn end(&self) -> Offset {
        self.metadata.synced_to.end().end
    }

    /// Appends batches like this one until the log reaches `end`.
    pub(super) fn grow_to(&mut self, end: Offset, sizes: &[usize]) {
        while self.end() < end {
            self.append(sizes);
        }
    }

    pub(super) fn trim_all(&mut self) {
        let to = self.metadata.synced_to.end();
        self.metadata.trim = to;
        self.metadata.synced_to = self.metadata.synced_to.starting_at(to);

        self.metadata.holdings = Default::default();
        self.write(Write::DeleteLog(to.end)).unwrap();
        self.save();
        // The copy of the metadata that rests must cease to name the segments too.
        self.write(Write::SaveOneCopy { metadata: Box::new(self.metadata.clone()), refresh: true }).unwrap();
    }
}

impl Node {
    /// A log that ends where a recycled segment begins. That held batches of `earlier` payloads before.
    pub(super) fn recycling(earlier: &[usize]) -> Node {
        let mut node = Node::new();
        node.grow_to(2 * SEGMENT, earlier);
        node.trim_all();
        node.grow_to((node.end() + 1).next_multiple_of(SEGMENT), &[10]);
        node.save();
        assert_eq!(parse_name(&node.segment(node.end())).unwrap().recycled_from, Some(0));
        node
    }

    pub(super) fn file_at(&self, offset: Offset) -> Vec<u8> {
        let name = self.segment(offset);
        self.disk.state().files[&name].clone()
    }

    /// Appends a batch, of which the parts that `lost` names never reach the disk.
    pub(super) fn append_torn(&mut self, sizes: &[usize], lost: impl Fn(&Batch) -> Range<Offset>) -> Batch {
        let (before, start) = (self.file_at(self.end()), self.end() / SEGMENT * SEGMENT);
        let batch = self.append(sizes);
        let lost = lost(&batch);
        self.harm(lost.clone(), |bytes| {
            bytes.copy_from_slice(&before[(lost.start - start) as usize..(lost.end - start) as usize])
        });
        batch
    }

    /// Where a start would take the acknowledged part of the log to end.
    fn acked_at_most(&self) -> Offset {
        let found = reopen(&self.disk.copy()).found;
        found.tail.max(AckBound::of(found.metadata.unwrap().synced_to.end())).end
    }
}

/// Small entries leave a header in every block, and large ones in few.
const EARLIER_USES: [&[usize]; 3] = [&[10, 20], &[10, 200], &[900]];

#[test]
fn the_log_shows_its_end_in_every_block_of_a_recycled_segment() {
    for earlier in EARLIER_USES {
        let mut node = Node::recycling(earlier);
        for _ in 0..SEGMENT / BLOCK {
            assert_eq!(node.acked_at_most(), node.end());
            assert_eq!(inspect(Arc::new(node.disk.clone()), super::RELEASED).unwrap().damage, [""; 0]);
            node.append(&[10]);
        }
    }
}

#[test]
fn a_learners_trimmed_log_is_whole_although_it_does_not_follow_synced_to() {
    let mut node = Node::new();
    let unmoved = node.metadata.synced_to.clone();
    node.grow_to(2 * SEGMENT, &[10]);
    node.trim_all();
    let last = node.append(&[10]).range.last;
    (node.metadata.synced_to, node.metadata.acked_at_most) = (unmoved, Some(AckBound::OPEN_ENDED));
    node.save();
    let found = inspect(Arc::new(node.disk.clone()), super::RELEASED).unwrap();
    assert_eq!((found.damage, found.last_index), (Vec::<String>::new(), last.index.0));
}

#[test]
fn blocks_with_an_old_header_are_not_written_twice() {
    let mut node = Node::new();
    node.grow_to(2 * SEGMENT, &[10]);
    let before = node.file_at(SEGMENT);
    node.trim_all();
    node.grow_to(4 * SEGMENT, &[10]);
    assert!(node.file_at(4 * SEGMENT) == before);
}

/// Prepares the next segment, and returns how many bytes it asked to move.
pub(super) fn cost_of_a_spare(node: &mut Node) -> u64 {
    let (spare, mut cost) = (node.storage.spare_wanted(u64::MAX).unwrap(), 0);
    assert!(spare.recycled_from.is_some());
    let spare = spare.prepare(&mut |bytes| cost += bytes).unwrap();
    let span = spare.span.clone();
    node.storage.install(spare).unwrap();
    assert_eq!(Cursor::not_blank(&node.segments(), span, u64::MAX), []);
    cost
}

#[test]
fn a_segment_that_was_only_appended_to_is_recycled_without_being_read() {
    for (earlier, most) in [(&[10][..], 0), (&[10, 200], SEGMENT * 3 / 4), (&[900], SEGMENT)] {
        let mut node = Node::new();
        node.grow_to(2 * SEGMENT, earlier);
        node.trim_all();
        assert!(cost_of_a_spare(&mut node) <= most, "over {earlier:?}");
    }
}

#[test]
fn a_segment_that_was_damaged_or_cut_or_has_shrunk_is_read_first() {
    let damage = |node: &mut Node| {
        node.harm(BLOCK..2 * BLOCK, |block| block.fill(0));
        assert!(!node.storage.examine(&node.metadata.holdings, 0..SEGMENT).unwrap().0.is_empty());
    };
    let cut = |node: &mut Node| node.write(Write::Cut(node.end())).unwrap();
    let shrink = |node: &mut Node| node.disk.open(&node.segment(0)).unwrap().set_len(2 * BLOCK).unwrap();
    for (at, event) in [(SEGMENT, damage as fn(&mut Node)), (4 * BLOCK, cut), (SEGMENT, shrink)] {
        let mut node = Node::new();
        node.grow_to(at, &[10]);
        event(&mut node);
        node.grow_to(2 * SEGMENT, &[10]);
        node.trim_all();
        assert_eq!(cost_of_a_spare(&mut node), SEGMENT);
    }
}

impl Node {
    pub(super) fn save_maps(&mut self) {
        self.storage.view().map_files().write(&self.storage.maps_for_saving()).unwrap();
    }

    /// A power loss, and the start after it.
    pub(super) fn restart_with_maps(&mut self) {
        self.save();
        self.storage = reopen(&self.disk).storage;
        self.write(Write::Cut(self.end())).unwrap();
        if let Some(saved) = self.storage.view().map_files().read() {
            self.storage.adopt_maps(saved, &self.metadata.holdings, self.metadata.trim.end);
        }
    }
}

#[test]
fn a_map_outlasts_restarts_and_the_loss_of_either_file() {
    for lost in MAP_FILES {
        let mut node = Node::new();
        node.grow_to(2 * SEGMENT, &[10]);
        for _ in MAP_FILES {
            node.save_maps();
            node.restart_with_maps();
        }
        node.disk.change(lost, |file| file[40] ^= 1);
        node.restart_with_maps();
        node.trim_all();
        assert_eq!(cost_of_a_spare(&mut node), 0, "without {lost}");
    }
}

/// H2841. Such a segment waits for the resting copy of the metadata.
#[test]
fn a_map_outlasts_a_restart_between_the_trim_of_its_segment_and_the_deletion() {
    let mut node = Node::new();
    node.grow_to(SEGMENT + BLOCK, &[10]);
    let trim = node.metadata.synced_to.end();
    node.grow_to(3 * SEGMENT, &[10]);
    node.save_maps();
    let trimmed = node.metadata.holdings.at(0).map(|all| EntryRange { last: trim, ..all }).unwrap();
    node.metadata.holdings.remove(&trimmed);
    (node.metadata.trim, node.metadata.synced_to) = (trim, node.metadata.synced_to.starting_at(trim));
    node.restart_with_maps();
    node.storage.set_recyclable_bytes(3 * SEGMENT);
    node.trim_all();
    assert_eq!([(); 3].map(|()| cost_of_a_spare(&mut node)), [0; 3]);
}

#[test]
fn a_saved_map_is_not_used_for_entries_that_have_been_replaced_since() {
    let mut node = Node::new();
    node.append(&[10]);
    let before = node.metadata.clone();
    node.grow_to(SEGMENT, &[10]);
    node.save_maps();
    node.metadata = before;
    node.write(Write::Cut(node.end())).unwrap();
    let leader = LeaderId { term: Term(2), ..LEADER };
    while node.end() < 2 * SEGMENT {
        let mut draft =
            node.storage.view().draft(node.metadata.synced_to.end(), leader, configuration().into());
        draft.push(&[1; 900]);
        node.put(draft.finish(0));
    }
    node.restart_with_maps();
    node.trim_all();
    assert_eq!(cost_of_a_spare(&mut node), SEGMENT);
}

/// The first is being prepared as the scrubber comes to the blank space, and the second waits.
#[test]
fn a_saved_map_does_not_vouch_for_a_segment_that_the_first_scrub_has_missed() {
    let mut node = Node::new();
    node.grow_to(2 * SEGMENT, &[10]);
    node.save_maps();
    node.restart_with_maps();
    for at in [4 * BLOCK, SEGMENT + 4 * BLOCK] {
        node.harm(at..at + BLOCK, |block| block.fill(0));
    }
    node.trim_all();
    let early = node.storage.spare_wanted(u64::MAX).unwrap().prepare(&mut |_| {}).unwrap();
    node.storage.distrust_adopted_maps(&node.metadata.holdings);
    node.storage.install(early).unwrap();
    assert_eq!(node.segments().end(), 3 * SEGMENT);
    assert_eq!(cost_of_a_spare(&mut node), SEGMENT);
}

#[test]
fn a_saved_map_is_not_used_for_a_segment_with_a_hole() {
    let mut node = Node::new();
    node.grow_to(4 * BLOCK, &[10]);
    let lost = node.append(&[10]).range;
    node.grow_to(2 * SEGMENT, &[10]);
    node.save_maps();
    node.harm(lost.span(), |bytes| bytes.fill(0));
    node.metadata.holdings.remove(&lost);
    node.restart_with_maps();
    node.trim_all();
    assert_eq!(cost_of_a_spare(&mut node), SEGMENT);
}

#[test]
fn a_segment_that_leaves_the_stock_has_no_twin_and_takes_no_entry_with_it() {
    let mut node = Node::new();
    node.grow_to(SEGMENT + BLOCK, &[10]);
    while let Some(spare) = node.storage.spare_wanted(4 * SEGMENT) {
        node.storage.install(spare.prepare(&mut |_| {}).unwrap()).unwrap();
    }
    node.storage.release_stock(SEGMENT);
    assert_eq!(node.segments().end(), 3 * SEGMENT);
    assert_eq!(node.acked_at_most(), node.end());

    // No job has removed the files yet.
    node.grow_to(3 * SEGMENT, &[10]);
    assert!(node.disk.list().unwrap().iter().all(|(name, bytes)| !name.starts_with("tmp-") || *bytes == 0));
    assert_eq!(node.acked_at_most(), node.end());
}

#[test]
fn any_block_that_never_landed_shows_that_its_entry_was_not_acknowledged() {
    for (earlier, block) in EARLIER_USES.into_iter().flat_map(|earlier| (0..5).map(move |it| (earlier, it))) {
        let mut node = Node::recycling(earlier);
        let start = node.end();
        node.append_torn(&[550], |_| start + block * BLOCK..start + (block + 1) * BLOCK);
        assert_eq!(node.acked_at_most(), start, "block {block} over {earlier:?}");
    }
}

#[test]
fn a_block_that_never_landed_shows_it_though_its_old_header_lies_after_the_entry() {
    // Each old block has its header in its second half, and the new entry reaches only 16 bytes into its second.
    let mut node = Node::recycling(&[128, 64, 64, 0]);
    let start = node.end();
    node.append_torn(&[80, 0], |_| start + BLOCK..start + 2 * BLOCK);
    assert_eq!(node.acked_at_most(), start);
}

#[test]
fn a_tear_that_spares_no_old_header_may_have_been_acknowledged() {
    let mut node = Node::recycling(&[60]);
    let batch = node.append_torn(&[50], |batch| batch.range.last.end - 32..batch.range.last.end);
    assert_eq!(node.acked_at_most(), batch.range.last.end);
}

#[test]
fn damage_never_passes_for_blank_space() {
    let zeroed = |block: &mut [u8], _: &[u8]| block.fill(0);
    let misplaced = |block: &mut [u8], unwritten: &[u8]| block.copy_from_slice(unwritten);
    let flipped = |block: &mut [u8], _: &[u8]| block[0] ^= 1;
    for earlier in EARLIER_USES {
        for (harm, block) in [zeroed, misplaced, flipped].iter().flat_map(|it| (0..4).map(move |n| (it, n))) {
            let mut node = Node::recycling(earlier);
            let batch = node.append(&[550]);
            let (at, end) = (batch.range.after.end + block * BLOCK, batch.range.last.end);
            let mut unwritten = Vec::new();
            node.segments().read(end..end + BLOCK, &mut unwritten);
            node.harm(at..at + BLOCK, |block| harm(block, &unwritten));
            assert_eq!(node.acked_at_most(), end);
        }
    }
}

#[test]
fn a_cut_erases_an_entry_that_shares_its_block_with_an_old_header() {
    let mut node = Node::recycling(&[0, 0]);
    let start = node.end();
    let batch = node.append_torn(&[0, 0], |_| start..start + HEADER_BYTES as u64);
    node.storage = reopen(&node.disk).storage;
    assert_eq!(reopen(&node.disk.copy()).found.holdings.last(), each(&batch).last());
    node.write(Write::Cut(start)).unwrap();
    assert_eq!(reopen(&node.disk).found.holdings.last().unwrap().last.end, start);
}

#[test]
fn a_put_that_ends_within_a_block_leaves_the_rest_of_it_blank() {
    let mut node = Node::recycling(&[60]);
    let mut draft = node.storage.view().draft(node.metadata.synced_to.end(), LEADER, configuration().into());
    for size in [70, 10] {
        draft.push(&vec![1; size]);
    }
    let batch = draft.finish(0);
    let first = node.put(batch.within(&each(&batch)[0]).unwrap());
    assert_ne!(first.range.last.end % BLOCK, 0);
    assert_eq!(node.acked_at_most(), first.range.last.end);
}

#[test]
fn no_file_keeps_old_headers_of_a_place_that_the_log_is_cut_back_to() {
    let mut node = Node::recycling(&[10]);
    node.write(Write::Cut(0)).unwrap();
    node.metadata = Metadata::founding(configuration());
    node.save();
    node.grow_to(5 * SEGMENT, &[10]);
    let files = node.disk.list().unwrap();
    assert!(files.iter().filter_map(|(name, _)| parse_name(name)).all(|name| name.recycled_from.is_none()));
}

#[test]
fn a_power_loss_cannot_give_a_half_recycled_file_its_old_name_back() {
    let mut node = Node::new();
    node.grow_to(2 * SEGMENT, &[10]);
    node.trim_all();
    assert!(!node.disk.state().has_unsynced_renames);
}

#[test]
fn a_lone_member_recycles_nothing() {
    let mut node = Node::new();
    let me = Introduction {
        name: "n1".into(),
        address: "N1".into(),
        rack: None,
        directory: super::DIRECTORY,
        versions: Default::default(),
    };
    node.metadata.configurations = Metadata::founding(Configuration::founding(&[me]).unwrap()).configurations;
    node.grow_to(2 * SEGMENT, &[10]);
    node.trim_all();
    node.grow_to(4 * SEGMENT, &[10]);
    let files = node.disk.list().unwrap();
    assert!(files.iter().filter_map(|(name, _)| parse_name(name)).all(|name| name.recycled_from.is_none()));
}

const REAL_SEGMENT: u64 = 4 * 4096;

fn start_on(root: &Path) -> Boot {
    let (segment_bytes, recyclable_bytes) = (REAL_SEGMENT, 2 * REAL_SEGMENT);
    let settings = Settings { segment_bytes, recyclable_bytes, may_lie: false, ..settings() };
    open(Directory::open(root).unwrap(), settings).unwrap()
}

fn segments_in(root: &Path) -> Vec<Name> {
    let files = std::fs::read_dir(root).unwrap().map(|file| file.unwrap().file_name());
    let mut names: Vec<_> = files.filter_map(|name| parse_name(name.to_str()?)).collect();
    names.sort_by_key(|name| name.span.start);
    names
}

/// On a real disk: a node that has trimmed two segments, and a backup's hard link to the first of them.
struct Linked {
    node: Node<()>,
    root: tempfile::TempDir,
    backup: tempfile::TempDir,
    backed_up: Vec<u8>,
}

impl Linked {
    fn new() -> Linked {
        let (root, backup) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let mut node = Node::found((), start_on(root.path()).storage);
        node.grow_to(2 * REAL_SEGMENT, &[10]);
        let first = root.path().join(segments_in(root.path())[0].to_string());
        std::fs::hard_link(&first, backup.path().join("link")).unwrap();
        let backed_up = std::fs::read(first).unwrap();
        node.trim_all();
        Linked { node, root, backup, backed_up }
    }
}

#[test]
fn a_segment_that_a_backup_has_linked_is_not_overwritten() {
    let Linked { mut node, root, backup, backed_up } = Linked::new();
    node.grow_to(5 * REAL_SEGMENT, &[10]);
    assert!(std::fs::read(backup.path().join("link")).unwrap() == backed_up);
    let recycled = segments_in(root.path()).into_iter().filter_map(|name| name.recycled_from);
    assert_eq!(Vec::from_iter(recycled), [REAL_SEGMENT], "the other one is recycled");
}

#[test]
fn a_start_does_not_empty_a_segment_that_a_backup_has_linked() {
    let Linked { node, root, backup, backed_up } = Linked::new();
    drop(node);
    start_on(root.path());
    assert!(std::fs::read(backup.path().join("link")).unwrap() == backed_up);
}

#[test]
fn a_segment_that_is_late_is_filled_in_fewer_calls() {
    let (root, segment_bytes) = (tempfile::tempdir().unwrap(), 6 << 20);
    let boot = open(Directory::open(root.path()).unwrap(), Settings { segment_bytes, ..settings() }).unwrap();
    let mut storage = Node::found((), boot.storage).storage;
    let (spare, mut steps) = (storage.spare_wanted(u64::MAX).unwrap(), Vec::new());
    let least = &mut |left| if left == segment_bytes { 300_000 } else { u64::MAX };
    storage.install(spare.prepare_in_steps(least, &mut |bytes| steps.push(bytes >> 10)).unwrap()).unwrap();
    assert_eq!(steps, [512, 4096, 1536]);
    assert!(storage.view().reader(&Default::default()).is_blank(0..2 * segment_bytes));
}

/// The blocks of the disk in memory are too small for this.
#[test]
fn a_put_that_begins_and_ends_within_a_block_leaves_the_rest_of_it_blank() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::found((), start_on(root.path()).storage);
    node.grow_to(2 * REAL_SEGMENT, &[3000, 10]);
    node.trim_all();
    node.grow_to(3 * REAL_SEGMENT, &[10]);
    node.save();
    let file = root.path().join(segments_in(root.path()).pop().unwrap().to_string());
    let mut torn = std::fs::read(&file).unwrap();
    let batch = node.append(&[8, 3200, 10]);
    // Only the first entry lands. The one old header that is left in its block lies where the second belongs.
    torn[..72].copy_from_slice(&batch.bytes[..72]);
    std::fs::write(&file, torn).unwrap();

    drop(node);
    let (mut storage, memory) = (start_on(root.path()).storage, &mut TestMemory::default());
    let [first, second, _] = each(&batch)[..] else { panic!("there are three entries") };
    storage.write(Write::Cut(first.last.end), memory).unwrap();
    storage.write(Write::Put(batch.within(&second).unwrap()), memory).unwrap();
    storage.sync().unwrap();
    drop(storage);
    assert_eq!(start_on(root.path()).found.tail.end, second.last.end);
}

#[test]
fn a_segment_that_is_put_back_beside_its_replacement_gives_back_the_entries_of_the_chain() {
    let mut node = Node::recycling(&[10]);
    let kept = node.append(&[10, 200, 10]);
    node.save();
    let held = node.metadata.holdings.clone();
    // The metadata does not name this one, so it may have been cut since.
    node.append(&[10]);
    let name = parse_name(&node.segment(kept.range.after.end)).unwrap();
    let replacement = Name { recycled_from: None, ..name }.to_string();
    node.disk.state().files.insert(replacement, vec![0; SEGMENT as usize]);

    assert_eq!(reopen(&node.disk).found.holdings, held);
}

/// W893. The lucky guess is copied from the file.
#[test]
fn a_corrupt_entry_that_imitates_an_old_header_does_not_pass_for_torn() {
    let mut node = Node::recycling(&[10]);
    let (start, old) = (node.end(), node.file_at(node.end()));
    let mut value = vec![7; 6 * BLOCK as usize];
    let guess = &old[(start % SEGMENT + 4 * BLOCK) as usize..][..HEADER_BYTES];
    value[4 * BLOCK as usize - HEADER_BYTES..][..HEADER_BYTES].copy_from_slice(guess);
    let mut draft = node.storage.view().draft(node.metadata.synced_to.end(), LEADER, configuration().into());
    draft.push(&value);
    node.put(draft.finish(0));
    assert_eq!(node.acked_at_most(), node.end());
    node.flip(start + 2 * BLOCK);
    assert_eq!(node.acked_at_most(), node.end());
}
