//! The few kinds of chance that schedules are made of.

use crate::disk::Rng;
use crate::nodes::{NodeId, NodeSet};
use std::time::Duration;

pub trait Dice {
    fn percent(&mut self, chance: u32) -> bool;
    fn pick<T: Clone>(&mut self, options: &[T]) -> T;
    fn up_to(&mut self, longest: Duration) -> Duration;
    /// All of `pool`, if it has no more than `size`.
    fn subset(&mut self, pool: NodeSet, size: usize) -> NodeSet;

    fn one_of(&mut self, pool: NodeSet) -> Option<NodeId> {
        self.subset(pool, 1).iter().next()
    }
}

impl Dice for Rng {
    fn percent(&mut self, chance: u32) -> bool {
        self.u32(..100) < chance
    }

    fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.usize(..options.len())].clone()
    }

    fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_micros(self.u64(..=longest.as_micros() as u64))
    }

    fn subset(&mut self, mut pool: NodeSet, size: usize) -> NodeSet {
        while pool.len() > size {
            pool = pool.without(pool.iter().nth(self.usize(..pool.len())).expect("within its length"));
        }
        pool
    }
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}
