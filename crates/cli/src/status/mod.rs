//! `caulk status`: asks every node of one cluster, or of a fleet, and says what the answers mean.

mod advice;
mod blackout;
mod diagnosis;
pub mod drift;
mod keeper_trouble;
pub mod keepers;
pub mod listing;
pub mod look;
pub mod render;
mod slowness;
mod split;
mod warning;

pub use advice::Advice;
pub use blackout::Blackout;
pub use diagnosis::{Condition, Report, diagnose};
pub use slowness::outlook;
pub use warning::Warning;

use crate::asker::{Answer, Asker};
use anyhow::Result;
use caulk_server::dial::DialArgs;
use caulk_server::units::parse_duration;
use futures_util::future::join_all;
use listing::Listed;
use std::io::{IsTerminal, Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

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

impl StatusArgs {
    pub async fn run(self) -> Result<ExitCode> {
        let clusters = match &self.clusters {
            Some(path) => listing::read(path)?,
            None => vec![Listed { name: None, endpoints: self.dial.endpoints.clone() }],
        };
        let asker = Asker::new(self.dial.dialer_for_many()?, self.timeout);
        loop {
            let mut reports = join_all(clusters.iter().map(|cluster| look::report(&asker, cluster))).await;
            reports.sort_by_key(|report| report.condition);
            let redraws = self.watch.is_some() && !self.json && stdout().is_terminal();
            let text = match (self.clusters.is_some(), self.json) {
                (false, false) => render::cluster(&reports[0]),
                (false, true) => serde_json::to_string(&reports[0])?,
                (true, false) => render::fleet(&reports, self.all, redraws.then(screen)),
                (true, true) => render::fleet_json(&reports).to_string(),
            };
            let clear = if redraws { render::CLEAR } else { "" };
            writeln!(stdout(), "{clear}{text}")?;
            match self.watch {
                Some(pause) => tokio::time::sleep(pause).await,
                None => return Ok(crate::exit_code(reports.iter().all(|report| report.takes_writes))),
            }
        }
    }
}

/// Asked for each round, since the window may have been resized. A serial line knows no size.
pub fn screen() -> render::Screen {
    match rustix::termios::tcgetwinsize(stdout()) {
        Ok(size) if size.ws_row > 0 && size.ws_col > 0 => {
            render::Screen { lines: size.ws_row.into(), columns: size.ws_col.into() }
        }
        _ => render::Screen { lines: 24, columns: 80 },
    }
}

/// As in a sentence: "n1, n2 and n3".
pub fn list(names: &[String]) -> String {
    match names {
        [most @ .., last] if !most.is_empty() => format!("{} and {last}", most.join(", ")),
        _ => names.concat(),
    }
}
