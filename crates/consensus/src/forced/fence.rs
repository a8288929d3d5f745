//! What a fenced node does: it finds out just what it has of each checkpoint.
//!
//! A forced recovery gives up whatever nobody offers. So the node reads every checkpoint again, since damage that was
//! found afterwards would leave no older one to fall back on. It also looks for the chunks of any manifest that
//! `caulk recover` brings it. That comes by way of the operator, because a halted node fetches nothing.

use crate::context::Context;
use crate::{ChunkSet, EntryId, LeaderId, Manifest, Task};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// None of this is saved. A restart ends a fence, though not the halt, because the node may then have forgotten something.
#[derive(Default)]
pub struct Fence {
    /// The era that this node is fenced for. While there is one, the node is halted.
    era: Option<LeaderId>,
    inventory: Inventory,
}

/// How far a fenced member has got.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inventory {
    /// Until these are over, what the node says of its checkpoints may change.
    pub searches: u32,
    /// Those of its damaged checkpoints, for others to search by.
    pub manifests: Vec<Manifest>,
    /// The manifests that it has been brought since it was fenced.
    pub brought: Vec<EntryId>,
}

impl Fence {
    pub fn era(&self) -> Option<LeaderId> {
        self.era
    }

    pub fn inventory(&self) -> &Inventory {
        &self.inventory
    }

    pub fn raise(&mut self, era: LeaderId, cx: &mut Context) {
        assert!(cx.is_halted());
        self.lift();
        self.era = Some(era);
        for checkpoint in cx.log.checkpoints().to_vec() {
            self.search(checkpoint.at, None, cx);
        }
    }

    /// Returns the era that it was for.
    pub fn lift(&mut self) -> Option<LeaderId> {
        self.inventory = Inventory { searches: self.inventory.searches, ..Inventory::default() };
        self.era.take()
    }

    pub fn was_brought(&self, at: EntryId) -> bool {
        self.inventory.brought.contains(&at)
    }

    pub fn search_by(&mut self, Manifest { at, bytes }: Manifest, cx: &mut Context) {
        self.inventory.brought.push(at);
        self.search(at, Some(bytes), cx);
    }

    /// Returns whether the result still matters.
    pub fn on_searched(
        &mut self,
        at: EntryId,
        lacking: &ChunkSet,
        manifest: Option<Bytes>,
        cx: &Context,
    ) -> bool {
        self.inventory.searches -= 1;
        let matters = self.era.is_some() && cx.log.stage(at).is_some();
        if matters {
            self.inventory.manifests.retain(|known| known.at != at);
            self.inventory
                .manifests
                .extend(manifest.filter(|_| !lacking.is_empty()).map(|bytes| Manifest { at, bytes }));
        }
        matters
    }

    fn search(&mut self, at: EntryId, manifest: Option<Bytes>, cx: &mut Context) {
        self.inventory.searches += 1;
        cx.out.start(Task::Search { at, manifest });
    }
}
