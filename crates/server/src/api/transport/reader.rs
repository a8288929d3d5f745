//! Reads the bodies of requests, within a deadline and the share of their source.

use super::client::{Client, too_many_requests};
use super::uploads::Uploads;
use crate::admission::{Claim, Resource};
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
    uploads: Arc<Uploads>,
    /// When the message that is being read was first waited for.
    began: Option<Instant>,
}

impl<B: http_body::Body<Data = Bytes> + Unpin + 'static> Reader<B> {
    /// Each message must arrive within `timeout` of the last progress on its connection.
    pub(super) fn new(body: B, client: &Client, timeout: Duration) -> Reader<B> {
        Reader {
            body,
            buffer: Vec::new(),
            claim: client.account.charge(Resource::RequestBytes, 0),
            timeout,
            uploads: client.uploads.clone(),
            began: None,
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
        let began = *self.began.get_or_insert_with(Instant::now);
        loop {
            let deadline = self.uploads.deadline(began, self.timeout);
            if let Ok(more) = timeout_at(deadline, self.read_frame()).await {
                return more;
            } else if self.uploads.deadline(began, self.timeout) == deadline {
                let words = format!("caulk: the request did not arrive within {:.0?}", deadline - began);
                return Err(Status::deadline_exceeded(words));
            }
        }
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
            let data = frame.data_ref().map_or(&[][..], |data| data);
            self.uploads.note(data.len());
            self.buffer.extend_from_slice(data);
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
        self.began = None;
        taken
    }
}

/// Lets other tasks run after some dozens of `requests`. A window holds a hundred thousand, and none makes its call wait.
pub(super) fn in_turns(requests: BoxStream<'static, Answer<Bytes>>) -> BoxStream<'static, Answer<Bytes>> {
    requests.then(|request| cooperative(ready(request))).boxed()
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::stream;

    /// On one connection, a body gets so many `bytes` in each of so many `seconds` and never ends, and another gets nothing.
    /// Returns after how many seconds each is given up.
    async fn given_up_after(bytes: usize, seconds: usize) -> [u64; 2] {
        let [account, _] = crate::admission::two_sources();
        let (client, began) = (Client::new(([10, 0, 0, 1], 1).into(), None, account), Instant::now());
        let read = async |seconds| {
            let frames = stream::iter(0..seconds).then(move |_| async move {
                tokio::time::sleep(Duration::from_secs(1)).await;
                Ok::<_, Status>(http_body::Frame::data(Bytes::from(vec![0; bytes])))
            });
            let body = http_body_util::StreamBody::new(frames.chain(stream::pending()).boxed());
            let mut reader = Reader::new(body, &client, Duration::from_secs(20));
            while reader.fill().await.is_ok() {}
            began.elapsed().as_secs()
        };
        tokio::join!(read(seconds), read(0)).into()
    }

    /// H1144.
    #[tokio::test(start_paused = true)]
    async fn bodies_have_time_while_their_connection_makes_progress_but_not_for_ever() {
        assert_eq!(given_up_after(64 << 10, 100).await, [120; 2]);
        assert_eq!(given_up_after(1000, 100).await, [20; 2]);
        assert_eq!(given_up_after(8 << 10, 1000).await, [600; 2]);
    }
}
