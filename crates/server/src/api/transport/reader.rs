//! Reads the bodies of requests, within a deadline and the share of their source.

use super::client::too_many_requests;
use crate::admission::{Account, Claim, Resource};
use crate::api::services::Answer;
use bytes::Bytes;
use futures_util::stream::{BoxStream, StreamExt};
use std::any::Any;
use std::future::{poll_fn, ready};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::task::coop::cooperative;
use tokio::time::{Instant, timeout_at};
use tonic::Status;

/// How much a client may send on one HTTP/2 stream before it must wait for the node to read.
pub const STREAM_WINDOW_BYTES: usize = 1 << 20;

pub fn cancelled() -> Status {
    Status::cancelled("context canceled")
}

/// Gathers a request's body. Bytes are claimed as they arrive, not as they are announced, so a
/// client cannot take its share without filling it.
///
/// They are copied once. A slice of the connection's buffer would keep all of that buffer alive for as
/// long as the node keeps the key.
pub struct Reader<B> {
    body: B,
    pub buffer: Vec<u8>,
    claim: Claim,
    timeout: Duration,
    /// For the message that is being read.
    deadline: Option<Instant>,
}

impl<B: http_body::Body<Data = Bytes> + Unpin + 'static> Reader<B> {
    /// Each message must arrive within `timeout`.
    pub(super) fn new(body: B, account: &Arc<Account>, timeout: Duration) -> Reader<B> {
        Reader {
            body,
            buffer: Vec::new(),
            claim: account.charge(Resource::RequestBytes, 0),
            timeout,
            deadline: None,
        }
    }

    pub(super) fn with_reserve(self, is_urgent: bool) -> Reader<B> {
        Reader { claim: self.claim.with_reserve(is_urgent), ..self }
    }

    /// Adds to the buffer, and returns false at the end of the body.
    pub async fn fill(&mut self) -> Answer<bool> {
        if self.body.is_end_stream() {
            return Ok(false);
        }
        // As a rule a body comes with its head, and needs no timer.
        match poll_fn(|context| Poll::Ready(self.poll_frame(context))).await {
            Poll::Ready(more) => more,
            Poll::Pending => Box::pin(self.fill_in_time()).await,
        }
    }

    async fn fill_in_time(&mut self) -> Answer<bool> {
        let timeout = self.timeout;
        let deadline = *self.deadline.get_or_insert_with(|| Instant::now() + timeout);
        let late =
            |_| Status::deadline_exceeded(format!("caulk: the request did not arrive within {timeout:?}"));
        timeout_at(deadline, self.read_frame()).await.map_err(late)?
    }

    /// The same for a stream, which may be quiet between two messages for as long as it likes.
    pub async fn fill_stream(&mut self) -> Answer<bool> {
        if self.buffer.is_empty() { self.read_frame().await } else { self.fill().await }
    }

    async fn read_frame(&mut self) -> Answer<bool> {
        poll_fn(|context| self.poll_frame(context)).await
    }

    fn poll_frame(&mut self, context: &mut Context) -> Poll<Answer<bool>> {
        Pin::new(&mut self.body).poll_frame(context).map(|frame| {
            let Some(frame) = frame else { return Ok(false) };
            // The node may have refused the body. Any other error means that the client has gone.
            let frame =
                frame.map_err(|error| <dyn Any>::downcast_ref(&error).cloned().unwrap_or_else(cancelled))?;
            self.buffer.extend_from_slice(frame.data_ref().map_or(&[], |data| data));
            self.claim.resize(self.buffer.len()).then_some(true).ok_or_else(too_many_requests)
        })
    }

    /// Once `fill` has returned false: the whole body, and the claim on it.
    pub(super) fn finish(self) -> (Bytes, Claim) {
        (self.buffer.into(), self.claim)
    }

    /// The first `length` bytes of the buffer, which are one message of a stream.
    pub fn take(&mut self, length: usize) -> Bytes {
        let taken = Bytes::copy_from_slice(&self.buffer[..length]);
        self.buffer.drain(..length);
        // Or one byte of a next message would keep the room of a large one, with no charge for it.
        self.buffer.shrink_to(2 * self.buffer.len());
        let shrunk = self.claim.resize(self.buffer.len());
        assert!(shrunk, "a claim can always shrink");
        self.deadline = None;
        taken
    }
}

/// Lets other tasks run after some dozens of `requests`. A window holds a hundred thousand, and none makes its call wait.
pub(super) fn in_turns(requests: BoxStream<'static, Answer<Bytes>>) -> BoxStream<'static, Answer<Bytes>> {
    requests.then(|request| cooperative(ready(request))).boxed()
}
