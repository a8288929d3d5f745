//! Files that an earlier build wrote must still mean the same.
//!
//! If these tests fail, the format has changed. Give the envelope a new magic, go on reading the old one, and
//! add a fixture beside this one: `CAULK_WRITE_FIXTURE=1` writes it.

use super::disk::TestDisk;
use super::{LEADER, Node, configuration, each, reopen};
use crate::{Content, entries};
use caulk_consensus::{Checkpoint, EntryId, Metadata, Records, Stage};
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures/format-1");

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

fn fixture() -> BTreeMap<String, Vec<u8>> {
    let files = fs::read_dir(FIXTURE).unwrap().map(Result::unwrap);
    files.map(|file| (file.file_name().into_string().unwrap(), fs::read(file.path()).unwrap())).collect()
}

#[test]
fn format_1_is_still_written() {
    let files = sample().disk.state().files.clone();
    if std::env::var_os("CAULK_WRITE_FIXTURE").is_some() {
        files.iter().for_each(|(name, bytes)| fs::write(Path::new(FIXTURE).join(name), bytes).unwrap());
    }
    assert!(files == fixture());
}

#[test]
fn format_1_is_still_read() {
    let (boot, metadata) = (reopen(&TestDisk::with(fixture())), sample().metadata);
    assert_eq!((boot.found.metadata.as_ref(), boot.local_damage), (Some(&metadata), 0));
    let reader = boot.storage.reader(&boot.found.holdings);
    let log = reader.batch(EntryId::GENESIS, u64::MAX, u64::MAX).unwrap();
    let words = entries(&log).map(|entry| match entry.content {
        Content::Data(payload) => payload.len().to_string(),
        other => format!("{other:?}"),
    });
    assert_eq!(words.collect::<Vec<_>>(), ["Opening", "3", "1500", "Seal", "400", "Trim(e2t1@144)"]);
    assert_eq!(reader.checkpoint(metadata.trim).map(Result::unwrap).collect::<Vec<_>>(), ["first", "second"]);
}
