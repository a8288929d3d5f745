//! `caulk inspect`: verifies a stopped node's files.

use anyhow::{Context, Result, ensure};
use caulk_node::storage::{self, Inspection};
use caulk_server::units::format_size;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

#[derive(clap::Args)]
pub struct Inspect {
    /// The node's data directory
    #[arg(long, env = "CAULK_DATA_DIR", value_name = "DIR")]
    data_dir: PathBuf,
    /// Print one JSON object
    // Only changes the form, so there is no gain to measure. Off because people read the default. Turn it on for a
    // script. It has no journal entry.
    #[arg(long)]
    json: bool,
}

impl Inspect {
    pub fn run(self) -> Result<ExitCode> {
        let path = self.data_dir.display();
        ensure!(self.data_dir.is_dir(), "there is no directory {path}");
        let disk = Arc::new(caulk_server::open_data_dir(&self.data_dir)?.for_reading());
        let mut found = storage::inspect(disk.clone(), caulk_node::Versions::SUPPORTED)
            .with_context(|| format!("cannot read {path}"))?;
        if let Err(error) = caulk_server::check_restored(&*disk, &self.data_dir) {
            found.damage.push(format!("{error:#}; empty the directory, and restore it again"));
        }
        let mut out = io::stdout();
        if self.json {
            writeln!(out, "{}", serde_json::to_string(&found)?)?;
        } else {
            describe(&found, &mut out)?;
        }
        Ok(crate::exit_code(found.damage.is_empty()))
    }
}

fn describe(found: &Inspection, out: &mut impl Write) -> io::Result<()> {
    writeln!(out, "member       {}", found.name.as_deref().unwrap_or("unknown"))?;
    writeln!(out, "version      {}", found.version)?;
    writeln!(out, "term         {}", found.term.map_or("unknown".into(), |term| term.to_string()))?;
    if found.is_keeper && found.first_index > found.last_index {
        writeln!(out, "entries      none; it knows of those up to {}", found.last_index)?;
    } else {
        writeln!(out, "entries      {} to {}", found.first_index, found.last_index)?;
    }
    writeln!(out, "segments     {}", found.segments)?;
    writeln!(out, "checkpoints  {}", found.checkpoints)?;
    writeln!(out, "verified     {}", format_size(found.bytes_verified))?;
    found.notes.iter().try_for_each(|note| writeln!(out, "note         {note}"))?;
    found.damage.iter().try_for_each(|damage| writeln!(out, "damage       {damage}"))?;
    if found.damage.is_empty() {
        writeln!(out, "\nThe files are whole.")
    } else if found.is_keeper {
        writeln!(
            out,
            "\nThe files are damaged. Delete nothing: start the keeper, and it uses whatever is intact."
        )
    } else if found.name.is_none() && found.segments == 0 {
        writeln!(
            out,
            "\nNo node's data is here. Unless the disk is new, check --data-dir and what is mounted."
        )
    } else {
        writeln!(
            out,
            "\nThe files are damaged. Delete nothing: start the node, and it repairs them from its peers."
        )
    }
}
