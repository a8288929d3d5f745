//! What counts as a cluster's full rate: when it is back, and whether it has fallen again.

use super::record::{ClientRecord, Fall};
use crate::load::Window;
use std::time::Duration;

/// Latency above this, and above twice the usual, means that a backlog is still being worked off.
const CAUGHT_UP_MS: f64 = 250.0;
/// Standard deviations of the random arrivals by which a window may be short, and still show that the rate is back.
const SCATTER: f64 = 3.0;
/// The same for a fall. Thousands of seconds are looked at, and chance alone must not give one.
const LASTING_SCATTER: f64 = 5.0;
/// By chance, one gap in 500 million is as long as this many usual ones.
const LONGEST_GAP_IN_USUAL_ONES: f64 = 20.0;

#[derive(Clone, Copy)]
pub struct FullRate {
    rate: f64,
    /// The highest p99 that shows no backlog.
    pub prompt_ms: f64,
}

impl FullRate {
    /// Each write must age for as long as `ageing`.
    pub fn of(record: &ClientRecord, ageing: Duration) -> FullRate {
        let (ageing_ms, usual_ms) = (ageing.as_secs_f64() * 1e3, record.usual.ms(0.99));
        // The usual latency has that in it too, if two members were down already.
        let usual_ms = if usual_ms > ageing_ms { usual_ms - ageing_ms } else { usual_ms };
        FullRate { rate: record.rate.into(), prompt_ms: ageing_ms + CAUGHT_UP_MS.max(2.0 * usual_ms) }
    }

    /// Whether a cluster took all that was offered, within the scatter of random arrivals, with its watchers caught up.
    pub fn is_shown_by(self, window: &Window) -> bool {
        self.is_within(window, SCATTER)
    }

    /// Adds a `window` that ended `at` to the `falls`, if it is one.
    pub fn note_any_fall(self, window: &Window, at: f64, falls: &mut Vec<Fall>) {
        // At a low rate, a second without writes is within the scatter, and has no latency either.
        let stopped = window.longest_gap_ms > self.prompt_ms + LONGEST_GAP_IN_USUAL_ONES * 1e3 / self.rate;
        if self.is_within(window, LASTING_SCATTER) && !stopped {
            return;
        }
        let fall = Fall {
            from: at - window.seconds,
            until: at,
            lowest_share: window.writes_per_s / self.rate,
            highest_p99_ms: window.p99_ms.max(window.event_p99_ms),
        };
        match falls.last_mut().filter(|last| fall.from - last.until < window.seconds / 2.0) {
            Some(last) => {
                last.until = fall.until;
                last.lowest_share = last.lowest_share.min(fall.lowest_share);
                last.highest_p99_ms = last.highest_p99_ms.max(fall.highest_p99_ms);
            }
            None => falls.push(fall),
        }
    }

    fn is_within(self, window: &Window, scatter: f64) -> bool {
        let offered = self.rate * window.seconds;
        let enough =
            |per_s: f64, share: f64| per_s * window.seconds >= offered * share - scatter * offered.sqrt();
        let prompt = window.p99_ms.max(window.event_p99_ms) <= self.prompt_ms;
        // A lease's writes show no events to the watchers.
        prompt && enough(window.writes_per_s, 0.97) && enough(window.events_per_s, 0.93)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each second is its writes, its p99 and its longest gap. Each fall is when it began and ended.
    fn falls(rate: u32, seconds: &[(f64, f64, f64)]) -> Vec<(f64, f64)> {
        let full = FullRate::of(&ClientRecord { rate, ..ClientRecord::default() }, Duration::ZERO);
        let mut falls = Vec::new();
        for (at, &(writes_per_s, p99_ms, longest_gap_ms)) in (1..).zip(seconds) {
            let (seconds, events_per_s) = (1.0, writes_per_s);
            let window =
                Window { seconds, writes_per_s, events_per_s, p99_ms, longest_gap_ms, ..Window::default() };
            full.note_any_fall(&window, f64::from(at), &mut falls);
        }
        falls.iter().map(|fall| (fall.from, fall.until)).collect()
    }

    #[test]
    fn seconds_that_are_short_or_late_are_falls_and_neighbours_are_one() {
        let (full, short, late) = ((7900.0, 9.0, 5.0), (7000.0, 9.0, 5.0), (8000.0, 400.0, 5.0));
        assert_eq!(falls(8000, &[full, short, late, full, late]), [(1.0, 3.0), (4.0, 5.0)]);
    }

    #[test]
    fn at_ten_a_second_an_empty_second_is_chance_and_three_are_not() {
        let empty = |gap_ms| (0.0, 0.0, gap_ms);
        assert_eq!(falls(10, &[empty(1100.0), empty(2100.0), empty(3100.0)]), [(2.0, 3.0)]);
    }
}
