//! `caulk backup`: takes, verifies and rotates backups. The timer in deploy/ runs `take`.
//!
//! A backup is verified by loading it as `caulk restore` would, so one that passes can be restored.

use crate::grpc::connect_for_bulk;
use anyhow::{Context, Result, anyhow, ensure};
use caulk_node::kv::{Revision, Store};
use caulk_server::backup;
use caulk_server::dial::DialArgs;
use caulk_server::proto::etcdserverpb::{SnapshotRequest, maintenance_client::MaintenanceClient};
use std::fs::{self, DirBuilder, File};
use std::io::{Write, stdout};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

/// How long a member may send nothing.
const PATIENCE: Duration = Duration::from_secs(60);
/// The download has this name until it has been verified. The next `take` overwrites one that is left.
const UNVERIFIED: &str = "unverified.part";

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
            Backup::Take(take) => take.run().await.map(|()| ExitCode::SUCCESS),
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

impl Take {
    async fn run(mut self) -> Result<()> {
        let dir = self.dir.clone();
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&dir);
        let folder =
            made.and_then(|()| File::open(&dir)).with_context(|| format!("cannot use {}", dir.display()))?;
        folder.try_lock().with_context(|| format!("another backup is being taken into {}", dir.display()))?;

        let part = dir.join(UNVERIFIED);
        let (cluster, store) =
            self.fetch_from_any(&part).await.inspect_err(|_| drop(fs::remove_file(&part)))?;
        let history = format!("c{cluster:x}-h{}", store.history_began().0);
        let file = dir.join(name(SystemTime::now(), &history, store.revision()));
        fs::rename(part, &file)?;
        // The new name must survive a power loss before an old one goes.
        folder.sync_all()?;
        writeln!(stdout(), "Saved and verified {}: {}.", file.display(), crate::contents(&store))?;
        self.rotate(&file, &history, store.revision())
    }

    /// Also returns the cluster's id.
    async fn fetch_from_any(&mut self, part: &Path) -> Result<(u64, Store)> {
        let mut failures = Vec::new();
        for url in std::mem::take(&mut self.dial.endpoints) {
            self.dial.endpoints = vec![url.clone()];
            match download(&self.dial, part).await.and_then(|cluster| Ok((cluster, backup::load(part)?))) {
                Ok((cluster, backup)) => return Ok((cluster, backup.store)),
                Err(error) => failures.push(format!("{url}: {}", error.root_cause())),
            }
        }
        Err(anyhow!("no backup was taken, and none was deleted\n{}", failures.join("\n")))
    }

    /// Only a backup of the same history makes an older one needless. Another cluster, or this one after a forced
    /// recovery, may be empty, and the backups that would go are then the very ones that are needed.
    fn rotate(&self, newest: &Path, history: &str, current: Revision) -> Result<()> {
        let mut others = Vec::new();
        for entry in fs::read_dir(&self.dir)? {
            let path = entry?.path();
            if let Some((theirs, revision)) = parse_name(&path).filter(|_| path != newest) {
                others.push((revision, path.clone(), theirs == history));
            }
        }
        // By revision first, since a clock may be set back.
        others.sort();
        if let Some((revision, path, _)) = others.last() {
            ensure!(
                *revision <= current,
                "the cluster is at revision {}, but {} is of revision {}. Was the cluster emptied, or is it \
                 another one? No backup was deleted; if all is well, move the older ones away",
                current.0,
                path.display(),
                revision.0
            );
        }
        let (own, foreign): (Vec<_>, Vec<_>) = others.into_iter().partition(|&(.., is_own)| is_own);
        if !foreign.is_empty() {
            let words = "from another cluster, or from before a recover, until you delete them";
            writeln!(stdout(), "Keeping the backups that are {words}: {} of them.", foreign.len())?;
        }
        for (_, path, _) in &own[..own.len().saturating_sub(self.keep as usize - 1)] {
            fs::remove_file(path).with_context(|| format!("cannot delete {}", path.display()))?;
            writeln!(stdout(), "Deleted {}.", path.display())?;
        }
        Ok(())
    }
}

/// Returns the id of the cluster that sent it.
async fn download(dial: &DialArgs, part: &Path) -> Result<u64> {
    let mut client = MaintenanceClient::new(connect_for_bulk(dial, Default::default()).await?)
        .max_decoding_message_size(usize::MAX);
    let mut pieces = within_patience(client.snapshot(SnapshotRequest {})).await?.into_inner();
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(part)?;
    let mut header = None;
    while let Some(piece) = within_patience(pieces.message()).await? {
        header = header.or(piece.header);
        file.write_all(&piece.blob)?;
    }
    file.sync_all()?;
    // So that what is verified is what the disk has, and not what the kernel remembers of it.
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    header
        .map(|header| header.cluster_id)
        .filter(|&id| id != 0)
        .context("it does not say which cluster it is of")
}

async fn within_patience<T>(call: impl Future<Output = Result<T, tonic::Status>>) -> Result<T> {
    let answer =
        tokio::time::timeout(PATIENCE, call).await.map_err(|_| anyhow!("no answer within {PATIENCE:?}"))?;
    answer.map_err(|error| anyhow!("{}", error.message()))
}

/// Such as `backup-20270105T061500Z-c5f0e19d2a4b7c836-h0-r8812.caulk`: the time, the cluster, the revision at which its
/// present history began, and the backup's own.
fn name(at: SystemTime, history: &str, revision: Revision) -> String {
    let time = humantime::format_rfc3339_seconds(at).to_string().replace(['-', ':'], "");
    format!("backup-{time}-{history}-r{}.caulk", revision.0)
}

/// The history and the revision.
fn parse_name(path: &Path) -> Option<(&str, Revision)> {
    let name = path.file_name()?.to_str()?.strip_prefix("backup-")?.strip_suffix(".caulk")?;
    let (history, revision) = name.split_once("Z-")?.1.rsplit_once("-r")?;
    Some((history, Revision(revision.parse().ok()?)))
}
