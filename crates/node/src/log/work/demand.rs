//! How much room the log wants ahead of its end, and how urgently.
//!
//! A busy log keeps a *stock* of room, out of what the budget has to spare. After an outage its clients send all that they
//! have held back, and the disk can then give its whole time to that (journal/a-follower-returns.md).
//!
//! A log that grows *briskly* adds nothing to its stock. Only one segment is prepared at a time, and one that was begun
//! gently would often come too late (journal/costs-since-0-1.md).

use crate::config::Config;
use caulk_consensus::{Offset, Time};
use std::time::Duration;

/// A log that takes a segment in less than this leaves no time to prepare the next one gently.
const BRISK: Duration = Duration::from_millis(800);
/// Room is kept in stock for the writes of this long.
const STOCK_LASTS: Duration = Duration::from_secs(8);
/// None is kept unless so many would fit on the disk.
const FREE_SEGMENTS_FOR_STOCK: u64 = 16;

#[derive(Default)]
pub(super) struct Demand {
    stock_bytes: u64,
    /// When the log's growth was last measured, and where it ended then.
    measured: Option<(Time, Offset)>,
    /// When the log last came to need a segment that was not ready.
    needed_at: Option<Time>,
    /// A segment is being prepared that it has not needed so far.
    is_stocking: bool,
}

pub(super) struct Want {
    pub is_brisk: bool,
    /// With less room than this, the next segment does not wait for the budget.
    pub needed: u64,
    /// How much more room to keep.
    pub stock: u64,
}

impl Demand {
    /// Now and then this returns how many bytes a second the log has grown by.
    pub fn measure(
        &mut self,
        now: Time,
        end: Offset,
        config: &Config,
        free_bytes: Option<u64>,
    ) -> Option<u64> {
        let mut rate = None;
        let (at, old_end) = *self.measured.get_or_insert((now, end));
        if now >= at + STOCK_LASTS {
            let grown = end.saturating_sub(old_end) as f64 * STOCK_LASTS.div_duration_f64(now - at);
            self.stock_bytes = (grown as u64).min(config.segments_in_stock * config.segment_bytes);
            self.measured = Some((now, end));
            rate = Some(grown as u64 / STOCK_LASTS.as_secs());
        }
        if free_bytes.is_some_and(|free| free < FREE_SEGMENTS_FOR_STOCK * config.segment_bytes) {
            self.stock_bytes = 0;
        }
        rate
    }

    /// Call it in each step, with the `room` that the log has left. A node `is_behind` until it has all the log and its state.
    pub fn want(&mut self, now: Time, room: u64, segment_bytes: u64, is_behind: bool) -> Want {
        let was_needed_within = |time| self.needed_at.is_some_and(|at| now < at + time);
        let is_brisk = was_needed_within(BRISK);
        // The disk of a busy member that catches up has nothing to spare for a stock, and a segment takes long to prepare.
        let is_tight = is_brisk || is_behind && was_needed_within(STOCK_LASTS);
        let needed = if is_tight { segment_bytes } else { segment_bytes * 5 / 8 };
        let stock = if is_brisk { 0 } else { self.stock_bytes };
        if self.is_stocking && room < needed {
            self.on_ordered(now, true);
        }
        Want { is_brisk, needed, stock }
    }

    /// A segment is being prepared, which either `is_needed` or is for the stock.
    pub fn on_ordered(&mut self, now: Time, is_needed: bool) {
        (self.needed_at, self.is_stocking) = (is_needed.then_some(now), !is_needed);
    }

    /// That has ended, well or not.
    pub fn on_delivered(&mut self) {
        self.is_stocking = false;
    }
}

/// Between the log and the job that prepares its next segment.
///
/// On a disk with a long queue, each call takes long whatever its size. The log then writes longer batches, and keeps its rate. With steps of
/// a fixed size the job would lose, and the node would have to stop and make the segment itself.
#[derive(Default)]
pub(super) struct Race {
    /// What the log had at the last step, if it was short then.
    room: Option<u64>,
}

impl Race {
    /// What the next step must cover, of the bytes that are `left`, for the job to end by the time that half of the `room` is used.
    pub fn least_step(&mut self, left: u64, room: u64, is_short: bool) -> u64 {
        let before = std::mem::replace(&mut self.room, is_short.then_some(room));
        let grown = before.map_or(0, |before| before.saturating_sub(room));
        left.saturating_mul(2 * grown) / room.max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The log grows at the usual rate for 16 s, and then at this one. Of the segments that are begun from the 20th second to
    /// the 60th: how many are for the stock, and how many are prepared briskly. One takes 100 ms, or 700 at a gentle pace.
    fn orders(megabytes_per_s: u64) -> (u32, u32) {
        let config = Config::new("n1".into(), "N1".into(), Vec::new());
        let (mut demand, segment) = (Demand::default(), config.segment_bytes);
        let (mut end, mut prepared_to, mut orders) = (0, segment, (0, 0));
        let (mut unfilled, mut began_briskly) = (0, false);
        for ms in 0..60_000 {
            end += 1000 * if ms < 16_000 { 4 } else { megabytes_per_s };
            let (now, room) = (Time::from_millis(ms), prepared_to - end);
            demand.measure(now, end, &config, None);
            let Want { is_brisk, needed, stock } = demand.want(now, room, segment, false);
            if unfilled > 0 {
                let takes_ms = if began_briskly || 2 * room < unfilled { 100 } else { 700 };
                unfilled -= unfilled.min(segment / takes_ms);
                if unfilled == 0 {
                    demand.on_delivered();
                    prepared_to += segment;
                }
            } else if room < needed + stock {
                demand.on_ordered(now, room < needed);
                (unfilled, began_briskly) = (segment, is_brisk);
                if ms >= 20_000 {
                    orders = (orders.0 + u32::from(room >= needed), orders.1 + u32::from(is_brisk));
                }
            }
        }
        orders
    }

    /// The log grows by so much during each call of the job. Returns the room that it has at the end, and the job's longest step.
    fn race(grown: u64) -> (u64, u64) {
        let (mut race, mut left, mut room, mut longest) = (Race::default(), 16 << 20, 10 << 20, 0);
        while left > 0 {
            let step = race.least_step(left, room, true).clamp(256 << 10, 4 << 20);
            (left, room, longest) =
                (left.saturating_sub(step), room.saturating_sub(grown), step.max(longest));
        }
        (room, longest)
    }

    #[test]
    fn a_segment_is_in_time_on_a_disk_with_a_long_queue() {
        for grown in [200_000, 350_000, 1_000_000] {
            assert!(race(grown).0 > 0, "{grown}: {:?}", race(grown));
        }
    }

    #[test]
    fn a_quick_disk_gets_only_short_steps() {
        assert_eq!(race(50_000).1, 256 << 10);
    }

    #[test]
    fn the_usual_load_is_served_from_the_stock() {
        assert!(matches!(orders(4), (9..=10, 0)), "{:?}", orders(4));
    }

    #[test]
    fn a_log_at_the_peak_rate_has_every_segment_prepared_briskly() {
        assert!(matches!(orders(55), (0, 131..=132)), "{:?}", orders(55));
    }
}
