//! A directory of a version that the program does not support is left alone. Damage that resembles one is repaired.

use super::disk::TestDisk;
use super::{BLOCK, CLUSTER, Node, configuration_of, open, reopen, settings};
use crate::envelope::{self, Purpose};
use crate::metadata::{self, COPIES};
use crate::writer::REPAIR_JOURNAL;
use crate::{Disk, Settings, checkpoint, inspect};
use caulk_consensus::{Metadata, Version, Versions, Write};
use std::sync::Arc;

const NEXT: Version = Version::FOURTH;

fn supporting(oldest: Version, newest: Version) -> Settings {
    Settings { versions: Versions { oldest, newest }, ..settings() }
}

/// Also checks that nothing was changed.
fn refusal(disk: &TestDisk, settings: Settings) -> String {
    let before = disk.copy();
    let error = open(disk.clone(), settings).err().expect("it is refused");
    assert!(disk.state().files == before.state().files);
    error.to_string()
}

#[test]
fn the_marker_or_the_metadata_alone_keeps_an_older_program_out() {
    let (disk, newer) = (Node::new().disk, supporting(Version::THIRD, NEXT));
    let mut node = Node::found(disk.clone(), open(disk, newer.clone()).unwrap().storage);
    reopen(&node.disk.copy());
    node.storage.raise_version(NEXT).unwrap();
    for lost in [vec!["version-4".into()], Vec::from_iter((0..COPIES).map(metadata::name))] {
        let disk = node.disk.copy();
        lost.iter().for_each(|name| disk.remove(name).unwrap());
        assert!(refusal(&disk, settings()).contains("run a caulk that supports version 4"));
        assert_eq!(open(disk.clone(), newer.clone()).unwrap().storage.version(), NEXT);
        assert!(disk.state().files.contains_key("version-4"));
    }
}

#[test]
fn a_program_that_has_dropped_a_version_refuses_a_directory_at_it() {
    assert!(refusal(&Node::new().disk, supporting(NEXT, NEXT)).contains(crate::Unsupported::WAYS_ON));
}

#[test]
fn an_intact_file_of_a_later_version_is_refused_and_a_damaged_version_is_repaired() {
    let mut node = Node::new();
    let at = node.append(&[10]).range.last;
    node.checkpoint(at, &["chunk"]);
    node.save();
    let journal = envelope::seal(Purpose::RepairJournal(CLUSTER), &(), BLOCK);
    node.disk.change(REPAIR_JOURNAL, |file| *file = journal);
    let pointer = node.disk.state().files[&checkpoint::name(at)].len() - BLOCK as usize;
    for (name, purpose, offset) in [
        (metadata::name(2), Purpose::MetadataFile { copy: 2 }, 0),
        (REPAIR_JOURNAL.into(), Purpose::RepairJournal(CLUSTER), 0),
        (checkpoint::name(at), Purpose::Manifest(CLUSTER), pointer),
    ] {
        let disk = node.disk.copy();
        disk.change(&name, |file| envelope::set_version_and_hash(purpose, NEXT, &mut file[offset..]));
        let before = disk.copy();
        let error = open(disk.clone(), settings()).err().expect("it is refused").to_string();
        assert!(error.contains(&format!("{name} is at version 4")), "{error}");
        assert_eq!(inspect(Arc::new(disk.clone()), super::RELEASED).unwrap_err().to_string(), error);
        assert!(disk.state().files == before.state().files);

        disk.change(&name, |file| file[offset] ^= 1);
        reopen(&disk);
    }
}

/// A disk that drops syncs can tear all that was written in its last W.
#[test]
fn a_new_version_and_the_next_refresh_leave_a_copy_of_the_metadata_alone() {
    let disk = Node::new().disk;
    let mut node = Node::found(disk.clone(), open(disk, supporting(Version::THIRD, NEXT)).unwrap().storage);
    node.disk.state().synced.clear();
    node.storage.raise_version(NEXT).unwrap();
    node.write(Write::SaveOneCopy { metadata: Box::new(node.metadata.clone()), refresh: true }).unwrap();
    assert!((0..COPIES).any(|copy| !node.disk.state().synced.contains(&metadata::name(copy))));
}

/// L1240. The record grows by a few bytes at a time, until its file has no room left.
#[test]
fn a_save_on_a_full_disk_leaves_nothing_out_or_fails() {
    for version in [Version::THIRD, NEXT] {
        let (disk, newer) = (Node::new().disk, supporting(Version::THIRD, NEXT));
        let mut node = Node::found(disk.clone(), open(disk, newer).unwrap().storage);
        node.storage.raise_version(version).unwrap();
        let batch = node.append(&[1; 40]);
        (node.metadata.reported, node.metadata.is_blamed) = (batch.range.last.term_index(), true);
        node.save();
        node.disk.state().is_full = true;
        let failure = (1..4 * BLOCK as usize).find_map(|length| {
            let mut names = Vec::from_iter(["a", "b", "c", "d", "e"].map(String::from));
            (0..length).for_each(|letter| names[letter % 5].push('x'));
            let names = Vec::from_iter(names.iter().map(String::as_str));
            node.metadata.configurations = Metadata::founding(configuration_of(&names)).configurations;
            let failure = node.write(Write::Save(Box::new(node.metadata.clone()))).err();
            if failure.is_none() {
                let saved = metadata::read(&node.disk, metadata::BUSY).unwrap().stored.metadata;
                assert_eq!(
                    (saved.reported, saved.is_blamed),
                    (node.metadata.reported, node.metadata.is_blamed)
                );
            }
            failure
        });
        assert!(failure.expect("the file cannot grow").is_disk_full());
    }
}
