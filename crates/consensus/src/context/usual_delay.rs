//! How long this node usually keeps a message waiting, because it is syncing or is not being run (R14).
//!
//! Every write passes through the leader, so a leader that is short of CPU or disk makes the whole cluster slow. It still
//! sends its heartbeats, and nobody suspects it. With this figure it can compare itself with its followers.

use crate::{Config, Time};
use std::time::Duration;

/// How many periods, each of one election timeout, are remembered.
const PERIODS: usize = 4;

#[derive(Debug, Default)]
pub struct UsualDelay {
    /// The mean delay of each period that has ended, the oldest first.
    means: [Duration; PERIODS],
    began_at: Time,
    /// Of this period's delays, in microseconds. A delay that is twice as long holds up twice as many messages, each for
    /// twice as long.
    sum_of_squares: u128,
}

impl UsualDelay {
    /// A delay has just ended. However long it was, it counts for two periods at most, and for one if it `is_echo` of the last.
    pub fn note(&mut self, delay: Duration, is_echo: bool, now: Time, config: &Config) {
        self.sum_of_squares += delay.as_micros().pow(2);
        let length = now.saturating_sub(self.began_at);
        if length >= config.election_timeout {
            let mean = std::mem::take(&mut self.sum_of_squares) / length.as_micros().max(1);
            let periods = if delay >= config.election_timeout * 2 && !is_echo { 2 } else { 1 };
            self.means.rotate_left(periods);
            self.means[PERIODS - periods..].fill(Duration::from_micros(mean as u64));
            self.began_at = now;
        }
    }

    /// In the best of the recent periods. One stall does not raise this.
    pub fn at_best(&self) -> Duration {
        self.means.into_iter().fold(Duration::MAX, Duration::min)
    }

    /// In the worst of them.
    pub fn at_worst(&self) -> Duration {
        self.means.into_iter().fold(Duration::ZERO, Duration::max)
    }
}
