//! A small data directory and its memo, byte for byte. The released version is written so, and every version is read.

use super::disk::{TestDisk, TestMemory};
use super::owner;
use super::{LEADER, Node, configuration, each, open, settings};
use crate::{Content, Memory, Settings, entries};
use crate::{Dating, Fallback, OldDirectory, Storage, Unsupported};
use caulk_consensus::{
    AckBound, AgedLogs, Checkpoint, EntryId, Member, Memo, MemoFile, Metadata, Records, Stage, Version,
    Versions, Write,
};
use caulk_fixtures::{directory, pin, pin_directory};
use std::sync::Arc;

/// Every kind of entry, a checkpoint, and metadata that names them.
fn sample() -> Node {
    let mut node = Node::new();
    let at = each(&node.append(&[3, 1500]))[1].last;
    node.checkpoint(at, &["first", "second"]);
    let mut draft = node.storage.view().draft(node.metadata.synced_to.end(), LEADER, configuration().into());
    draft.push(&[b'x'; 400]);
    draft.push_trim(at);
    draft.push_configuration();
    node.put(draft.finish(1_800_000_000_000_000));
    let checkpoints = vec![Checkpoint { at, stage: Stage::Aged }];
    node.metadata = Metadata { trim: at, commit: at, checkpoints, ..node.metadata };
    node.metadata.hard_state.records = Records::unreadable();
    node.save();
    node
}

#[test]
fn a_directory_is_written_and_read_as_ever() {
    let node = sample();
    pin_directory("version-3/directory", &node.disk.state().files);
    assert_eq!(read(3), node.metadata);
}

#[test]
fn a_directory_of_version_1_is_read_as_ever() {
    let (found, expected) = (read(1), sample().metadata);
    assert_eq!(found.configurations.newest().unwrap().configuration.version(), Version::FIRST);
    // The ids differ, since they hash the first entry, which states the version.
    let ends = |it: &Metadata| [it.trim, it.commit, it.synced_to.end()].map(|id| (id.index, id.end));
    assert_eq!((ends(&found), &found.hard_state), (ends(&expected), &expected.hard_state));
}

/// Checks the entries and the checkpoint of the sample as that version stored it, and returns its metadata.
fn read(version: u8) -> Metadata {
    let disk = TestDisk::with(directory(&format!("version-{version}/directory")));
    let versions = Versions { oldest: Version::FIRST, ..super::RELEASED };
    let boot = open(disk, Settings { versions, ..settings() }).unwrap();
    assert_eq!(boot.local_damage, 0);
    let metadata = boot.found.metadata.unwrap();
    let reader = boot.storage.view().reader(&boot.found.holdings);
    let log = reader.batch(EntryId::GENESIS, u64::MAX, u64::MAX).unwrap();
    let words = entries(&log).map(|entry| match entry.content {
        Content::Data(payload) => payload.len().to_string(),
        Content::Configuration(stated) if stated.0 == version => "Configuration".into(),
        other => format!("{other:?}"),
    });
    assert_eq!(
        words.collect::<Vec<_>>(),
        [
            &format!("Opening(Version({version}))"),
            "3",
            "1500",
            "Seal",
            "400",
            "Trim(e2t1@240)",
            "Configuration"
        ]
    );
    assert_eq!(reader.checkpoint(metadata.trim).map(Result::unwrap).collect::<Vec<_>>(), ["first", "second"]);
    metadata
}

/// A program that is started in place of another reads that one's memo, and is spared a recovery.
#[test]
fn a_memo_is_written_as_ever() {
    let mut node = sample();
    let Metadata { hard_state, synced_to: chain, configurations, trim, .. } = node.metadata.clone();
    let memo = Some(Memo { hard_state, chain, configurations, trim });
    node.write(Write::Memo(Box::new(MemoFile { memo, ..MemoFile::default() }))).unwrap();
    pin("version-3/memo", &node.memory.load().unwrap());
}

/// L82. They are no part of the record, and follow it. A reboot must not make a node forget what shows an old image.
#[test]
fn aged_logs_are_saved_with_the_metadata() {
    let mut node = sample();
    let commit = node.metadata.commit;
    let log = (Member::at("N2"), super::DIRECTORY, AckBound::of(commit), commit.term_index());
    let logs: AgedLogs = postcard::from_bytes(&crate::envelope::encode(&vec![log])).unwrap();
    node.metadata.hard_state.aged_logs = logs.clone();
    node.save();
    assert_eq!(super::reopen(&node.disk).found.metadata.unwrap().hard_state.aged_logs, logs);
}

#[test]
fn an_old_directory_is_opened_only_once_it_has_been_migrated() {
    let (disk, versions) = (TestDisk::with(directory("version-1/directory")), super::RELEASED);
    let find =
        |node| OldDirectory::find(Arc::new(disk.clone()), &owner(node), versions, || None::<TestMemory>);
    let open = || {
        let fallback = Fallback { cluster: None, ..super::FALLBACK };
        Storage::open(Arc::new(disk.clone()), &mut TestMemory::default(), settings(), 1, fallback)
    };
    assert_eq!(find("n1").unwrap().unwrap().dated_by, Dating::Metadata(Version::FIRST));
    assert!(find("n2").unwrap().is_none(), "it would migrate another member's directory");
    assert!(open().err().expect("it is refused").to_string().contains(Unsupported::WAYS_ON));
    assert!(disk.state().files == directory("version-1/directory"));

    OldDirectory::migrate(&disk, versions).unwrap();
    assert!(find("n1").unwrap().is_none());
    assert_eq!(open().unwrap().unwrap().storage.version(), Version::THIRD);
}

/// In version 1 the lowest bit of a date is only the clock's. If it were believed, an honest tear would be reported as a loss.
#[test]
fn after_a_migration_an_entry_of_version_1_does_not_pass_for_the_first_of_a_write() {
    for (version, is_believed) in [(1, false), (3, true)] {
        let mut node = Node::new();
        node.metadata.configurations = read(version).configurations;
        let configuration = node.metadata.configurations.newest().unwrap().configuration.clone();
        node.put(
            node.storage.view().draft(EntryId::GENESIS, LEADER, configuration).finish(1_800_000_000_000_001),
        );
        node.save();
        assert_eq!(super::reopen(&node.disk).found.past_a_sync.is_some(), is_believed);
    }
}

/// Its envelopes say 1 too, but it had no directory ids, and no configurations in its log.
#[test]
fn a_directory_from_before_the_first_release_is_refused_and_left_as_it_is() {
    let disk = TestDisk::with(directory("before-version-1"));
    let refusal = open(disk.clone(), settings()).err().expect("it is refused").to_string();
    assert!(refusal.contains("before the first release"), "{refusal}");
    assert!(disk.state().files == directory("before-version-1"));
}
