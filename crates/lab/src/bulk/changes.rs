//! The scenarios that change many keys at once.

use super::prefix::Prefix;
use super::{Bench, TIMEOUT, timed};
use crate::grpc::{Pool, WatchStream};
use crate::load::revision_of;
use anyhow::{Context, Result, ensure};
use caulk_server::proto::etcdserverpb::{LeaseGrantRequest, PutRequest, RangeRequest};
use caulk_server::proto::mvccpb::{Event, event::EventType};
use futures_util::future::try_join_all;
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

const LEASES: u32 = 1800;
const LEASE_TTL: Duration = Duration::from_secs(4);

const MIXED_ROUNDS: u32 = 3;
const MIXED_KEYS: u32 = 20_000;
const MIXED_LISTS: usize = 10;
const STREAMS: u32 = 50;
const WATCHERS_PER_STREAM: u32 = 20;
const KEYS_PER_WATCHER: u32 = 200;

const DELETED_KEYS: u32 = 1_000_000;
/// A pause may come just after the last answer, when memory is freed.
const AFTERMATH: Duration = Duration::from_millis(500);

/// The first `watched_nodes` each have a watcher of all the keys.
pub async fn expiry(bench: &mut Bench, keys_per_lease: u32, watched_nodes: usize) -> Result<Duration> {
    let (prefix, began) = (&Prefix::empty("leased", LEASES * keys_per_lease, 400), Instant::now());
    let grant = LeaseGrantRequest { id: 0, ttl: LEASE_TTL.as_secs() as i64 };
    let leases = try_join_all((0..LEASES as usize).map(|at| bench.node(at).call(&grant))).await?;
    let (node, mut filled) = (bench.node(0), 0);
    for first in prefix.all().step_by(LEASES as usize) {
        let puts = (first..).zip(&leases).map(async |(number, lease)| {
            node.call(&PutRequest { lease: lease.id, ..prefix.put(number) }).await
        });
        filled = try_join_all(puts).await?.iter().map(|put| revision_of(&put.header)).fold(filled, i64::max);
    }
    let watch = async |node| WatchStream::open(node, vec![prefix.watch(prefix.all(), filled + 1)]).await;
    let streams = try_join_all(bench.nodes.iter().take(watched_nodes).map(watch)).await?;
    bench.begin().await;

    let took =
        try_join_all(streams.into_iter().map(|stream| see_expire(stream, prefix, began + LEASE_TTL))).await?;
    expect_empty(bench, prefix).await.map(|()| took.into_iter().max().unwrap_or_default())
}

/// Returns the time from the first deletion to the last.
async fn see_expire(mut stream: WatchStream, prefix: &Prefix, earliest: Instant) -> Result<Duration> {
    let (mut gone, mut first_at) = (BTreeSet::new(), None);
    while gone.len() < prefix.all().len() {
        for event in next_events(&mut stream).await?.1 {
            ensure!(*first_at.get_or_insert_with(Instant::now) >= earliest, "a lease expired early");
            let number = prefix.number_of(&event.kv.as_ref().context("an event has no key")?.key)?;
            ensure!(
                event.r#type() == EventType::Delete && gone.insert(number),
                "key {number} has a wrong event"
            );
        }
    }
    Ok(first_at.map(|at| at.elapsed()).unwrap_or_default())
}

pub async fn mixed(bench: &mut Bench) -> Result<Duration> {
    let mut prefixes = Vec::new();
    for round in 0..MIXED_ROUNDS {
        let mut prefix = Prefix::empty(&format!("round-{round}"), MIXED_KEYS, 400);
        let before = revision_of(&bench.node(0).call(&prefix.range(0..1)).await?.header);
        prefix.fill(bench.node(0)).await?;
        prefixes.push((prefix, before + 1));
    }
    bench.begin().await;
    let mut slowest = Duration::ZERO;
    for (prefix, start) in &prefixes {
        let watchers = (0..STREAMS).map(|stream| {
            let firsts = (0..WATCHERS_PER_STREAM)
                .map(|at| (stream * WATCHERS_PER_STREAM + at) * KEYS_PER_WATCHER % MIXED_KEYS);
            let ranges = firsts.map(|first| first..first + KEYS_PER_WATCHER).collect();
            replay(bench.node(stream as usize), prefix, ranges, *start)
        });
        let lists_and_deletion = async {
            try_join_all((0..MIXED_LISTS).map(|at| list(bench.node(at), prefix))).await?;
            delete(bench.node(1), prefix).await
        };
        let round = async { tokio::try_join!(try_join_all(watchers), lists_and_deletion) };
        slowest = slowest.max(timed(round).await?.1);
        expect_empty(bench, prefix).await?;
    }
    Ok(slowest)
}

pub async fn watched_deletion(bench: &mut Bench) -> Result<Duration> {
    let mut prefix = Prefix::empty("doomed", DELETED_KEYS, 4);
    prefix.fill(bench.node(0)).await?;
    let watch = async |node| WatchStream::open(node, vec![prefix.watch(prefix.all(), 0)]).await;
    let mut streams = try_join_all(bench.nodes.iter().map(watch)).await?;
    bench.begin().await;
    let (revision, took) = timed(delete(bench.node(1), &prefix)).await?;
    for stream in &mut streams {
        let mut events = Vec::new();
        while events.is_empty() {
            events = next_events(stream).await?.1;
        }
        ensure!(
            check_deletion(&events, &prefix, prefix.all())? == revision,
            "the deletion has two revisions"
        );
    }
    expect_empty(bench, &prefix).await.map(|()| took)
}

async fn list(node: &Pool, prefix: &Prefix) -> Result<()> {
    let answer = node.call(&prefix.range(prefix.all())).await?;
    let listed = answer.kvs.iter().map(|kv| prefix.version_of(kv)).collect::<Result<Vec<_>>>()?;
    ensure!(prefix.versions_at(prefix.all(), i64::MAX).eq(listed), "a list is wrong");
    Ok(())
}

/// Returns the deletion's revision.
async fn delete(node: &Pool, prefix: &Prefix) -> Result<i64> {
    let answer = node.call(&prefix.delete(prefix.all())).await?;
    ensure!(answer.deleted == i64::from(prefix.all().end), "{} keys were deleted", answer.deleted);
    Ok(revision_of(&answer.header))
}

/// Watches each range from `start`, until it has seen every key put and then deleted.
async fn replay(node: &Pool, prefix: &Prefix, ranges: Vec<Range<u32>>, start: i64) -> Result<()> {
    let watches = ranges.iter().map(|numbers| prefix.watch(numbers.clone(), start)).collect();
    let mut stream = WatchStream::open(node, watches).await?;
    let mut seen = vec![Vec::new(); ranges.len()];
    while seen.iter().zip(&ranges).any(|(events, numbers)| events.len() < 2 * numbers.len()) {
        let (place, events) = next_events(&mut stream).await?;
        seen[place].extend(events);
    }
    for (events, numbers) in seen.iter().zip(ranges) {
        let (puts, deletions) = events.split_at(numbers.len());
        let mut due: Vec<_> = prefix.versions_at(numbers.clone(), i64::MAX).collect();
        due.sort_by_key(|&(number, revision)| (revision, number));
        let put = puts.iter().flat_map(|event| &event.kv).map(|kv| prefix.version_of(kv));
        ensure!(put.collect::<Result<Vec<_>>>()? == due, "a watcher was told of the wrong puts");
        check_deletion(deletions, prefix, numbers)?;
    }
    Ok(())
}

/// The events must delete just these keys, at one revision, and show what each was. Returns that revision.
fn check_deletion(events: &[Event], prefix: &Prefix, numbers: Range<u32>) -> Result<i64> {
    ensure!(events.len() == numbers.len(), "a watcher was told of {} deletions", events.len());
    let revision = events[0].kv.as_ref().map_or(0, |kv| kv.mod_revision);
    for (event, due) in events.iter().zip(prefix.versions_at(numbers, i64::MAX)) {
        let (kv, previous) = event.kv.as_ref().zip(event.prev_kv.as_ref()).context("an event lacks a key")?;
        let is_deletion = event.r#type() == EventType::Delete && kv.mod_revision == revision;
        let is_right = is_deletion && kv.key == previous.key && prefix.version_of(previous)? == due;
        ensure!(is_right, "a watcher was told wrongly of the deletion of {:?}", kv.key);
    }
    Ok(revision)
}

async fn next_events(stream: &mut WatchStream) -> Result<(usize, Vec<Event>)> {
    let next = timeout(TIMEOUT, stream.next()).await.context("a watch has stalled")??;
    let (place, response) = next.filter(|(_, response)| !response.canceled).context("a watch has ended")?;
    Ok((place, response.events))
}

async fn expect_empty(bench: &Bench, prefix: &Prefix) -> Result<()> {
    sleep(AFTERMATH).await;
    let request = RangeRequest { count_only: true, ..prefix.range(prefix.all()) };
    let left = bench.node(0).call(&request).await?.count;
    ensure!(left == 0, "{left} keys are left");
    Ok(())
}
