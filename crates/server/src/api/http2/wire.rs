//! The socket as `h2` sees it: it is read once and written once in each exchange.
//!
//! `h2` would write after each frame of over 256 bytes, so that a value and the trailers behind it took two system calls, and two
//! records of TLS. And it would try to read and write again for each request that it hands over.

use crate::net::Stream;
use parking_lot::Mutex;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// No more is gathered. A connection whose socket is full holds this much that nothing counts.
const MOST_GATHERED_BYTES: usize = 8 << 10;
/// The room that is kept from one exchange to the next.
const KEPT_BYTES: usize = 2 << 10;

/// Both `h2` and the connection's task have it. They are one task, so the lock is never contended.
pub(super) struct Wire<S>(Mutex<Gatherer<S>>);

struct Gatherer<S> {
    socket: S,
    gathered: Vec<u8>,
    /// The last write had to wait. Nothing more is gathered meanwhile.
    is_full: bool,
    stage: Stage,
}

#[derive(PartialEq)]
enum Stage {
    /// Nothing is held back.
    BetweenExchanges,
    Reading,
    HandingOver,
}

impl<S: Stream> Wire<S> {
    pub fn new(socket: S) -> Wire<S> {
        Wire(Mutex::new(Gatherer {
            socket,
            gathered: Vec::new(),
            is_full: false,
            stage: Stage::BetweenExchanges,
        }))
    }

    pub fn with_socket<T>(&self, look: impl FnOnce(&mut S) -> T) -> T {
        look(&mut self.0.lock().socket)
    }

    pub fn begin_exchange(&self) {
        self.0.lock().stage = Stage::Reading;
    }

    /// For when `h2` has gone on until the socket made it wait, so that the socket is sure to wake it. Otherwise another exchange must follow.
    pub fn stop_reading(&self) {
        self.0.lock().stage = Stage::HandingOver;
    }

    pub fn end_exchange(&self, context: &mut Context) -> Poll<io::Result<()>> {
        let mut wire = self.0.lock();
        wire.stage = Stage::BetweenExchanges;
        wire.poll_flush(context)
    }
}

impl<S: Stream> Gatherer<S> {
    /// `h2` writes at most two parts at once: its buffer, and the payload of a frame.
    fn poll_write(&mut self, context: &mut Context, parts: [&[u8]; 2]) -> Poll<io::Result<usize>> {
        let length = parts[0].len() + parts[1].len();
        if !self.is_full && self.gathered.len() + length <= MOST_GATHERED_BYTES {
            self.gathered.reserve(length);
            parts.iter().for_each(|part| self.gathered.extend_from_slice(part));
            return Poll::Ready(Ok(length));
        }
        loop {
            if let written @ 1.. = ready!(self.poll_send(context, parts))? {
                return Poll::Ready(Ok(written));
            }
        }
    }

    /// Writes once, what has been gathered first. Returns how much of `parts` went with that.
    fn poll_send(&mut self, context: &mut Context, parts: [&[u8]; 2]) -> Poll<io::Result<usize>> {
        let socket = Pin::new(&mut self.socket);
        let poll = match parts {
            [[], []] => socket.poll_write(context, &self.gathered),
            _ => socket.poll_write_vectored(context, &[&self.gathered, parts[0], parts[1]].map(IoSlice::new)),
        };
        self.is_full = poll.is_pending();
        let written = ready!(poll)?;
        if written == 0 {
            return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
        }
        Poll::Ready(Ok(written - self.gathered.drain(..written.min(self.gathered.len())).len()))
    }

    fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while !self.gathered.is_empty() {
            ready!(self.poll_send(context, [&[], &[]]))?;
        }
        if self.gathered.capacity() > KEPT_BYTES {
            self.gathered = Vec::new();
        }
        Pin::new(&mut self.socket).poll_flush(context)
    }
}

impl<S: Stream> AsyncRead for &Wire<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        match &mut *self.0.lock() {
            Gatherer { stage: Stage::HandingOver, .. } => Poll::Pending,
            Gatherer { socket, .. } => Pin::new(socket).poll_read(context, into),
        }
    }
}

impl<S: Stream> AsyncWrite for &Wire<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.0.lock().poll_write(context, [bytes, &[]])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let mut parts = parts.iter().map(|part| &**part).filter(|part| !part.is_empty());
        self.0.lock().poll_write(context, [(); 2].map(|()| parts.next().unwrap_or_default()))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let mut wire = self.0.lock();
        if wire.stage == Stage::BetweenExchanges { wire.poll_flush(context) } else { Poll::Ready(Ok(())) }
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let mut wire = self.0.lock();
        ready!(wire.poll_flush(context))?;
        Pin::new(&mut wire.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;
    use std::future::poll_fn;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    #[tokio::test]
    async fn what_is_written_in_an_exchange_leaves_at_its_end() {
        let (near, mut far) = tokio::io::duplex(1000);
        let (mut wire, mut bytes) = (&Wire::new(near), [0; 1000]);
        wire.begin_exchange();
        for _ in 0..3 {
            wire.write_all(&[7; 300]).await.unwrap();
            wire.flush().await.unwrap();
        }
        assert!(far.read(&mut bytes).now_or_never().is_none());
        poll_fn(|context| wire.end_exchange(context)).await.unwrap();
        assert_eq!(far.read(&mut bytes).await.unwrap(), 900);
    }

    #[tokio::test]
    async fn a_narrow_socket_gets_every_byte_in_order_and_little_waits_for_it() {
        let sent = Vec::from_iter((0..20_000u32).flat_map(u32::to_le_bytes));
        for (width, length) in [(7, 5000), (10_000, 300), (10_000, 5000), (3000, 20_000)] {
            let ((near, mut far), mut received) = (tokio::io::duplex(width), Vec::new());
            let mut wire = &Wire::new(near);
            wire.begin_exchange();
            let write = async {
                for (head, payload) in sent.chunks(length).map(|frame| frame.split_at(9)) {
                    wire.write_all_buf(&mut bytes::Buf::chain(head, payload)).await?;
                    assert!(wire.0.lock().gathered.len() <= MOST_GATHERED_BYTES);
                }
                wire.shutdown().await
            };
            tokio::try_join!(write, far.read_to_end(&mut received)).unwrap();
            assert!(received == sent);
        }
    }
}
