//! Index files: what befalls them, and whether a state that came from one is right.
//!
//! The oracle is not told of these faults, so none of them excuses anything.

use super::World;
use crate::dice::Dice;
use crate::disk::damage::{Files, Harm, contents};
use crate::nodes::NodeId;
use crate::outcome::{Check, require};
use crate::trace::note;
use caulk_node::Status;
use caulk_storage::Disk;
use std::io;

/// Of the index files that have been seen on any disk, so many are kept to be put back.
const FILES_KEPT: usize = 16;
/// Any size will do for a comparison.
const CHUNK_BYTES: u64 = 4096;

impl World {
    /// For a node that is about to start.
    pub(super) fn meddle_with_index(&mut self, member: NodeId) {
        if self.setup.hazards.index > 0 {
            // Its disk may be failing.
            _ = self.try_to_meddle(member);
        }
    }

    fn try_to_meddle(&mut self, member: NodeId) -> io::Result<()> {
        let disk = self[member].host.disk.clone();
        for file in contents(&*disk, Files::Indexes)? {
            self.old_indexes.push(file);
            if self.old_indexes.len() > FILES_KEPT {
                self.old_indexes.swap_remove(self.rng.usize(..FILES_KEPT));
            }
        }
        if !self.rng.percent(self.setup.hazards.index) {
            return Ok(());
        }
        if let Some(spot) = Files::Indexes.spot(&*disk, &mut self.rng)?.filter(|_| self.rng.bool()) {
            let harm = Harm::random(&*disk, &mut self.rng)?;
            note!(self, Story, "{member:?}'s INDEX IS DAMAGED: {harm:?} at {spot}");
            harm.apply(&*disk, &spot)?;
            self.tally.add("index files damaged or deleted", 1);
        } else if let Some((name, bytes)) = self.rng.choice(&self.old_indexes) {
            let file = disk.create(name)?;
            file.set_len(0)?;
            file.write(0, &bytes[..bytes.len() - bytes.len() % crate::setup::BLOCK_BYTES as usize])?;
            note!(self, Story, "{member:?} IS GIVEN AN OLD {name}");
            self.tally.add("older index files put back", 1);
        }
        Ok(())
    }

    /// After a step. A state from an index is compared with one from the whole log: its keys at once, and its values when it is warm.
    pub(super) fn check_state_from_index(&mut self, member: NodeId, before: &Status) -> Check {
        let Some(process) = &self.sites[member.position()].process else { return Ok(()) };
        let starts = process.status.counters.starts_from_index;
        let is_warm = process.status.loaded && starts > 0;
        let is_news = starts > before.counters.starts_from_index || is_warm && !before.loaded;
        let Some((at, store)) = process.node.state().filter(|_| is_news) else { return Ok(()) };
        require!(!is_warm || store.has_all_values(), "{member:?} says that it is loaded, and lacks values");
        let Some(expected) = self.oracle.state_at(at) else { return Ok(()) };
        let is_same = store.index_chunks(CHUNK_BYTES).eq(expected.index_chunks(CHUNK_BYTES))
            && store.memory_bytes() == expected.memory_bytes()
            && (!is_warm || store.chunks(CHUNK_BYTES).eq(expected.chunks(CHUNK_BYTES)));
        require!(is_same, "{member:?} has started from its index, and its state at {at:?} is wrong");
        self.tally.add(if is_warm { "warm states compared" } else { "cold states compared" }, 1);
        Ok(())
    }

    /// Whether it serves from its index, and has yet to read some values.
    pub fn is_cold(&self, member: NodeId) -> bool {
        let state = self[member].process.as_ref().and_then(|process| process.node.state());
        self.status(member).is_some_and(|status| status.counters.starts_from_index > 0 && !status.loaded)
            && state.is_some_and(|(_, store)| !store.has_all_values())
    }
}
