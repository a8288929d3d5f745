//! What a leader knows of one follower.

use crate::message::{Ack, Fitness};
use crate::stride::Stride;
use crate::{Config, EntryId, Offset, Time};
use std::time::Duration;

#[derive(Clone, Debug, Default)]
pub struct Progress {
    /// The follower's best reply of this round. Nothing else here counts towards a quorum.
    pub ack: Option<Ack>,
    /// The next append follows this entry.
    pub sent: EntryId,
    /// Up to here nothing is in flight.
    pub landed: Offset,
    /// Counts rewinds, so that the other mismatches from the same gap are ignored.
    pub attempt: u32,
    /// No entry has landed since the last rewind.
    stuck: bool,
    /// A follower that is stuck, for lack of room say, is not sent the same entries in a tight loop.
    pub paused_until: Time,
    /// Entries are being read from disk for it.
    pub reading: bool,
    /// When the last of those reads ended.
    pub read_at: Time,
    pub stride: Stride,
    /// It is owed an append even if there are no entries for it.
    pub due: bool,
    pub sent_at: Time,
    pub commit_sent: Offset,
    pub fitness: Fitness,
    pub heard_at: Option<Time>,
    /// It holds everything that the leader had at this time.
    caught_up_to: Option<Time>,
    /// Where the leader's log ended at some time: reaching it moves `caught_up_to`.
    goal: (Offset, Time),
}

impl Progress {
    pub fn new(end: EntryId, now: Time, voted: bool) -> Progress {
        let heard_at = voted.then_some(now);
        Progress {
            sent: end,
            landed: end.end,
            due: true,
            heard_at,
            caught_up_to: heard_at,
            goal: (end.end, now),
            ..Progress::default()
        }
    }

    pub fn in_flight(&self) -> u64 {
        self.sent.end.saturating_sub(self.landed)
    }

    pub fn was_heard_within(&self, span: Duration, now: Time) -> bool {
        self.heard_at.is_some_and(|at| now < at + span)
    }

    pub fn lags_less_than(&self, span: Duration, now: Time) -> bool {
        self.caught_up_to.is_some_and(|at| now < at + span)
    }

    /// Returns how many bytes to read. They are fewer if the link is slow to take them, for the follower hears
    /// nothing else meanwhile.
    pub fn begin_read(&mut self, now: Time, config: &Config) -> u64 {
        if self.read_at + config.election_timeout / 2 < now {
            self.stride.shorten();
        }
        self.stride.count_step(now, config.election_timeout);
        self.reading = true;
        self.stride.slices(config.io_unit_bytes) * config.io_unit_bytes
    }

    pub fn acknowledged(&mut self, ack: Ack, leaders_end: Offset, now: Time) {
        if self.ack.is_none_or(|best| (best.upto.end, best.ticket) <= (ack.upto.end, ack.ticket)) {
            self.ack = Some(ack);
        }
        (self.heard_at, self.fitness) = (Some(now), ack.fitness);
        if ack.upto.end > self.landed {
            (self.landed, self.stuck) = (ack.upto.end, false);
        }
        if ack.upto.end >= self.goal.0 {
            self.caught_up_to = Some(if ack.upto.end >= leaders_end { now } else { self.goal.1 });
            self.goal = (leaders_end, now);
        }
        if ack.upto.end >= leaders_end {
            self.stride = Stride::default();
        }
    }

    pub fn rewind(&mut self, to: EntryId, now: Time, pause: Duration) {
        // Only a heartbeat has gone out since the last rewind. Pausing for that could go on for ever.
        if self.sent == to {
            return;
        }
        (self.sent, self.landed) = (to, to.end);
        self.attempt = self.attempt.wrapping_add(1);
        if std::mem::replace(&mut self.stuck, true) {
            self.paused_until = now + pause;
        } else {
            self.due = true;
        }
    }
}
