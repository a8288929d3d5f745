//! The load's watchers. They share out its keys, resume when their stream breaks, and check each value shown.

use super::calls::Client;
use super::keys::Keys;
use super::mix::Workload;
use crate::grpc::{Endpoint, Failure, Pool, WatchChecker, WatchStream};
use caulk_server::proto::etcdserverpb::WatchCreateRequest;
use caulk_server::proto::mvccpb::Event;
use parking_lot::Mutex;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;

const WATCHERS_PER_STREAM: u32 = 100;
const RESUME_DELAY: Duration = Duration::from_millis(50);
/// For a watch that only finds out whether a node serves any. A whole rack of nodes may be asked at once.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns once `endpoint` has shown a watch a write that was not known when the watch was asked for. So the node
/// serves watches, and has caught up. The keys must be under load.
pub async fn first_event(endpoint: Endpoint, keys: Arc<Keys>) {
    let pool = Pool::new([endpoint], PROBE_TIMEOUT, &Handle::current());
    pool.settle().await;
    let attempt = async || {
        let request = Watcher::new(0..keys.shape.keys, keys.revision()).request();
        let mut stream = WatchStream::open(&pool, vec![request]).await.ok()?;
        loop {
            let (_, response) = stream.next().await.ok()?.filter(|(_, response)| !response.canceled)?;
            if !response.events.is_empty() {
                return Some(());
            }
        }
    };
    while attempt().await.is_none() {
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
}

struct Watcher {
    run: Range<u32>,
    /// It owes nothing at or before this revision.
    start: i64,
    checker: WatchChecker,
    /// The server no longer had the history that it needed.
    cancelled: bool,
}

/// Watchers that share one stream, and resume together when it breaks.
pub(super) struct Stream {
    client: Arc<Client>,
    watchers: Mutex<Vec<Watcher>>,
}

impl Stream {
    /// Shares out the workload's watchers, on at least `at_least` streams if there are that many.
    pub fn plan(workload: &Workload, clients: &[Arc<Client>], at_least: u32) -> Vec<Arc<Stream>> {
        let keys = &clients[0].keys;
        let runs = u64::from((workload.watchers / workload.watchers_per_key).max(1));
        let edge = |run: u64| (run * u64::from(keys.shape.keys) / runs) as u32;
        let watcher = |number: u32| {
            let run = u64::from(number) % runs;
            Watcher::new(edge(run)..edge(run + 1), keys.revision())
        };
        let streams = workload.watchers.div_ceil(WATCHERS_PER_STREAM).max(at_least).min(workload.watchers);
        let stream = |first: u32| {
            let watchers = (first..workload.watchers).step_by(streams as usize).map(watcher).collect();
            Arc::new(Stream {
                client: clients[first as usize % clients.len()].clone(),
                watchers: Mutex::new(watchers),
            })
        };
        (0..streams).map(stream).collect()
    }

    pub fn thread(&self) -> &Handle {
        &self.client.thread
    }

    pub async fn run(self: Arc<Stream>) {
        loop {
            if let Err(Failure::Garbled) = self.follow().await {
                self.client.keys.wrong("a watch stream sent what is no watch response".into());
            }
            tokio::time::sleep(RESUME_DELAY).await;
        }
    }

    /// No watcher needs history from before this revision.
    pub fn position(&self) -> i64 {
        let watchers = self.watchers.lock();
        watchers
            .iter()
            .filter(|one| !one.cancelled)
            .map(|one| one.checker.position())
            .min()
            .unwrap_or(i64::MAX)
    }

    /// How many watchers have yet to be shown a version that is known.
    pub fn behind(&self) -> u64 {
        let lacks = |watcher: &Watcher| {
            watcher.run.clone().enumerate().any(|(number, key)| {
                let (revision, _) = self.client.keys.known(key);
                revision > watcher.checker.last_revision(number).unwrap_or(watcher.start)
            })
        };
        self.watchers.lock().iter().filter(|watcher| watcher.cancelled || lacks(watcher)).count() as u64
    }

    async fn follow(&self) -> Result<(), Failure> {
        let requests = self.watchers.lock().iter().map(Watcher::request).collect();
        let (mut stream, keys) = (WatchStream::open(&self.client.pool, requests).await?, &self.client.keys);
        while let Some((place, response)) = stream.next().await? {
            let mut watchers = self.watchers.lock();
            let watcher = watchers.get_mut(place).ok_or(Failure::Garbled)?;
            if response.canceled && !std::mem::replace(&mut watcher.cancelled, true) {
                let (position, kept_from) = (watcher.checker.position(), response.compact_revision);
                eprintln!("a watcher was cancelled at revision {position}: history is kept from {kept_from}");
            }
            watcher.check(&response.events, keys);
            for kv in response.events.iter().flat_map(|event| &event.kv) {
                self.client.tally.lock().events.record(keys.age(&kv.value));
            }
        }
        Ok(())
    }
}

impl Watcher {
    fn new(run: Range<u32>, start: i64) -> Watcher {
        Watcher { run, start, checker: WatchChecker::after(start), cancelled: false }
    }

    fn request(&self) -> WatchCreateRequest {
        WatchCreateRequest {
            key: Keys::name(self.run.start),
            range_end: Keys::name(self.run.end),
            start_revision: self.checker.position() + 1,
            ..Default::default()
        }
    }

    fn check(&mut self, events: &[Event], keys: &Keys) {
        let watched = |name: &[u8]| keys.number(name).filter(|key| self.run.contains(key));
        let mut reached = self.checker.position();
        let wrong = self.checker.check(events, |name| Some((watched(name)? - self.run.start) as usize));
        wrong.into_iter().for_each(|what| keys.wrong(what));
        for (key, kv) in
            events.iter().flat_map(|event| &event.kv).filter_map(|kv| Some((watched(&kv.key)?, kv)))
        {
            // A load writes one key in each revision, so revisions must rise strictly.
            keys.check_version(key, kv.mod_revision, &kv.value, reached + 1);
            reached = reached.max(kv.mod_revision);
        }
    }
}
