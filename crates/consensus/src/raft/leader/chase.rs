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
}

#[derive(Clone, Debug)]
struct Period {
    began_at: Time,
    /// What had been sent then, and what was committed.
    sent: Offset,
    commit: Offset,
    read_began_at: Time,
    /// How long its reads have taken.
    reading: Duration,
}

impl Chase {
    pub fn begin_read(&mut self, sent: Offset, commit: Offset, now: Time) {
        let new = Period { began_at: now, sent, commit, read_began_at: now, reading: Duration::ZERO };
        self.period.get_or_insert(new).read_began_at = now;
    }

    pub fn end_read(&mut self, now: Time) {
        if let Some(period) = &mut self.period {
            period.reading += now.saturating_sub(period.read_began_at);
        }
    }

    /// Between two reads: whether a period has just ended in which they brought less than one and a half times what the log grew
    /// by. They must have taken most of it, since a jump does not help a follower whose own link or disk is too slow.
    #[must_use]
    pub fn poll_is_lost(&mut self, sent: Offset, commit: Offset, now: Time, config: &Config) -> bool {
        let ended = self.period.take_if(|period| period.began_at + config.election_timeout * TIMEOUTS <= now);
        ended.is_some_and(|period| {
            let (read, grown) = (sent.saturating_sub(period.sent), commit.saturating_sub(period.commit));
            read * 2 < grown * 3 && period.reading * 4 > (now - period.began_at) * 3
        })
    }
}
