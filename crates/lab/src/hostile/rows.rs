//! Every attack that is tried. Each has a test in `tests/hostile`.

use super::{Row, ports};

pub const ALL: &[Row] = &[
    NOBODY,
    ports::ENDLESS_BODIES,
    ports::UNREAD_ANSWERS,
    ports::UNREAD_ANSWERS_OF_MANY,
    ports::FULL_WINDOWS,
    ports::WRITE_FLOOD,
    ports::IDLE_ON_METRICS_PORT,
    ports::STRANGERS_ON_PEER_PORT,
    ports::MORE_CONNECTIONS_THAN_FILES,
    ports::WEB_PAGE,
];

/// No attack at all: what the well-behaved client sees on this machine anyway.
pub const NOBODY: Row = Row { name: "nobody", attack: |target| target.endure(&[]), ..Row::USUAL };
