//! Connections that this node dials and sends on.

use super::handshake::Lane;
use super::queue::Queue;
use super::{Links, PATIENCE, frame};
use crate::net::{self, Stream};
use caulk_node::{Member, Outgoing};
use std::cell::{Cell, RefCell};
use std::io;
use std::rc::Rc;
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, WriteHalf};
use tokio::sync::{Notify, oneshot};

/// To copy, hash and write this much takes longer than to wake another thread for it.
const ASIDE_BYTES: usize = 128 << 10;
const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// It can be this long because a peer that returns calls first, and is called back at once.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

type Writer = WriteHalf<Box<dyn Stream>>;

/// One lane to one peer.
#[derive(Default)]
pub(super) struct Outbound {
    queue: RefCell<Queue<Outgoing>>,
    queued: Notify,
    /// The process at the other end, while there is a connection.
    process: Cell<Option<u64>>,
    /// Ends a pause, or an attempt to connect that may have gone into a partition.
    hurry: Notify,
    hang_up: Notify,
}

impl Outbound {
    /// Messages wait for the next attempt to connect, so that the answer to a peer's first words is not lost.
    pub fn push(&self, message: Outgoing) -> bool {
        let (size, is_forward_batch) = (message.size(), message.is_forward_batch());
        self.queued.notify_one();
        self.queue.borrow_mut().push(message, size, is_forward_batch)
    }

    pub fn is_connected(&self) -> bool {
        self.process.get().is_some()
    }

    pub fn redial(&self) {
        self.hang_up.notify_waiters();
        self.hurry.notify_one();
    }

    /// A machine that lost power closed nothing. That its successor calls is the first sign of it.
    pub fn heard_from(&self, process: u64) {
        match self.process.get() {
            None => self.hurry.notify_one(),
            Some(known) if known != process => self.redial(),
            Some(_) => {}
        }
    }

    async fn has_messages(&self) {
        while self.queue.borrow().is_empty() {
            self.queued.notified().await;
        }
    }
}

/// Keeps a lane connected, for ever. The bulk lane is dialled only when there is something to send.
pub(super) async fn maintain(links: Rc<Links>, to: Member, lane: Lane) {
    let outbound = links.peer(to).lane(lane);
    let mut pause = FIRST_PAUSE;
    loop {
        if lane == Lane::Bulk {
            outbound.has_messages().await;
        }
        let began = Instant::now();
        tokio::select! {
            biased;
            () = outbound.hang_up.notified() => {}
            error = converse(&links, to, lane) => complain(&links, to, error),
        }
        if outbound.process.take().is_none() {
            links.metrics(to).sent_failures.add(outbound.queue.take().len() as u64);
        } else if began.elapsed() > LONGEST_PAUSE {
            pause = FIRST_PAUSE;
        }
        links.review(to);
        let _ = tokio::time::timeout(pause, outbound.hurry.notified()).await;
        pause = (2 * pause).min(LONGEST_PAUSE);
    }
}

/// One connection, from dialling to the error that ends it.
async fn converse(links: &Links, to: Member, lane: Lane) -> io::Error {
    let stream = match dial(links, to, lane).await {
        Ok(stream) => stream,
        Err(error) => return error,
    };
    let outbound = links.peer(to).lane(lane);
    let (mut reader, mut writer) = tokio::io::split(stream);
    let sending = async {
        loop {
            outbound.has_messages().await;
            let messages = outbound.queue.borrow_mut().take_turn();
            let (count, size) = (messages.len() as u64, messages.iter().map(Outgoing::size).sum::<usize>());
            let sent = if size < ASIDE_BYTES {
                send(writer, messages).await
            } else {
                send_aside(writer, messages).await
            };
            let bytes;
            (writer, bytes) = match sent {
                Ok(sent) => sent,
                Err(error) => {
                    links.metrics(to).sent_failures.add(count);
                    return error;
                }
            };
            links.metrics(to).sent_bytes.add(bytes);
        }
    };
    tokio::select! {
        biased;
        // Nothing is ever sent this way. The read is there to notice, at once, that the peer has died.
        _ = reader.read_u8() => io::ErrorKind::ConnectionReset.into(),
        error = sending => error,
    }
}

/// Gives the writer back, with the number of bytes sent.
async fn send(mut writer: Writer, messages: Vec<Outgoing>) -> io::Result<(Writer, u64)> {
    let messages: Vec<_> = messages.into_iter().map(Outgoing::into_bytes).collect();
    frame::write(&mut writer, &messages).await?;
    Ok((writer, messages.iter().map(|message| message.len() as u64).sum()))
}

/// The same on another thread, which gives up if this is dropped. A busy leader sends each batch four times.
async fn send_aside(writer: Writer, messages: Vec<Outgoing>) -> io::Result<(Writer, u64)> {
    let (mut done, sent) = oneshot::channel();
    tokio::task::spawn_blocking(move || {
        tokio::runtime::Handle::current().block_on(async {
            tokio::select! {
                result = send(writer, messages) => drop(done.send(result)),
                () = done.closed() => {}
            }
        })
    });
    sent.await.map_err(io::Error::other)?
}

async fn dial(links: &Links, to: Member, lane: Lane) -> io::Result<Box<dyn Stream>> {
    let outbound = links.peer(to).lane(lane);
    let url = links.peer(to).address.borrow().clone();
    let stream = loop {
        tokio::select! {
            biased;
            stream = net::within(PATIENCE, net::connect(links.handshaker.roster.route(&url))) => break stream?,
            () = outbound.hurry.notified() => {}
        }
    };
    net::tune(&stream, PATIENCE)?;
    let (stream, welcome) = net::within(PATIENCE, links.handshaker.call(stream, &url, to, lane)).await?;
    links.handle.0.members.lock()[to.position()].client_urls = welcome.client_urls;
    links.peer(to).calls_at.replace(welcome.calls_at);
    outbound.process.set(Some(welcome.process));
    links.review(to);
    Ok(stream)
}

/// That a peer is down is ordinary, and said once. That it is not who it should be needs a person.
fn complain(links: &Links, to: Member, error: io::Error) {
    if matches!(error.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::InvalidData) {
        let (name, url) = (links.handshaker.roster.name(to), links.peer(to).address.borrow());
        links.handshaker.complaints.warn("dial", format_args!("cannot link to {name} at {url}: {error}"));
    }
}
