//! The segments that are ready beyond the one that the log needs next.
//!
//! A trimmed segment that waits to be recycled is lost at a restart, since it cannot be told from a spare. One that is in stock is not.
//! So a file that needs hardly any fill goes into stock early, and comes out again if something else needs the space.
//!
//! When the log's end jumps ahead, the stock is *carried* along: each file is renamed, and keeps its fill. Otherwise the node would have
//! to fill new files before it could acknowledge anything (journal/the-first-seconds.md).

use super::{Content, Writer};
use crate::cluster::WORD;
use crate::entry::HEADER_BYTES;
use crate::failure::Failure;
use caulk_consensus::{Metadata, Offset};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

/// A file is cheap to recycle if at most one block in so many needs the fill.
const BLOCKS_PER_FILLED: u64 = 4;
/// No log reaches this offset.
const BEYOND_ANY_LOG: Offset = 1 << 62;

/// What the metadata that was last saved says of the node.
#[derive(Clone, Copy, Default)]
pub struct Standing {
    /// Then it has acknowledged nothing beyond its log's end.
    is_proven: bool,
    pub(super) commit: Offset,
}

impl Standing {
    pub fn of(metadata: &Metadata) -> Standing {
        Standing { is_proven: metadata.acked_at_most.is_none(), commit: metadata.commit.end }
    }
}

impl Writer {
    /// The log is about to end at `end`. The unwritten segments that it passes over become those that it needs next.
    ///
    /// They may then be blank before the log's end, as if the stock had reached that far. That says that nothing was acknowledged
    /// there, so it must be true.
    pub fn carry_stock(&mut self, end: Offset) -> Result<(), Failure> {
        let Standing { is_proven, commit } = self.standing;
        let acknowledged_to = if is_proven && self.end > 0 { self.end } else { self.unacknowledged_from };
        // The blank space that shows the old end stays, for a start that finds older metadata.
        let from = acknowledged_to.max(self.end).max(self.written_to).saturating_add(HEADER_BYTES as u64);
        // A target's uncommitted end is fetched first.
        let (to, size) = (if (from..end).contains(&commit) { commit } else { end }, self.segment_bytes);
        let is_passed = |it: &Range<Offset>| from <= it.start && it.end <= to && it.end - it.start == size;
        let passed = Vec::from_iter(self.segments.within(from..to).filter(is_passed));
        if passed.is_empty() {
            return Ok(());
        }
        self.sync()?;
        self.open.clear();
        let had_a_segment = self.segments.at(end).is_some();
        for segment in passed {
            let span = self.segments.gap_for(self.segments.unbroken_to(to), size);
            if span.end - span.start != size {
                break;
            }
            [&segment, &span].into_iter().for_each(|place| self.headers.forget(place.clone()));
            self.segments.rename(&segment, |name| {
                (name.filled_as, name.span) = (Some(name.fill_span().start), span);
            })?;
            self.has_unsynced_names = true;
            self.segments_carried += 1;
        }
        // As in a new file. Otherwise a start that knows of no jump would take the entries in this block for unfinished.
        let shared = end % self.segments.block_bytes();
        if is_proven && !had_a_segment && shared > 0 && self.segments.at(end).is_some() {
            self.write(end - shared, &vec![0; shared as usize], Content::Blank)?;
        }
        Ok(())
    }

    /// What a new segment for `span` is filled as, if a carried one has that place's fill. Were they to share it, a misplaced block of
    /// either could make an entry in the other look unwritten.
    pub(super) fn other_fill_for(&mut self, span: &Range<Offset>) -> Option<Offset> {
        let any = || BEYOND_ANY_LOG + self.rng.draw() % (BEYOND_ANY_LOG / WORD as u64) * WORD as u64;
        self.segments.has_fill_of(span).then(any)
    }

    pub fn is_next_spare_cheap(&self) -> bool {
        let blocks = self.segment_bytes / self.segments.block_bytes();
        let headers = self.recyclable.front().and_then(|(_, _, headers)| headers.as_ref());
        headers.is_some_and(|headers| (blocks - headers.blocks()) * BLOCKS_PER_FILLED <= blocks)
    }

    /// Whatever lay before `held_from`, and is not in stock yet, will be read before it is recycled.
    pub fn distrust_adopted_maps(&mut self, held_from: Offset) {
        if !std::mem::take(&mut self.headers.has_adopted) {
            return;
        }
        self.headers.forget(0..held_from);
        self.recyclable.iter_mut().for_each(|(_, _, headers)| *headers = None);
        if let Some(spare) = self.ordered.take_if(|spare| spare.headers.is_some()) {
            spare.cancelled.store(true, Relaxed);
            self.old_spares.push(spare.name);
        }
    }

    /// Takes the last segments out of use, as far as that leaves `kept` bytes of room. Returns their new names.
    pub fn give_up_stock(&mut self, kept: u64) -> Vec<String> {
        let from = self.end.max(self.written_to).saturating_add(kept);
        let unused = Vec::from_iter(self.segments.all().rev().take_while(|segment| segment.start >= from));
        let mut names = Vec::new();
        for segment in unused {
            let Some(name) = self.retire(&self.segments.name(&segment)) else { break };
            self.segments.remove(&segment);
            self.open.retain(|(start, ..)| *start != segment.start);
            names.push(name);
        }
        // Each has the fill of a segment that will be made again.
        self.old_spares.extend(names.iter().cloned());
        names
    }
}
