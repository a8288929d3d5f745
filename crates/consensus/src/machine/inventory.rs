//! R10: a ruling gives up whatever nobody offers, so a fenced node finds out just what it has of each checkpoint.
//!
//! It reads every one again, since damage that is found after the ruling would leave no older one to fall back
//! on. And it looks for the chunks of any manifest that `caulk recover` brings it. That comes by way of the
//! operator because a halted node fetches nothing, and one at a new address is not even answered.

use super::Consensus;
use crate::ruling::Inventory;
use crate::{ChunkSet, EntryId, Manifest, Stage, Task, Time};
use bytes::Bytes;

impl Consensus {
    /// Looks for the chunks that `manifest` names, in that checkpoint's file and in the others. Returns false,
    /// and does nothing, unless this node is fenced.
    pub fn search_by(&mut self, now: Time, Manifest { at, bytes }: Manifest) -> bool {
        self.now = now;
        if self.fenced_for.is_none() {
            return false;
        }
        if !self.inventory.brought.contains(&at) {
            self.inventory.brought.push(at);
            self.list_checkpoint(at);
            self.search(at, Some(bytes));
        }
        true
    }

    /// Answers `Task::Search` with the bad pieces, and the manifest if that is not among them.
    pub fn handle_searched(&mut self, now: Time, at: EntryId, lacking: ChunkSet, manifest: Option<Bytes>) {
        self.now = now;
        self.inventory.searches -= 1;
        let Some(stage) = self.log.stage(at).filter(|_| self.fenced_for.is_some()) else { return };
        self.inventory.manifests.retain(|known| known.at != at);
        self.inventory
            .manifests
            .extend(manifest.filter(|_| !lacking.is_empty()).map(|bytes| Manifest { at, bytes }));
        if *stage != Stage::Lacking(lacking.clone()) {
            self.handle_checkpoint(now, at, lacking);
        }
    }

    pub(super) fn take_inventory(&mut self) {
        self.forget_inventory();
        for checkpoint in self.log.checkpoints().to_vec() {
            self.search(checkpoint.at, None);
        }
    }

    pub(super) fn forget_inventory(&mut self) {
        self.inventory = Inventory { searches: self.inventory.searches, ..Inventory::default() };
    }

    fn search(&mut self, at: EntryId, manifest: Option<Bytes>) {
        self.inventory.searches += 1;
        self.out.start(Task::Search { at, manifest });
    }
}
