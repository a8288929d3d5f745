//! Every attack that is tried. Each has a test in `tests/hostile`.

use super::requests::{bulk, quota, services, transactions, watches};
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
    transactions::RANGES_AND_A_PUT,
    transactions::REPEATED_READS,
    transactions::NESTED_RANGES,
    transactions::NESTED_COMPARES,
    transactions::IGNORE_VALUE,
    transactions::EMPTY_OPERATIONS,
    transactions::DELETE_WITH_PREV_KV,
    transactions::COSTLY_WRITES,
    transactions::LARGE_ANSWERS,
    transactions::SORTED_READS,
    transactions::OLD_REVISIONS,
    quota::LARGE_PUTS,
    quota::TINY_PUTS,
    watches::LARGE_WATCHES,
    watches::MANY_WATCHES,
    watches::WATCHES_OF_EVERYTHING,
    services::MANY_LEASES,
    services::LOCK_WAITERS,
    services::LOG_READS,
    bulk::LARGE_LIST,
    bulk::MANY_LISTS,
    bulk::LARGE_DELETION,
    bulk::WATCHED_DELETION,
    bulk::LARGE_LEASE,
];

/// No attack at all: what the well-behaved client sees on this machine anyway.
pub const NOBODY: Row = Row { name: "nobody", attack: |target| target.endure(&[]), ..Row::USUAL };
