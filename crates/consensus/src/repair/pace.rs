//! R9: a node that trimming has overtaken asks the leader to slow its clients, or it would begin again for ever.
//!
//! That costs everyone, so it is done only after an attempt has failed, and only if it can help. Time is counted in
//! *periods* of one election timeout.

use crate::context::Context;
use crate::{EntryId, Offset, Time};

/// It stops asking once it has kept up for this many periods. By then it allows a thousand times its own pace.
const CALM_PERIODS: u32 = 60;

#[derive(Default)]
pub struct Pace {
    /// The first checkpoint that this node took on in this attempt, unless it has caught up since. It may have changed to newer ones.
    transfer: Option<EntryId>,
    request: Option<Request>,
    leaders_commit: Offset,
    period_ends: Time,
    /// So far in this period.
    taken_bytes: u64,
}

struct Request {
    /// How much the log may grow in a period.
    bytes: u64,
    calm_periods: u32,
}

impl Pace {
    /// This node has taken on the checkpoint `at` an entry, from a peer whose trim point is `trim`.
    pub fn on_transfer(&mut self, at: EntryId, trim: EntryId) {
        if self.transfer.get_or_insert(at).end < trim.end.min(at.end) {
            self.transfer = Some(at);
            let bytes = self.request.as_ref().map_or(u64::MAX, |request| request.bytes / 2);
            self.request = Some(Request { bytes, calm_periods: 0 });
        }
    }

    pub fn on_append(&mut self, commit: EntryId) {
        self.leaders_commit = commit.end;
    }

    /// How far the leader's commit was beyond this node's log, at its last append.
    pub fn lag_bytes(&self, cx: &Context) -> u64 {
        self.leaders_commit.saturating_sub(cx.log.end().end)
    }

    /// Entries or chunks have arrived that this node lacked.
    pub fn count(&mut self, bytes: u64) {
        self.taken_bytes += bytes;
    }

    /// At the end of a period: how much the log may grow in the next, if this node asks for a limit.
    pub fn poll_limit(&mut self, cx: &Context) -> Option<u64> {
        if self.transfer.is_none() && self.request.is_none() {
            (self.taken_bytes, self.period_ends) = (0, cx.now + cx.config.election_timeout);
        }
        if cx.now < self.period_ends {
            return None;
        }
        self.period_ends = cx.now + cx.config.election_timeout;
        let taken = std::mem::take(&mut self.taken_bytes);
        let lacking = super::lacking_bytes(cx) + self.lag_bytes(cx);
        let is_behind = lacking > taken || cx.log.rebuild_from().is_none();
        self.transfer.take_if(|_| !is_behind && self.request.is_none());
        let (request, least) = (self.request.as_mut()?, cx.config.least_pace_bytes());
        if !is_behind {
            request.bytes = request.bytes.saturating_add(request.bytes / 8);
            request.calm_periods += 1;
        } else if taken / 2 >= least {
            (request.bytes, request.calm_periods) = (request.bytes.min(taken / 2).max(least), 0);
        } else {
            // To wait for so slow a node would all but stop writes.
            return None;
        }
        self.request.take_if(|request| request.calm_periods == CALM_PERIODS);
        self.request.as_ref().map(|request| request.bytes).filter(|&bytes| bytes < u64::MAX)
    }
}
