//! The cases with thousands of watchers that are up to date. Each key is put once, so every watch must be shown just its own, in order.

use super::readers::bystander;
use super::{Figures, SHARING, Stage, TIMEOUT, apart, confirmed, quantiles};
use crate::bulk::prefix::Prefix;
use crate::load::revision_of;
use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout};

const LONG_FOLDER: &str = "registry/example.com/regions/eu-west-1/clusters/production-0042/services";
const WRITE_FOR_SECONDS: u32 = 5;

pub async fn long_prefixes(stage: &Stage, watchers: u32) -> Result<Figures> {
    const RATE: u32 = 2000;
    let keys = RATE * WRITE_FOR_SECONDS;
    // Those beyond the keys that are written only fill the index.
    let each = (keys / watchers).max(1);
    let ranges = Vec::from_iter((0..watchers).map(|watcher| watcher * each..(watcher + 1) * each));
    let mut figures = Figures::new();
    for (folder, names) in
        [("services", ["short_p50_ms", "short_p99_ms"]), (LONG_FOLDER, ["long_p50_ms", "long_p99_ms"])]
    {
        let (lateness, _) = show(stage, Prefix::empty(folder, keys, 100), &ranges, SHARING, RATE).await?;
        figures.extend(quantiles(names, lateness));
    }
    Ok(figures)
}

pub async fn busy_watchers(stage: &Stage, watchers: u32) -> Result<Figures> {
    const RATE: u32 = 40;
    let prefix = Prefix::empty("busy", RATE * WRITE_FOR_SECONDS, 30_000);
    let ranges = vec![prefix.all(); watchers as usize];
    let work = async {
        let (lateness, mut figures) = show(stage, prefix, &ranges, 1, RATE).await?;
        figures.extend(quantiles(["event_p50_ms", "event_p99_ms"], lateness));
        Ok(figures)
    };
    stage.metered(work).await
}

/// Puts every key at `rate`, while each of `ranges` is watched. Returns how late each event was, and the bystander's figures.
async fn show(
    stage: &Stage,
    prefix: Prefix,
    ranges: &[Range<u32>],
    per_connection: usize,
    rate: u32,
) -> Result<(Vec<Duration>, Figures)> {
    let (prefix, writer) = (Arc::new(prefix), stage.connect().await);
    let (pools, mut streams) = (stage.connections(ranges.len().div_ceil(per_connection)).await, Vec::new());
    for (pool, ranges) in pools.iter().zip(ranges.chunks(per_connection)) {
        let watches = ranges.iter().map(|range| prefix.watch(range.clone(), 0)).collect();
        streams.push((confirmed(pool, watches).await?, ranges.to_vec(), prefix.clone()));
    }
    let start = Instant::now() + Duration::from_millis(200);
    let due = move |number: u32| start + Duration::from_secs(number.into()) / rate;
    let listeners = apart(streams.into_iter().map(|(mut stream, ranges, prefix)| async move {
        let owed =
            ranges.iter().flat_map(Range::clone).filter(|number| prefix.all().contains(number)).count();
        let (mut shown, mut last) = (Vec::new(), vec![0; ranges.len()]);
        while shown.len() < owed {
            let next = timeout(TIMEOUT, stream.next()).await.context("a watch was not shown every write")?;
            let (place, response) = next?.context("a stream ended")?;
            for event in &response.events {
                let (number, revision) =
                    prefix.version_of(event.kv.as_ref().context("an event has no key")?)?;
                let is_in_turn = std::mem::replace(&mut last[place], revision) < revision;
                ensure!(is_in_turn && ranges[place].contains(&number), "a watch was shown a wrong event");
                shown.push((number, revision, due(number).elapsed()));
            }
        }
        Ok(shown)
    }));
    let writes = try_join_all(prefix.all().map(async |number| {
        sleep_until(due(number)).await;
        anyhow::Ok(revision_of(&writer.call(&prefix.put(number)).await?.header))
    }));
    let (shown, revisions, figures) =
        tokio::try_join!(listeners, writes, bystander(stage, due(prefix.all().end)))?;
    let shown = shown.concat();
    ensure!(
        shown.iter().all(|&(number, at, _)| revisions[number as usize] == at),
        "an event had a wrong revision"
    );
    Ok((shown.into_iter().map(|(.., late)| late).collect(), figures))
}
