//! One cluster, from its founding to the check of its record, and the demands that are made of it on the way.

use super::{Report, rounds};
use crate::clients::Clients;
use crate::cluster::{Cluster, Options, Program};
use crate::disk::Rng;
use crate::disk::damage::Backup;
use anyhow::anyhow;
use caulk_node::Role;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant};

const CLIENT_REST: Duration = Duration::from_millis(50);

pub enum Failure {
    /// A broken promise, a process that ended by itself, or anything else that kept the check from passing.
    Violation(anyhow::Error),
    NeedlessRefusal(anyhow::Error),
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Failure {
        Failure::Violation(error)
    }
}

pub struct Life<'a> {
    pub cluster: Cluster,
    pub rng: Rng,
    /// `--fsync-window`.
    pub window: Duration,
    pub backups: BTreeMap<usize, Backup>,
    /// Nodes that were harmed as they ran, and may not know it yet.
    pub unaware: BTreeSet<usize>,
    clients: Clients,
    report: &'a Mutex<Report>,
}

pub fn live(seed: u64, dir: &Path, end: Instant, report: &Mutex<Report>) -> Result<(), Failure> {
    let mut rng = Rng::with_seed(seed);
    let window = Duration::from_millis(pick(&mut rng, &[0, 300, 300, 300, 2000, 2000]));
    let cluster = Cluster::found(&options(&mut rng, window, dir))?;
    let clients = Clients::idle(&cluster, CLIENT_REST)?;
    let (backups, unaware) = Default::default();
    let mut life = Life { cluster, rng, window, backups, unaware, clients, report };
    let result = life.play_until(end);

    let (progress, mut report) = (life.clients.progress(), report.lock());
    report.clusters += 1;
    report.operations += progress.answered;
    report.acknowledged_writes += progress.writes_acknowledged;
    drop(report);
    result.map_err(|failure| life.explain(failure))
}

/// Small segments and little retention, so that checkpoints and trimming never rest.
fn options(rng: &mut Rng, window: Duration, dir: &Path) -> Options {
    let flags = [
        ("--fsync-window", format!("{}ms", window.as_millis())),
        ("--segment-bytes", pick(rng, &["64KiB", "256KiB", "256KiB"]).into()),
        ("--retain-bytes", pick(rng, &["512KiB", "2MiB", "8MiB"]).into()),
        ("--pin-bytes", pick(rng, &["2MiB", "1GiB"]).into()),
        ("--slice-bytes", pick(rng, &["64KiB", "1MiB"]).into()),
        ("--verify-on-start", pick(rng, &["tail", "budget", "full"]).into()),
    ];
    let args = flags.into_iter().flat_map(|(flag, value)| [flag.into(), value]).collect();
    let nodes = pick(rng, &[3, 5, 5, 5, 5, 5]);
    Options { nodes, program: Program::Lab, args, links: true, parent: dir.into(), ..Options::default() }
}

pub fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

impl Life<'_> {
    fn play_until(&mut self, end: Instant) -> Result<(), Failure> {
        self.clients.start();
        self.settle()?;
        loop {
            rounds::play_one(self)?;
            self.settle()?;
            if Instant::now() >= end {
                break;
            }
        }
        let violations = self.clients.finish(&self.cluster)?;
        if !violations.is_empty() {
            return Err(anyhow!(violations.join("\n")).into());
        }
        Ok(self.cluster.stop_and_inspect()?)
    }

    /// Ends every fault, and demands that the cluster become whole. The next round can count on five good copies.
    fn settle(&mut self) -> Result<(), Failure> {
        self.cluster.heal();
        self.cluster.all().into_iter().try_for_each(|node| self.cure(node))?;
        self.demand_writes("all were back")?;
        let unaware = Vec::from_iter(std::mem::take(&mut self.unaware));
        self.crash(&unaware)?;
        self.cluster.start(&unaware)?;
        self.cluster.wait_until_whole().map_err(Failure::NeedlessRefusal)?;
        match self.clients.progress().losses_reported {
            0 => Ok(()),
            calls => Err(Failure::NeedlessRefusal(anyhow!(
                "{calls} calls were told of a loss, and there was none"
            ))),
        }
    }

    /// Promise 5 applies from this moment.
    pub fn demand_writes(&mut self, when: &str) -> Result<(), Failure> {
        self.announce(format_args!("writes are due: {when}"));
        let took = self.clients.wait_for_write();
        let took = took.map_err(|error| Failure::NeedlessRefusal(error.context(format!("after {when}"))))?;
        let slowest = &mut self.report.lock().slowest_resumption_s;
        *slowest = slowest.max(took.as_secs_f64());
        Ok(())
    }

    /// Lets up to this much time pass, and then looks whether a damaged node leads or stands (promise 4).
    pub fn linger(&mut self, most_millis: u64) -> Result<(), Failure> {
        std::thread::sleep(Duration::from_millis(self.rng.u64(..most_millis)));
        for node in self.cluster.all() {
            if let Ok(status) = self.cluster[node].status()
                && status.role != Role::Follower
                && !status.damage.is_empty()
            {
                return Err(anyhow!("a node with known damage is no follower: {status:?}").into());
            }
        }
        Ok(())
    }

    pub fn crash(&mut self, nodes: &[usize]) -> anyhow::Result<()> {
        for &node in nodes {
            self.cluster[node].check_alive()?;
            self.report.lock().crashes += u64::from(self.cluster[node].pid().is_some());
        }
        self.cluster.crash(nodes);
        Ok(())
    }

    pub fn tally(&self, fault: &'static str) {
        *self.report.lock().faults.entry(fault).or_default() += 1;
    }

    /// Writes a line into every node's log.
    pub fn announce(&self, what: impl std::fmt::Display) {
        self.cluster.all().into_iter().for_each(|node| self.cluster[node].note(&what));
    }

    /// A process that has ended by itself explains whatever else went wrong.
    fn explain(&mut self, failure: Failure) -> Failure {
        let ended = self.cluster.all().into_iter().try_for_each(|node| self.cluster[node].check_alive());
        let (flags, nodes) = (self.cluster[0].args.join(" "), self.cluster.describe());
        let kept = self.cluster.keep().display();
        let explain =
            |error: anyhow::Error| anyhow!("{error:#}\nflags: {flags}\n{nodes}\nlogs and files: {kept}");
        match (ended, failure) {
            (Err(error), _) | (Ok(()), Failure::Violation(error)) => Failure::Violation(explain(error)),
            (Ok(()), Failure::NeedlessRefusal(error)) => Failure::NeedlessRefusal(explain(error)),
        }
    }
}
