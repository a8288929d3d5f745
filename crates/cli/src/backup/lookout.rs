//! Notices when damage to a folder has left its newest state out of reach, which only a new full backup mends.
//!
//! It then leaves a note that names the newest backup. From then on that one does not count: the next is due at once, and the
//! metrics say that there is none.

use anyhow::{Context, Result, anyhow};
use caulk_server::archive::{Archive, Name};
use std::collections::BTreeMap;
use std::fs;
use std::io::{Write, stderr};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

const NOTE: &str = "backup.wanted";
const PAUSE: Duration = Duration::from_secs(10);
/// Changes that have grown are read again at about this rate,
const REREAD_BYTES_A_SECOND: u64 = 256 << 10;
/// and at the latest after this.
const LONGEST_UNREAD: Duration = Duration::from_secs(600);
/// An inspection reads a whole backup.
static TURNS: Semaphore = Semaphore::const_new(2);

/// The length of each backup and file of changes, and when it was written.
type Listing = BTreeMap<PathBuf, (u64, Option<SystemTime>)>;

/// When the newest backup in `dir` was taken, unless another is wanted in its place.
pub fn newest(dir: &Path) -> Option<SystemTime> {
    let name = newest_name(dir)?;
    fs::read_to_string(dir.join(NOTE)).ok().is_none_or(|noted| noted != name.to_string()).then_some(name.at)
}

/// One from the future is by a wrong clock, and must not put off the next.
fn newest_name(dir: &Path) -> Option<Name> {
    let names = fs::read_dir(dir).ok()?.flatten().filter_map(|entry| Name::of(&entry.path()));
    names.filter(|name| name.at <= SystemTime::now()).max_by_key(|name| (name.at, name.revision))
}

/// A new backup is there.
pub fn withdraw_note(dir: &Path) {
    _ = fs::remove_file(dir.join(NOTE));
}

/// Inspects `dir` now, and whenever a file has done anything but grow. Growth would hide damage, so what has grown is
/// read again. It never returns.
pub async fn watch(dir: PathBuf, label: String) {
    let (mut before, mut last_read) = (None::<Listing>, None::<(Listing, Instant)>);
    loop {
        let listed = dir.clone();
        let now = spawn_blocking(move || list(&listed)).await.unwrap_or_default();
        let is_harmed =
            |(path, was): (&PathBuf, &(u64, _))| now.get(path).is_none_or(|is| is != was && is.0 <= was.0);
        if before.as_ref().is_none_or(|before| before.iter().any(is_harmed)) {
            inspect(&dir, &label).await;
        }
        let (read, read_at) = last_read.get_or_insert_with(|| (now.clone(), Instant::now()));
        let has_grown = |&(path, is): &(&PathBuf, &_)| Name::of(path).is_none() && read.get(path) != Some(is);
        let (grown, lengths): (Vec<_>, Vec<_>) =
            now.iter().filter(has_grown).map(|(path, is)| (path.clone(), is.0)).unzip();
        let time = Duration::from_secs(lengths.iter().sum::<u64>() / REREAD_BYTES_A_SECOND);
        if !grown.is_empty() && read_at.elapsed() >= time.min(LONGEST_UNREAD) {
            last_read = Some((now.clone(), Instant::now()));
            reread(&dir, &label, grown).await;
        }
        before = Some(now);
        tokio::time::sleep(PAUSE).await;
    }
}

fn list(dir: &Path) -> Listing {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let saved = paths.filter(|path| path.extension().is_some_and(|it| it == "caulk" || it == "log"));
    saved.filter_map(|path| path.metadata().ok().map(|it| (path, (it.len(), it.modified().ok())))).collect()
}

/// Reads the newest backup, and the changes since.
pub async fn inspect(dir: &Path, label: &str) {
    let check = |archive: &Archive, name: &str| {
        let newest = archive.backups.iter().find(|it| it.path.ends_with(name));
        newest.map_or(Ok(()), |it| it.check()).and_then(|()| archive.check_way_on())
    };
    note_failure(dir, label, check).await;
}

/// Reads these files of changes, which have lately been written.
pub async fn reread(dir: &Path, label: &str, grown: Vec<PathBuf>) {
    let check = move |archive: &Archive, _: &str| {
        // Whatever is appended to a damaged file is lost too.
        let last = archive.last_file().map_err(|gap| anyhow!(gap))?;
        last.filter(|it| grown.contains(&it.path)).map_or(Ok(()), |it| it.end().1)?;
        let files = archive.runs.iter().flat_map(|run| &run.files);
        let whole = files.filter(|it| grown.contains(&it.path) && it.end().1.is_ok());
        if whole.count() < grown.len() { archive.check_way_on() } else { Ok(()) }
    };
    note_failure(dir, label, check).await;
}

/// `check` gets the name of the newest backup.
async fn note_failure(
    dir: &Path,
    label: &str,
    check: impl FnOnce(&Archive, &str) -> Result<()> + Send + 'static,
) {
    let (_turn, dir) = (TURNS.acquire().await, dir.to_owned());
    let inspection = move || {
        let Some(name) = newest_name(&dir).map(|name| name.to_string()) else { return Ok(()) };
        let Err(damage) = check(&Archive::open(&dir)?, &name) else { return Ok(()) };
        let noted = fs::write(dir.join(NOTE), name);
        noted.with_context(|| format!("{damage:#}, and {} cannot be written", dir.join(NOTE).display()))?;
        Err(damage.context("a new full backup is needed"))
    };
    if let Ok(Err(error)) = spawn_blocking(inspection).await {
        _ = writeln!(stderr(), "{label}Warning: {error:#}");
    }
}
