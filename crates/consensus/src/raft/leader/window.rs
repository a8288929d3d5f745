//! How much of the newest log may be on its way to one follower.
//!
//! A fixed amount caps the rate at that much for each round trip. But heartbeats wait behind all of it, so it may grow only as far as
//! the link has shown that it needs: to what arrives in a few of its quickest round trips. See journal/a-window-for-far-members.md.

use crate::{Config, Offset, Time};
use std::time::Duration;

/// The least and the most, in I/O units.
const UNITS: (u64, u64) = (4, 24);
/// It does not grow beyond this, since a link's queue drops what exceeds 32 MiB.
const MOST_BYTES: u64 = 24 << 20;
/// It holds what arrives in so many round trips, since a large batch takes longer than the quickest, if only to be written.
const TRIPS: u32 = 3;
/// But no more than arrives in this part of an election timeout.
const LONGEST_DIVISOR: u32 = 2;

#[derive(Clone, Debug, Default)]
pub struct Window {
    timed: Option<Timed>,
    quickest: Option<Duration>,
    /// How much landed while the last append was timed, and how long that took.
    carried: (u64, Duration),
}

#[derive(Clone, Copy, Debug)]
struct Timed {
    end: Offset,
    sent_at: Time,
    landed: Offset,
    /// So little was on its way that its time is the link's own, which may have grown.
    is_alone: bool,
}

impl Window {
    pub fn least(config: &Config) -> u64 {
        UNITS.0 * config.io_unit_bytes
    }

    pub fn bytes(&self, config: &Config) -> u64 {
        let (bytes, took) = self.carried;
        let time = (self.quickest.unwrap_or_default() * TRIPS).min(config.election_timeout / LONGEST_DIVISOR);
        let needed = (u128::from(bytes) * time.as_nanos() / took.as_nanos().max(1)) as u64;
        needed.min(MOST_BYTES).min(UNITS.1 * config.io_unit_bytes).max(Window::least(config))
    }

    /// Entries up to `end` have gone out, while those up to `landed` have arrived.
    pub fn on_sent(&mut self, end: Offset, landed: Offset, now: Time, config: &Config) {
        let is_alone = end.saturating_sub(landed) <= config.io_unit_bytes / 2;
        self.timed.get_or_insert(Timed { end, sent_at: now, landed, is_alone });
    }

    pub fn on_landed(&mut self, landed: Offset, now: Time) {
        let Some(timed) = self.timed.take_if(|timed| timed.end <= landed) else { return };
        let took = now.saturating_sub(timed.sent_at);
        self.quickest = Some(self.quickest.filter(|_| !timed.is_alone).map_or(took, |it| it.min(took)));
        self.carried = (landed.saturating_sub(timed.landed), took);
    }

    /// What was on its way will not be acknowledged as such.
    pub fn restart(&mut self) {
        *self = Window { quickest: self.quickest, ..Window::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::config;
    use std::collections::VecDeque;

    const MIB: u64 = 1 << 20;

    /// After one small entry, the leader has batches of a MiB without end, for a link of so many MiB a second. Returns the MiB that
    /// land in 20 s, and the widest window.
    fn flood(rate: u32, trip_ms: u64) -> (u64, u64) {
        let config = Config { io_unit_bytes: MIB, election_timeout: Duration::from_secs(1), ..config() };
        let (mut window, trip) = (Window::default(), Duration::from_millis(trip_ms));
        window.on_sent(1, 0, Time::ZERO, &config);
        window.on_landed(1, trip);
        let (mut now, mut free_at, mut sent, mut landed, mut widest) = (trip, trip, 1, 1, 0);
        let mut on_its_way = VecDeque::new();
        while now < Duration::from_secs(20) {
            while sent - landed < window.bytes(&config) {
                (sent, free_at) = (sent + MIB, free_at.max(now) + Duration::from_secs(1) / rate);
                window.on_sent(sent, landed, now, &config);
                on_its_way.push_back((sent, free_at + trip));
            }
            (landed, now) = on_its_way.pop_front().unwrap();
            window.on_landed(landed, now);
            widest = widest.max(window.bytes(&config));
        }
        (landed / MIB, widest / MIB)
    }

    #[test]
    fn a_long_link_is_filled() {
        for (rate, trip_ms) in [(200, 80), (1000, 15), (100, 200)] {
            let (landed, widest) = flood(rate, trip_ms);
            assert!(
                landed > 18 * u64::from(rate) && widest <= UNITS.1,
                "{landed} MiB at {rate}, {trip_ms} ms"
            );
        }
    }

    #[test]
    fn a_short_or_narrow_link_gets_no_longer_queue() {
        assert_eq!(
            [(1000, 1), (20, 80), (2, 300), (8, 2000)].map(|(rate, ms)| flood(rate, ms).1),
            [UNITS.0; 4]
        );
    }
}
