//! Estimates how much of a latency is spent in queues, from nothing but the latency itself.
//!
//! A slow disk or a long link delays every operation alike, and asking less of it would gain nothing. A crowded disk or
//! processor is free now and then. So whatever the usual operation takes beyond the quickest is taken for queueing, as
//! in TCP Vegas.

use caulk_consensus::Time;
use std::time::Duration;

/// The quickest is that of the last one or two such windows, so that a path which has become longer is soon accepted.
const WINDOW: Duration = Duration::from_secs(1);
/// One sample counts for at most twice the usual and this much more. A single stall is no sign of a crowd.
const MOST_RISE: Duration = Duration::from_millis(1);
/// The usual latency is a moving average over about this many samples.
const SAMPLES_AVERAGED: u32 = 16;

/// The queueing in one kind of operation.
pub(super) struct QueueingDelay {
    usual: Duration,
    /// In the window before this one, and in this one.
    quickest: [Duration; 2],
    window_ends: Time,
}

impl Default for QueueingDelay {
    fn default() -> QueueingDelay {
        QueueingDelay { usual: Duration::ZERO, quickest: [Duration::MAX; 2], window_ends: Time::ZERO }
    }
}

impl QueueingDelay {
    /// An operation has ended.
    pub fn observe(&mut self, now: Time, took: Duration) {
        if self.is_forgotten(now) {
            *self = QueueingDelay::default();
        }
        if now >= self.window_ends {
            (self.quickest, self.window_ends) = ([self.quickest[1], Duration::MAX], now + WINDOW);
        }
        self.quickest[1] = self.quickest[1].min(took);
        let sample = took.min(self.usual * 2 + MOST_RISE);
        self.usual = (self.usual * (SAMPLES_AVERAGED - 1) + sample) / SAMPLES_AVERAGED;
    }

    pub fn usual(&self) -> Duration {
        self.usual
    }

    /// Up to half of the quickest is let pass as jitter, which even an empty machine has.
    pub fn estimate(&self, now: Time) -> Duration {
        if self.is_forgotten(now) {
            return Duration::ZERO;
        }
        let quickest = self.quickest[0].min(self.quickest[1]);
        self.usual.saturating_sub(quickest.saturating_add(quickest / 2))
    }

    fn is_forgotten(&self, now: Time) -> bool {
        now >= self.window_ends + WINDOW
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The estimate in whole ms after each of `phases`, which lasts 3 s and goes round its latencies in ms.
    fn estimates<const N: usize>(phases: [&[u64]; N]) -> [u128; N] {
        let (mut delay, mut now) = (QueueingDelay::default(), Time::ZERO);
        phases.map(|latencies| {
            for &ms in latencies.iter().cycle().take(300) {
                now += Duration::from_millis(10);
                delay.observe(now, Duration::from_millis(ms));
            }
            delay.estimate(now).as_millis()
        })
    }

    #[test]
    fn a_crowd_is_queueing_and_a_slow_path_is_not() {
        assert_eq!(estimates([&[2], &[2, 10, 10, 10], &[20, 25], &[2]]), [0, 5, 0, 0]);
    }

    #[test]
    fn one_stall_changes_little_and_a_pause_forgets_all() {
        let (mut delay, ms) = (QueueingDelay::default(), Duration::from_millis);
        (0..100).for_each(|at| delay.observe(ms(at), ms(1)));
        delay.observe(ms(600), ms(500));
        assert_eq!(delay.estimate(ms(600)), Duration::ZERO);
        (600..700).for_each(|at| delay.observe(ms(at), ms(9)));
        assert!(delay.estimate(ms(700)) > ms(5));
        assert_eq!(delay.estimate(ms(3000)), Duration::ZERO);
    }
}
