//! The cases in which watches and Tails are served from the log. What counts is how much of that is read.

use super::{Figures, SHARING, Stage, TIMEOUT, apart, quantiles};
use crate::bulk::prefix::{Prefix, Version};
use crate::grpc::{Pool, Replies, WatchStream};
use anyhow::{Context, Result, ensure};
use caulk_server::proto::caulk::{AppendRequest, ReadResponse, Record, TailRequest};
use caulk_server::proto::etcdserverpb::WatchCreateRequest;
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout};

/// Each event with the version that it replaced.
type Shown = Vec<(Version, Option<Version>)>;

/// What each watch is shown, until they have had `events` in all.
async fn follow(
    pool: &Pool,
    prefix: &Prefix,
    watches: Vec<WatchCreateRequest>,
    events: usize,
) -> Result<Vec<Shown>> {
    let (mut shown, mut count) = (vec![Shown::new(); watches.len()], 0);
    let mut stream = WatchStream::open(pool, watches).await?;
    while count < events {
        let next = timeout(TIMEOUT, stream.next()).await.context("a watch was not shown every write")?;
        let (place, response) = next?.context("a stream ended")?;
        ensure!(!response.canceled, "a watch was ended: {}", response.cancel_reason);
        count += response.events.len();
        for event in response.events {
            let previous = event.prev_kv.map(|kv| prefix.version_of(&kv)).transpose()?;
            shown[place].push((prefix.version_of(&event.kv.context("an event has no key")?)?, previous));
        }
    }
    Ok(shown)
}

/// A disk that allows so many reads a second gives the watch that many times `events_per_read`.
pub async fn previous_values(stage: &Stage, keys: u32) -> Result<Figures> {
    let (node, mut prefix) = (stage.connect().await, Prefix::empty("pods", keys, 2000));
    prefix.fill(&node).await?;
    let (listed_at, mut changed) = (prefix.last_revision(), Vec::from_iter(prefix.all()));
    fastrand::shuffle(&mut changed);
    changed.truncate(changed.len().div_ceil(3));
    prefix.put_all(&node, &changed).await?;
    let at = |number, revision| prefix.versions_at(number..number + 1, revision).next();
    let mut expected: Shown =
        changed.iter().flat_map(|&it| Some((at(it, i64::MAX)?, at(it, listed_at)))).collect();
    expected.sort_by_key(|&((_, revision), _)| revision);
    let work = async {
        let shown =
            follow(&node, &prefix, vec![prefix.watch(prefix.all(), listed_at + 1)], changed.len()).await?;
        ensure!(shown == [expected], "the watch was shown wrong events");
        Ok(Figures::new())
    };
    let mut figures = stage.metered(work).await?;
    figures.insert("events_per_read", changed.len() as f64 / figures["file_reads"].max(1.0));
    Ok(figures)
}

pub async fn resumed_watches(stage: &Stage, watches: u32) -> Result<Figures> {
    let (node, mut quiet) = (stage.connect().await, Prefix::empty("quiet", watches, 16));
    Prefix::empty("other", 50_000, 4000).fill(&node).await?;
    quiet.fill(&node).await?;
    let numbers = Vec::from_iter(quiet.all());
    let pools = stage.connections(numbers.len().div_ceil(SHARING).min(SHARING)).await;
    let resume = async |(numbers, pool): (&[u32], _)| {
        let watch =
            |&number| WatchCreateRequest { key: quiet.key(number), start_revision: 2, ..Default::default() };
        let shown = follow(pool, &quiet, numbers.iter().map(watch).collect(), numbers.len()).await?;
        let owed =
            |&number| Shown::from_iter(quiet.versions_at(number..number + 1, i64::MAX).map(|it| (it, None)));
        ensure!(numbers.iter().map(owed).eq(shown), "a watch was shown wrong events");
        Ok(())
    };
    let all =
        futures_util::future::try_join_all(numbers.chunks(SHARING).zip(pools.iter().cycle()).map(resume));
    stage.metered(async { all.await.map(|_| Figures::new()) }).await
}

pub async fn tails(stage: &Stage, tails: u32) -> Result<Figures> {
    const APPENDS: u32 = 1000;
    const BETWEEN_APPENDS: Duration = Duration::from_millis(5);
    let (node, pools) = (stage.connect().await, stage.connections((tails as usize).div_ceil(SHARING)).await);
    let record = |number: u32| number.to_le_bytes().repeat(64);
    let append = async |number| {
        let answer = node.call(&AppendRequest { data: record(number).into(), after: None }).await?;
        answer.receipt.context("an append has no receipt")
    };
    let request = TailRequest { from: append(0).await?.index, after: None };
    let mut streams = Vec::new();
    for pool in pools.iter().cycle().take(tails as usize) {
        streams.push(pool.subscribe(&request).await?);
    }
    let (tell, told) = tokio::sync::watch::channel(Vec::new());
    let listeners = apart(streams.into_iter().map(|stream| (stream, told.clone())).map(
        |(mut stream, told)| async move {
            let mut shown = Vec::new();
            for_each_record(&mut stream, APPENDS, |number, it| {
                ensure!(it.data == record(number), "a Tail was shown a wrong record");
                let sent: Option<Instant> = told.borrow().get((number as usize).wrapping_sub(1)).copied();
                shown.extend(sent.map(|sent| (number, it.receipt, sent.elapsed())));
                Ok(())
            })
            .await?;
            Ok(shown)
        },
    ));
    let appends = async {
        let (start, mut receipts) = (Instant::now(), vec![None]);
        for number in 1..APPENDS {
            sleep_until(start + BETWEEN_APPENDS * number).await;
            tell.send_modify(|sent| sent.push(Instant::now()));
            receipts.push(Some(append(number).await?));
        }
        Ok(receipts)
    };
    let work = async {
        let (shown, receipts) = tokio::try_join!(listeners, appends)?;
        let is_right =
            shown.iter().flatten().all(|(number, receipt, _)| *receipt == receipts[*number as usize]);
        ensure!(is_right, "a Tail was shown a wrong receipt");
        Ok(quantiles(["record_p50_ms", "record_p99_ms"], shown.iter().flatten().map(|it| it.2).collect()))
    };
    stage.metered(work).await
}

async fn for_each_record(
    tail: &mut Replies<ReadResponse>,
    count: u32,
    mut visit: impl FnMut(u32, Record) -> Result<()>,
) -> Result<()> {
    let mut number = 0;
    while number < count {
        let page = timeout(TIMEOUT, tail.next()).await.context("a Tail was not shown every record")?;
        for record in page?.context("a Tail ended")?.records {
            visit(number, record)?;
            number += 1;
        }
    }
    Ok(())
}
