//! How late this node has lately been itself, waking or syncing.
//!
//! On an overloaded machine every node is late now and then. If each took that for its peers' failure, the elections and
//! a trio would add to the load, and a needless trio can make a recovery wait for all five. A node that is prompt has
//! no such doubt, and gives up on a slow peer at the usual time.

use super::usual_delay::UsualDelay;
use crate::{Config, Time};
use std::time::Duration;

/// Before it gives up on a peer, a node allows it this many times its own second worst delay. One late wake-up proves
/// little, so the very worst counts for less.
const ALLOWANCE: u32 = 16;
const ALLOWANCE_FOR_WORST: u32 = 4;
/// Before it merely suspects one (R14), it allows this many times the second worst.
const STEADY_ALLOWANCE: u32 = 4;
/// In election timeouts: the most that peers are allowed, and how long a delay is remembered at least.
const MOST_PATIENCE: u32 = 5;
const MEMORY: u32 = 5;
/// A change of leader can take several such waits in a row, and promise 5 allows it 30 s whatever the timeout is.
const LONGEST_PATIENCE: Duration = Duration::from_secs(5);

/// The most that a peer is allowed, however late it or this node has been.
pub fn most_patience(config: &Config) -> Duration {
    LONGEST_PATIENCE.min(config.election_timeout * MOST_PATIENCE)
}

#[derive(Debug, Default)]
pub struct LocalLag {
    /// The last period and this one.
    periods: [Period; 2],
    wake_at: Option<Time>,
    /// The most that a peer is allowed.
    limit: Duration,
    /// When the last delay of over an election timeout ended.
    stood_still_until: Time,
    pub usual: UsualDelay,
}

#[derive(Clone, Copy, Debug, Default)]
struct Period {
    /// Its two longest delays, the longest first.
    worst: [Duration; 2],
    forgotten_at: Time,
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

    /// One that outlasts a heartbeat counts twice, as a standstill that also made a wake-up late would. The peers' disks may be as slow.
    pub fn note_sync(&mut self, took: Duration, now: Time, config: &Config) {
        self.note(took, now, config);
        if took > config.heartbeat_interval {
            self.note(took - config.heartbeat_interval, now, config);
        }
    }

    pub fn note(&mut self, delay: Duration, now: Time, config: &Config) {
        // A standstill that strikes a sync makes the next wake-up late too, and is still only one delay.
        let is_standstill = delay > config.election_timeout;
        let is_echo =
            is_standstill && now.saturating_sub(delay) + config.election_timeout < self.stood_still_until;
        self.usual.note(delay, is_echo, now, config);
        if is_echo {
            return;
        }
        if is_standstill {
            self.stood_still_until = now;
        }
        let period = config.election_timeout * MEMORY;
        if self.periods[1].forgotten_at <= now + period {
            self.periods = [self.periods[1], Period { forgotten_at: now + period * 2, ..Period::default() }];
        }
        self.limit = most_patience(config);
        let delay = delay.min(self.limit);
        let [longest, second] = self.periods[1].worst;
        self.periods[1].worst = [longest.max(delay), second.max(delay.min(longest))];
    }

    /// The worst recent delay, up to a bound.
    pub fn delay(&self, now: Time) -> Duration {
        self.worst(now)[0].min(self.limit / ALLOWANCE)
    }

    /// How long a peer should be allowed before it is given up.
    pub fn allowance(&self, now: Time) -> Duration {
        let [worst, second] = self.worst(now);
        (worst * ALLOWANCE_FOR_WORST).max(second * ALLOWANCE).min(self.limit)
    }

    /// How long a peer should be allowed before it is suspected.
    pub fn steady_allowance(&self, now: Time) -> Duration {
        (self.worst(now)[1] * STEADY_ALLOWANCE).min(self.limit)
    }

    fn worst(&self, now: Time) -> [Duration; 2] {
        let [a, b] = self
            .periods
            .map(|period| if now < period.forgotten_at { period.worst } else { Default::default() });
        [a[0].max(b[0]), a[0].min(b[0]).max(a[1]).max(b[1])]
    }
}
