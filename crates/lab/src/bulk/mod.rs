//! `caulk-lab bulk`: lists, old reads and mass changes, beside the usual load.
//!
//! Each scenario has a fresh cluster of five under the checked load, does its own work beside that, and checks every
//! answer. It reports how long its slowest call took, and the longest gap in the load's writes meanwhile.

mod changes;
pub mod fan_out;
pub mod old_pages;
pub(crate) mod prefix;
mod reads;

use crate::Findings;
use crate::cluster::{Cluster, Options, PROMISED_RECOVERY, Program};
use crate::compare::ETCD_FLAGS;
use crate::grpc::{self, Endpoint, Pool};
use crate::load::{self, Checks, Keys, Load, Pace, Plan, State, Threads, Window, Workload};
use crate::usage::Usage;
use anyhow::{Context, Result};
use caulk_server::units::format_size;
use clap::ValueEnum;
use serde::Serialize;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::runtime::Handle;

const WARM_UP: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(30);

/// Measure lists, reads at old revisions and mass changes under load, checking every answer
#[derive(clap::Args)]
pub struct Args {
    /// [default: all]
    #[arg(value_enum, value_name = "SCENARIO")]
    scenarios: Vec<Scenario>,
    #[command(flatten)]
    under_test: UnderTest,
    /// The load's writes a second
    #[arg(long, default_value_t = 8000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
}

#[derive(clap::Args)]
pub(crate) struct UnderTest {
    /// Another build of caulk to run, in place of this one
    #[arg(long, value_name = "PATH")]
    caulk: Option<PathBuf>,
    /// An etcd to run, in place of caulk
    #[arg(long, value_name = "PATH", conflicts_with = "caulk")]
    etcd: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Scenario {
    /// The load alone, for five seconds: the gap that this machine has anyway
    Nothing,
    /// 40 clients page through a quiet prefix of 10,000 keys, a page of 500 a second. Times each page
    Lists,
    /// The same, while the prefix has 100 puts and deletions a second
    ChangingLists,
    /// Single keys and short ranges, quiet and busy, at a revision 480,000 writes old. Times each read
    OldRead,
    /// 1,800 leases with a key each expire together. Times from the first deletion to the last
    Expiry,
    /// The same with ten keys on each lease, and a watcher on every node
    LargeExpiry,
    /// Lists of 20,000 keys, their deletion, and 1,000 watchers that replay their history, all at once
    Mixed,
    /// A million keys are deleted at once, and a watcher on each node is told of them all
    WatchedDeletion,
}

#[derive(Serialize)]
pub struct Report {
    rows: Vec<Row>,
}

#[derive(Serialize)]
struct Row {
    scenario: Scenario,
    slowest_ms: f64,
    /// Of the load, while the scenario's work was done.
    window: Window,
    /// Of the node that needed most.
    peak_memory_bytes: u64,
    checks: Checks,
    /// A wrong answer to one of the scenario's own calls, or an error.
    failure: Option<String>,
}

/// What a scenario works with.
struct Bench {
    /// One for each node.
    nodes: Vec<Pool>,
    load: Load,
}

impl Bench {
    /// Begins the time in which gaps count. What came before only prepared the scenario.
    async fn begin(&mut self) {
        self.load.measure(WARM_UP).await;
    }

    fn node(&self, number: usize) -> &Pool {
        &self.nodes[number % self.nodes.len()]
    }
}

async fn timed<T>(work: impl Future<Output = Result<T>>) -> Result<(T, Duration)> {
    let began = Instant::now();
    Ok((work.await?, began.elapsed()))
}

/// The load has threads of its own, so that decoding a large answer here does not look like a gap there.
#[tokio::main(worker_threads = 2)]
pub async fn run(args: Args) -> Result<Report> {
    let threads = Threads::new(Threads::usual_count())?;
    let scenarios = if args.scenarios.is_empty() { Scenario::value_variants() } else { &args.scenarios };
    let mut rows = Vec::new();
    for &scenario in scenarios {
        rows.push(scenario.measure(&args, &threads).await.with_context(|| format!("cannot run {scenario}"))?);
    }
    Ok(Report { rows })
}

impl UnderTest {
    pub fn is_etcd(&self) -> bool {
        self.etcd.is_some()
    }

    pub async fn found(&self, nodes: usize) -> Result<(Cluster, Vec<Endpoint>)> {
        self.found_with(Options { nodes, ..Options::default() }).await
    }

    pub async fn found_with(&self, options: Options) -> Result<(Cluster, Vec<Endpoint>)> {
        let (program, flags) = match (&self.caulk, &self.etcd) {
            (Some(caulk), _) => (Program::CaulkAt(caulk.clone()), Vec::new()),
            (_, Some(etcd)) => (Program::Etcd(etcd.clone()), ETCD_FLAGS.map(String::from).into()),
            (None, None) => (Program::Caulk, Vec::new()),
        };
        let mut cluster = Cluster::new(&Options { program, args: flags, ..options })?;
        cluster.start(&cluster.all())?;
        let dial = grpc::plain(&cluster.endpoints())?;
        let endpoints = Endpoint::all(&dial)?;
        load::gather(&endpoints, PROMISED_RECOVERY).await?;
        if self.etcd.is_none() {
            // Each build is founded by its own `caulk init`.
            tokio::task::block_in_place(|| cluster.init())?;
        }
        load::leader(&endpoints).await?;
        Ok((cluster, endpoints))
    }
}

impl Scenario {
    async fn measure(self, args: &Args, threads: &Threads) -> Result<Row> {
        let (cluster, endpoints) = args.under_test.found(Options::default().nodes).await?;
        let keys = Arc::new(Keys::new(State::Usual.shape()));
        load::populate(&endpoints, &keys).await?;
        let pool = |endpoint: &Endpoint| Pool::new([endpoint.clone()], TIMEOUT, &Handle::current());
        let nodes: Vec<Pool> = endpoints.iter().map(pool).collect();
        futures_util::future::join_all(nodes.iter().map(Pool::settle)).await;
        // The scenarios need their history.
        let workload = Workload { compact_every: Duration::from_secs(3600), ..Workload::default() };
        let plan = Plan { workload, ..Plan::new(Pace::Open { rate: args.rate }) };
        let mut bench = Bench { nodes, load: Load::start(&endpoints, &keys, plan, threads).await };

        let slowest = self.work(&mut bench).await;

        let window = bench.load.take_window();
        let usages = cluster.pids().into_iter().map(Usage::of).collect::<Result<Vec<_>>>()?;
        Ok(Row {
            scenario: self,
            slowest_ms: slowest.as_ref().map_or(0.0, |slowest| slowest.as_secs_f64() * 1e3),
            window,
            peak_memory_bytes: usages.iter().map(|usage| usage.peak_memory_bytes).max().unwrap_or(0),
            checks: Checks::conclude(bench.load, &endpoints, &keys).await?,
            failure: slowest.err().map(|error| format!("{error:#}")),
        })
    }

    /// Returns how long the slowest call took.
    async fn work(self, bench: &mut Bench) -> Result<Duration> {
        match self {
            Scenario::Nothing => {
                bench.begin().await;
                tokio::time::sleep(Duration::from_secs(5)).await;
                Ok(Duration::ZERO)
            }
            Scenario::Lists => reads::lists(bench, None).await,
            Scenario::ChangingLists => reads::lists(bench, Some(Duration::from_millis(10))).await,
            Scenario::OldRead => reads::old_read(bench).await,
            Scenario::Expiry => changes::expiry(bench, 1, 1).await,
            Scenario::LargeExpiry => changes::expiry(bench, 10, usize::MAX).await,
            Scenario::Mixed => changes::mixed(bench).await,
            Scenario::WatchedDeletion => changes::watched_deletion(bench).await,
        }
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}

impl Findings for Report {
    fn held(&self) -> bool {
        self.rows.iter().all(|row| row.checks.held() && row.failure.is_none() && row.window.failed_calls == 0)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut table = comfy_table::Table::new();
        table.set_header([
            "Scenario",
            "Slowest",
            "Longest gap",
            "Slowest write",
            "Failed calls",
            "Peak memory",
        ]);
        for Row { scenario, slowest_ms, window, peak_memory_bytes, .. } in &self.rows {
            let times = [*slowest_ms, window.longest_gap_ms, window.max_ms].map(|ms| format!("{ms:.0} ms"));
            let counts = [window.failed_calls.to_string(), format_size(*peak_memory_bytes)];
            table.add_row([scenario.to_string()].into_iter().chain(times).chain(counts));
        }
        write!(f, "{table}")?;
        for Row { scenario, checks, failure, .. } in &self.rows {
            failure.iter().try_for_each(|failure| write!(f, "\n{scenario}: {failure}"))?;
            if !checks.held() {
                write!(f, "\n{scenario}: the load had {checks}")?;
            }
        }
        Ok(())
    }
}
