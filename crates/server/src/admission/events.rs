//! Notes that the node has no room for a source's events.

use super::{Account, Resource};
use std::time::Duration;
use tokio::time::Instant;

/// For so long after it was last seen, a source still counts as starved.
const STARVED_FOR: Duration = Duration::from_secs(10);

impl Account {
    /// The node has no room for its events, and some of its streams wait for others to be read.
    pub fn note_starved(&self) {
        *self.starved_at.lock() = Some(Instant::now());
        self.report_shortage(Resource::StreamedBytes);
    }

    pub fn is_starved(&self) -> bool {
        self.starved_at.lock().is_some_and(|at| at.elapsed() < STARVED_FOR)
    }
}
