//! Where each request's reply is awaited.
//!
//! It is one table, and not a channel for each request. So a request allocates nothing, and all the waits can be ended at once
//! when the node hangs, though none of them listens for that.

use caulk_node::{Error, Reply, RequestId};
use parking_lot::Mutex;
use slab::Slab;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

#[derive(Default)]
pub(super) struct Replies(Mutex<Table>);

#[derive(Default)]
struct Table {
    places: Slab<Place>,
    requests: u64,
}

struct Place {
    id: RequestId,
    reply: Option<Result<Reply, Error>>,
    waiter: Option<Waker>,
}

/// If it is dropped, the request has timed out.
pub(crate) struct ReplySender {
    /// `None` once it has been used.
    replies: Option<Arc<Replies>>,
    /// The place may have gone to a later request, which has another id.
    place: usize,
    id: RequestId,
}

/// It owns the place.
pub(super) struct ReplyReceiver<'a> {
    replies: &'a Replies,
    place: usize,
    pub id: RequestId,
}

/// Nobody waits for the reply any more.
#[derive(Debug)]
pub(crate) struct Unwanted;

impl Replies {
    pub fn open(self: &Arc<Self>) -> (ReplySender, ReplyReceiver<'_>) {
        let mut table = self.0.lock();
        table.requests += 1;
        let id = RequestId(table.requests);
        let place = table.places.insert(Place { id, reply: None, waiter: None });
        (ReplySender { replies: Some(self.clone()), place, id }, ReplyReceiver { replies: self, place, id })
    }

    /// Returns the requests that still waited.
    pub fn time_out_all(&self) -> Vec<RequestId> {
        let mut table = self.0.lock();
        let waiting = table.places.iter_mut().map(|(_, place)| place).filter(|place| place.reply.is_none());
        let (ids, waiters): (_, Vec<_>) = waiting.map(|it| (it.id, it.fill(Err(Error::TimedOut)))).unzip();
        drop(table);
        waiters.into_iter().flatten().for_each(Waker::wake);
        ids
    }
}

impl Place {
    fn fill(&mut self, reply: Result<Reply, Error>) -> Option<Waker> {
        self.reply = Some(reply);
        self.waiter.take()
    }
}

impl ReplySender {
    pub fn send(mut self, reply: Result<Reply, Error>) -> Result<(), Unwanted> {
        self.fill(reply)
    }

    fn fill(&mut self, reply: Result<Reply, Error>) -> Result<(), Unwanted> {
        let replies = self.replies.take().ok_or(Unwanted)?;
        let mut table = replies.0.lock();
        let place = table.places.get_mut(self.place).filter(|it| it.id == self.id && it.reply.is_none());
        let waiter = place.ok_or(Unwanted)?.fill(reply);
        drop(table);
        waiter.into_iter().for_each(Waker::wake);
        Ok(())
    }
}

impl Drop for ReplySender {
    fn drop(&mut self) {
        if self.replies.is_some() {
            _ = self.fill(Err(Error::TimedOut));
        }
    }
}

impl ReplyReceiver<'_> {
    pub fn poll(&self, context: &mut Context) -> Poll<Result<Reply, Error>> {
        let place = &mut self.replies.0.lock().places[self.place];
        let reply = place.reply.take();
        place.waiter = reply.is_none().then(|| context.waker().clone());
        reply.map_or(Poll::Pending, Poll::Ready)
    }
}

impl Drop for ReplyReceiver<'_> {
    fn drop(&mut self) {
        // A reply may be large, and is freed after the lock.
        let _place = self.replies.0.lock().places.remove(self.place);
    }
}

#[test]
fn a_late_reply_does_not_reach_the_next_request_in_its_place() {
    let (replies, context) = (Arc::<Replies>::default(), &mut Context::from_waker(Waker::noop()));
    let (late, _) = replies.open();
    let (sender, receiver) = replies.open();
    assert_eq!(late.place, sender.place);
    assert!(late.send(Ok(Reply::LeaderMoved)).is_err() && receiver.poll(context).is_pending());
    drop(sender);
    assert!(matches!(receiver.poll(context), Poll::Ready(Err(Error::TimedOut))));
}
