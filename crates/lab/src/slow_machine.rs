//! `caulk-lab slow-machine`: what a machine that is short of CPU costs the clients of the other four.
//!
//! Each run has fresh clusters of five. The slow machine holds one member of each, and a fifth of the clients call that one.
//! Only the others are measured.

use crate::Findings;
use crate::cluster::{Cluster, Options, Program, StarvedMachine, Theft};
use crate::failover::{TWO_TWO_ONE, Testbed};
use crate::load::{self, Checks, Load, Pace, State, Stretch, Threads, Window, Workload};
use crate::page::{rounded, table};
use anyhow::{Context, Result};
use clap::ValueEnum;
use serde::Serialize;
use std::fmt;
use std::path::PathBuf;
use std::time::Duration;
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);
const WARM_UP: Duration = Duration::from_secs(3);
/// For so many seconds the usual latency is measured, and then the clusters may adapt.
const CALM_SECONDS: usize = 6;
const ADAPTING_SECONDS: usize = 5;
/// The later p99 may be so many times the usual one.
const ALLOWED: f64 = 2.0;
/// With racks, it has one to itself, so the clusters would have it lead.
const SLOW: usize = 4;
const RETAIN: &str = "--retain-bytes=200MB";

/// Measure what one machine of five that loses CPU costs the clients of the others. Use a quiet machine
#[derive(clap::Args)]
pub struct Args {
    /// Who is slow
    #[arg(long, value_enum, value_delimiter = ',', default_value = "follower,leader")]
    slow: Vec<Slow>,
    /// The share of the time that the machine loses, and the mean length of each burst. Short bursts are an even loss
    #[arg(
        long,
        value_name = "SHARE/BURST",
        value_delimiter = ',',
        default_value = "50%/2ms,50%/30ms,50%/150ms"
    )]
    thefts: Vec<Theft>,
    /// Racks of two, two and one, with the slow machine alone in its own
    #[arg(long)]
    racks: bool,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    clusters: u8,
    /// Writes a second to each cluster
    #[arg(long, default_value_t = 8000, value_parser = clap::value_parser!(u32).range(5..))]
    rate: u32,
    /// For how long the machine is slow. The first five are reported apart
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(6..))]
    seconds: u16,
    /// Of each case
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    /// The builds of `caulk` to measure, in turn [default: the one beside this program]
    #[arg(long, value_name = "PATH", value_delimiter = ',')]
    caulk: Vec<PathBuf>,
    /// Keep the nodes' logs and data, and say where
    #[arg(long)]
    keep: bool,
    /// Where the nodes keep their data, with 2 GB for each cluster
    #[arg(long, default_value = "/var/tmp", env = "TMPDIR")]
    dir: PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Slow {
    /// For comparison
    Nobody,
    Follower,
    Leader,
    /// Each of the five machines, by itself. No p99 is required, but the leadership must stay where it is
    Everyone,
}

#[derive(Default, Serialize)]
pub struct Report {
    runs: Vec<Run>,
    #[serde(flatten)]
    checks: Checks,
}

/// Of all its clusters together.
#[derive(Serialize)]
struct Run {
    build: String,
    slow: Slow,
    theft: Theft,
    usual: Window,
    adapting: Window,
    later: Window,
    /// Of the slow machine's own clients, all the while that it is slow.
    own: Window,
    p99_ms_by_second: Vec<f64>,
    /// In the cluster that had most.
    elections: u32,
    /// In how many clusters the slow machine leads at the end.
    leads: usize,
}

pub fn run(args: Args) -> Result<Report> {
    caulk_server::process::raise_file_limit();
    let (threads, mut report) = (Threads::new(Threads::usual_count())?, Report::default());
    let mut programs = Vec::from_iter(args.caulk.iter().cloned().map(Program::CaulkAt));
    programs.extend(args.caulk.is_empty().then_some(Program::Caulk));
    let cases = args.slow.iter().flat_map(|&slow| args.thefts.iter().map(move |&theft| (slow, theft)));
    for (slow, theft) in (0..args.runs).flat_map(|_| cases.clone()) {
        for program in &programs {
            let run = measure(&args, program, slow, theft, &threads, &mut report.checks)?;
            let p99s = Vec::from_iter(run.p99_ms_by_second.iter().map(|&ms| rounded(ms).to_string()));
            eprintln!("{} {slow:?} {theft}: each second's p99, in ms: {}", run.build, p99s.join(" "));
            report.runs.push(run);
        }
    }
    Ok(report)
}

#[tokio::main(flavor = "current_thread")]
async fn measure(
    args: &Args,
    program: &Program,
    slow: Slow,
    theft: Theft,
    threads: &Threads,
    checks: &mut Checks,
) -> Result<Run> {
    let (mut testbeds, mut loads, mut own_loads) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..args.clusters {
        testbeds.push(found(args, program, slow).await?);
    }
    for testbed in &testbeds {
        loads.push(testbed.start_load(&testbed.cluster.all_but(&[SLOW]), args.rate / 5 * 4, threads).await);
        // The other load compacts, and knows only of its own watchers.
        let workload = Workload { watchers: 0, compact_every: Duration::MAX, ..Workload::default() };
        let plan =
            load::Plan { workload, connections: 8, ..load::Plan::new(Pace::Open { rate: args.rate / 5 }) };
        own_loads.push(testbed.start_planned_load(&[SLOW], plan, threads).await);
    }
    sleep(WARM_UP).await;
    let usual = each_second(&mut loads, CALM_SECONDS).await;
    let terms: Vec<_> = testbeds.iter().map(|testbed| term(&testbed.cluster)).collect::<Result<_>>()?;

    Load::take_joint_window(&mut own_loads);
    let machines = starve(&testbeds, slow, theft)?;
    let seconds = each_second(&mut loads, args.seconds.into()).await;
    let own = Load::take_joint_window(&mut own_loads);
    let (mut elections, mut leads) = (0, 0);
    for (testbed, before) in testbeds.iter().zip(terms) {
        elections = elections.max(term(&testbed.cluster)? - before);
        leads += usize::from(testbed.cluster.leader() == Some(SLOW));
    }
    drop(machines);

    for ((testbed, load), own_load) in testbeds.iter().zip(loads).zip(own_loads) {
        own_load.stop().await;
        checks.add(&testbed.check(load).await?);
    }
    let (adapting, later) = seconds.split_at(ADAPTING_SECONDS);
    Ok(Run {
        build: if let Program::CaulkAt(path) = program { path.display().to_string() } else { "this".into() },
        slow,
        theft,
        usual: joined(&usual),
        adapting: joined(adapting),
        later: joined(later),
        own,
        p99_ms_by_second: seconds.iter().map(|second| second.window().p99_ms).collect(),
        elections,
        leads,
    })
}

async fn found(args: &Args, program: &Program, slow: Slow) -> Result<Testbed> {
    let mut cluster = Cluster::new(&Options {
        program: program.clone(),
        args: vec![RETAIN.into()],
        racks: if args.racks { TWO_TWO_ONE } else { &[] },
        parent: args.dir.clone(),
        ..Options::default()
    })?;
    if args.keep {
        eprintln!("the cluster's files are in {}", cluster.keep().display());
    }
    let mut testbed = Testbed::new(cluster, State::Usual.shape())?;
    let founded = testbed.found(Some(if slow == Slow::Follower { 0 } else { SLOW })).await;
    testbed.cluster.keep_on_error(founded).map(|()| testbed)
}

fn starve(testbeds: &[Testbed], slow: Slow, theft: Theft) -> Result<Vec<std::sync::Arc<StarvedMachine>>> {
    let members = match slow {
        Slow::Nobody => 0..0,
        Slow::Follower | Slow::Leader => SLOW..SLOW + 1,
        Slow::Everyone => 0..SLOW + 1,
    };
    let machine_of = |member: usize| {
        let machine = StarvedMachine::new(theft);
        for node in testbeds.iter().map(|testbed| &testbed.cluster[member]) {
            node.note(format_args!("its machine loses {theft}"));
            machine.add(node.pid().context("a node is down")?)?;
        }
        Ok(machine)
    };
    members.map(machine_of).collect()
}

async fn each_second(loads: &mut [Load], seconds: usize) -> Vec<Stretch> {
    let mut stretches = Vec::new();
    Load::take_joint_stretch(loads);
    for _ in 0..seconds {
        sleep(SECOND).await;
        stretches.push(Load::take_joint_stretch(loads));
    }
    stretches
}

fn joined(seconds: &[Stretch]) -> Window {
    let mut whole = Stretch::default();
    seconds.iter().for_each(|second| whole.extend(second));
    whole.window()
}

fn term(cluster: &Cluster) -> Result<u32> {
    Ok(cluster[0].status()?.term)
}

impl Run {
    fn is_met(&self) -> bool {
        match self.slow {
            Slow::Everyone => self.elections == 0,
            _ => self.later.writes > 0 && self.later.p99_ms <= ALLOWED * self.usual.p99_ms,
        }
    }

    fn cells(&self) -> [String; 11] {
        let latency = |it: &Window| format!("{}; {}", rounded(it.p50_ms), rounded(it.p99_ms));
        [
            self.build.clone(),
            format!("{:?} {}", self.slow, self.theft).to_lowercase(),
            latency(&self.usual),
            latency(&self.adapting),
            latency(&self.later),
            format!("{:.2}", self.later.p99_ms / self.usual.p99_ms),
            latency(&self.own),
            (self.adapting.failed_calls + self.later.failed_calls).to_string(),
            self.elections.to_string(),
            self.leads.to_string(),
            if self.is_met() { "met" } else { "MISSED" }.into(),
        ]
    }
}

impl Findings for Report {
    fn held(&self) -> bool {
        self.checks.held() && self.runs.iter().all(Run::is_met)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let columns = [
            "build",
            "slow",
            "usual",
            "first 5 s",
            "later",
            "later p99 / usual",
            "its own clients",
            "failed elsewhere",
            "elections",
            "still leads",
            "",
        ];
        writeln!(f, "The p50 and p99 of writes in ms, for the clients of the other four members.")?;
        writeln!(f, "{}", table(columns, self.runs.iter().map(Run::cells)))?;
        self.checks.fmt(f)
    }
}
