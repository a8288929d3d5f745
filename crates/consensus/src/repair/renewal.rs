//! R9: keeps a transfer's pins from lapsing between its requests.
//!
//! A peer forgets a pin soon after the request that made it. But a node may wait longer than that for its machine's budget, or read
//! a checkpoint back, and would then find the rest deleted. So it asks every peer for an offer now and then, which moves no entries.

use super::plan;
use crate::context::Context;
use crate::message::Note;
use crate::source::PIN_TIMEOUTS;
use crate::{FetchRequest, Log, Time};

/// In election timeouts. A pin outlasts the loss of two renewals.
const INTERVAL: u32 = PIN_TIMEOUTS / 3;
/// After so many without progress, it lets the pins lapse. Its own disk may be full, and must not fill those of its peers.
const LONGEST_STANDSTILL: u32 = 60;

#[derive(Default)]
pub struct Renewal {
    /// `None` while no transfer is under way.
    due_at: Option<Time>,
}

impl Renewal {
    /// Nothing is trimmed unless the cluster `has_leader`.
    pub fn advance(&mut self, has_leader: bool, progress_at: Time, cx: &mut Context) {
        let timeout = cx.config.election_timeout;
        let next = cx.now + timeout * INTERVAL;
        if !has_leader || !is_transferring(&cx.log) || progress_at + timeout * LONGEST_STANDSTILL <= cx.now {
            self.due_at = None;
        } else if *self.due_at.get_or_insert(next) <= cx.now {
            self.due_at = Some(next);
            let pin = plan::pin(&cx.log);
            cx.note_to_all(Note::Fetch { request: FetchRequest::AnyCheckpoint, pin, urgent: false });
        }
    }
}

fn is_transferring(log: &Log) -> bool {
    log.rebuild_from().is_none() || log.skips_after_base() || log.unfinished().any(|at| log.is_optional(at))
}
