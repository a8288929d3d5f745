//! R5: what a node tells a survey of its own disk, and of how it met an outage.

use crate::{Offset, Resumptions, TermIndex};
use serde::{Deserialize, Serialize};

/// The default says nothing either way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// Its disk was caught dropping syncs in an earlier outage, and this process has had no target since it booted.
    pub drops_syncs: bool,
    /// See [`crate::Found::is_torn`].
    pub is_torn: bool,
    /// See [`crate::Metadata::outlived`].
    pub outlived: TermIndex,
    /// Its process ended while it had a leader, and it has had none since. So the others probably went on without it.
    pub left_first: bool,
}

/// Since version 5: what it adds to that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stance {
    /// See [`crate::rules::Rules::waives_proof`].
    pub waives_proof: bool,
    /// Its process has made this directory, and has never been proven on it. So the directory has promised nothing.
    pub is_unused: bool,
    /// The doubts that it knows a person to have accepted (R10).
    pub resumptions: Resumptions,
    /// No power loss can take those.
    pub have_aged: bool,
    /// For row 4.
    pub unnamed_tail: Option<UnnamedTail>,
}

/// Ruined bytes at the end of a log, on a disk that has lost the node's term too. They may be entries of any term, but lie at a known place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnnamedTail {
    /// Nothing that the node has acknowledged, in whatever term, ends after this.
    pub end: Offset,
    /// Some lie past blank space, where `acked_at_most` does not count them. That space may be the hole of a jump (R9).
    pub is_past_a_hole: bool,
}

/// What a machine has on record of a node's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DiskRecord {
    /// Nothing, or a person has cleared it.
    #[default]
    Clear,
    /// It has dropped the syncs of another node.
    Warned,
    /// It has dropped this node's, or a person says that it would.
    Caught,
}
