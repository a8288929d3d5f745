//! `caulk-lab chaos`: many real clusters at once, each under recorded load and one round of faults after another.
//!
//! A cluster lives for about a minute, so that its record stays small enough to check; then a new one takes
//! its place. A seed fixes a cluster's settings and its faults, though not their timing against the load.

mod faults;
mod hostility;
mod keepers;
mod lifetime;
mod members;
mod racks;
mod refusal;
mod rounds;
mod trial;

use crate::Findings;
use crate::proxy::Link;
use anyhow::Result;
use parking_lot::Mutex;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use trial::Failure;

const LIFETIME: Duration = Duration::from_secs(60);
/// Each failure keeps a cluster's files, so a broken build must not go on failing.
const MAX_FAILURES: usize = 20;

/// Kill, pause, cut off, power-cycle and damage real nodes under load, and check what their clients saw
#[derive(clap::Args)]
pub struct Args {
    /// How long to go on starting rounds of faults
    #[arg(long)]
    pub seconds: u64,
    /// Of the first cluster; the others count on from it [default: a fresh one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// How many run at once [default: one for each core]
    #[arg(long)]
    pub clusters: Option<usize>,
    /// Leave out rack labels, silent failures, changes of members, and members that are away for long
    // Gives the run as it was before those faults were added; there is no gain to measure. Off because it tests less.
    // Turn it on to repeat an older result. See journal/findings/changes-to-the-tests.md.
    #[arg(long)]
    pub no_labels: bool,
    /// Give every cluster two keepers, and fail, wipe, roll back, mislabel, remove and add those too
    // Tests another kind of cluster; there is no gain to measure. Off so that a seed keeps its meaning. Turn it on for
    // half of a long run. See journal/a-keepers-disk-and-feed.md.
    #[arg(long, conflicts_with = "no_labels")]
    pub keepers: bool,
    /// Where their files go [default: the temporary directory]
    #[arg(long, value_name = "DIR")]
    pub dir: Option<PathBuf>,
}

#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub seed: u64,
    pub clusters: u64,
    /// Processes that were killed, power losses included.
    pub crashes: u64,
    /// Calls that were answered.
    pub operations: u64,
    pub acknowledged_writes: u64,
    pub violations: u64,
    pub needless_refusals: u64,
    /// Reports of a loss that could not be ruled out, because the only copies of a later entry were ruined.
    pub correct_refusals: u64,
    /// How often each round was played and each fault struck.
    pub faults: BTreeMap<&'static str, u64>,
    /// From when the promises demand service until a write is acknowledged.
    pub slowest_resumption_s: f64,
    pub failures: Vec<String>,
}

pub fn run(args: Args) -> Result<Report> {
    if !args.no_labels {
        Link::Silent.check_possible()?;
    }
    caulk_server::process::raise_file_limit();
    let seed = args.seed.unwrap_or_else(|| fastrand::u32(..).into());
    let clusters = args.clusters.map_or_else(|| std::thread::available_parallelism().map(usize::from), Ok)?;
    let dir = args.dir.clone().unwrap_or_else(std::env::temp_dir);
    let end = Instant::now() + Duration::from_secs(args.seconds);
    eprintln!("{clusters} clusters at a time for {} s, from seed {seed}", args.seconds);

    let report = Mutex::new(Report { seed, ..Report::default() });
    let next_seed = AtomicU64::new(seed);
    let work = || loop {
        let seed = next_seed.fetch_add(1, Ordering::Relaxed);
        if let Err(failure) = lifetime::run(seed, &args, &dir, end.min(Instant::now() + LIFETIME), &report) {
            report.lock().count(seed, failure);
        }
        if Instant::now() >= end || report.lock().failures.len() >= MAX_FAILURES {
            break;
        }
    };
    std::thread::scope(|scope| (0..clusters).for_each(|_| drop(scope.spawn(work))));
    Ok(report.into_inner())
}

impl Report {
    fn count(&mut self, seed: u64, failure: Failure) {
        let text = match failure {
            Failure::Violation(error) => {
                self.violations += 1;
                format!("seed {seed}, violation: {error:#}")
            }
            Failure::NeedlessRefusal(error) => {
                self.needless_refusals += 1;
                format!("seed {seed}, needless refusal: {error:#}")
            }
        };
        eprintln!("{text}\n");
        self.failures.push(text);
    }
}

impl Findings for Report {
    fn held(&self) -> bool {
        self.failures.is_empty()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Report { seed, clusters, crashes, operations, acknowledged_writes, .. } = self;
        let faults: Vec<_> = self.faults.iter().map(|(fault, count)| format!("{fault} {count}")).collect();
        writeln!(f, "{clusters} clusters from seed {seed}, {crashes} crashes: {}", faults.join(", "))?;
        writeln!(f, "{operations} calls answered, {acknowledged_writes} writes acknowledged and read back")?;
        writeln!(f, "writes resumed within {:.2} s at the slowest", self.slowest_resumption_s)?;
        let Report { violations, needless_refusals, correct_refusals, .. } = self;
        write!(
            f,
            "{violations} violations, {needless_refusals} needless refusals, {correct_refusals} correct ones"
        )
    }
}
