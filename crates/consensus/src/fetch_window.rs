//! How many I/O units one fetch or one read moves.
//!
//! A peer is sent one read at a time. So where jobs are slow to start, or the round trip is long, one unit for each can
//! be less than the clients write meanwhile, and the transfer would never end. A transfer that takes few steps a second
//! therefore doubles its window. One that is quick keeps it small, which costs the source less. A recovery
//! (R5) begins with the widest.

use crate::Time;
use std::time::Duration;

/// A link's queue has room for twice as many.
pub const MOST_UNITS: u64 = 16;
/// A link with little bandwidth also takes few steps. There a larger fetch would only miss its time limit, and be made
/// twice.
const MOST_BYTES: u64 = 2 << 20;
/// The window doubles if a transfer takes fewer steps than this in one period.
const FEWEST_STEPS: u32 = 32;

#[derive(Clone, Copy, Debug, Default)]
pub struct FetchWindow {
    doublings: u32,
    /// When this period began, and the steps since.
    period: Option<(Time, u32)>,
}

impl FetchWindow {
    pub const WIDEST: FetchWindow = FetchWindow { doublings: MOST_UNITS.ilog2(), period: None };

    pub fn units(&self, io_unit_bytes: u64) -> u64 {
        (MOST_BYTES / io_unit_bytes).clamp(1, 1 << self.doublings)
    }

    /// One more fetch or read has been made. `period` is how often the window may double.
    pub fn count_step(&mut self, now: Time, period: Duration) {
        let (began_at, steps) = self.period.get_or_insert((now, 0));
        *steps += 1;
        if *began_at + period <= now {
            self.doublings = MOST_UNITS.ilog2().min(self.doublings + u32::from(*steps < FEWEST_STEPS));
            self.period = Some((now, 0));
        }
    }

    /// Halves the window, because the link cannot carry so much in time.
    pub fn narrow(&mut self) {
        *self = FetchWindow { doublings: self.doublings.saturating_sub(1), period: None };
    }
}
