//! Whatever befalls an index file, what is read of it is what was written, up to some section.

use super::disk::{BLOCK, TestDisk};
use super::{CLUSTER, LEADER};
use crate::index::is_index;
use crate::{ClusterId, Disk, IndexEnd, IndexLabel, Indexes};
use caulk_consensus::{EntryId, Index};
use std::sync::Arc;

const NAME: &str = "index-1-00000000000000000001";
const TWIN: &str = "index-101-00000000000000000001";

fn label(index: u64) -> IndexLabel {
    IndexLabel {
        at: EntryId { index: Index(index), ..EntryId::GENESIS },
        era: LEADER,
        is_checkpoint_point: false,
    }
}

/// Some frames take one block, and some more.
fn chunks(index: u64) -> impl Iterator<Item = Vec<u8>> {
    [10, 2 * BLOCK as usize, 20].into_iter().map(move |length| vec![index as u8 + length as u8; length])
}

fn three_sections() -> (TestDisk, Indexes, Vec<IndexEnd>) {
    let disk = TestDisk::default();
    let indexes = Indexes { disk: Arc::new(disk.clone()), cluster: CLUSTER };
    let mut ends = vec![indexes.write(label(1), "tmp-0", chunks(1), &mut |_| {}).unwrap()];
    for index in 2..=3 {
        ends.push(
            indexes.append(ends[ends.len() - 1].clone(), label(index), chunks(index), &mut |_| {}).unwrap(),
        );
    }
    (disk, indexes, ends)
}

/// The sections that can be read, each of which must be as it was written.
fn read(indexes: &Indexes) -> Vec<u64> {
    let sections = indexes.read(NAME, |_| true, &mut |_| {}).into_iter();
    let sections = sections.inspect(|it| assert!(chunks(it.label.at.index.0).eq(it.chunks.iter().cloned())));
    sections.map(|section| section.label.at.index.0).collect()
}

#[test]
fn any_flip_cut_or_misplaced_block_costs_nothing_unless_the_twin_has_it_too() {
    let (disk, indexes, ends) = three_sections();
    let whole = disk.state().files[NAME].clone();
    let check = |at: usize, harm: &dyn Fn(&mut Vec<u8>)| {
        let harm_only = |names: &[&str]| {
            [NAME, TWIN].iter().for_each(|name| disk.change(name, |bytes| bytes.clone_from(&whole)));
            names.iter().for_each(|name| disk.change(name, harm));
        };
        for name in [NAME, TWIN] {
            harm_only(&[name]);
            assert_eq!(read(&indexes), [1, 2, 3], "at {at} of {name}");
            assert_eq!(indexes.is_intact(&ends[2], &mut |_| {}), disk.state().files[name] == whole);
        }
        harm_only(&[NAME, TWIN]);
        let spared = ends.iter().filter(|end| end.bytes() <= at as u64).count();
        assert!(disk.state().files[NAME] == whole || read(&indexes) == [1, 2, 3][..spared], "at {at}");
    };
    assert_eq!(read(&indexes), [1, 2, 3]);
    for at in 0..whole.len() {
        check(at, &|bytes| bytes[at] ^= 1);
        check(at, &|bytes| bytes.truncate(at));
    }
    let blocks = || (0..whole.len()).step_by(BLOCK as usize);
    for (from, to) in blocks().flat_map(|from| blocks().map(move |to| (from, to))) {
        check(to, &|bytes| bytes.copy_within(from..from + BLOCK as usize, to));
    }
}

/// Release 0.4 wrote no twin.
#[test]
fn either_file_is_found_and_added_to_without_the_other() {
    for missing in [NAME, TWIN] {
        let (disk, indexes, ends) = three_sections();
        disk.remove(missing).unwrap();
        assert_eq!(indexes.list(), [(NAME.into(), ends[2].bytes())]);
        let end = indexes.append(ends[2].clone(), label(4), chunks(4), &mut |_| {}).unwrap();
        assert_eq!(read(&indexes), [1, 2, 3, 4]);
        assert!(!indexes.is_intact(&end, &mut |_| {}));
    }
}

#[test]
fn a_section_that_is_written_over_another_is_not_followed_by_the_old_ones() {
    let (_, indexes, ends) = three_sections();
    indexes.append(ends[0].clone(), label(4), chunks(4), &mut |_| {}).unwrap();
    assert_eq!(read(&indexes), [1, 4]);
}

#[test]
fn another_clusters_file_has_no_section() {
    let (_, indexes, _) = three_sections();
    assert_eq!(read(&Indexes { cluster: ClusterId(1), ..indexes }), []);
}

#[test]
fn only_index_files_are_removed() {
    let (disk, indexes, ends) = three_sections();
    let others = ["index-2-00000000000000000009", "index-1-notes", "index-of-backups"];
    others.iter().for_each(|name| drop(disk.create(name)));
    assert_eq!(others.map(is_index), [true, false, false]);
    assert_eq!(indexes.list().len(), 1);
    indexes.keep_only(&ends);
    assert!(disk.state().files.keys().eq([NAME, others[1], TWIN, others[2]]));
}
