//! `caulk-lab cliffs`: ordinary loads on which some release of caulk was far slower than etcd.
//!
//! Each case has a fresh cluster, checks every answer, and reports a few figures. Counts, such as reads of the disk, are
//! the same on a busy machine, and tests rely only on those.

mod crowds;
mod history;
mod overload;
mod readers;
mod writers;

use crate::Findings;
use crate::bulk::UnderTest;
use crate::cluster::{Cluster, Options};
use crate::grpc::{Endpoint, Pool, WatchStream};
use crate::usage::Usage;
use anyhow::{Context, Result, ensure};
use caulk_server::proto::etcdserverpb::WatchCreateRequest;
use clap::ValueEnum;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::time::Instant;

const TIMEOUT: Duration = Duration::from_secs(120);
/// How many callers, streams or Tails share a connection, and how many watches a stream.
const SHARING: usize = 50;

/// Repeat the loads on which caulk was once far slower than etcd, checking every answer
#[derive(clap::Args)]
pub struct Args {
    /// [default: all that the program can run]
    #[arg(value_enum, value_name = "CASE")]
    cases: Vec<Case>,
    #[command(flatten)]
    under_test: UnderTest,
    /// The size of the cluster. [default: 1 for watches and reads, and 3 or 5 for the others]
    #[arg(long)]
    nodes: Option<usize>,
    /// In place of the number that each case's description begins with
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    size: Option<u32>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Case {
    /// 5,000 watchers each have a range of their own, under a short folder and then under a long one
    LongPrefixes,
    /// 1,000 callers read single keys at an old revision, beside another client's puts
    OldKeys,
    /// 100,000 keys of 2 kB, and a watch with previous values that is a third as many changes behind
    PreviousValues,
    /// 20,000 watches of quiet keys resume from before 200 MB of other writes
    ResumedWatches,
    /// 1,000 Tails follow 200 appends a second. etcd has no Tails
    Tails,
    /// 1,000 watchers are sent 40 values of 30 kB a second, beside another client's puts
    BusyWatchers,
    /// 16 callers list 28 MB again and again, beside another client's puts
    LargeLists,
    /// 3 times as many puts as five members on one core can answer, each with a deadline of a second
    Deadlines,
    /// 150,000 leases of 6 s are renewed through three members on one core, and none may end
    Renewals,
    /// 50 percent of the processors are kept busy by another program, beside 300 puts a second
    BusyMachine,
    /// 80 ms lie between three members, there and back, and 400 clients put 100 kB each. Not for etcd
    FarMembers,
    /// 500 puts a second beside a follower's serializable reads, after a lone client's puts. Set TMPDIR to try another disk
    LightLoad,
}

/// Each name ends with its unit.
type Figures = BTreeMap<&'static str, f64>;

#[derive(Serialize)]
pub struct Report {
    rows: Vec<Row>,
}

#[derive(Serialize)]
struct Row {
    case: Case,
    figures: Figures,
    /// A wrong answer, or an error.
    failure: Option<String>,
}

/// What a case works with.
struct Stage {
    cluster: Cluster,
    endpoints: Vec<Endpoint>,
    size: Option<u32>,
}

#[tokio::main(worker_threads = 8)]
pub async fn run(args: Args) -> Result<Report> {
    let can_run = |case: &Case| !args.under_test.is_etcd() || !matches!(case, Case::Tails | Case::FarMembers);
    ensure!(args.cases.iter().all(can_run), "etcd has no Tails, and its links cannot be made longer");
    let all = Case::value_variants().iter().filter(|case| can_run(case));
    let mut rows = Vec::new();
    for case in if args.cases.is_empty() { all.copied().collect() } else { args.cases } {
        let (nodes, links) = (args.nodes.unwrap_or(case.usual_nodes()), case == Case::FarMembers);
        let (cluster, endpoints) =
            args.under_test.found_with(Options { nodes, links, ..Options::default() }).await?;
        let result = case.run(&Stage { cluster, endpoints, size: args.size }).await;
        let failure = result.as_ref().err().map(|error| format!("{error:#}"));
        rows.push(Row { case, figures: result.unwrap_or_default(), failure });
    }
    Ok(Report { rows })
}

impl Case {
    fn usual_nodes(self) -> usize {
        match self {
            Case::Deadlines | Case::BusyMachine | Case::LightLoad => 5,
            Case::Renewals | Case::FarMembers => 3,
            _ => 1,
        }
    }

    async fn run(self, stage: &Stage) -> Result<Figures> {
        let size = |usual| stage.size.unwrap_or(usual);
        match self {
            Case::LongPrefixes => crowds::long_prefixes(stage, size(5000)).await,
            Case::OldKeys => readers::old_keys(stage, size(1000)).await,
            Case::PreviousValues => history::previous_values(stage, size(100_000)).await,
            Case::ResumedWatches => history::resumed_watches(stage, size(20_000)).await,
            Case::Tails => history::tails(stage, size(1000)).await,
            Case::BusyWatchers => crowds::busy_watchers(stage, size(1000)).await,
            Case::LargeLists => readers::large_lists(stage, size(16)).await,
            Case::Deadlines => overload::deadlines(stage, size(3)).await,
            Case::Renewals => overload::renewals(stage, size(150_000)).await,
            Case::BusyMachine => writers::busy_machine(stage, size(50)).await,
            Case::FarMembers => writers::far_members(stage, size(80)).await,
            Case::LightLoad => writers::light_load(stage, size(500)).await,
        }
    }
}

impl Stage {
    /// A new connection to the first member.
    async fn connect(&self) -> Pool {
        let pool = Pool::new([self.endpoints[0].clone()], TIMEOUT, &Handle::current());
        pool.settle().await;
        pool
    }

    async fn connections(&self, count: usize) -> Vec<Pool> {
        let mut pools = Vec::new();
        for _ in 0..count {
            pools.push(self.connect().await);
        }
        pools
    }

    /// Of the first member.
    fn usage(&self) -> Result<Usage> {
        Usage::of(self.cluster.pids()[0])
    }

    /// Does `work`, and adds what that cost the first member to its figures.
    async fn metered(&self, work: impl Future<Output = Result<Figures>>) -> Result<Figures> {
        let (before, began) = (self.usage()?, Instant::now());
        let (mut figures, after) = (work.await?, self.usage()?);
        figures.extend([
            ("took_s", began.elapsed().as_secs_f64()),
            ("cpu_s", after.cpu_seconds - before.cpu_seconds),
            ("file_reads", (after.read_calls - before.read_calls) as f64),
            ("file_read_mb", (after.file_read_bytes - before.file_read_bytes) as f64 / 1e6),
            ("peak_memory_mb", after.peak_memory_bytes as f64 / 1e6),
        ]);
        Ok(figures)
    }
}

/// For watches from now on. It returns once all are confirmed.
async fn confirmed(pool: &Pool, watches: Vec<WatchCreateRequest>) -> Result<WatchStream> {
    let (count, mut stream) = (watches.len(), WatchStream::open(pool, watches).await?);
    for _ in 0..count {
        let (_, answer) = pool.in_time(stream.next()).await?.context("a stream ended")?;
        ensure!(answer.created && !answer.canceled, "a watch was refused: {}", answer.cancel_reason);
    }
    Ok(stream)
}

/// Runs each on a task of its own, so that a crowd does not hold up the client that is being timed.
fn apart<T: Send + 'static>(
    tasks: impl IntoIterator<Item = impl Future<Output = Result<T>> + Send + 'static>,
) -> impl Future<Output = Result<Vec<T>>> {
    let mut tasks = tokio::task::JoinSet::from_iter(tasks);
    async move {
        let mut results = Vec::new();
        while let Some(result) = tasks.join_next().await {
            results.push(result??);
        }
        Ok(results)
    }
}

fn quantiles(names: [&'static str; 2], mut times: Vec<Duration>) -> Figures {
    times.sort_unstable();
    let ms = [50, 99].map(|percent| times[times.len() * percent / 100].as_secs_f64() * 1e3);
    names.into_iter().zip(ms).collect()
}

impl Findings for Report {
    fn held(&self) -> bool {
        self.rows.iter().all(|row| row.failure.is_none())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for Row { case, figures, failure } in &self.rows {
            case.serialize(&mut *f)?;
            figures.iter().try_for_each(|(name, value)| write!(f, " {name}={value:.1}"))?;
            writeln!(f, " {}", failure.as_deref().unwrap_or_default())?;
        }
        Ok(())
    }
}
