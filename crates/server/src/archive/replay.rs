//! Makes the store of a moment from a full backup and the changes since.

use super::{Archive, FullBackup, Moment, Run};
use crate::backup::{self, Stamp};
use anyhow::{Context, Result, anyhow, bail, ensure};
use caulk_node::kv::{Revision, Store};
use caulk_node::{Index, Receipt};

impl Archive {
    /// If the newest backup that could be used is damaged, an older one is.
    pub fn state_at(&self, moment: Moment) -> Result<(Store, Stamp)> {
        self.replay_to(moment).map_err(|error| {
            let unreadable = String::from_iter(self.unreadable.iter().map(|error| format!("\n{error:#}")));
            anyhow!("{error:#}{unreadable}\n`caulk backup list` shows what can be restored")
        })
    }

    fn stamped_backups(&self) -> impl Iterator<Item = FullBackup> {
        let lone = self.lone_backups.iter().filter_map(|path| {
            let (revision, stamp) = backup::peek(path).ok()??;
            Some(FullBackup { path: path.clone(), revision, stamp })
        });
        lone.chain(self.runs.iter().flat_map(|run| run.backups.clone()))
    }

    fn replay_to(&self, moment: Moment) -> Result<(Store, Stamp)> {
        let found = moment.find(self);
        let is_it = |backup: &FullBackup| match (moment, &found) {
            (Moment::Latest, Ok((_, end))) => backup.order() > (end.revision, end.entry.index),
            (Moment::Revision(revision), Err(_)) => backup.revision == revision,
            _ => false,
        };
        // One that was taken while nobody followed the cluster is a moment by itself.
        if let Some(alone) = self.stamped_backups().filter(is_it).max_by_key(FullBackup::order) {
            let backup = backup::load(&alone.path).with_context(|| super::cannot_read(&alone.path))?;
            return Ok((backup.store, alone.stamp));
        }
        let (run, place) = found?;
        let mut first_failure = None;
        for base in run.backups.iter().rev().filter(|base| base.stamp.entry.index <= place.entry.index) {
            match backup::load(&base.path).with_context(|| super::cannot_read(&base.path)) {
                Ok(backup::Backup { mut store, .. }) => {
                    run.replay(base, &mut store, place.entry)?;
                    ensure!(store.revision() == place.revision, "its changes do not lead to their revision");
                    return Ok((
                        store,
                        Stamp { entry: place.entry, at: place.complete_at, ..base.stamp.clone() },
                    ));
                }
                Err(error) => _ = first_failure.get_or_insert(error),
            }
        }
        Err(first_failure.unwrap_or_else(|| anyhow!("it has no full backup from before that moment")))
    }
}

impl FullBackup {
    fn order(&self) -> (Revision, Index) {
        (self.revision, self.stamp.entry.index)
    }
}

impl Run {
    fn replay(&self, base: &FullBackup, store: &mut Store, target: Receipt) -> Result<()> {
        let mut reached = base.stamp.entry;
        for file in &self.files[self.file_of(base)..] {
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

    /// Reads all its changes.
    pub fn verify(&self) -> Result<()> {
        for pair in self.files.windows(2) {
            let (end, read) = pair[0].end();
            if end.entry != pair[1].head.after.entry {
                read?;
                bail!("{} is cut short after {end}", pair[0].path.display());
            }
        }
        self.last_file().end().1
    }
}
