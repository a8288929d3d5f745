//! Read errors at a start, where it would do lasting harm to take them for damage.

use super::{BLOCK, Node, open, settings};
use crate::writer::REPAIR_JOURNAL;
use crate::{Failure, OpenError, Settings};

/// Starts a node whose files with this prefix cannot be read. That must fail and change nothing, until it gives them up.
fn failure(node: &Node, prefix: &'static str) -> Failure {
    let disk = node.disk.copy();
    disk.state().unreadable = Some(prefix);
    let Err(OpenError::Disk(failure)) = open(disk.clone(), settings()) else { panic!("it started") };
    assert!(disk.state().files == node.disk.state().files);
    assert!(open(disk, Settings { gives_up_unreadable: true, ..settings() }).is_ok());
    failure
}

fn written() -> Node {
    let mut node = Node::new();
    node.append(&[10, 300]);
    node.save();
    node
}

#[test]
fn bad_blocks_in_the_metadata_are_told_from_a_disk_that_can_read_nothing() {
    assert!(matches!(failure(&written(), "meta-"), Failure::Unreadable("the metadata")));
    assert!(matches!(failure(&written(), ""), Failure::Read(_)));
}

#[test]
fn one_unreadable_copy_holds_up_no_start() {
    let node = written();
    node.disk.state().unreadable = Some("meta-3");
    assert_eq!(open(node.disk.clone(), settings()).unwrap().found.holdings, node.metadata.holdings);
}

#[test]
fn an_unreadable_log_sets_no_bound_that_would_be_saved() {
    let node = written();
    assert!(matches!(failure(&node, "log-"), Failure::Unreadable("the log")));
    node.disk.state().files.retain(|name, _| !name.starts_with("meta-"));
    assert!(matches!(failure(&node, "log-"), Failure::Unreadable("the log")));
}

#[test]
fn an_unreadable_repair_journal_is_not_emptied() {
    let node = written();
    node.disk.change(REPAIR_JOURNAL, |file| file.resize(BLOCK as usize, 1));
    assert!(matches!(failure(&node, REPAIR_JOURNAL), Failure::Unreadable("the repair journal")));
}
