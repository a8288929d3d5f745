//! The real disk.

use super::{LEADER, Node, configuration, open, settings};
use crate::failure::{sync_file, sync_names};
use crate::{Directory, Disk, Failure, Settings};
use caulk_consensus::Write;
use std::path::Path;
use std::{fs, io};

const BLOCK: usize = 4096;

#[test]
fn a_directory_is_made_and_is_held_by_one_node_at_a_time() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("not/yet");
    let first = Directory::open(&path).unwrap();
    assert_eq!(Directory::open(&path).err().map(|error| error.kind()), Some(io::ErrorKind::WouldBlock));
    drop(first);
    assert_eq!(Directory::open(&path).unwrap().list().unwrap(), []);
}

#[test]
fn a_read_may_begin_anywhere_and_is_short_only_at_the_end_of_the_file() {
    let root = tempfile::tempdir().unwrap();
    let file = Directory::open(root.path()).unwrap().create("file").unwrap();
    let bytes: Vec<u8> = (0..251).cycle().take(3 * BLOCK).collect();
    file.write(0, &bytes).unwrap();
    let length = 2 * BLOCK + 100;
    file.set_len(length as u64).unwrap();
    file.sync().unwrap();
    for offset in [0, 1, BLOCK - 1, BLOCK + 200, length - 1, length, length + 1, 9 * BLOCK] {
        let mut into = vec![0; BLOCK];
        let read = file.read(offset as u64, &mut into).unwrap();
        assert_eq!(into[..read], bytes[offset.min(length)..(offset + BLOCK).min(length)], "at {offset}");
    }
}

#[test]
fn only_files_are_listed_and_creating_one_again_keeps_its_bytes() {
    let root = tempfile::tempdir().unwrap();
    let disk = Directory::open(root.path()).unwrap();
    fs::create_dir(root.path().join("lost+found")).unwrap();
    disk.create("b").unwrap().write(0, &[1; BLOCK]).unwrap();
    for name in ["b", "c", "d"] {
        disk.create(name).unwrap();
    }
    disk.rename("c", "a").unwrap();
    disk.remove("d").unwrap();
    disk.sync().unwrap();
    assert_eq!(disk.list().unwrap(), [("a".into(), 0), ("b".into(), BLOCK as u64)]);
    assert_eq!(disk.open("d").err().map(|error| error.kind()), Some(io::ErrorKind::NotFound));
}

#[test]
fn removing_a_large_file_leaves_its_other_names_whole() {
    let root = tempfile::tempdir().unwrap();
    let (disk, length) = (Directory::open(root.path()).unwrap(), 3 << 20);
    for name in ["alone", "linked"] {
        disk.create(name).unwrap().set_len(length).unwrap();
    }
    fs::hard_link(root.path().join("linked"), root.path().join("backup")).unwrap();
    for name in ["alone", "linked"] {
        disk.remove(name).unwrap();
    }
    assert_eq!(disk.list().unwrap(), [("backup".into(), length)]);
}

#[test]
fn a_log_outlasts_a_restart_and_a_copy_of_it_is_known_for_one() {
    let (original, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let start = |folder: &tempfile::TempDir| {
        let settings =
            Settings { segment_bytes: 4 * BLOCK as u64, io_unit_bytes: BLOCK as u64, ..settings() };
        open(Directory::open(folder.path()).unwrap(), settings).unwrap()
    };
    let mut node = Node::found((), start(&original).storage);
    node.append(&[10, 10_000, 40_000]);
    node.save();
    drop(node.storage);
    for file in fs::read_dir(&original).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    for (folder, copied) in [(&original, false), (&copy, true)] {
        let found = start(folder).found;
        assert_eq!((&found.holdings, found.copied), (&node.metadata.holdings, copied));
    }
}

/// No test can cut the power to a real disk, so nothing else would notice if a sync never reached the kernel. These
/// two cannot be synced, and only the kernel knows that.
#[test]
fn a_sync_reaches_the_kernel_and_reports_its_failure() {
    let root = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink("/dev/null", root.path().join("file")).unwrap();
    let file = Directory::open(root.path()).unwrap().open("file").unwrap();
    assert_eq!(file.sync().map_err(|error| error.kind()), Err(io::ErrorKind::InvalidInput));
    let directory = Directory::open("/proc/self".as_ref()).unwrap();
    assert_eq!(directory.sync().map_err(|error| error.kind()), Err(io::ErrorKind::InvalidInput));
}

#[test]
fn a_directory_that_takes_its_path_is_left_alone_and_no_sync_succeeds_meanwhile() {
    let root = tempfile::tempdir().unwrap();
    let [path, hidden, other] = ["data", "hidden", "other"].map(|name| root.path().join(name));
    let disk = Directory::open(&path).unwrap();
    let file = disk.create("a").unwrap();
    fs::rename(&path, &hidden).unwrap();
    assert!(disk.is_displaced().unwrap());
    fs::create_dir(&path).unwrap();
    fs::write(path.join("a"), "theirs").unwrap();

    // Not `Failure::Sync`, which would revoke the memo.
    assert!(matches!(sync_file(&*file), Err(Failure::Write(_))));
    assert!(matches!(sync_names(&disk), Err(Failure::Write(_))));
    assert!(disk.list().is_err());
    disk.open("a").unwrap().write(0, &[1; BLOCK]).unwrap();
    disk.create("b").unwrap();
    disk.rename("b", "a").unwrap();
    disk.remove("a").unwrap();
    assert_eq!(fs::read_dir(&path).unwrap().count(), 1);
    assert_eq!(fs::read(path.join("a")).unwrap(), b"theirs");

    fs::rename(&path, other).unwrap();
    fs::rename(hidden, &path).unwrap();
    disk.sync().unwrap();
}

#[test]
fn a_file_that_cannot_be_measured_fails_the_listing() {
    let root = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink("circle", root.path().join("circle")).unwrap();
    let error = Directory::open(root.path()).unwrap().list().unwrap_err();
    assert!(error.to_string().starts_with("circle: "), "{error}");
}

#[test]
fn nothing_is_synced_into_a_segment_that_was_removed_moved_or_replaced() {
    let harms: [fn(&Path, &Path) -> io::Result<()>; 3] = [
        |segment, _| fs::remove_file(segment),
        |segment, elsewhere| fs::rename(segment, elsewhere),
        |segment, elsewhere| {
            fs::rename(segment, elsewhere).and_then(|()| fs::copy(elsewhere, segment)).map(drop)
        },
    ];
    for harm in harms {
        let root = tempfile::tempdir().unwrap();
        let settings = Settings { segment_bytes: 16 * BLOCK as u64, ..settings() };
        let mut node =
            Node::found((), open(Directory::open(root.path()).unwrap(), settings).unwrap().storage);
        node.append(&[10]);
        let mut files = fs::read_dir(&root).unwrap().map(Result::unwrap);
        let segment = files.find(|file| file.file_name().to_string_lossy().starts_with("log-")).unwrap();
        harm(&segment.path(), &root.path().join("elsewhere")).unwrap();

        let mut draft =
            node.storage.view().draft(node.metadata.synced_to.end(), LEADER, configuration().into());
        draft.push(b"never acknowledged");
        assert!(matches!(node.write(Write::Put(draft.finish(0))), Err(Failure::Write(_))));
    }
}
