//! How many slices one job moves.
//!
//! A peer is sent one read at a time, so where each job is slow to start, a slice for each can be less than the
//! clients write. The transfer would then never end. Only one that is getting nowhere takes longer strides.

#[derive(Clone, Copy, Debug, Default)]
pub struct Stride {
    doublings: u32,
}

impl Stride {
    /// It fits a link's queue twice.
    pub const LONGEST: Stride = Stride { doublings: 4 };

    pub fn slices(self) -> u64 {
        1 << self.doublings
    }

    pub fn lengthen(&mut self) {
        self.doublings = Stride::LONGEST.doublings.min(self.doublings + 1);
    }
}
