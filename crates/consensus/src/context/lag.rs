//! How late this node has lately been itself, waking or syncing.
//!
//! On an overloaded machine every node is late now and then. If each took that for its peers' failure, the
//! elections and permits would add to the load, and a needless permit can make a recovery wait for all five. A node
//! that is prompt has no such doubt, and gives up on a slow peer at the usual time.

use crate::{Config, Time};
use std::time::Duration;

/// Peers are allowed this many times the node's own worst delay.
const ALLOWANCE: u32 = 16;
/// In election timeouts: the most that they are allowed, and how long a delay is remembered at least.
const MOST_PATIENCE: u32 = 5;
const MEMORY: u32 = 5;
/// A change of leader can take several such waits in a row, and promise 5 allows it 30 s whatever the timeout is.
const LONGEST_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct LocalLag {
    /// What the worst delay allows, in the last period and in this one, and when each is forgotten.
    periods: [(Duration, Time); 2],
    wake_at: Option<Time>,
}

impl LocalLag {
    pub fn sleeps_until(&mut self, at: Time) {
        self.wake_at = Some(at);
    }

    pub fn woke(&mut self, now: Time, config: &Config) {
        if let Some(at) = self.wake_at.take() {
            self.note(now.saturating_sub(at), now, config);
        }
    }

    pub fn note(&mut self, delay: Duration, now: Time, config: &Config) {
        let period = config.election_timeout * MEMORY;
        if self.periods[1].1 <= now + period {
            self.periods = [self.periods[1], (Duration::ZERO, now + period * 2)];
        }
        let most = LONGEST_PATIENCE.min(config.election_timeout * MOST_PATIENCE);
        let allowed = delay.saturating_mul(ALLOWANCE).min(most);
        self.periods[1].0 = self.periods[1].0.max(allowed);
    }

    /// The worst delay, within the same bound.
    pub fn delay(&self, now: Time) -> Duration {
        self.allowance(now) / ALLOWANCE
    }

    pub fn allowance(&self, now: Time) -> Duration {
        self.periods.iter().filter(|(_, until)| now < *until).map(|period| period.0).max().unwrap_or_default()
    }
}
