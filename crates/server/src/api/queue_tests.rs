//! Locks and elections on several nodes that share one store, with the order of their requests in the test's hands.

use super::services::election;
use super::{Service, Settings};
use crate::Handle;
use crate::admission::Resource;
use crate::handle::{Input, ReplySender, Watcher};
use crate::proto::{
    v3electionpb::{CampaignRequest, LeaderKey, LeaderRequest, ProclaimRequest},
    v3lockpb::LockRequest,
};
use bytes::Bytes;
use caulk_node::kv::{
    AuthError, Command, Credential, Delete, ExecContext, Keys, LeaseId, Op, Store, WatchId, WatchNews,
    WatchResponse,
};
use caulk_node::{Error, Reply, Request};
use futures_util::StreamExt;
use std::collections::VecDeque;
use std::time::Duration;
use tokio::task::JoinHandle;

const HOLDER: i64 = 1;
const RETRIER: i64 = 2;
const SLOW: usize = 0;
const QUICK: usize = 1;

struct Cluster {
    store: Store,
    nodes: [(Service, VecDeque<(Command, ReplySender)>); 2],
    watchers: Vec<Watcher>,
    /// How many requests the nodes were told that nobody waits for.
    abandoned: usize,
    /// The callers' token has ended.
    denies: bool,
    is_election: bool,
}

impl Cluster {
    fn new(is_election: bool) -> Cluster {
        let mut store = Store::default();
        [HOLDER, RETRIER].into_iter().for_each(|lease| store.import_lease(LeaseId(lease), 60));
        let node = |_| {
            let handle = Handle::new(&crate::settings::tests::parse("").roster().unwrap());
            (Service::alone(handle, Settings::default()), VecDeque::new())
        };
        Cluster {
            store,
            nodes: std::array::from_fn(node),
            watchers: Vec::new(),
            abandoned: 0,
            denies: false,
            is_election,
        }
    }

    /// The call's answer is its key.
    fn call(&self, node: usize, lease: i64) -> JoinHandle<Result<Bytes, tonic::Status>> {
        let (backend, name) = (self.nodes[node].0.0.backend.clone(), Bytes::from("q"));
        match self.is_election {
            true => tokio::spawn(async move {
                let request = CampaignRequest { name, lease, value: "v".into() };
                Ok(election::campaign(backend, request).await?.leader.unwrap().key)
            }),
            false => {
                tokio::spawn(
                    async move { Ok(election::lock(backend, LockRequest { name, lease }).await?.key) },
                )
            }
        }
    }

    fn execute(&mut self, command: &Command) -> Reply {
        let context = ExecContext { offset: 1, lease_clock: Duration::ZERO, salt: 0 };
        Reply::Kv(self.store.execute(command, &[], context).ok().unwrap().0)
    }

    /// Answers at most `most` of a node's requests. If `fail_reads`, the reads among them time out.
    async fn serve(&mut self, node: usize, most: usize, fail_reads: bool) {
        for served in 0..=most {
            for _ in 0..10 {
                tokio::task::yield_now().await;
            }
            let ((service, requests), mut inputs) = (&mut self.nodes[node], Vec::new());
            service.0.backend.handle.publish_step(Default::default(), std::time::Instant::now());
            service.0.backend.handle.0.inbox.collect(&mut inputs);
            for input in inputs {
                match input {
                    Input::Request(_, credential, .., to, _)
                        if self.denies && credential != Credential::Node =>
                    {
                        _ = to.send(Err(Error::Kv(AuthError::InvalidToken.into())))
                    }
                    Input::Abandoned(_) => self.abandoned += 1,
                    Input::Request(_, _, _, Request::Kv { command, .. }, to, _) => {
                        requests.push_back((command, to))
                    }
                    Input::WatchOpened(_, watcher) => self.watchers.push(watcher),
                    _ => {}
                }
            }
            let Some((command, to)) = requests.pop_front_if(|_| served < most) else { return };
            let fails = fail_reads && command.is_read();
            _ = to.send(if fails { Err(Error::TimedOut) } else { Ok(self.execute(&command)) });
        }
    }

    async fn settle(&mut self, node: usize) {
        self.serve(node, 100, false).await;
    }

    /// Every waiter then looks again.
    fn release(&mut self, key: Bytes) {
        self.execute(&Command::Op(Op::Delete(Delete {
            keys: Keys { key, end: Bytes::new() },
            prev_kv: false,
        })));
        for watcher in self.watchers.drain(..) {
            let news = WatchNews::Canceled(WatchId(0));
            watcher.send((Ok(WatchResponse { revision: self.store.revision(), news }), 0));
        }
    }

    async fn hold(&mut self, lease: i64) -> Bytes {
        let call = self.call(QUICK, lease);
        self.settle(QUICK).await;
        call.await.unwrap().unwrap()
    }
}

/// The slow node gets some way with the first call before it is given up, before the second call is made, while that
/// waits, and after it has been answered. Every such order is tried.
#[tokio::test]
async fn a_call_that_was_given_up_never_takes_the_place_of_its_retry() {
    for order in 0..2 * 2 * 4 * 4 * 4 {
        let (is_election, fail_reads) = (order & 1 == 1, order & 2 == 2);
        let [before_giving_up, before_retry, during_retry] = [2, 4, 6].map(|shift| order >> shift & 3);
        let mut cluster = Cluster::new(is_election);
        let held = cluster.hold(HOLDER).await;
        let first = cluster.call(SLOW, RETRIER);
        cluster.serve(SLOW, before_giving_up, false).await;
        first.abort();
        cluster.serve(SLOW, before_retry, fail_reads).await;
        let retry = cluster.call(QUICK, RETRIER);
        cluster.settle(QUICK).await;
        cluster.serve(SLOW, during_retry, fail_reads).await;
        cluster.release(held);
        cluster.settle(QUICK).await;
        assert_eq!(retry.await.unwrap().ok(), Some("q/2".into()), "order {order}");
        cluster.serve(SLOW, 100, fail_reads).await;
        assert_eq!(cluster.store.key_count(), 1, "order {order}: a lock that is held was taken away");
    }
}

#[tokio::test]
async fn a_call_that_fails_leaves_the_lock_that_its_client_holds() {
    for is_election in [false, true] {
        for answered in 0..4 {
            let mut cluster = Cluster::new(is_election);
            cluster.hold(RETRIER).await;
            let (revision, _again) = (cluster.store.revision(), cluster.call(SLOW, RETRIER));
            cluster.serve(SLOW, answered, false).await;
            cluster.serve(SLOW, 100, true).await;
            assert_eq!((cluster.store.key_count(), cluster.store.revision()), (1, revision));
        }
    }
}

#[tokio::test]
async fn a_client_that_gives_up_its_retry_too_leaves_the_queue() {
    let mut cluster = Cluster::new(false);
    cluster.hold(HOLDER).await;
    let mut calls = Vec::new();
    for node in [SLOW, QUICK] {
        calls.push(cluster.call(node, RETRIER));
        cluster.settle(node).await;
    }
    for (node, keys_left) in [(SLOW, 2), (QUICK, 1)] {
        calls[node].abort();
        cluster.settle(node).await;
        assert_eq!(cluster.store.key_count(), keys_left);
    }
}

#[tokio::test]
async fn the_node_is_told_not_to_send_the_write_of_a_call_that_was_given_up() {
    for is_election in [false, true] {
        let mut cluster = Cluster::new(is_election);
        let call = cluster.call(SLOW, RETRIER);
        cluster.serve(SLOW, 0, false).await;
        call.abort();
        cluster.serve(SLOW, 0, false).await;
        assert_eq!((cluster.nodes[SLOW].1.len(), cluster.abandoned), (1, 1));
    }
}

#[tokio::test]
async fn a_waiter_that_is_denied_leaves_the_queue_or_else_times_out() {
    for (released, error) in [("nothing", "invalid auth token"), ("q/1", "request timed out")] {
        let mut cluster = Cluster::new(true);
        cluster.hold(HOLDER).await;
        let call = cluster.call(SLOW, RETRIER);
        cluster.settle(SLOW).await;
        cluster.denies = true;
        cluster.release(released.into());
        for _ in 0..2 {
            cluster.settle(SLOW).await;
        }
        assert_eq!(call.await.unwrap().unwrap_err().message(), format!("etcdserver: {error}"));
        assert_eq!(cluster.store.key_count(), 1);
    }
}

#[tokio::test]
async fn the_watches_of_waiters_and_observers_count_against_their_sources_share() {
    let mut cluster = Cluster::new(false);
    cluster.hold(HOLDER).await;
    let backend = cluster.nodes[SLOW].0.0.backend.clone();
    let _share = backend.account.charge(Resource::WatchBytes, 128 << 20);
    let waiter = cluster.call(SLOW, RETRIER);
    let mut observer = Box::pin(election::observe(backend, LeaderRequest { name: "q".into() }));
    let observed = tokio::spawn(async move { observer.next().await.unwrap() });
    cluster.settle(SLOW).await;
    assert_eq!(observed.await.unwrap().unwrap_err().message(), "etcdserver: too many requests");
    assert!(waiter.is_finished() && cluster.store.key_count() == 1);
}

#[tokio::test]
async fn a_call_that_was_given_up_is_charged_until_it_has_been_cleaned_up_after() {
    let mut cluster = Cluster::new(false);
    let backend = cluster.nodes[SLOW].0.0.backend.clone();
    let _nearly_all = backend.account.charge(Resource::RequestBytes, (128 << 20) - 1000);
    let call = cluster.call(SLOW, RETRIER);
    cluster.serve(SLOW, 0, false).await;
    call.abort();
    cluster.serve(SLOW, 0, false).await;
    assert!(!backend.account.has_room(Resource::RequestBytes, 1));
    cluster.settle(SLOW).await;
    assert!(backend.account.has_room(Resource::RequestBytes, 1));
}

/// H446. The stop comes at each step of the call, with the lock held by another, or free by then.
#[tokio::test]
async fn a_stop_leaves_a_key_in_the_queue_only_if_its_client_is_told_that_it_has_the_lock() {
    for order in 0..2 * 2 * 3 {
        let (mut cluster, is_released) = (Cluster::new(order & 1 == 1), order & 2 == 2);
        let held = cluster.hold(HOLDER).await;
        let call = cluster.call(SLOW, RETRIER);
        cluster.serve(SLOW, order >> 2, false).await;
        let handle = cluster.nodes[SLOW].0.0.backend.handle.clone();
        handle.0.stopping.send_replace(true);
        assert!(!handle.0.stopping.is_closed(), "the stop must wait for the call");
        if is_released {
            cluster.release(held);
        }
        cluster.settle(SLOW).await;
        assert!(handle.0.stopping.is_closed());
        let expected = if is_released { Ok("q/2".into()) } else { Err(tonic::Code::Unavailable) };
        assert_eq!(call.await.unwrap().map_err(|error| error.code()), expected);
        assert!(cluster.call(SLOW, RETRIER).await.unwrap().is_err());
        assert_eq!(cluster.store.key_count(), 1);
    }
}

/// H445.
#[tokio::test]
async fn a_proclaim_that_names_no_lease_leaves_no_key_without_one() {
    let mut cluster = Cluster::new(true);
    let held = cluster.hold(HOLDER).await;
    for (key, rev, leads) in [(held, cluster.store.revision().0, true), ("q/9".into(), 0, false)] {
        let leader = Some(LeaderKey { name: "q".into(), key, rev, lease: 0 });
        let backend = cluster.nodes[QUICK].0.0.backend.clone();
        let call = tokio::spawn(election::proclaim(backend, ProclaimRequest { leader, value: "new".into() }));
        cluster.settle(QUICK).await;
        assert_eq!(call.await.unwrap().is_ok(), leads);
    }
    cluster.execute(&Command::Revoke(LeaseId(HOLDER)));
    assert_eq!(cluster.store.key_count(), 0);
}

/// S691.
#[tokio::test]
async fn a_long_name_is_not_copied_without_room() {
    let cluster = Cluster::new(false);
    let backend = cluster.nodes[SLOW].0.0.backend.clone();
    let _share = backend.account.charge(Resource::RequestBytes, 128 << 20);
    let call = election::lock(backend, LockRequest { name: vec![1; 1 << 20].into(), lease: HOLDER });
    let refusal = futures_util::FutureExt::now_or_never(call).unwrap().unwrap_err();
    assert_eq!(refusal.message(), "etcdserver: too many requests");
}

/// H670.
#[tokio::test]
async fn a_waiter_keeps_its_place_while_its_node_cannot_watch_yet() {
    let mut cluster = Cluster::new(false);
    let held = cluster.hold(HOLDER).await;
    let waiter = cluster.call(SLOW, RETRIER);
    cluster.settle(SLOW).await;
    cluster.watchers.pop().unwrap().send((Err(Error::TimedOut), 0));
    while cluster.watchers.is_empty() {
        cluster.settle(SLOW).await;
        assert!(!waiter.is_finished());
    }
    cluster.release(held);
    cluster.settle(SLOW).await;
    assert!(waiter.await.unwrap().is_ok());
}

/// H664.
#[tokio::test]
async fn only_a_lock_that_waits_for_another_counts_against_its_connection() {
    let mut cluster = Cluster::new(false);
    let backend = cluster.nodes[SLOW].0.0.backend.clone();
    backend.lasting.limit.get_or_init(|| super::services::StreamLimit { lasting: 1, spare: 2 });
    let lock_all = |lease| {
        ["a", "b"].map(|name| {
            tokio::spawn(election::lock(backend.clone(), LockRequest { name: name.into(), lease }))
        })
    };
    let holders = lock_all(HOLDER);
    cluster.settle(SLOW).await;
    for holder in holders {
        holder.await.unwrap().unwrap();
    }
    let waiters = lock_all(RETRIER);
    cluster.settle(SLOW).await;
    assert_eq!((waiters.iter().filter(|it| it.is_finished()).count(), cluster.store.key_count()), (1, 3));
    assert_eq!(
        cluster.call(SLOW, RETRIER).await.unwrap().unwrap_err().message(),
        "etcdserver: too many requests"
    );
}

/// H810.
#[tokio::test]
async fn a_waiter_gets_a_free_lock_although_its_node_cannot_watch_yet() {
    let mut cluster = Cluster::new(false);
    let held = cluster.hold(HOLDER).await;
    let waiter = cluster.call(SLOW, RETRIER);
    cluster.settle(SLOW).await;
    cluster.watchers.pop().unwrap().send((Err(Error::TimedOut), 0));
    cluster.release(held);
    while !waiter.is_finished() {
        cluster.settle(SLOW).await;
        assert!(cluster.watchers.is_empty(), "it waits for a key that is gone");
    }
    assert!(waiter.await.unwrap().is_ok());
}

/// H810.
#[tokio::test]
async fn a_waiter_that_becomes_first_as_its_node_gives_up_is_told_so() {
    let mut cluster = Cluster::new(false);
    let held = cluster.hold(HOLDER).await;
    let waiter = cluster.call(SLOW, RETRIER);
    // It joins, and its first look at the queue fails.
    cluster.serve(SLOW, 2, true).await;
    cluster.release(held);
    cluster.settle(SLOW).await;
    assert!(waiter.await.unwrap().is_ok());
}
