//! `caulk backup`: takes, verifies and rotates backups, and keeps the changes between them. The timer in deploy/ runs `take`.
//!
//! A backup is verified by loading it as `caulk restore` would, so one that passes can be restored.

pub mod folder;
pub mod follow;
mod full;
mod list;
pub mod lookout;
pub mod manner;
mod source;

use anyhow::{Context, Result, ensure};
use caulk_server::archive::{Archive, Inventory, Moment};
use caulk_server::backup;
use caulk_server::dial::DialArgs;
use caulk_server::units::parse_duration;
use folder::Folder;
use std::fs::{self, File};
use std::io::{Write, stdout};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

#[derive(clap::Subcommand)]
pub enum Backup {
    /// Save a backup in a folder, verify it, and only then delete the oldest ones
    Take(Take),
    /// Save every change as it is made, and a backup now and then, so that any moment can be restored. Runs until it is stopped
    Follow {
        #[command(flatten)]
        take: Take,
        /// How often to take a full backup. A restore goes through the changes since the last
        #[arg(long, env = "CAULK_BACKUP_EVERY", value_name = "TIME", value_parser = parse_duration, default_value = "1h")]
        every: Duration,
    },
    /// Show what a folder can restore, or find when keys were deleted
    List(list::List),
    /// Make a backup of one moment from the folder of `follow`, to copy to each member's machine
    Extract {
        #[arg(long, env = "CAULK_BACKUP_DIR", value_name = "DIR")]
        dir: PathBuf,
        /// A revision, a time in UTC such as 2027-01-05T06:15:00Z, or `latest`
        #[arg(long, value_name = "MOMENT")]
        at: Moment,
        /// The file to write. It must not exist
        file: PathBuf,
    },
    /// Check that backups, or all the backups and changes in a folder, are whole and can be restored. Exits 0 only if all are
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
                let folder = Folder { dir, keep: keep as usize, keep_for: None };
                folder.take(dial, &mut stdout()).await.map(|()| ExitCode::SUCCESS)
            }
            Backup::Follow { take: Take { dir, keep, dial }, every } => {
                ensure!(every >= Duration::from_secs(1), "--every must be at least 1s");
                let folder = Folder { dir, keep: keep as usize, keep_for: None };
                tokio::spawn(lookout::watch(folder.dir.clone(), String::new()));
                follow::follow(folder, manner::Manner::alone(every), dial).await.map(|()| ExitCode::SUCCESS)
            }
            Backup::List(list) => list.run().map(crate::exit_code),
            Backup::Extract { dir, at, file } => extract(&dir, at, &file).map(|()| ExitCode::SUCCESS),
            Backup::Verify { files } => verify(&files).map(crate::exit_code),
        }
    }
}

fn extract(dir: &Path, at: Moment, path: &Path) -> Result<()> {
    let state = Archive::open(dir)?.state_at(at);
    let (store, stamp, version) =
        state.with_context(|| format!("nothing was written, for {} cannot be used", dir.display()))?;
    let cannot = || format!("cannot write {}", path.display());
    let mut file =
        File::options().write(true).create_new(true).mode(0o600).open(path).with_context(cannot)?;
    let written =
        backup::write_store(version, &store, Some(&stamp), &mut file).and_then(|()| file.sync_all());
    written.inspect_err(|_| drop(fs::remove_file(path))).with_context(cannot)?;
    Ok(writeln!(stdout(), "Wrote {}: {}.\nIt is {stamp}.", path.display(), crate::contents(&store))?)
}

/// Returns whether all are whole.
fn verify(files: &[PathBuf]) -> Result<bool> {
    let mut all_are_whole = true;
    for file in files {
        all_are_whole &= if file.is_dir() { verify_folder(file)? } else { verify_file(file)? };
    }
    Ok(all_are_whole)
}

fn verify_file(file: &Path) -> Result<bool> {
    let verdict = backup::load(file).map(|backup| {
        let stamp = backup.stamp.map(|stamp| format!("{stamp}; ")).unwrap_or_default();
        format!("{stamp}whole, with {}", crate::contents(&backup.store))
    });
    let is_whole = verdict.is_ok();
    writeln!(stdout(), "{}: {}", file.display(), verdict.unwrap_or_else(|error| error.to_string()))?;
    Ok(is_whole)
}

fn verify_folder(dir: &Path) -> Result<bool> {
    let inventory = Inventory::of(dir)?;
    let whole = inventory.archive.backups.iter().filter(|backup| backup.check().is_ok());
    let all_load = verify(&Vec::from_iter(whole.map(|backup| backup.path.clone())))?;
    list::describe_changes(&inventory, &mut stdout())?;
    if inventory.flaws.is_empty() {
        for run in &inventory.archive.runs {
            writeln!(stdout(), "The changes after {}: whole", run.files[0].head.after)?;
        }
    }
    list::describe_flaws(&inventory, &mut stdout())?;
    ensure!(!inventory.archive.backups.is_empty(), "{} has no backups", dir.display());
    Ok(all_load && inventory.flaws.is_empty())
}
