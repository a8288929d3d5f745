//! Every attack that is tried. Each has a test in `tests/hostile`.

use super::Row;

pub const ALL: &[Row] = &[NOBODY];

/// No attack at all: what the well-behaved client sees on this machine anyway.
pub const NOBODY: Row = Row { name: "nobody", attack: |target| target.endure(&[]), ..Row::USUAL };
