//! The body of a call that has a task of its own, between the connection and that task.
//!
//! Such a call may not ask for its requests for long, as when its client reads no answers. They cannot be left with `h2`. Nothing
//! counts them there, and each small frame takes hundreds of bytes. So the connection moves them here after each exchange, where
//! they lie end to end and are charged.
//!
//! The client's window opens only as the call takes them. That bounds an inbox, and makes a quick client wait.

use crate::admission::{Account, Claim, Resource};
use crate::api::services::Answer;
use crate::api::transport::{cancelled, too_many_requests};
use bytes::{Buf, Bytes};
use h2::RecvStream;
use http_body::Frame;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use tonic::Status;

/// A call takes no more at a time, since it moves the rest of what it has taken after each message.
const PIECE_BYTES: usize = 4 << 10;

/// The call's end.
pub(in crate::api) struct Inbox(Arc<Mutex<Option<Contents>>>);

/// The connection's end. It is ready once the body has ended, or the call has dropped it.
pub(in crate::api) struct Filling(Arc<Mutex<Option<Contents>>>);

struct Contents {
    /// Or else how it has ended.
    stream: Result<RecvStream, Answer<()>>,
    window: h2::FlowControl,
    bytes: VecDeque<u8>,
    claim: Claim,
    call: Waker,
    connection: Waker,
}

impl Inbox {
    pub(super) fn new(mut stream: RecvStream, account: &Arc<Account>, is_urgent: bool) -> (Inbox, Filling) {
        let contents = Arc::new(Mutex::new(Some(Contents {
            window: stream.flow_control().clone(),
            stream: Ok(stream),
            bytes: VecDeque::new(),
            claim: account.charge(Resource::RequestBytes, 0).with_reserve(is_urgent),
            call: Waker::noop().clone(),
            connection: Waker::noop().clone(),
        })));
        (Inbox(contents.clone()), Filling(contents))
    }
}

impl Contents {
    fn add(&mut self, data: &[u8]) {
        self.bytes.extend(data);
        if !self.claim.resize(self.bytes.capacity()) {
            self.remove(self.bytes.len());
            self.stream = Err(Err(too_many_requests()));
        }
    }

    fn remove(&mut self, length: usize) {
        self.bytes.advance(length);
        if self.bytes.len() <= self.bytes.capacity() / 4 {
            self.bytes.shrink_to_fit();
            let shrunk = self.claim.resize(self.bytes.capacity());
            assert!(shrunk, "a claim can always shrink");
        }
        // It fails only for a stream that has ended, which needs no window.
        _ = self.window.release_capacity(length);
    }
}

impl Future for Filling {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        let Some(contents) = &mut *self.0.lock() else { return Poll::Ready(()) };
        contents.connection.clone_from(context.waker());
        while let Ok(stream) = &mut contents.stream {
            match ready!(stream.poll_data(context)) {
                Some(Ok(data)) => contents.add(&data),
                Some(Err(_)) => contents.stream = Err(Err(cancelled())),
                None => contents.stream = Err(Ok(())),
            }
            contents.call.wake_by_ref();
        }
        Poll::Ready(())
    }
}

impl http_body::Body for Inbox {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Answer<Frame<Bytes>>>> {
        let mut contents = self.0.lock();
        let contents = contents.as_mut().expect("only dropping the inbox takes them");
        let first = contents.bytes.chunk();
        if !first.is_empty() {
            let piece = Bytes::copy_from_slice(&first[..first.len().min(PIECE_BYTES)]);
            contents.remove(piece.len());
            return Poll::Ready(Some(Ok(Frame::data(piece))));
        }
        contents.call.clone_from(context.waker());
        match &contents.stream {
            Ok(_) => Poll::Pending,
            Err(end) => Poll::Ready(end.clone().err().map(Err)),
        }
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        if let Some(mut contents) = self.0.lock().take() {
            // The other streams need that part of the connection's window, even if this one's answer goes on.
            contents.remove(contents.bytes.len());
            contents.connection.wake();
        }
    }
}
