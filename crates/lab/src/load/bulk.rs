//! Work on a whole store at once, before and after a load: creating its keys, filling its log, reading it back.

use super::calls::{operation, outcome_of, put_request, read_keys, revision_of};
use super::keys::{Keys, Outcome, Shape};
use crate::grpc::{Endpoint, Failure, Pool};
use anyhow::{Context, Result, ensure};
use caulk_server::proto::etcdserverpb::{self as pb, request_op::Request};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;

/// Well under etcd's limit on a request, even if the values are of the longest kind.
const BATCH_BYTES: usize = 200_000;
/// etcd's limit on the operations of a transaction.
const BATCH_KEYS: usize = 128;
const CALLS_AT_ONCE: usize = 8;
/// Where each commit takes an fsync window, eight at once would create the usual keys in over three minutes.
const CREATIONS_AT_ONCE: usize = 64;
/// A put's entry takes at least this much of the log, besides its value.
const ENTRY_BYTES: usize = 96;
const TIMEOUT: Duration = Duration::from_secs(15);
/// Longer than any outage that a cluster may take to get over.
const PATIENCE: Duration = Duration::from_secs(45);

async fn connect(endpoints: &[Endpoint]) -> Pool {
    let pool = Pool::new(endpoints.iter().cloned(), TIMEOUT, &Handle::current());
    pool.settle().await;
    pool
}

async fn retry<T, F: Future<Output = Result<T, Failure>>>(attempt: impl Fn() -> F) -> Result<T, Failure> {
    let began = Instant::now();
    loop {
        match attempt().await {
            Err(_) if began.elapsed() < PATIENCE => tokio::time::sleep(Duration::from_millis(20)).await,
            result => return result,
        }
    }
}

fn batches(keys: &Keys, most: usize) -> Vec<Range<u32>> {
    let (count, size) = (keys.shape.keys, (BATCH_BYTES / keys.shape.value_bytes).clamp(1, most));
    (0..count).step_by(size).map(|first| first..count.min(first + size as u32)).collect()
}

/// Those of `endpoints` that accept a connection. None is an error.
pub async fn reachable(endpoints: &[Endpoint]) -> Result<Vec<Endpoint>> {
    let live = connect(endpoints).await.connected();
    ensure!(!live.is_empty(), "no endpoint accepts a connection; check the addresses and certificates");
    Ok(live)
}

/// Waits until every endpoint accepts a connection.
pub async fn gather(endpoints: &[Endpoint], patience: Duration) -> Result<()> {
    let (pool, began) = (connect(endpoints).await, Instant::now());
    while pool.connected().len() < endpoints.len() {
        ensure!(began.elapsed() < patience, "only {} nodes have started", pool.connected().len());
        pool.settle().await;
    }
    Ok(())
}

/// Which of `endpoints` leads, once one does.
pub async fn leader(endpoints: &[Endpoint]) -> Result<usize> {
    let pool = |endpoint: &Endpoint| Pool::new([endpoint.clone()], TIMEOUT, &Handle::current());
    let pools: Vec<_> = endpoints.iter().map(pool).collect();
    let ask = || async {
        let mut leader = None;
        for (at, pool) in pools.iter().enumerate() {
            let status: pb::StatusResponse = pool.call(&pb::StatusRequest {}).await?;
            if status.header.is_some_and(|header| header.member_id == status.leader) {
                leader = Some(at);
            }
        }
        leader.ok_or(Failure::TimedOut)
    };
    retry(ask).await.context("found no leader")
}

/// Gives every key a fresh value.
pub async fn populate(endpoints: &[Endpoint], keys: &Keys) -> Result<()> {
    put_batches(endpoints, keys, batches(keys, BATCH_KEYS).into_iter()).await
}

/// Does that again and again, until `goal` is reached. No write is under way when it returns.
pub async fn populate_until<T>(
    endpoints: &[Endpoint],
    keys: &Keys,
    goal: impl Future<Output = Result<T>>,
) -> Result<T> {
    let is_over = AtomicBool::new(false);
    let runs = batches(keys, BATCH_KEYS).into_iter().cycle().take_while(|_| !is_over.load(Relaxed));
    let goal = goal.inspect(|_| is_over.store(true, Relaxed));
    Ok(tokio::try_join!(goal, put_batches(endpoints, keys, runs))?.0)
}

async fn put_batches(
    endpoints: &[Endpoint],
    keys: &Keys,
    runs: impl Iterator<Item = Range<u32>>,
) -> Result<()> {
    let pool = &connect(endpoints).await;
    stream::iter(runs)
        .map(|run| retry(move || put_batch(pool, keys, run.clone())))
        .buffer_unordered(CREATIONS_AT_ONCE)
        .try_collect()
        .await
        .context("could not create the keys")
}

async fn put_batch(pool: &Pool, keys: &Keys, run: Range<u32>) -> Result<(), Failure> {
    let mut random = fastrand::Rng::new();
    let writes: Vec<_> = run.map(|key| keys.begin_write(key, &mut random)).collect();
    let success = writes.iter().map(|write| operation(Request::RequestPut(put_request(write)))).collect();
    let answer = pool.call(&pb::TxnRequest { success, ..Default::default() }).await;
    for write in &writes {
        let outcome = match &answer {
            Ok(answer) => Outcome::Acknowledged { revision: revision_of(&answer.header), guarded: false },
            Err(failure) => outcome_of(failure),
        };
        keys.end_write(write, outcome);
    }
    answer.map(drop)
}

/// Lengthens the log by `bytes`, and the state by almost nothing: one key is overwritten with large values.
pub async fn fill_log(endpoints: &[Endpoint], bytes: u64) -> Result<()> {
    // A small log should still be made of many entries.
    let value_bytes = (bytes / 256).clamp(1, BATCH_BYTES as u64);
    put_ballast(endpoints, (0..bytes / value_bytes).map(|_| value_bytes as usize), CALLS_AT_ONCE).await
}

/// The same with values of the sizes that a load will write, which takes longer. How much of a segment has to be written
/// twice depends on what it held before it was recycled, so disk bytes are measured after this.
pub async fn fill_log_like(endpoints: &[Endpoint], bytes: u64, shape: Shape) -> Result<()> {
    let (entries, mut random) = (bytes / (shape.value_bytes + ENTRY_BYTES) as u64, fastrand::Rng::new());
    let sizes = (0..entries).map(move |_| shape.draw_value_bytes(&mut random));
    put_ballast(endpoints, sizes, (CALLS_AT_ONCE * BATCH_BYTES / shape.value_bytes).max(1)).await
}

async fn put_ballast(
    endpoints: &[Endpoint],
    sizes: impl Iterator<Item = usize>,
    at_once: usize,
) -> Result<()> {
    let pool = &connect(endpoints).await;
    let put = |value_bytes: usize| async move {
        let mut value = vec![0; value_bytes];
        fastrand::fill(&mut value);
        let request =
            pb::PutRequest { key: "/bench/ballast".into(), value: value.into(), ..Default::default() };
        pool.call(&request).await.map(drop)
    };
    let filled = stream::iter(sizes)
        .map(|value_bytes| retry(move || put(value_bytes)))
        .buffer_unordered(at_once)
        .try_collect::<()>();
    filled.await.and(retry(|| put(0)).await).context("could not fill the log")
}

/// Puts a value that can be searched for in the log, where it may then be more than once.
pub async fn plant(endpoints: &[Endpoint], value: String) -> Result<()> {
    let request = pb::PutRequest { key: "/bench/planted".into(), value: value.into(), ..Default::default() };
    let pool = connect(endpoints).await;
    retry(|| pool.call(&request)).await.map(drop).context("could not plant a value")
}

/// Reads every key through one endpoint. Returns how many of them lack an acknowledged write.
pub async fn read_back(endpoint: &Endpoint, keys: &Keys) -> Result<u64> {
    let pool = &connect(std::slice::from_ref(endpoint)).await;
    stream::iter(batches(keys, usize::MAX))
        .map(|run| retry(move || read_keys(pool, keys, run.clone())))
        .buffer_unordered(CALLS_AT_ONCE)
        .try_fold(0, |lost, more| async move { Ok(lost + more) })
        .await
        .with_context(|| format!("could not read the keys back from {endpoint}"))
}

/// Returns as soon as a linearizable read succeeds.
pub async fn first_read(endpoints: &[Endpoint], keys: &Keys) -> Result<()> {
    let pool = Pool::new(endpoints.iter().cloned(), TIMEOUT, &Handle::current());
    retry(|| read_keys(&pool, keys, 0..1)).await.map(drop).context("no read succeeded")
}
