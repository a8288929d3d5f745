//! Seeded randomness, so that a run can be replayed.

use std::time::Duration;

/// SplitMix64. Nonces need only differ, and nobody gains by guessing one.
#[derive(Clone, Debug)]
pub struct Rng(u64);

impl Rng {
    /// The same seed gives the same numbers.
    pub fn new(seed: u64) -> Rng {
        Rng(seed)
    }

    /// The next number.
    pub fn draw(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        Rng::scramble(self.0)
    }

    /// A time between zero and `limit`.
    pub fn up_to(&mut self, limit: Duration) -> Duration {
        limit * (self.draw() % 1024) as u32 / 1024
    }

    /// A one-to-one mapping under which neighbouring numbers look unrelated.
    // Storage calls it for each word of a segment's fill.
    #[inline]
    pub fn scramble(number: u64) -> u64 {
        let mixed = (number ^ (number >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }
}
