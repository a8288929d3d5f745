//! Makes the store of a moment from a full backup and the changes since.

use super::file::Reader;
use super::moment::Way;
use super::{Archive, ChangesFile, FullBackup, Moment, Place, Run};
use crate::backup::Stamp;
use anyhow::{Context, Result, anyhow, bail, ensure};
use caulk_node::kv::{Revision, Store};
use caulk_node::{Receipt, Version};
use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

const NO_CHANGES: &str = "it has no changes from `caulk backup follow`; name one backup's file";
const NO_BASE: &str =
    "it has no full backup from before that moment, or changes since are damaged or missing";

impl Archive {
    /// If the newest backup that could be used is damaged, an older one is. The version is the one that the cluster was at.
    pub fn state_at(&self, moment: Moment) -> Result<(Store, Stamp, Version)> {
        let state = match moment {
            Moment::Latest => self.latest().and_then(|way| self.take(way)),
            Moment::Revision(revision) => self.state_at_revision(revision),
            Moment::Time(time) => self.state_at_time(time),
        };
        state.map_err(|error| {
            let holes = String::from_iter(self.holes.values().map(|error| format!("\n{error:#}")));
            anyhow!(
                "{error:#}{holes}\n`caulk backup list` shows the revisions and times that can be restored"
            )
        })
    }

    /// As [`Archive::state_at`]. But where no changes were ever saved, it takes the last full backup up to that moment.
    pub fn state_up_to(&self, moment: Moment) -> Result<(Store, Stamp, Version)> {
        if self.last_number > 0 || self.extent.is_some() || matches!(moment, Moment::Revision(_)) {
            return self.state_at(moment);
        }
        let is_in_time = |it: &&FullBackup| match moment {
            // Its name has whole seconds.
            Moment::Time(time) => it.name.is_some_and(|name| name.at + Duration::from_secs(1) <= time),
            _ => true,
        };
        let candidates = Vec::from_iter(self.backups.iter().filter(is_in_time));
        let last = candidates.last().context("it has no backup from before that moment")?;
        let saved_at = |it: &FullBackup| it.name.map(|name| name.at);
        ensure!(
            candidates.iter().all(|it| it.cluster == last.cluster || saved_at(it) < saved_at(last)),
            "it has backups of several clusters, and the last to be saved has not the highest revision. Give a revision"
        );
        last.load()
    }

    /// It is refused if anything in the folder, or missing from it, may be later.
    pub(super) fn latest(&self) -> Result<Way<'_>> {
        self.check_end()?;
        let run = self.runs.last().context(NO_CHANGES)?;
        let end = run.last_file().end().0;
        let is_own = |it: &FullBackup| it.cluster == Some(run.cluster);
        let is_after_end = |it: &&FullBackup| is_own(it) && it.order() > end.order() && it.check().is_ok();
        let (way, order, time) = match self.backups.iter().rfind(is_after_end) {
            Some(it @ FullBackup { stamp: Some(stamp), .. }) => {
                (Way::Backup(it), it.order(), it.name.map_or(stamp.at, |name| name.at))
            }
            _ => (Way::Changes(run, run.files.len() - 1, end), end.order(), end.complete_at),
        };
        for other in &self.backups {
            let (path, saved_at) = (other.path.display(), other.name.map(|name| name.at));
            if let Some(cluster) = other.cluster.filter(|_| !is_own(other)) {
                // Revisions of two clusters say nothing about which is later, unless one has followed the other.
                let is_former = self.is_of(cluster) && other.revision <= order.0;
                ensure!(
                    is_former || saved_at.max(other.stamp.as_ref().map(|stamp| stamp.at)) < Some(time),
                    "its changes are of cluster {:x}, but {path} is later, and of cluster {cluster:x}. Give a revision \
                     for the one, or name that file for the other",
                    run.cluster
                );
                ensure!(
                    self.has_superseded(run.cluster, other),
                    "its changes are of cluster {:x}, which did not begin as a restore of the earlier cluster {cluster:x}, and \
                     so may lack all that {path} has. Name that file, or give a revision or a time. If the earlier cluster \
                     is no longer wanted, move its backups away",
                    run.cluster
                );
                continue;
            }
            // Leases and users change without a new revision.
            let is_recent = saved_at.is_none_or(|at| at + Duration::from_secs(1) > time);
            let may_be_later = other.revision.is_none()
                || other.revision > order.0
                || other.revision == order.0 && is_recent;
            if may_be_later && run.files_joining(other).next().is_none() {
                other.check().context("a backup that may be the latest is of no use")?;
                ensure!(
                    other.revision <= order.0,
                    "{path} may be the latest, but has no stamp; name that file"
                );
            }
        }
        Ok(way)
    }

    /// Whether an earlier backup of another cluster may be passed over. A restore begins above every revision of the cluster
    /// that it replaces. One that was founded empty does not, however far it has come since.
    fn has_superseded(&self, cluster: u64, other: &FullBackup) -> bool {
        let heads = self.runs.iter().filter(|run| run.cluster == cluster).map(|run| run.files[0].head.after);
        let pruned = self.saved.values().filter(|it| it.cluster == cluster).map(|it| it.from);
        let Some(first) = heads.chain(pruned).min_by_key(Place::order) else { return false };
        let names = self.backups.iter().filter_map(|it| it.name).filter(|name| name.cluster == cluster);
        let began = names.map(|name| name.history).min().unwrap_or(first.revision);
        let taken_at = other.name.map(|name| name.at).max(other.stamp.as_ref().map(|stamp| stamp.at));
        let has_strayed = taken_at >= Some(first.read_at) && !other.cluster.is_some_and(|it| self.is_of(it));
        has_strayed || other.revision <= Some(began.max(Revision(1)))
    }

    /// A backup of any other cluster has strayed here.
    pub(super) fn is_of(&self, cluster: u64) -> bool {
        self.clusters() == [cluster]
            || self.runs.iter().any(|run| run.cluster == cluster)
            || self.saved.values().any(|it| it.cluster == cluster)
    }

    fn state_at_revision(&self, revision: Revision) -> Result<(Store, Stamp, Version)> {
        let is_it =
            |it: &&FullBackup| it.revision == Some(revision) && it.cluster.is_some_and(|it| self.is_of(it));
        let mut ways = Moment::Revision(revision).find(self);
        ways.extend(self.backups.iter().filter(is_it).map(|backup| Ok(Way::Backup(backup))));
        ways.sort_by_key(|way| std::cmp::Reverse(way.as_ref().ok().map(Way::order)));
        self.first_of(ways)
    }

    fn state_at_time(&self, time: SystemTime) -> Result<(Store, Stamp, Version)> {
        let ways = Moment::Time(time).find(self);
        let revisions =
            BTreeSet::from_iter(ways.iter().flatten().filter_map(|way| way.order().0).map(|it| it.0));
        ensure!(
            revisions.len() < 2,
            "the clock of `caulk backup follow` was set back, and showed that time at each of the revisions {:?}. \
             Give one of those",
            Vec::from_iter(revisions)
        );
        self.first_of(ways)
    }

    fn first_of(&self, ways: Vec<Result<Way>>) -> Result<(Store, Stamp, Version)> {
        let none = if self.runs.is_empty() { NO_CHANGES } else { "its changes begin later" };
        first_success(ways.into_iter().map(|way| self.take(way?)), none)
    }

    fn take(&self, way: Way) -> Result<(Store, Stamp, Version)> {
        let (run, last, place) = match way {
            Way::Backup(backup) => return backup.load(),
            Way::Changes(run, last, place) => (run, last, place),
        };
        let from = |(first, base): (usize, &FullBackup)| {
            let (mut store, stamp, version) = base.load()?;
            replay(&run.files[first..=last], &mut store, stamp.entry, place.entry)?;
            ensure!(store.revision() == place.revision, "its changes do not lead to their revision");
            Ok((
                store,
                Stamp { entry: place.entry, at: place.complete_at, ..stamp },
                version.max(Reader::open(&run.files[last].path)?.2.version),
            ))
        };
        first_success(self.bases(run, last, place).map(from), NO_BASE)
    }

    /// The backups from which whole changes lead to `place` in the file `last`, newest first. Each has the file that it joins.
    fn bases<'a>(
        &'a self,
        run: &'a Run,
        last: usize,
        place: Place,
    ) -> impl Iterator<Item = (usize, &'a FullBackup)> {
        let files = (0..=last).rev().take_while(move |&at| at == last || run.goes_on_from(at));
        files.flat_map(move |at| {
            let earlier = self.backups.iter().rev().filter(move |it| it.order().1 <= Some(place.entry.index));
            earlier.filter(move |it| run.files[at].joins(it).is_some()).map(move |it| (at, it))
        })
    }

    /// Fails if `--at latest` would, but loads nothing.
    pub fn check_latest(&self) -> Result<()> {
        match self.latest()? {
            Way::Backup(_) => Ok(()),
            Way::Changes(run, last, place) => {
                first_success(self.bases(run, last, place).map(|(_, base)| base.check()), NO_BASE)
            }
        }
    }
}

/// Or else the first failure.
fn first_success<T>(attempts: impl Iterator<Item = Result<T>>, none: &'static str) -> Result<T> {
    let mut first_failure = None;
    for attempt in attempts {
        match attempt {
            Ok(success) => return Ok(success),
            Err(error) => _ = first_failure.get_or_insert(error),
        }
    }
    Err(first_failure.unwrap_or_else(|| anyhow!(none)))
}

fn replay(files: &[ChangesFile], store: &mut Store, mut reached: Receipt, target: Receipt) -> Result<()> {
    for file in files {
        let (mut pages, mut before) = (file.pages()?, file.head.after.entry);
        while reached != target {
            // A writer that lost power leaves a damaged end. The next file then goes on from before that.
            let Some(Ok(page)) = pages.next() else { break };
            for (entry, redo) in page.entries {
                if std::mem::replace(&mut before, entry) == reached && reached != target {
                    redo.apply(store).with_context(|| super::cannot_read(&file.path))?;
                    reached = entry;
                }
            }
        }
        if reached == target {
            return Ok(());
        }
    }
    bail!("the changes after revision {} are damaged or missing", store.revision().0)
}
