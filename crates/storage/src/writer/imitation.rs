//! Keeps a client's value from passing for blank space.
//!
//! An old header's checksum has only 32 bits, so a large value that is all guesses hits one now and then. If that entry were
//! corrupted, it would look torn. So its segment first ceases to count as recycled, and shows only by the fill what is blank.

use super::Writer;
use crate::blank::{by_block, joined};
use crate::cursor::Cursor;
use crate::failure::{Failure, sync_names};
use crate::spare::STEP_BYTES;
use caulk_consensus::Offset;
use std::ops::Range;

impl Writer {
    /// These `bytes` are about to be written at `start`, which is before the log's end.
    pub(super) fn allow_for_imitations(&mut self, start: Offset, bytes: &[u8]) -> Result<(), Failure> {
        for part in by_block(start..start + bytes.len() as u64, self.segments.block_bytes()) {
            let (at, rest) = (part.start, &bytes[(part.start - start) as usize..]);
            if self.segments.blank_at(at).has_old_header(part, rest)
                && let Some(segment) = self.segments.at(at)
            {
                self.cease_recycling(segment, start)?;
            }
        }
        Ok(())
    }

    fn cease_recycling(&mut self, segment: Range<Offset>, from: Offset) -> Result<(), Failure> {
        self.flush()?;
        let segments = self.segments.clone();
        let cursor = &mut Cursor::new(&segments);
        let parts = by_block(from.max(segment.start)..segment.end, segments.block_bytes());
        for span in joined(parts.filter(|part| cursor.is_blank(part.clone())), STEP_BYTES) {
            self.write_fill(&span)?;
        }
        self.sync_files()?;
        self.open.clear();
        self.segments.rename(&segment, |name| name.recycled_from = None)?;
        sync_names(&*self.segments.disk)
    }
}
