//! `caulk status`: asks every node of one cluster, or of a fleet, and says what the answers mean.

mod advice;
mod diagnosis;
mod render;
mod split;
mod warning;

use anyhow::{Context, Result, ensure};
use caulk_node::Status;
use caulk_server::Url;
use caulk_server::dial::{DialArgs, Dialer};
use caulk_server::units::parse_duration;
use diagnosis::Report;
use futures_util::future::join_all;
use std::io::{IsTerminal, Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;
use tokio::sync::Semaphore;

/// So many that a fleet with a dead rack costs one timeout, and not one for each batch.
const MAX_CONNECTIONS: u64 = 8192;
/// A split must be seen twice. By then a leader that was removed has noticed, at the default election timeout.
const SECOND_LOOK_AFTER: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct StatusArgs {
    #[command(flatten)]
    dial: DialArgs,
    /// Many clusters, in place of --endpoints. Each line is a name, a space, and client URLs with commas between
    #[arg(long, value_name = "FILE")]
    clusters: Option<PathBuf>,
    /// With --clusters, list the healthy ones too
    // Shows the whole fleet; there is no gain to measure. Off because healthy clusters would bury those that need a
    // person. Turn it on to take stock. It has no journal entry.
    #[arg(long)]
    all: bool,
    /// Print one JSON object
    // Only changes the form, so there is no gain to measure. Off because people read the default. Turn it on for a
    // script. It has no journal entry.
    #[arg(long)]
    json: bool,
    /// Ask again and again, with this pause. On a terminal it lists as many of the worst clusters as fit
    // Saves running the command again; there is no gain to measure. Off because a script needs one answer and its exit
    // status. Turn it on to follow a recovery. It has no journal entry.
    #[arg(long, value_name = "TIME", value_parser = parse_duration, num_args = 0..=1, default_missing_value = "1s")]
    watch: Option<Duration>,
    /// How long a node may take to answer
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "2s")]
    timeout: Duration,
}

#[derive(Debug, PartialEq)]
struct Cluster {
    name: Option<String>,
    endpoints: Vec<Url>,
}

/// What one endpoint said, or why it said nothing.
struct Answer {
    endpoint: Url,
    status: Result<Status, String>,
}

impl StatusArgs {
    pub async fn run(self) -> Result<ExitCode> {
        let clusters = match &self.clusters {
            Some(path) => {
                let read = || parse_fleet(&std::fs::read_to_string(path)?);
                read().with_context(|| format!("cannot use {}", path.display()))?
            }
            None => vec![Cluster { name: None, endpoints: self.dial.endpoints.clone() }],
        };
        let connections = (caulk_server::process::raise_file_limit() * 3 / 4).min(MAX_CONNECTIONS);
        let room = Semaphore::new(connections as usize);
        let asker = Asker { dialer: self.dial.dialer()?, timeout: self.timeout, room };
        loop {
            let mut reports = join_all(clusters.iter().map(|cluster| asker.report(cluster))).await;
            reports.sort_by_key(|report| report.condition);
            let redraws = self.watch.is_some() && !self.json && stdout().is_terminal();
            let text = match (self.clusters.is_some(), self.json) {
                (false, false) => render::cluster(&reports[0]),
                (false, true) => serde_json::to_string(&reports[0])?,
                (true, false) => render::fleet(&reports, self.all, redraws.then(screen)),
                (true, true) => render::fleet_json(&reports).to_string(),
            };
            let clear = if redraws { "\x1b[H\x1b[2J" } else { "" };
            writeln!(stdout(), "{clear}{text}")?;
            match self.watch {
                Some(pause) => tokio::time::sleep(pause).await,
                None => return Ok(crate::exit_code(reports.iter().all(|report| report.takes_writes))),
            }
        }
    }
}

/// Asked for each round, since the window may have been resized. A serial line knows no size.
fn screen() -> render::Screen {
    match rustix::termios::tcgetwinsize(stdout()) {
        Ok(size) if size.ws_row > 0 && size.ws_col > 0 => {
            render::Screen { lines: size.ws_row.into(), columns: size.ws_col.into() }
        }
        _ => render::Screen { lines: 24, columns: 80 },
    }
}

struct Asker {
    dialer: Dialer,
    timeout: Duration,
    room: Semaphore,
}

impl Asker {
    async fn report(&self, cluster: &Cluster) -> Report {
        let report = self.look(cluster).await;
        if !report.advice.contains(&advice::Advice::EndSplit) {
            return report;
        }
        tokio::time::sleep(SECOND_LOOK_AFTER).await;
        self.look(cluster).await
    }

    async fn look(&self, cluster: &Cluster) -> Report {
        let mut answers = join_all(cluster.endpoints.iter().map(|url| self.ask(url.clone()))).await;
        let others = self.other_members(&answers).await;
        answers.extend(join_all(others.into_iter().map(|url| self.ask(url))).await);
        diagnosis::diagnose(cluster.name.clone(), answers)
    }

    async fn ask(&self, endpoint: Url) -> Answer {
        let _permit = self.room.acquire().await;
        let status = self.dialer.status(&endpoint, self.timeout).await.map_err(|error| format!("{error:#}"));
        Answer { endpoint, status }
    }

    /// If only some of a cluster's endpoints were given, one that answered knows the rest.
    async fn other_members(&self, answers: &[Answer]) -> Vec<Url> {
        let heard =
            || answers.iter().filter_map(|answer| Some((&answer.endpoint, answer.status.as_ref().ok()?)));
        let listed = answers.len() - heard().filter(|(_, status)| status.removed).count();
        let Some((guide, _)) = heard().find(|(_, status)| !status.removed && status.members.len() > listed)
        else {
            return Vec::new();
        };
        let _permit = self.room.acquire().await;
        let members = self.dialer.client_urls(guide, self.timeout).await.unwrap_or_default();
        let asked = |address: &str, url: &Url| {
            heard().any(|(_, status)| status.address == address)
                || answers.iter().any(|answer| answer.endpoint == *url)
        };
        members.into_iter().filter(|(address, url)| !asked(address, url)).map(|(_, url)| url).collect()
    }
}

/// As in a sentence: "n1, n2 and n3".
pub fn list(names: &[String]) -> String {
    match names {
        [most @ .., last] if !most.is_empty() => format!("{} and {last}", most.join(", ")),
        _ => names.concat(),
    }
}

fn parse_fleet(text: &str) -> Result<Vec<Cluster>> {
    let mut clusters = Vec::new();
    for (number, line) in (1..).zip(text.lines()) {
        let line = line.split('#').next().unwrap_or_default().trim();
        if line.is_empty() {
            continue;
        }
        let (name, urls) = match line.split_once(char::is_whitespace) {
            Some((name, urls)) if !name.contains(':') => (name.to_owned(), urls),
            _ => (format!("line {number}"), line),
        };
        let endpoints = urls.split(',').map(str::parse).collect::<Result<_, String>>();
        let endpoints = endpoints.map_err(|error| anyhow::anyhow!("line {number}: {error}"))?;
        clusters.push(Cluster { name: Some(name), endpoints });
    }
    ensure!(!clusters.is_empty(), "it lists no cluster");
    Ok(clusters)
}

#[test]
fn a_fleet_file_has_a_cluster_on_each_line() {
    let cluster = |name: &str, ports: &[u16]| Cluster {
        name: Some(name.into()),
        endpoints: ports.iter().copied().map(Url::loopback).collect(),
    };
    let fleet = parse_fleet("# racks\n\neast 127.0.0.1:1, 127.0.0.1:2 # new\nhttp://127.0.0.1:3\n").unwrap();
    assert_eq!(fleet, [cluster("east", &[1, 2]), cluster("line 4", &[3])]);
    assert!(parse_fleet("a 127.0.0.1:1\nb nonsense").unwrap_err().to_string().starts_with("line 2"));
}
