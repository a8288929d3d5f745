//! R3: quorums, and the permits that let three of five nodes be one.
//!
//! Four-node quorums are the rule, so that any two nodes hold every commit between them and can vouch for
//! the three that lost power. A trio may stand in only after each of its members has recorded that it may
//! exist, and has waited until no lying disk can take that record back.
//!
//! Such a disk can also take back the record that permits were dropped. The node then holds them again, which can
//! only make a recovery wait.

use crate::{Config, Member, Members, TermIndex, Time};
use serde::{Deserialize, Serialize};

/// The trios that a node holds a permit for, one bit for each set of members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trios(u32);

impl Trios {
    /// What a node must assume when it cannot read which permits it gave.
    pub const ALL: Trios = Trios(u32::MAX);

    pub fn contains(self, trio: Members) -> bool {
        self.0 >> u8::from(trio) & 1 == 1
    }

    pub fn covers(self, other: Trios) -> bool {
        other.0 & !self.0 == 0
    }

    pub fn union(self, other: Trios) -> Trios {
        Trios(self.0 | other.0)
    }

    fn insert(&mut self, trio: Members) {
        self.0 |= 1 << u8::from(trio);
    }

    pub fn iter(self) -> impl Iterator<Item = Members> {
        (0..32).map(Members::from).filter(move |&trio| trio.len() == 3 && self.contains(trio))
    }
}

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

/// Whether `voters` may elect or commit. `permit` gives the aged permit, if any, that came with each vote.
pub fn is_quorum(config: &Config, voters: Members, permit: impl Fn(Member) -> Option<Members>) -> bool {
    voters.len() >= config.wide_quorum()
        || voters.len() == 3 && voters.iter().all(|voter| permit(voter) == Some(voters))
}
