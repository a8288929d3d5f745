//! `caulk backup follow`: saves every change as it is committed, and a full backup now and then.
//!
//! It keeps nothing but its files. After any kind of stop, it goes on from the last page that can be read.

use super::folder::Folder;
use super::full::FullBackups;
use super::manner::Manner;
use super::source::{Fetched, Source};
use anyhow::{Context, Result, anyhow, ensure};
use caulk_node::{Redo, RedoPage, Version};
use caulk_server::archive::{Archive, Gap, Page, Place, Writer, leads_to};
use caulk_server::dial::DialArgs;
use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

/// So often it notes that nothing has changed.
const NOTE_EVERY: Duration = Duration::from_secs(4);
/// A start, and the search for a moment, each read one file.
const FILE_BYTES: u64 = 128 << 20;
const LOCK: &str = "follow.lock";

struct Follower {
    dir: PathBuf,
    manner: Manner,
    source: Source,
    full: FullBackups,
    /// The file that is being written, and where it ends.
    writer: Option<(Writer, Place)>,
    /// That file is to get no more.
    is_finished: bool,
    /// That of the last file, if it can be read.
    version: Option<Version>,
}

/// It returns only with an error.
pub async fn follow(folder: Folder, manner: Manner, dial: DialArgs) -> Result<()> {
    loop {
        follow_until_displaced(folder.clone(), manner.clone(), dial.clone()).await?;
        manner.complete_at.send_replace(None);
        let (label, dir) = (&manner.label, folder.dir.display());
        eprintln!(
            "{label}Warning: {dir} has been replaced, or a disk was mounted over it. Going on from what it has now."
        );
    }
}

async fn follow_until_displaced(folder: Folder, manner: Manner, dial: DialArgs) -> Result<()> {
    let dir = folder.dir.clone();
    let made = DirBuilder::new().recursive(true).mode(0o700).create(&dir);
    let lock = made.and_then(|()| File::create(dir.join(LOCK)));
    let lock = lock.with_context(|| format!("cannot use {}", dir.display()))?;
    lock.try_lock().with_context(|| format!("another `caulk backup follow` writes to {}", dir.display()))?;

    folder.remove_leftover();

    let source = Source::new(dial, Archive::open(&dir)?.clusters(), manner.label.clone())?;
    let mut follower = Follower {
        dir,
        manner: manner.clone(),
        source,
        full: FullBackups::new(folder, manner.clone()),
        writer: None,
        version: None,
        is_finished: false,
    };
    let (mut cluster, mut place) = follower.resume().await?;
    loop {
        let Fetched { cluster: theirs, page, asked_at } = follower.source.after(Some(place.entry)).await?;
        if !leads_to(&follower.dir.join(LOCK), &lock) {
            return Ok(());
        }
        match if theirs == cluster { page } else { Err(Gap::AnotherCluster) } {
            Ok(page) => {
                let pause = if page.more { Duration::ZERO } else { manner.ask_every };
                place = follower.save(cluster, place, page, asked_at)?;
                if follower.full.attend(&follower.source.dial).await? {
                    // Changes are deleted by whole files.
                    follower.is_finished = true;
                }
                manner.complete_at.send_replace(follower.full.has_one.then_some(place.complete_at));
                tokio::time::sleep(pause).await;
            }
            Err(gap) => (cluster, place) = follower.begin_run(Some(gap), Some(place)).await?,
        }
    }
}

impl Follower {
    async fn resume(&mut self) -> Result<(u64, Place)> {
        let (archive, label) = (Archive::open(&self.dir)?, &self.manner.label);
        archive
            .unreadable()
            .chain(&archive.check_end().err())
            .for_each(|error| eprintln!("{label}Warning: {error:#}"));
        match archive.last_file() {
            Ok(Some(file)) => {
                let (end, _) = file.end();
                self.version = file.version().ok();
                _ = writeln!(self.manner.out(), "{label}Going on from {end}.");
                Ok((file.head.cluster, end))
            }
            other => {
                self.begin_run(other.err(), archive.runs.last().map(|run| run.last_file().end().0)).await
            }
        }
    }

    async fn begin_run(&mut self, gap: Option<Gap>, before: Option<Place>) -> Result<(u64, Place)> {
        let Fetched { cluster, page, asked_at } = self.source.after(None).await?;
        let RedoPage { version, last: entry, revision, .. } = page.map_err(|gap| anyhow!(gap))?;
        let revision = revision.context("the cluster does not say its revision")?;
        let mut after = Place { entry, revision, complete_at: asked_at, read_at: SystemTime::now() };
        if let Some(before) = before {
            ensure!(
                before.revision <= revision,
                "the cluster is at revision {}, but {} has changes up to {before}. Was the cluster emptied, or is it \
                 another one? Nothing was deleted; if all is well, follow it into another folder",
                revision.0,
                self.dir.display()
            );
            if after.read_at < before.read_at {
                after = Place { entry, revision, ..before.set_back_to(after.read_at) };
            }
        }
        let label = &self.manner.label;
        match gap {
            Some(gap) => eprintln!(
                "{label}Warning: there is a gap before {after}, because {gap}. No moment in it can be restored."
            ),
            None => _ = writeln!(self.manner.out(), "{label}Following cluster {cluster:x} from {after}."),
        }
        self.begin_file(version, cluster, after, gap)?;
        self.full.look_again();
        Ok((cluster, after))
    }

    fn begin_file(&mut self, version: Version, cluster: u64, after: Place, gap: Option<Gap>) -> Result<()> {
        let own = self.writer.take().map(|(writer, _)| writer.number);
        self.writer = Some((Archive::open(&self.dir)?.begin_file(own, version, cluster, after, gap)?, after));
        (self.is_finished, self.version) = (false, Some(version));
        Ok(())
    }

    fn save(
        &mut self,
        cluster: u64,
        mut after: Place,
        page: RedoPage,
        asked_at: SystemTime,
    ) -> Result<Place> {
        let RedoPage { version, entries, last: entry, revision, more, stated } = page;
        // The cluster may have been finalized since these entries were written.
        let own = self.version.zip(stated).filter(|_| !entries.is_empty());
        let version = own.map_or(version, |(before, stated)| before.max(stated).min(version));
        let read_at = SystemTime::now();
        if read_at < after.read_at {
            after = after.set_back_to(read_at);
            self.begin_file(version, cluster, after, None)?;
        }
        // A time by the clock as it was says nothing now.
        let complete_at = Some(if more { after.complete_at } else { asked_at }).filter(|&it| it <= read_at);
        let complete_at = complete_at.unwrap_or(SystemTime::UNIX_EPOCH);
        let end = Place { entry, revision: revision.unwrap_or(after.revision), complete_at, read_at };
        if entries.iter().any(|(_, redo)| matches!(redo, Redo::Opening { leaps_in_doubt: 1.. })) {
            let label = &self.manner.label;
            eprintln!(
                "{label}Warning: the cluster may have lost writes in a blackout after {after}. It skips their revisions."
            );
        }
        let goes_on = self.writer.as_ref().is_some_and(|(writer, _)| {
            !self.is_finished
                && writer.version == version
                && writer.bytes < FILE_BYTES
                && writer.began.elapsed() < self.manner.finish_every
        });
        if !goes_on {
            // Exactly where the last one ends, which proves that nothing has been cut off that.
            let ends = self.writer.as_ref().map_or(after, |&(_, written)| written);
            self.begin_file(version, cluster, ends, None)?;
        }
        let (mut writer, mut written) = self.writer.take().expect("it has been begun");
        // A file must not end where the clock went back, or the next would say that it did so again.
        let is_noted = goes_on
            && written.set_back_from().is_none()
            && end.read_at.duration_since(written.read_at).is_ok_and(|age| age < NOTE_EVERY);
        if !entries.is_empty() || !is_noted {
            let cannot = || format!("cannot write to {}", self.dir.display());
            // The last moment before these changes is the one that somebody will ask for.
            if !entries.is_empty() && written != after {
                writer.append(&Page { entries: Vec::new(), end: after }).with_context(cannot)?;
            }
            writer.append(&Page { entries, end }).with_context(cannot)?;
            written = end;
        }
        self.writer = Some((writer, written));
        Ok(end)
    }
}
