//! `caulk-lab cost`: what writes cost one machine, from one waiting client to a fleet, in one line for each load.

mod demand;
mod row;
mod tenants;

use crate::Findings;
use crate::load::{Checks, Load, Plan, Threads, Values};
use crate::usage::{Usage, stolen_seconds};
use anyhow::Result;
use caulk_server::units::parse_size;
use demand::Demand;
use futures_util::future::join_all;
use row::Row;
use std::fmt;
use std::path::PathBuf;
use std::time::Duration;
use tenants::Tenants;
use tokio::time::sleep;

const WARM_UP: Duration = Duration::from_secs(2);

/// Measure latency, CPU and disk bytes of many clusters on this machine, with real fsyncs, checking every answer
#[derive(clap::Args)]
pub struct Args {
    /// Run in this order. full:N is N clusters at --rate each. fleet:N is N clusters, from --rate down to 10 writes a
    /// second. quiet:N is N clusters at 10. waiting:N is one cluster with N clients that wait for each answer
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "full:1,waiting:1,waiting:16,waiting:5000,full:8,fleet:40"
    )]
    loads: Vec<Demand>,
    /// The build of `caulk` to measure [default: the one beside this program]
    #[arg(long, value_name = "PROGRAM")]
    caulk: Option<PathBuf>,
    /// How long each load is measured. Its clients compact every 10 s
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// The writes a second of a cluster at the full rate
    #[arg(long, default_value_t = 8000, value_parser = clap::value_parser!(u32).range(10..))]
    rate: u32,
    /// Mutual TLS for clients and peers
    #[arg(long)]
    tls: bool,
    #[arg(long, value_enum, default_value_t = Values::Random)]
    values: Values,
    /// Retain this much, and fill each log first, so that it is trimmed and recycled. The state shrinks in proportion,
    /// and so does what a slower cluster is given [default: the usual state, and logs that are not filled]
    #[arg(long, value_parser = parse_size)]
    log_size: Option<u64>,
    /// Where the nodes keep their data: a real disk
    #[arg(long, default_value = "/var/tmp", env = "TMPDIR")]
    dir: PathBuf,
    /// A further flag for the nodes, such as --node-arg=--batch-interval=2ms
    #[arg(long)]
    node_arg: Vec<String>,
    /// The most threads that the generator may use [default: half of the cores]
    #[arg(long)]
    threads: Option<usize>,
}

#[derive(Default, serde::Serialize)]
pub struct Report {
    rows: Vec<Row>,
    #[serde(flatten)]
    checks: Checks,
}

impl Findings for Report {
    fn held(&self) -> bool {
        self.checks.held() && self.rows.iter().all(|row| row.window.writes > 0)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{}", Row::HEADING)?;
        self.rows.iter().try_for_each(|row| writeln!(f, "{row}"))?;
        write!(f, "checks   {}", self.checks)
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<Report> {
    let threads = Threads::new(args.threads.unwrap_or(std::thread::available_parallelism()?.get() / 2))?;
    let mut tenants = Tenants::new(&args, &threads)?;
    let report = measure_all(&mut tenants, &args, &threads).await;
    tenants.keep_on_error(report)
}

async fn measure_all(tenants: &mut Tenants<'_>, args: &Args, threads: &Threads) -> Result<Report> {
    let mut report = Report::default();
    for &demand in &args.loads {
        let paces = demand.paces(args.rate);
        report.checks.add(&tenants.suit(&paces).await?);
        let mut loads = Vec::new();
        for (tenant, &pace) in tenants.iter().zip(&paces) {
            loads.push(Load::start(&tenant.endpoints, &tenant.keys, Plan::new(pace), threads).await);
        }
        sleep(WARM_UP).await;

        let nodes = || Usage::of_all(tenants.iter().flat_map(|tenant| tenant.cluster.pids()));
        let generator = || Usage::of(std::process::id());
        let before = (nodes()?, generator()?, stolen_seconds()?);
        Load::take_joint_window(&mut loads);
        sleep(Duration::from_secs(args.seconds)).await;
        let window = Load::take_joint_window(&mut loads);
        let (nodes, generator) = (nodes()?.since(&before.0), generator()?.since(&before.1));
        report.rows.push(Row::new(demand, window, nodes, generator, stolen_seconds()? - before.2));
        report.checks.watchers_behind +=
            join_all(loads.into_iter().map(Load::stop)).await.iter().sum::<u64>();
    }
    report.checks.add(&tenants.suit(&[]).await?);
    Ok(report)
}
