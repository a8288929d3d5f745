//! The newest commit that a keeper has heard of, which shows a loss even if every voter's disk has dropped it.
//!
//! It is saved far more often than the state. So it has a file of its own, or one power loss could tear both copies of the state.

use super::{KeeperStore, read_envelope};
use crate::envelope::{self, Purpose};
use crate::failure::{Failure, sync_file, sync_names};
use crate::keeper_names::Name;
use crate::{ClusterId, Disk};
use caulk_consensus::{EntryId, KeeperState, LeaderId};

impl KeeperStore {
    /// No promise rests on this, so a disk that has no room for it goes without.
    pub fn save_commit(&mut self, state: &KeeperState) -> Result<(), Failure> {
        self.forgetting_on_failure(|store| match store.write_commit(state) {
            Err(failure) if failure.is_disk_full() => Ok(()),
            result => result,
        })
    }

    fn write_commit(&mut self, state: &KeeperState) -> Result<(), Failure> {
        self.prepare()?;
        let file = self.disk.create(&Name::Commit.of(self.cluster))?;
        if !self.has_commit_file {
            sync_names(&*self.disk)?;
            self.has_commit_file = true;
        }
        let (purpose, record) = (Purpose::KeeperCommit(self.cluster), (state.era(), state.commit));
        file.write(0, &envelope::seal_at(self.version, purpose, &record, self.disk.block_bytes()))?;
        sync_file(&*file)
    }
}

/// A commit of another era may have been given up, and a file that is damaged says nothing.
pub fn add_to(mut state: KeeperState, disk: &dyn Disk, cluster: ClusterId) -> KeeperState {
    let bytes = read_envelope(disk, &Name::Commit.of(cluster)).unwrap_or_default();
    let record = envelope::open_with_rest::<(LeaderId, EntryId)>(Purpose::KeeperCommit(cluster), &bytes);
    if let Some((_, (era, commit), _)) = record
        && era == state.era()
    {
        state.commit = std::cmp::max_by_key(commit, state.commit, EntryId::term_index);
    }
    state
}
