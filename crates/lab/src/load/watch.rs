//! Watchers that check what they are shown: every version of each of their keys, once and in order.

use super::calls::Client;
use super::grpc::Failure;
use super::keys::Keys;
use super::mix::Blend;
use caulk_server::proto::etcdserverpb::{self as pb, watch_request::RequestUnion};
use caulk_server::proto::mvccpb::KeyValue;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;

const WATCH: &str = "/etcdserverpb.Watch/Watch";
const WATCHERS_PER_STREAM: u32 = 100;
const RESUME_DELAY: Duration = Duration::from_millis(50);

struct Watcher {
    run: Range<u32>,
    /// It owes nothing at or before this revision.
    start: i64,
    /// The revision of its last event.
    position: i64,
    /// For each key, the revision and version of its last event.
    seen: Vec<Option<(i64, i64)>>,
    /// The server no longer had the history that it needed.
    cancelled: bool,
}

/// Watchers that share one stream, and resume together when it breaks.
pub(super) struct Stream {
    client: Arc<Client>,
    watchers: Mutex<Vec<Watcher>>,
}

impl Stream {
    /// Shares out the blend's watchers, on at least `at_least` streams if there are that many.
    pub fn plan(blend: &Blend, clients: &[Arc<Client>], at_least: u32) -> Vec<Arc<Stream>> {
        let keys = &clients[0].keys;
        let runs = u64::from((blend.watchers / blend.watchers_per_key).max(1));
        let edge = |run: u64| (run * u64::from(keys.shape.keys) / runs) as u32;
        let watcher = |number: u32| {
            let (run, start) = (u64::from(number) % runs, keys.revision());
            let run = edge(run)..edge(run + 1);
            Watcher { seen: vec![None; run.len()], run, start, position: start, cancelled: false }
        };
        let streams = blend.watchers.div_ceil(WATCHERS_PER_STREAM).max(at_least).min(blend.watchers);
        let stream = |first: u32| {
            let watchers = (first..blend.watchers).step_by(streams as usize).map(watcher).collect();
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
        watchers.iter().filter(|one| !one.cancelled).map(|one| one.position).min().unwrap_or(i64::MAX)
    }

    /// How many watchers have yet to be shown a version that is known.
    pub fn behind(&self) -> u64 {
        let lacks = |watcher: &Watcher| {
            watcher.run.clone().zip(&watcher.seen).any(|(key, seen)| {
                let (revision, _) = self.client.keys.known(key);
                revision > seen.map_or(watcher.start, |(revision, _)| revision)
            })
        };
        self.watchers.lock().iter().filter(|watcher| watcher.cancelled || lacks(watcher)).count() as u64
    }

    async fn follow(&self) -> Result<(), Failure> {
        let requests: Vec<_> = self.watchers.lock().iter().map(Watcher::request).collect();
        let mut replies = self.client.pool.stream(WATCH, &requests).await?;
        // Watches are confirmed in the order in which they were asked for.
        let (mut by_id, mut confirmed) = (HashMap::new(), 0);
        while let Some(reply) = replies.next::<pb::WatchResponse>().await? {
            if reply.created {
                by_id.insert(reply.watch_id, confirmed);
                confirmed += 1;
            }
            let mut watchers = self.watchers.lock();
            let Some(watcher) = by_id.get(&reply.watch_id).and_then(|&at| watchers.get_mut(at)) else {
                return Err(Failure::Garbled);
            };
            watcher.cancelled |= reply.canceled;
            for event in &reply.events {
                let kv = event.kv.as_ref().ok_or(Failure::Garbled)?;
                watcher.check(kv, &self.client.keys);
                self.client.tally.lock().events.record(self.client.keys.age(&kv.value));
            }
        }
        Ok(())
    }
}

impl Watcher {
    fn request(&self) -> pb::WatchRequest {
        let create = pb::WatchCreateRequest {
            key: Keys::name(self.run.start),
            range_end: Keys::name(self.run.end),
            start_revision: self.position + 1,
            ..Default::default()
        };
        pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) }
    }

    fn check(&mut self, kv: &KeyValue, keys: &Keys) {
        let Some(key) = keys.number(&kv.key).filter(|key| self.run.contains(key)) else {
            return keys.wrong(format!("a watch on keys {:?} was shown {:?}", self.run, kv.key));
        };
        // A load writes one key in each revision, so revisions must rise strictly.
        keys.check_version(key, kv.mod_revision, &kv.value, self.position + 1);
        self.position = self.position.max(kv.mod_revision);
        let seen = self.seen[(key - self.run.start) as usize].replace((kv.mod_revision, kv.version));
        if let Some((_, version)) = seen.filter(|(_, version)| kv.version != version + 1) {
            keys.wrong(format!("a watch on key {key} went from version {version} to {}", kv.version));
        }
    }
}
