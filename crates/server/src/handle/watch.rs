//! A client's stream of watches, between its task and the node: requests go in, and responses come out no faster than
//! the client takes them.

use super::{Handle, Input};
use caulk_node::kv::{WatchRequest, WatchResponse};
use caulk_node::{Error, StreamId};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use tokio::sync::mpsc;

/// Less than this of a stream's window is given back without waking the node.
const QUIET_WEIGHT: u64 = 32 << 10;

impl Handle {
    /// A stream of watches. It lasts until the receiver is dropped, or has yielded an error.
    pub fn watch(&self) -> (WatchSender, WatchReceiver) {
        let stream = StreamId(self.0.streams.fetch_add(1, Relaxed));
        // The node bounds this queue: it sends no more than a window beyond what was reported as sent.
        let (watcher, responses) = mpsc::unbounded_channel();
        self.0.inbox.post_quietly(Input::WatchOpened(stream, watcher));
        let receiver = WatchReceiver { handle: self.clone(), stream, responses, yielded: 0, quiet: 0 };
        (WatchSender { handle: self.clone(), stream }, receiver)
    }
}

#[derive(Clone)]
pub struct WatchSender {
    handle: Handle,
    stream: StreamId,
}

impl WatchSender {
    /// Waits only while the node's inbox is full. After the stream has ended, this does nothing.
    pub async fn send(&self, request: WatchRequest) {
        let (WatchSender { handle, stream }, room) = (self.clone(), self.handle.0.watch_room.clone());
        let post = move |permit| handle.0.inbox.post(Input::Watch(stream, request, permit));
        match room.clone().try_acquire_owned() {
            Ok(permit) => post(permit),
            // In a task of its own. A stream is polled only while its client reads, and would keep a permit meanwhile.
            Err(_) => drop(tokio::spawn(async move { room.acquire_owned().await.map(post) }).await),
        }
    }
}

/// A response counts as sent once the next is asked for, so a slow client slows only its own stream.
pub struct WatchReceiver {
    handle: Handle,
    stream: StreamId,
    responses: mpsc::UnboundedReceiver<(Result<WatchResponse, Error>, u64)>,
    /// The weight of the last response, not yet reported.
    yielded: u64,
    /// Reported since the node was last woken for it.
    quiet: u64,
}

impl WatchReceiver {
    /// Safe to cancel.
    pub async fn recv(&mut self) -> Option<Result<WatchResponse, Error>> {
        std::future::poll_fn(|context| self.poll_recv(context)).await
    }

    pub fn poll_recv(&mut self, context: &mut Context) -> Poll<Option<Result<WatchResponse, Error>>> {
        self.report();
        Poll::Ready(ready!(self.responses.poll_recv(context)).map(|(response, weight)| {
            self.yielded = weight;
            response
        }))
    }

    fn report(&mut self) {
        let weight = std::mem::take(&mut self.yielded);
        self.quiet += weight;
        if self.quiet >= QUIET_WEIGHT {
            self.quiet = 0;
            self.handle.0.inbox.post(Input::WatchSent(self.stream, weight));
        } else if weight > 0 {
            self.handle.0.inbox.post_quietly(Input::WatchSent(self.stream, weight));
        }
    }
}

impl futures_core::Stream for WatchReceiver {
    type Item = Result<WatchResponse, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        self.poll_recv(context)
    }
}

impl Drop for WatchReceiver {
    fn drop(&mut self) {
        self.handle.0.inbox.post(Input::WatchClosed(self.stream));
    }
}
