//! All that the node does with checkpoints' chunks, apart from loading and scrubbing them.
//!
//! `checkpointer` writes this node's own. `chunks` serves, stores and verifies those that a repair moves, and `copies` those that
//! `caulk recover` does. Consensus never reads one: it only keeps count of which are lacking, and chooses whom to ask.

mod checkpointer;
mod chunks;
mod copies;
mod verification;

pub use checkpointer::Checkpointer;
pub use chunks::KeptChunks;
pub(super) use chunks::read_for_peer;
pub use copies::{ChunkRun, Copies, CopyStep, next_copy};
pub use verification::Verification;

use crate::job::{Pace, Priority};
use crate::log::{Context, Open};
use bytes::Bytes;
use caulk_consensus::{ChunkReply, ChunkSet, EntryId};
use caulk_storage::{Failure, NotStored, Suspect};
use std::ops::Range;

pub(super) enum Outcome {
    Stored { reply: ChunkReply, chunks: Vec<Bytes>, stored: Result<Vec<Range<u32>>, NotStored> },
    Verified(Verification),
    Searched { at: EntryId, bad: ChunkSet, manifest: Option<Bytes> },
    // With `None` it has not been read back.
    Checkpointed { at: EntryId, bad: Result<Option<ChunkSet>, Failure> },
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

    pub(super) fn finish_checkpoint_job(
        &mut self,
        context: &mut Context,
        outcome: Outcome,
    ) -> Result<(), Failure> {
        match outcome {
            Outcome::Stored { reply, chunks, stored } => {
                let (at, has_failed) = (reply.at, stored.is_err());
                if !has_failed {
                    self.keep_chunks(context, at, reply.first, chunks);
                }
                let is_full = stored == Err(NotStored::NoRoom);
                self.room.on_checkpoint(is_full);
                if is_full {
                    self.consensus.handle_no_room_to_store(context.now(), reply);
                } else {
                    self.consensus.handle_stored(context.now(), reply, stored.ok());
                }
                if has_failed {
                    // The disk may be full, and a log that waits for a checkpoint uses up no trimmed segment.
                    self.release_space(context);
                    // No chunk can be stored without the manifest, and the scrubber reads only whole checkpoints.
                    self.examine(context, Suspect::Checkpoint { at, chunk: 0 })?;
                }
            }
            Outcome::Verified(verification) => self.on_verified(context, verification),
            Outcome::Searched { at, bad, manifest } => {
                self.consensus.handle_searched(context.now(), at, bad, manifest)
            }
            Outcome::Checkpointed { at, bad } => self.on_checkpointed(context, at, bad)?,
        }
        Ok(())
    }
}
