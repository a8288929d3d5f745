//! The failures, what is required of each, and how one run of it goes.

use super::Args;
use super::cure::{Cure, ONE_EACH, THREE_ONE_ONE, TWO_TWO_ONE};
use super::partition::Partition;
use super::testbed::{LEADER, Testbed};
use crate::cluster::{Cluster, Link, Options, PROMISED_RECOVERY, poll};
use crate::disk::damage::{Files, Harm};
use crate::load::{Checks, Load, OVERTAKEN, State, Threads, Window};
use anyhow::{Context, Result, ensure};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};
use tokio::time::{sleep, sleep_until};

/// Long enough for permits that are asked for at the start to have aged.
const WARM_UP: Duration = Duration::from_secs(3);
/// The end of the warm-up, whose longest gap shows how noisy the machine is.
const CALM: Duration = Duration::from_secs(2);
/// Followers that come and go are paused for the first of these times, and run for the second.
const PAUSE_CYCLE: (Duration, Duration) = (Duration::from_millis(800), Duration::from_millis(100));
/// How long a cluster is given to notice that they do.
const TIME_TO_ADAPT: Duration = Duration::from_secs(5);
/// How long a member has been down when the others lose power.
const ABSENCE: Duration = Duration::from_secs(10);
/// Longer than it takes the survivors to give up their connections.
const POWER_OFF: Duration = Duration::from_secs(5);
/// Writes have resumed if one was acknowledged so recently.
const RECENTLY: Duration = Duration::from_millis(100);
/// The nodes' default.
const FSYNC_WINDOW_MS: f64 = 2000.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// Its peers see its connections close
    LeaderKilled,
    LeaderSilent,
    /// Racks of two, two and one. A rack of two followers goes silent, and the leader is in the other
    RackSilent,
    /// The same, but the leadership has been moved into that rack
    LeadersRackSilent,
    /// The same racks, and the leader is whoever the cluster has chosen. Its rack goes silent
    ChosenRackSilent,
    /// Without labels
    TwoFollowersSilent,
    /// Without labels
    LeaderAndFollowerSilent,
    /// Two are paused for 0.8 s in every 0.9 s
    FollowersComeAndGo,
    /// Racks of three, one and one. The three lose power, and one returns with a bit flipped in its log. The leader is
    /// whoever the cluster has chosen
    OneReturnsDamaged,
    /// The same, but the leadership has been moved into the three
    LeaderReturnsDamaged,
    /// Without labels. One member is down already, and three others lose power and return whole
    OneDownThreeReturn,
    /// Three voters in three racks. Each is stopped, is off for 5 s, and returns. The next follows once it is ready
    ThreeRebootedInTurn,
    /// Nothing fails: the CPU and memory of two keepers
    KeeperCost,
    /// Without labels. Each shape of silent partition that leaves three nodes connected to each other
    Partitions,
    /// Counts elections among many busy nodes, of which some are starved of CPU or disk
    BusyMachine,
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}

/// The figure by which a case is judged.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Figure {
    LongestGap,
    /// Of writes, from [`TIME_TO_ADAPT`] after the failure began.
    LaterP99,
    /// From when the power came back.
    FirstWrite,
    SlowestWrite,
}

#[derive(Clone, Copy, Serialize)]
pub struct Goal {
    pub figure: Figure,
    pub required_ms: f64,
    pub aim_ms: Option<f64>,
    pub calls_may_fail: bool,
    /// The leader vanishes with writes under way, so some guarded ones must end as [`OVERTAKEN`].
    pub guards_may_be_overtaken: bool,
    /// How many times the healthy p99 the later one may be.
    pub p99_factor: Option<f64>,
}

#[derive(Clone)]
enum Failure {
    Killed(&'static [usize]),
    Silent(&'static [usize]),
    ComeAndGo(&'static [usize]),
    /// [`RACK`] loses power, and only its first machine returns.
    OneReturnsDamaged,
    /// [`ALREADY_DOWN`] goes silent first, and [`RACK`] loses power later.
    OneDownThreeReturn,
    Partition(Partition),
    RebootedInTurn,
}

const RACK: [usize; 3] = [LEADER, 1, 2];
const ALREADY_DOWN: usize = 4;
/// In racks of two, two and one.
const ALONE: usize = 4;

/// One row of the results.
#[derive(Clone)]
pub struct Case {
    pub name: String,
    pub goal: Goal,
    /// Each node's `--rack`, if they have any.
    racks: &'static [&'static str],
    /// Who is told to lead, if anyone.
    leader: Option<usize>,
    failure: Failure,
    cure: Cure,
    /// How much longer than the goal it may take with no cure, since three voters must then age each write.
    ageing_ms: f64,
}

/// All is counted from the failure on.
#[derive(Default, Serialize)]
pub struct Run {
    pub longest_gap_ms: f64,
    pub slowest_write_ms: f64,
    /// If the failure lasts: of the second half of the time that it is watched.
    pub later_p99_ms: Option<f64>,
    /// If there was none, how long one was waited for.
    pub first_write_ms: Option<f64>,
    pub failed_calls: u64,
    pub failures: BTreeMap<String, u64>,
    /// The longest gap just before the failure.
    pub calm_gap_ms: f64,
    pub calm_p99_ms: f64,
    #[serde(flatten)]
    pub checks: Checks,
}

impl Case {
    pub fn of(scenario: Scenario) -> Case {
        const NONE: &[&str] = &[];
        let goal = |figure, required_ms, aim_ms| Goal {
            figure,
            required_ms,
            aim_ms,
            calls_may_fail: figure == Figure::FirstWrite,
            guards_may_be_overtaken: false,
            p99_factor: None,
        };
        let gap = |required_ms, aim_ms| goal(Figure::LongestGap, required_ms, Some(aim_ms));
        let (racks, failure, goal) = match scenario {
            Scenario::LeaderKilled => (NONE, Failure::Killed(&[LEADER]), gap(50.0, 20.0)),
            Scenario::LeaderSilent => (NONE, Failure::Silent(&[LEADER]), gap(300.0, 150.0)),
            Scenario::RackSilent => (TWO_TWO_ONE, Failure::Silent(&[2, 3]), gap(2400.0, 2200.0)),
            Scenario::ChosenRackSilent => (TWO_TWO_ONE, Failure::Silent(&[ALONE]), gap(300.0, 150.0)),
            Scenario::LeadersRackSilent => (TWO_TWO_ONE, Failure::Silent(&[LEADER, 1]), gap(4700.0, 4300.0)),
            Scenario::TwoFollowersSilent => (NONE, Failure::Silent(&[2, 3]), gap(3500.0, 3100.0)),
            Scenario::LeaderAndFollowerSilent => (NONE, Failure::Silent(&[LEADER, 1]), gap(3500.0, 3100.0)),
            Scenario::FollowersComeAndGo => {
                (NONE, Failure::ComeAndGo(&[2, 3]), goal(Figure::LaterP99, 50.0, Some(10.0)))
            }
            Scenario::OneReturnsDamaged => {
                (THREE_ONE_ONE, Failure::OneReturnsDamaged, goal(Figure::FirstWrite, 2700.0, Some(2200.0)))
            }
            Scenario::LeaderReturnsDamaged => {
                (THREE_ONE_ONE, Failure::OneReturnsDamaged, goal(Figure::FirstWrite, 4700.0, Some(4200.0)))
            }
            Scenario::OneDownThreeReturn => {
                (NONE, Failure::OneDownThreeReturn, goal(Figure::FirstWrite, millis(PROMISED_RECOVERY), None))
            }
            Scenario::ThreeRebootedInTurn => {
                (ONE_EACH, Failure::RebootedInTurn, goal(Figure::SlowestWrite, 7000.0, None))
            }
            Scenario::Partitions | Scenario::BusyMachine | Scenario::KeeperCost => {
                unreachable!("{scenario} is not one case")
            }
        };
        let leader =
            (!matches!(scenario, Scenario::OneReturnsDamaged | Scenario::ChosenRackSilent)).then_some(LEADER);
        let leader_vanishes =
            matches!(failure, Failure::Killed([LEADER]) | Failure::Silent([LEADER | ALONE, ..]));
        let goal = Goal { guards_may_be_overtaken: leader_vanishes, ..goal };
        let ageing_ms = match scenario {
            Scenario::LeaderAndFollowerSilent => FSYNC_WINDOW_MS,
            // A fourth is back before anything has aged.
            Scenario::FollowersComeAndGo => millis(PAUSE_CYCLE.0 + PAUSE_CYCLE.1),
            _ => 0.0,
        };
        Case { name: scenario.to_string(), goal, racks, leader, failure, cure: Cure::None, ageing_ms }
    }

    /// Keepers spare an election among three its wait. With power-safe ones nothing waits to age at all.
    pub fn with(mut self, cure: Cure) -> Case {
        if cure == Cure::None {
            self.goal.required_ms += self.ageing_ms;
            self.goal.aim_ms = self.goal.aim_ms.map(|ms| ms + self.ageing_ms);
            return self;
        }
        let (required_ms, aim_ms, p99_factor) = match (cure, &self.failure) {
            (Cure::PowerSafe, Failure::Silent([LEADER, _])) => (300.0, Some(200.0), Some(2.0)),
            (Cure::PowerSafe, Failure::Silent([_, _])) => (200.0, Some(30.0), Some(2.0)),
            (Cure::PowerSafe, Failure::OneReturnsDamaged) => (300.0, Some(200.0), None),
            (Cure::Keepers, Failure::Silent([LEADER, _])) => (2500.0, Some(2300.0), Some(2.0)),
            (Cure::Keepers, Failure::Silent([_, _])) => (2400.0, Some(2200.0), Some(2.0)),
            (Cure::Keepers | Cure::PowerSafe, Failure::RebootedInTurn) => (1000.0, None, None),
            // The others are measured for comparison, and keep the usual limits.
            _ => (self.goal.required_ms, self.goal.aim_ms, None),
        };
        self.goal = Goal { required_ms, aim_ms, p99_factor, ..self.goal };
        let racks = if self.racks.is_empty() && cure.needs_labels() { TWO_TWO_ONE } else { self.racks };
        Case { name: format!("{}, {cure}", self.name), racks, cure, ..self }
    }

    pub fn partition(partition: Partition) -> Case {
        Case {
            name: format!("partition {partition}"),
            goal: Goal {
                figure: Figure::LongestGap,
                required_ms: 4000.0,
                aim_ms: Some(3100.0),
                calls_may_fail: true,
                guards_may_be_overtaken: true,
                p99_factor: None,
            },
            racks: &[],
            leader: Some(LEADER),
            ageing_ms: if partition.needs_an_election_among_three() { FSYNC_WINDOW_MS } else { 0.0 },
            failure: Failure::Partition(partition),
            cure: Cure::None,
        }
    }

    #[tokio::main(flavor = "current_thread")]
    pub async fn measure(&self, args: &Args, threads: &Threads) -> Result<Run> {
        let mut cluster = Cluster::new(&Options {
            nodes: if self.racks.is_empty() { 5 } else { self.racks.len() },
            program: args.program(),
            args: self.cure.flags(),
            keepers: self.cure.keepers(self.racks),
            racks: if args.no_labels { &[] } else { self.racks },
            // A proxy costs a little time, so only silence has them.
            links: !matches!(
                self.failure,
                Failure::Killed(_) | Failure::ComeAndGo(_) | Failure::RebootedInTurn
            ),
            parent: args.dir.clone(),
            ..Options::default()
        })?;
        for keeper in cluster.keepers() {
            cluster[keeper].args.extend(self.cure.keepers_flags());
        }
        let mut testbed = Testbed::new(cluster, State::Usual.shape())?;
        let run = self.run(&mut testbed, args, threads).await;
        testbed.cluster.keep_on_error(run)
    }

    async fn run(&self, testbed: &mut Testbed, args: &Args, threads: &Threads) -> Result<Run> {
        testbed.found(self.leader).await?;
        let leader = testbed.cluster.leader();
        let mut load =
            testbed.start_load(&self.failure.survivors(&testbed.cluster), args.rate, threads).await;
        sleep(WARM_UP).await;
        let calm = load.measure(CALM).await;
        let mut run = Run { calm_gap_ms: calm.longest_gap_ms, calm_p99_ms: calm.p99_ms, ..Run::default() };
        let cluster = &mut testbed.cluster;
        ensure!(cluster.leader() == leader, "the leader changed with nothing wrong\n{}", cluster.describe());

        let is_another_failure = matches!(self.failure, Failure::Silent([ALONE])) && leader != Some(ALONE);
        ensure!(!is_another_failure, "the rack of one does not lead\n{}", cluster.describe());

        load.take_window();
        self.failure.inflict(cluster, &mut load, &mut run, args.watch).await?;
        let mut watchers_behind = 0;
        if let Failure::RebootedInTurn = self.failure {
            for node in testbed.cluster.all_but(&[LEADER]) {
                load.finish_calls().await;
                run.count(&load.take_window());
                watchers_behind += load.stop().await;
                load = testbed.start_load(&testbed.cluster.all_but(&[node]), args.rate, threads).await;
                reboot(&mut testbed.cluster, node).await?;
            }
        }
        let began = Instant::now();
        while load.since_last_write() > RECENTLY
            && load.since_last_write().max(began.elapsed()) < PROMISED_RECOVERY
        {
            sleep(RECENTLY / 10).await;
        }
        run.count(&load.take_window());

        // A call that the failure left hanging counts too, whenever it ends.
        testbed.cluster.heal();
        load.finish_calls().await;
        run.count(&Window { longest_gap_ms: 0.0, ..load.take_window() });
        testbed.end_failures()?;
        run.checks = testbed.check(load).await?;
        run.checks.watchers_behind += watchers_behind;
        Ok(run)
    }
}

impl Failure {
    /// The nodes that clients call.
    fn survivors(&self, cluster: &Cluster) -> Vec<usize> {
        match self {
            Failure::Killed(nodes) | Failure::Silent(nodes) | Failure::ComeAndGo(nodes) => {
                cluster.all_but(nodes)
            }
            Failure::OneReturnsDamaged => cluster.all_but(&RACK),
            Failure::OneDownThreeReturn => cluster.all_but(&[&RACK[..], &[ALREADY_DOWN]].concat()),
            Failure::Partition(partition) => partition.survivors(),
            Failure::RebootedInTurn => cluster.all_but(&[LEADER]),
        }
    }

    /// Returns when it has been watched for long enough.
    async fn inflict(
        &self,
        cluster: &mut Cluster,
        load: &mut Load,
        run: &mut Run,
        watch: Duration,
    ) -> Result<()> {
        match self {
            Failure::RebootedInTurn => return reboot(cluster, LEADER).await,
            Failure::Killed(nodes) => cluster.crash(nodes),
            Failure::Silent(nodes) => cluster.crash_silently(nodes),
            Failure::Partition(partition) => {
                for (a, b) in partition.cuts() {
                    cluster.set_links(&[a, b], &[a, b], Link::Silent);
                }
            }
            Failure::ComeAndGo(nodes) => {
                come_and_go(cluster, nodes, TIME_TO_ADAPT).await;
                run.count(&load.take_window());
                come_and_go(cluster, nodes, watch).await;
                run.count_later(&load.take_window());
                return Ok(());
            }
            Failure::OneReturnsDamaged => {
                let outage = Outage { returning: &RACK[..1], damaged: true };
                run.first_write_ms = Some(millis(outage.time_first_write(cluster, load).await?));
                return Ok(());
            }
            Failure::OneDownThreeReturn => {
                cluster.crash_silently(&[ALREADY_DOWN]);
                sleep(ABSENCE).await;
                let outage = Outage { returning: &RACK, damaged: false };
                run.first_write_ms = Some(millis(outage.time_first_write(cluster, load).await?));
                return Ok(());
            }
        }
        sleep(watch / 2).await;
        run.count(&load.take_window());
        sleep(watch / 2).await;
        run.count_later(&load.take_window());
        Ok(())
    }
}

/// Returns when `node` is ready again.
async fn reboot(cluster: &mut Cluster, node: usize) -> Result<()> {
    cluster[node].stop().context("a node did not stop when asked to")?;
    cluster.power_loss(&[node])?;
    sleep(POWER_OFF).await;
    cluster.start(&[node])?;
    let ready = poll(PROMISED_RECOVERY, || cluster[node].is_ready().then_some(()));
    ready.with_context(|| format!("a node is not ready after its reboot\n{}", cluster.describe()))
}

/// Whole cycles, for at least `length`.
async fn come_and_go(cluster: &mut Cluster, nodes: &[usize], length: Duration) {
    let began = Instant::now();
    while began.elapsed() < length {
        nodes.iter().for_each(|&node| cluster[node].pause());
        sleep(PAUSE_CYCLE.0).await;
        nodes.iter().for_each(|&node| cluster[node].resume());
        sleep(PAUSE_CYCLE.1).await;
    }
}

/// A silent power cut in [`RACK`].
struct Outage {
    returning: &'static [usize],
    damaged: bool,
}

impl Outage {
    /// From the start of the returning nodes. It gives up just after service should have resumed.
    async fn time_first_write(&self, cluster: &mut Cluster, load: &Load) -> Result<Duration> {
        let power_returns = Instant::now() + POWER_OFF;
        cluster.crash_silently(&RACK);
        cluster.power_loss(&RACK)?;
        for &node in self.returning.iter().filter(|_| self.damaged) {
            // In the newest entries, so that the node finds it as it starts, and must repair it before it may vote.
            let newest = cluster[node].locate(Files::Segments, b"/bench/k/")?.into_iter().rev().nth(100);
            let spot = newest.context("the log holds too few writes to aim at")?;
            cluster[node].harm(&Harm::Flip(0), &spot)?;
        }
        sleep_until(power_returns.into()).await;
        ensure!(load.since_last_write() > POWER_OFF / 2, "writes were acknowledged while the power was off");

        load.take_gaps();
        let started = Instant::now();
        cluster.start(self.returning)?;
        while started.elapsed() <= PROMISED_RECOVERY {
            if let Some(gap) = load.take_gaps().first() {
                return Ok(gap.until.saturating_duration_since(started));
            }
            sleep(RECENTLY).await;
        }
        Ok(started.elapsed())
    }
}

impl Run {
    fn count_later(&mut self, later: &Window) {
        // With no write at all there is no latency, and that must not pass for a low one.
        self.later_p99_ms = Some(if later.writes > 0 { later.p99_ms } else { later.longest_gap_ms });
        self.count(later);
    }

    fn count(&mut self, window: &Window) {
        self.slowest_write_ms = self.slowest_write_ms.max(window.max_ms);
        self.longest_gap_ms = self.longest_gap_ms.max(window.longest_gap_ms);
        self.failed_calls += window.failed_calls;
        for (kind, count) in &window.failures {
            *self.failures.entry(kind.clone()).or_default() += count;
        }
    }

    /// They are among the failed calls.
    pub fn overtaken_guards(&self) -> u64 {
        self.failures.get(OVERTAKEN).copied().unwrap_or(0)
    }

    pub fn figure_ms(&self, figure: Figure) -> f64 {
        match figure {
            Figure::LongestGap => self.longest_gap_ms,
            Figure::SlowestWrite => self.slowest_write_ms,
            Figure::LaterP99 => self.later_p99_ms.expect("its failure measures it"),
            Figure::FirstWrite => self.first_write_ms.expect("its failure measures it"),
        }
    }
}

fn millis(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}

#[test]
fn only_writes_that_must_age_are_allowed_a_window_for_that() {
    let limits = |case: Case| {
        [Cure::None, Cure::Rack, Cure::NoWindow, Cure::Keepers, Cure::PowerSafe]
            .map(|cure| case.clone().with(cure).goal.required_ms)
    };
    let partition = |cuts: &str| Case::partition(cuts.parse().unwrap());
    assert_eq!(limits(Case::of(Scenario::RackSilent)), [2400.0, 2400.0, 2400.0, 2400.0, 200.0]);
    assert_eq!(limits(Case::of(Scenario::LeaderAndFollowerSilent)), [5500.0, 3500.0, 3500.0, 2500.0, 300.0]);
    assert_eq!(limits(Case::of(Scenario::FollowersComeAndGo)), [950.0, 50.0, 50.0, 50.0, 50.0]);
    assert_eq!(limits(partition("13+14+15+23+24+25")), [6000.0, 4000.0, 4000.0, 4000.0, 4000.0]);
    assert_eq!(limits(partition("14+15+24+25+34+35")), [4000.0; 5], "the leader goes on");
    assert_eq!(limits(partition("12+13+14")), [4000.0; 5], "four can elect another");
    assert_eq!(limits(partition("12+13+14+25+35"))[0], 6000.0, "n4 reaches three, but n5 has a longer log");
}
