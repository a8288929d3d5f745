//! A client's stream of watches, between its task and the node: requests go in, and responses come out no faster than
//! the client takes them.

use super::unread::{Unread, Weighed};
use super::waking::{Audience, Waking};
use super::{Handle, Input};
use crate::admission::Account;
use caulk_node::kv::{WatchRequest, WatchResponse};
use caulk_node::{Error, StreamId};
use parking_lot::Mutex;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};
use tokio::sync::futures::OwnedNotified;

/// Less than this of a stream's window is given back without waking the node.
const QUIET_WEIGHT: u64 = 32 << 10;

/// What the two ends of a stream share. The node bounds it: it sends no more than a window beyond what was reported as sent.
#[derive(Default)]
struct Channel {
    unread: Unread,
    account: Option<Arc<Account>>,
    /// The stream's task, while it waits and is not in line to be woken.
    waiting: Option<Waker>,
    has_ended: bool,
}

/// The node's end of a stream, which ends with the last clone.
#[derive(Clone)]
pub(crate) struct Watcher(Arc<NodesEnd>);

struct NodesEnd {
    channel: Arc<Mutex<Channel>>,
    audience: Audience,
}

impl Watcher {
    pub fn account(&self) -> Option<Arc<Account>> {
        self.0.channel.lock().account.clone()
    }

    pub(super) fn queue(&self, response: Weighed, waking: &mut Waking) {
        let mut channel = self.0.channel.lock();
        channel.unread.push(response);
        if let Some(task) = channel.waiting.take() {
            waking.push(self.0.audience, task);
        }
    }

    #[cfg(test)]
    pub fn send(&self, response: Weighed) {
        let mut waking = Waking::default();
        self.queue(response, &mut waking);
        waking.round();
    }
}

impl Drop for NodesEnd {
    fn drop(&mut self) {
        let mut channel = self.channel.lock();
        channel.has_ended = true;
        channel.waiting.take().into_iter().for_each(Waker::wake);
    }
}

impl Handle {
    /// A stream of watches. It lasts until the receiver is dropped, or has yielded an error.
    pub fn watch(&self, audience: Audience) -> (WatchSender, WatchReceiver) {
        self.watch_for(audience, None)
    }

    /// The same, and `account` is told if its streams wait for room.
    pub(crate) fn watch_for(
        &self,
        audience: Audience,
        account: Option<Arc<Account>>,
    ) -> (WatchSender, WatchReceiver) {
        let stream = StreamId(self.0.streams.fetch_add(1, Relaxed));
        let channel = Arc::new(Mutex::new(Channel { account, ..Channel::default() }));
        let hung = Some(Box::pin(self.0.hung.clone().notified_owned()));
        // Nothing empties a hung node's inbox, and its clients may try again for ever.
        let is_opened = !self.0.published.lock().is_hung;
        let watcher = Watcher(Arc::new(NodesEnd { channel: channel.clone(), audience }));
        match is_opened {
            true => self.0.inbox.post_quietly(Input::WatchOpened(stream, watcher)),
            false => channel.lock().unread.push((Err(Error::TimedOut), 0)),
        }
        let receiver = WatchReceiver {
            handle: self.clone(),
            stream,
            is_opened,
            channel,
            hung,
            yielded: 0,
            quiet: 0,
            _open: self.0.open_watches.subscribe(),
        };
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
    channel: Arc<Mutex<Channel>>,
    /// `None` once it has ended the stream.
    hung: Option<Pin<Box<OwnedNotified>>>,
    /// The weight of the last responses, not yet reported.
    yielded: u64,
    /// Reported since the node was last woken for it.
    quiet: u64,
    _open: tokio::sync::watch::Receiver<()>,
}

impl WatchReceiver {
    /// Safe to cancel.
    pub async fn recv(&mut self) -> Option<Result<WatchResponse, Error>> {
        std::future::poll_fn(|context| self.poll_recv(context)).await
    }

    pub fn poll_recv(&mut self, context: &mut Context) -> Poll<Option<Result<WatchResponse, Error>>> {
        if self.hung.is_none() {
            return Poll::Ready(None);
        }
        let mut channel = self.channel.lock();
        let (next, has_ended) = (channel.unread.pop(), channel.has_ended);
        channel.waiting = next.is_none().then(|| context.waker().clone());
        drop(channel);
        if next.is_none() || self.yielded >= QUIET_WEIGHT {
            self.report();
        }
        if let Some((response, weight)) = next {
            self.yielded += weight;
            Poll::Ready(Some(response))
        } else if self.hung.take_if(|hung| hung.as_mut().poll(context).is_ready()).is_some() {
            Poll::Ready(Some(Err(Error::TimedOut)))
        } else if has_ended {
            Poll::Ready(None)
        } else {
            Poll::Pending
        }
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
    let ((sender, mut receiver), credential) =
        (handle.watch(Audience::default()), caulk_node::kv::Credential::Node);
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
    assert!(matches!(
        handle.watch(Audience::default()).1.recv().now_or_never(),
        Some(Some(Err(Error::TimedOut)))
    ));
    assert!(handle.0.inbox.arrival().now_or_never().is_none());
    step(Instant::now());
    assert!(handle.watch(Audience::default()).1.recv().now_or_never().is_none());
}
