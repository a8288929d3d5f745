//! Another member's directory is left alone. Damage that resembles it is repaired.

use super::disk::TestMemory;
use super::{FALLBACK, Node, open, owner, settings};
use crate::metadata::{self, COPIES};
use crate::{Boot, Directory, Fallback, OpenError, Refusal, Settings, Storage};
use caulk_consensus::{DirectoryId, Write};
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use tempfile::TempDir;

/// A real directory, since only real files can be told from copies of themselves.
struct Home(TempDir);

impl Home {
    fn of(member: &str) -> Home {
        let home = Home(tempfile::tempdir().unwrap());
        let mut node = Node::found((), home.start(member).unwrap().storage);
        node.append(&[10]);
        node.save();
        home
    }

    fn start(&self, member: &str) -> Result<Boot, OpenError> {
        let settings =
            Settings { owner: owner(member), segment_bytes: 1 << 14, io_unit_bytes: 1 << 12, ..settings() };
        open(Directory::open(self.0.path()).unwrap(), settings)
    }

    fn metadata(&self, copy: usize) -> PathBuf {
        self.0.path().join(metadata::name(copy))
    }

    fn overwrite_with(&self, other: &Home, copies: usize) {
        (0..copies).for_each(|copy| {
            fs::write(self.metadata(copy), fs::read(other.metadata(copy)).unwrap()).unwrap()
        });
    }

    #[track_caller]
    fn refusal_for(&self, member: &str) -> Refusal {
        let contents = || {
            let paths = fs::read_dir(&self.0).unwrap().map(|file| file.unwrap().path());
            std::collections::BTreeMap::from_iter(paths.map(|path| (path.clone(), fs::read(path).unwrap())))
        };
        let before = contents();
        let Err(OpenError::Refused(refusal)) = self.start(member) else { panic!("it was not refused") };
        assert!(contents() == before);
        refusal
    }
}

#[test]
fn another_members_bytes_in_some_of_the_metadata_files_are_damage() {
    for copies in 1..COPIES {
        let home = Home::of("n1");
        home.overwrite_with(&Home::of("n2"), copies);
        let boot = home.start("n1").unwrap();
        assert_eq!((boot.found.metadata.is_some(), boot.local_damage), (true, copies));
    }
}

#[test]
fn with_another_members_bytes_in_all_of_them_the_node_neither_exits_nor_uses_the_directory() {
    let home = Home::of("n1");
    home.overwrite_with(&Home::of("n2"), COPIES);
    assert!(home.refusal_for("n1").may_be_damage());
    // The refusal's advice.
    (0..COPIES).for_each(|copy| fs::remove_file(home.metadata(copy)).unwrap());
    assert!(home.start("n1").unwrap().found.holdings.bytes() > 0);
}

#[test]
fn another_members_directory_is_refused_even_if_it_is_damaged() {
    for copies in 0..COPIES {
        let (overwritten, ruined) = (Home::of("n2"), Home::of("n2"));
        overwritten.overwrite_with(&Home::of("n1"), copies);
        (0..copies).for_each(|copy| fs::write(ruined.metadata(copy), "ruined").unwrap());
        for home in [overwritten, ruined] {
            assert_eq!(home.refusal_for("n1").may_be_damage(), copies == COPIES - 1);
        }
    }
}

#[test]
fn one_file_that_is_a_copy_costs_the_id_even_if_the_first_save_is_cut_short() {
    let (home, fresh) = (Home::of("n1"), DirectoryId(0xf4e5));
    let start = |id| {
        let settings = Settings { segment_bytes: 1 << 14, io_unit_bytes: 1 << 12, ..settings() };
        let (disk, fallback) =
            (Directory::open(home.0.path()).unwrap(), Fallback { directory: Some(id), ..FALLBACK });
        Storage::open(Arc::new(disk), &mut TestMemory::default(), settings, 1, fallback).unwrap().unwrap()
    };
    let spare = home.0.path().join("spare");
    fs::copy(home.metadata(0), &spare).and_then(|_| fs::rename(&spare, home.metadata(0))).unwrap();
    let before = Vec::from_iter((0..COPIES).map(|copy| fs::read(home.metadata(copy)).unwrap()));
    let Boot { mut storage, found, .. } = start(fresh);
    storage.write(Write::Save(Box::new(found.metadata.unwrap())), &mut TestMemory::default()).unwrap();
    drop(storage);
    assert!((0..COPIES).all(|copy| fs::read(home.metadata(copy)).unwrap() != before[copy]), "none rests");

    (1..COPIES).for_each(|copy| fs::write(home.metadata(copy), &before[copy]).unwrap());
    assert_eq!(start(DirectoryId(7)).storage.directory(), fresh);
}

/// A cluster that has never had users must need no administrator because one member has lost its log and its metadata.
#[test]
fn authentication_is_in_doubt_only_if_nothing_but_checkpoints_is_left() {
    for (spared, guard) in [("-reserve", crate::Guard::Never), ("nothing else", crate::Guard::Once)] {
        let mut node = Node::new();
        let at = node.append(&[]).range.last;
        node.checkpoint(at, &["chunk"]);
        node.disk.state().files.retain(|name, _| name.starts_with("checkpoint-") || name.ends_with(spared));
        let (memory, fallback) = (&mut TestMemory::default(), Fallback { cluster: None, ..FALLBACK });
        let boot = Storage::open(Arc::new(node.disk.clone()), memory, settings(), 1, fallback);
        assert_eq!(boot.unwrap().unwrap().storage.guard(), guard);
    }
}

#[test]
fn the_metadata_says_that_authentication_has_been_on_if_the_marker_is_deleted() {
    for guard in [crate::Guard::Never, crate::Guard::Once] {
        let mut node = Node::new();
        node.storage.set_guard(guard, &mut node.memory).unwrap();
        node.storage.guard_metadata().unwrap();
        node.disk.state().files.retain(|name, _| !name.starts_with(crate::guard::MARKER));
        assert_eq!(super::reopen(&node.disk).storage.guard(), guard);
    }
}
