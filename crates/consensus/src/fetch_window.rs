//! How many slices one job moves.
//!
//! A peer is sent one read at a time, so where jobs are slow to start, or the link is long, a slice for each can be
//! less than the clients write. The transfer would then never end. Only one that crawls takes longer strides.

use crate::Time;
use std::time::Duration;

/// Twice as many fit a link's queue.
pub const MOST_UNITS: u64 = 16;
/// A narrow link crawls too, and there a longer stride only outlasts its time limit and is fetched twice.
const MOST_BYTES: u64 = 2 << 20;
/// A transfer crawls if it takes fewer steps than this in a lap.
const BRISK_STEPS: u32 = 32;

#[derive(Clone, Copy, Debug, Default)]
pub struct FetchWindow {
    doublings: u32,
    /// When this lap began, and the steps since.
    lap: Option<(Time, u32)>,
}

impl FetchWindow {
    pub const WIDEST: FetchWindow = FetchWindow { doublings: MOST_UNITS.ilog2(), lap: None };

    pub fn units(&self, io_unit_bytes: u64) -> u64 {
        (MOST_BYTES / io_unit_bytes).clamp(1, 1 << self.doublings)
    }

    pub fn count_step(&mut self, now: Time, lap: Duration) {
        let (began_at, steps) = self.lap.get_or_insert((now, 0));
        *steps += 1;
        if *began_at + lap <= now {
            self.doublings = MOST_UNITS.ilog2().min(self.doublings + u32::from(*steps < BRISK_STEPS));
            self.lap = Some((now, 0));
        }
    }

    /// The link cannot carry so much in time.
    pub fn narrow(&mut self) {
        *self = FetchWindow { doublings: self.doublings.saturating_sub(1), lap: None };
    }
}
