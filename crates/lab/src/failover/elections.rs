//! Counts the elections on a busy machine where nothing fails. Quick detection of a silent leader must not take a
//! slow one for dead again and again.
//!
//! In each cluster one node is starved of CPU: all such nodes share one processor with threads that only spin, so that
//! each gets about a tenth of it. A fifth of the clients call that node all the same. Another node has a slow disk that
//! stalls now and then. From cluster to cluster they move on by one place, so some clusters begin with a starved
//! leader. Every term after the first counts, whatever its reason.

use super::Args;
use super::testbed::{LEADER, Testbed};
use crate::cluster::{Cluster, Options};
use crate::disk::Faults;
use crate::load::{Checks, Load, Shape, State, Threads, Window};
use crate::usage::{Usage, stolen_seconds};
use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::Serialize;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// Each cluster may have one election in this time.
const PERIOD: Duration = Duration::from_secs(30 * 60);
const DISK_LATENCY: Duration = Duration::from_millis(20);
/// A slow disk works for the first of these times, and hangs for the second.
const STALL_CYCLE: (Duration, Duration) = (Duration::from_millis(4700), Duration::from_millis(300));
/// With fewer clusters than this, two more threads spin for each that is missing, as a starved node has two busy ones.
const FULL_MACHINE: usize = 9;
/// A run is measured in about this many parts, and each is printed as it ends.
const PARTS: u32 = 15;
/// A tenth of the usual state and of the usual log, so that 45 nodes fit on a test machine's disk.
const KEYS: u32 = 10_000;
const RETAIN: &str = "--retain-bytes=200MB";

#[derive(Serialize)]
pub struct Elections {
    pub seconds: u64,
    /// For each cluster.
    pub allowed: u32,
    pub clusters: Vec<BusyCluster>,
    pub cores: Cores,
}

/// Where the machine's time went, in cores. It shows whether a poor result is the nodes' or the machine's.
#[derive(Serialize)]
pub struct Cores {
    pub nodes: f64,
    /// With the threads that spin.
    pub clients: f64,
    /// By the host of this virtual machine.
    pub stolen: f64,
}

#[derive(Default, Serialize)]
pub struct BusyCluster {
    pub starved_of_cpu: String,
    pub starved_of_disk: String,
    pub elections: u32,
    /// At the end.
    pub leader: Option<String>,
    pub parts: Vec<Window>,
    #[serde(flatten)]
    pub checks: Checks,
}

impl BusyCluster {
    pub fn writes_per_s(&self) -> f64 {
        let sum = |figure: fn(&Window) -> f64| self.parts.iter().map(figure).sum::<f64>();
        sum(|part| part.writes as f64) / sum(|part| part.seconds)
    }

    /// Of all the parts.
    pub fn worst(&self, figure: fn(&Window) -> f64) -> f64 {
        self.parts.iter().map(figure).fold(0.0, f64::max)
    }

    pub fn failed_calls(&self) -> u64 {
        self.parts.iter().map(|part| part.failed_calls).sum()
    }
}

impl Elections {
    /// The failed calls of all clusters, by kind.
    pub fn failures(&self) -> BTreeMap<&str, u64> {
        let mut failures = BTreeMap::new();
        for (kind, count) in
            self.clusters.iter().flat_map(|cluster| &cluster.parts).flat_map(|part| &part.failures)
        {
            *failures.entry(kind.as_str()).or_default() += count;
        }
        failures
    }
}

impl Cores {
    /// The seconds used so far, in place of cores.
    fn used(testbeds: &[Testbed]) -> Result<Cores> {
        Ok(Cores {
            nodes: Usage::of_all(testbeds.iter().flat_map(|testbed| testbed.cluster.pids()))?.cpu_seconds,
            clients: Usage::of(std::process::id())?.cpu_seconds,
            stolen: stolen_seconds()?,
        })
    }

    fn since(self, earlier: Cores, seconds: f64) -> Cores {
        Cores {
            nodes: (self.nodes - earlier.nodes) / seconds,
            clients: (self.clients - earlier.clients) / seconds,
            stolen: (self.stolen - earlier.stolen) / seconds,
        }
    }
}

fn starved_of_cpu(cluster: usize) -> usize {
    cluster % 5
}

fn starved_of_disk(cluster: usize) -> usize {
    (cluster + 2) % 5
}

#[tokio::main(flavor = "current_thread")]
pub async fn measure(args: &Args, threads: &Threads) -> Result<Elections> {
    let allowed = sched_getaffinity(None)?;
    let processor =
        (0..CpuSet::MAX_CPU).rfind(|&processor| allowed.is_set(processor)).context("no processor")?;
    let mut testbeds = Vec::new();
    for number in 0..usize::from(args.busy_clusters) {
        let options = Options {
            program: args.program(),
            args: vec![RETAIN.into()],
            parent: args.dir.clone(),
            ..Options::default()
        };
        let mut cluster = Cluster::new(&options)?;
        cluster[starved_of_cpu(number)].launcher = vec!["taskset".into(), "-c".into(), processor.to_string()];
        cluster[starved_of_disk(number)].program = args.lab_program();
        let mut testbed = Testbed::new(cluster, Shape { keys: KEYS, ..State::Usual.shape() })?;
        let founded = testbed.found(Some(LEADER)).await;
        testbed.cluster.keep_on_error(founded)?;
        testbeds.push(testbed);
    }
    let terms_before: Vec<_> =
        testbeds.iter().map(|testbed| Ok(leadership(&testbed.cluster)?.0)).collect::<Result<_>>()?;
    let (mut loads, mut clusters) = (Vec::new(), Vec::new());
    for (number, testbed) in testbeds.iter().enumerate() {
        loads.push(testbed.start_load(&testbed.cluster.all(), args.rate, threads).await);
        clusters.push(BusyCluster {
            starved_of_cpu: testbed.cluster[starved_of_cpu(number)].name.clone(),
            starved_of_disk: testbed.cluster[starved_of_disk(number)].name.clone(),
            ..BusyCluster::default()
        });
    }

    let (began, used) = (Instant::now(), Cores::used(&testbeds)?);
    let spinners = spin_on(processor, 1 + 2 * FULL_MACHINE.saturating_sub(testbeds.len()));
    while began.elapsed() < args.busy_for {
        starve_disks(&testbeds, args.busy_for / PARTS).await?;
        end_part(&mut loads, &mut clusters, began);
    }
    let cores = Cores::used(&testbeds)?.since(used, began.elapsed().as_secs_f64());
    // The starved nodes answer for their terms too, once they are fed.
    drop(spinners);
    steer_disks(&testbeds, Faults::default())?;
    for ((testbed, cluster), before) in testbeds.iter().zip(&mut clusters).zip(terms_before) {
        let (term, leader) = leadership(&testbed.cluster)?;
        (cluster.elections, cluster.leader) = (term - before, leader);
    }
    let elections: Vec<_> = clusters.iter().map(|cluster| cluster.elections).collect();
    eprintln!("elections: {elections:?}. Reading all keys back");

    // All stop before any is read back, so that the starved nodes can catch up.
    futures_util::future::join_all(loads.iter_mut().map(|load| load.finish_calls())).await;
    let checks = testbeds.iter().zip(loads).map(|(testbed, load)| testbed.check(load));
    let checks = futures_util::future::join_all(checks).await;
    for ((testbed, cluster), checks) in testbeds.iter_mut().zip(&mut clusters).zip(checks) {
        cluster.checks = testbed.cluster.keep_on_error(checks)?;
    }
    let allowed = args.busy_for.div_duration_f64(PERIOD).ceil() as u32;
    Ok(Elections { seconds: args.busy_for.as_secs(), allowed, clusters, cores })
}

/// Takes each cluster's figures since the last part, and prints them.
fn end_part(loads: &mut [Load], clusters: &mut [BusyCluster], began: Instant) {
    let mut line = format!("{:4} s, writes/s (longest gap, ms):", began.elapsed().as_secs());
    for (load, cluster) in loads.iter_mut().zip(clusters) {
        let part = load.take_window();
        line += &format!(" {:.0} ({:.0})", part.writes_per_s, part.longest_gap_ms);
        cluster.parts.push(part);
    }
    eprintln!("{line}");
}

/// The threads end when the result is dropped.
fn spin_on(processor: usize, threads: usize) -> Arc<()> {
    let spinning = Arc::new(());
    for _ in 0..threads {
        let wanted = Arc::downgrade(&spinning);
        std::thread::spawn(move || {
            let mut only = CpuSet::new();
            only.set(processor);
            sched_setaffinity(None, &only).expect("this process may use that processor");
            while wanted.strong_count() > 0 {
                std::hint::spin_loop();
            }
        });
    }
    spinning
}

/// Whole cycles, for about `length`. The disks are left slow.
async fn starve_disks(testbeds: &[Testbed], length: Duration) -> Result<()> {
    let slow = Faults { latency: DISK_LATENCY, ..Faults::default() };
    for _ in 0..length.div_duration_f64(STALL_CYCLE.0 + STALL_CYCLE.1).ceil() as u32 {
        steer_disks(testbeds, slow)?;
        sleep(STALL_CYCLE.0).await;
        steer_disks(testbeds, Faults { stalled: true, ..slow })?;
        sleep(STALL_CYCLE.1).await;
    }
    steer_disks(testbeds, slow)
}

fn steer_disks(testbeds: &[Testbed], faults: Faults) -> Result<()> {
    let mut clusters = testbeds.iter().map(|testbed| &testbed.cluster).enumerate();
    clusters.try_for_each(|(number, cluster)| cluster[starved_of_disk(number)].steer(faults))
}

/// The highest term, and its leader. A starved node may not answer in time.
fn leadership(cluster: &Cluster) -> Result<(u32, Option<String>)> {
    let statuses = cluster.all().into_iter().filter_map(|node| cluster[node].status().ok());
    statuses.map(|status| (status.term, status.leader)).max().context("no node answers")
}
