//! What this node knows of its connections with one peer.

use super::handshake::Refusal;
use super::queue::Queue;
use crate::metrics::PeerMetrics;
use crate::settings::Url;
use caulk_node::{Link, Member, Outgoing};
use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Notify;

pub(super) struct Peer {
    pub member: Member,
    pub url: Url,
    pub prompt: Outbound,
    pub bulk: Outbound,
    /// Open connections from it, in the prompt lane. That of an earlier process may linger.
    pub inbound: Cell<usize>,
    /// Why it turned this node's last handshake away, if it did.
    pub refusal: RefCell<Option<Refusal>>,
    pub metrics: Arc<PeerMetrics>,
    /// What the node was last told. It is told nothing until the link has first come up.
    reported: Cell<Option<Link>>,
    /// Since when it has taken this node's call, and made none of its own.
    unanswered_since: Cell<Option<Instant>>,
    is_dismissed: Cell<bool>,
    dismissed: Notify,
}

impl Peer {
    pub fn new(member: Member, url: Url) -> Peer {
        let (prompt, bulk, inbound, refusal, metrics) = Default::default();
        let (reported, unanswered_since, is_dismissed, dismissed) = Default::default();
        Peer {
            member,
            url,
            prompt,
            bulk,
            inbound,
            refusal,
            metrics,
            reported,
            unanswered_since,
            is_dismissed,
            dismissed,
        }
    }

    pub fn is_heard(&self) -> bool {
        self.inbound.get() > 0
    }

    pub fn is_reported_up(&self) -> bool {
        self.reported.get() == Some(Link::Up)
    }

    pub fn unanswered_for(&self) -> Duration {
        self.unanswered_since.get().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// A link is up while messages can pass both ways. Returns what the node must be told, if anything.
    pub fn review(&self, failure: Option<Link>) -> Option<Link> {
        let is_up = self.prompt.is_connected() && self.is_heard();
        let since = self.unanswered_since.get().unwrap_or_else(Instant::now);
        self.unanswered_since.set(Some(since).filter(|_| self.prompt.is_connected() && !is_up));
        let link = if is_up { Link::Up } else { self.reported.get().and(failure)? };
        (self.reported.replace(Some(link)) != Some(link)).then_some(link)
    }

    /// What the node was told when the link went down, if it is down.
    pub fn reported_failure(&self) -> Option<Link> {
        self.reported.get().filter(|&link| link != Link::Up)
    }

    /// It is no longer a peer. Every task that works for it ends.
    pub fn dismiss(&self) {
        self.is_dismissed.set(true);
        self.dismissed.notify_waiters();
    }

    pub async fn until_dismissed<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        if self.is_dismissed.get() {
            return None;
        }
        tokio::select! {
            biased;
            () = self.dismissed.notified() => None,
            result = work => Some(result),
        }
    }
}

/// One lane to one peer.
#[derive(Default)]
pub(super) struct Outbound {
    pub queue: RefCell<Queue<Outgoing>>,
    queued: Notify,
    /// The process at the other end, while there is a connection.
    pub process: Cell<Option<u64>>,
    /// The peer's process that last called this node.
    caller: Cell<Option<u64>>,
    /// Ends a pause, or an attempt to connect that may have gone into a partition.
    pub hurry: Notify,
    pub hang_up: Notify,
}

impl Outbound {
    /// Messages wait for the next attempt to connect, so that the answer to a peer's first words is not lost.
    pub fn push(&self, message: Outgoing) -> bool {
        let (size, is_forward_batch) = (message.size(), message.is_forward_batch());
        self.queued.notify_one();
        self.queue.borrow_mut().push(message, size, is_forward_batch)
    }

    pub fn is_connected(&self) -> bool {
        self.process.get().is_some()
    }

    fn redial(&self) {
        self.hang_up.notify_waiters();
        self.hurry.notify_one();
    }

    /// A machine that lost power closed nothing. A call from a new process there is the first sign that it did.
    ///
    /// What still waits was meant for the old process. It can be megabytes of entries that the new one must refuse, and
    /// the answer to its survey would wait behind them.
    pub fn heard_from(&self, process: u64) {
        let has_restarted = self.caller.replace(Some(process)).is_some_and(|old| old != process);
        if has_restarted && self.process.get() != Some(process) {
            self.queue.take();
        }
        match self.process.get() {
            None => self.hurry.notify_one(),
            Some(known) if known != process => self.redial(),
            Some(_) => {}
        }
    }

    pub async fn has_messages(&self) {
        while self.queue.borrow().is_empty() {
            self.queued.notified().await;
        }
    }
}

#[test]
fn what_waited_for_one_process_is_not_sent_to_the_next() {
    let lane = Outbound::default();
    let waiting_after_a_call_from = |process| {
        lane.push(bytes::Bytes::from("append").into());
        lane.heard_from(process);
        lane.queue.borrow().len()
    };
    assert_eq!([1, 1, 2, 2].map(waiting_after_a_call_from), [1, 2, 0, 1]);
}
