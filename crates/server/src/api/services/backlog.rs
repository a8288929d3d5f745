//! The renewals on one stream that have yet to begin.
//!
//! etcd's Go client sends each unanswered renewal again twice a second. While commits age, that can be more than a stream
//! carries. The repeats would crowd out other leases, and pile up unread until HTTP/2 closed the connection. So they are read
//! at once, and in a long backlog they join a renewal of their lease. That has yet to begin, so its answer is true for all.

use super::Answer;
use crate::admission::{Account, Claim, Resource};
use futures_util::stream::{BoxStream, StreamExt};
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tonic::Status;

/// In a shorter backlog no answer changes its place.
const SHORT: usize = 256;
const LONGEST: usize = 1 << 16;
/// What the room for one takes up here, with its repeats.
const WAITING_BYTES: usize = 60;
/// The node shares this thread.
const READ_AT_A_TIME: usize = 256;
/// A stream that is never read to its end would otherwise seem to have waited since it began.
const LONGEST_UNREAD: Duration = Duration::from_secs(30);

pub struct Renewal {
    pub lease: Answer<i64>,
    /// How many requests it answers.
    pub count: usize,
    /// The first of them may have reached this machine so early. It is later by as long as the client has since left answers unread.
    pub sent_at: Instant,
}

pub struct Backlog {
    /// The ids of the leases. `None` after the last.
    requests: Option<BoxStream<'static, Answer<i64>>>,
    /// What ended them, if it was an error.
    failure: Option<Status>,
    account: Arc<Account>,
    waiting: VecDeque<(i64, Instant)>,
    claim: Claim,
    /// Since when requests may have been left unread.
    behind_since: Option<Instant>,
    /// How long the stream has waited for its client to take answers. The times above are of a clock that stood still meanwhile.
    held_up: Duration,
    /// For a lease that came while the backlog was long: how many requests have joined the next of its renewals.
    repeats: HashMap<i64, usize>,
}

impl Backlog {
    pub fn new(requests: BoxStream<'static, Answer<i64>>, account: Arc<Account>) -> Backlog {
        let (failure, waiting, behind_since, held_up, repeats) = Default::default();
        let claim = account.charge(Resource::RequestBytes, 0);
        Backlog { requests: Some(requests), failure, account, waiting, claim, behind_since, held_up, repeats }
    }

    /// That wait is the client's own doing, and must not put off the end of everybody's leases.
    pub fn note_held_up(&mut self, time: Duration) {
        self.held_up += time;
    }

    /// Call it whenever the stream is polled, also while no renewal can begin.
    pub fn read(&mut self, context: &mut Context) {
        let now = Instant::now() - self.held_up;
        let sent_at = now - LONGEST_UNREAD.min(now - *self.behind_since.get_or_insert(now));
        for _ in 0..READ_AT_A_TIME {
            let has_room =
                self.waiting.len() < LONGEST && self.account.has_room(Resource::RequestBytes, WAITING_BYTES);
            let Some(requests) = self.requests.as_mut().filter(|_| has_room || self.waiting.is_empty())
            else {
                return;
            };
            let lease = match requests.poll_next_unpin(context) {
                Poll::Pending => return self.behind_since = None,
                Poll::Ready(Some(Ok(lease))) => lease,
                Poll::Ready(end) => return (self.requests, self.failure) = (None, end.and_then(Result::err)),
            };
            if self.waiting.len() >= SHORT {
                let repeats = self.repeats.entry(lease).and_modify(|repeats| *repeats += 1).or_default();
                if *repeats > 0 {
                    continue;
                }
            }
            self.waiting.push_back((lease, sent_at));
            self.charge();
        }
        context.waker().wake_by_ref();
    }

    pub fn poll_next(&mut self, context: &mut Context) -> Poll<Option<Renewal>> {
        if self.waiting.is_empty() {
            (self.waiting, self.repeats) = Default::default();
            self.read(context);
        }
        let next = self.waiting.pop_front();
        self.charge();
        let Some((lease, sent_at)) = next else {
            let last = |failure| Renewal { lease: Err(failure), count: 1, sent_at: Instant::now() };
            return if self.requests.is_some() {
                Poll::Pending
            } else {
                Poll::Ready(self.failure.take().map(last))
            };
        };
        let count = 1 + self.repeats.remove(&lease).unwrap_or(0);
        Poll::Ready(Some(Renewal { lease: Ok(lease), count, sent_at: sent_at + self.held_up }))
    }

    /// For the room that its tables have, which they keep until the backlog is empty.
    fn charge(&mut self) {
        self.claim.set(self.waiting.capacity() * WAITING_BYTES);
    }
}

#[tokio::test]
async fn repeats_join_a_renewal_that_waits_in_a_long_backlog() {
    let requests = futures_util::stream::iter((0..10).flat_map(|_| 0..1000).map(Ok));
    let [account, _] = crate::admission::two_sources();
    let mut backlog = Backlog::new(requests.boxed(), account);
    let context = &mut Context::from_waker(std::task::Waker::noop());
    (0..100).for_each(|_| backlog.read(context));
    assert!(backlog.requests.is_none() && backlog.waiting.len() == SHORT + 1000);
    let mut answers = [0; 1000];
    while let Poll::Ready(Some(Renewal { lease, count, .. })) = backlog.poll_next(context) {
        answers[lease.unwrap() as usize] += count;
    }
    assert_eq!(answers, [10; 1000]);
}

#[tokio::test]
async fn a_stream_that_is_always_ahead_has_not_waited_since_it_began() {
    let [account, _] = crate::admission::two_sources();
    let mut backlog = Backlog::new(futures_util::stream::iter((0..).map(Ok)).boxed(), account);
    let before = Instant::now();
    backlog.behind_since = Some(before - 10 * LONGEST_UNREAD);
    let next = backlog.poll_next(&mut Context::from_waker(std::task::Waker::noop()));
    assert!(matches!(next, Poll::Ready(Some(renewal)) if renewal.sent_at >= before - LONGEST_UNREAD));
}
