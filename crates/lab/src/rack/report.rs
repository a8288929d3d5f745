//! Every machine's record brought together: the figures that matter, and a page with the rest.

use super::breakdown::Breakdown;
use super::lasting::Lasting;
use super::plan::{Fault, Plan};
use super::record::{ClientRecord, Outage, Share, Traffic};
use super::returning::Returning;
use super::trace::Trace;
use super::verdict::{Outcome, Verdict, judge_all};
use crate::Findings;
use crate::cluster::PROMISED_RECOVERY;
use crate::load::{Checks, Window};
use crate::page::{Page, Series, rounded};
use anyhow::{Context, Result, ensure};
use caulk_server::units::format_size;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;

/// How many clusters' stories a terminal is told.
const STORIES: usize = 5;

type Time = fn(&Verdict) -> Option<f64>;
type Bytes = fn(&Traffic) -> u64;

const MILESTONES: [(&str, Time); 4] = [
    ("taking writes", |verdict| verdict.first_write_s),
    ("at full rate", |verdict| verdict.full_rate_s),
    ("serving watches on every node that kept its files", |verdict| verdict.watches_s),
    ("verified and repaired", |verdict| verdict.whole_s),
];
const DISK: [(&str, Bytes); 4] = [
    ("verifying at start", |bytes| bytes.read_at_start),
    ("scrubbing", |bytes| bytes.scrubbed),
    ("other reads", |bytes| bytes.read.saturating_sub(bytes.read_at_start + bytes.scrubbed)),
    ("writes", |bytes| bytes.written),
];
const LINK: [(&str, Bytes); 3] = [
    ("fetched for repair", |bytes| bytes.fetched),
    ("otherwise received", |bytes| bytes.received.saturating_sub(bytes.fetched)),
    ("sent", |bytes| bytes.sent),
];

#[derive(Serialize)]
struct Bystander {
    usual_p99_ms: f64,
    meanwhile: Window,
    /// In times its usual p99. Zero is none.
    limit: u8,
}

impl Bystander {
    /// A call that failed has no latency, and must not pass for a fast one.
    fn rise(&self) -> f64 {
        if self.meanwhile.failed_calls > 0 {
            f64::INFINITY
        } else {
            self.meanwhile.p99_ms / self.usual_p99_ms
        }
    }

    fn was_spared(&self) -> bool {
        self.limit == 0 || self.rise() <= self.limit.into()
    }
}

impl fmt::Display for Bystander {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Bystander { usual_p99_ms, meanwhile, limit } = self;
        let times = meanwhile.p99_ms / usual_p99_ms;
        write!(f, "the bystander's usual p99 is {usual_p99_ms:.2} ms, and {times:.2} times that ")?;
        write!(f, "while the others recover:\n{meanwhile}")?;
        let verdict = if self.was_spared() { "met" } else { "MISSED" };
        if *limit > 0 {
            write!(f, "\nits limit, of {limit} times and no failed call, is {verdict}")
        } else {
            Ok(())
        }
    }
}

/// The first writes of some of the clusters that recovered, or should have.
#[derive(Debug, PartialEq, Serialize)]
struct FirstWrites {
    /// Each cluster counts once for each outage.
    recoveries: usize,
    median_s: f64,
    slowest_s: f64,
}

impl FirstWrites {
    fn of<'a>(plan: &Plan, verdicts: impl IntoIterator<Item = &'a Verdict>) -> FirstWrites {
        let times = times(plan, verdicts, |verdict| verdict.first_write_s);
        let median_s = slowest(&times[..times.len().div_ceil(2)]);
        FirstWrites { recoveries: times.len(), median_s, slowest_s: slowest(&times) }
    }

    /// Of the clusters that had all five members before the outage, and of the others. Their limits differ, because
    /// with a member down the three that are left may have to wait for permits.
    fn by_members(plan: &Plan, verdicts: &[Verdict]) -> [FirstWrites; 2] {
        let had_all_five = |verdict: &Verdict| plan.already_down(verdict.cluster).is_empty();
        [true, false]
            .map(|whole| FirstWrites::of(plan, verdicts.iter().filter(|one| had_all_five(one) == whole)))
    }
}

impl fmt::Display for FirstWrites {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let FirstWrites { recoveries, median_s, slowest_s } = self;
        write!(f, "median {median_s} s, slowest {slowest_s} s, in {recoveries} recoveries")
    }
}

/// The times of some of the clusters.
#[derive(Serialize)]
struct Recoveries {
    #[serde(flatten)]
    first_write: FirstWrites,
    full_rate_s: f64,
}

impl Recoveries {
    fn of<'a>(plan: &Plan, some: impl Iterator<Item = &'a Verdict> + Clone) -> Recoveries {
        let full_rate_s = slowest(&times(plan, some.clone(), |verdict| verdict.full_rate_s));
        Recoveries { first_write: FirstWrites::of(plan, some), full_rate_s }
    }

    /// Of the clusters in which at least four nodes run, and of those that are left with three.
    fn by_nodes_running(plan: &Plan, verdicts: &[Verdict]) -> [Recoveries; 2] {
        let has_four = |one: &Verdict| plan.has_four_after(one.outage, one.cluster);
        [true, false].map(|four| Recoveries::of(plan, verdicts.iter().filter(|one| has_four(one) == four)))
    }

    fn by_members_down(plan: &Plan, verdicts: &[Verdict]) -> BTreeMap<usize, Recoveries> {
        let with =
            |down| Recoveries::of(plan, verdicts.iter().filter(move |one| plan.down_of(one.cluster) == down));
        plan.down.iter().map(|&down| (down, with(down))).collect()
    }
}

impl fmt::Display for Recoveries {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "full rate {} s; first write {}", self.full_rate_s, self.first_write)
    }
}

/// A cluster that should have reached a milestone and did not counts with the whole time that it was watched.
#[derive(Serialize)]
pub struct Report {
    clusters: usize,
    outages: usize,
    seed: u64,
    labels: bool,
    keepers: usize,
    members_already_down: usize,
    slowest_first_write_s: f64,
    median_first_write_s: f64,
    first_write_with_all_five: FirstWrites,
    first_write_with_members_down: FirstWrites,
    slowest_full_rate_s: f64,
    with_four_running: Recoveries,
    with_three_running: Recoveries,
    /// By how many members of a cluster stood in the rack.
    with_down: BTreeMap<usize, Recoveries>,
    #[serde(flatten)]
    returning: Returning,
    /// Every cluster got there, kept its p99 within the limit, and never fell again.
    full_rate_lasts: bool,
    #[serde(flatten)]
    lasting: Lasting,
    /// Of the returning nodes that were not wiped. These figures count the plan's patience for a node that never did.
    slowest_watches_s: f64,
    /// In the last outage.
    slowest_wiped_watches_s: f64,
    /// In the last outage: the others are not watched for so long.
    slowest_whole_s: f64,
    /// Of those that took writes again, how many had not reached the milestone when the watch ended.
    never_at_full_rate: usize,
    never_watched: usize,
    never_whole: usize,
    needless_refusals: usize,
    correct_refusals: usize,
    /// Clusters that should have refused and did not, or did not report their loss.
    violations: usize,
    #[serde(flatten)]
    checks: Checks,
    /// In the outage where its p99 rose most.
    bystander: Option<Bystander>,
    problems: Vec<String>,
    /// Of each outage, with `--trace`.
    traces: Vec<Trace>,
    /// Of the last, with `--trace`.
    breakdown: Option<Breakdown>,
    #[serde(skip)]
    plan: Plan,
    /// The worst first.
    #[serde(skip)]
    verdicts: Vec<Verdict>,
    #[serde(skip)]
    shares: Vec<Share>,
}

impl Report {
    pub fn merge(mut shares: Vec<Share>) -> Result<Report> {
        shares.sort_by_key(|share| share.machine);
        let plan = shares.first().context("no shares")?.plan.clone();
        for (machine, share) in shares.iter().enumerate() {
            ensure!(share.plan == plan, "machine {}'s share is of another drill", share.machine);
            ensure!(
                (share.machine, share.machines) == (machine, shares.len()),
                "give each machine's share once"
            );
        }
        let completed = shares.iter().map(|share| share.outages.len()).min().unwrap_or(0);
        ensure!(completed > 0, "a share holds no outage");
        let outages: Vec<_> = (0..completed).map(|number| whole_outage(&shares, number)).collect();
        let mut verdicts: Vec<_> =
            (0..).zip(&outages).flat_map(|(number, outage)| judge_all(&plan, number, outage)).collect();
        ensure!(verdicts.len() == plan.clusters * outages.len(), "the shares leave some clusters out");
        let gravity = |verdict: &Verdict| match verdict.outcome {
            Outcome::Recovered => verdict.first_write_s.unwrap_or(0.0),
            Outcome::CorrectRefusal => f64::MIN,
            _ => f64::MAX,
        };
        verdicts.sort_by(|a, b| gravity(b).total_cmp(&gravity(a)));

        let count = |outcome| verdicts.iter().filter(|verdict| verdict.outcome == outcome).count();
        let first_write = FirstWrites::of(&plan, &verdicts);
        let [with_all_five, with_members_down] = FirstWrites::by_members(&plan, &verdicts);
        let full_rate = times(&plan, &verdicts, |verdict| verdict.full_rate_s);
        let last: Vec<_> = verdicts.iter().filter(|verdict| plan.is_last(verdict.outage)).cloned().collect();
        let whole = times(&plan, &last, |verdict| verdict.whole_s);
        let missed = |verdicts: &[Verdict], time: Time| {
            verdicts.iter().filter(|one| one.outcome == Outcome::Recovered && time(one).is_none()).count()
        };
        let clients = outages.iter().flat_map(|outage| &outage.clients);
        let bystander = clients.filter_map(|client| {
            Some(Bystander {
                usual_p99_ms: client.usual.ms(0.99),
                meanwhile: client.meanwhile.clone()?,
                limit: plan.bystander_limit,
            })
        });
        let [with_four_running, with_three_running] = Recoveries::by_nodes_running(&plan, &verdicts);
        let (lasting, never_at_full_rate) =
            (Lasting::of(&plan, &outages), missed(&verdicts, |verdict| verdict.full_rate_s));
        Ok(Report {
            clusters: plan.clusters,
            outages: completed,
            seed: plan.seed,
            labels: !plan.no_labels,
            keepers: plan.keepers,
            members_already_down: plan.all_clusters().map(|cluster| plan.already_down(cluster).len()).sum(),
            slowest_first_write_s: first_write.slowest_s,
            median_first_write_s: first_write.median_s,
            first_write_with_all_five: with_all_five,
            first_write_with_members_down: with_members_down,
            slowest_full_rate_s: slowest(&full_rate),
            with_four_running,
            with_three_running,
            with_down: Recoveries::by_members_down(&plan, &verdicts),
            returning: Returning::of(&plan, &outages[completed - 1]),
            full_rate_lasts: lasting.held() && never_at_full_rate == 0,
            lasting,
            slowest_watches_s: slowest(&times(&plan, &verdicts, |verdict| verdict.watches_s)),
            slowest_wiped_watches_s: slowest(&times(&plan, &last, |verdict| verdict.wiped_watches_s)),
            slowest_whole_s: slowest(&whole),
            never_at_full_rate,
            never_watched: missed(&verdicts, |verdict| verdict.watches_s),
            never_whole: missed(&last, |verdict| verdict.whole_s),
            needless_refusals: count(Outcome::NeedlessRefusal),
            correct_refusals: count(Outcome::CorrectRefusal),
            violations: count(Outcome::ShouldHaveRefused)
                + count(Outcome::WroteWithoutQuorum)
                + count(Outcome::UnreportedLoss),
            checks: all_checks(&outages),
            bystander: bystander.max_by(|a, b| a.rise().total_cmp(&b.rise())),
            problems: outages.iter().flat_map(|outage| outage.problems.clone()).collect(),
            traces: outages.iter().filter(|_| plan.trace).map(|outage| Trace::of(&plan, outage)).collect(),
            breakdown: plan.trace.then(|| {
                Breakdown::of(&plan, &Vec::from_iter(shares.iter().map(|it| &it.outages[completed - 1])))
            }),
            plan,
            verdicts,
            shares,
        })
    }

    pub fn page(&self) -> Result<String> {
        let mut page = Page::new(&format!("A rack outage in {} clusters", self.clusters));
        self.summary().iter().for_each(|line| page.text(line));
        page.text(&format!(
            "Machines: {}. Settings: {}",
            self.shares.len(),
            serde_json::to_string(&self.plan)?
        ));

        let worst = self.verdicts[0].outage;
        page.heading(&format!("Outage {}, which had the worst cluster", worst + 1));
        let reached = |time: Time| {
            let of_worst = self.verdicts.iter().filter(|verdict| verdict.outage == worst);
            staircase(of_worst.filter_map(|verdict| Some(verdict.possible_at + time(verdict)?)).collect())
        };
        let since_cut = "seconds since the power was cut";
        let serving: Vec<_> =
            MILESTONES[..2].iter().map(|&(name, time)| Series::new(name, reached(time))).collect();
        page.lines("Clusters serving", (since_cut, "clusters"), &serving)?;
        let rates = |&(name, bytes): &(&str, Bytes)| Series::new(name, self.rates(worst, bytes));
        page.lines("The rack's disks, by purpose", (since_cut, "MB/s"), &DISK.each_ref().map(rates))?;
        if !self.plan.no_cap {
            page.lines(
                "The rack's links to peers, by purpose",
                (since_cut, "MB/s"),
                &LINK.each_ref().map(rates),
            )?;
        }

        page.heading("All outages");
        for (name, time) in MILESTONES {
            let spread = Series::new(name, staircase(self.verdicts.iter().filter_map(time).collect()));
            page.lines(
                &format!("The spread of times until clusters are {name}"),
                ("seconds since recovery became possible", "clusters"),
                &[spread],
            )?;
        }
        let columns = [
            "outage",
            "cluster",
            "writes/s",
            "outcome",
            "first write",
            "full rate",
            "watches",
            "whole",
            "read",
            "fetched",
            "nodes",
        ];
        page.table(columns, self.verdicts.iter().map(row));
        Ok(page.finish())
    }

    /// Megabytes in each second of an outage, over all machines.
    fn rates(&self, outage: u32, bytes: Bytes) -> Vec<(f64, f64)> {
        let mut seconds: BTreeMap<u64, f64> = BTreeMap::new();
        for pair in self.shares.iter().flat_map(|share| share.outages[outage as usize].traffic.windows(2)) {
            let (from, until) = (pair[0].at, pair[1].at);
            let rate = (bytes(&pair[1]) as f64 - bytes(&pair[0]) as f64) / 1e6 / (until - from);
            for second in from as u64..=until as u64 {
                *seconds.entry(second).or_default() +=
                    rate * (until.min(second as f64 + 1.0) - from.max(second as f64));
            }
        }
        // The last second was not watched to its end.
        seconds.pop_last();
        seconds.into_iter().map(|(second, megabytes)| (second as f64 + 0.5, megabytes.max(0.0))).collect()
    }

    fn summary(&self) -> Vec<String> {
        let Report { clusters, outages, seed, needless_refusals, correct_refusals, violations, .. } = self;
        let unless =
            |missed| if missed > 0 { format!(" or more: {missed} had not got there") } else { String::new() };
        let mut lines = vec![
            format!(
                "{clusters} clusters with logs of {}, {outages} outages, seed {seed}",
                format_size(self.plan.log_size)
            ),
            format!(
                "{}, {} members down already, switches dying up to {:?} early",
                match self.plan.fault {
                    Fault::Power if self.labels => "racks labelled and the cut silent",
                    Fault::Power => "no labels",
                    Fault::Kill => "the rack's nodes killed",
                    Fault::Pause => "the rack's nodes paused",
                    Fault::CutOff => "the rack cut off",
                },
                self.members_already_down,
                self.plan.switch_first
            ),
            format!(
                "first write: median {} s, slowest {} s{}",
                self.median_first_write_s,
                self.slowest_first_write_s,
                unless(*needless_refusals)
            ),
        ];
        if self.members_already_down > 0 {
            lines.push(format!("  with all five members beforehand: {}", self.first_write_with_all_five));
            lines.push(format!("  with members down already: {}", self.first_write_with_members_down));
        }
        lines.push(format!(
            "full rate: slowest {} s{}",
            self.slowest_full_rate_s,
            unless(self.never_at_full_rate)
        ));
        if self.with_three_running.first_write.recoveries > 0 {
            lines.push(format!("  with four nodes or more: {}", self.with_four_running));
            lines.push(format!("  with three: {}", self.with_three_running));
        }
        for (&down, recoveries) in self.with_down.iter().rev() {
            lines.push(format!("with {down} in the rack: {recoveries}"));
            lines.extend(self.returning.lines(down));
        }
        lines.extend(self.lasting.lines());
        lines.extend([
            format!(
                "returning nodes serve watches: slowest {} s{}",
                self.slowest_watches_s,
                unless(self.never_watched)
            ),
            format!("  those that were wiped: {} s", self.slowest_wiped_watches_s),
            format!("verified and repaired: slowest {} s{}", self.slowest_whole_s, unless(self.never_whole)),
            format!(
                "{correct_refusals} correct refusals, {needless_refusals} needless, {violations} violations"
            ),
            self.checks.to_string(),
        ]);
        lines.extend(self.bystander.as_ref().map(Bystander::to_string));
        lines.extend(self.problems.iter().cloned());
        lines
    }
}

fn whole_outage(shares: &[Share], number: usize) -> Outage {
    let mut whole = Outage::default();
    for part in shares.iter().map(|share| share.outages[number].clone()) {
        whole.nodes.extend(part.nodes);
        whole.clients.extend(part.clients);
        whole.trace.extend(part.trace);
        whole.stalled.extend(part.stalled);
        whole.problems.extend(part.problems);
    }
    whole
}

/// A cluster's count of wrong answers runs on from one outage to the next, so the last has them all.
fn all_checks(outages: &[Outage]) -> Checks {
    let mut all = Checks::default();
    for (age, outage) in outages.iter().rev().enumerate() {
        for ClientRecord { checks, .. } in &outage.clients {
            let earlier = Checks { wrong_answers: 0, examples: Vec::new(), ..*checks };
            all.add(if age == 0 { checks } else { &earlier });
        }
    }
    all
}

/// Sorted, for the clusters that recovered or should have.
fn times<'a>(plan: &Plan, verdicts: impl IntoIterator<Item = &'a Verdict>, time: Time) -> Vec<f64> {
    let due = verdicts
        .into_iter()
        .filter(|one| matches!(one.outcome, Outcome::Recovered | Outcome::NeedlessRefusal));
    let mut times: Vec<_> = due.map(|verdict| time(verdict).unwrap_or(plan.patience.as_secs_f64())).collect();
    times.sort_by(f64::total_cmp);
    times
}

fn slowest(sorted: &[f64]) -> f64 {
    rounded(sorted.last().copied().unwrap_or(0.0))
}

/// How many of `times` have passed, against time.
fn staircase(mut times: Vec<f64>) -> Vec<(f64, f64)> {
    times.sort_by(f64::total_cmp);
    let steps = (0..).zip(&times).flat_map(|(done, &at)| [(at, f64::from(done)), (at, f64::from(done + 1))]);
    let landing = times.last().map(|last| (last * 1.2, times.len() as f64));
    [(0.0, 0.0)].into_iter().chain(steps).chain(landing).collect()
}

fn row(verdict: &Verdict) -> [String; 11] {
    let seconds = |time: Option<f64>| time.map_or("-".into(), |time| format!("{time:.2}\u{a0}s"));
    [
        (verdict.outage + 1).to_string(),
        verdict.cluster.to_string(),
        verdict.rate.to_string(),
        format!("{:?}", verdict.outcome),
        seconds(verdict.first_write_s),
        seconds(verdict.full_rate_s),
        seconds(verdict.watches_s),
        seconds(verdict.whole_s),
        format_size(verdict.bytes_read),
        format_size(verdict.bytes_fetched),
        verdict.story.join("; "),
    ]
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.traces.iter().try_for_each(|trace| writeln!(f, "{trace}"))?;
        self.breakdown.iter().try_for_each(|breakdown| writeln!(f, "{breakdown}"))?;
        for verdict in self.verdicts.iter().take(STORIES).rev() {
            let [outage, cluster, _, outcome, first_write, full_rate, ..] = row(verdict);
            writeln!(
                f,
                "outage {outage}, cluster {cluster}: {outcome}, first write {first_write}, full rate {full_rate}"
            )?;
            verdict.story.iter().try_for_each(|line| writeln!(f, "  {line}"))?;
        }
        f.write_str(&self.summary().join("\n"))
    }
}

impl Findings for Report {
    fn held(&self) -> bool {
        let in_limits = self.slowest_first_write_s <= PROMISED_RECOVERY.as_secs_f64()
            && (self.full_rate_lasts || !self.plan.must_last)
            && self.bystander.as_ref().is_none_or(Bystander::was_spared);
        // The naive way is measured to show that it misses them.
        (in_limits || self.plan.naive)
            && self.checks.held()
            && self.needless_refusals + self.violations + self.problems.len() == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bystander_may_take_twice_as_long_and_must_not_fail() {
        let spared = |p99_ms, failed_calls| {
            let meanwhile = Window { p99_ms, failed_calls, ..Window::default() };
            Bystander { usual_p99_ms: 10.0, meanwhile, limit: 2 }.was_spared()
        };
        assert_eq!([spared(20.0, 0), spared(20.1, 0), spared(10.0, 1)], [true, false, false]);
    }

    #[test]
    fn clusters_that_had_a_member_down_are_reported_apart() {
        let plan = Plan::parse("--clusters=40 --already-down=10");
        let (short, whole): (Vec<_>, Vec<_>) =
            plan.all_clusters().partition(|&cluster| !plan.already_down(cluster).is_empty());
        let verdict = |cluster, outcome, first_write_s| Verdict {
            outage: 0,
            cluster,
            rate: 10,
            outcome,
            possible_at: 5.0,
            first_write_s,
            full_rate_s: None,
            lasted_s: 0.0,
            watches_s: None,
            wiped_watches_s: None,
            whole_s: None,
            bytes_read: 0,
            bytes_fetched: 0,
            story: Vec::new(),
        };
        let verdicts = [
            verdict(whole[0], Outcome::Recovered, Some(1.0)),
            verdict(whole[1], Outcome::Recovered, Some(0.5)),
            verdict(whole[2], Outcome::CorrectRefusal, None),
            verdict(short[0], Outcome::Recovered, Some(3.0)),
            verdict(short[1], Outcome::NeedlessRefusal, None),
        ];
        let of_two = |median_s, slowest_s| FirstWrites { recoveries: 2, median_s, slowest_s };
        assert_eq!(FirstWrites::by_members(&plan, &verdicts), [of_two(0.5, 1.0), of_two(3.0, 300.0)]);
    }
}
