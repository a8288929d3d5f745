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

/// In a shorter backlog no answer changes its place.
const SHORT: usize = 256;
const LONGEST: usize = 1 << 16;
/// What one takes up here.
const WAITING_BYTES: usize = 256;
/// The node shares this thread.
const READ_AT_A_TIME: usize = 256;

pub struct Backlog {
    /// The ids of the leases. `None` after the last.
    requests: Option<BoxStream<'static, Answer<i64>>>,
    account: Arc<Account>,
    waiting: VecDeque<(Answer<i64>, Claim)>,
    /// For a lease that came while the backlog was long: how many requests have joined the next of its renewals.
    repeats: HashMap<i64, usize>,
}

impl Backlog {
    pub fn new(requests: BoxStream<'static, Answer<i64>>, account: Arc<Account>) -> Backlog {
        Backlog { requests: Some(requests), account, waiting: VecDeque::new(), repeats: HashMap::new() }
    }

    /// Call it whenever the stream is polled, also while no renewal can begin.
    pub fn read(&mut self, context: &mut Context) {
        for _ in 0..READ_AT_A_TIME {
            let has_room =
                self.waiting.len() < LONGEST && self.account.has_room(Resource::RequestBytes, WAITING_BYTES);
            let Some(requests) = self.requests.as_mut().filter(|_| has_room || self.waiting.is_empty())
            else {
                return;
            };
            let Poll::Ready(next) = requests.poll_next_unpin(context) else { return };
            let Some(request) = next else { return self.requests = None };
            if let Ok(lease) = request
                && self.waiting.len() >= SHORT
            {
                let repeats = self.repeats.entry(lease).and_modify(|repeats| *repeats += 1).or_default();
                if *repeats > 0 {
                    continue;
                }
            }
            self.waiting.push_back((request, self.account.charge(Resource::RequestBytes, WAITING_BYTES)));
        }
        context.waker().wake_by_ref();
    }

    /// The next renewal, and how many requests it answers.
    pub fn poll_next(&mut self, context: &mut Context) -> Poll<Option<(Answer<i64>, usize)>> {
        if self.waiting.is_empty() {
            (self.waiting, self.repeats) = Default::default();
            self.read(context);
        }
        let Some((request, _)) = self.waiting.pop_front() else {
            return if self.requests.is_some() { Poll::Pending } else { Poll::Ready(None) };
        };
        let repeats = request.as_ref().ok().and_then(|lease| self.repeats.remove(lease));
        Poll::Ready(Some((request, 1 + repeats.unwrap_or(0))))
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
    while let Poll::Ready(Some((lease, count))) = backlog.poll_next(context) {
        answers[lease.unwrap() as usize] += count;
    }
    assert_eq!(answers, [10; 1000]);
}
