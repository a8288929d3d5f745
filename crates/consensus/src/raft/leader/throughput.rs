//! R14: how much of the log may wait to be written by a majority.
//!
//! Every later write waits for all of that, so a bound in bytes alone lets one slow voter make them all late. This bound is what a
//! majority have lately written in a set time. What only waits to age is no queue, and does not count.
//! See journal/a-backlog-in-seconds.md.

use super::least_trip::LeastTrip;
use crate::context::Context;
use crate::{Config, Offset, Time};
use std::ops::Range;
use std::time::Duration;

/// With a trio's window and a short queue before it, a write must still be answered well within its time.
const LONGEST_HORIZON: Duration = Duration::from_secs(4);
/// The backlog would shrink for ever if a round trip outlasted the horizon. A batch may wait for a save and a write before its own, so
/// the horizon is stretched to so many of the least round trips, up to a limit beyond which calls time out anyway.
const TRIPS_PER_HORIZON: u32 = 5;
const LONGEST_STRETCHED_HORIZON: Duration = Duration::from_secs(10);
/// Any majority is given this part of an I/O unit besides, and so many times that if it has been idle.
const LEAST_DIVISOR: u64 = 32;
const IDLE_FACTOR: u32 = 8;
/// A probe is this part of that.
const PROBE_DIVISOR: u64 = 8;
/// One that was mostly idle may be able to write more than it has, but is trusted with at most so many times that.
const MOST_GROWTH: u32 = 4;

pub struct Throughput {
    end: Offset,
    /// How far a majority hold the log.
    held: Offset,
    /// When that last moved, or the log last began to reach beyond it.
    at: Time,
    /// What they wrote in the horizon before then, and for how much of it they had anything to write.
    bytes: u64,
    busy: Duration,
    least: u64,
    trip: LeastTrip,
}

/// For how long an entry should wait at most, until a majority hold it. Disks whose every sync is slow may still write much with each.
pub fn usual_horizon(cx: &Context) -> Duration {
    ((cx.config.election_timeout + cx.schedule.congestion()) * 2).min(LONGEST_HORIZON)
}

fn scale(bytes: u64, by: Duration, over: Duration) -> u64 {
    (u128::from(bytes) * by.as_nanos() / over.as_nanos().max(1)).try_into().unwrap_or(u64::MAX)
}

impl Throughput {
    /// What a leader has inherited, up to `end`, is not counted.
    pub fn new(end: Offset, now: Time, config: &Config) -> Throughput {
        let (least, trip) = (config.io_unit_bytes.div_ceil(LEAST_DIVISOR), LeastTrip::default());
        Throughput { end, held: end, at: now, bytes: 0, busy: Duration::ZERO, least, trip }
    }

    pub fn on_batch(&mut self, span: Range<Offset>, now: Time, usual: Duration) {
        if span.start <= self.held {
            ((self.bytes, self.busy), self.at) = (self.recent(false, now, self.horizon(usual)), now);
        }
        self.end = span.end;
        self.trip.on_batch(span.end - span.start, span.end, self.held, self.least, now);
    }

    pub fn on_held(&mut self, held: Offset, now: Time, usual: Duration) {
        if held <= self.held {
            return;
        }
        let horizon = self.horizon(usual);
        let too_long = if self.room(now, usual) == 0 { horizon } else { Duration::MAX };
        // A probe says nothing of how much they can write.
        if !self.trip.on_held(held, too_long, now) {
            let (bytes, busy) = self.recent(true, now, horizon);
            let written = scale(held - self.held, horizon, horizon.max(now.saturating_sub(self.at)));
            (self.bytes, self.busy) = (bytes + written, busy);
        }
        (self.held, self.at) = (held, now);
    }

    /// By how much the log may grow. But for a probe, it is never so little that a sync would be wasted on it.
    pub fn room(&self, now: Time, usual: Duration) -> u64 {
        let (waiting, horizon) = (self.end.saturating_sub(self.held), self.horizon(usual));
        if self.trip.is_probing() {
            return if waiting == 0 { self.least.div_ceil(PROBE_DIVISOR) } else { 0 };
        }
        let (bytes, busy) = self.recent(waiting > 0, now, horizon);
        let if_always_busy = |bytes, most| scale(bytes, horizon, busy.max(horizon / most));
        let limit = if_always_busy(bytes, MOST_GROWTH) + if_always_busy(self.least, IDLE_FACTOR);
        match limit.saturating_sub(waiting) {
            0 => 0,
            room => room.max(self.least),
        }
    }

    pub fn is_probing(&self) -> bool {
        self.trip.is_probing()
    }

    fn horizon(&self, usual: Duration) -> Duration {
        usual.max((self.trip.get() * TRIPS_PER_HORIZON).min(LONGEST_STRETCHED_HORIZON))
    }

    /// `bytes` and `busy` as of `now`. The time since `at` displaces its share of what went before.
    fn recent(&self, is_busy: bool, now: Time, horizon: Duration) -> (u64, Duration) {
        let passed = now.saturating_sub(self.at).min(horizon);
        let fade = |amount| scale(amount, horizon - passed, horizon);
        let busy = Duration::from_nanos(fade(self.busy.as_nanos() as u64));
        (fade(self.bytes), if is_busy { busy + passed } else { busy })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;
    const HORIZON: Duration = Duration::from_secs(2);

    /// The leader fills all the room, and a majority then write it in one go. Returns the size and the time of each such round.
    fn rounds(rate: u64, trip_ms: u64) -> impl Iterator<Item = (u64, Duration)> {
        let config = Config { io_unit_bytes: MIB, ..crate::tests::config() };
        let (mut throughput, mut end, mut now) = (Throughput::new(0, Time::ZERO, &config), 0, Time::ZERO);
        std::iter::repeat_with(move || {
            let bytes = throughput.room(now, HORIZON);
            let took = Duration::from_millis(trip_ms + bytes * 1000 / rate);
            throughput.on_batch(end..end + bytes, now, HORIZON);
            (end, now) = (end + bytes, now + took);
            assert_eq!(throughput.room(now, HORIZON), 0);
            throughput.on_held(end, now, HORIZON);
            (bytes, took)
        })
    }

    #[test]
    fn a_slow_majority_is_kept_busy_and_is_never_given_much_more_than_the_horizon() {
        for (rate, trip_ms) in [(100_000, 10), (3_000_000, 10), (100_000_000, 10), (3_000_000, 300)] {
            let (probes, others): (Vec<_>, Vec<_>) =
                rounds(rate, trip_ms).skip(20).take(50).partition(|&(bytes, _)| bytes == MIB / 256);
            assert!(probes.len() <= 6, "{probes:?} at {rate}");
            for (_, took) in others {
                assert!((1900..2400).contains(&took.as_millis()), "{took:?} at {rate}");
            }
        }
    }

    /// H2526.
    #[test]
    fn a_majority_with_long_syncs_is_given_most_of_what_it_can_write() {
        for trip_ms in [1000, 2200, 4000] {
            let (bytes, times): (Vec<_>, Vec<_>) = rounds(3_000_000, trip_ms).skip(20).take(50).unzip();
            let rate = bytes.iter().sum::<u64>() / times.iter().sum::<Duration>().as_secs();
            let longest = (Duration::from_millis(trip_ms) * TRIPS_PER_HORIZON).min(LONGEST_STRETCHED_HORIZON);
            assert!(rate > 1_400_000, "{rate} with {trip_ms} ms");
            assert!(times.iter().all(|&took| took < longest * 11 / 10), "{times:?}");
        }
    }

    #[test]
    fn a_burst_on_an_idle_cluster_is_not_held_back_for_long() {
        let sizes = rounds(1000 * MIB, 1).map(|(bytes, _)| bytes.div_ceil(MIB / 4));
        assert_eq!(Vec::from_iter(sizes.take(3)), [1, 5, 25]);
    }
}
