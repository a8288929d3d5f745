//! Files that an earlier build wrote must still mean the same.
//!
//! If these tests fail, the format has changed. Raise `envelope::VERSION`, and add a fixture beside the others:
//! `CAULK_WRITE_FIXTURE=1` writes it. A format that has been released must also go on being read.

use super::disk::TestDisk;
use super::{LEADER, Node, configuration, each, open, reopen, settings};
use crate::envelope::VERSION;
use crate::{Content, OpenError, Refusal, entries};
use caulk_consensus::{Checkpoint, EntryId, Metadata, Records, Stage};
use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

fn folder(version: u8) -> PathBuf {
    PathBuf::from(format!("{}/fixtures/format-{version}", env!("CARGO_MANIFEST_DIR")))
}

/// Every kind of entry, a checkpoint, and metadata that names them.
fn sample() -> Node {
    let mut node = Node::new();
    let at = each(&node.append(&[3, 1500]))[1].last;
    node.checkpoint(at, &["first", "second"]);
    let mut draft = node.storage.draft(node.metadata.synced_to.end(), LEADER, configuration().into());
    draft.push(&[b'x'; 400]);
    draft.push_trim(at);
    draft.push_configuration();
    node.put(draft.finish());
    let checkpoints = vec![Checkpoint { at, stage: Stage::Aged }];
    node.metadata = Metadata { trim: at, commit: at, checkpoints, ..node.metadata };
    node.metadata.hard_state.records = Records::unreadable();
    node.save();
    node
}

fn fixture(version: u8) -> BTreeMap<String, Vec<u8>> {
    let files = fs::read_dir(folder(version)).unwrap().map(Result::unwrap);
    files.map(|file| (file.file_name().into_string().unwrap(), fs::read(file.path()).unwrap())).collect()
}

#[test]
fn this_format_is_still_written() {
    let files = sample().disk.state().files.clone();
    if std::env::var_os("CAULK_WRITE_FIXTURE").is_some() {
        files.iter().for_each(|(name, bytes)| fs::write(folder(VERSION).join(name), bytes).unwrap());
    }
    assert!(files == fixture(VERSION));
}

#[test]
fn this_format_is_still_read() {
    let (boot, metadata) = (reopen(&TestDisk::with(fixture(VERSION))), sample().metadata);
    assert_eq!((boot.found.metadata.as_ref(), boot.local_damage), (Some(&metadata), 0));
    let reader = boot.storage.reader(&boot.found.holdings);
    let log = reader.batch(EntryId::GENESIS, u64::MAX, u64::MAX).unwrap();
    let words = entries(&log).map(|entry| match entry.content {
        Content::Data(payload) => payload.len().to_string(),
        other => format!("{other:?}"),
    });
    assert_eq!(
        words.collect::<Vec<_>>(),
        ["Opening", "3", "1500", "Seal", "400", "Trim(e2t1@224)", "Configuration"]
    );
    assert_eq!(reader.checkpoint(metadata.trim).map(Result::unwrap).collect::<Vec<_>>(), ["first", "second"]);
}

/// It was never released. It had no directory ids, and no configurations in its log.
#[test]
fn format_1_is_refused_and_left_as_it_is() {
    let disk = TestDisk::with(fixture(1));
    let refused = open(disk.clone(), settings());
    assert!(matches!(refused, Err(OpenError::Refused(Refusal::OtherFormat { version: 1, .. }))));
    assert!(disk.state().files == fixture(1));
}
