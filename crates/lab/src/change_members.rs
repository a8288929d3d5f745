//! `caulk-lab change-members`: what clients notice while a cluster grows, moves to other machines and shrinks.
//!
//! Clients follow the members as they would behind a load balancer. They call a newcomer from when its `/readyz`
//! passes, and leave a member just before it is removed. So every call that fails was to a member that remained.

use crate::Findings;
use crate::cluster::{BACKGROUND, Cluster, Node, Options, PROMISED_RECOVERY, poll};
use crate::grpc::{self, Endpoint};
use crate::load::{self, Checks, Keys, Load, Pace, Plan, Shape, State, Threads, Window};
use crate::page::{rounded, table};
use anyhow::{Context, Result};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

const MOST_MEMBERS: usize = 5;
const LAST_MEMBERS: usize = 3;
const GAP_LIMIT_MS: f64 = 300.0;
/// For the calls to a member that clients have left to end, and for the load to settle after each step.
const PAUSE: Duration = Duration::from_secs(1);

/// Under load, grow a cluster from one member to five, replace all five machines, and shrink it to three
#[derive(clap::Args)]
pub struct Args {
    /// Writes a second
    #[arg(long, default_value_t = 8000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[arg(long, default_value_t = State::Usual.shape().keys, value_parser = clap::value_parser!(u32).range(1000..))]
    keys: u32,
    /// Where the nodes keep their data: a real disk, with 4 GB to spare
    #[arg(long, default_value = "/var/tmp", env = "TMPDIR")]
    dir: PathBuf,
}

#[derive(Default, Serialize)]
pub struct Report {
    longest_gap_ms: f64,
    failed_calls: u64,
    #[serde(flatten)]
    checks: Checks,
    steps: Vec<(String, Window)>,
}

struct Drill {
    cluster: Cluster,
    /// Of every machine that it will ever have, by URL.
    endpoints: BTreeMap<String, Endpoint>,
    load: Load,
    report: Report,
}

pub fn run(args: &Args) -> Result<Report> {
    let spare_machines = 2 * MOST_MEMBERS - 1;
    let cluster = Cluster::found(&Options {
        spare_machines,
        parent: args.dir.clone(),
        ..Options::of_one_that_may_grow()
    })?;
    let urls = [cluster.endpoints(), cluster.spare_endpoints()].concat();
    let all = Endpoint::all(&grpc::plain(&urls)?)?;
    all[1..].iter().for_each(|spare| spare.set_in_use(false));
    let keys = Arc::new(Keys::new(Shape { keys: args.keys, ..State::Usual.shape() }));
    let threads = Threads::new(Threads::usual_count())?;
    BACKGROUND.block_on(load::populate(&all[..1], &keys))?;
    let load =
        BACKGROUND.block_on(Load::start(&all, &keys, Plan::new(Pace::Open { rate: args.rate }), &threads));

    let mut drill =
        Drill { cluster, endpoints: urls.into_iter().zip(all).collect(), load, report: Report::default() };
    let changed = drill.change_members();
    let Drill { mut cluster, endpoints, mut load, mut report } = drill;
    cluster.keep_on_error(changed.with_context(|| format!("after\n{report}")))?;

    BACKGROUND.block_on(load.finish_calls());
    report.add("the last calls end", Window { longest_gap_ms: 0.0, ..load.take_window() });
    let remaining: Vec<_> = cluster.endpoints().iter().map(|url| endpoints[url].clone()).collect();
    report.checks = cluster.keep_on_error(BACKGROUND.block_on(Checks::conclude(load, &remaining, &keys)))?;
    Ok(report)
}

impl Drill {
    fn change_members(&mut self) -> Result<()> {
        sleep(PAUSE);
        self.load.take_window();
        for _ in 1..MOST_MEMBERS {
            let new = self.cluster.add_machine()?;
            self.cluster.join(new)?;
            self.welcome(new)?;
            self.end_step(format!("add {}", self.cluster[new].name));
        }
        for member in self.cluster.all() {
            let old = self.cluster.replace(member)?;
            self.cluster.catch_up_as_learner(member)?;
            self.remove(old)?;
            self.cluster.promote(self.cluster[member].peer_address)?;
            self.welcome(member)?;
            self.end_step(format!("replace {}", self.cluster[member].name));
        }
        for _ in LAST_MEMBERS..MOST_MEMBERS {
            // The leader is the hardest to remove.
            let old = self.cluster.take_machine(self.cluster.wait_for_leader()?);
            let step = format!("remove {}, which leads", old.name);
            self.remove(old)?;
            self.end_step(step);
        }
        Ok(())
    }

    fn welcome(&self, member: usize) -> Result<()> {
        let node = &self.cluster[member];
        poll(PROMISED_RECOVERY, || node.is_ready().then_some(()))
            .with_context(|| format!("not ready: {}", node.describe()))?;
        self.endpoints[&node.endpoint()].set_in_use(true);
        Ok(())
    }

    /// Its process ends, and its data is deleted, once it is no member.
    fn remove(&self, mut old: Node) -> Result<()> {
        self.endpoints[&old.endpoint()].set_in_use(false);
        sleep(PAUSE);
        self.cluster.remove_member(old.peer_address)?;
        old.crash();
        old.wipe()
    }

    fn end_step(&mut self, name: String) {
        sleep(PAUSE);
        let window = self.load.take_window();
        eprintln!(
            "{name}: {:.1} s, longest gap {:.0} ms, failed calls {:?}",
            window.seconds, window.longest_gap_ms, window.failures
        );
        self.report.add(&name, window);
    }
}

impl Report {
    fn add(&mut self, step: &str, window: Window) {
        self.longest_gap_ms = self.longest_gap_ms.max(window.longest_gap_ms);
        self.failed_calls += window.failed_calls;
        self.steps.push((step.into(), window));
    }
}

impl Findings for Report {
    fn held(&self) -> bool {
        self.checks.held() && self.failed_calls == 0 && self.longest_gap_ms <= GAP_LIMIT_MS
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let row = |(step, window): &(String, Window)| {
            let [seconds, p99, gap] = [window.seconds, window.p99_ms, window.longest_gap_ms]
                .map(|figure| rounded(figure).to_string());
            [step.clone(), seconds, p99, gap, window.failed_calls.to_string()]
        };
        let columns = ["step", "seconds", "p99, ms", "longest gap, ms", "failed calls"];
        writeln!(f, "{}", table(columns, self.steps.iter().map(row)))?;
        let (gap, failed) = (rounded(self.longest_gap_ms), self.failed_calls);
        writeln!(f, "longest gap {gap} ms (limit {GAP_LIMIT_MS}), {failed} failed calls (limit 0)")?;
        self.checks.fmt(f)
    }
}
