//! `caulk fleet status`: one paragraph for each cause, however many clusters it strikes.

mod backups;
mod cause;
mod drift;
mod exposure;
mod held;
mod outages;
mod page;
mod spares;
mod tables;
mod troubles;

use super::blackouts::Blackouts;
use super::census::{Reach, Seen, census};
use super::files::{Misuse, write_whole};
use super::rolls::Rolls;
use super::scope::{Exit, Scope, count};
use super::work::Work;
use crate::status::{Blackout, render::CLEAR, screen};
use anyhow::{Result, ensure};
use caulk_server::units::parse_duration;
use cause::{Cause, Section};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::io::{IsTerminal, Write, stdout};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use tables::Grouping;

const PAUSE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct StatusArgs {
    /// Add a table, with a row for each machine or rack
    #[arg(long, value_name = "WHAT")]
    by: Option<Grouping>,
    /// Ask again until the fleet is healthy, for at most this long
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    wait: Option<Duration>,
    /// Ask again and again, with this pause, and redraw a terminal
    #[arg(long, value_name = "TIME", value_parser = parse_duration, num_args = 0..=1, default_missing_value = "1s")]
    watch: Option<Duration>,
    /// Also write a page for a browser, which needs no other file. With --watch it is kept up to date
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    #[command(flatten)]
    reach: Reach,
}

impl StatusArgs {
    pub async fn run(self, scope: &Scope) -> Result<Exit> {
        let (work, began) = (Work::new(&self.reach, &scope.read_lock()?)?, Instant::now());
        loop {
            // An `apply` may be changing it meanwhile.
            let mut lock = scope.read_lock()?;
            let healed = Rolls::of_healed(&work.asker, &lock).await.enter_in(&mut lock, &BTreeSet::new());
            let clusters = census(&work.asker, &lock, scope).await;
            ensure!(!clusters.is_empty(), Misuse("--only selects no member".into()));
            let mut causes = causes(&clusters, &healed);
            let exit = causes.iter().map(|cause| cause.section.exit()).max().unwrap_or(Exit::Done);
            let is_last = match self.wait {
                Some(limit) => exit == Exit::Done || began.elapsed() >= limit,
                None => self.watch.is_none(),
            };
            if is_last || self.watch.is_some() {
                causes.extend(spares::lacking(&work, &clusters).await);
                causes.extend(held::cause(&work, &clusters).await);
                let (text, json) = self.render(&clusters, &causes, exit);
                if self.watch.is_some() && !scope.json && stdout().is_terminal() {
                    write!(stdout(), "{CLEAR}{}", screen().fit(&text, ""))?;
                    stdout().flush()?;
                } else {
                    scope.print(&text, &json)?;
                }
                if let Some(path) = &self.html {
                    let (headline, refresh) =
                        (text.lines().next().unwrap_or_default(), self.watch.filter(|_| !is_last));
                    write_whole(path, &page::page(headline, &clusters, &causes, refresh))?;
                }
            }
            if is_last {
                return Ok(exit);
            }
            tokio::time::sleep(self.watch.unwrap_or(PAUSE)).await;
        }
    }

    fn render(&self, clusters: &[Seen], causes: &[Cause], exit: Exit) -> (String, Value) {
        let writing = clusters.iter().filter(|seen| seen.leader().is_some()).count();
        let needy = causes.iter().filter(|cause| cause.section == Section::NeedsYou);
        let needy = BTreeSet::from_iter(needy.flat_map(|cause| &cause.clusters)).len();
        let verdict = match needy {
            _ if exit == Exit::Done => " All is well.".into(),
            0 => String::new(),
            1 => " 1 needs you.".into(),
            _ => format!(" {needy} need you."),
        };
        let take = if writing == 1 { "takes" } else { "take" };
        let mut parts =
            vec![format!("{writing} of {} {take} writes.{verdict}", count(clusters.len(), "cluster"))];
        parts.extend(causes.chunk_by(|a, b| a.section == b.section).map(cause::section));
        let blackouts = Blackouts::of(clusters.iter().filter_map(|seen| {
            let nodes = Vec::from_iter(seen.heard().map(|(_, status)| status));
            Some((seen.name, Blackout::of(seen.leader()?.1, &nodes)))
        }));
        // While something is wrong, that is what the reader needs.
        if exit == Exit::Done {
            parts.push(Vec::from_iter(blackouts.lines()).join("\n"));
        }
        let mut json = json!({
            "clusters": clusters.len(), "taking_writes": writing, "need_a_person": needy, "healthy": exit == Exit::Done,
            "causes": causes, "blackouts": blackouts,
        });
        if let Some(grouping) = self.by {
            let rows = tables::rows(clusters, grouping);
            parts.push(tables::table(&rows, grouping));
            json[if grouping == Grouping::Rack { "racks" } else { "machines" }] = json!(rows);
        }
        if let [only] = clusters {
            parts.push(tables::members(only));
            json["members"] = json!(only.report.nodes);
        }
        (parts.join("\n\n"), json)
    }
}

/// The worst first.
fn causes(clusters: &[Seen], healed: &[String]) -> Vec<Cause> {
    let mut causes = outages::causes(clusters);
    causes.extend(troubles::causes(clusters));
    causes.extend(spares::unrecorded(healed, clusters));
    causes.extend(drift::causes(clusters));
    causes.extend(exposure::causes(clusters));
    causes.extend(backups::cause(clusters));
    causes.sort_by_key(|cause| cause.section);
    causes
}
