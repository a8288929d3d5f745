//! Prepares the next segment, so that every block of it is blank.
//!
//! A new file has to be written with the fill from end to end, which doubles what the log costs the disk. So once the
//! log is long enough to be trimmed, a trimmed segment's file is *recycled* instead. Most of its blocks hold an old
//! header or a milestone, which serves as well as the fill. Only the others are written. A
//! [`HeaderMap`] says which they are. Without one, the file is read to find out.

use crate::File;
use crate::blank;
use crate::failure::{Failure, sync_file};
use crate::header_map::HeaderMap;
use crate::segments::{Name, Segments};
use caulk_consensus::Offset;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// The size of one read or write while a segment is prepared: small enough not to hold up the log's own writes.
pub const STEP_BYTES: u64 = 256 << 10;
/// The same for a segment that would otherwise come too late.
const LONGEST_STEP_BYTES: u64 = 16 * STEP_BYTES;

/// After a step that held hardly any old header, so many are filled without being read. In a log of large values,
/// reading every step would only add to the writing.
const UNREAD_STEPS: u32 = 7;

/// The next segment, under a temporary name. Preparing it is slow, so that is done ahead of time, on any thread.
#[derive(Clone)]
pub struct Spare {
    pub(crate) segments: Segments,
    pub(crate) name: String,
    pub(crate) span: Range<Offset>,
    /// Where in the log the file began before, if it is recycled.
    pub(crate) recycled_from: Option<Offset>,
    /// See [`Name::filled_as`].
    pub(crate) filled_as: Option<Offset>,
    /// Which of its blocks then got a header, if that is known.
    pub(crate) headers: Option<HeaderMap>,
    /// Bytes before this are left as zeros. They are a hole that a repair is about to write, and fill there would
    /// claim that the log ended. A recycled file has no such bytes.
    pub(crate) fill_from: Offset,
    /// The file was the reserve. A disk may have misplaced anything there, so the zeros have to be written.
    pub(crate) is_reserve: bool,
    /// Set if the log could not wait, and the segment has been made on the node's own thread.
    pub(crate) cancelled: Arc<AtomicBool>,
}

impl Spare {
    /// What it is called once it is installed.
    pub(crate) fn segment(&self) -> Name {
        let Spare { ref span, recycled_from, filled_as, .. } = *self;
        let Segments { cluster, directory, .. } = self.segments;
        Name { span: span.clone(), cluster, directory, recycled_from, filled_as }
    }

    /// Makes the file blank, and syncs it. `spend` is told of each step beforehand, and may delay it.
    pub fn prepare(self, spend: &mut dyn FnMut(u64)) -> Result<Spare, Failure> {
        self.prepare_in_steps(&mut |_| 0, spend)
    }

    /// The same. Before each step, `least` is told how many bytes are left, and says how many the step must cover.
    pub fn prepare_in_steps(
        mut self,
        least: &mut dyn FnMut(u64) -> u64,
        spend: &mut dyn FnMut(u64),
    ) -> Result<Spare, Failure> {
        // If the removal fails too, the next boot does it.
        self.write(least, spend).inspect_err(|_| _ = self.segments.disk.remove(&self.name))?;
        Ok(self)
    }

    fn write(
        &mut self,
        least: &mut dyn FnMut(u64) -> u64,
        spend: &mut dyn FnMut(u64),
    ) -> Result<(), Failure> {
        let (Range { start, end }, block) = (self.span.clone(), self.segments.block_bytes());
        if self.cancelled.load(Relaxed) {
            return Ok(());
        }
        let file = self.open()?;
        let fill_from = self.fill_from.clamp(start, end);
        assert!(self.recycled_from.is_none() || fill_from == start, "old headers would show in a hole");
        // If the hole took its blocks only as it was repaired, a full disk would be noticed too late for the reserve.
        if fill_from > start || self.is_reserve {
            file.allocate(end - start)?;
        }
        let (first, mut unread_steps) = (if self.is_reserve { start } else { fill_from / block * block }, 0);
        // A file that has shrunk has lost headers.
        let has_end = || {
            file.read(end - start - block, &mut vec![0; block as usize]).is_ok_and(|it| it as u64 == block)
        };
        let headers = self.headers.as_ref().filter(|_| self.recycled_from.is_some() && has_end());
        let mut at = first;
        while at < end {
            let length = least(end - at).clamp(STEP_BYTES, LONGEST_STEP_BYTES).next_multiple_of(STEP_BYTES);
            let step = at..end.min(at + length);
            at = step.end;
            let parts = if let Some(headers) = headers {
                let blocks = blank::by_block(step.clone(), block);
                let parts =
                    few_parts(blocks.filter(|it| !headers.has_header((it.start - start) / block)), &step);
                let bytes = parts.as_deref().map_or(step.end - step.start, bytes_in);
                if bytes > 0 {
                    spend(bytes);
                }
                parts
            } else if unread_steps > 0 {
                spend(step.end - step.start);
                unread_steps -= 1;
                None
            } else {
                spend(step.end - step.start);
                let parts = self.parts_to_fill(&*file, step.clone());
                unread_steps = if parts.is_some() { 0 } else { UNREAD_STEPS };
                parts
            };
            for span in parts.unwrap_or(vec![step]) {
                let mut bytes = vec![0; (span.end - span.start) as usize];
                let from = fill_from.clamp(span.start, span.end);
                self.segment().blank(block).fill(from, &mut bytes[(from - span.start) as usize..]);
                if self.cancelled.load(Relaxed) {
                    return Ok(());
                }
                file.write(span.start - start, &bytes)?;
            }
        }
        sync_file(&*file)
    }

    /// A file that has another hard link is part of somebody's backup, and must not be overwritten.
    fn open(&mut self) -> Result<Box<dyn File>, Failure> {
        let disk = &self.segments.disk;
        let file = disk.create(&self.name)?;
        if self.recycled_from.is_none() || !file.has_other_links()? {
            return Ok(file);
        }
        self.recycled_from = None;
        disk.remove(&self.name)?;
        Ok(disk.create(&self.name)?)
    }

    /// Reads which blocks of `step` are not blank. `None` if all are to be filled.
    fn parts_to_fill(&self, file: &dyn File, step: Range<Offset>) -> Option<Vec<Range<Offset>>> {
        self.recycled_from?;
        let (block_bytes, length) = (self.segments.block_bytes(), step.end - step.start);
        // A header may begin in the step's last block, and end in the next.
        let mut bytes = vec![0; (length + block_bytes) as usize];
        file.read(step.start - self.span.start, &mut bytes).ok().filter(|&read| read as u64 >= length)?;
        let blank = self.segment().blank(block_bytes);
        let lacking = blank::by_block(step.clone(), block_bytes)
            .filter(|block| !blank.is_whole(block.clone(), &bytes[(block.start - step.start) as usize..]));
        few_parts(lacking, &step)
    }
}

/// Joins the `lacking` blocks of `step`. `None` if they are most of it, since one long write then costs less than many short ones.
fn few_parts(
    lacking: impl Iterator<Item = Range<Offset>>,
    step: &Range<Offset>,
) -> Option<Vec<Range<Offset>>> {
    let (parts, length) = (blank::joined(lacking, LONGEST_STEP_BYTES), step.end - step.start);
    (bytes_in(&parts) <= length - length / 4).then_some(parts)
}

fn bytes_in(parts: &[Range<Offset>]) -> u64 {
    parts.iter().map(|part| part.end - part.start).sum()
}
