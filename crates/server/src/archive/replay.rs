//! Makes the store of a moment from a full backup and the changes since.

use super::file::Reader;
use super::moment::Way;
use super::{Archive, ChangesFile, FullBackup, Moment, Place, Run};
use crate::backup::Stamp;
use anyhow::{Context, Result, anyhow, bail, ensure};
use caulk_node::kv::{Revision, Store};
use caulk_node::{Receipt, Version};
use std::collections::BTreeSet;
use std::time::SystemTime;

const NO_CHANGES: &str = "it has no changes from `caulk backup follow`; name one backup's file";
const NO_BASE: &str =
    "it has no full backup from before that moment, or changes since are damaged or missing";

/// Whether a full backup may stand for more than its own revision where no changes show that nothing came after it.
#[derive(Clone, Copy, PartialEq)]
enum Backups {
    Suffice,
    MustBeNamed,
}

impl Archive {
    /// If the newest backup that could be used is damaged, an older one is. The version is the one that the cluster was at.
    pub fn state_at(&self, moment: Moment) -> Result<(Store, Stamp, Version)> {
        self.state(moment, Backups::MustBeNamed)
    }

    /// As [`Archive::state_at`], for one who cannot name a file. Where that would only point to a full backup, this takes it.
    pub fn state_up_to(&self, moment: Moment) -> Result<(Store, Stamp, Version)> {
        self.state(moment, Backups::Suffice)
    }

    fn state(&self, moment: Moment, backups: Backups) -> Result<(Store, Stamp, Version)> {
        let state = match moment {
            Moment::Latest => self.latest().and_then(|way| match way {
                Way::Backup(it) if self.runs.is_empty() && backups == Backups::MustBeNamed => {
                    bail!("{NO_CHANGES}. The newest is {}", it.path.display())
                }
                way => self.take(way),
            }),
            Moment::Revision(revision) => self.state_at_revision(revision, backups),
            Moment::Time(time) => self.state_at_time(time, backups),
        };
        state.map_err(|error| {
            let holes = String::from_iter(self.unreadable().map(|error| format!("\n{error:#}")));
            anyhow!(
                "{error:#}{holes}\n`caulk backup list` shows the revisions and times that can be restored"
            )
        })
    }

    fn state_at_revision(&self, revision: Revision, backups: Backups) -> Result<(Store, Stamp, Version)> {
        // Only changes tell which cluster a folder is meant for.
        let takes_any = backups == Backups::Suffice && !self.was_followed();
        let is_it = |it: &&FullBackup| {
            it.revision == Some(revision) && it.cluster.is_some_and(|it| takes_any || self.is_of(it))
        };
        let mut ways = Moment::Revision(revision).find(self);
        ways.extend(self.backups.iter().filter(is_it).map(|backup| Ok(Way::Backup(backup))));
        let clusters = BTreeSet::from_iter(ways.iter().flatten().filter_map(Way::cluster));
        ensure!(
            clusters.len() < 2,
            "each of the clusters {clusters:x?} had that revision. Give a time, or name a backup's file"
        );
        ways.sort_by_key(|way| std::cmp::Reverse(way.as_ref().ok().map(Way::order)));
        self.first_of(ways)
    }

    fn state_at_time(&self, time: SystemTime, backups: Backups) -> Result<(Store, Stamp, Version)> {
        let ways = Moment::Time(time).find(self);
        let revisions =
            BTreeSet::from_iter(ways.iter().flatten().filter_map(|way| way.order().0).map(|it| it.0));
        ensure!(
            revisions.len() < 2,
            "it shows that time at each of the revisions {:?}, since the clock of `caulk backup follow` was set back, or two \
             of those ran. Give one of the revisions",
            Vec::from_iter(revisions)
        );
        let is_in_doubt = revisions.is_empty();
        if is_in_doubt
            && backups == Backups::Suffice
            && let Some(way) = self.last_backup_before(time)?
        {
            return self.take(way);
        }
        self.first_of(ways).map_err(|error| match self.backups_before(time).last().filter(|_| is_in_doubt) {
            Some(last) => {
                anyhow!("{error:#}\nThe last full backup before that time is {}", last.path.display())
            }
            None if self.was_followed() => error,
            None => anyhow!("it has no backup from before that moment"),
        })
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
            let chain =
                Vec::from_iter(run.chain_to(last).take_while(|&at| at >= first).map(|at| &run.files[at]));
            let (mut store, stamp, version) = base.load()?;
            replay(chain.into_iter().rev(), &mut store, stamp.entry, place.entry)?;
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
        run.chain_to(last).flat_map(move |at| {
            let earlier = self.backups.iter().rev().filter(move |it| it.order().1 <= Some(place.entry.index));
            earlier.filter(move |it| run.files[at].joins(it).is_some()).map(move |it| (at, it))
        })
    }

    /// Fails if `--at latest` would, but loads nothing.
    pub fn check_latest(&self) -> Result<()> {
        ensure!(self.was_followed(), NO_CHANGES);
        match self.latest()? {
            Way::Backup(_) => Ok(()),
            Way::Changes(run, last, _) => self.check_base(run, last),
        }
    }

    /// Fails unless whole changes lead from a whole backup to the end of the file `last`.
    pub(super) fn check_base(&self, run: &Run, last: usize) -> Result<()> {
        let bases = self.bases(run, last, run.files[last].end().0);
        first_success(bases.map(|(_, base)| base.check()), NO_BASE)
    }

    /// The same, unless a whole backup is further still.
    pub(super) fn check_way_to(&self, run: &Run, last: usize) -> Result<()> {
        let end = run.files[last].end().0;
        let is_further = |it: &FullBackup| it.cluster == Some(run.cluster) && it.order() >= end.order();
        if self.backups.iter().rev().any(|it| is_further(it) && it.check().is_ok()) {
            return Ok(());
        }
        self.check_base(run, last).with_context(|| format!("{end} cannot be restored"))
    }

    /// Fails if only a new full backup would make the changes from now on restorable.
    pub fn check_way_on(&self) -> Result<()> {
        self.runs.last().map_or(Ok(()), |run| self.check_way_to(run, run.files.len() - 1))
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

fn replay<'a>(
    files: impl Iterator<Item = &'a ChangesFile>,
    store: &mut Store,
    mut reached: Receipt,
    target: Receipt,
) -> Result<()> {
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
