//! What a node's loading, fetching and reading for peers get of its machine's budget, and what it takes, for the scripts that ask.
//!
//! Otherwise the simulator has no budget: it makes jobs late instead.

use caulk_node::{Pace, Priority};
use std::time::Duration;

#[derive(Clone, Copy, Default)]
pub struct Budget {
    /// What the clients leave. Zero is no limit.
    pub bytes_per_second: u64,
    /// By the jobs that load the state.
    pub read_bytes: u64,
    /// How much of that waited for its turn.
    pub paid_bytes: u64,
    /// What the jobs that prepare segments have asked to read or write, with or without a limit.
    pub prepared_bytes: u64,
    /// When all that has been spent will have had its turn.
    pub busy_until: Duration,
}

/// Counts what one job spends. It never waits: its result is held back instead.
#[derive(Default)]
pub struct Tab(pub u64);

impl Pace for Tab {
    fn spend(&mut self, bytes: u64) {
        self.0 += bytes;
    }

    fn make_way(&mut self) {}
}

impl Budget {
    /// A job has run up a `tab`, and read so many bytes. Returns for how long it would have waited.
    pub fn settle(
        &mut self,
        name: &str,
        priority: Priority,
        tab: Tab,
        read_bytes: u64,
        now: Duration,
    ) -> Duration {
        let paid_bytes = if priority > Priority::Client { tab.0 } else { 0 };
        self.prepared_bytes += if name == "prepare" { tab.0 } else { 0 };
        match name {
            _ if self.bytes_per_second == 0 => return Duration::ZERO,
            "load" | "replay" => {
                self.read_bytes += read_bytes;
                self.paid_bytes += paid_bytes;
            }
            "fetch" | "check" | "serve" => {}
            _ => return Duration::ZERO,
        }
        let cost = Duration::from_secs_f64(paid_bytes as f64 / self.bytes_per_second as f64);
        self.busy_until = self.busy_until.max(now) + cost;
        // Loading goes before the fetching of old log.
        if name == "fetch" { self.busy_until - now } else { cost }
    }
}
