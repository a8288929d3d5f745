//! The scenarios that read at old revisions.

use super::prefix::{Prefix, Version};
use super::{Bench, timed};
use crate::grpc::Pool;
use crate::load::{Keys, revision_of};
use anyhow::{Result, ensure};
use caulk_server::proto::etcdserverpb::RangeRequest;
use futures_util::future::try_join_all;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

const LISTED_KEYS: u32 = 10_000;
const VALUE_BYTES: usize = 400;
const LISTS: u32 = 40;
const PAGE_KEYS: usize = 500;
const BETWEEN_PAGES: Duration = Duration::from_secs(1);
const AGE_IN_WRITES: i64 = 480_000;

struct Page {
    first: u32,
    revision: i64,
    count: i64,
    versions: Vec<Version>,
    took: Duration,
}

pub async fn lists(bench: &mut Bench, between_changes: Option<Duration>) -> Result<Duration> {
    let mut prefix = Prefix::empty("listed", LISTED_KEYS, VALUE_BYTES);
    prefix.fill(bench.node(0)).await?;
    bench.begin().await;
    let clients = (0..LISTS).map(|at| list(bench.node(at as usize), &prefix, BETWEEN_PAGES * at / LISTS));
    let (lists, changes) =
        tokio::try_join!(try_join_all(clients), change(bench.node(0), &prefix, between_changes))?;
    // Only now is every change known that a page may have seen.
    changes.into_iter().for_each(|(number, revision, is_put)| prefix.note(number, revision, is_put));
    for Page { first, revision, count, versions, .. } in lists.iter().flatten() {
        let due: Vec<Version> = prefix.versions_at(*first..LISTED_KEYS, *revision).collect();
        let is_right = due.len() as i64 == *count && due.iter().take(PAGE_KEYS).eq(versions);
        ensure!(is_right, "the page from key {first} at revision {revision} is wrong");
    }
    let mut times: Vec<Duration> = lists.iter().flatten().map(|page| page.took).collect();
    times.sort_unstable();
    // A first page is of the present, so it shows what any read costs on this machine.
    let first = lists.iter().map(|pages| pages[0].took).max().unwrap_or_default();
    eprintln!("the median page: {:.1?}; the slowest first page: {first:.1?}", times[times.len() / 2]);
    Ok(times[times.len() - 1])
}

/// As Kubernetes lists: the first page is of the present, and the others are at the first one's revision.
async fn list(node: &Pool, prefix: &Prefix, delay: Duration) -> Result<Vec<Page>> {
    let (mut pages, mut first, mut revision, mut due) = (Vec::new(), 0, 0, Instant::now() + delay);
    loop {
        sleep_until(due).await;
        due += BETWEEN_PAGES;
        let request = RangeRequest { limit: PAGE_KEYS as i64, revision, ..prefix.range(first..LISTED_KEYS) };
        let (answer, took) = timed(async { Ok(node.call(&request).await?) }).await?;
        if revision == 0 {
            revision = revision_of(&answer.header);
        }
        let versions = answer.kvs.iter().map(|kv| prefix.version_of(kv)).collect::<Result<Vec<_>>>()?;
        ensure!(answer.more == (answer.count > versions.len() as i64), "a page has a wrong `more`");
        let next = versions.last().filter(|_| answer.more).map(|&(number, _)| number + 1);
        pages.push(Page { first, revision, count: answer.count, versions, took });
        let Some(next) = next else { return Ok(pages) };
        first = next;
    }
}

/// Changes keys for as long as a list should take. One change in five is a deletion.
async fn change(node: &Pool, prefix: &Prefix, pause: Option<Duration>) -> Result<Vec<(u32, i64, bool)>> {
    let (Some(pause), began) = (pause, Instant::now()) else { return Ok(Vec::new()) };
    let length = BETWEEN_PAGES * (LISTED_KEYS / PAGE_KEYS as u32);
    let turns = (0..length.div_duration_f64(pause) as u32).map(async |turn| {
        sleep_until(began + pause * turn).await;
        let (number, is_put) = (fastrand::u32(prefix.all()), turn % 5 != 0);
        let header = match is_put {
            true => node.call(&prefix.put(number)).await?.header,
            false => node.call(&prefix.delete(number..number + 1)).await?.header,
        };
        anyhow::Ok((number, revision_of(&header), is_put))
    });
    let mut changes = try_join_all(turns).await?;
    changes.sort_by_key(|&(_, revision, _)| revision);
    Ok(changes)
}

/// Each read is made once at the present, and must give the same when that revision has grown old.
pub async fn old_read(bench: &mut Bench) -> Result<Duration> {
    let mut prefix = Prefix::empty("listed", LISTED_KEYS, VALUE_BYTES);
    prefix.fill(bench.node(0)).await?;
    let one = |key| RangeRequest { key, ..Default::default() };
    let loaded = Keys::name;
    let requests = [
        ("a quiet key", one(prefix.key(7))),
        ("a key that never existed", one(prefix.key(LISTED_KEYS))),
        (
            "a page of the quiet prefix",
            RangeRequest { limit: PAGE_KEYS as i64, ..prefix.range(prefix.all()) },
        ),
        ("a key of the load", one(loaded(7))),
        ("the load's busiest key", one(loaded(0))),
        ("20 keys of the load", RangeRequest { range_end: loaded(120), ..one(loaded(100)) }),
    ];
    bench.begin().await;
    let mut answers = Vec::new();
    for (_, request) in &requests {
        answers.push(bench.node(0).call(request).await?);
    }
    let old_at = answers.last().map_or(0, |answer| revision_of(&answer.header)) + AGE_IN_WRITES;
    while revision_of(&bench.node(0).call(&requests[0].1).await?.header) < old_at {
        sleep(Duration::from_millis(100)).await;
    }
    let mut slowest = Duration::ZERO;
    for (at, ((what, request), then)) in requests.into_iter().zip(answers).enumerate() {
        let request = RangeRequest { revision: revision_of(&then.header), ..request };
        let (now, took) = timed(async { Ok(bench.node(at).call(&request).await?) }).await?;
        ensure!(
            (now.kvs, now.count, now.more) == (then.kvs, then.count, then.more),
            "{what} was read wrongly"
        );
        eprintln!("{what}: {took:.1?}");
        slowest = slowest.max(took);
    }
    Ok(slowest)
}
