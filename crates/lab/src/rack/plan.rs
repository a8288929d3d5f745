//! Everything about a drill that follows from its settings and seed, so that machines agree without talking.

use super::disk_speed::DiskSpeed;
use crate::cap::Rates;
use crate::cluster::Theft;
use crate::disk::drill::PlannedDamage;
use crate::load::{Shape, State};
use crate::proxy::Link;
use caulk_node::MAX_KEEPERS;
use caulk_server::units::{parse_duration, parse_size};
use fastrand::Rng;
use serde::{Deserialize, Serialize};
use std::time::Duration;

pub const MEMBERS: usize = 5;
pub const MAJORITY: usize = 3;
/// With `--slow-machine`, the member of each cluster that is on it.
pub const SLOW_MEMBER: usize = 0;
/// The nodes' default.
const FSYNC_WINDOW: Duration = Duration::from_secs(2);
/// The reference machine: this many nodes share this disk and link.
pub const NODES_PER_MACHINE: usize = 45;
const MACHINE: Rates = Rates { disk: 1_000_000_000, link: 1_250_000_000, is_in_order: false };
/// What caulk's default is, which is meant for the reference machine.
const MACHINE_BUDGET: u64 = 900_000_000;
const LIGHTEST_RATE: u32 = 10;
const FEWEST_KEYS: u32 = 200;
/// What every node verifies as it starts.
const NEWEST_BYTES: u64 = 8_000_000;
/// The faulty disks keep their journals from so long before anything fails, which is twice what they may forget. That costs
/// them a read for each write, so the usual latency is measured until then.
pub const JOURNAL_LEAD: Duration = Duration::from_secs(4);
const SHORTEST_USUAL_WINDOW: Duration = Duration::from_secs(4);
const SHORTEST_WARM_UP: Duration = Duration::from_secs(11);
/// A long log's first seconds are not usual. It lays in a stock of segments, and has none to recycle until it has been trimmed.
const LONG_WARM_UP: Duration = Duration::from_secs(30);
const LONG_LOG_BYTES: u64 = 500_000_000;
/// The caps go on so long before the usual latency is measured.
const CAPS_LEAD: Duration = Duration::from_secs(3);
/// The load runs for this much longer before the cut if members are down beforehand, so that even two absences are settled by then.
const ABSENCE: Duration = Duration::from_secs(7);
/// Twice what the load may add to the log for each write, which is a block.
const BYTES_PER_WRITE: u64 = 10_000;
/// With more down, a cluster would take no writes even before the outage.
const MOST_ALREADY_DOWN: usize = 2;
/// With `--damage lost-segments`, what the members of a rack lose.
const LOST_SEGMENTS: [usize; 3] = [3, 2, 0];

/// What takes the rack's nodes away. After any but a power cut they all return, and have forgotten nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Fault {
    /// They lose power, and suffer --damage
    #[default]
    Power,
    /// Their processes are killed, and started again
    Kill,
    /// Their processes are frozen. The load calls only the other members
    Pause,
    /// The rack's switch drops all packets. The load calls only the other members
    CutOff,
}

impl Fault {
    pub fn ends_processes(self) -> bool {
        matches!(self, Fault::Power | Fault::Kill)
    }
}

/// What a power cut does to the nodes of the rack. With any but the standard damage, they all return.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Damage {
    /// A random mix of torn tails, dropped fsyncs, flipped bits and worse. A few nodes stay down
    Standard,
    /// They lose only what was not synced
    None,
    /// In each cluster, the first loses three old segments, and the second two
    LostSegments,
    /// In each cluster, the first has an empty disk
    Wiped,
}

#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Plan {
    #[arg(long, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(1..=1200))]
    pub clusters: usize,
    /// What each node retains, and holds before the outage. The state and the segments shrink with it
    #[arg(long, default_value = "2GB", value_parser = parse_size)]
    pub log_size: u64,
    /// The keys of each cluster, of about 430 B each [default: 100,000 with a log of 2 GB, and fewer with a shorter one]
    #[arg(long, value_parser = clap::value_parser!(u32).range(i64::from(FEWEST_KEYS)..1_000_000_000))]
    pub keys: Option<u32>,
    /// Writes a second to each busy cluster. The next takes a half of that, the next a third, and so on down to ten
    #[arg(long, default_value_t = 8000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// How many clusters are busy
    #[arg(long, default_value_t = 4)]
    pub busy: usize,
    /// Chooses the nodes that lose power, and their damage
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How many members of each cluster, in turn, stand in the rack, such as 3,2,1. Clusters that keep a majority go on
    /// writing in the dark
    #[arg(long, value_name = "N,...", default_value = "3", value_delimiter = ',',
        value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(1..=MAJORITY as u64))]
    pub down: Vec<usize>,
    /// What takes them away
    #[arg(long, value_enum, default_value_t, conflicts_with_all = ["damage", "worst_case", "all_drop_fsyncs", "doomed", "switch_first"])]
    #[serde(default)]
    pub fault: Fault,
    /// What a power cut does to them
    #[arg(long, value_enum, default_value_t = Damage::Standard, conflicts_with_all = ["worst_case", "all_drop_fsyncs"])]
    pub damage: Damage,
    /// Give the nodes a --recovery-budget of nine tenths of their share of the disk, as --private-shares does
    // Off because nodes must find out for themselves what the disk gives. Turn it on to drill the cap, or a build from before they did.
    // See journal/sharing-the-disk.md.
    #[arg(long)]
    pub tell_budget: bool,
    /// No node may borrow another's share of the disk, or of the budget
    // Shows what a member can do on a machine whose other nodes all need their shares too. Off because the nodes of a real
    // machine do share. Turn it on with few clusters, after a change to catching up. See journal/harder-drills.md.
    #[arg(long, conflicts_with_all = ["no_cap", "disk"])]
    pub private_shares: bool,
    /// All nodes on this machine, survivors too, queue for one disk that moves so much in a second, in place of the rack's
    /// share. Later speeds have their time since the power came back, as in 1GB,500MB@10s. The real disk must be quicker
    #[arg(long, value_name = "SIZE[,SIZE@TIME...]", conflicts_with = "no_cap")]
    pub disk: Option<DiskSpeed>,
    /// Fill the busy clusters' logs with values of the load's sizes, as a long run would. Otherwise they hold large values
    // With `--compression none`, a segment that held large values is written twice. Off because filling then takes longer,
    // and the drill is easier. Turn it on to see what a cluster in its steady state costs. See journal/full-machine-trace.md.
    #[arg(long)]
    pub fill_like_load: bool,
    /// How long the load runs before anything fails. The usual latency is that of the later half, but for the last 4 s [default: 11s,
    /// or 30s with a log of 500MB or more]
    #[arg(long = "warm-up", value_name = "TIME", value_parser = parse_warm_up)]
    calm: Option<Duration>,
    /// Report where the time goes: when the machines got through each phase, how busy they were, the disk's calls by purpose, and who
    /// uses the processors. With --json, for each second too
    // There is no gain to measure. Off because it reads every node's metrics each second. Turn it on to find out why a
    // rate falls. See journal/full-machine-trace.md.
    #[arg(long)]
    pub trace: bool,
    /// One after the other, on the same clusters
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub outages: u32,
    /// In place of the standard damage, only one node of each cluster returns, and it lacks three segments
    // Times the hardest repair: the slowest first write took 3.94 to 5.06 s (journal/findings/results-of-0-1-fleet.md).
    // Off because it replaces the standard damage. Turn it on after a change to repair or the budget. See
    // journal/recovery-short-of-bytes.md.
    #[arg(long)]
    pub worst_case: bool,
    /// In place of the standard damage, all three return, and each disk has dropped its last second of fsyncs
    /// or more
    // With --switch-first, it found 165 keys that lacked a write in a build with no rules for racks. Off because it
    // replaces the standard damage. Turn it on after a change to which commits must age. See
    // journal/silent-failures.md.
    #[arg(long, conflicts_with = "worst_case")]
    pub all_drop_fsyncs: bool,
    /// Give no node a --rack, and let peers see the connections close when the power is cut. Otherwise the racks
    /// are labelled three, one and one, and the cut is silent
    // Gives the drill as it first was; there is no gain to measure. Off because a real outage is silent. Turn it on to
    // repeat an older result, or for a site with no labels. See journal/rack-drill.md and journal/silent-failures.md.
    #[arg(long)]
    pub no_labels: bool,
    /// Keepers for each cluster, in the racks that are spared. The full rate then allows nothing for ageing
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with = "no_labels",
        value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(0..=MAX_KEEPERS as u64))]
    #[serde(default)]
    pub keepers: usize,
    /// The chance that a member is down from before the outage until it has been judged, for at most two in a
    /// cluster
    // At 20, it found two needless refusals in eight clusters, in a build with no rules for absent members. Off because
    // the standard outage begins with all five. Set it after a change to away records. See journal/silent-failures.md.
    #[arg(long, value_name = "PERCENT", default_value = "0", value_parser = parse_percent)]
    pub already_down: f64,
    /// Each cluster's three are cut off from the other two for a random time up to this long before they lose
    /// power. They still reach each other, and clients reach them
    // Makes a rack's three go on alone before they fail: see --all-drop-fsyncs for what that found. Off because the
    // standard outage takes switch and power at once. Set it after a change to permits or racks. See
    // journal/silent-failures.md.
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = parse_duration)]
    pub switch_first: Duration,
    /// Returning nodes verify their whole log before they vote, with no budget
    // Shows what verifying later saves: the first write took 103 s with it, and 7.97 s without. Off because that is not
    // how caulk starts. Turn it on only for that comparison. See journal/lazy-verification.md.
    #[arg(long)]
    pub naive: bool,
    /// Leave the returning nodes the whole of the real disk and link
    // Shows what the real disk can do; that gain was not measured. Off because a few clusters would then get far more
    // than their share of a full machine. Turn it on when the machine really is full. See journal/rack-drill.md.
    #[arg(long)]
    pub no_cap: bool,
    /// Add a busy cluster that keeps its power, and watch its p99. Three of its nodes join the cap with their
    /// shares, so the returning nodes can draw on more than their own
    // Shows what a recovery does to a neighbour; journal/findings/results-of-0-1-fleet.md has the figures. Off because
    // its shares can make the cap four times its due. Turn it on after a change to the budget, on an idle machine. See
    // journal/rack-drill.md and journal/the-neighbour.md.
    #[arg(long)]
    pub bystander: bool,
    /// The drill fails if the bystander's p99 is over this many times its usual, or a call of its fails. 0: it
    /// is only measured
    #[arg(long, value_name = "TIMES", default_value_t = 2)]
    pub bystander_limit: u8,
    /// The first member of each cluster is on a machine that loses this share of its time, in bursts of this mean length, as in
    /// 50%/30ms. That begins after the usual latency has been measured. No client calls that member
    #[arg(long, value_name = "SHARE/BURST", conflicts_with = "fault")]
    #[serde(default)]
    pub slow_machine: Option<Theft>,
    /// Clusters that lose every copy of an entry in the last outage [default: a few, from 50 clusters on]
    #[arg(long)]
    doomed: Option<usize>,
    /// Added to each read, write and sync of a node whose disk is capped. A real disk that is busy answers no call at once
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = parse_duration)]
    pub disk_latency: Duration,
    /// How long the power is off, or the --fault lasts
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    pub dark: Duration,
    /// How long to watch after that, unless all is shown sooner. A cluster that should take writes and has not
    /// by then has refused needlessly
    #[arg(long, default_value = "300s", value_parser = parse_duration)]
    pub patience: Duration,
    /// For how long after a cluster is back at its full rate its p99 is measured
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = parse_duration)]
    pub lasting: Duration,
    /// Fail unless that p99 is within its limit, and the rate never falls again. Otherwise that is only reported
    // Turns `full_rate_lasts` into the exit code; there is no gain to measure. Off because other work on the machine
    // doubles a p99. Turn it on where the machine does nothing else. See journal/the-full-rate-lasts.md.
    #[arg(long)]
    pub must_last: bool,
}

impl Plan {
    /// The bystander, if there is one, comes after the clusters that are struck.
    pub fn all_clusters(&self) -> std::ops::Range<usize> {
        0..self.clusters + usize::from(self.bystander)
    }

    pub fn is_bystander(&self, cluster: usize) -> bool {
        cluster == self.clusters
    }

    /// The last clusters are the doomed ones, because they are the lightest.
    pub fn is_doomed(&self, outage: u32, cluster: usize) -> bool {
        let has_some = self.clusters >= 50 && !self.worst_case && self.fault == Fault::Power;
        let few = if has_some { 2 + self.clusters / 200 } else { 0 };
        let doomed = self.clusters.saturating_sub(self.doomed.unwrap_or(few))..self.clusters;
        self.is_last(outage) && doomed.contains(&cluster)
    }

    /// Only the last outage is watched until all is verified, which takes minutes. So each of the others leaves
    /// the next some damage that has not been found.
    pub fn is_last(&self, outage: u32) -> bool {
        outage + 1 == self.outages
    }

    /// The value of which a doomed cluster loses every copy.
    pub fn doomed_value(&self, cluster: usize) -> String {
        let mut random = self.random("doomed", [0, cluster, 0]);
        (0..64).map(|_| random.alphanumeric()).collect()
    }

    /// How many of its members stand in the rack. A doomed cluster must not go on writing, so it has three, like the bystander.
    pub fn down_of(&self, cluster: usize) -> usize {
        if self.suffers_beforehand(cluster) { self.down[cluster % self.down.len()] } else { MAJORITY }
    }

    /// Those members.
    pub fn in_rack(&self, cluster: usize) -> Vec<usize> {
        let mut members: [usize; MEMBERS] = std::array::from_fn(|member| member);
        self.random("rack", [0, cluster, 0]).shuffle(&mut members);
        members[..self.down_of(cluster)].to_vec()
    }

    /// The numbers of a cluster's nodes. Its keepers follow the members.
    pub fn nodes(&self) -> std::ops::Range<usize> {
        0..MEMBERS + self.keepers
    }

    /// A node's `--rack`. Each keeper stands beside one of the members that are spared.
    pub fn label(&self, cluster: usize, node: usize) -> Option<String> {
        let mut spared = (0..MEMBERS).filter(|member| !self.in_rack(cluster).contains(member));
        let member = if is_keeper(node) { spared.nth(node - MEMBERS)? } else { node };
        let in_rack = self.in_rack(cluster).contains(&member);
        (!self.no_labels).then(|| if in_rack { "struck".into() } else { format!("spared-{}", member + 1) })
    }

    pub fn loses_power(&self, cluster: usize, member: usize) -> bool {
        !self.is_bystander(cluster) && self.in_rack(cluster).contains(&member)
    }

    /// The doomed clusters are left whole, because only all five together can prove a loss.
    fn suffers_beforehand(&self, cluster: usize) -> bool {
        !self.is_bystander(cluster) && !self.is_doomed(self.outages - 1, cluster)
    }

    /// The members of a cluster that are down before each outage, and do not return with the power.
    pub fn already_down(&self, cluster: usize) -> Vec<usize> {
        let mut random = self.random("already down", [0, cluster, 0]);
        let percent = if self.suffers_beforehand(cluster) { self.already_down } else { 0.0 };
        (0..MEMBERS).filter(|_| random.f64() * 100.0 < percent).take(MOST_ALREADY_DOWN).collect()
    }

    pub fn is_already_down(&self, cluster: usize, member: usize) -> bool {
        self.already_down(cluster).contains(&member)
    }

    /// Whether the load calls a member. Calls to one that hangs would use up the generator's room for new ones.
    pub fn is_called(&self, cluster: usize, member: usize) -> bool {
        let hangs = self.loses_power(cluster, member) && !self.fault.ends_processes();
        let is_slow = self.slow_machine.is_some() && member == SLOW_MEMBER;
        !hangs && !is_slow && !self.is_already_down(cluster, member)
    }

    /// How many members run throughout an outage.
    pub fn survivors(&self, cluster: usize) -> usize {
        let survives =
            |&member: &usize| !self.loses_power(cluster, member) && !self.is_already_down(cluster, member);
        (0..MEMBERS).filter(survives).count()
    }

    /// Whether a member runs once the power is back.
    pub fn runs_after(&self, outage: u32, cluster: usize, member: usize) -> bool {
        let stays_down =
            self.loses_power(cluster, member) && self.planned_damage(outage, cluster, member).stays_down;
        !stays_down && !self.is_already_down(cluster, member)
    }

    /// The members that lose power, and return with it.
    pub fn returning(&self, outage: u32, cluster: usize) -> impl Iterator<Item = usize> {
        (0..MEMBERS).filter(move |&member| {
            self.loses_power(cluster, member) && self.runs_after(outage, cluster, member)
        })
    }

    pub fn has_four_after(&self, outage: u32, cluster: usize) -> bool {
        (0..MEMBERS).filter(|&member| self.runs_after(outage, cluster, member)).count() >= 4
    }

    /// How long each write must age once the power is back, for want of a fourth member or a keeper.
    pub fn ageing_after(&self, outage: u32, cluster: usize) -> Duration {
        if self.has_four_after(outage, cluster) || self.keepers > 0 { Duration::ZERO } else { FSYNC_WINDOW }
    }

    /// How long before the power is cut a cluster's three are cut off.
    pub fn switch_lead(&self, outage: u32, cluster: usize) -> Duration {
        let share = self.random("switch", [outage as usize, cluster, 0]).f64();
        self.switch_first.mul_f64(if self.suffers_beforehand(cluster) { share } else { 0.0 })
    }

    /// How long the load runs before the power is cut.
    pub fn warm_up(&self) -> Duration {
        self.calm() + self.switch_first + if self.already_down > 0.0 { ABSENCE } else { Duration::ZERO }
    }

    fn calm(&self) -> Duration {
        self.calm.unwrap_or(if self.log_size >= LONG_LOG_BYTES { LONG_WARM_UP } else { SHORTEST_WARM_UP })
    }

    /// How long before the cut the caps go on. A backlog from the load's first seconds would otherwise outlast the warm-up.
    pub fn caps_lead(&self) -> Duration {
        self.usual_window()[0] + CAPS_LEAD
    }

    /// From and until how long before the cut the usual latency is measured.
    pub fn usual_window(&self) -> [Duration; 2] {
        let until = self.switch_first + JOURNAL_LEAD;
        [until + SHORTEST_USUAL_WINDOW.max((self.calm() / 2).saturating_sub(JOURNAL_LEAD)), until]
    }

    /// The parts of an outage that a trace tells apart, in seconds since the cut.
    pub fn stretches(&self) -> [(&'static str, [f64; 2]); 4] {
        let (back, usual) = (self.dark.as_secs_f64(), self.usual_window().map(|lead| -lead.as_secs_f64()));
        let later = back + self.lasting.as_secs_f64();
        [("usual", usual), ("dark", [0.0, back]), ("back", [back, later]), ("later", [later, f64::MAX])]
    }

    pub fn is_busy(&self, cluster: usize) -> bool {
        cluster < self.busy && !self.is_bystander(cluster)
    }

    /// What the peers of a node that is down find its links to be.
    pub fn dead_link(&self) -> Link {
        if self.no_labels || self.fault == Fault::Kill { Link::Cut } else { Link::PoweredOff }
    }

    /// They hold the links to their cap, and make them silent.
    pub fn needs_proxies(&self) -> bool {
        !(self.no_cap && self.no_labels && self.switch_first.is_zero()) || self.fault == Fault::CutOff
    }

    fn usual_rate(&self, cluster: usize) -> u32 {
        let rank =
            if self.is_bystander(cluster) { 1 } else { (cluster + 2).saturating_sub(self.busy).max(1) };
        (self.rate / rank as u32).max(LIGHTEST_RATE.min(self.rate))
    }

    pub fn rate_of(&self, outage: u32, cluster: usize) -> u32 {
        let rate = self.usual_rate(cluster);
        // A doomed entry is written before the load begins, and must be neither trimmed nor overlooked at a start.
        let gentle =
            (self.log_size.min(NEWEST_BYTES) / BYTES_PER_WRITE / self.warm_up().as_secs()).max(1) as u32;
        if self.is_doomed(outage, cluster) { rate.min(gentle) } else { rate }
    }

    /// Unless the keys are given, the usual state with a log of 2 GB, and in proportion with a shorter one.
    pub fn shape(&self) -> Shape {
        let usual = State::Usual.shape();
        let in_proportion = (self.log_size / 20_000).clamp(FEWEST_KEYS.into(), usual.keys.into()) as u32;
        Shape { keys: self.keys.unwrap_or(in_proportion), ..usual }
    }

    pub fn segment_bytes(&self) -> u64 {
        (self.log_size / 16).next_power_of_two().clamp(256 << 10, 16 << 20)
    }

    /// The part of the reference machine that is due to this many nodes.
    pub fn cap_for(&self, nodes: usize) -> Rates {
        let share = |rate| if self.no_cap { 0 } else { share(rate, nodes) };
        Rates { disk: share(MACHINE.disk), link: share(MACHINE.link), ..MACHINE }
    }

    /// What an operator would tell caulk of a machine of that size.
    pub fn budget_for(&self, nodes: usize) -> u64 {
        if self.no_cap { MACHINE_BUDGET } else { share(MACHINE_BUDGET, nodes) }
    }

    /// What it takes to write a whole log within one node's share of the budget.
    pub fn refill_time(&self) -> Duration {
        Duration::from_secs_f64(self.log_size as f64 / self.budget_for(1) as f64)
    }

    /// The same for the values alone that were written to a cluster while a node was `down`.
    pub fn catch_up_time(&self, cluster: usize, down: Duration) -> Duration {
        let bytes_per_s = f64::from(self.usual_rate(cluster)) * self.shape().value_bytes as f64;
        down.mul_f64(bytes_per_s / self.budget_for(1) as f64).min(self.refill_time())
    }

    /// Of a node in the rack.
    pub fn planned_damage(&self, outage: u32, cluster: usize, member: usize) -> PlannedDamage {
        if self.is_doomed(outage, cluster) {
            // Only all five together can prove a loss.
            return PlannedDamage::default();
        } else if self.is_already_down(cluster, member) {
            return PlannedDamage { stays_down: true, ..PlannedDamage::default() };
        } else if self.fault != Fault::Power {
            return PlannedDamage::default();
        } else if self.all_drop_fsyncs {
            return PlannedDamage::dropping_fsyncs();
        } else if self.worst_case {
            let returns = self.in_rack(cluster)[outage as usize % self.down_of(cluster)] == member;
            return PlannedDamage {
                missing_segments: if returns { 3 } else { 0 },
                stays_down: !returns,
                ..PlannedDamage::default()
            };
        }
        let (place, none) =
            (self.in_rack(cluster).iter().position(|&it| it == member), PlannedDamage::default());
        match self.damage {
            Damage::Standard => {
                PlannedDamage::standard(&mut self.random("fate", [outage as usize, cluster, member]))
            }
            Damage::None => none,
            Damage::LostSegments => {
                PlannedDamage { missing_segments: place.map_or(0, |it| LOST_SEGMENTS[it]), ..none }
            }
            Damage::Wiped => PlannedDamage { wiped: place == Some(0), ..none },
        }
    }

    pub fn random(&self, purpose: &str, place: [usize; 3]) -> Rng {
        Rng::with_seed(xxhash_rust::xxh3::xxh3_64_with_seed(
            format!("{purpose}{place:?}").as_bytes(),
            self.seed,
        ))
    }
}

#[cfg(test)]
impl Plan {
    pub fn parse(flags: &str) -> Plan {
        #[derive(clap::Parser)]
        struct Flags {
            #[command(flatten)]
            plan: Plan,
        }
        <Flags as clap::Parser>::parse_from(["drill"].into_iter().chain(flags.split(' '))).plan
    }
}

pub fn is_keeper(node: usize) -> bool {
    node >= MEMBERS
}

pub fn name(node: usize) -> String {
    if is_keeper(node) { format!("k{}", node - MEMBERS + 1) } else { format!("n{}", node + 1) }
}

fn parse_percent(text: &str) -> Result<f64, String> {
    let percent = text.trim_end_matches('%').parse().ok().filter(|percent| (0.0..=100.0).contains(percent));
    percent.ok_or_else(|| "expected a number from 0 to 100".into())
}

fn parse_warm_up(text: &str) -> Result<Duration, String> {
    let time = Some(parse_duration(text)?).filter(|&time| time >= SHORTEST_WARM_UP);
    time.ok_or_else(|| format!("the usual latency cannot be measured in less than {SHORTEST_WARM_UP:?}"))
}

fn share(rate: u64, nodes: usize) -> u64 {
    rate * nodes.max(1) as u64 / NODES_PER_MACHINE as u64
}

#[test]
fn clusters_take_their_numbers_down_in_turn_but_for_the_doomed_and_the_bystander() {
    let plan = Plan::parse("--clusters=6 --down=3,2,1 --doomed=1 --bystander");
    assert_eq!(
        Vec::from_iter(plan.all_clusters().map(|cluster| plan.in_rack(cluster).len())),
        [3, 2, 1, 3, 2, 3, 3]
    );
    assert_eq!([0, 1, 2].map(|cluster| plan.survivors(cluster)), [2, 3, 4]);
}

#[test]
fn keepers_are_in_two_spared_racks_and_excuse_no_ageing() {
    let plan = Plan::parse("--clusters=9 --worst-case --keepers=2");
    for cluster in plan.all_clusters() {
        let [first, second] = [5, 6].map(|keeper| plan.label(cluster, keeper).unwrap());
        assert!(first != second && first.starts_with("spared") && second.starts_with("spared"));
        assert!(!plan.has_four_after(0, cluster) && plan.ageing_after(0, cluster).is_zero());
    }
}
