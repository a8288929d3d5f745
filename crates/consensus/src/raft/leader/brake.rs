//! R9: spaces a leader's batches out, while a member that trimming has overtaken asks for that.
//!
//! That slows clients who wait for their replies. The writes of others would queue until they failed, and promise 5 does not
//! let one member cause that. So the brake gives way to a write that has waited for longer than any one pause.
//! It also gives way to a long queue. A server lets only so much in from one address, and what waits outside is not seen here.

use crate::context::Context;
use crate::{Event, Member, Time};
use std::time::Duration;

/// How long a request lasts, in election timeouts. The member repeats it in each.
const TIMEOUTS: u32 = 3;
/// The most that it holds back, if each write counts for `WRITE_BYTES` more than its size. That is half of the least room that a
/// server leaves one address.
pub const MOST_HELD_BYTES: usize = 256 << 10;
const WRITE_BYTES: usize = 2 << 10;

/// The writes that are yet to be proposed.
#[derive(Clone, Copy)]
pub struct Backlog {
    /// How many they are.
    pub writes: usize,
    /// Their size.
    pub bytes: usize,
    /// How long the next one has waited.
    pub waited: Duration,
}

#[derive(Default)]
pub struct Brake {
    /// Who asks for least, how many bytes that is in an election timeout, and when it lapses.
    limit: Option<(Member, u64, Time)>,
    next_batch_at: Time,
}

impl Brake {
    pub fn on_request(&mut self, from: Member, bytes: u64, cx: &mut Context) {
        let bytes = bytes.max(cx.config.least_pace_bytes());
        match self.limit.filter(|&(.., until)| cx.now < until) {
            Some((member, least, _)) if member != from && least <= bytes => return,
            Some((member, ..)) if member == from => {}
            _ => cx.out.tell(Event::SlowsWrites(from)),
        }
        self.limit = Some((from, bytes, cx.now + cx.config.election_timeout * TIMEOUTS));
    }

    /// No pause is longer than an election timeout, however large the batch.
    pub fn on_batch(&mut self, batch_bytes: u64, cx: &Context) {
        if let Some((_, bytes, _)) = self.limit.filter(|&(.., until)| cx.now < until) {
            self.next_batch_at =
                cx.now + cx.config.election_timeout.mul_f64(batch_bytes.min(bytes) as f64 / bytes as f64);
        }
    }

    pub fn on_queue(&mut self, Backlog { writes, bytes, waited }: Backlog, cx: &Context) {
        if waited > cx.config.election_timeout * 3 / 2 || bytes + writes * WRITE_BYTES > MOST_HELD_BYTES {
            self.next_batch_at = Time::ZERO;
        }
    }

    /// Until when there is to be no batch, if that is yet to come.
    pub fn holds_until(&self, now: Time) -> Option<Time> {
        Some(self.next_batch_at).filter(|&at| now < at)
    }
}
