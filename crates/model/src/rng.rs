//! The only source of randomness: SplitMix64, written out here so that no library update can change what a seed means.

use crate::types::{FIVE, N, NodeSet};

pub struct Rng(pub u64);

impl Rng {
    pub fn below(&mut self, n: usize) -> usize {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let z = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let z = (z ^ z >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        ((((z ^ z >> 31) >> 32) * n as u64) >> 32) as usize
    }
    pub fn percent(&mut self, p: usize) -> bool {
        self.below(100) < p
    }
    pub fn pick<T: Copy>(&mut self, from: &[T]) -> T {
        from[self.below(from.len())]
    }
    /// `size` members of `from`, or all of them if there are fewer.
    pub fn subset(&mut self, mut from: NodeSet, size: usize) -> NodeSet {
        let width = if from > FIVE { N } else { 5 };
        while from.count_ones() as usize > size {
            from &= !(1 << self.below(width));
        }
        from
    }
}
