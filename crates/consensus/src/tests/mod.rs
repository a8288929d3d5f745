//! The pure parts against naive oracles, and the tables row by row. Whole clusters are the simulator's job.

mod boot;
mod checkpoints;
mod configuration;
mod forced;
mod history;
mod in_flight;
mod incarnations;
mod keepers;
mod message_bytes;
mod messages;
mod names;
mod quorums;
mod record_bytes;
mod recovery;
mod revision;
mod rosters;
mod saves;
mod survey;
mod transfers;

use crate::{
    Chain, Config, Configuration, Configurations, DirectoryId, EntryId, EntryRange, Holdings, Index,
    Introduction, LeaderId, LoggedConfiguration, Member, Members, Term,
};
use std::time::Duration;

/// The settings of n1.
pub fn config() -> Config {
    Config {
        own: node(1),
        me: n(1),
        seeds: Vec::new(),
        fsync_window: Duration::from_secs(2),
        survives: Default::default(),
        strict_recovery: false,
        after_blackout: crate::AfterBlackout::Resume,
        allows_lone_voter_changes: false,
        draw_secret: None,
        heartbeat_interval: Duration::from_millis(100),
        election_timeout: Duration::from_secs(1),
        commit_delay: Duration::from_millis(1),
        io_unit_bytes: 1024,
        io_unit_chunks: 4,
        pin_bytes: 1 << 20,
        far_bytes: 8 << 20,
    }
}

pub fn n(number: usize) -> Member {
    node(number).member()
}

/// A node on the directory that it was founded with.
fn node(number: usize) -> Introduction {
    let name = format!("n{number}");
    Introduction {
        address: name.clone(),
        name,
        rack: None,
        directory: DirectoryId(number as u64),
        versions: crate::Versions { oldest: crate::Version::THIRD, newest: crate::Version::THIRD },
    }
}

/// Members by the numbers in their names.
fn members(numbers: &[usize]) -> Members {
    numbers.iter().map(|&number| n(number)).collect()
}

/// The voters n1 to n`size`.
fn founders(size: usize) -> Configuration {
    Configuration::founding(&Vec::from_iter((1..=size).map(node))).unwrap()
}

fn logged(index: u64, configuration: Configuration) -> LoggedConfiguration {
    LoggedConfiguration { at: e(index), configuration: configuration.into() }
}

pub fn founded(size: usize) -> Configurations {
    Configurations::starting_with(logged(0, founders(size)))
}

/// An entry of the one history that most stories need: a single leader, in term 1.
pub fn e(index: u64) -> EntryId {
    let leader_id = LeaderId { term: Term(index.min(1) as u32), nonce: 0 };
    EntryId { leader_id, index: Index(index), end: index * 100, ..EntryId::GENESIS }
}

/// That history, up to an entry.
pub fn chain(last: u64) -> Chain {
    Chain::piece_together(e(0), EntryRange::between(e(0), e(last)))
}

/// Some of that history's entries.
pub fn holdings(indexes: &[u64]) -> Holdings {
    let mut holdings = Holdings::default();
    indexes.iter().for_each(|&index| holdings.insert(EntryRange { after: e(index - 1), last: e(index) }));
    holdings
}
