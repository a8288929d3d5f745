//! One connection in HTTP/2, as one task on the `h2` crate.
//!
//! A unary call has no task of its own. Its future lies in the connection's [`CallSet`], and is run by the connection's task. So a
//! batch of answers costs one run of one task, and one write to the socket. A stream, which may last for days, has a task.
//! The exception is one that renews leases, since its answers must not wait for another task's turn.
//! journal/one-task-for-a-connection.md has the alternatives.

mod agenda;
mod call_set;
mod inbox;
mod kept_room;
mod stream;
mod wire;

pub(super) use stream::{Received, Responder};

use super::deadlines::{Counted, Order, Orders};
use super::transport::{CALL_TABLE_BYTES, Client, FRAME_TABLE_BYTES};
use crate::net::Stream;
use agenda::{Agenda, Bell, Item};
use bytes::Bytes;
use call_set::CallSet;
use futures_util::future::BoxFuture;
use futures_util::stream::{FuturesUnordered, StreamExt};
use h2::server::{Builder, Connection};
use http::{Method, Request};
use inbox::Filling;
use kept_room::KeptRoom;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::task::coop::{has_budget_remaining, unconstrained};
use wire::Wire;

/// After so long, the task lets others run. Its source's time slice can end only between two runs.
const TURN: Duration = Duration::from_micros(250);

/// What the connection does for a call that has begun.
pub(super) enum Duty<F> {
    /// The rest of the call.
    Run { call: F, promises_time: bool },
    /// The same for one that promises time, and has an inbox.
    Promise(Filling, BoxFuture<'static, ()>),
    /// The call has a task of its own.
    Fill(Filling),
    /// The call has been refused.
    Nothing,
}

/// Until the client leaves, or `orders` end it.
pub(super) async fn serve<F: Future<Output = ()>>(
    socket: &mut Counted,
    settings: &Builder,
    client: &Client,
    mut orders: Orders<'_>,
    mut begin: impl FnMut(Request<Received>, Responder) -> Duty<F>,
) -> io::Result<()> {
    let (wire, agenda) = (Wire::new(socket), Agenda::new());
    let mut http = match Box::pin(shake_hands(&wire, settings, &mut orders)).await {
        Ok(http) => http,
        Err(end) => return end,
    };
    let [socket_bell, orders_bell, inbox_bell, promise_bell] =
        [Item::Socket, Item::Orders, Item::Inboxes, Item::Promises].map(|item| agenda.bell(item));
    let ring_both = || [&socket_bell, &orders_bell].into_iter().for_each(Bell::ring);
    ring_both();
    let (mut calls, mut kept_room) = (CallSet::new(&agenda, &client.account.slicer), KeptRoom::new(client));
    let (mut inboxes, mut promises) = (FuturesUnordered::new(), FuturesUnordered::new());
    let fill = |inboxes: &mut FuturesUnordered<Filling>| {
        while inboxes.poll_next_unpin(&mut inbox_bell.answer()) == Poll::Ready(Some(())) {}
    };
    poll_fn(|context| {
        // The second is whether an answer that tells a time to live may be waiting for the socket.
        let (began, mut has_promised) = (Instant::now(), false);
        while let Some(item) = agenda.next_or_sleep(context.waker()) {
            let mut order = None;
            match item {
                Item::Call(place) => has_promised |= calls.run(place),
                Item::Promises => {
                    while promises.poll_next_unpin(&mut promise_bell.answer()) == Poll::Ready(Some(())) {}
                    has_promised = true;
                }
                Item::Inboxes => fill(&mut inboxes),
                Item::Socket => {
                    let (context, mut table_bytes) = (&mut socket_bell.answer(), client.table_bytes());
                    let accept = |request, responder| {
                        // Its body is counted below.
                        table_bytes += CALL_TABLE_BYTES - FRAME_TABLE_BYTES;
                        match begin(request, responder) {
                            Duty::Run { call, promises_time } => calls.add(call, promises_time),
                            Duty::Promise(inbox, call) => {
                                inboxes.push(inbox);
                                promises.push(call);
                                promise_bell.ring();
                            }
                            Duty::Fill(inbox) => inboxes.push(inbox),
                            Duty::Nothing => {}
                        }
                    };
                    // How a client leaves is its own business.
                    if exchange(&mut http, &wire, context, accept).is_ready() {
                        return Poll::Ready(Ok(()));
                    }
                    fill(&mut inboxes);
                    table_bytes += wire.with_socket(|socket| socket.take_frame_count()) * FRAME_TABLE_BYTES;
                    order = kept_room.review(table_bytes, context);
                }
                Item::Orders => {
                    if let Poll::Ready(next) = orders.poll_next_unpin(&mut orders_bell.answer()) {
                        order = next;
                    }
                }
            }
            match order {
                Some(Order::End(end)) => return Poll::Ready(end),
                Some(Order::Leave) => {
                    http.graceful_shutdown();
                    ring_both();
                }
                None => {}
            }
            if began.elapsed() >= TURN || has_promised && !has_budget_remaining() {
                // The next turn may come after those of thousands of other connections.
                if has_promised && send_at_once(&mut http, &wire, &socket_bell).is_ready() {
                    return Poll::Ready(Ok(()));
                }
                context.waker().wake_by_ref();
                break;
            }
        }
        Poll::Pending
    })
    .await
}

/// The error is how the connection has ended.
async fn shake_hands<'a, S: Stream>(
    wire: &'a Wire<S>,
    settings: &Builder,
    orders: &mut Orders<'_>,
) -> Result<Connection<&'a Wire<S>, Bytes>, io::Result<()>> {
    let (mut handshake, mut must_leave) = (pin!(settings.handshake(wire)), false);
    let mut http = loop {
        tokio::select! {
            biased;
            http = &mut handshake => break http.map_err(|_| Ok(()))?,
            Some(order) = orders.next() => match order {
                Order::Leave => must_leave = true,
                Order::End(end) => return Err(end),
            },
        }
    };
    if must_leave {
        http.graceful_shutdown();
    }
    Ok(http)
}

/// Sends what is ready, even if the task has used up its budget, and leaves reading to the next exchange. It is ready once the
/// connection has ended.
fn send_at_once<S: Stream>(http: &mut Connection<&Wire<S>, Bytes>, wire: &Wire<S>, bell: &Bell) -> Poll<()> {
    wire.stop_reading();
    let send = poll_fn(|context| match (http.poll_closed(context), wire.end_exchange(context)) {
        (Poll::Ready(_), _) | (_, Poll::Ready(Err(_))) => Poll::Ready(()),
        _ => Poll::Pending,
    });
    let sent = pin!(unconstrained(send)).poll(&mut bell.answer());
    bell.ring();
    sent
}

/// Takes in what has come, and sends what is ready. It is ready once the connection has ended.
fn exchange<S: Stream>(
    http: &mut Connection<&Wire<S>, Bytes>,
    wire: &Wire<S>,
    context: &mut Context,
    mut begin: impl FnMut(Request<Received>, Responder),
) -> Poll<()> {
    wire.begin_exchange();
    while let Poll::Ready(accepted) = http.poll_accept(context) {
        let Some(Ok((request, sender))) = accepted else { return Poll::Ready(()) };
        wire.stop_reading();
        let is_for_head = request.method() == Method::HEAD;
        begin(request.map(Received), Responder { sender, is_for_head });
    }
    match wire.end_exchange(context) {
        Poll::Ready(Err(_)) => Poll::Ready(()),
        _ => Poll::Pending,
    }
}
