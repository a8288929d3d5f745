//! One cluster's backups: taking one, verifying it, and only then deleting the oldest.

use crate::grpc::connect_for_bulk;
use crate::pin::RollCall;
use anyhow::{Context, Result, anyhow, ensure};
use caulk_node::kv::{Revision, Store};
use caulk_server::archive::Archive;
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
            None => RollCall::of(&dial).await?.pin(&mut dial, self.cluster()?).context(NONE_TAKEN)?,
        };
        let part = dir.join(UNVERIFIED);
        let store =
            Folder::fetch_from_any(dial, &part).await.inspect_err(|_| drop(fs::remove_file(&part)))?;
        let history = format!("c{cluster:x}-h{}", store.history_began().0);
        let file = dir.join(name(SystemTime::now(), &history, store.revision()));
        fs::rename(part, &file)?;
        // The new name must survive a power loss before an old one goes.
        folder.sync_all()?;
        writeln!(out, "Saved and verified {}: {}.", file.display(), crate::contents(&store))?;
        self.rotate(&file, &history, store.revision(), out)
    }

    /// The one whose changes it has last, or else the only one that it has backups of.
    pub fn cluster(&self) -> Result<Option<u64>> {
        let followed = Archive::open(&self.dir)?.runs.last().map(|run| run.last_file().head.cluster);
        let of = |path: &Path| {
            u64::from_str_radix(parse_name(path)?.0.strip_prefix('c')?.split_once('-')?.0, 16).ok()
        };
        let all = Vec::from_iter(fs::read_dir(&self.dir)?.flatten().filter_map(|entry| of(&entry.path())));
        Ok(followed.or(all.first().copied().filter(|first| all.iter().all(|it| it == first))))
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
    fn rotate(&self, newest: &Path, history: &str, current: Revision, out: &mut impl Write) -> Result<()> {
        let (mut others, before_gaps) = (Vec::new(), Archive::open(&self.dir)?.backups_before_gaps());
        for entry in fs::read_dir(&self.dir)? {
            let path = entry?.path();
            if let Some((theirs, revision)) = parse_name(&path).filter(|_| path != newest) {
                others.push((revision, path.clone(), theirs == history && !before_gaps.contains(&path)));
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
            let or_a_gap = if before_gaps.is_empty() { "" } else { " or a gap" };
            let words =
                format!("from another cluster, or from before a recover{or_a_gap}, until you delete them");
            writeln!(out, "Keeping the backups that are {words}: {} of them.", foreign.len())?;
        }
        let age = |path: &Path| taken_at(path)?.elapsed().ok();
        let spare = own[..own.len().saturating_sub(self.keep - 1)].iter().map(|(_, path, _)| path);
        for path in spare.filter(|path| self.keep_for.is_none() || age(path) > self.keep_for) {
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

fn taken_at(path: &Path) -> Option<SystemTime> {
    let stamp = parse_name(path).and(path.file_name())?.to_str()?.strip_prefix("backup-")?;
    let [year, month, day_and_hour, minute, second] =
        [0..4, 4..6, 6..11, 11..13, 13..16].map(|part| stamp.get(part));
    humantime::parse_rfc3339(&format!("{}-{}-{}:{}:{}", year?, month?, day_and_hour?, minute?, second?)).ok()
}

/// When the newest backup in `dir` was taken. One from the future is by a wrong clock, and must not put off the next.
pub fn newest(dir: &Path) -> Option<SystemTime> {
    let times = fs::read_dir(dir).ok()?.flatten().filter_map(|entry| taken_at(&entry.path()));
    times.filter(|&time| time <= SystemTime::now()).max()
}

#[test]
fn a_name_gives_back_its_time() {
    let at = SystemTime::UNIX_EPOCH + Duration::from_secs(1_800_012_345);
    assert_eq!(taken_at(Path::new(&name(at, "c1-h0", Revision(7)))), Some(at));
}
