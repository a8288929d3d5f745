//! A client's stream of watches, between its task and the node: requests go in, and responses come out no faster than
//! the client takes them.

use super::{Handle, Input};
use caulk_node::kv::{WatchRequest, WatchResponse};
use caulk_node::{Error, StreamId};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use tokio::sync::mpsc::error::SendError;
use tokio::sync::{futures::OwnedNotified, mpsc};

/// Less than this of a stream's window is given back without waking the node.
const QUIET_WEIGHT: u64 = 32 << 10;

/// A response, and its weight.
type Weighed = (Result<WatchResponse, Error>, u64);

/// The node's end of a stream. Responses are boxed, since a channel that is empty still has room for 32.
#[derive(Clone)]
pub(crate) struct Watcher(mpsc::UnboundedSender<Box<Weighed>>);

impl Watcher {
    /// It fails once the stream has ended.
    pub fn send(&self, response: Weighed) -> Result<(), SendError<Box<Weighed>>> {
        self.0.send(Box::new(response))
    }
}

impl Handle {
    /// A stream of watches. It lasts until the receiver is dropped, or has yielded an error.
    pub fn watch(&self) -> (WatchSender, WatchReceiver) {
        let stream = StreamId(self.0.streams.fetch_add(1, Relaxed));
        // The node bounds this queue: it sends no more than a window beyond what was reported as sent.
        let (watcher, responses) = mpsc::unbounded_channel();
        let watcher = Watcher(watcher);
        let hung = Some(Box::pin(self.0.hung.clone().notified_owned()));
        // Nothing empties a hung node's inbox, and its clients may try again for ever.
        let is_opened = !self.0.published.lock().is_hung;
        match is_opened {
            true => self.0.inbox.post_quietly(Input::WatchOpened(stream, watcher)),
            false => drop(watcher.send((Err(Error::TimedOut), 0))),
        }
        let receiver =
            WatchReceiver { handle: self.clone(), stream, is_opened, responses, hung, yielded: 0, quiet: 0 };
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
            Err(_) => {
                let hung = self.handle.0.hung.clone().notified_owned();
                let post_in_turn = async move {
                    tokio::select! {
                        Ok(permit) = room.acquire_owned() => post(permit),
                        // That ends the stream too.
                        () = hung => {}
                    }
                };
                drop(tokio::spawn(post_in_turn).await)
            }
        }
    }
}

/// A response counts as sent once the next is asked for, so a slow client slows only its own stream.
pub struct WatchReceiver {
    handle: Handle,
    stream: StreamId,
    is_opened: bool,
    responses: mpsc::UnboundedReceiver<Box<Weighed>>,
    /// `None` once it has ended the stream.
    hung: Option<Pin<Box<OwnedNotified>>>,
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
        let Some(hung) = &mut self.hung else { return Poll::Ready(None) };
        if hung.as_mut().poll(context).is_ready() {
            self.hung = None;
            return Poll::Ready(Some(Err(Error::TimedOut)));
        }
        Poll::Ready(ready!(self.responses.poll_recv(context)).map(|weighed| {
            let (response, weight) = *weighed;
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
        if self.is_opened {
            self.handle.0.inbox.post(Input::WatchClosed(self.stream));
        }
    }
}

#[tokio::test]
async fn calls_and_streams_end_while_the_node_hangs_and_not_once_it_steps_again() {
    use futures_util::FutureExt;
    use std::time::{Duration, Instant};
    let handle = Handle::new(&crate::settings::tests::parse("").roster().unwrap());
    let step = |at| handle.publish_step(Default::default(), at);
    step(Instant::now() + Duration::from_secs(3600));
    let ((sender, mut receiver), credential) = (handle.watch(), caulk_node::kv::Credential::Node);
    let mut call = Box::pin(handle.request(credential, caulk_node::Request::Snapshot));
    let mut flood = Box::pin(async {
        for _ in 0..=super::MAX_WATCH_REQUESTS {
            sender.send(WatchRequest::Progress).await;
        }
    });
    assert!((&mut call).now_or_never().is_none() && (&mut flood).now_or_never().is_none());

    step(Instant::now() - super::STUCK_AFTER);
    tokio::spawn(handle.clone().end_waits_while_hung(super::STUCK_AFTER));
    let all = async { tokio::join!(call, receiver.recv(), flood) };
    let ends = tokio::time::timeout(Duration::from_secs(30), all).await.unwrap();
    assert!(matches!(ends, (Err(Error::TimedOut), Some(Err(Error::TimedOut)), ())));

    handle.0.inbox.collect(&mut Vec::new());
    assert!(matches!(handle.watch().1.recv().now_or_never(), Some(Some(Err(Error::TimedOut)))));
    assert!(handle.0.inbox.arrival().now_or_never().is_none());
    step(Instant::now());
    assert!(handle.watch().1.recv().now_or_never().is_none());
}
