//! The room that the log must leave for the checkpoint that frees it.
//!
//! Log is deleted only below a checkpoint. So once more than is retained has followed the newest, a log that took the last of the disk
//! would keep it for good. From then on the next checkpoint has a *claim* to its size, and to one segment for the entry that trims. To
//! the log, a disk with no more than that is full. The node writes the checkpoint before it comes to this, wherever the log stands.
//!
//! A node that has jumped takes new entries while it fetches its first checkpoint. There the claim is to all that it lacks.

use crate::log::{Context, Open};
use caulk_consensus::{Offset, Stage};
use caulk_storage::Failure;
use std::io;

/// The node acts while the log can still take so many segments, and half as much as is claimed.
const SEGMENTS_OF_NOTICE: u64 = 2;
/// A node that stops taking entries may have to jump again, and needs a segment for that before any log is deleted.
const SEGMENTS_FOR_JUMPS: u64 = 4;
/// A chunk's line in the manifest, at most.
const MANIFEST_BYTES_PER_CHUNK: u64 = 32;
/// The summary, the last chunk of each of three kinds, the manifest and its pointer.
const SHORT_PARTS: u64 = 6;

impl Open {
    /// About the most that a checkpoint of the present state takes up. Each of its parts is padded to whole blocks.
    pub(super) fn checkpoint_room(context: &Context) -> u64 {
        let parts = context.checkpoint_bytes / context.config.chunk_bytes + SHORT_PARTS;
        context.checkpoint_bytes + parts * (context.machine.disk.block_bytes() + MANIFEST_BYTES_PER_CHUNK)
    }

    /// Where the checkpoints lie whose stage `counts`, newest first.
    fn checkpoint_ends(&self, counts: fn(&Stage) -> bool) -> impl Iterator<Item = Offset> {
        self.consensus
            .log()
            .checkpoints()
            .iter()
            .rev()
            .filter(move |it| counts(&it.stage))
            .map(|it| it.at.end)
    }

    fn written_ends(&self) -> impl Iterator<Item = Offset> {
        self.checkpoint_ends(|stage| !matches!(stage, Stage::Lacking(_)))
    }

    /// Whether more log than is retained has followed the checkpoints at `ends`, of which the first is the newest.
    fn has_outrun(&self, context: &Context, mut ends: impl Iterator<Item = Offset>) -> bool {
        let (log, config) = (self.consensus.log(), &context.config);
        let since_newest = log.commit().end.saturating_sub(ends.next().unwrap_or(0));
        // What `--retain-time` keeps before the newest can go without another, as it does when room is short.
        let retained = if ends.next().is_some() { config.most_retained_bytes() } else { config.retain_bytes };
        // A repair brings its own checkpoint.
        since_newest > retained.saturating_add(context.scaled_trim_bytes)
            && self.consensus.is_serving()
            && log.is_whole()
    }

    fn needs_checkpoint(&self, context: &Context) -> bool {
        self.has_outrun(context, self.written_ends())
    }

    /// The room of the log from before a jump is as good as free, and acknowledgements do not wait for it.
    fn awaits_fetched_checkpoint(&self) -> bool {
        let log = self.consensus.log();
        log.is_anchored() && log.rebuild_from().is_none() && !self.storage.is_deleting_old_log()
    }

    /// How much of what is free is claimed.
    pub(super) fn claim(&self, context: &Context) -> u64 {
        if self.awaits_fetched_checkpoint() {
            // What it lacks of a checkpoint is unknown until the manifest comes, and it may have to begin another.
            return self.consensus.lacking_bytes()
                + Open::checkpoint_room(context)
                + SEGMENTS_FOR_JUMPS * context.config.segment_bytes;
        }
        let awaits_trim = self.has_outrun(context, self.checkpoint_ends(|stage| *stage == Stage::Aged));
        let for_trim = if awaits_trim { context.config.segment_bytes } else { 0 };
        if !self.needs_checkpoint(context) {
            return for_trim;
        }
        let whole = Open::checkpoint_room(context);
        let Some((at, written)) = self.checkpointer.progress() else { return for_trim + whole };
        // One that is outrun before it is finished may free next to nothing.
        let needs_another = self.has_outrun(context, std::iter::once(at.end).chain(self.written_ends()));
        for_trim + whole.saturating_sub(written) + if needs_another { whole } else { 0 }
    }

    /// Whether the log has reached the claim of a checkpoint, or soon will.
    pub(in crate::log) fn is_pressed(&self, context: &Context) -> bool {
        let enough = || self.claim(context) * 3 / 2 + SEGMENTS_OF_NOTICE * context.config.segment_bytes;
        self.needs_checkpoint(context) && !(self.room.is_left() && self.room.has_free(enough()))
    }

    /// Whether less is free than the log that waits for a checkpoint. A node that has yet to replay that can delete none of it.
    pub(in crate::log) fn is_log_piling_up(&self, context: &Context) -> bool {
        let waiting =
            self.consensus.log().commit().end.saturating_sub(self.written_ends().next().unwrap_or(0));
        self.needs_checkpoint(context) && !self.room.has_free(self.claim(context).saturating_add(waiting))
    }

    pub(in crate::log) fn would_checkpoint_fit(&self, context: &Context) -> bool {
        self.room.has_free(Open::checkpoint_room(context))
    }

    /// Fails as a full disk does, if segments for so many `bytes` more would take some of the claim.
    pub(super) fn respect_claim(&mut self, context: &Context, bytes: u64) -> Result<(), Failure> {
        let claim = self.claim(context);
        if claim == 0 {
            return Ok(());
        }
        self.room.set_free(self.storage.free_bytes());
        if self.room.has_free(claim + bytes.next_multiple_of(context.config.segment_bytes)) {
            return Ok(());
        }
        let text = format!(
            "the disk must keep {claim} bytes free for a checkpoint and a trim, which shorten the log"
        );
        Err(Failure::Write(io::Error::new(io::ErrorKind::StorageFull, text)))
    }
}
