//! All that the node does with checkpoints' chunks, apart from loading and scrubbing them.
//!
//! `checkpointer` writes this node's own. `chunks` serves, stores and verifies those that a repair moves, and `copies` those that
//! `caulk recover` does. Consensus never reads one: it only keeps count of which are lacking, and chooses whom to ask.

mod checkpointer;
mod chunks;
mod copies;

pub use checkpointer::Checkpointer;
pub use chunks::ReadBack;
pub(super) use chunks::read_for_peer;
pub use copies::{ChunkRun, Copies, CopyStep, next_copy};

use crate::job::{Pace, Priority};
use crate::log::{Context, Open};
use bytes::Bytes;
use caulk_consensus::{ChunkSet, EntryId, Member};
use caulk_storage::{Failure, NotStored, Suspect};
use std::ops::Range;

pub(super) enum Outcome {
    Stored { peer: Member, at: EntryId, stored: Result<Vec<Range<u32>>, NotStored> },
    Verified { read_back: ReadBack, bad: ChunkSet },
    Searched { at: EntryId, bad: ChunkSet, manifest: Option<Bytes> },
    Checkpointed { at: EntryId, bad: Result<ChunkSet, Failure> },
}

impl Open {
    fn start_checkpoint_job(
        &self,
        context: &mut Context,
        name: &'static str,
        priority: Priority,
        work: impl FnOnce(&mut dyn Pace) -> Outcome + Send + 'static,
    ) {
        self.start(context, name, priority, |pace| super::Outcome::Checkpoint(work(pace)));
    }

    /// A checkpoint is urgent only for a node that is not whole.
    fn checkpoint_priority(&self) -> Priority {
        if self.consensus.log().is_whole() { Priority::Checkpoint } else { self.repair_priority() }
    }

    /// No vote waits for a new checkpoint to be read back, as long as an older one does as well.
    fn verification_priority(&self, at: EntryId) -> Priority {
        if self.consensus.log().has_use_for(at) { self.checkpoint_priority() } else { Priority::Checkpoint }
    }

    pub(super) fn finish_checkpoint_job(
        &mut self,
        context: &mut Context,
        outcome: Outcome,
    ) -> Result<(), Failure> {
        match outcome {
            Outcome::Stored { peer, at, stored } => {
                let has_failed = stored.is_err();
                let is_full = stored == Err(NotStored::NoRoom);
                self.room.on_checkpoint(is_full);
                if is_full {
                    self.consensus.handle_no_room_to_store(context.now(), peer, at);
                } else {
                    self.consensus.handle_stored(context.now(), peer, at, stored.ok());
                }
                if has_failed {
                    // The disk may be full, and a log that waits for a checkpoint uses up no trimmed segment.
                    self.release_space(context);
                    // No chunk can be stored without the manifest, and the scrubber reads only whole checkpoints.
                    self.examine(context, Suspect::Checkpoint { at, chunk: 0 })?;
                }
            }
            Outcome::Verified { read_back, bad } => self.on_verified(context, read_back, bad),
            Outcome::Searched { at, bad, manifest } => {
                self.consensus.handle_searched(context.now(), at, bad, manifest)
            }
            Outcome::Checkpointed { at, bad } => self.on_checkpointed(context, at, bad)?,
        }
        Ok(())
    }
}
