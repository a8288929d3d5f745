//! Keeps back an answer to a grant or renewal that is too old to be true.
//!
//! A time to live counts from the reply. But the leader may have been paused and replaced before it answered, or its
//! answer held up on the way here, and all that time the lease has been running down. So the leader says for how long
//! after the request came it is known to have led. That gives a moment, by this node's clock, at which the promise
//! held. If more than a lease's grace has passed since, the lease is renewed again before the client is answered.
//!
//! Where links are slow, every answer is that late. So the renewal asks for a *margin*, which the log adds to the lease,
//! and its answer may be later by just so much.
//!
//! A sync or a pause may still come between this and the client. So the reply has its [`Freshness`], for the port to judge again.

use super::super::Context;
use super::super::forwarder::{CallId, ForwardResponse, WireReply};
use super::{Call, Calls, Stage};
use crate::api::{Freshness, Request};
use caulk_consensus::Time;
use caulk_kv::{Command, Margin, Outcome, Response};
use std::time::Duration;

/// Those of one grant or renewal. Any of them may be answered.
pub(super) type LeaseAttempts = Vec<Attempt>;

#[derive(Clone, Copy)]
pub(super) struct Attempt {
    number: u32,
    sent_at: Time,
    margin: Margin,
}

impl Call {
    /// Call it as each attempt is sent.
    pub(super) fn time_attempt(&mut self, cx: &Context) {
        let margin = match *self.request {
            Request::Kv { command: Command::Grant { .. }, .. } => Margin::NONE,
            Request::Kv { command: Command::Renew(_, margin), .. } => margin,
            _ => return,
        };
        self.lease_attempts.push(Attempt { number: self.attempt, sent_at: cx.now, margin });
    }

    fn widen_margin(&mut self, to: Margin) {
        if let Request::Kv { command: Command::Renew(lease, margin), serializable } = *self.request {
            let margin = margin.max(to);
            self.request = Request::Kv { command: Command::Renew(lease, margin), serializable }.into();
        }
    }

    /// The answer to a grant is kept until its lease has been renewed.
    pub(super) fn renew_if_granted(&mut self, response: &Response) -> bool {
        let Outcome::Granted { lease, .. } = response.outcome else { return false };
        self.request =
            Request::Kv { command: Command::Renew(lease, Margin::NONE), serializable: false }.into();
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
        let Some(&attempt) = call.lease_attempts.iter().find(|it| it.number == id.attempt) else { return };
        let (since, grace) = (attempt.sent_at.saturating_add(led_for), cx.config.lease_grace());
        let freshness = Freshness { since, margin: attempt.margin, grace };
        let Some(margin) = freshness.margin_if_stale(cx.replica.now()) else {
            call.freshness = Some(freshness);
            return self.handle_response(id, ForwardResponse::Done(Ok(WireReply::Kv(response))), cx);
        };
        let is_awaited =
            id.attempt == call.attempt && matches!(call.stage, Stage::Sent(..) | Stage::Rebuilding);
        if is_awaited {
            call.renew_if_granted(&response);
        }
        call.widen_margin(margin);
        if is_awaited {
            self.try_again(id.number, cx);
        }
    }
}
