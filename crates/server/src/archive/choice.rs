//! Which of the states in a folder is the newest, and whether it may be taken for that. Every restore asks here.
//!
//! A folder may have files of several clusters, and a copy those of several folders. So neither a name nor a number says what is
//! later. Within a cluster the revision does. Between two clusters, one must have taken the other's place, or else a person decides.

use super::moment::Way;
use super::{Archive, FullBackup, Gap, Place, Run};
use anyhow::{Context, Result, ensure};
use caulk_node::kv::Revision;
use std::time::{Duration, SystemTime};

/// A backup's name has whole seconds.
const ROUNDING: Duration = Duration::from_secs(1);

impl Archive {
    /// It is refused if anything in the folder, or missing from it, may be later.
    pub(super) fn latest(&self) -> Result<Way<'_>> {
        self.check_end()?;
        let cluster = self.runs.last().map(|run| run.cluster);
        let (own, others): (Vec<_>, Vec<_>) = self.ends().partition(|(run, ..)| Some(run.cluster) == cluster);
        let furthest = own.into_iter().max_by_key(|&(run, _, end)| {
            // Indexes are used again after such a gap, in that run and all later ones.
            let cuts = self.runs.iter().filter(|it| it.gap == Some(Gap::Contradicted) && it.id <= run.id);
            let history = cuts.map(|it| it.id).max();
            (end.revision, history, end.entry.index, end.read_at)
        });
        let way = self.newest_of(furthest, &Vec::from_iter(&self.backups))?;
        for (run, _, end) in others {
            ensure!(
                Some(end.read_at) <= way.saved_at(),
                "it has changes of cluster {:x}, but those of cluster {:x} are later, and go up to {end}. Give a revision",
                cluster.unwrap_or_default(),
                run.cluster
            );
        }
        Ok(way)
    }

    /// Oldest first.
    pub(super) fn backups_before(&self, time: SystemTime) -> Vec<&FullBackup> {
        self.backups.iter().filter(|it| it.name.is_some_and(|name| name.at + ROUNDING <= time)).collect()
    }

    /// The last full backup before `time`, if no changes were being saved from then until that time.
    pub(super) fn last_backup_before(&self, time: SystemTime) -> Result<Option<Way<'_>>> {
        let backups = self.backups_before(time);
        let Some(last) = backups.last() else { return Ok(None) };
        let is_apart = |&(run, _, end): &(&Run, usize, Place)| {
            time < run.files[0].head.after.read_at
                || end.order() <= last.order() && last.name.is_some_and(|it| end.read_at < it.at + ROUNDING)
        };
        let has_lost_none = || {
            self.holes.is_empty()
                && self.check_end().is_ok()
                && self.saved.values().all(|saved| self.check_beginning(saved).is_ok())
        };
        (self.ends().all(|it| is_apart(&it)) && has_lost_none())
            .then(|| self.newest_of(None, &backups))
            .transpose()
    }

    /// Where each stretch of changes ends.
    fn ends(&self) -> impl Iterator<Item = (&Run, usize, Place)> {
        self.files()
            .filter(|&(run, at)| run.breaks_off_at(at))
            .map(|(run, at)| (run, at, run.files[at].end().0))
    }

    /// When its first state was saved, and its last.
    pub fn period(&self) -> Option<(SystemTime, SystemTime)> {
        let changes = self.runs.iter().map(|run| run.files[0].head.after).chain(self.ends().map(|it| it.2));
        let names = self.backups.iter().filter_map(|it| Some(it.name?.at));
        let times = Vec::from_iter(changes.map(|place| place.read_at).chain(names));
        Some((*times.iter().min()?, *times.iter().max()?))
    }

    /// The end of these `changes`, or one of the `backups`, which are oldest first.
    fn newest_of<'a>(
        &'a self,
        changes: Option<(&'a Run, usize, Place)>,
        backups: &[&'a FullBackup],
    ) -> Result<Way<'a>> {
        let (cluster, way) = match changes {
            Some((run, at, end)) => {
                let is_after_end = |it: &&&FullBackup| {
                    (it.cluster == Some(run.cluster) && it.stamp.is_some() && it.order() > end.order())
                        && it.check().is_ok()
                };
                let later = backups.iter().rfind(is_after_end);
                (run.cluster, later.map_or(Way::Changes(run, at, end), |it| Way::Backup(it)))
            }
            None => {
                let last = backups.last().context("it has no backups")?;
                last.check().context("the backup that seems to be the latest is of no use")?;
                let unknown =
                    || format!("{} does not say which cluster it is of; name that file", last.path.display());
                (last.cluster.with_context(unknown)?, Way::Backup(last))
            }
        };
        let (order, time) = (way.order(), way.saved_at());
        for other in backups {
            let (path, saved_at) = (other.path.display(), other.name.map(|name| name.at));
            if let Some(theirs) = other.cluster.filter(|&it| it != cluster) {
                ensure!(
                    other.taken_at() < time,
                    "its newest state seems to be of cluster {cluster:x}, but {path} is later, and of cluster {theirs:x}. Give \
                     a revision, or name that file"
                );
                ensure!(
                    self.has_superseded(cluster, other),
                    "its newest state is of cluster {cluster:x}, which did not begin as a restore of the earlier cluster \
                     {theirs:x}, and so may lack all that {path} has. Name that file, or give a revision or a time. If the \
                     earlier cluster is no longer wanted, move its backups away"
                );
                continue;
            }
            // Leases and users change without a new revision.
            let is_recent = saved_at.is_none_or(|at| Some(at + ROUNDING) > time);
            let may_be_later = other.revision.is_none()
                || other.revision > order.0
                || other.revision == order.0 && is_recent;
            if may_be_later && changes.is_none_or(|(run, ..)| run.files_joining(other).next().is_none()) {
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
        let first = heads.chain(pruned).min_by_key(Place::order);
        let own = || self.backups.iter().filter(|it| it.cluster == Some(cluster));
        let began = own().filter_map(|it| Some(it.name?.history)).min().or(first.map(|it| it.revision));
        let since = first.map(|it| it.read_at).or_else(|| own().filter_map(FullBackup::taken_at).min());
        let has_strayed = since.is_some_and(|since| other.taken_at() >= Some(since))
            && !other.cluster.is_some_and(|it| self.is_of(it));
        has_strayed || other.revision <= began.max(Some(Revision(1)))
    }

    /// A backup of any other cluster has strayed here.
    pub(super) fn is_of(&self, cluster: u64) -> bool {
        self.clusters() == [cluster]
            || self.runs.iter().any(|run| run.cluster == cluster)
            || self.saved.values().any(|it| it.cluster == cluster)
    }

    /// Whether it has anything of this cluster.
    pub fn mentions(&self, cluster: u64) -> bool {
        self.is_of(cluster) || self.backups.iter().any(|it| it.cluster == Some(cluster))
    }
}
