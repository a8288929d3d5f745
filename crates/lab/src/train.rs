//! `caulk-lab train`: the work from which the compiler learns which of caulk's code is hot.
//!
//! `cargo xtask dist` runs this against an instrumented `caulk`, which counts its branches. Code that no node
//! runs here is compiled for size, not for speed, so the run visits everything that a busy node does: each
//! kind of load, checkpoints, trims, restarts, TLS and users. A process writes its counts only when it exits
//! by itself, so nodes are always stopped with SIGTERM, and never killed.

use crate::Findings;
use crate::clients::Clients;
use crate::cluster::{BACKGROUND, Cluster, Options, PROMISED_RECOVERY, empty, tls};
use crate::grpc::Endpoint;
use crate::load::{self, Checks, Keys, Load, Mix, Pace, Plan, Shape, State, Threads, Workload};
use anyhow::{Context, Result, ensure};
use serde::Serialize;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// A small state, a short log and frequent compactions, so that seconds hold what usually takes minutes.
const KEYS: u32 = 20_000;
const NODE_FLAGS: [&str; 2] = ["--segment-bytes=4MiB", "--retain-bytes=16MiB"];
const COMPACT_EVERY: Duration = Duration::from_secs(1);

/// A load, and for how many seconds it runs.
type Stage = (Mix, Pace, u64);

const PLAIN_STAGES: [Stage; 4] = [
    (Mix::Usual, Pace::Open { rate: 8_000 }, 6),
    (Mix::Usual, Pace::Closed { clients: 1_000 }, 2),
    (Mix::ReadHeavy, Pace::Open { rate: 2_000 }, 1),
    (Mix::Watchers, Pace::Open { rate: 4_000 }, 1),
];
const SECURED_STAGES: [Stage; 1] = [(Mix::Usual, Pace::Open { rate: 8_000 }, 3)];

/// Give five nodes half a minute of typical work, checking every answer. `cargo xtask dist` profiles this
#[derive(clap::Args)]
pub struct Args {
    /// Where the nodes write their profiles, if `caulk` is instrumented
    #[arg(long, value_name = "DIR")]
    profiles: PathBuf,
}

#[derive(Default, Serialize)]
pub struct Report {
    writes: u64,
    #[serde(flatten)]
    checks: Checks,
    /// Promises that were broken while nodes restarted.
    violations: Vec<String>,
}

impl Findings for Report {
    fn held(&self) -> bool {
        self.checks.held() && self.violations.is_empty() && self.writes > 0
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} writes, {}", self.writes, self.checks)?;
        self.violations.iter().try_for_each(|violation| write!(f, "\n  {violation}"))
    }
}

pub fn run(args: &Args) -> Result<Report> {
    let mut report = Report::default();
    for train in [train_plain, train_secured] {
        let mut cluster =
            Cluster::new(&Options { args: NODE_FLAGS.map(String::from).into(), ..Options::default() })?;
        // For %p, the instrumented program puts its process id.
        let variable = format!("LLVM_PROFILE_FILE={}", args.profiles.join("%p.profraw").display());
        cluster.all().into_iter().for_each(|i| cluster[i].launcher = vec!["env".into(), variable.clone()]);
        let trained = train(&mut cluster, &mut report).and_then(|()| stop_all(&mut cluster));
        cluster.keep_on_error(trained)?;
    }
    Ok(report)
}

fn train_plain(cluster: &mut Cluster, report: &mut Report) -> Result<()> {
    let endpoints = tls::found(cluster)?;
    BACKGROUND.block_on(run_stages(&endpoints, &PLAIN_STAGES, report))?;
    let trimmed = |status: &caulk_node::Status| status.checkpoint_index > 0 && status.first_index > 1;
    cluster.wait_for(&cluster.all(), "a checkpoint and a trimmed log", PROMISED_RECOVERY, trimmed)?;
    restart_under_load(cluster, report)
}

fn train_secured(cluster: &mut Cluster, report: &mut Report) -> Result<()> {
    tls::secure(cluster)?;
    let endpoints = tls::found(cluster)?;
    let endpoints = BACKGROUND.block_on(load::require_user(&endpoints))?;
    BACKGROUND.block_on(run_stages(&endpoints, &SECURED_STAGES, report))
}

async fn run_stages(endpoints: &[Endpoint], stages: &[Stage], report: &mut Report) -> Result<()> {
    let keys = Arc::new(Keys::new(Shape { keys: KEYS, ..State::Usual.shape() }));
    let threads = Threads::new(Threads::usual_count())?;
    load::populate(endpoints, &keys).await?;
    for &(mix, pace, seconds) in stages {
        let workload = Workload { compact_every: COMPACT_EVERY, ..mix.workload() };
        let mut load = Load::start(endpoints, &keys, Plan { workload, ..Plan::new(pace) }, &threads).await;
        report.writes += load.measure(Duration::from_secs(seconds)).await.writes;
        report.checks.watchers_behind += load.stop().await;
    }
    report.checks.add(&Checks::read_back(endpoints, &keys).await?);
    Ok(())
}

/// The leader and two others restart as after a power loss. The fault tests' clients run meanwhile, and add
/// reads of old revisions, watches that replay, locks and the log service.
fn restart_under_load(cluster: &mut Cluster, report: &mut Report) -> Result<()> {
    let mut clients = Clients::idle(cluster, Duration::from_millis(5))?;
    clients.start();
    clients.wait_for_write()?;
    let leader = cluster.wait_for_leader()?;
    let rack = [0, 1, 2].map(|offset| (leader + offset) % 5);
    for i in rack {
        stop(cluster, i)?;
        empty(&cluster[i].run_dir)?;
    }
    cluster.start(&rack)?;
    cluster.wait_until_whole()?;
    clients.wait_for_write()?;
    report.violations = clients.finish(cluster)?;
    Ok(())
}

fn stop_all(cluster: &mut Cluster) -> Result<()> {
    cluster.all().into_iter().try_for_each(|i| stop(cluster, i))
}

fn stop(cluster: &mut Cluster, i: usize) -> Result<()> {
    let node = &mut cluster[i];
    let status = node.stop().with_context(|| format!("{} did not stop when asked to", node.name))?;
    ensure!(status.success(), "{} ended with {status}", node.name);
    Ok(())
}
