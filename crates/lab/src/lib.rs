//! Chaos runs, drills and benchmarks for caulk, on real processes.

pub mod bench;
pub mod bulk;
pub mod cap;
pub mod change_members;
pub mod chaos;
pub mod clients;
pub mod cliffs;
pub mod cluster;
pub mod compare;
pub mod cost;
pub mod demo;
pub mod failover;
pub mod full_log;
pub mod grpc;
pub mod harm;
pub mod history;
pub mod hostile;
pub mod load;
pub mod migration;
pub mod node;
pub mod page;
pub mod proxy;
pub mod rack;
pub mod record;
pub mod services;
pub mod slow_machine;
pub mod train;
pub mod usage;

pub use caulk_sim::disk;

/// What a command found: in words for a person, and as JSON for a script.
pub trait Findings: std::fmt::Display + serde::Serialize {
    /// Whether every check held.
    fn held(&self) -> bool;
}

impl Findings for caulk_sim::Report {
    fn held(&self) -> bool {
        caulk_sim::Report::held(self)
    }
}
