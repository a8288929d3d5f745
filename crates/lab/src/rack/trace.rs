//! `--trace`: where the disk's calls and the processors' time go, second by second.
//!
//! The nodes count their own calls by purpose. Beside that stands what the kernel saw on the device, so that any work which
//! they do not own up to shows as the difference.

use super::plan::Plan;
use super::record::{Outage, Sample, Second, Work, since};
use crate::cluster::metrics_at;
use crate::page::{rounded, table};
use crate::usage::{Usage, busy_seconds, device_totals, stolen_seconds};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::time::{Duration, Instant};
use tokio::sync::watch;

const INTERVAL: Duration = Duration::from_secs(1);
/// A node answers only between its steps, so one that waits for its disk holds up those behind it.
const ASKERS: usize = 64;
const FAMILIES: [&str; 3] =
    ["caulk_disk_calls_total{", "caulk_disk_call_bytes_total{", "caulk_disk_call_seconds_total{"];
/// The text leaves out a purpose that stays under both of these.
const NOTABLE_MB_PER_S: f64 = 0.5;
const NOTABLE_CALLS_PER_S: f64 = 20.0;

impl Work {
    fn of_node(page: &str, side: &str) -> Work {
        let mut work = Work::default();
        for (series, value) in page.lines().filter_map(|line| line.rsplit_once(' ')) {
            let Ok(value) = value.parse() else { continue };
            let figure = FAMILIES.iter().position(|family| series.starts_with(family));
            if let (Some(figure), [_, call, _, purpose, _]) = (figure, &Vec::from_iter(series.split('"'))[..])
            {
                work.disk.entry(format!("{purpose} {call}")).or_default()[figure] = value;
            } else if series == "process_cpu_seconds_total" {
                work.cpu.insert(side.into(), value);
            }
        }
        work
    }

    /// A directory in memory has no device.
    fn of_machine(dir: &Path) -> Work {
        let clients = Usage::of(std::process::id()).map(|usage| usage.cpu_seconds);
        let cpu = [("clients", clients), ("whole machine", busy_seconds()), ("stolen", stolen_seconds())];
        let names = ["(device) read", "(device) write", "(device) discard"].map(String::from);
        Work {
            disk: names.into_iter().zip(device_totals(dir).into_iter().flatten()).collect(),
            cpu: cpu.into_iter().filter_map(|(name, seconds)| Some((name.into(), seconds.ok()?))).collect(),
        }
    }

    fn add(&mut self, other: &Work, times: f64) {
        for (name, figures) in &other.disk {
            let sums = self.disk.entry(name.clone()).or_default();
            sums.iter_mut().zip(figures).for_each(|(sum, figure)| *sum += times * figure);
        }
        for (name, seconds) in &other.cpu {
            *self.cpu.entry(name.clone()).or_default() += times * seconds;
        }
    }

    /// Adds how much `totals` has grown since `last`. A process that has used less CPU than before is a new one.
    fn add_growth(&mut self, last: &mut Work, totals: Work) {
        self.add(&totals, 1.0);
        if totals.cpu.values().sum::<f64>() >= last.cpu.values().sum() {
            self.add(last, -1.0);
        }
        *last = totals;
    }
}

/// Samples until `ended`. Each of the `nodes` is an endpoint, and whether it loses power.
pub fn follow(
    nodes: &[(String, bool)],
    dir: &Path,
    cut: Instant,
    ended: &watch::Receiver<bool>,
) -> Vec<Sample> {
    let ask = |(endpoint, loses_power): &(String, bool)| {
        let side = if *loses_power { "struck nodes" } else { "survivors" };
        metrics_at(endpoint).ok().map(|page| Work::of_node(&page, side))
    };
    let (mut last, mut from, mut samples) = (vec![Work::default(); 1 + nodes.len()], None, Vec::new());
    while !*ended.borrow() {
        let (began, mut work) = (Instant::now(), Work::default());
        let mut totals = vec![Some(Work::of_machine(dir))];
        std::thread::scope(|scope| {
            let shares = nodes.chunks(nodes.len().div_ceil(ASKERS).max(1));
            let askers =
                Vec::from_iter(shares.map(|some| scope.spawn(|| Vec::from_iter(some.iter().map(ask)))));
            totals.extend(askers.into_iter().flat_map(|asker| asker.join().expect("an asker panicked")));
        });
        for (last, totals) in last.iter_mut().zip(totals) {
            totals.into_iter().for_each(|totals| work.add_growth(last, totals));
        }
        let until = since(cut, began);
        samples.extend(from.replace(until).map(|from| Sample { from, until, work }));
        std::thread::sleep(INTERVAL.saturating_sub(began.elapsed()));
    }
    samples
}

#[derive(Serialize)]
struct DiskUse {
    mb_per_s: f64,
    calls_per_s: f64,
    mean_ms: f64,
}

#[derive(Serialize)]
struct Phase {
    name: &'static str,
    disk: BTreeMap<String, DiskUse>,
    cores: BTreeMap<String, f64>,
}

impl Phase {
    /// Of the samples that lie wholly within `times`, on all machines together.
    fn of(name: &'static str, samples: &[Sample], times: [f64; 2]) -> Phase {
        let (mut work, mut from, mut until) = (Work::default(), f64::MAX, f64::MIN);
        for sample in samples.iter().filter(|sample| times[0] <= sample.from && sample.until <= times[1]) {
            work.add(&sample.work, 1.0);
            (from, until) = (from.min(sample.from), until.max(sample.until));
        }
        let per_s = |total: f64| rounded(total / (until - from));
        let disk_use = |[calls, bytes, seconds]: [f64; 3]| DiskUse {
            mb_per_s: per_s(bytes / 1e6),
            calls_per_s: per_s(calls),
            mean_ms: rounded(1e3 * seconds / calls),
        };
        let used = work.disk.into_iter().filter(|(_, [calls, ..])| *calls > 0.0);
        Phase {
            name,
            disk: used.map(|(name, figures)| (name, disk_use(figures))).collect(),
            cores: work.cpu.into_iter().map(|(name, seconds)| (name, per_s(seconds))).collect(),
        }
    }
}

/// Of one outage. Times are seconds since the cut.
#[derive(Serialize)]
pub struct Trace {
    phases: [Phase; 4],
    samples: Vec<Sample>,
    /// For each busy cluster: when each stretch ended, its writes a second, and their p99 in milliseconds.
    clusters: BTreeMap<usize, Vec<[f64; 3]>>,
}

impl Trace {
    pub fn of(plan: &Plan, outage: &Outage) -> Trace {
        let figures = |second: &Second| {
            let latencies = second.latencies();
            [second.until, latencies.count() as f64 / (second.until - second.from), latencies.ms(0.99)]
        };
        let busy = outage.clients.iter().filter(|client| !client.seconds.is_empty());
        Trace {
            phases: plan.stretches().map(|(name, times)| Phase::of(name, &outage.trace, times)),
            samples: outage.trace.clone(),
            clusters: busy
                .map(|client| (client.cluster, client.seconds.iter().map(figures).collect()))
                .collect(),
        }
    }
}

impl fmt::Display for Trace {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (mut disk, mut cores) = (BTreeMap::new(), BTreeMap::new());
        for (column, phase) in (1..).zip(&self.phases) {
            let row = |name: &String| [name.as_str(), "", "", "", ""].map(String::from);
            for (name, DiskUse { mb_per_s, calls_per_s, mean_ms }) in &phase.disk {
                if *mb_per_s >= NOTABLE_MB_PER_S || *calls_per_s >= NOTABLE_CALLS_PER_S {
                    disk.entry(name).or_insert_with(|| row(name))[column] =
                        format!("{mb_per_s:.0}; {calls_per_s:.0}; {mean_ms:.1}");
                }
            }
            for (name, used) in &phase.cores {
                cores.entry(name).or_insert_with(|| row(name))[column] = format!("{used:.1}");
            }
        }
        let [usual, dark, back, later] = self.phases.each_ref().map(|phase| phase.name);
        writeln!(f, "{}", table(["MB/s; calls/s; mean ms", usual, dark, back, later], disk.into_values()))?;
        write!(f, "{}", table(["cores", usual, dark, back, later], cores.into_values()))
    }
}

#[test]
fn a_node_that_has_restarted_counts_from_nothing() {
    let page = |cpu, bytes| {
        let bytes = format!(r#"caulk_disk_call_bytes_total{{call="read",purpose="scrub"}} {bytes}"#);
        Work::of_node(&format!("{bytes}\nprocess_cpu_seconds_total {cpu}\n"), "struck nodes")
    };
    let (mut last, mut work) = (page(10, 1000), Work::default());
    work.add_growth(&mut last, page(11, 1200));
    work.add_growth(&mut last, page(1, 30));
    assert_eq!((work.disk["scrub read"][1], work.cpu["struck nodes"]), (230.0, 2.0));
}
