//! What two keepers cost while all five voters are up: with no client, and under the load.

use super::Args;
use super::cure::{Cure, TWO_TWO_ONE};
use super::testbed::Testbed;
use crate::cluster::{Cluster, Options};
use crate::load::{Checks, State, Threads};
use crate::usage::{Usage, program_bytes, run_times};
use anyhow::{Context, Result};
use caulk_server::units::format_size;
use serde::Serialize;
use std::fmt;
use std::time::Duration;
use tokio::time::sleep;

const MOST_CPU_SHARE: f64 = 0.03;
const MOST_MEMORY_BYTES: u64 = 20_000_000;
/// By then all that has been written has aged, and nothing more is saved.
const TIME_TO_SETTLE: Duration = Duration::from_secs(12);

#[derive(Serialize)]
pub struct KeeperCost {
    quiet: Cpu,
    loaded: Cpu,
    /// Of the larger keeper. It includes the pages of the program, which the processes of a machine share.
    peak_memory_bytes: u64,
    /// The same without those.
    own_memory_bytes: u64,
    #[serde(skip)]
    pub checks: Checks,
}

/// In cores.
#[derive(Serialize)]
struct Cpu {
    voters: f64,
    keepers: f64,
}

#[tokio::main(flavor = "current_thread")]
pub async fn measure(args: &Args, threads: &Threads) -> Result<KeeperCost> {
    let (racks, keepers) = (TWO_TWO_ONE, Cure::Keepers.keepers(TWO_TWO_ONE));
    let options =
        Options { program: args.program(), racks, keepers, parent: args.dir.clone(), ..Options::default() };
    let mut testbed = Testbed::new(Cluster::new(&options)?, State::Usual.shape())?;
    let cost = run(&mut testbed, args, threads).await;
    testbed.cluster.keep_on_error(cost)
}

async fn run(testbed: &mut Testbed, args: &Args, threads: &Threads) -> Result<KeeperCost> {
    testbed.found(None).await?;
    let cluster = &testbed.cluster;
    let pids = |nodes: Vec<usize>| Option::from_iter(nodes.iter().map(|&node| cluster[node].pid()));
    let (voters, keepers): (Vec<_>, Vec<_>) =
        pids(cluster.all()).zip(pids(cluster.keepers())).context("a node is down")?;
    sleep(TIME_TO_SETTLE.min(2 * args.watch)).await;
    let quiet = Cpu::during(args.watch, &voters, &keepers).await;
    let load = testbed.start_load(&cluster.all(), args.rate, threads).await;
    let loaded = Cpu::during(args.watch, &voters, &keepers).await;
    let own = |&pid: &u32| Ok(Usage::of(pid)?.peak_memory_bytes.saturating_sub(program_bytes(pid)?));
    let own_memory_bytes =
        keepers.iter().map(own).try_fold(0, |most, bytes: Result<u64>| bytes.map(|it| it.max(most)))?;
    let peak_memory_bytes = Usage::of_all(keepers)?.peak_memory_bytes;
    Ok(KeeperCost { quiet, loaded, peak_memory_bytes, own_memory_bytes, checks: testbed.check(load).await? })
}

impl Cpu {
    async fn during(length: Duration, voters: &[u32], keepers: &[u32]) -> Cpu {
        let cores = async |pids| {
            let before = run_times(pids);
            sleep(length).await;
            let used = |(thread, time): (_, Duration)| {
                time.saturating_sub(before.get(&thread).copied().unwrap_or_default())
            };
            run_times(pids).into_iter().map(used).sum::<Duration>().div_duration_f64(length)
        };
        let (voters, keepers) = tokio::join!(cores(voters), cores(keepers));
        Cpu { voters, keepers }
    }

    fn share(&self) -> f64 {
        self.keepers / (self.voters + self.keepers)
    }
}

impl KeeperCost {
    pub fn is_met(&self) -> bool {
        self.loaded.share().max(self.quiet.share()) <= MOST_CPU_SHARE
            && self.own_memory_bytes <= MOST_MEMORY_BYTES
    }
}

impl fmt::Display for Cpu {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (keepers, voters) = (self.keepers * 1e3, self.voters * 1e3);
        write!(f, "{:.2}% ({keepers:.2} ms/s beside {voters:.1})", self.share() * 100.0)
    }
}

impl fmt::Display for KeeperCost {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let KeeperCost { quiet, loaded, .. } = self;
        let [own, all] = [self.own_memory_bytes, self.peak_memory_bytes].map(format_size);
        write!(
            f,
            "Keepers' share of the CPU: {loaded} under load, {quiet} with no client; {own} each, or {all} with the program"
        )
    }
}
