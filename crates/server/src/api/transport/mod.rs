//! The two ways in which a call travels, gRPC and JSON, and what they share.
//!
//! Below this module a call is bytes to bytes. So its bounds, its metrics and `hasleader` are dealt
//! with once, here, and the gateway is a mere translation.

mod body;
mod call;
mod client;
mod compression;
pub mod gateway;
pub mod grpc;
mod lag;
mod outgoing;
mod reader;
mod record;
mod ticket;
mod timeout;
mod to_json;
mod unambiguous;
mod uploads;

pub use body::{Body, json, text};
pub use call::Call;
pub use client::{CALL_TABLE_BYTES, Client, FRAME_TABLE_BYTES, too_many_requests};
pub use reader::{STREAM_WINDOW_BYTES, cancelled};
#[cfg(test)]
pub(super) use to_json::LARGEST_DECODED;

use super::services::{Answer, Backend, Library, Piece, errors};
use crate::admission::{Claim, Hurried, Resource};
use crate::dial::{CLUSTER_HEADER, PROVIDED_HEADER, WrongCluster};
use crate::tls::Tls;
use bytes::Bytes;
use call::{Dialect, Messages, Pieces, StreamFn, UnaryFn};
use caulk_node::Error;
use futures_util::{StreamExt, stream};
use http::{HeaderMap, HeaderName};
use outgoing::{Framing, Outgoing};
use reader::Reader;
use record::CallRecord;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::{Duration, Instant};
use ticket::Ticket;
use timeout::Deadline;
use tonic::{Code, Status};

/// etcd's rule for streams that require a leader.
const LEADERLESS_TIMEOUTS: u32 = 3;
const ELECTION_POLL: std::time::Duration = std::time::Duration::from_millis(10);
/// As in etcd, a request that is only a little too large is still read, and refused in etcd's words.
const OVERHEAD_BYTES: usize = 512 << 10;

pub struct Settings {
    pub max_request_bytes: usize,
    pub max_txn_ops: usize,
    /// A stream that requires a leader is cut after three of these without one.
    pub election_timeout: Duration,
    /// How long a request may queue behind others of its source, and how long a line of reads may stand.
    pub request_timeout: Duration,
    /// How long one request, or one message of a stream, may take to arrive.
    pub body_timeout: Duration,
    /// A unary call that takes longer is logged.
    pub slow_after: Duration,
    /// For the metric of when their certificates expire.
    pub tls: Vec<Arc<Tls>>,
    pub about: crate::about::About,
    /// Every call is refused, and only the pages are served.
    pub is_keeper: bool,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            max_request_bytes: 3 << 19,
            max_txn_ops: 128,
            election_timeout: Duration::from_secs(1),
            request_timeout: Duration::from_secs(7),
            body_timeout: Duration::from_secs(20),
            slow_after: Duration::from_millis(300),
            tls: Vec::new(),
            about: Default::default(),
            is_keeper: false,
        }
    }
}

/// Serves the calls of one connection.
pub struct Transports {
    pub backend: Arc<Backend>,
    /// For the calls that [`Transports::unary`] takes room in the node for.
    pub backend_with_room: Arc<Backend>,
    /// Searched in order. There are few, the busiest are first, and most differ in length.
    pub calls: Arc<[Call]>,
    pub settings: Arc<Settings>,
    pub client: Arc<Client>,
}

/// What a request's headers say.
struct Head {
    /// With the credential that came in them.
    backend: Arc<Backend>,
    needs_leader: bool,
    deadline: Option<Deadline>,
    /// With a deadline, the earliest time at which it may have reached this machine.
    came_at: Option<Instant>,
}

fn hexadecimal(name: &HeaderName, value: &http::HeaderValue, what: &str) -> Answer<u64> {
    let number = value.to_str().ok().and_then(|digits| u64::from_str_radix(digits, 16).ok());
    number.ok_or_else(|| Status::invalid_argument(format!("caulk: {name} must be {what}, in hexadecimal")))
}

impl Transports {
    /// Whether it asks for a call that is [urgent](Call::urgent).
    pub fn is_urgent<B>(&self, request: &http::Request<B>) -> bool {
        self.asked_for(request).is_some_and(|call| call.is_urgent)
    }

    /// Whether it asks for one that is [promising](Call::promising).
    pub fn promises_time<B>(&self, request: &http::Request<B>) -> bool {
        self.asked_for(request).is_some_and(|call| call.promises_time)
    }

    fn asked_for<B>(&self, request: &http::Request<B>) -> Option<&Call> {
        if grpc::is_grpc(request) {
            grpc::find(self, request)
        } else {
            gateway::route(&self.calls, request).ok()
        }
    }

    /// gRPC and the gateway have different names for the header that demands a leader.
    fn head(&self, call: &Call, headers: &HeaderMap, has_leader: &HeaderName) -> Answer<Head> {
        if self.settings.is_keeper {
            return Err(errors::keeper());
        }
        if let Some(meant) = headers.get(&CLUSTER_HEADER) {
            self.check_cluster(meant)?;
        }
        let needs_leader = headers.get(has_leader).is_some_and(|value| value == "true");
        let backend = if call.waits_for_others { &self.backend } else { &self.backend_with_room };
        let mut backend = backend.for_request(headers);
        if let Some(standing) = headers.get(&PROVIDED_HEADER) {
            let standing = hexadecimal(&PROVIDED_HEADER, standing, "a leader's standing")?;
            Arc::make_mut(&mut backend).caller.provided = Some(standing);
        }
        if call.waits_for_others
            && let Some(agent) = headers.get(http::header::USER_AGENT).and_then(|it| it.to_str().ok())
            && let library @ (Library::Cpp | Library::Go) = Library::of(agent)
        {
            Arc::make_mut(&mut backend).caller.library = library;
        }
        let deadline = Deadline::of(headers)?;
        let came_at = deadline.map(|_| self.client.lag.came_at(Instant::now()));
        Ok(Head { backend, needs_leader, deadline, came_at })
    }

    /// Whether it has waited too long to be read, or would in the node. Either is reported as overload.
    fn would_be_late(&self, call: Hurried, came_at: Instant) -> bool {
        let Client { lag, account, .. } = &*self.client;
        let is_late = lag.refuses(came_at, call.allowed, Instant::now()) || account.would_be_late(call);
        if is_late {
            account.report_shortage(Resource::Calls);
        }
        is_late
    }

    /// The code makes a client go on to its next endpoint.
    fn check_cluster(&self, meant: &http::HeaderValue) -> Answer<()> {
        let meant = hexadecimal(&CLUSTER_HEADER, meant, "a cluster's id")?;
        WrongCluster::check(meant, self.backend.handle.header_info().cluster_id)
            .map_err(|wrong| Status::unavailable(format!("caulk: {wrong}; the call had no effect")))
    }

    /// Nothing larger is even read.
    fn max_message_bytes(&self) -> usize {
        self.settings.max_request_bytes + OVERHEAD_BYTES
    }

    fn reader<B: http_body::Body<Data = Bytes> + Unpin + 'static>(&self, call: &Call, body: B) -> Reader<B> {
        Reader::new(body, &self.client, self.settings.body_timeout).with_reserve(call.is_urgent)
    }

    fn record(&self, call: &Call) -> CallRecord {
        let slow_after = Some(self.settings.slow_after).filter(|_| !call.waits_for_others);
        CallRecord::start(call.metrics.clone(), self.client.clone(), slow_after)
    }

    /// Returns a framed message.
    async fn unary<R: Future<Output = Answer<(Bytes, Claim)>>>(
        &self,
        call: &Call,
        function: &UnaryFn,
        dialect: Dialect,
        Head { backend, needs_leader, deadline, came_at }: Head,
        read: impl FnOnce() -> R,
    ) -> Answer<Bytes> {
        let record = self.record(call);
        let hurried = deadline
            .map(|it| Hurried { method: call.name, allowed: it.allowed })
            .filter(|_| !call.waits_for_others);
        let answer = async {
            // Before its body is read. The line may have grown since `Begun::refusal`, by the calls that were read with this one.
            if hurried.zip(came_at).is_some_and(|(call, came_at)| self.would_be_late(call, came_at)) {
                return Err(too_many_requests());
            }
            let resource = if call.waits_for_others { Resource::Streams } else { Resource::Calls };
            let mut ticket = Ticket::issue(self.client.open(resource)?);
            let (request, claim) = read().await?;
            if needs_leader {
                self.await_leader().await?;
            }
            if request.len() > self.settings.max_request_bytes {
                return Err(errors::etcd(Code::InvalidArgument, "request is too large"));
            }
            record.received(&request);
            let weight = call.outline.weigh(&request, self.settings.max_txn_ops)?;
            ticket.hold_request(claim, weight)?;
            loop {
                let (timeout, mut only_reads) = (self.settings.request_timeout, false);
                let mut start = || function(backend.clone(), request.clone(), &mut only_reads);
                let response = match call.waits_for_others {
                    true => start().await?,
                    false => ticket.run_in_node(weight, timeout, hurried, start).await?,
                };
                let length = response.length();
                let bytes = dialect.room_for(length);
                ticket = match ticket.exchange(bytes) {
                    Ok(room) => return call::encode_within(room, response, length).await,
                    Err(ticket) => ticket,
                };
                drop(response);
                if !only_reads {
                    self.client.drop_answer(bytes);
                    return Err(errors::status(Error::TimedOut));
                }
                // Boxed, so that the future of an ordinary call stays small.
                Box::pin(ticket.await_room(bytes, timeout)).await?;
            }
        };
        let result = timeout::within(deadline, pin!(answer)).await;
        record.finish(&result);
        result
    }

    /// Yields what `translate` makes of each piece of a message, and nothing after an error.
    fn stream<F: Future<Output = Answer<Bytes>> + Send + 'static>(
        &self,
        call: &Call,
        function: &StreamFn,
        Head { backend, needs_leader, deadline, .. }: Head,
        requests: Messages,
        framing: Framing,
        translate: impl Fn(Bytes, Piece) -> F + Send + 'static,
    ) -> Messages {
        let (record, client, pool) = (self.record(call), self.client.clone(), call.streams_from);
        if call.keeps_a_state {
            client.forbid_lag();
        }
        let open = |()| Ok((client.open(Resource::Streams)?, backend.begin_lasting(call.is_urgent)?));
        let (responses, open) = match self.check_leader(needs_leader).and_then(open) {
            Ok(open) => {
                let requests = reader::in_turns(record.received_all(requests));
                let (outline, max_txn_ops) = (call.outline, self.settings.max_txn_ops);
                let check = move |request: Bytes| outline.weigh(&request, max_txn_ops).map(|_| request);
                (function(backend, requests.map(move |request| check(request?)).boxed()), Some(open))
            }
            Err(error) => (stream::once(async { Err(error) }).boxed(), None),
        };
        let responses = if needs_leader { cut_short(responses, self.leaderless()) } else { responses };
        let responses = match deadline {
            Some(deadline) => cut_short(responses, deadline.passed()),
            None => responses,
        };
        // HTTP/1.1 has no GOAWAY, and its clients watch again after a broken connection.
        let responses =
            if framing == Framing::Pieces { cut_short(responses, self.stopped()) } else { responses };
        let outgoing = Outgoing { pieces: responses, client, pool, framing, translate };
        stream::unfold(Some((outgoing, record, open)), |state| async {
            let (mut outgoing, record, open) = state?;
            match outgoing.next().await {
                Some(Ok(response)) => {
                    record.sent(&response);
                    Some((Ok(response), Some((outgoing, record, open))))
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

    /// etcd gives up on a silent leader after one to two election timeouts. We may know sooner that it has died, but
    /// its clients then arrive during the election, and they give a watch up for good at this error. So they are let
    /// in for as long as etcd would take to notice.
    fn check_leader(&self, needs_leader: bool) -> Answer<()> {
        match needs_leader && !self.backend.handle.was_led_within(self.settings.election_timeout * 3 / 2) {
            true => Err(errors::status(Error::NoLeader)),
            false => Ok(()),
        }
    }

    /// The node would hold a call for several election timeouts. One that waits here can still be refused in time.
    async fn await_leader(&self) -> Answer<()> {
        loop {
            self.check_leader(true)?;
            if self.backend.handle.header_info().has_leader {
                return Ok(());
            }
            Box::pin(tokio::time::sleep(ELECTION_POLL)).await;
        }
    }

    /// If a connection breaks after GOAWAY, etcd's Go client of 3.5.1 takes that for UNKNOWN, and gives its watches up for good.
    fn stopped(&self) -> impl Future<Output = Status> + use<> {
        let mut ends_streams = self.backend.handle.0.ends_streams.subscribe();
        async move {
            let _ = ends_streams.wait_for(|&ends| ends).await;
            errors::stopped()
        }
    }

    /// Ends on a node that stays without a leader, so that a stream's client moves on to one with news.
    fn leaderless(&self) -> impl Future<Output = Status> + use<> {
        let (handle, timeout) = (self.backend.handle.clone(), self.settings.election_timeout);
        async move {
            let mut timeouts = 0;
            while timeouts < LEADERLESS_TIMEOUTS {
                tokio::time::sleep(timeout).await;
                timeouts = if handle.was_led_within(timeout) { 0 } else { timeouts + 1 };
            }
            errors::status(Error::NoLeader)
        }
    }
}

/// Ends a stream with `error`, once that is ready.
fn cut_short(responses: Pieces, error: impl Future<Output = Status> + Send + 'static) -> Pieces {
    let (mut responses, mut may_cut) = (responses.take_until(Box::pin(error)), true);
    stream::poll_fn(move |context| {
        // A client could not read an error that came inside a message.
        let next = ready!(match may_cut {
            true => responses.poll_next_unpin(context),
            false => responses.get_mut().poll_next_unpin(context),
        });
        may_cut = !matches!(&next, Some(Ok((_, piece))) if !piece.ends_message());
        Poll::Ready(next.or_else(|| responses.take_result().map(Err)))
    })
    .boxed()
}
