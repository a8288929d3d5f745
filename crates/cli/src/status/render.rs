//! Reports, as text for a terminal.

use super::diagnosis::{Condition, NodeReport, Report};
use super::warning::minutes;
use caulk_node::{Damage, Role, State, Status, Versions};
use caulk_server::units::format_size;
use std::fmt::Debug;

/// A node with more says how many more.
const MAX_DAMAGE_SHOWN: usize = 3;
pub const CLEAR: &str = "\x1b[H\x1b[2J";

pub(super) fn cluster(report: &Report) -> String {
    format!("{}\n\n{}", nodes(report), verdict(report))
}

pub fn verdict(report: &Report) -> String {
    let action = report.action.as_deref().unwrap_or("nothing.");
    format!("{}: {}\nTo do: {action}", word(report.condition), report.summary)
}

pub fn nodes(report: &Report) -> String {
    let header =
        ["NODE", "ENDPOINT", "STATE", "ROLE", "TERM", "COMMIT", "LOG", "VERSION", "DAMAGE"].map(String::from);
    let rows: Vec<_> = std::iter::once(header).chain(report.nodes.iter().map(row)).collect();
    let details: Vec<_> = report.nodes.iter().filter_map(|node| detail(node, &report.summary)).collect();
    let warnings: Vec<_> = report.warnings.iter().map(|warning| format!("Warning: {warning}")).collect();
    let notes = report.outlook.iter().chain(&report.outages).map(|note| format!("Note: {note}"));
    let parts = [table(&rows), details.join("\n"), warnings.join("\n"), Vec::from_iter(notes).join("\n")];
    parts.into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join("\n\n")
}

/// The size of a terminal, in characters.
#[derive(Clone, Copy)]
pub struct Screen {
    pub lines: usize,
    pub columns: usize,
}

impl Screen {
    /// With long lines wrapped.
    fn lines_for(self, text: &str) -> usize {
        text.split('\n').map(|line| line.chars().count().div_ceil(self.columns).max(1)).sum()
    }

    /// Leaves out the last of `rows`, if the first would otherwise scroll away.
    pub fn fit(self, rows: &str, total: &str) -> String {
        let rest = |shown: usize| match rows.lines().count() - shown {
            0 => format!("\n{total}"),
            hidden => format!("... and {hidden} more, none of them worse.\n\n{total}"),
        };
        // The cursor ends on a line of its own.
        let room = |shown| self.lines.saturating_sub(self.lines_for(&rest(shown)) + 1);
        let (mut text, mut shown) = (String::new(), 0);
        for row in rows.lines() {
            if self.lines_for(&(text.clone() + row)) > room(shown + 1) {
                if shown == 0 {
                    text.extend(row.chars().take(room(1) * self.columns).chain(['\n']));
                    shown = 1;
                }
                break;
            }
            text += &format!("{row}\n");
            shown += 1;
        }
        text + &rest(shown)
    }
}

/// `reports` are sorted, worst first. With a `screen`, only as many are listed as fit on it.
pub(super) fn fleet(reports: &[Report], all: bool, screen: Option<Screen>) -> String {
    let row = |report: &Report| {
        let action = report.action.as_ref().map(|action| format!(" To do: {action}")).unwrap_or_default();
        let warnings: String = report.warnings.iter().map(|warning| format!(" Warning: {warning}")).collect();
        [
            report.cluster.clone().unwrap_or_default(),
            word(report.condition),
            format!("{}{action}{warnings}", report.summary),
        ]
    };
    let rows: Vec<_> =
        reports.iter().filter(|report| all || report.condition != Condition::Healthy).map(row).collect();
    let counts: Vec<_> = counts(reports).map(|(condition, count)| format!("{count} {condition}")).collect();
    let writing = reports.iter().filter(|report| report.takes_writes).count();
    let mut total = format!("{writing} of {} clusters take writes: {}.", reports.len(), counts.join(", "));
    let warned = reports.iter().filter(|report| !report.warnings.is_empty()).count();
    if warned > 0 && !all {
        total += &format!("\nThere are warnings for {warned} of them, which --all shows.");
    }
    match screen {
        _ if rows.is_empty() => total,
        Some(screen) => screen.fit(&table(&rows), &total),
        None => format!("{}\n\n{total}", table(&rows)),
    }
}

pub(super) fn fleet_json(reports: &[Report]) -> serde_json::Value {
    serde_json::json!({
        "takes_writes": reports.iter().all(|report| report.takes_writes),
        "conditions": counts(reports).collect::<std::collections::BTreeMap<_, _>>(),
        "clusters": reports,
    })
}

fn counts(reports: &[Report]) -> impl Iterator<Item = (String, usize)> {
    reports.chunk_by(|a, b| a.condition == b.condition).map(|alike| (word(alike[0].condition), alike.len()))
}

fn row(node: &NodeReport) -> [String; 9] {
    let Some(status) = &node.status else {
        let name = node.member.as_deref().unwrap_or("?");
        return [name, &node.endpoint, "unreachable", "", "", "", "", "", ""].map(String::from);
    };
    let mut damage: Vec<_> = status.damage.iter().take(MAX_DAMAGE_SHOWN).map(describe).collect();
    match status.damage.len() {
        0 => damage.push(match status.verified_in_s {
            _ if status.verified || status.role == Role::Keeper => "none".into(),
            Some(seconds @ ..120) => format!("none found so far, {seconds} s to go"),
            Some(seconds) => format!("none found so far, {} to go", minutes(seconds)),
            None => "none found so far".into(),
        }),
        count if count > MAX_DAMAGE_SHOWN => damage.push(format!("{} more", count - MAX_DAMAGE_SHOWN)),
        _ => {}
    }
    [
        status.name.clone(),
        node.endpoint.clone(),
        word(status.state),
        match () {
            () if status.removed => "removed".into(),
            () if status.learner => "learner".into(),
            () if status.power_safe => "power-safe keeper".into(),
            () => word(status.role),
        },
        status.term.to_string(),
        status.commit_index.to_string(),
        log(status),
        version(status),
        damage.join("; "),
    ]
}

/// Its size, and how far back its history reaches if some has been trimmed.
fn log(status: &Status) -> String {
    let history = status.history_s.map(|seconds| format!(" ({})", minutes(seconds)));
    format_size(status.log_bytes) + &history.unwrap_or_default()
}

/// The cluster's version as this node knows it, and what its program supports if that is more.
fn version(status: &Status) -> String {
    let Versions { oldest, newest } = status.supported_versions;
    let in_use = status.cluster_version.map_or("none".into(), |version| version.to_string());
    if oldest == newest { in_use } else { format!("{in_use} (of {oldest}-{newest})") }
}

/// What a node that is not simply serving says, unless the `summary` has it.
fn detail(node: &NodeReport, summary: &str) -> Option<String> {
    match (&node.status, &node.error) {
        (Some(status), _) if status.loss.as_ref().is_some_and(|loss| summary.contains(&loss.reason)) => None,
        (Some(status), _)
            if status.state != State::Serving
                || !status.waiting_for.is_empty()
                || status.misplaced.is_some() =>
        {
            Some(format!("{}: {}", status.name, status.detail))
        }
        (_, error) => Some(format!("{}: {}", node.endpoint, error.as_ref()?)),
    }
}

fn describe(damage: &Damage) -> String {
    match damage {
        Damage::Entries { first, last, .. } if first == last => format!("entry {first}"),
        Damage::Entries { first, last, .. } => format!("entries {first} to {last}"),
        Damage::Tail { after } => format!("the tail after entry {after}"),
        Damage::Checkpoint { index: 0, .. } => "no checkpoint".into(),
        Damage::Checkpoint { index, .. } => format!("the checkpoint at {index}"),
        Damage::Disk { error } => format!("the disk fails: {error}"),
    }
}

/// The name of a variant, as JSON has it.
fn word(variant: impl Debug) -> String {
    format!("{variant:?}").to_lowercase()
}

pub fn table<const N: usize>(rows: &[[String; N]]) -> String {
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells: Vec<_> = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        cells.join("  ").trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}
