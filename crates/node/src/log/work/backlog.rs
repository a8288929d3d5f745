//! A member that returns leaves its disk to the clients, until it has taken what they wrote meanwhile.
//!
//! Commits may be waiting for it, and then the leader's commit does not show that it is behind. Its own writes do: they are long, and
//! full of new entries. Nor does the budget see it in time, since a fetch is paid for before it comes (journal/catching-up-beside-clients.md).

use crate::log::{Context, Open};
use caulk_consensus::Time;
use std::time::Duration;

/// A backlog is taken to last for so many heartbeats after each sign of it.
const HEARTBEATS: u32 = 3;
/// A repair gives way only within so many election timeouts of its beginning. Its vote may be needed at any moment.
const TIMEOUTS: u32 = 8;
/// A write shows a backlog if it has this part of an I/O unit of new entries, and takes half a heartbeat.
const WRITES_PER_UNIT: u64 = 2;

#[derive(Default)]
pub struct Backlog {
    lasts_until: Time,
    /// While there is something to fetch.
    heeded_until: Option<Time>,
}

impl Open {
    /// A write that `took` so long has added so many `bytes` to the log.
    pub(in crate::log) fn note_write(&mut self, context: &Context, bytes: u64, took: Duration) {
        let config = &context.config;
        self.slices.note_write(took);
        if bytes >= config.io_unit_bytes / WRITES_PER_UNIT && took >= config.heartbeat_interval / 2 {
            self.note_backlog(context);
        }
    }

    fn note_backlog(&mut self, context: &Context) {
        self.backlog.lasts_until = context.now() + context.config.heartbeat_interval * HEARTBEATS;
    }

    pub(in crate::log) fn review_backlog(&mut self, context: &Context) {
        if self.room.awaits_spare() {
            self.note_backlog(context);
        }
        let latest = context.now() + context.config.election_timeout * TIMEOUTS;
        self.backlog.heeded_until =
            self.backlog.heeded_until.or(Some(latest)).filter(|_| !self.consensus.log().is_complete());
    }

    /// Whether its repair waits. With no leader there is no backlog, and an election may be waiting.
    pub(super) fn gives_way(&self, context: &Context) -> bool {
        let Backlog { lasts_until, heeded_until } = self.backlog;
        heeded_until.is_some_and(|until| context.now() < until.min(lasts_until))
            && self.consensus.is_proven()
            && self.consensus.leader().is_some()
    }
}
