//! All that a machine has to do with the others in a drill: it is told when to begin, and leaves its record.

use super::record::Share;
use crate::cluster::poll;
use anyhow::{Context, Result};
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

/// For the other machines to fill their logs.
const LONGEST_WAIT: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
pub struct Coordination {
    /// When the power is first cut, as 2027-01-31T12:00:00Z. Leave time to fill the logs
    #[arg(long, value_parser = humantime::parse_rfc3339_weak, required_unless_present = "start_at_file")]
    start_at: Option<SystemTime>,
    /// Fill the logs, and then wait for that time to be written here. Choose it once every machine says `filled`
    #[arg(long, value_name = "FILE", conflicts_with = "start_at")]
    start_at_file: Option<PathBuf>,
    /// Where to write this machine's record. Once every machine has, the drill may be stopped
    #[arg(long, value_name = "FILE.json")]
    out: PathBuf,
}

impl Coordination {
    pub fn first_cut(&self) -> Result<Instant> {
        let written = || {
            let text = fs::read_to_string(self.start_at_file.as_ref()?).ok()?;
            humantime::parse_rfc3339_weak(text.trim()).ok()
        };
        let at =
            poll(LONGEST_WAIT, || self.start_at.or_else(written)).context("no start time was written")?;
        Ok(Instant::now() + at.duration_since(SystemTime::now()).context("the start time has passed")?)
    }

    pub fn save_share(&self, share: &Share) -> Result<()> {
        fs::write(&self.out, serde_json::to_vec(share)?)
            .with_context(|| format!("writing {}", self.out.display()))
    }
}
