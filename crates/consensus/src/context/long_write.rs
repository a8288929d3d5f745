//! R14: the patience that a huge batch buys.
//!
//! A node is silent while it writes a batch, and one entry can be over a hundred I/O units, if it deletes that many keys' names. A
//! leader that was given up for it would be followed by another, who must write the same. So it warns the others first.

use crate::{Config, Offset, Time};
use std::time::Duration;

/// No ordinary batch comes near this, in I/O units.
const HUGE_UNITS: u64 = 8;
/// How many of them a slow disk takes in a second. It writes each twice, the fill first.
const UNITS_PER_SECOND: u64 = 12;
/// The leader may fail meanwhile, and promise 5 allows 30 s for that.
const LONGEST: Duration = Duration::from_secs(12);

/// A huge batch that is under way.
#[derive(Clone, Copy)]
pub struct LongWrite {
    /// Where the log ended before it.
    after: Offset,
    takes: Duration,
    until: Time,
}

impl LongWrite {
    /// `None` if `bytes` are not so many.
    pub fn of(after: Offset, bytes: u64, now: Time, config: &Config) -> Option<LongWrite> {
        let units = bytes / config.io_unit_bytes;
        let takes = Duration::from_millis(units.saturating_mul(1000) / UNITS_PER_SECOND);
        let takes = takes.saturating_add(config.election_timeout).min(LONGEST);
        (units >= HUGE_UNITS).then_some(LongWrite { after, takes, until: now + takes * 2 })
    }

    /// How long a peer may be silent. The leader writes first, and then the followers, so it must wait for both.
    pub fn patience(self, is_leader: bool) -> Duration {
        if is_leader { self.takes * 2 } else { self.takes }
    }

    pub fn is_over(self, commit: Offset, now: Time) -> bool {
        commit > self.after || self.until <= now
    }
}
