//! R9: whether reading the log for a follower will ever bring it to the end.
//!
//! Those reads wait for the leader's budget, which may leave less than the clients write. After a jump the follower gets new entries
//! from memory, and what it lacks is a fixed amount, which it fetches from every peer. But it does not vote meanwhile, so the reads
//! are tried first.

use crate::{Config, Offset, Time};
use std::time::Duration;

/// Over how many election timeouts the reads are judged.
const TIMEOUTS: u32 = 5;

#[derive(Clone, Debug, Default)]
pub struct Chase {
    period: Option<Period>,
    /// The read that is under way: since when it has yet to be counted, and its size.
    read: Option<(Time, u64)>,
}

#[derive(Clone, Debug)]
struct Period {
    began_at: Time,
    /// What had been sent then, and what was committed.
    sent: Offset,
    commit: Offset,
    /// How long its reads have taken.
    reading: Duration,
}

impl Period {
    fn begin(sent: Offset, commit: Offset, now: Time) -> Period {
        Period { began_at: now, sent, commit, reading: Duration::ZERO }
    }
}

impl Chase {
    pub fn begin_read(&mut self, bytes: u64, sent: Offset, commit: Offset, now: Time) {
        self.period.get_or_insert(Period::begin(sent, commit, now));
        self.read = Some((now, bytes));
    }

    pub fn end_read(&mut self, now: Time) {
        if let Some(((since, _), period)) = self.read.take().zip(self.period.as_mut()) {
            period.reading += now.saturating_sub(since);
        }
    }

    /// Whether a period has just ended in which the reads brought less than one and a half times what the log grew by. They must have
    /// taken most of it, since a jump does not help a follower whose own link or disk is too slow. One read can wait for the budget for
    /// longer than that, and so is judged as if it had just ended.
    #[must_use]
    pub fn poll_is_lost(&mut self, sent: Offset, commit: Offset, now: Time, config: &Config) -> bool {
        let ended = self.period.take_if(|period| period.began_at + config.election_timeout * TIMEOUTS <= now);
        let Some(mut period) = ended else { return false };
        let mut read = sent.saturating_sub(period.sent);
        if let Some((since, bytes)) = &mut self.read {
            period.reading += now.saturating_sub(std::mem::replace(since, now));
            read += std::mem::take(bytes);
            self.period = Some(Period::begin(sent, commit, now));
        }
        let grown = commit.saturating_sub(period.commit);
        read * 2 < grown * 3 && period.reading * 4 > (now - period.began_at) * 3
    }
}
