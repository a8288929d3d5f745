//! The runs of each case, beside what is required of it. A case is judged by its worst run.

use super::elections::{BusyCluster, Cores, Elections};
use super::keeper_cost::KeeperCost;
use super::scenario::{Case, Figure, Goal, Run};
use crate::Findings;
use crate::load::Checks;
use crate::page::{rounded, table};
use anyhow::Result;
use serde::Serialize;
use std::fmt;

#[derive(Default, Serialize)]
pub struct Report {
    /// Whether the scenarios with racks had their labels.
    labels: bool,
    #[serde(flatten)]
    checks: Checks,
    cases: Vec<Row>,
    busy_machine: Option<Elections>,
    keeper_costs: Vec<KeeperCost>,
    /// Runs that could not be completed.
    problems: Vec<String>,
}

#[derive(Serialize)]
struct Row {
    name: String,
    #[serde(flatten)]
    goal: Goal,
    worst_ms: f64,
    failed_calls: u64,
    met: bool,
    runs: Vec<Run>,
}

impl Report {
    pub fn new(labels: bool) -> Report {
        Report { labels, ..Report::default() }
    }

    /// Also prints it, because the whole takes long.
    pub fn add(&mut self, case: &Case, run: Result<Run>) {
        let (Case { name, goal, .. }, Some(run)) = (case, self.or_problem(&case.name, run)) else { return };
        let ms = rounded(run.figure_ms(goal.figure));
        eprintln!("{name}: {} {ms} ms; failed calls {:?}; {}", goal.figure, run.failures, run.checks);
        self.checks.add(&run.checks);
        if self.cases.iter().all(|row| row.name != *name) {
            let runs = Vec::new();
            self.cases.push(Row {
                name: name.clone(),
                goal: *goal,
                worst_ms: 0.0,
                failed_calls: 0,
                met: true,
                runs,
            });
        }
        self.cases.iter_mut().find(|row| row.name == *name).expect("just added").add(run);
    }

    pub fn add_elections(&mut self, elections: Result<Elections>) {
        self.busy_machine = self.or_problem("busy-machine", elections);
        let clusters = self.busy_machine.iter().flat_map(|elections| &elections.clusters);
        clusters.for_each(|cluster| self.checks.add(&cluster.checks));
    }

    pub fn add_cost(&mut self, cost: Result<KeeperCost>) {
        let Some(cost) = self.or_problem("keeper-cost", cost) else { return };
        self.checks.add(&cost.checks);
        self.keeper_costs.push(cost);
    }

    fn or_problem<T>(&mut self, name: &str, result: Result<T>) -> Option<T> {
        let problem = |error| {
            eprintln!("{name}: {error:#}");
            self.problems.push(format!("{name}: {error:#}"));
        };
        result.map_err(problem).ok()
    }
}

impl Row {
    fn add(&mut self, run: Run) {
        self.worst_ms = self.worst_ms.max(run.figure_ms(self.goal.figure));
        self.failed_calls += run.failed_calls;
        self.runs.push(run);
        let worst = |ms: fn(&Run) -> f64| self.runs.iter().map(ms).fold(0.0, f64::max);
        let (before, later) =
            (worst(|run| run.calm_p99_ms), worst(|run| run.later_p99_ms.unwrap_or_default()));
        let allowed =
            self.runs.iter().filter(|_| self.goal.guards_may_be_overtaken).map(Run::overtaken_guards);
        self.met = self.worst_ms <= self.goal.required_ms
            && (self.goal.calls_may_fail || self.failed_calls == allowed.sum::<u64>())
            && self.goal.p99_factor.is_none_or(|factor| later <= factor * before);
    }

    fn cells(&self) -> [String; 10] {
        let each = |cell: &dyn Fn(&Run) -> String| self.runs.iter().map(cell).collect::<Vec<_>>().join(", ");
        let Goal { figure, required_ms, aim_ms, calls_may_fail, guards_may_be_overtaken, .. } = self.goal;
        let failures = match (calls_may_fail, guards_may_be_overtaken) {
            (true, _) => "",
            (false, true) => ", no other failed call",
            (false, false) => ", no failed call",
        };
        let p99 = |run: &Run| {
            let later = run.later_p99_ms.map(|ms| format!(" to {}", rounded(ms)));
            format!("{}{}", rounded(run.calm_p99_ms), later.unwrap_or_default())
        };
        [
            self.name.clone(),
            figure.to_string(),
            each(&|run| rounded(run.figure_ms(figure)).to_string()),
            each(&p99),
            each(&|run| run.failed_calls.to_string()),
            each(&|run| run.overtaken_guards().to_string()),
            each(&|run| run.checks.wrong_answers.to_string()),
            format!("{required_ms}{failures}"),
            aim_ms.map(|ms| ms.to_string()).unwrap_or_default(),
            verdict(self.met),
        ]
    }
}

fn verdict(met: bool) -> String {
    if met { "met" } else { "MISSED" }.into()
}

impl Findings for Report {
    fn held(&self) -> bool {
        let calm = |busy: &Elections| busy.clusters.iter().all(|cluster| cluster.elections <= busy.allowed);
        self.checks.held()
            && self.problems.is_empty()
            && self.cases.iter().all(|row| row.met)
            && self.keeper_costs.iter().all(KeeperCost::is_met)
            && self.busy_machine.as_ref().is_none_or(calm)
    }
}

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Figure::LongestGap => "longest gap",
            Figure::LaterP99 => "p99 after 5 s",
            Figure::FirstWrite => "first write",
            Figure::SlowestWrite => "slowest write",
        })
    }
}

impl fmt::Display for Elections {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let row = |cluster: &BusyCluster| {
            [
                cluster.starved_of_cpu.clone(),
                cluster.starved_of_disk.clone(),
                cluster.leader.clone().unwrap_or_default(),
                rounded(cluster.writes_per_s()).to_string(),
                rounded(cluster.worst(|part| part.p50_ms)).to_string(),
                rounded(cluster.worst(|part| part.longest_gap_ms)).to_string(),
                cluster.failed_calls().to_string(),
                cluster.elections.to_string(),
                verdict(cluster.elections <= self.allowed),
            ]
        };
        let columns = ["CPU", "disk", "leader", "writes/s", "p50, ms", "gap, ms", "failed", "elections", ""];
        writeln!(
            f,
            "A busy machine for {} s: who is short of what, who leads at the end (n1 at first), the worst median and \
             the longest gap. Elections allowed: {}.",
            self.seconds, self.allowed
        )?;
        writeln!(f, "{}", table(columns, self.clusters.iter().map(row)))?;
        self.failures().iter().try_for_each(|(kind, count)| writeln!(f, "{count} failed: {kind:.60}"))?;
        for (number, cluster) in
            self.clusters.iter().enumerate().filter(|(_, cluster)| !cluster.checks.held())
        {
            writeln!(f, "Cluster {}: {}", number + 1, cluster.checks)?;
        }
        let Cores { nodes, clients, stolen } = self.cores;
        write!(
            f,
            "Cores used: {nodes:.1} by nodes, {clients:.1} by clients, {stolen:.1} by the machine's host."
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if !self.cases.is_empty() {
            let columns = [
                "failure",
                "figure",
                "each run, ms",
                "p99 before and after, ms",
                "failed calls",
                "of those, overtaken guards",
                "wrong answers",
                "required, ms",
                "aim",
                "",
            ];
            writeln!(f, "{}", table(columns, self.cases.iter().map(Row::cells)))?;
        }
        if !self.labels {
            writeln!(f, "No node had a rack label.")?;
        }
        self.busy_machine.iter().try_for_each(|elections| writeln!(f, "{elections}"))?;
        self.keeper_costs.iter().try_for_each(|cost| writeln!(f, "{cost}: {}", verdict(cost.is_met())))?;
        self.problems.iter().try_for_each(|problem| writeln!(f, "{problem}"))?;
        self.checks.fmt(f)
    }
}
