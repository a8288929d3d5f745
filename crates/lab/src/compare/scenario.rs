//! The work that both systems are given, and what goes wrong while they do it.

use super::Args;
use super::figure::{Figure, Goal, Run};
use super::layout::{Layout, Setting};
use super::machine::Machine;
use super::system::System;
use crate::cluster::Cluster;
use crate::cluster::tls;
use crate::grpc::Endpoint;
use crate::load::{self, Checks, Keys, Load, Mix, Pace, Plan, State, Threads};
use crate::usage::{ThreadTimes, Usage, stolen_seconds};
use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::sleep;

const WARM_UP: Duration = Duration::from_secs(3);
/// A slow node runs for the first of these times, and is paused for the second.
const SLOW_CYCLE: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(80));

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, serde::Serialize, serde::Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// The usual mix at --rate. caulk's log is full; etcd is spared that, and holds only the state
    Steady,
    /// The same in each of --clusters clusters at once, on one disk. Not for etcd, which would need more processors
    FullMachine,
    /// The usual mix in a closed loop
    Saturation,
    /// At a quarter of --rate
    ReadHeavy,
    /// At half of --rate
    Watchers,
    /// At a fortieth of --rate, and with a full log too
    LargeValues,
    /// Faults come a third of the way through a run
    LeaderKilled,
    /// From here on, no client talks to the nodes that a fault strikes. A pause closes no socket, like a power loss
    LeaderPaused,
    FollowerKilled,
    FollowerPaused,
    /// It runs a fifth of the time
    FollowerSlow,
    TwoFollowersKilled,
    /// Every sync takes 2 ms longer. Needs strace
    SlowFsync,
    /// Mutual TLS for clients and peers
    Tls,
    /// Large values at the whole of --rate, far past saturation. Not for etcd, which would run the machine out of memory
    Overload,
}

/// One cluster that is ready for its load.
struct Subject {
    keys: Arc<Keys>,
    victims: Vec<usize>,
    leader_pid: Option<u32>,
    /// The nodes that no fault will strike.
    spared_pids: Vec<u32>,
    spared: Vec<Endpoint>,
    /// The nodes that clients call.
    called: Vec<Endpoint>,
}

impl std::fmt::Display for Scenario {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        serde::Serialize::serialize(self, f)
    }
}

impl Scenario {
    pub fn layout(self, args: &Args) -> Result<Layout> {
        let shape = self.mix().shape(State::Usual);
        let alone = Layout { clusters: 1, setting: Setting::Usual, log_bytes: args.log_size, shape };
        Ok(match self {
            Scenario::FullMachine => alone.shared_by(args.clusters, args.disk_space, &args.dir)?,
            Scenario::SlowFsync => Layout { setting: Setting::SlowFsync, ..alone },
            Scenario::Tls => Layout { setting: Setting::Tls, ..alone },
            _ => alone,
        })
    }

    /// The figures that say something about it. They are few, so that a summary fits a screen.
    pub fn figures(self) -> &'static [Figure] {
        use {Figure::*, Scenario::*};
        match self {
            Steady => &[P99Ms, P50Ms, CpuUs, DiskBytes, Failed],
            FullMachine => &[WritesPerS, P99Ms, P50Ms, CpuUs, DiskBytes, MemoryMb, Failed],
            Saturation => &[WritesPerS, EventP99Ms, Failed],
            ReadHeavy => &[P99Ms, ReadP99Ms, CpuUs, MemoryMb, Failed],
            Watchers => &[P99Ms, EventP99Ms, CpuUs, MemoryMb, Failed],
            LargeValues => &[P99Ms, CpuUs, DiskBytes, MemoryMb, Failed],
            LeaderKilled | LeaderPaused | TwoFollowersKilled => &[GapMs, Failed],
            FollowerKilled | FollowerPaused | FollowerSlow => &[P99Ms, GapMs, Failed],
            SlowFsync | Tls => &[P99Ms, P50Ms, CpuUs, Failed],
            Overload => &[WritesPerS, P99Ms, MemoryMb, Failed],
        }
    }

    pub fn goal(self, figure: Figure) -> Option<Goal> {
        use {Figure::*, Scenario::*};
        let (required, aim) = match (self, figure) {
            (_, Failed) => return None,
            (Steady, P99Ms) => (10.0, 30.0),
            (Steady, P50Ms) => (2.0, 5.0),
            (Steady, CpuUs) | (Saturation, WritesPerS) => (4.0, 10.0),
            (Steady, DiskBytes) => (2.0, 4.0),
            (ReadHeavy | Watchers | LargeValues, _) => (1.0, 5.0),
            (LeaderKilled, GapMs) => (2.0, 10.0),
            _ => return None,
        };
        Some(Goal { required, aim })
    }

    fn mix(self) -> Mix {
        match self {
            Scenario::ReadHeavy => Mix::ReadHeavy,
            Scenario::Watchers => Mix::Watchers,
            Scenario::LargeValues | Scenario::Overload => Mix::LargeValues,
            _ => Mix::Usual,
        }
    }

    fn pace(self, args: &Args) -> Pace {
        let share = |divisor: u32| Pace::Open { rate: args.rate.div_ceil(divisor) };
        match self {
            Scenario::Saturation => Pace::Closed { clients: args.clients },
            Scenario::ReadHeavy => share(4),
            Scenario::Watchers => share(2),
            Scenario::LargeValues => share(40),
            _ => share(1),
        }
    }

    fn victims(self, leader: usize, followers: &[usize]) -> Vec<usize> {
        match self {
            Scenario::LeaderKilled | Scenario::LeaderPaused => vec![leader],
            Scenario::FollowerKilled | Scenario::FollowerPaused | Scenario::FollowerSlow => {
                followers[..1].into()
            }
            Scenario::TwoFollowersKilled => followers[..2].into(),
            _ => Vec::new(),
        }
    }

    pub async fn measure(
        self,
        machine: &mut Machine,
        system: System,
        args: &Args,
        threads: &Threads,
    ) -> Result<Run> {
        let prepare = |(number, cluster)| self.prepare(cluster, number, machine.layout, system, args);
        let subjects = try_join_all((0..).zip(&machine.clusters).map(prepare)).await?;
        let plan = Plan { workload: self.mix().workload(), ..Plan::new(self.pace(args)) };
        let mut loads = Vec::new();
        for Subject { called, keys, .. } in &subjects {
            loads.push(Load::start(called, keys, plan, threads).await);
        }
        sleep(WARM_UP).await;

        let leaders: Vec<_> = subjects.iter().flat_map(|subject| subject.leader_pid).collect();
        let pids: Vec<_> = subjects.iter().flat_map(|subject| subject.spared_pids.clone()).collect();
        let (length, before) = (Duration::from_secs(args.seconds), Usage::of_all(pids.clone())?);
        let (leading, following) = pids.iter().partition(|&pid| leaders.contains(pid));
        let threads = [leading, following, vec![std::process::id()]].map(ThreadTimes::of);
        let stolen = stolen_seconds()?;
        Load::take_joint_window(&mut loads);
        tokio::join!(sleep(length), self.strike(&mut machine.clusters[0], &subjects[0].victims, length));
        let window = Load::take_joint_window(&mut loads);
        let (usage, threads) = (Usage::of_all(pids)?.since(&before), threads.map(ThreadTimes::busiest_since));
        let stolen_cores = (stolen_seconds()? - stolen) / window.seconds;

        join_all(loads.iter_mut().map(Load::finish_calls)).await;
        let mut checks = Checks::default();
        for (load, Subject { spared, keys, .. }) in loads.into_iter().zip(&subjects) {
            checks.add(&Checks::conclude(load, spared, keys).await?);
        }
        Ok(Run { window, usage, threads, stolen_cores, checks })
    }

    /// Fills the log of the machine's cluster with this `number`, and creates its keys.
    async fn prepare(
        self,
        cluster: &Cluster,
        number: u32,
        layout: Layout,
        system: System,
        args: &Args,
    ) -> Result<Subject> {
        let mut endpoints = Endpoint::all(&tls::dial_args(cluster)?)?;
        let keys = Arc::new(Keys::new(layout.shape));
        if matches!(self, Scenario::Steady | Scenario::FullMachine | Scenario::LargeValues)
            && system != System::Etcd
        {
            load::fill_log_like(&endpoints, layout.fill_bytes(number), layout.shape).await?;
        }
        if args.with_user && system != System::Baseline {
            endpoints = load::require_user(&endpoints).await?;
        }
        load::populate(&endpoints, &keys).await?;

        let leader = load::leader(&endpoints).await?;
        let victims = self.victims(leader, &cluster.all_but(&[leader]));
        let spared = cluster.all_but(&victims);
        let spared_pids = spared.iter().filter_map(|&i| cluster[i].pid()).collect();
        let spared: Vec<_> = spared.iter().map(|&i| endpoints[i].clone()).collect();
        let called = if self == Scenario::LeaderKilled { endpoints } else { spared.clone() };
        Ok(Subject { keys, victims, leader_pid: cluster[leader].pid(), spared_pids, spared, called })
    }

    async fn strike(self, cluster: &mut Cluster, victims: &[usize], length: Duration) {
        let end = Instant::now() + length;
        sleep(length / 3).await;
        match self {
            Scenario::LeaderPaused | Scenario::FollowerPaused => cluster[victims[0]].pause(),
            Scenario::FollowerSlow => {
                while Instant::now() + SLOW_CYCLE.0 + SLOW_CYCLE.1 < end {
                    cluster[victims[0]].pause();
                    sleep(SLOW_CYCLE.1).await;
                    cluster[victims[0]].resume();
                    sleep(SLOW_CYCLE.0).await;
                }
            }
            _ => cluster.crash(victims),
        }
    }
}
