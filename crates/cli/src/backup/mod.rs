//! `caulk backup`: takes, verifies and rotates backups. The timer in deploy/ runs `take`.
//!
//! A backup is verified by loading it as `caulk restore` would, so one that passes can be restored.

pub mod folder;

use anyhow::Result;
use caulk_server::backup;
use caulk_server::dial::DialArgs;
use folder::Folder;
use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Backup {
    /// Save a backup in a folder, verify it, and only then delete the oldest ones
    Take(Take),
    /// Check that backups are whole and can be restored. Exits 0 only if all are
    Verify {
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
pub struct Take {
    /// The folder for this cluster's backups. Files with other names are left alone
    #[arg(long, env = "CAULK_BACKUP_DIR", value_name = "DIR")]
    dir: PathBuf,
    /// How many to keep. Those of another cluster, or from before a recover, are kept besides
    #[arg(long, env = "CAULK_BACKUP_KEEP", value_name = "N", default_value_t = 24)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    keep: u32,
    #[command(flatten)]
    dial: DialArgs,
}

impl Backup {
    pub async fn run(self) -> Result<ExitCode> {
        match self {
            Backup::Take(Take { dir, keep, dial }) => {
                let folder = Folder { dir, keep: keep as usize, keep_since: None };
                folder.take(dial, &mut stdout()).await.map(|()| ExitCode::SUCCESS)
            }
            Backup::Verify { files } => verify(&files),
        }
    }
}

fn verify(files: &[PathBuf]) -> Result<ExitCode> {
    let mut all_are_whole = true;
    for file in files {
        let verdict =
            backup::load(file).map(|backup| format!("whole, with {}", crate::contents(&backup.store)));
        all_are_whole &= verdict.is_ok();
        writeln!(stdout(), "{}: {}", file.display(), verdict.unwrap_or_else(|error| error.to_string()))?;
    }
    Ok(crate::exit_code(all_are_whole))
}
