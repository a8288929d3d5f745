//! R3: one node's permits, from the moment that it records one until it may drop them all.

use crate::{Members, TermIndex, Time, Trios};

#[derive(Debug)]
pub struct Permits {
    held: Trios,
    /// Those that were dropped so lately that the disk could forget it, and until when. `None` until that is synced.
    dropped: (Trios, Option<Time>),
    /// When each held permit is aged. `None` until its record has been synced.
    aged_at: [Option<Time>; 32],
    /// The highest promise made under a permit. A vote counts as index 0 of its term.
    owed: TermIndex,
}

impl Permits {
    pub fn new(held: Trios) -> Permits {
        Permits { held, dropped: Default::default(), aged_at: [None; 32], owed: TermIndex::default() }
    }

    /// The permits that the disk could show after a power loss.
    pub fn held_or_just_dropped(&self, now: Time) -> Trios {
        let (dropped, aged_at) = self.dropped;
        if aged_at.is_some_and(|at| at <= now) { self.held } else { self.held.union(dropped) }
    }

    pub fn held(&self) -> Trios {
        self.held
    }

    /// Returns whether the permit is new, and must be saved.
    #[must_use]
    pub fn record(&mut self, trio: Members) -> bool {
        let new = !self.held.contains(trio);
        self.held.insert(trio);
        new
    }

    /// All that is held is now on disk, and will be beyond the reach of a power loss at `aged_at`.
    pub fn synced(&mut self, aged_at: Time) {
        self.dropped.1.get_or_insert(aged_at);
        for trio in self.held.iter() {
            self.aged_at[usize::from(u8::from(trio))].get_or_insert(aged_at);
        }
    }

    pub fn is_aged(&self, trio: Members, now: Time) -> bool {
        self.aged_at[usize::from(u8::from(trio))].is_some_and(|aged_at| aged_at <= now)
    }

    pub fn owe(&mut self, promise: TermIndex) {
        self.owed = self.owed.max(promise);
    }

    /// After boot or recovery a node does not know what it promised under a permit, only how much at most.
    pub fn owe_exactly(&mut self, bound: TermIndex) {
        self.owed = bound;
    }

    /// Four nodes hold `wide`. Returns whether that released any permits, which must then be saved.
    #[must_use]
    pub fn release(&mut self, wide: TermIndex, now: Time) -> bool {
        let released = self.held != Trios::default() && wide >= self.owed;
        if released {
            self.dropped = (self.held_or_just_dropped(now), None);
            (self.held, self.aged_at) = Default::default();
        }
        released
    }
}
