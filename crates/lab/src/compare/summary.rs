//! Runs brought together: the median and range of each figure, and how far caulk is ahead of etcd.

use super::figure::{Figure, Run};
use super::{Scenario, System};
use crate::Findings;
use crate::load::Checks;
use crate::page::{self, Series, rounded};
use anyhow::Result;
use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;

/// One figure's value in each run.
#[derive(Default, Serialize, Deserialize)]
struct Spread(Vec<f64>);

impl Spread {
    /// The least, the median and the greatest.
    fn summary(&self) -> Option<[f64; 3]> {
        let mut sorted = self.0.clone();
        sorted.sort_by(f64::total_cmp);
        let (least, count) = (*sorted.first()?, sorted.len());
        Some([least, rounded(sorted[count / 2].midpoint(sorted[(count - 1) / 2])), sorted[count - 1]])
    }

    fn median(&self) -> Option<f64> {
        self.summary().map(|[_, median, _]| median)
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.summary() {
            Some([least, median, greatest]) if least < greatest => write!(f, "{median} ({least}-{greatest})"),
            Some([_, median, _]) => write!(f, "{median}"),
            None => Ok(()),
        }
    }
}

type Spreads = BTreeMap<System, Spread>;

/// Its JSON keeps every run's figures, so that reports can be merged.
#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    #[serde(flatten)]
    checks: Checks,
    /// Reported, but not held against this caulk. etcd 3.5.1 can call a new lease unknown if its leader is behind.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    others_checks: BTreeMap<System, Checks>,
    figures: BTreeMap<Scenario, BTreeMap<Figure, Spreads>>,
}

struct Row<'a> {
    scenario: Scenario,
    figure: Figure,
    spreads: &'a Spreads,
}

impl Row<'_> {
    fn runs(&self, system: System) -> impl Iterator<Item = f64> {
        self.spreads.get(&system).into_iter().flat_map(|spread| spread.0.iter().copied())
    }

    /// Over etcd's median.
    fn advantage(&self, ours: f64) -> Option<f64> {
        self.figure.advantage(ours, self.spreads.get(&System::Etcd)?.median()?)
    }

    fn verdict(&self) -> Option<String> {
        let advantage = self.advantage(self.spreads.get(&System::Caulk)?.median()?)?;
        Some(match self.scenario.goal(self.figure) {
            Some(goal) if advantage < goal.required => {
                format!("{}, misses {}", rounded(advantage), goal.required)
            }
            _ => rounded(advantage).to_string(),
        })
    }
}

impl Report {
    pub(super) fn add(&mut self, scenario: Scenario, system: System, run: &Run) {
        self.add_checks(system, &run.checks);
        for &figure in scenario.figures() {
            self.spread(scenario, figure, system).0.push(rounded(figure.read(run)));
        }
    }

    pub(super) fn merge(&mut self, other: &Report) {
        self.checks.add(&other.checks);
        other.others_checks.iter().for_each(|(&system, checks)| self.add_checks(system, checks));
        for row in other.rows() {
            for &system in row.spreads.keys() {
                self.spread(row.scenario, row.figure, system).0.extend(row.runs(system));
            }
        }
    }

    fn add_checks(&mut self, system: System, checks: &Checks) {
        if system == System::Caulk {
            self.checks.add(checks);
        } else if !checks.held() {
            // Their examples were shown with the run.
            let counts = Checks { examples: Vec::new(), ..*checks };
            self.others_checks.entry(system).or_default().add(&counts);
        }
    }

    fn spread(&mut self, scenario: Scenario, figure: Figure, system: System) -> &mut Spread {
        self.figures.entry(scenario).or_default().entry(figure).or_default().entry(system).or_default()
    }

    fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.figures.iter().flat_map(|(&scenario, figures)| {
            figures.iter().map(move |(&figure, spreads)| Row { scenario, figure, spreads })
        })
    }

    /// Each SVG with a name for its file. A dot is a run.
    pub(super) fn plots(&self) -> Result<[(&'static str, String); 2]> {
        let goals: Vec<_> = self.rows().filter(|row| row.scenario.goal(row.figure).is_some()).collect();
        let advantages = |system| {
            series(system, &goals, |row| row.runs(system).filter_map(|run| row.advantage(run)).collect())
        };
        let goal = |row: &Row| row.scenario.goal(row.figure).expect("the rows were chosen for it");
        let advantages = [
            advantages(System::Caulk),
            advantages(System::Baseline),
            series("required", &goals, |row| vec![goal(row).required]).into_marks(),
            series("aim", &goals, |row| vec![goal(row).aim]).into_marks(),
        ];
        let names: Vec<_> = goals.iter().map(|row| format!("{} {}", row.scenario, row.figure)).collect();
        let advantages = page::dots("times better than etcd", &names, &advantages)?;

        let tails: Vec<_> = self.rows().filter(|row| row.figure == Figure::P99Ms).collect();
        let names: Vec<_> = tails.iter().map(|row| row.scenario.to_string()).collect();
        let runs = |&system: &System| series(system, &tails, |row| row.runs(system).collect());
        let runs: Vec<_> = System::value_variants().iter().map(runs).collect();
        Ok([("advantage.svg", advantages), ("p99.svg", page::dots("p99 of writes, ms", &names, &runs)?)])
    }
}

fn series(name: impl ToString, rows: &[Row], values: impl Fn(&Row) -> Vec<f64>) -> Series {
    let points =
        (0..).zip(rows).flat_map(|(at, row)| values(row).into_iter().map(move |x| (x, f64::from(at))));
    Series::new(name, points)
}

/// A Markdown table without padding, of medians and ranges. Calls that failed are listed only if there were any.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let ran = |system: &&System| self.rows().any(|row| row.spreads.contains_key(system));
        let systems: Vec<_> = System::value_variants().iter().filter(ran).collect();
        let names: String = systems.iter().map(|system| format!("{system}|")).collect();
        writeln!(f, "|scenario|figure|{names}times better|\n|{}", "-|".repeat(systems.len() + 3))?;
        let mut last = None;
        for row in self.rows().filter(|row| systems.iter().any(|&&system| row.runs(system).any(|x| x > 0.0)))
        {
            let is_first = last.replace(row.scenario) != Some(row.scenario);
            write!(f, "|{}|{}|", if is_first { row.scenario.to_string() } else { " ".into() }, row.figure)?;
            for system in &systems {
                write!(f, "{}|", row.spreads.get(system).unwrap_or(&Spread::default()))?;
            }
            writeln!(f, "{}|", row.verdict().unwrap_or(" ".into()))?;
        }
        write!(f, "\ncaulk: {}", self.checks)?;
        self.others_checks.iter().try_for_each(|(system, checks)| write!(f, "\n{system}: {checks}"))
    }
}

impl Findings for Report {
    fn held(&self) -> bool {
        self.checks.held()
    }
}
