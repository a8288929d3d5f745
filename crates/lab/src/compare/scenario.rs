//! The work that both systems are given, and what goes wrong while they do it.

use super::Args;
use super::figure::{Figure, Goal, Run};
use super::system::{Setting, System};
use crate::cluster::Cluster;
use crate::cluster::tls;
use crate::grpc::Endpoint;
use crate::load::{self, Checks, Keys, Load, Mix, Pace, Plan, State, Threads};
use crate::usage::{ThreadTimes, Usage, stolen_seconds};
use anyhow::Result;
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
    /// The usual mix in a closed loop
    Saturation,
    /// At a quarter of --rate
    ReadHeavy,
    /// At half of --rate
    Watchers,
    /// At a fortieth of --rate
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

impl std::fmt::Display for Scenario {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        serde::Serialize::serialize(self, f)
    }
}

impl Scenario {
    pub fn setting(self) -> Setting {
        match self {
            Scenario::SlowFsync => Setting::SlowFsync,
            Scenario::Tls => Setting::Tls,
            _ => Setting::Usual,
        }
    }

    /// The figures that say something about it. They are few, so that a summary fits a screen.
    pub fn figures(self) -> &'static [Figure] {
        use {Figure::*, Scenario::*};
        match self {
            Steady => &[P99Ms, P50Ms, CpuUs, DiskBytes, Failed],
            Saturation => &[WritesPerS, EventP99Ms, Failed],
            ReadHeavy => &[P99Ms, ReadP99Ms, CpuUs, MemoryMb, Failed],
            Watchers => &[P99Ms, EventP99Ms, CpuUs, MemoryMb, Failed],
            LargeValues => &[P99Ms, CpuUs, MemoryMb, Failed],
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
        cluster: &mut Cluster,
        system: System,
        args: &Args,
        threads: &Threads,
    ) -> Result<Run> {
        let mut endpoints = Endpoint::all(&tls::dial_args(cluster)?)?;
        let keys = Arc::new(Keys::new(self.mix().shape(State::Usual)));
        if self == Scenario::Steady && system != System::Etcd {
            load::fill_log(&endpoints, args.log_size).await?;
        }
        if args.with_user && system != System::Baseline {
            endpoints = load::require_user(&endpoints).await?;
        }
        load::populate(&endpoints, &keys).await?;

        let leader = load::leader(&endpoints).await?;
        let victims = self.victims(leader, &cluster.all_but(&[leader]));
        let spared = cluster.all_but(&victims);
        let pids: Vec<_> = spared.iter().filter_map(|&i| cluster[i].pid()).collect();
        let spared: Vec<_> = spared.iter().map(|&i| endpoints[i].clone()).collect();
        let used = if self == Scenario::LeaderKilled { &endpoints } else { &spared };
        let plan = Plan { workload: self.mix().workload(), ..Plan::new(self.pace(args)) };
        let mut load = Load::start(used, &keys, plan, threads).await;
        sleep(WARM_UP).await;

        let (length, before) = (Duration::from_secs(args.seconds), Usage::of_all(pids.clone())?);
        let (leading, following) = pids.iter().partition(|&&pid| Some(pid) == cluster[leader].pid());
        let threads = [leading, following, vec![std::process::id()]].map(ThreadTimes::of);
        let stolen = stolen_seconds()?;
        let (window, ()) = tokio::join!(load.measure(length), self.strike(cluster, &victims, length));
        let (usage, threads) = (Usage::of_all(pids)?.since(&before), threads.map(ThreadTimes::busiest_since));
        let stolen_cores = (stolen_seconds()? - stolen) / window.seconds;
        Ok(Run {
            window,
            usage,
            threads,
            stolen_cores,
            checks: Checks::conclude(load, &spared, &keys).await?,
        })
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
