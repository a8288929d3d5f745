//! How pressing it is to delete (R9), and whether the disk is as large as the manual asks for at the present rate of writes.

use crate::api::Level;
use crate::log::{Context, Open};
use caulk_consensus::Space;

/// With less than so many segments free, deleting is pressing however slowly the log grows.
const SEGMENTS_OF_NOTICE: u64 = 4;

impl Open {
    /// `free_bytes` is what the disk shows, if it can tell.
    pub(super) fn space(&self, context: &Context, free_bytes: Option<u64>) -> Space {
        let (segment, checkpoint) = (context.config.segment_bytes, Open::checkpoint_room(context));
        // A disk that cannot tell, or has a quota, shows it only by being full.
        let shown = free_bytes.unwrap_or(if self.room.is_left() { u64::MAX } else { 0 });
        let free = if context.ran_out.is_some() { 0 } else { shown };
        let is_full = !self.room.is_left() || free < segment;
        let unwritten = checkpoint.saturating_sub(self.checkpointer.progress().map_or(0, |(_, done)| done));
        let lacking_bytes = unwritten.max(segment).saturating_sub(free);
        if lacking_bytes > 0 && (is_full || context.full_since.is_some()) {
            return Space::Exhausted { lacking_bytes };
        }
        // The log has grown by as much as waits to be deleted, and may do so twice more before that is gone.
        let usual = (context.config.most_retained_bytes() / 2).saturating_mul(3);
        let length = self.storage.bytes_before(self.consensus.log().end().end);
        let excess = length.saturating_sub(usual).saturating_sub(context.scaled_trim_bytes);
        let waiting = self.storage.deletable_bytes().max(excess);
        let is_short = free < 2 * waiting + checkpoint + SEGMENTS_OF_NOTICE * segment;
        if is_short || is_full { Space::Short } else { Space::Ample }
    }

    /// Says so once, if the disk has too little room for a log that grows by so many `bytes_per_second`.
    pub(super) fn compare_with_stated_size(&self, context: &mut Context, bytes_per_second: u64) {
        let (config, log) = (&context.config, self.consensus.log());
        let for_writes = config.disk_bytes_for_writes(bytes_per_second);
        let Some(free) = self.storage.free_bytes().filter(|_| for_writes > config.segment_bytes) else {
            return;
        };
        let checkpoints = log.checkpoints().len() as u64 * Open::checkpoint_room(context);
        let size = free.saturating_add(self.storage.bytes_before(u64::MAX) + checkpoints);
        let needed = config.needed_disk_bytes(config.most_retained_bytes(), context.checkpoint_bytes);
        let needed = needed.saturating_add(for_writes);
        // The node's other files are not counted, and take up less than this.
        let is_too_small = size.saturating_add(SEGMENTS_OF_NOTICE * config.segment_bytes) < needed;
        if is_too_small && !std::mem::replace(&mut context.has_warned_of_disk_size, true) {
            let text = format!(
                "the log grows by {bytes_per_second} bytes a second, which needs a disk of {needed} bytes, and this one has room for \
                 about {size}. Nothing is lost, but writes may be refused; enlarge the disk"
            );
            context.notice(Level::Warning, text);
        }
    }
}
