//! One cluster's backups: taking one, verifying it, and only then deleting the oldest.

use crate::grpc::connect_for_bulk;
use crate::pin::RollCall;
use anyhow::{Context, Result, anyhow, ensure};
use caulk_node::kv::{Revision, Store};
use caulk_server::archive::{Archive, Name};
use caulk_server::backup;
use caulk_server::dial::DialArgs;
use caulk_server::proto::etcdserverpb::{SnapshotRequest, maintenance_client::MaintenanceClient};
use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// How long a member may send nothing.
const PATIENCE: Duration = Duration::from_secs(60);
/// The download has this name until it has been verified. The next `take` overwrites one that is left.
const UNVERIFIED: &str = "unverified.part";
const NONE_TAKEN: &str = "no backup was taken, and none was deleted";

#[derive(Clone)]
pub struct Folder {
    pub dir: PathBuf,
    /// At least one.
    pub keep: usize,
    /// Those that are no older than this are kept too.
    pub keep_for: Option<Duration>,
}

impl Folder {
    pub async fn take(&self, mut dial: DialArgs, out: &mut impl Write) -> Result<()> {
        let dir = self.dir.clone();
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&dir);
        let folder =
            made.and_then(|()| File::open(&dir)).with_context(|| format!("cannot use {}", dir.display()))?;
        folder.try_lock().with_context(|| format!("another backup is being taken into {}", dir.display()))?;

        let cluster = match dial.cluster {
            Some(cluster) => cluster,
            None => RollCall::of(&dial)
                .await?
                .pin(&mut dial, &Archive::open(&dir)?.clusters())
                .context(NONE_TAKEN)?,
        };
        let part = dir.join(UNVERIFIED);
        let store =
            Folder::fetch_from_any(dial, &part).await.inspect_err(|_| drop(fs::remove_file(&part)))?;
        let name = Name {
            at: SystemTime::now(),
            cluster,
            history: store.history_began(),
            revision: store.revision(),
        };
        let file = dir.join(name.to_string());
        fs::rename(part, &file)?;
        // The new name must survive a power loss before an old one goes.
        folder.sync_all()?;
        super::lookout::withdraw_note(&dir);
        writeln!(out, "Saved and verified {}: {}.", file.display(), crate::contents(&store))?;
        self.rotate(&file, name, &store, out)
    }

    /// A download that was cut off may have filled the disk. One that is under way is left alone.
    pub fn remove_leftover(&self) {
        if let Ok(folder) = File::open(&self.dir)
            && folder.try_lock().is_ok()
        {
            _ = fs::remove_file(self.dir.join(UNVERIFIED));
        }
    }

    async fn fetch_from_any(mut dial: DialArgs, part: &Path) -> Result<Store> {
        let mut failures = Vec::new();
        for url in std::mem::take(&mut dial.endpoints) {
            dial.endpoints = vec![url.clone()];
            let fetched = async {
                download(&dial, part).await?;
                let part = part.to_owned();
                anyhow::Ok(tokio::task::spawn_blocking(move || backup::load(&part)).await??)
            };
            match fetched.await {
                Ok(backup) => return Ok(backup.store),
                Err(error) => failures.push(format!("{url}: {}", error.root_cause())),
            }
        }
        Err(anyhow!("{NONE_TAKEN}\n{}", failures.join("\n")))
    }

    /// Only a backup of the same history makes an older one needless. Another cluster, or this one after a forced
    /// recovery, may be empty, and the backups that would go are then the very ones that are needed.
    fn rotate(&self, newest: &Path, now: Name, store: &Store, out: &mut impl Write) -> Result<()> {
        let archive = Archive::open(&self.dir)?;
        let (others, mut before_gaps) =
            (archive.backups.iter().filter(|it| it.path != newest), archive.backups_before_gaps());
        // These may have the only copy of writes that a blackout took.
        let is_in_a_gap = |name: Name| {
            // A change to a lease or a user takes no revision, so it may lie at the last one before a gap or a doubt.
            let next = Revision(name.revision.0.saturating_add(1));
            store.may_be_of_a_lost_write(name.revision) || store.may_be_of_a_lost_write(next)
        };
        before_gaps
            .extend(others.clone().filter(|it| it.name.is_some_and(is_in_a_gap)).map(|it| it.path.clone()));
        let mut others = Vec::from_iter(others.filter_map(|it| Some((it.name?, &it.path))));
        // By revision first, since a clock may be set back.
        others.sort_by_key(|(name, _)| (name.revision, name.at));
        if let Some((name, path)) = others.last() {
            ensure!(
                name.revision <= now.revision,
                "the cluster is at revision {}, but {} is of revision {}. Was the cluster emptied, or is it \
                 another one? No backup was deleted; if all is well, move away those with a higher revision",
                now.revision.0,
                path.display(),
                name.revision.0
            );
        }
        let (own, foreign): (Vec<_>, Vec<_>) = others.into_iter().partition(|(name, path)| {
            (name.cluster, name.history) == (now.cluster, now.history) && !before_gaps.contains(path)
        });
        if !foreign.is_empty() {
            let or_a_gap = if before_gaps.is_empty() { "" } else { " or a gap" };
            let words =
                format!("from another cluster, or from before a recover{or_a_gap}, until you delete them");
            writeln!(out, "Keeping the backups that are {words}: {} of them.", foreign.len())?;
        }
        let spare = own[..own.len().saturating_sub(self.keep - 1)].iter();
        for (_, path) in
            spare.filter(|(name, _)| self.keep_for.is_none() || name.at.elapsed().ok() > self.keep_for)
        {
            fs::remove_file(path).with_context(|| format!("cannot delete {}", path.display()))?;
            writeln!(out, "Deleted {}.", path.display())?;
        }
        Ok(())
    }
}

async fn download(dial: &DialArgs, part: &Path) -> Result<()> {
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
    let sender = header.map(|header| header.cluster_id);
    ensure!(sender == dial.cluster, "the backup that it sent is not of the cluster that is meant");
    Ok(())
}

async fn within_patience<T>(call: impl Future<Output = Result<T, tonic::Status>>) -> Result<T> {
    let answer =
        tokio::time::timeout(PATIENCE, call).await.map_err(|_| anyhow!("no answer within {PATIENCE:?}"))?;
    answer.map_err(|error| anyhow!("{}", error.message()))
}

/// L2403.
#[test]
fn a_backup_of_a_revision_that_a_blackout_took_is_kept() -> Result<()> {
    use caulk_node::kv::{Command, ExecContext, Op, Put, Resumed};
    let (dir, mut store) = (tempfile::tempdir()?, Store::default());
    let context = ExecContext { offset: 0, lease_clock: Default::default(), salt: 0 };
    let (kept, second, end) = (store.revision().0, 1 << 32, 1 << 33);
    store.leave_gap(Revision(second), context);
    let put = Command::Op(Op::Put(Put { key: "key".into(), ..Put::default() }));
    (0..4).for_each(|_| assert!(store.execute(&put, &[], context).is_ok()));
    // The last two of those are in doubt.
    store.resume(Resumed { term: 1, nonce: 1, kept_to: 0 }, 2, context);
    store.leave_gap(Revision(end), context);
    let name = |revision| Name {
        at: SystemTime::now(),
        cluster: 7,
        history: Revision(0),
        revision: Revision(revision),
    };
    let names = [kept - 1, kept, kept + 3, second + 1, second + 2, second + 3, end].map(name);
    let files = names.map(|name| dir.path().join(name.to_string()));
    files.iter().try_for_each(|file| fs::write(file, ""))?;
    let folder = Folder { dir: dir.path().into(), keep: 1, keep_for: None };
    folder.rotate(&files[6], names[6], &store, &mut Vec::new())?;
    assert_eq!(files.map(|file| file.exists()), [false, true, true, false, true, true, true]);
    Ok(())
}
