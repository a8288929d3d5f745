//! Runs brought together: the median and range of each figure, and caulk's ratio to etcd.

use super::scenario::Run;
use super::{Scenario, System};
use crate::Findings;
use crate::load::Checks;
use crate::page::{Page, Series, rounded, table};
use anyhow::Result;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;

type Reading = fn(&Run) -> f64;

const FIGURES: [(&str, Reading); 10] = [
    ("writes_per_s", |run| run.window.writes_per_s),
    ("p50_ms", |run| run.window.p50_ms),
    ("p99_ms", |run| run.window.p99_ms),
    ("read_p99_ms", |run| run.window.read_p99_ms),
    ("event_p99_ms", |run| run.window.event_p99_ms),
    ("longest_gap_ms", |run| run.window.longest_gap_ms),
    ("failed_calls", |run| run.window.failed_calls as f64),
    ("cpu_us_per_write", |run| run.usage.cpu_seconds * 1e6 / run.window.writes as f64),
    ("node_memory_mb", |run| run.usage.memory_bytes as f64 / 1e6),
    ("disk_bytes_per_byte", |run| run.usage.disk_written_bytes as f64 / run.window.payload_bytes as f64),
];

/// One figure's values over the runs, sorted.
#[derive(Default)]
struct Spread(Vec<f64>);

impl Spread {
    fn median(&self) -> f64 {
        self.0[self.0.len() / 2].midpoint(self.0[(self.0.len() - 1) / 2])
    }

    fn range(&self) -> (f64, f64) {
        (self.0[0], self.0[self.0.len() - 1])
    }
}

impl Serialize for Spread {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (min, max) = self.range();
        serializer.collect_map(
            [("median", self.median()), ("min", min), ("max", max)].map(|(name, x)| (name, rounded(x))),
        )
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", rounded(self.median()))?;
        match self.range() {
            (min, max) if min < max => write!(f, " ({} to {})", rounded(min), rounded(max)),
            _ => Ok(()),
        }
    }
}

type Figures = BTreeMap<&'static str, Spread>;

#[derive(Default, Serialize)]
pub struct Report {
    #[serde(flatten)]
    checks: Checks,
    /// Reported, but not held against caulk. etcd 3.5.1 can call a new lease unknown if its leader is behind.
    #[serde(skip_serializing_if = "Checks::held")]
    etcd_checks: Checks,
    #[serde(flatten)]
    scenarios: BTreeMap<Scenario, BTreeMap<System, Figures>>,
}

const COLUMNS: [&str; 5] = ["scenario", "figure", "caulk", "etcd", "caulk / etcd"];

impl Report {
    pub(super) fn add(&mut self, scenario: Scenario, system: System, run: &Run) {
        match system {
            System::Caulk => self.checks.add(&run.checks),
            System::Etcd => self.etcd_checks.add(&run.checks),
        }
        let figures = self.scenarios.entry(scenario).or_default().entry(system).or_default();
        for (name, read) in FIGURES {
            let values = &mut figures.entry(name).or_default().0;
            values.push(read(run));
            values.sort_by(f64::total_cmp);
        }
    }

    fn rows(&self) -> Vec<[String; 5]> {
        let mut rows = Vec::new();
        for (scenario, systems) in &self.scenarios {
            for (name, _) in FIGURES {
                let [caulk, etcd] =
                    [System::Caulk, System::Etcd].map(|system| Some(&systems.get(&system)?[name]));
                let ratio = caulk.zip(etcd).map(|(caulk, etcd)| caulk.median() / etcd.median());
                let ratio = ratio.filter(|ratio| ratio.is_finite()).map(|ratio| rounded(ratio).to_string());
                let [caulk, etcd] =
                    [caulk, etcd].map(|spread| spread.map(Spread::to_string).unwrap_or_default());
                rows.push([scenario.to_string(), name.into(), caulk, etcd, ratio.unwrap_or_default()]);
            }
        }
        rows
    }

    pub(super) fn page(&self) -> Result<String> {
        let mut page = Page::new("caulk beside etcd");
        page.text(&format!(
            "Medians, with the range over the runs. caulk: {}. etcd: {}.",
            self.checks, self.etcd_checks
        ));
        let names: Vec<_> = self.scenarios.keys().map(Scenario::to_string).collect();
        for figure in ["p99_ms", "p50_ms", "cpu_us_per_write", "node_memory_mb", "longest_gap_ms"] {
            let runs = |system: System| {
                let spreads = (0..)
                    .zip(self.scenarios.values())
                    .filter_map(|(row, systems)| Some((row, &systems.get(&system)?[figure])));
                let points =
                    spreads.flat_map(|(row, spread)| spread.0.iter().map(move |&x| (x, f64::from(row))));
                Series::new(system, points)
            };
            page.dots(figure, &names, &[runs(System::Caulk), runs(System::Etcd)])?;
        }
        page.table(COLUMNS, self.rows());
        Ok(page.finish())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}\ncaulk: {}\netcd: {}", table(COLUMNS, self.rows()), self.checks, self.etcd_checks)
    }
}

impl Findings for Report {
    fn held(&self) -> bool {
        self.checks.held()
    }
}
