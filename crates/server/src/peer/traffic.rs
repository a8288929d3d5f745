//! Messages over a connection that has passed its handshake, whichever end dialled it.

use super::state::{Outbound, Peer};
use super::{Event, Links, frame};
use crate::net::Stream;
use caulk_node::Outgoing;
use std::cell::Cell;
use std::io;
use std::pin::pin;
use std::time::{Duration, Instant};
use tokio::io::{BufReader, ReadHalf, WriteHalf};
use tokio::sync::oneshot;

const BUFFER_BYTES: usize = 32 << 10;
/// After this much, a reader lets the node catch up.
const TURN_BYTES: usize = 1 << 20;
/// To copy, hash and write this much takes longer than to wake another thread for it.
const OFFLOAD_BYTES: usize = 128 << 10;
/// Well within the silence after which a leader is suspected.
const HERALD_EVERY: Duration = Duration::from_millis(25);

pub(super) type Reader = ReadHalf<Box<dyn Stream>>;
pub(super) type Writer = WriteHalf<Box<dyn Stream>>;

/// One connection with one of a peer's processes.
pub(super) struct Traffic<'a> {
    links: &'a Links,
    peer: &'a Peer,
    process: u64,
    /// Another thread is writing.
    is_offloaded: Cell<bool>,
}

impl<'a> Traffic<'a> {
    pub fn new(links: &'a Links, peer: &'a Peer, process: u64) -> Traffic<'a> {
        Traffic { links, peer, process, is_offloaded: Cell::new(false) }
    }

    /// Passes what arrives on to the node, as long as it is from the incumbent.
    pub async fn relay(&self, reader: Reader) -> io::Error {
        let (mut reader, mut bytes) = (BufReader::with_capacity(BUFFER_BYTES, reader), 0);
        loop {
            let message =
                match frame::read_in_parts(&mut reader, frame::MAX_MESSAGE_BYTES, self.herald()).await {
                    Ok(message) => message,
                    Err(error) => return self.read_failure(error),
                };
            bytes += message.len();
            self.peer.metrics.received_bytes.add(message.len() as u64);
            if self.peer.heeds(self.process).await {
                self.links.events.post(Event::Message(self.peer.member, message));
            }
            if bytes >= TURN_BYTES {
                bytes = 0;
                tokio::task::yield_now().await;
            }
        }
    }

    /// Tells the node now and then that a message is arriving. It does so at once if that is long, for it may crowd the link.
    fn herald(&self) -> impl FnMut(usize) {
        let mut due = None;
        move |length| {
            let now = Instant::now();
            if *due.get_or_insert(if length < TURN_BYTES / 2 { now + HERALD_EVERY } else { now }) <= now {
                due = Some(now + HERALD_EVERY);
                self.links.events.post(Event::PartialMessage(self.peer.member));
            }
        }
    }

    /// The kernel reports a timeout only once. If the other thread got that, this one sees a plain end.
    pub fn read_failure(&self, error: io::Error) -> io::Error {
        let is_in_doubt = self.is_offloaded.get() && error.kind() == io::ErrorKind::UnexpectedEof;
        if is_in_doubt { io::Error::other(error) } else { error }
    }

    /// Sends what is queued in a lane. It stops only between two messages, so the writer can be used again.
    pub async fn send_until(
        &self,
        lane: &Outbound,
        mut writer: Writer,
        stop: impl Future<Output = ()>,
    ) -> io::Result<Writer> {
        let (mut stop, metrics) = (pin!(stop), &self.peer.metrics);
        loop {
            tokio::select! {
                biased;
                () = &mut stop => return Ok(writer),
                () = lane.has_messages() => {}
            }
            let messages = lane.queue.borrow_mut().take_turn();
            let (count, size) = (messages.len() as u64, messages.iter().map(Outgoing::size).sum::<usize>());
            self.is_offloaded.set(size >= OFFLOAD_BYTES);
            let sent = match self.is_offloaded.get() {
                true => send_offloaded(writer, messages).await,
                false => send(writer, messages).await,
            };
            self.is_offloaded.set(false);
            let bytes;
            (writer, bytes) = sent.inspect_err(|_| metrics.sent_failures.add(count))?;
            metrics.sent_bytes.add(bytes);
        }
    }
}

/// Gives the writer back, with the number of bytes sent.
async fn send(mut writer: Writer, messages: Vec<Outgoing>) -> io::Result<(Writer, u64)> {
    let messages: Vec<_> = messages.into_iter().map(Outgoing::into_bytes).collect();
    frame::write(&mut writer, &messages).await?;
    Ok((writer, messages.iter().map(|message| message.len() as u64).sum()))
}

/// The same on another thread, which gives up if this is dropped. A busy leader sends each batch four times.
async fn send_offloaded(writer: Writer, messages: Vec<Outgoing>) -> io::Result<(Writer, u64)> {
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
