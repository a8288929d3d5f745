//! `caulk-lab record`: chaos's clients and checks, for a cluster whose faults someone else deals.
//!
//! That is how real machines are checked, with real partitions and power cuts. The recorder is told nothing of
//! the faults. So it allows no gap in the writes beyond promise 5's time, however long a fault lasted, and it
//! prints every gap with the time of day, to be laid beside the faults.

mod monitor;

use crate::Findings;
use crate::clients::Clients;
use crate::cluster::{PROMISED_RECOVERY, poll, status_at};
use anyhow::{Context, Result, ensure};
use caulk_node::State;
use monitor::{Monitor, Period};
use serde::Serialize;
use std::fmt;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

/// A shorter one is not worth a line.
const SHORTEST_GAP: Duration = Duration::from_millis(500);

/// Record what clients see while you fail a new cluster's nodes, and check it against the promises. Keep each
/// outage well under 30 s, and have every node back by the end
#[derive(clap::Args)]
pub struct Args {
    /// Every member's client URL, without TLS
    #[arg(long, required = true, value_delimiter = ',')]
    endpoints: Vec<String>,
    /// How long the clients run
    #[arg(long)]
    seconds: u64,
    /// How long a client rests between calls. About ten writes are made in each
    #[arg(long, default_value = "10ms", value_parser = humantime::parse_duration, value_name = "TIME")]
    rest: Duration,
    /// Leave compacting to another load, such as `bench`, whose watchers need the history
    // Without it, four of `bench`'s watchers once fell behind a compaction; nothing else was measured. Off because
    // compaction is then not tested by this load. Turn it on beside `bench`. See
    // journal/findings/what-real-processes-found.md.
    #[arg(long)]
    no_compaction: bool,
    /// How many outages are meant to end in `lost`, until you bring back a copy or run `caulk recover`
    #[arg(long, default_value_t = 0)]
    losses: usize,
    /// Where the record is written if it breaks a promise
    #[arg(long, default_value = "history.txt", value_name = "FILE")]
    evidence: PathBuf,
}

#[derive(Serialize)]
pub struct Report {
    /// Calls that were answered.
    operations: u64,
    acknowledged_writes: u64,
    gaps: Vec<Gap>,
    violations: Vec<String>,
}

/// A time in which no write was acknowledged.
#[derive(Serialize)]
struct Gap {
    began: String,
    seconds: f64,
    /// Whether some node was `lost` in it.
    loss: bool,
}

pub fn run(args: &Args) -> Result<Report> {
    let mut clients = Clients::idle_at(args.endpoints.clone(), args.rest)?;
    clients.compacts = !args.no_compaction;
    let monitor = Monitor::start(&args.endpoints);
    let start = Instant::now();
    clients.start();
    std::thread::sleep(Duration::from_secs(args.seconds));
    let span = start..Instant::now();

    let serves = |endpoint: &String| status_at(endpoint).is_ok_and(|status| status.state == State::Serving);
    let all_serve = poll(PROMISED_RECOVERY, || args.endpoints.iter().all(serves).then_some(()));
    let (periods, mut violations) = monitor.stop();
    all_serve.context("not every node was serving at the end")?;
    violations.extend(clients.finish_at(args.endpoints.clone(), &args.evidence)?);

    let (writes, progress) = (clients.acknowledged(), clients.progress());
    ensure!(!writes.is_empty(), "no write was acknowledged; the last error: {}", progress.last_error);
    let losses: Vec<_> = periods.iter().filter(|period| period.state == Some(State::Lost)).collect();
    let gaps = gaps(span, &writes, &losses);
    violations.extend(judge_gaps(&gaps, args.losses));
    violations.extend(losses.iter().filter_map(|loss| judge_loss(loss, &writes)));
    if args.losses == 0 && (progress.losses_reported > 0 || !losses.is_empty()) {
        violations.push("a loss was reported, and there was none".to_owned());
    }
    let (operations, acknowledged_writes) = (progress.answered, progress.writes_acknowledged);
    Ok(Report { operations, acknowledged_writes, gaps, violations })
}

fn gaps(span: Range<Instant>, writes: &[Range<Instant>], losses: &[&Period]) -> Vec<Gap> {
    let mut moments: Vec<_> = writes.iter().map(|write| write.end).chain([span.start, span.end]).collect();
    moments.sort_unstable();
    let gap = |pair: &[Instant]| Gap {
        began: time_of_day(pair[0]),
        seconds: (pair[1] - pair[0]).as_secs_f64(),
        loss: losses.iter().any(|loss| (pair[0]..pair[1]).contains(&loss.span.start)),
    };
    moments.windows(2).filter(|pair| pair[1] - pair[0] >= SHORTEST_GAP).map(gap).collect()
}

/// Promise 5, and the reporting in promise 2.
fn judge_gaps(gaps: &[Gap], losses_meant: usize) -> Vec<String> {
    let too_long = gaps.iter().filter(|gap| gap.seconds > PROMISED_RECOVERY.as_secs_f64());
    let mut found: Vec<_> = too_long.map(Gap::to_string).collect();
    let losses = gaps.iter().filter(|gap| gap.loss).count();
    if losses != losses_meant {
        found.push(format!("{losses} outages ended in a loss, and {losses_meant} were meant to"));
    }
    found
}

/// The stopping in promise 2.
fn judge_loss(loss: &Period, writes: &[Range<Instant>]) -> Option<String> {
    let write = writes.iter().find(|write| loss.span.start < write.start && write.end < loss.span.end)?;
    Some(format!("a write was taken at {}, while {} was lost", time_of_day(write.end), loss.endpoint))
}

fn time_of_day(moment: Instant) -> String {
    humantime::format_rfc3339_millis(SystemTime::now() - moment.elapsed()).to_string()
}

impl Findings for Report {
    fn held(&self) -> bool {
        self.violations.is_empty()
    }
}

impl fmt::Display for Gap {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let why = if self.loss { ", and a loss was reported" } else { "" };
        write!(f, "{} no write for {:.2} s{why}", self.began, self.seconds)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Report { operations, acknowledged_writes, gaps, violations } = self;
        gaps.iter().try_for_each(|gap| writeln!(f, "{gap}"))?;
        writeln!(f, "{operations} calls answered, {acknowledged_writes} writes acknowledged and read back")?;
        write!(f, "{} violations", violations.len())?;
        violations.iter().try_for_each(|violation| write!(f, "\n  {violation}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_gaps_wrong_counts_of_losses_and_writes_during_a_loss_are_violations() {
        let start = Instant::now();
        let span = |from, to| start + Duration::from_secs(from)..start + Duration::from_secs(to);
        let lost = |span| Period { endpoint: "n1".into(), state: Some(State::Lost), span };
        let writes = [span(0, 1), span(10, 11)];
        let violations =
            |end, losses: &[&Period], meant| judge_gaps(&gaps(span(0, end), &writes, losses), meant).len();

        assert_eq!(violations(41, &[], 0), 0);
        assert_eq!(violations(42, &[], 0), 1);
        assert_eq!(violations(12, &[&lost(span(2, 9))], 1), 0);
        assert_eq!(violations(12, &[&lost(span(2, 9))], 0), 1);
        assert_eq!(violations(12, &[], 1), 1);
        assert!(judge_loss(&lost(span(2, 9)), &writes).is_none());
        assert!(judge_loss(&lost(span(2, 12)), &writes).is_some());
    }
}
