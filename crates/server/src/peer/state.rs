//! What this node knows of its connections with one peer.

use super::handshake::{Lane, Refusal};
use super::incumbent::{Bar, Call, Incumbency};
use super::queue::Queue;
use crate::metrics::PeerMetrics;
use crate::settings::Url;
use caulk_node::{Link, Member, Outgoing};
use std::cell::{Cell, Ref, RefCell};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Notify;

/// A process that nobody answers campaigns, or asks for help, more often than this. It is dialled more often, too.
const RIVAL_SPEAKS_WITHIN: Duration = Duration::from_secs(5);

pub(super) struct Peer {
    pub member: Member,
    pub url: Url,
    pub prompt: Outbound,
    pub bulk: Outbound,
    processes: RefCell<Incumbency>,
    /// It sends on the prompt connection that this node dialled.
    answers_calls: Cell<bool>,
    /// One of those two has changed.
    changed: Notify,
    barred: Barred,
    /// Why it turned this node's last handshake away, if it did.
    pub refusal: RefCell<Option<Refusal>>,
    /// Its machine refused the last dial, or a relay closed it without a word.
    pub is_port_closed: Cell<bool>,
    pub metrics: Arc<PeerMetrics>,
    /// What the node was last told. It is told nothing until the link has first come up.
    reported: Cell<Option<Link>>,
    /// Since when it has taken this node's call, and made none of its own.
    unanswered_since: Cell<Option<Instant>>,
    is_dismissed: Cell<bool>,
    dismissed: Notify,
}

/// The processes of a peer that were last kept out, and when.
#[derive(Default)]
struct Barred {
    speaker: Cell<Option<(u64, Instant)>>,
    at_address: Cell<Option<((u64, Instant), Bar)>>,
    logged: Cell<Option<Bar>>,
}

impl Peer {
    pub fn new(member: Member, url: Url) -> Peer {
        let (prompt, bulk, refusal, metrics) = Default::default();
        let (processes, answers_calls, changed, barred) = Default::default();
        let (reported, unanswered_since, is_dismissed, dismissed) = Default::default();
        Peer {
            member,
            url,
            prompt,
            bulk,
            processes,
            answers_calls,
            changed,
            barred,
            refusal,
            is_port_closed: Cell::default(),
            metrics,
            reported,
            unanswered_since,
            is_dismissed,
            dismissed,
        }
    }

    pub fn lane(&self, lane: Lane) -> &Outbound {
        if lane == Lane::Bulk { &self.bulk } else { &self.prompt }
    }

    pub fn processes(&self) -> Ref<'_, Incumbency> {
        self.processes.borrow()
    }

    /// What still waits for an incumbent that is replaced is dropped. It can be megabytes of entries that the new one must
    /// refuse, and the answer to its survey would wait behind them.
    pub fn update<T>(&self, change: impl FnOnce(&mut Incumbency) -> T) -> T {
        let before = self.processes().incumbent();
        let result = change(&mut self.processes.borrow_mut());
        if before.is_some_and(|before| !self.processes().is(before)) {
            for lane in [&self.prompt, &self.bulk] {
                lane.queue.take();
                lane.hang_up();
            }
            self.bulk.hurry.notify_one();
        }
        self.changed.notify_waiters();
        result
    }

    pub async fn until(&self, holds: impl Fn(&Incumbency) -> bool) {
        while !holds(&self.processes()) {
            self.changed.notified().await;
        }
    }

    /// A machine that lost power closed nothing. A call from a new process is the first sign that it did.
    pub fn hear_call(&self, call: Call) {
        if self.update(|processes| processes.open(call)) {
            self.prompt.hang_up();
        }
        for lane in [&self.prompt, &self.bulk] {
            if call.lane == Lane::Prompt && !lane.is_connected() {
                lane.hurry.notify_one();
            }
        }
    }

    /// Whether `process` is the incumbent. A newcomer's first words wait here until the address has been tried.
    pub async fn heeds(&self, process: u64) -> bool {
        self.until(|processes| !processes.is_weighing(process)).await;
        let is_incumbent = self.processes().is(process);
        if !is_incumbent {
            self.barred.speaker.set(Some((process, Instant::now())));
        }
        is_incumbent
    }

    pub fn has_rival(&self) -> bool {
        self.barred.speaker.get().is_some_and(|seen| self.is_still_barred(seen))
    }

    fn is_still_barred(&self, (process, seen_at): (u64, Instant)) -> bool {
        seen_at.elapsed() < RIVAL_SPEAKS_WITHIN && !self.processes().is(process)
    }

    /// Whether `process`, which has answered a dial, may be taken. `is_confirmed` unless its address is merely remembered.
    pub fn vet(&self, process: u64, lane: Lane, is_confirmed: bool) -> Result<(), Bar> {
        let now = Instant::now();
        if is_confirmed && lane == Lane::Prompt {
            self.update(|processes| processes.confirm(process, now));
        }
        let Some(bar) = self.processes().bar_at_address(process, is_confirmed) else { return Ok(()) };
        self.barred.at_address.set(Some(((process, now), bar)));
        Err(bar)
    }

    /// Why one of its processes is not heard, if one is not.
    pub fn bar(&self) -> Option<Bar> {
        match self.barred.at_address.get() {
            Some((seen, bar)) if self.is_still_barred(seen) => Some(bar),
            _ => self.has_rival().then(|| self.processes().bar_to_callers()),
        }
    }

    /// The same for a person. It is logged too, whenever it has changed.
    pub fn report_bar(&self) -> Option<String> {
        let bar = self.bar();
        let is_news = self.barred.logged.replace(bar) != bar;
        let words = format!("a process that runs as {} is not heard: {}", self.url, bar?);
        if is_news {
            tracing::warn!("{words}");
        }
        Some(words)
    }

    /// Whether its messages go on the connections that it has dialled.
    pub fn has_way_back(&self) -> bool {
        self.processes().way_back(Lane::Prompt).is_some()
    }

    pub fn set_answers_calls(&self, answers: bool) {
        self.answers_calls.set(answers);
        self.changed.notify_waiters();
    }

    /// Returns once this node must dial the bulk lane: to send on it, or so that the peer can.
    pub async fn needs_bulk_lane(&self) {
        while !self.answers_calls.get() {
            tokio::select! {
                biased;
                () = self.changed.notified() => {}
                () = self.bulk.has_messages(), if !self.has_way_back() => return,
            }
        }
    }

    pub fn is_heard(&self) -> bool {
        self.processes().is_calling() || self.answers_calls.get()
    }

    pub fn is_reported_up(&self) -> bool {
        self.reported.get() == Some(Link::Up)
    }

    pub fn unanswered_for(&self) -> Duration {
        self.unanswered_since.get().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// A link is up while messages can pass both ways. Returns what the node must be told, if anything.
    pub fn review(&self, failure: Option<Link>) -> Option<Link> {
        let is_up = self.prompt.is_connected() && self.is_heard() || self.has_way_back();
        let since = self.unanswered_since.get().unwrap_or_else(Instant::now);
        self.unanswered_since.set(Some(since).filter(|_| self.prompt.is_connected() && !is_up));
        // A link also goes down with no error, when another process takes over.
        let failure = failure.or(self.is_reported_up().then_some(Link::Lost));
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
    /// Ends a pause, or an attempt to connect that may have gone into a partition.
    pub hurry: Notify,
    pub hang_up: Notify,
}

impl Outbound {
    /// Messages wait for the next attempt to connect, so that the answer to a peer's first words is not lost.
    pub fn push(&self, message: Outgoing) -> bool {
        let (size, is_forward_batch) = (message.size(), message.is_forward_batch());
        if self.queue.borrow().is_empty() {
            self.queued.notify_waiters();
        }
        self.queue.borrow_mut().push(message, size, is_forward_batch)
    }

    pub fn is_connected(&self) -> bool {
        self.process.get().is_some()
    }

    /// Ends the connection, if there is one, and dials again at once.
    fn hang_up(&self) {
        if self.is_connected() {
            self.hang_up.notify_waiters();
            self.hurry.notify_one();
        }
    }

    pub async fn has_messages(&self) {
        while self.queue.borrow().is_empty() {
            self.queued.notified().await;
        }
    }
}

/// `Closed` tells the node that the peer's machine is there, and so has not lost power. When in doubt it is `Lost`.
pub(super) fn how_it_ended(error: &io::Error) -> Link {
    use io::ErrorKind::{ConnectionRefused, ConnectionReset, UnexpectedEof};
    if matches!(error.kind(), ConnectionRefused | ConnectionReset | UnexpectedEof) {
        Link::Closed
    } else {
        Link::Lost
    }
}

#[test]
fn what_waited_for_one_process_is_not_sent_to_the_next() {
    let peer = Peer::new(Member::default(), Url::loopback(1));
    let waiting_after_a_call_from = |process| {
        peer.prompt.push(bytes::Bytes::from("append").into());
        peer.hear_call(Call { id: 0, process, lane: Lane::Prompt, takes_answers: false });
        peer.update(|processes| processes.reach(process));
        peer.prompt.queue.borrow().len()
    };
    assert_eq!([1, 1, 2, 2].map(waiting_after_a_call_from), [1, 2, 0, 1]);
}
