//! Reads the bodies of requests, within a deadline and the share of their source.

use super::client::{MESSAGE_OVERHEAD_BYTES, too_many_requests};
use crate::admission::{Account, Claim, Resource};
use crate::api::services::Answer;
use bytes::Bytes;
use futures_util::stream::{self, BoxStream, StreamExt};
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, timeout_at};
use tonic::Status;

/// How much a client may send on one HTTP/2 stream before it must wait for the node to read.
pub const STREAM_WINDOW_BYTES: usize = 1 << 20;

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

impl<B: http_body::Body<Data = Bytes> + Unpin> Reader<B> {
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
            let frame = frame.map_err(|_| Status::cancelled("context canceled"))?;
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

/// Goes on reading a stream's `requests` while its call does not ask for them, as when its client reads no answers.
///
/// Otherwise they would wait in HTTP/2's own buffers, a window for each stream, where nothing counts them. This stops
/// reading too, but only once it holds a window's worth. It charges double, and so pays for the window behind it.
pub(super) fn read_ahead(
    account: Arc<Account>,
    mut requests: BoxStream<'static, Answer<Bytes>>,
) -> BoxStream<'static, Answer<Bytes>> {
    // What it carries is boxed, since a channel that is empty still has room for 32.
    let (queue, mut queued) = mpsc::unbounded_channel();
    account.slicer.clone().spawn(async move {
        let window = Arc::new(Semaphore::new(STREAM_WINDOW_BYTES));
        let read = async {
            while let Some(request) = requests.next().await.transpose()? {
                let bytes = request.len() + MESSAGE_OVERHEAD_BYTES;
                let claim = account.claim(Resource::RequestBytes, 2 * bytes).ok_or_else(too_many_requests)?;
                let room = window.clone().acquire_many_owned(bytes.min(STREAM_WINDOW_BYTES) as u32).await;
                // What nobody takes gives its room back at once, so the window would no longer end this run.
                if queue.send(Box::new(Ok((request, claim, room)))).is_err() {
                    break;
                }
            }
            Ok(())
        };
        tokio::select! {
            () = queue.closed() => {}
            // Tokio would stop it after some dozens of messages, and the connection would get ahead of the charge.
            result = tokio::task::unconstrained(read) => drop(result.map_err(|error| queue.send(Box::new(Err(error))))),
        }
    });
    stream::poll_fn(move |context| queued.poll_recv(context))
        .map(|next| (*next).map(|(request, ..)| request))
        .boxed()
}

#[tokio::test]
async fn no_more_is_read_ahead_once_the_call_has_ended() {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    let ([account, _], read) = (crate::admission::two_sources(), Arc::<AtomicUsize>::default());
    let window = STREAM_WINDOW_BYTES / MESSAGE_OVERHEAD_BYTES;
    // Several times, because `select!` begins with either branch.
    for _ in 0..20 {
        let counter = read.clone();
        let count = move |_| Ok(Bytes::new()).inspect(|_| _ = counter.fetch_add(1, Relaxed));
        let mut call = read_ahead(account.clone(), stream::iter(0..200_000).map(count).boxed());
        call.next().await;
        drop(call);
        while Arc::strong_count(&read) > 1 {
            tokio::task::yield_now().await;
        }
        assert!(read.swap(0, Relaxed) < 2 * window);
    }
}
