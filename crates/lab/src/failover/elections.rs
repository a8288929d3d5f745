//! Counts the elections on a busy machine where nothing fails. Quick detection of a silent leader must not take a
//! slow one for dead again and again.
//!
//! In each cluster one node is starved of CPU: all such nodes share one processor with a thread that only spins.
//! Another has a slow disk that stalls now and then. From cluster to cluster they move on by one place, so some
//! clusters begin with a starved leader. Every term after the first counts, whatever its reason.

use super::Args;
use super::testbed::Testbed;
use crate::cluster::{Cluster, Options};
use crate::disk::Faults;
use crate::load::{Checks, Shape, State, Threads, Window};
use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::Serialize;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// Each cluster may have one election in this time.
const PERIOD: Duration = Duration::from_secs(30 * 60);
const DISK_LATENCY: Duration = Duration::from_millis(20);
/// A slow disk works for the first of these times, and hangs for the second.
const STALL_CYCLE: (Duration, Duration) = (Duration::from_millis(4700), Duration::from_millis(300));
/// A tenth of the usual state and of the usual log, so that 45 nodes fit on a test machine's disk.
const KEYS: u32 = 10_000;
const RETAIN: &str = "--retain-bytes=200MB";

#[derive(Serialize)]
pub struct Elections {
    pub seconds: u64,
    /// For each cluster.
    pub allowed: u32,
    pub clusters: Vec<BusyCluster>,
}

#[derive(Serialize)]
pub struct BusyCluster {
    pub starved_of_cpu: String,
    pub starved_of_disk: String,
    pub elections: u32,
    pub window: Window,
    #[serde(flatten)]
    pub checks: Checks,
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
        let founded = testbed.found().await;
        testbed.cluster.keep_on_error(founded)?;
        testbeds.push(testbed);
    }
    let terms_before: Vec<_> =
        testbeds.iter().map(|testbed| highest_term(&testbed.cluster)).collect::<Result<_>>()?;
    let mut loads = Vec::new();
    for testbed in &testbeds {
        loads.push(testbed.start_load(&testbed.cluster.all(), args.rate, threads).await);
    }
    starve(&testbeds, processor, args.busy_for).await?;

    let terms: Vec<_> =
        testbeds.iter().map(|testbed| highest_term(&testbed.cluster)).collect::<Result<_>>()?;
    let windows: Vec<_> = loads.iter_mut().map(|load| load.take_window()).collect();
    // All stop before any is read back, so that the starved nodes can catch up.
    futures_util::future::join_all(loads.iter_mut().map(|load| load.finish_calls())).await;
    let mut clusters = Vec::new();
    for (number, (load, window)) in loads.into_iter().zip(windows).enumerate() {
        let testbed = &mut testbeds[number];
        let checks = testbed.check(load).await;
        clusters.push(BusyCluster {
            starved_of_cpu: testbed.cluster[starved_of_cpu(number)].name.clone(),
            starved_of_disk: testbed.cluster[starved_of_disk(number)].name.clone(),
            elections: terms[number] - terms_before[number],
            window,
            checks: testbed.cluster.keep_on_error(checks)?,
        });
    }
    let allowed = args.busy_for.div_duration_f64(PERIOD).ceil() as u32;
    Ok(Elections { seconds: args.busy_for.as_secs(), allowed, clusters })
}

async fn starve(testbeds: &[Testbed], processor: usize, length: Duration) -> Result<()> {
    let steer = |faults: Faults| {
        let mut disks =
            testbeds.iter().enumerate().map(|(number, testbed)| &testbed.cluster[starved_of_disk(number)]);
        disks.try_for_each(|node| node.steer(faults))
    };
    // The thread ends when this is dropped.
    let spinning = Arc::new(());
    let wanted = Arc::downgrade(&spinning);
    std::thread::spawn(move || {
        let mut only = CpuSet::new();
        only.set(processor);
        sched_setaffinity(None, &only).expect("this process may use that processor");
        while wanted.strong_count() > 0 {
            std::hint::spin_loop();
        }
    });
    let (began, slow) = (Instant::now(), Faults { latency: DISK_LATENCY, ..Faults::default() });
    while began.elapsed() < length {
        steer(slow)?;
        sleep(STALL_CYCLE.0).await;
        steer(Faults { stalled: true, ..slow })?;
        sleep(STALL_CYCLE.1).await;
    }
    steer(Faults::default())
}

/// A starved node may not answer in time.
fn highest_term(cluster: &Cluster) -> Result<u32> {
    let terms = cluster.all().into_iter().filter_map(|node| Some(cluster[node].status().ok()?.term));
    terms.max().context("no node answers")
}
