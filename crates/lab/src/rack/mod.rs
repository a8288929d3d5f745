//! The rack outage at fleet scale: three of five nodes in every cluster lose power at once, under load, and
//! return damaged to machines whose disk and link they must share.
//!
//! `rack-outage` runs it on one machine. For several, each runs `rack-share` with the same plan and start time,
//! and `rack-merge` judges the files that they leave. The machines never talk, except as nodes and clients.

mod breakdown;
mod caps;
mod clients;
mod coordination;
mod damage;
mod disk_speed;
mod drill;
mod full_rate;
mod gauges;
mod hosts;
mod lasting;
mod layout;
mod network;
mod plan;
mod progress;
mod record;
mod report;
mod returning;
mod switch;
mod trace;
mod verdict;

pub use switch::{SwitchArgs, run_switch};

use crate::Findings;
use crate::cluster::{Subnet, memory_dir};
use anyhow::{Context, Result};
use coordination::Coordination;
use layout::Layout;
use plan::Plan;
use record::Share;
use report::Report;
use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

/// Far enough below the ports of outgoing connections for the nodes of 600 clusters.
const FIRST_PORT: u16 = 7000;

#[derive(clap::Args)]
struct Local {
    #[command(flatten)]
    plan: Plan,
    /// Where the nodes keep their data: a real disk, with room for five logs for each cluster. Give it once for
    /// each disk, and the nodes go where there is most room
    #[arg(long, default_value = "/var/tmp", env = "TMPDIR")]
    dir: Vec<PathBuf>,
}

/// Cut the power of three nodes in every cluster, or of --down many, damage them, and time the recovery
#[derive(clap::Args)]
pub struct OutageArgs {
    #[command(flatten)]
    local: Local,
    /// Write every cluster's figures, with plots, as a page that needs nothing else
    #[arg(long, value_name = "FILE.html")]
    report: Option<PathBuf>,
}

/// Run one machine's share of a rack outage. Give every machine the same flags, but for --machine, --dir and --out
#[derive(clap::Args)]
pub struct ShareArgs {
    #[command(flatten)]
    local: Local,
    /// Every machine's IP address. Their clocks must agree, and the network must be trusted: nodes use plain text
    #[arg(long, required = true, value_delimiter = ',')]
    machines: Vec<IpAddr>,
    /// Which of them this is, counting from 0
    #[arg(long)]
    machine: usize,
    /// Each node takes eight ports from here on, and one more for each of its cluster's keepers
    #[arg(long, default_value_t = FIRST_PORT)]
    first_port: u16,
    #[command(flatten)]
    coordination: Coordination,
}

/// Judge a rack outage from the records of all its machines
#[derive(clap::Args)]
pub struct MergeArgs {
    #[arg(required = true, value_name = "FILE.json")]
    shares: Vec<PathBuf>,
    /// Write every cluster's figures, with plots, as a page that needs nothing else
    #[arg(long, value_name = "FILE.html")]
    report: Option<PathBuf>,
}

pub fn run_outage(args: OutageArgs) -> Result<Report> {
    let mut subnet = Subnet::claim()?;
    let layout = Layout {
        machines: vec![subnet.next_host()?.ip()],
        here: 0,
        first_port: FIRST_PORT,
        nodes_per_cluster: args.local.plan.nodes().len(),
    };
    let (share, dirs) = args.local.run(&layout, None)?;
    let report = judge(vec![share], args.report.as_deref())?;
    if !report.held() {
        eprintln!("{}", keep_logs(dirs));
    }
    Ok(report)
}

/// Whether anything went wrong shows only when the shares are merged, so the logs are always kept.
pub fn run_share(args: ShareArgs) -> Result<()> {
    let layout = Layout {
        machines: args.machines,
        here: args.machine,
        first_port: args.first_port,
        nodes_per_cluster: args.local.plan.nodes().len(),
    };
    let (_, dirs) = args.local.run(&layout, Some(&args.coordination))?;
    eprintln!("{}", keep_logs(dirs));
    Ok(())
}

pub fn run_merge(args: MergeArgs) -> Result<Report> {
    let read = |path: &PathBuf| anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    let shares =
        args.shares.iter().map(|path| read(path).with_context(|| format!("reading {}", path.display())));
    judge(shares.collect::<Result<_>>()?, args.report.as_deref())
}

fn judge(shares: Vec<Share>, page: Option<&Path>) -> Result<Report> {
    let report = Report::merge(shares)?;
    if let Some(path) = page {
        fs::write(path, report.page()?).with_context(|| format!("writing {}", path.display()))?;
    }
    Ok(report)
}

impl Local {
    fn run(&self, layout: &Layout, coordination: Option<&Coordination>) -> Result<(Share, Vec<TempDir>)> {
        caulk_server::process::raise_file_limit();
        let make = |dir: &PathBuf| {
            fs::create_dir_all(dir)?;
            tempfile::Builder::new().prefix("caulk-rack-").tempdir_in(dir)
        };
        let (dirs, memory) = (self.dir.iter().map(make).collect::<Result<Vec<_>, _>>()?, memory_dir()?);
        let paths: Vec<_> = dirs.iter().map(TempDir::path).collect();
        match drill::run(&self.plan, layout, coordination, &paths, memory.path()) {
            Ok(share) => Ok((share, dirs)),
            Err(error) => Err(error.context(keep_logs(dirs))),
        }
    }
}

/// Each node's data is in a directory beside its log. It is too large to keep.
fn keep_logs(dirs: Vec<TempDir>) -> String {
    let dirs: Vec<_> = dirs.into_iter().map(TempDir::keep).collect();
    for entry in dirs.iter().flat_map(fs::read_dir).flatten().flatten() {
        // This fails for the logs, which are no directories.
        let _ = fs::remove_dir_all(entry.path());
    }
    let dirs: Vec<_> = dirs.iter().map(|dir| dir.display().to_string()).collect();
    format!("the nodes' logs are in {}", dirs.join(" and "))
}
