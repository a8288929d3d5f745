//! The pure parts against naive oracles, and the tables row by row. Whole clusters are the simulator's job.

mod boot;
mod forced;
mod history;
mod names;
mod quorums;
mod revision;
mod survey;

use crate::{Chain, Config, EntryId, EntryRange, Holdings, Index, LeaderId, Member, Members, Term};
use std::time::Duration;

/// The settings of n1.
fn config(size: usize) -> Config {
    Config {
        me: Member::new(0),
        size,
        address: "n1".into(),
        fsync_window: Duration::from_secs(2),
        strict_recovery: false,
        heartbeat_interval: Duration::from_millis(100),
        election_timeout: Duration::from_secs(1),
        commit_delay: Duration::from_millis(1),
        io_unit_bytes: 1024,
        io_unit_chunks: 4,
        pin_bytes: 1 << 20,
    }
}

/// Members by the numbers in their names.
fn members(numbers: &[usize]) -> Members {
    numbers.iter().map(|number| Member::new(number - 1)).collect()
}

/// An entry of the one history that most stories need: a single reign, in term 1.
fn e(index: u64) -> EntryId {
    let leader_id = LeaderId { term: Term(index.min(1) as u32), nonce: 0 };
    EntryId { leader_id, index: Index(index), end: index * 100, ..EntryId::GENESIS }
}

/// That history, up to an entry.
fn chain(last: u64) -> Chain {
    Chain::piece_together(e(0), EntryRange::between(e(0), e(last)))
}

/// Some of that history's entries.
fn holdings(indexes: &[u64]) -> Holdings {
    let mut holdings = Holdings::default();
    indexes.iter().for_each(|&index| holdings.insert(EntryRange { after: e(index - 1), last: e(index) }));
    holdings
}
