//! `--trace`: when the machines got through each phase of the recovery, what they did until then, and why the last was last.
//!
//! Times run from the power's return. A machine is through a phase once all its returning nodes are, or all the clusters that they belong to.
//! Clusters that took no write are left out.

use super::plan::{Plan, name};
use super::record::{ClientRecord, NodeRecord, Outage, Reading, Second, Stage};
use crate::load::Latencies;
use crate::page::{rounded, table};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;

type Milestone = fn(&NodeRecord, &ClientRecord) -> Option<f64>;
type Gauge = fn(&Reading) -> f64;

const PHASES: [(&str, Milestone); 7] = [
    ("started", |node, _| node.started),
    ("first write", |_, cluster| cluster.first_write),
    ("acknowledges", |node, _| node.acknowledges),
    ("full rate", |_, cluster| cluster.full_rate),
    ("votes", |node, _| node.votes),
    ("ready", |node, _| node.ready),
    ("verified", |node, _| node.whole),
];
const GAUGES: [(&str, Gauge); 5] = [
    ("cores", |reading| reading.computing),
    ("of which clients", |reading| reading.clients),
    ("stolen", |reading| reading.stolen),
    ("short of cores", |reading| reading.short_of_cores),
    ("real disk", |reading| reading.device),
];

/// When half had got there, nine in ten, and all. `None` if the watch ended first.
#[derive(Debug, PartialEq, Serialize)]
struct Spread([Option<f64>; 3]);

impl Spread {
    fn of(times: impl Iterator<Item = f64>) -> Spread {
        let mut times = Vec::from_iter(times);
        times.sort_by(f64::total_cmp);
        let nth = |tenths: usize| times.get((times.len() * tenths).div_ceil(10).checked_sub(1)?);
        Spread([5, 9, 10].map(|tenths| nth(tenths).filter(|time| time.is_finite()).map(|&it| rounded(it))))
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0.map(|time| time.map_or("-".into(), |time| time.to_string())).join("; "))
    }
}

#[derive(Serialize)]
struct Phase {
    name: &'static str,
    machines: Spread,
    nodes: Spread,
    /// Until nine machines in ten were through, the mean of each resource's use, in percent.
    busy: BTreeMap<&'static str, f64>,
    sent_mb_per_s: f64,
    /// Until then, the percentage of the returning nodes' time in each stage.
    stages: BTreeMap<Stage, f64>,
    last: String,
}

/// One machine's record, with the returning nodes of the clusters that took writes.
struct Machine<'a> {
    outage: &'a Outage,
    nodes: Vec<(&'a NodeRecord, &'a ClientRecord)>,
}

/// For each second between two times, by the nearest samples outside them.
fn growth<T>(samples: &[T], at: fn(&T) -> f64, total: impl Fn(&T) -> f64, times: [f64; 2]) -> Option<f64> {
    let first = samples.iter().rfind(|sample| at(sample) <= times[0]).or(samples.first())?;
    let last = samples.iter().find(|sample| at(sample) >= times[1]).or(samples.last())?;
    (at(last) > at(first)).then(|| (total(last) - total(first)) / (at(last) - at(first)))
}

impl Machine<'_> {
    fn rate(&self, gauge: Gauge, times: [f64; 2]) -> f64 {
        growth(&self.outage.readings, |reading| reading.at, gauge, times).unwrap_or(0.0)
    }

    /// The shares of its time that each resource was in use. The caps are those that the drill holds it to.
    fn busy(&self, plan: &Plan, times: [f64; 2]) -> BTreeMap<&'static str, f64> {
        let mut busy = BTreeMap::from(GAUGES.map(|(name, gauge)| (name, self.rate(gauge, times))));
        let cap = plan.cap_for(self.outage.nodes.iter().filter(|node| node.started.is_some()).count());
        let traffic = &self.outage.traffic;
        let disk = growth(traffic, |it| it.at, |it| (it.read + it.written) as f64, times);
        let link = growth(traffic, |it| it.at, |it| it.received as f64, times);
        let disk_cap = plan.disk.as_ref().map_or(cap.disk, |disk| disk.first);
        for (name, rate, cap) in [("disk's cap", disk, disk_cap), ("link's cap", link, cap.link)] {
            busy.extend(rate.filter(|_| cap > 0).map(|rate| (name, rate / cap as f64)));
        }
        busy
    }
}

/// The seconds that a node spent in each stage between two times.
fn stages_of(node: &NodeRecord, [from, until]: [f64; 2]) -> impl Iterator<Item = (Stage, f64)> {
    let changes = std::iter::once((from, Stage::Starting)).chain(node.stages.iter().copied());
    let ends = node.stages.iter().map(|&(at, _)| at).chain([until]);
    changes.zip(ends).map(move |((at, stage), end)| (stage, (end.min(until) - at).max(0.0)))
}

fn percentages<K: Ord>(parts: impl Iterator<Item = (K, f64)>, whole: f64) -> BTreeMap<K, f64> {
    let mut sums = BTreeMap::new();
    parts.for_each(|(key, part)| *sums.entry(key).or_insert(0.0) += 100.0 * part / whole);
    sums.into_iter().map(|(key, sum)| (key, sum.round())).filter(|(_, sum)| *sum > 0.0).collect()
}

fn words<K: fmt::Display>(percentages: &BTreeMap<K, f64>) -> String {
    Vec::from_iter(percentages.iter().map(|(name, share)| format!("{name} {share}%"))).join(", ")
}

impl Phase {
    fn of(plan: &Plan, machines: &[Machine], (phase, milestone): (&'static str, Milestone)) -> Option<Phase> {
        let back = plan.dark.as_secs_f64();
        let time = |&(node, cluster): &(&NodeRecord, &ClientRecord)| {
            milestone(node, cluster).map_or(f64::INFINITY, |at| (at - back).max(0.0))
        };
        let all = || machines.iter().flat_map(|machine| machine.nodes.iter().map(move |it| (machine, it)));
        let spread = Spread::of(machines.iter().map(|it| it.nodes.iter().map(time).fold(0.0, f64::max)));
        let window = |seconds: f64| [back, back + seconds.clamp(0.001, plan.patience.as_secs_f64())];
        let (times, count) = (window(spread.0[1].unwrap_or(f64::INFINITY)), machines.len() as f64);

        let (machine, last @ (node, cluster)) = all().max_by(|a, b| time(a.1).total_cmp(&time(b.1)))?;
        let own = window(time(last));
        let last = format!(
            "cluster {} at {} writes a second, {} down, {} ({}): {}. Its machine: {}",
            node.cluster,
            cluster.rate,
            plan.down_of(node.cluster),
            name(node.member),
            node.damage.join(", "),
            words(&percentages(stages_of(node, own), own[1] - own[0])),
            words(&percentages(machine.busy(plan, own).into_iter(), 1.0)),
        );
        let sent: f64 = machines.iter().map(|it| it.rate(|reading| reading.sent_bytes, times)).sum();
        let node_seconds = all().count() as f64 * (times[1] - times[0]);
        Some(Phase {
            name: phase,
            machines: spread,
            nodes: Spread::of(all().map(|(_, node)| time(node))),
            busy: percentages(machines.iter().flat_map(|machine| machine.busy(plan, times)), count),
            sent_mb_per_s: rounded(sent / count / 1e6),
            stages: percentages(all().flat_map(|(_, (node, _))| stages_of(node, times)), node_seconds),
            last,
        })
    }
}

#[derive(Serialize)]
pub struct Breakdown {
    phases: Vec<Phase>,
    /// The median and the p99 of all the busy clusters' writes in each stretch, in milliseconds.
    writes_ms: Vec<(&'static str, [f64; 2])>,
}

impl Breakdown {
    /// `outages` has each machine's record of the same outage.
    pub fn of(plan: &Plan, outages: &[&Outage]) -> Breakdown {
        let clients = || outages.iter().flat_map(|outage| &outage.clients);
        let writing = clients().filter(|client| client.first_write.is_some());
        let writing = BTreeMap::from_iter(writing.map(|client| (client.cluster, client)));
        let machines = outages.iter().map(|&outage| {
            let returned = outage.nodes.iter().filter(|node| node.started.is_some());
            let nodes = returned.filter_map(|node| Some((node, *writing.get(&node.cluster)?))).collect();
            Machine { outage, nodes }
        });
        let machines = Vec::from_iter(machines.filter(|machine| !machine.nodes.is_empty()));
        let writes = |(name, [from, until]): (&'static str, [f64; 2])| {
            let within = |second: &&Second| (from..until).contains(&second.from.midpoint(second.until));
            let mut all = Latencies::default();
            let seconds = clients().flat_map(|client| &client.seconds).filter(within);
            seconds.for_each(|second| all.add(&second.latencies()));
            (name, [all.ms(0.5), all.ms(0.99)])
        };
        Breakdown {
            phases: PHASES.into_iter().filter_map(|phase| Phase::of(plan, &machines, phase)).collect(),
            writes_ms: plan.stretches().map(writes).into(),
        }
    }
}

impl fmt::Display for Breakdown {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let row = |Phase { name, machines, nodes, busy, sent_mb_per_s, stages, .. }: &Phase| {
            let busy = format!("{}, sent {sent_mb_per_s} MB/s", words(busy));
            [name.to_string(), machines.to_string(), nodes.to_string(), busy, words(stages)]
        };
        let columns = ["phase", "machines: half; 90%; last", "nodes", "busy until the 90%", "the nodes were"];
        writeln!(f, "{}", table(columns, self.phases.iter().map(row)))?;
        self.phases.iter().try_for_each(|phase| writeln!(f, "last in `{}`: {}", phase.name, phase.last))?;
        let writes = self.writes_ms.iter().map(|(name, [median, p99])| format!("{name} {median}; {p99}"));
        write!(f, "the busy clusters' writes, median and p99 in ms: {}", Vec::from_iter(writes).join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_is_unknown_if_one_never_got_there() {
        let times = (1..10).map(f64::from).chain([f64::INFINITY]);
        assert_eq!(Spread::of(times), Spread([Some(5.0), Some(9.0), None]));
    }

    /// The power is back at 5 s. One machine's cores are half busy, and the other's are full. The second's node is the later.
    #[test]
    fn a_phase_has_the_machines_mean_use_and_names_its_last_node() {
        let machine = |cluster, votes, computing: f64| Outage {
            nodes: vec![NodeRecord {
                cluster,
                started: Some(5.0),
                votes: Some(votes),
                stages: vec![(6.0, Stage::Fetching), (votes, Stage::Done)],
                ..NodeRecord::default()
            }],
            clients: vec![ClientRecord { cluster, first_write: Some(6.0), ..ClientRecord::default() }],
            readings: Vec::from([0.0, 20.0].map(|at| Reading {
                at,
                computing: computing * at,
                ..Reading::default()
            })),
            ..Outage::default()
        };
        let breakdown =
            Breakdown::of(&Plan::parse("--clusters=2"), &[&machine(0, 7.0, 0.5), &machine(1, 15.0, 1.0)]);
        let votes = breakdown.phases.iter().find(|phase| phase.name == "votes").unwrap();
        assert_eq!(votes.machines, Spread([Some(2.0), Some(10.0), Some(10.0)]));
        assert_eq!(words(&votes.busy), "cores 75%");
        assert_eq!(words(&votes.stages), "starting 10%, fetching 50%, done 40%");
        assert!(votes.last.starts_with("cluster 1 ") && votes.last.ends_with("cores 100%"), "{}", votes.last);
    }
}
