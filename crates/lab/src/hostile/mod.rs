//! Hostile clients, and the proof that they hurt nobody else.
//!
//! A [`Row`] is one attack. A [`trial`] founds a cluster for it, and has a well-behaved client work from another
//! address for as long as the attack runs. `tests/hostile` asserts what must hold on any machine. `caulk-lab hostile`
//! also judges that client's longest gap in writes, which means something only on a quiet one.

pub mod attacks;
mod bystander;
pub mod ports;
pub mod requests;
pub mod rows;
mod target;
mod trial;

pub use target::Target;
pub use trial::{Outcome, Row, trial};

use crate::Findings;
use anyhow::{Context, Result};
use caulk_server::units::{format_size, parse_duration};
use serde::Serialize;
use std::fmt;
use std::time::Duration;

const LONGEST_GAP_MS: f64 = 250.0;

/// Attack clusters in every way that we know, and measure what a well-behaved client notices
#[derive(clap::Args)]
pub struct Args {
    /// The attacks to run [default: all]
    #[arg(value_name = "ROW")]
    pub rows: Vec<String>,
    /// For how long each attack is kept up
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "10s")]
    pub duration: Duration,
}

#[derive(Serialize)]
pub struct Report {
    pub longest_gap_ms: f64,
    pub rows: Vec<Outcome>,
}

pub fn run(args: Args) -> Result<Report> {
    let known = Vec::from_iter(rows::ALL.iter().map(|row| row.name));
    let find = |name: &str| {
        let row = rows::ALL.iter().find(|row| row.name == name);
        row.with_context(|| format!("there is no row {name}; there are {}", known.join(", ")))
    };
    let chosen: Vec<_> = match args.rows.is_empty() {
        true => rows::ALL.iter().collect(),
        false => args.rows.iter().map(|name| find(name)).collect::<Result<_>>()?,
    };
    let mut rows = Vec::new();
    for row in chosen {
        eprintln!("{}", row.name);
        rows.push(trial(row, args.duration).with_context(|| format!("cannot try {}", row.name))?);
    }
    Ok(Report { longest_gap_ms: rows.iter().map(|row| row.longest_gap_ms).fold(0.0, f64::max), rows })
}

impl Findings for Report {
    fn held(&self) -> bool {
        self.longest_gap_ms <= LONGEST_GAP_MS && self.rows.iter().all(|row| row.failures.is_empty())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut table = comfy_table::Table::new();
        table.set_header(["Attack", "Writes", "Longest gap", "Memory grew by", "Failures"]);
        for row in &self.rows {
            let (gap, grown) = (format!("{:.0} ms", row.longest_gap_ms), format_size(row.memory_grown_bytes));
            table.add_row([
                row.name.into(),
                row.writes.to_string(),
                gap,
                grown,
                row.failures.len().to_string(),
            ]);
        }
        writeln!(f, "{table}")?;
        for row in &self.rows {
            row.failures.iter().try_for_each(|failure| writeln!(f, "{}: {failure}", row.name))?;
        }
        write!(f, "the longest gap in writes was {:.0} ms, of {LONGEST_GAP_MS} allowed", self.longest_gap_ms)
    }
}
