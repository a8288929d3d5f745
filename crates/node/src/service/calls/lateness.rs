//! Keeps back an answer to a grant or renewal that is too old to be true.
//!
//! A time to live counts from the reply. But the leader may have been paused and replaced before it answered, or its
//! answer held up on the way here, and all that time the lease has been running down. So the leader says for how long
//! after the request came it is known to have led. That gives a moment, by this node's clock, at which the promise
//! held. If more than a lease's grace has passed since, the lease is renewed again before the client is answered.
//!
//! Where links are slow, every answer is that late. So the renewal asks for a *margin*, which the log adds to the lease,
//! and its answer may be later by just so much. While margins prove to be needed, renewals ask for one from the start.
//!
//! A sync or a pause may still come between this and the client. So the reply has its [`Freshness`], for the port to judge again.

use super::super::Context;
use super::super::forwarder::{CallId, ForwardResponse, WireReply};
use super::kind::{Attempt, Lease};
use super::{Call, Caller, Calls, Kind, Stage};
use crate::api::{Error, Freshness, Reply, Request};
use caulk_consensus::Time;
use caulk_kv::{Command, LeaseId, Margin, Outcome, Response};
use std::time::Duration;

/// For so many election timeouts, an answer tells how late the next will be.
const MARGIN_KEPT_FOR: u32 = 10;

/// The least margin with which renewals are sent.
#[derive(Clone, Copy, Default)]
pub(super) struct UsualMargin {
    margin: Margin,
    until: Time,
}

impl Lease {
    pub fn respond(self, caller: Caller, mut result: Result<WireReply, Error>, cx: &mut Context) {
        if let Some(granted) = self.granted {
            result = match result {
                Ok(WireReply::Kv(Response { outcome: Outcome::Renewed { ttl_seconds: 1.. }, .. })) => {
                    Ok(WireReply::Kv(*granted))
                }
                _ => Err(Error::OutcomeUnknown),
            };
        }
        match (caller, self.freshness, result) {
            (Caller::Client(id), Some(freshness), Ok(WireReply::Kv(response))) => {
                cx.out.reply(id, Ok(Reply::Promised(response, freshness)))
            }
            (_, _, result) => caller.respond(result, cx),
        }
    }
}

impl Call {
    /// Whether it is a grant that has been made, and whose lease is being renewed.
    pub(super) fn is_granted(&self) -> bool {
        matches!(&self.kind, Kind::Lease(lease) if lease.granted.is_some())
    }

    /// Call it as each attempt is sent.
    pub(super) fn time_attempt(&mut self, usual: UsualMargin, cx: &Context) {
        let bare = freshness(cx.now, Margin::NONE, cx);
        if cx.now < usual.until && usual.margin > Margin::NONE {
            self.widen_margin(usual.margin);
        } else if bare.sync_time > bare.grace {
            self.widen_margin(bare.first_margin());
        }
        let Kind::Lease(lease) = &mut self.kind else { return };
        let margin = match *self.request {
            Request::Kv { command: Command::Renew(_, margin), .. } => margin,
            _ => Margin::NONE,
        };
        lease.attempts.push(Attempt { number: self.attempt, sent_at: cx.now, margin });
    }

    /// Returns whether it was narrower.
    fn widen_margin(&mut self, to: Margin) -> bool {
        if let Request::Kv { command: Command::Renew(lease, margin), serializable } = *self.request
            && margin < to
            && lease != LeaseId::default()
        {
            self.request = Request::Kv { command: Command::Renew(lease, to), serializable }.into();
            return true;
        }
        false
    }

    /// The answer to a grant is kept until its lease has been renewed.
    pub(super) fn renew_if_granted(&mut self, response: &Response) -> bool {
        let (Kind::Lease(kept), &Outcome::Granted { lease, .. }) = (&mut self.kind, &response.outcome) else {
            return false;
        };
        self.request =
            Request::Kv { command: Command::Renew(lease, Margin::NONE), serializable: false }.into();
        kept.granted = Some(Box::new(response.clone()));
        true
    }
}

fn freshness(since: Time, margin: Margin, cx: &Context) -> Freshness {
    Freshness { since, margin, grace: cx.config.lease_grace(), sync_time: cx.replica.sync_time() }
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
        let Kind::Lease(lease) = &mut call.kind else { return };
        let Some(&attempt) = lease.attempts.iter().find(|it| it.number == id.attempt) else { return };
        let freshness = freshness(attempt.sent_at.saturating_add(led_for), attempt.margin, cx);
        let Some(margin) = freshness.margin_if_stale(cx.replica.now()) else {
            lease.freshness = Some(freshness);
            self.usual_margin = UsualMargin {
                margin: freshness.margin_to_keep(cx.replica.now()),
                until: cx.now + cx.config.election_timeout * MARGIN_KEPT_FOR,
            };
            return self.handle_response(id, ForwardResponse::Done(Ok(WireReply::Kv(response))), cx);
        };
        let is_awaited =
            id.attempt == call.attempt && matches!(call.stage, Stage::Sent(..) | Stage::Rebuilding);
        if is_awaited {
            call.renew_if_granted(&response);
        }
        // An attempt that is under way with less would probably be too old as well.
        if call.widen_margin(margin) && matches!(call.stage, Stage::Sent(..)) || is_awaited {
            self.try_again(id.number, cx);
        }
    }
}
