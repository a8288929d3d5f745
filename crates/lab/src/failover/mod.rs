//! `caulk-lab failover`: what clients notice when a machine, a rack or the network fails at peak traffic.
//!
//! Each run has a fresh cluster of five, led by `n1`, under the checked load. A failure is *silent* if the peers get
//! no reset and no refusal, as in a real power cut.

mod cure;
mod elections;
mod keeper_cost;
mod partition;
mod report;
mod scenario;
mod testbed;

pub(crate) use cure::TWO_TWO_ONE;
pub(crate) use testbed::Testbed;

use crate::cluster::Program;
use crate::load::Threads;
use anyhow::{Result, ensure};
use caulk_server::units::parse_duration;
use clap::ValueEnum;
use cure::Cure;
use parking_lot::Mutex;
use partition::Partition;
use report::Report;
use scenario::{Case, Scenario};
use std::path::PathBuf;
use std::time::Duration;

/// Measure the gap in writes when nodes or links fail under load, beside its limits. Use a quiet machine
#[derive(clap::Args)]
pub struct Args {
    /// [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    scenarios: Vec<Scenario>,
    /// Run each scenario with each of these. `keepers`, `power-safe` and `rack` put nodes that have no labels in racks of two, two and one
    #[arg(long, value_enum, value_delimiter = ',', default_value = "none")]
    cures: Vec<Cure>,
    /// Of each scenario and each partition. `busy-machine` runs once
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    /// The `caulk` to measure. `busy-machine` also needs the `caulk-lab` of its build beside it
    /// [default: the one beside this program]
    #[arg(long, value_name = "PATH")]
    caulk: Option<PathBuf>,
    /// Give no node a --rack in any scenario. That is also done for a build that has no such flag
    // Times clusters that have no labels; there is no gain to measure. Off because labels are what we advise. Turn it
    // on to compare with a build or a site that has none. The nearest entry is journal/silent-failures.md.
    #[arg(long)]
    no_labels: bool,
    /// Writes a second to each cluster
    #[arg(long, default_value_t = 8000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// How long each failure is watched. If writes have not resumed by then, it is watched for up to 30 s
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = parse_duration)]
    watch: Duration,
    /// The links to cut in `partitions`, such as 12+13+45 for three links [default: every shape]
    #[arg(long, value_name = "LINKS", value_delimiter = ',')]
    partitions: Vec<Partition>,
    /// How long `busy-machine` lasts
    #[arg(long, value_name = "TIME", default_value = "30m", value_parser = parse_duration)]
    busy_for: Duration,
    /// How many clusters of five it has
    #[arg(long, default_value_t = 9, value_parser = clap::value_parser!(u8).range(1..))]
    busy_clusters: u8,
    /// How many partitions are measured at once. Each takes about three cores
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    jobs: u8,
    /// Where the nodes keep their data: a real disk, with 2 GB for each job and each busy cluster
    #[arg(long, default_value = "/var/tmp", env = "TMPDIR")]
    dir: PathBuf,
}

pub fn run(args: Args) -> Result<Report> {
    let lacks_labels = args.no_labels && args.cures.iter().any(|cure| cure.needs_labels());
    ensure!(
        !lacks_labels,
        "the cures `keepers`, `power-safe` and `rack` need labels, so leave out --no-labels"
    );
    caulk_server::process::raise_file_limit();
    let threads = Threads::new(Threads::usual_count())?;
    let report = Mutex::new(Report::new(!args.no_labels));
    for &scenario in if args.scenarios.is_empty() { Scenario::value_variants() } else { &args.scenarios } {
        let (cases, jobs) = match scenario {
            Scenario::BusyMachine => {
                report.lock().add_elections(elections::measure(&args, &threads));
                continue;
            }
            Scenario::KeeperCost => {
                (0..args.runs).for_each(|_| report.lock().add_cost(keeper_cost::measure(&args, &threads)));
                continue;
            }
            Scenario::Partitions => {
                let chosen = if args.partitions.is_empty() {
                    Partition::every_shape()
                } else {
                    args.partitions.clone()
                };
                (chosen.into_iter().map(Case::partition).collect(), args.jobs)
            }
            _ => (vec![Case::of(scenario)], 1),
        };
        let with_cures = |case: &Case| Vec::from_iter(args.cures.iter().map(|&cure| case.clone().with(cure)));
        let cases = Vec::from_iter(cases.iter().flat_map(with_cures));
        let queue = Mutex::new((0..args.runs).flat_map(|_| &cases));
        let work = || {
            while let Some(case) = { queue.lock().next() } {
                let run = case.measure(&args, &threads);
                report.lock().add(case, run);
            }
        };
        std::thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(work))));
    }
    Ok(report.into_inner())
}

impl Args {
    fn program(&self) -> Program {
        self.caulk.clone().map_or(Program::Caulk, Program::CaulkAt)
    }

    /// The same build, over the faulty disk.
    fn lab_program(&self) -> Program {
        self.caulk.as_ref().map_or(Program::Lab, |caulk| Program::LabAt(caulk.with_file_name("caulk-lab")))
    }
}
