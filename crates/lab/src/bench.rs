//! `caulk-lab bench`: the checked load, against any etcd v3 endpoints.

use crate::Findings;
use crate::grpc::Endpoint;
use crate::load::{self, Checks, Keys, Load, Mix, Pace, Plan, State, Threads, Window};
use crate::usage::Usage;
use anyhow::Result;
use caulk_server::Url;
use caulk_server::dial::{DialArgs, Login};
use serde::Serialize;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// Measure latency and throughput, checking every answer. It overwrites the keys under /bench/, and compacts
/// the whole store
#[derive(clap::Args)]
pub struct Args {
    /// Client URLs. Calls are spread over all of them
    #[arg(long, required = true, value_delimiter = ',')]
    endpoints: Vec<Url>,
    /// The authority that signed the servers' certificates, for https endpoints
    #[arg(long)]
    cacert: Option<PathBuf>,
    /// The certificate to show them
    #[arg(long, requires = "key")]
    cert: Option<PathBuf>,
    /// The key of --cert
    #[arg(long, requires = "cert")]
    key: Option<PathBuf>,
    /// The user to act as, who must be able to read and write under /bench/
    #[arg(long, value_name = "NAME:PASSWORD")]
    user: Option<Login>,
    /// The user who compacts, which needs the root role [default: --user]
    #[arg(long, value_name = "NAME:PASSWORD", requires = "user")]
    compact_as: Option<Login>,
    /// Writes a second, sent whether or not earlier ones were answered. Without it the loop is closed
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Calls under way at once in a closed loop
    #[arg(long, default_value_t = 1000, conflicts_with = "rate", value_parser = clap::value_parser!(u32).range(1..))]
    clients: u32,
    /// How long to measure
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// How long to run before measuring
    #[arg(long, default_value_t = 2)]
    warm_up_seconds: u64,
    #[arg(long, value_enum, default_value_t = Mix::Usual)]
    mix: Mix,
    #[arg(long, value_enum, default_value_t = State::Usual)]
    state: State,
    /// Use this many keys in place of the state's number
    #[arg(long, value_parser = clap::value_parser!(u32).range(1000..1_000_000_000))]
    keys: Option<u32>,
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u16).range(1..))]
    connections: u16,
    /// The most threads that the generator may use [default: one more than a quarter of the cores]
    #[arg(long)]
    threads: Option<usize>,
}

#[derive(Serialize)]
pub struct Report {
    #[serde(flatten)]
    window: Window,
    #[serde(flatten)]
    checks: Checks,
    /// If this nears the number of threads, the generator was the limit.
    generator_cores: f64,
}

impl Findings for Report {
    fn held(&self) -> bool {
        self.checks.held() && self.window.writes > 0
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{}", self.window)?;
        writeln!(f, "load     {:.2} cores", self.generator_cores)?;
        write!(f, "checks   {}", self.checks)
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<Report> {
    let Args { endpoints, cacert, cert, key, .. } = args;
    let mut endpoints = Endpoint::all(&DialArgs { endpoints, cacert, cert, key, user: None, cluster: None })?;
    if let Some(user) = &args.user {
        endpoints = load::log_in(&endpoints, user, args.compact_as.as_ref().unwrap_or(user)).await?;
    }
    let mut shape = args.mix.shape(args.state);
    shape.keys = args.keys.unwrap_or(shape.keys);
    let keys = Arc::new(Keys::new(shape));
    let pace = args.rate.map_or(Pace::Closed { clients: args.clients }, |rate| Pace::Open { rate });
    let plan =
        Plan { workload: args.mix.workload(), connections: args.connections.into(), ..Plan::new(pace) };
    let threads = Threads::new(args.threads.unwrap_or_else(Threads::usual_count))?;

    // Endpoints that are down are spared the reading back, as they are spared the load.
    let live = load::reachable(&endpoints).await?;
    load::populate(&live, &keys).await?;
    let mut load = Load::start(&endpoints, &keys, plan, &threads).await;
    tokio::time::sleep(Duration::from_secs(args.warm_up_seconds)).await;
    let before = Usage::of(std::process::id())?;
    let window = load.measure(Duration::from_secs(args.seconds)).await;
    let generator_cores = Usage::of(std::process::id())?.since(&before).cpu_seconds / window.seconds;
    let checks = Checks::conclude(load, &load::reachable(&endpoints).await?, &keys).await?;
    Ok(Report { window, checks, generator_cores })
}
