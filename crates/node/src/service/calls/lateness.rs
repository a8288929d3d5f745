//! Keeps back an answer to a grant or renewal that is too old to be true.
//!
//! A time to live counts from the reply. But the leader may have been paused and replaced before it answered, or its
//! answer held up on the way here, and all that time the lease has been running down. So the leader says for how long
//! after the request came it is known to have led. That gives a moment, by this node's clock, at which the promise
//! held. If more than a lease's grace has passed since, the lease is renewed again before the client is answered.

use super::super::Context;
use super::super::forwarder::{CallId, ForwardResponse, WireReply};
use super::{Call, Calls, Stage};
use crate::api::Request;
use caulk_consensus::Time;
use caulk_kv::{Command, Outcome, Response};
use std::time::Duration;

/// Where disks or links are slow, every answer is late. Each that is refused allows the next so many times as long.
const BACKOFF: u32 = 4;

/// Those of one grant or renewal. Any of them may be answered.
#[derive(Default)]
pub(super) struct LeaseAttempts {
    sent: Vec<Attempt>,
    /// How late an answer to the next may be, if that is more than the grace.
    allowed: Duration,
}

struct Attempt {
    number: u32,
    sent_at: Time,
    allowed: Duration,
}

impl Call {
    /// Call it as each attempt is sent.
    pub(super) fn time_attempt(&mut self, cx: &Context) {
        if matches!(*self.request, Request::Kv { command: Command::Grant { .. } | Command::Renew(_), .. }) {
            let allowed = self.lease_attempts.allowed.max(cx.config.lease_grace());
            self.lease_attempts.sent.push(Attempt { number: self.attempt, sent_at: cx.now, allowed });
        }
    }

    /// The answer to a grant is kept until its lease has been renewed.
    pub(super) fn renew_if_granted(&mut self, response: &Response) -> bool {
        let Outcome::Granted { lease, .. } = response.outcome else { return false };
        self.request = Request::Kv { command: Command::Renew(lease), serializable: false }.into();
        self.granted = Some(Box::new(response.clone()));
        true
    }
}

impl Calls {
    pub(super) fn handle_promise(
        &mut self,
        id: CallId,
        response: Response,
        led_for: Duration,
        cx: &mut Context,
    ) {
        let Some(call) = self.calls.get_mut(&id.number) else { return };
        let LeaseAttempts { sent, allowed } = &mut call.lease_attempts;
        let Some(attempt) = sent.iter().find(|attempt| attempt.number == id.attempt) else { return };
        if cx.replica.now().saturating_sub(attempt.sent_at).saturating_sub(led_for) <= attempt.allowed {
            return self.handle_response(id, ForwardResponse::Done(Ok(WireReply::Kv(response))), cx);
        }
        *allowed = attempt.allowed.saturating_mul(BACKOFF).max(*allowed);
        let is_awaited =
            id.attempt == call.attempt && matches!(call.stage, Stage::Sent(..) | Stage::Rebuilding);
        if is_awaited {
            call.renew_if_granted(&response);
            self.try_again(id.number, cx);
        }
    }
}
