//! `caulk-lab fan-out`: thousands of watchers of one prefix, and a reader that has nothing to do with them.
//!
//! The writer puts the prefix's keys in order, each once. So every watcher must be shown just those, with their revisions.

use super::prefix::Prefix;
use super::{TIMEOUT, UnderTest};
use crate::Findings;
use crate::grpc::{Pool, WatchStream};
use crate::load::revision_of;
use crate::usage::Usage;
use anyhow::{Context, Result, ensure};
use caulk_server::units::{format_size, parse_duration};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep_until, timeout};

const OPENED_AT_ONCE: usize = 64;
const READ_EVERY: Duration = Duration::from_millis(7);

/// Time the events of many watchers of one prefix, and unrelated reads meanwhile, checking every answer
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    under_test: UnderTest,
    /// The size of the cluster. All calls go to its first member
    #[arg(long, default_value_t = 5)]
    nodes: usize,
    /// How many connections the watchers have
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    connections: u32,
    /// How many streams each of those has
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    streams: u32,
    /// How many watches each stream has
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    watches: u32,
    /// The size of each value
    #[arg(long, default_value_t = 400)]
    value_bytes: usize,
    /// Writes a second
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// For how long it writes
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "10s")]
    duration: Duration,
}

/// Times count from when a write or a read was due.
#[derive(Serialize)]
pub struct Report {
    events: usize,
    event_p50_ms: f64,
    event_p99_ms: f64,
    read_p50_ms: f64,
    read_p99_ms: f64,
    wrong_watchers: usize,
    /// Of all nodes.
    cpu_us_per_event: f64,
    peak_memory_bytes: u64,
}

struct Run {
    args: Args,
    prefix: Prefix,
    start: Instant,
}

/// The revision and the lateness of each event of one watch.
type Shown = Vec<(i64, Duration)>;

#[tokio::main(worker_threads = 8)]
pub async fn run(args: Args) -> Result<Report> {
    let (cluster, endpoints) = args.under_test.found(args.nodes).await?;
    let connect = async || {
        let pool = Pool::new([endpoints[0].clone()], TIMEOUT, &Handle::current());
        pool.settle().await;
        pool
    };
    let writes = (args.duration * args.rate).as_secs().max(1).try_into()?;
    let (prefix, mut unrelated) =
        (Prefix::empty("watched", writes, args.value_bytes), Prefix::empty("unrelated", 1, args.value_bytes));
    let (writer, reader) = (connect().await, connect().await);
    unrelated.fill(&writer).await?;

    let pools: Vec<_> =
        stream::iter(0..args.connections).map(|_| connect()).buffer_unordered(OPENED_AT_ONCE).collect().await;
    let opening = pools.iter().cycle().take(pools.len() * args.streams as usize);
    let opening = stream::iter(opening).map(|pool| open(pool, &prefix, args.watches as usize));
    let streams: Vec<_> = opening.buffer_unordered(OPENED_AT_ONCE).try_collect().await?;

    let before = Usage::of_all(cluster.pids())?;
    let run = Arc::new(Run { args, prefix, start: Instant::now() + Duration::from_millis(200) });
    let listeners = Vec::from_iter(streams.into_iter().map(|each| tokio::spawn(run.clone().listen(each))));
    let (revisions, reads) = tokio::try_join!(run.write(&writer), run.read(&reader, &unrelated))?;
    let shown = try_join_all(listeners.into_iter().map(async |listener| listener.await?)).await?.concat();
    let after = Usage::of_all(cluster.pids())?;

    let is_wrong = |shown: &&Shown| shown.iter().map(|(revision, _)| revision).ne(&revisions);
    let lateness = Vec::from_iter(shown.iter().flatten().map(|&(_, late)| late));
    let events = lateness.len();
    let ([event_p50_ms, event_p99_ms], [read_p50_ms, read_p99_ms]) = (quantiles(lateness), quantiles(reads));
    Ok(Report {
        events,
        event_p50_ms,
        event_p99_ms,
        read_p50_ms,
        read_p99_ms,
        wrong_watchers: shown.iter().filter(is_wrong).count(),
        cpu_us_per_event: (after.cpu_seconds - before.cpu_seconds) * 1e6 / events as f64,
        peak_memory_bytes: after.peak_memory_bytes,
    })
}

async fn open(pool: &Pool, prefix: &Prefix, watches: usize) -> Result<WatchStream> {
    let mut stream = WatchStream::open(pool, vec![prefix.watch(prefix.all(), 0); watches]).await?;
    for _ in 0..watches {
        let (_, answer) = pool.in_time(stream.next()).await?.context("a stream ended")?;
        ensure!(answer.created && !answer.canceled, "a watch was refused: {}", answer.cancel_reason);
    }
    Ok(stream)
}

fn quantiles(mut times: Vec<Duration>) -> [f64; 2] {
    times.sort_unstable();
    [50, 99].map(|percent| times[times.len() * percent / 100].as_secs_f64() * 1e3)
}

impl Run {
    fn due(&self, number: u32) -> Instant {
        self.start + Duration::from_secs(number.into()) / self.args.rate
    }

    async fn write(&self, node: &Pool) -> Result<Vec<i64>> {
        let mut revisions = Vec::new();
        for number in self.prefix.all() {
            sleep_until(self.due(number)).await;
            revisions.push(revision_of(&node.call(&self.prefix.put(number)).await?.header));
        }
        Ok(revisions)
    }

    async fn read(&self, node: &Pool, unrelated: &Prefix) -> Result<Vec<Duration>> {
        let read = async |turn| {
            let due = self.start + READ_EVERY * turn;
            sleep_until(due).await;
            let answer = node.call(&unrelated.range(unrelated.all())).await?;
            let found = answer.kvs.iter().map(|kv| unrelated.version_of(kv)).collect::<Result<Vec<_>>>()?;
            ensure!(unrelated.versions_at(unrelated.all(), i64::MAX).eq(found), "a read was wrong");
            Ok(due.elapsed())
        };
        try_join_all((0..=self.args.duration.div_duration_f64(READ_EVERY) as u32).map(read)).await
    }

    async fn listen(self: Arc<Self>, mut stream: WatchStream) -> Result<Vec<Shown>> {
        let mut watches = vec![Shown::new(); self.args.watches as usize];
        let mut owed = watches.len() * self.prefix.all().len();
        while owed > 0 {
            let next = timeout(TIMEOUT, stream.next()).await.context("a watch was not shown every write")?;
            let (place, response) = next?.context("a stream ended")?;
            for event in &response.events {
                let (number, revision) =
                    self.prefix.version_of(event.kv.as_ref().context("an event has no key")?)?;
                ensure!(number as usize == watches[place].len(), "a watch was shown a write out of turn");
                watches[place].push((revision, self.due(number).elapsed()));
                owed -= 1;
            }
        }
        Ok(watches)
    }
}

impl Findings for Report {
    fn held(&self) -> bool {
        self.wrong_watchers == 0
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Report { events, event_p50_ms, event_p99_ms, read_p50_ms, read_p99_ms, wrong_watchers, .. } =
            self;
        let (cpu, memory) = (self.cpu_us_per_event, format_size(self.peak_memory_bytes));
        write!(
            f,
            "{events} events, {wrong_watchers} watchers shown wrong ones; p50 {event_p50_ms:.1} ms, p99 {event_p99_ms:.1} ms; \
             unrelated reads p50 {read_p50_ms:.1} ms, p99 {read_p99_ms:.1} ms; {cpu:.2} µs of CPU an event; peak memory {memory}"
        )
    }
}
