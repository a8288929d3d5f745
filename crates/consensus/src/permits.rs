//! R3: quorums, and the permits that let three of five nodes be one.
//!
//! Four-node quorums are the rule, so that any two nodes hold every commit between them and can vouch for
//! the three that lost power. A trio may stand in only after each of its members has recorded that it may
//! exist, and has waited until no lying disk can take that record back.
//!
//! Such a disk can also take back the record that permits were dropped. So permits have a *serial* that is never
//! used again after the drop, and the peers remember which serials were dropped.

use crate::{Config, Member, Members, Rng, TermIndex, Time};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// A member tells of its last few drops: all that fit into W. One that is forgotten can only make a recovery wait.
const DROPS_TOLD: usize = 8;
/// More than are told, so that hearing of old ones again never pushes out a new one.
const DROPS_KEPT: usize = 2 * DROPS_TOLD;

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

/// Names a node's permits from the first that it records until it drops them. It is random because a counter on
/// disk could roll back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Serial(#[serde(with = "postcard::fixint::le")] u64);

impl Serial {
    pub fn draw(rng: &mut Rng) -> Serial {
        Serial(rng.draw())
    }
}

/// The serials that one member is known to have dropped. The newest is last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Drops(VecDeque<Serial>);

impl Drops {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Serial> {
        self.0.iter().copied().take(DROPS_KEPT)
    }

    pub fn newest(&self) -> Drops {
        Drops(self.0.iter().copied().skip(self.0.len().saturating_sub(DROPS_TOLD)).collect())
    }

    /// Returns whether this is news.
    pub fn learn(&mut self, serial: Serial) -> bool {
        let new = !self.0.contains(&serial);
        if new {
            self.0.push_back(serial);
            self.0.drain(..self.0.len().saturating_sub(DROPS_KEPT));
        }
        new
    }
}

#[derive(Debug)]
pub struct Permits {
    held: Trios,
    /// While none is held, it is that of the last ones.
    serial: Serial,
    /// They were read from a disk that may have forgotten their drop, so they do not age until they are renewed.
    doubtful: bool,
    /// The serial before they were renewed. A disk can forget the renewal too.
    former: Option<Serial>,
    /// When each held permit is aged. `None` until its record has been synced.
    aged_at: [Option<Time>; 32],
    /// The highest promise made under a permit. A vote counts as index 0 of its term.
    owed: TermIndex,
}

impl Permits {
    pub fn new(held: Trios, serial: Serial) -> Permits {
        Permits {
            held,
            serial,
            doubtful: false,
            former: None,
            aged_at: [None; 32],
            owed: TermIndex::default(),
        }
    }

    /// As a disk shows them after a power loss.
    pub fn found(held: Trios, serial: Serial) -> Permits {
        Permits { doubtful: held != Trios::default(), ..Permits::new(held, serial) }
    }

    pub fn serial(&self) -> Serial {
        self.serial
    }

    /// Makes permits that were found fit for use, once they have been saved and have aged.
    pub fn renew(&mut self, rng: &mut Rng) {
        if std::mem::take(&mut self.doubtful) {
            self.former = Some(std::mem::replace(&mut self.serial, Serial::draw(rng)));
        }
    }

    /// Once they are released: every serial under which a disk might show them again.
    pub fn take_serials(&mut self) -> impl Iterator<Item = Serial> + use<> {
        self.former.take().into_iter().chain([self.serial])
    }

    pub fn held(&self) -> Trios {
        self.held
    }

    /// Returns whether the permit is new, and must be saved.
    #[must_use]
    pub fn record(&mut self, trio: Members, rng: &mut Rng) -> bool {
        if self.held == Trios::default() {
            self.serial = Serial::draw(rng);
        }
        let new = !self.held.contains(trio);
        self.held.insert(trio);
        new
    }

    /// All that is held is now on disk, and will be beyond the reach of a power loss at `aged_at`.
    pub fn synced(&mut self, aged_at: Time) {
        for trio in self.held.iter().filter(|_| !self.doubtful) {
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
    pub fn release(&mut self, wide: TermIndex) -> bool {
        let released = self.held != Trios::default() && wide >= self.owed;
        if released {
            self.drop_all();
        }
        released
    }

    /// `dropped` was released once. Returns whether the disk had forgotten that, and it must be saved again.
    ///
    /// A later permit that was used had aged, so the disk would show its serial instead.
    #[must_use]
    pub fn release_again(&mut self, dropped: Serial) -> bool {
        let forgotten = self.doubtful && dropped == self.serial;
        if forgotten {
            self.drop_all();
        }
        forgotten
    }

    fn drop_all(&mut self) {
        (self.held, self.doubtful, self.aged_at) = Default::default();
    }
}

/// Whether `voters` may elect or commit. `permit` gives the aged permit, if any, that came with each vote.
pub fn is_quorum(config: &Config, voters: Members, permit: impl Fn(Member) -> Option<Members>) -> bool {
    voters.len() >= config.wide_quorum()
        || voters.len() == 3 && voters.iter().all(|voter| permit(voter) == Some(voters))
}
