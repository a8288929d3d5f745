//! The two ways in which a call travels, gRPC and JSON, and what they share.
//!
//! Below this module a call is bytes to bytes. So its bounds, its metrics and `hasleader` are dealt
//! with once, here, and the gateway is a mere translation.

mod body;
mod call;
pub mod gateway;
pub mod grpc;
mod limits;
mod unread;

pub use body::{Body, json, text};
pub use call::Call;
pub use limits::Limits;

use super::services::{Answer, Backend, errors};
use bytes::Bytes;
use call::{CallRecord, Messages, StreamFn, UnaryFn};
use caulk_node::Error;
use futures_util::{StreamExt, stream};
use limits::Claim;
use std::sync::Arc;
use tonic::Code;

/// etcd's rule for streams that require a leader.
const LEADERLESS_TIMEOUTS: u32 = 3;

#[derive(Clone)]
pub struct Transports {
    pub backend: Arc<Backend>,
    /// Searched in order. There are few, the busiest are first, and most differ in length.
    pub calls: Arc<[Call]>,
    limits: Limits,
}

impl Transports {
    pub fn new(backend: Arc<Backend>, calls: Vec<Call>, limits: Limits) -> Transports {
        Transports { backend, calls: calls.into(), limits }
    }

    pub fn for_connection(&self) -> Transports {
        let mut transports = self.clone();
        transports.limits.unread = self.limits.unread.for_another_connection();
        transports
    }

    /// Returns a framed message.
    async fn unary(
        &self,
        function: &UnaryFn,
        backend: Arc<Backend>,
        record: CallRecord,
        needs_leader: bool,
        request: Answer<(Bytes, Claim)>,
    ) -> Answer<Bytes> {
        let result = async {
            let (request, _claim) = request?;
            self.check_leader(needs_leader)?;
            if request.len() > self.limits.request_bytes {
                return Err(errors::etcd(Code::InvalidArgument, "request is too large"));
            }
            record.received(&request);
            function(backend, self.limits.unread.clone(), request).await
        }
        .await;
        record.finish(&result);
        result
    }

    /// Yields framed messages, and nothing after an error.
    fn stream(
        &self,
        function: &StreamFn,
        backend: Arc<Backend>,
        record: CallRecord,
        needs_leader: bool,
        requests: Messages,
    ) -> Messages {
        let (responses, claim) = match self.check_leader(needs_leader).and_then(|()| self.limits.stream()) {
            Ok(claim) => (function(backend, record.received_all(requests)), Some(claim)),
            Err(error) => (stream::once(async { Err(error) }).boxed(), None),
        };
        let responses = if needs_leader { self.while_led(responses) } else { responses };
        let unread = self.limits.unread.clone();
        let responses = responses.map(move |response| {
            response.and_then(|response| Ok(unread.admit(response.len())?.carry(response)))
        });
        stream::unfold(Some((responses, record, claim)), |state| async {
            let (mut responses, record, claim) = state?;
            match responses.next().await {
                Some(Ok(response)) => {
                    record.sent(&response);
                    Some((Ok(response), Some((responses, record, claim))))
                }
                end => {
                    record.finish(end.as_ref().unwrap_or(&Ok(Bytes::new())));
                    end.map(|error| (error, None))
                }
            }
        })
        .fuse()
        .boxed()
    }

    /// etcd's clients give a watch up for good at this error. Those of a leader that has died arrive during the
    /// election, which etcd would not yet have begun. So they are let in for as long as etcd would take to notice.
    fn check_leader(&self, needs_leader: bool) -> Answer<()> {
        match needs_leader && !self.backend.handle.was_led_within(self.limits.election_timeout) {
            true => Err(errors::status(Error::NoLeader)),
            false => Ok(()),
        }
    }

    /// Cuts a stream on a node that stays without a leader, so that its client moves on to one with news.
    fn while_led(&self, responses: Messages) -> Messages {
        let (handle, timeout) = (self.backend.handle.clone(), self.limits.election_timeout);
        let leaderless = Box::pin(async move {
            let mut timeouts = 0;
            while timeouts < LEADERLESS_TIMEOUTS {
                tokio::time::sleep(timeout).await;
                timeouts = if handle.header_info().has_leader { 0 } else { timeouts + 1 };
            }
        });
        let mut responses = responses.take_until(leaderless);
        stream::poll_fn(move |context| {
            responses.poll_next_unpin(context).map(|next| {
                next.or_else(|| responses.take_result().map(|()| Err(errors::status(Error::NoLeader))))
            })
        })
        .boxed()
    }
}
