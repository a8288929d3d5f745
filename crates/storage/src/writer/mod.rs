//! Writes to the segments without ever putting an intact entry at risk.
//!
//! A torn write can ruin every block that it touches. An append is safe, because it covers whole blocks of its own.
//! But a repair or a cut may share its first and last block with other entries. So the new contents of those two
//! blocks go to the *repair journal* first, and if the write tears, the next boot makes it again.
//!
//! A shared block that cannot be read is not written at all, since the error may pass, and the block may hold the
//! last copy of an entry. Consensus first fetches those entries from peers, and then gives the block up.

mod ends;
mod fetched;
mod imitation;
mod journal;
mod old_spares;
mod stock;
mod worn;

pub use journal::{REPAIR_JOURNAL, REPAIR_RESERVE};
pub use stock::Standing;
pub use worn::finish_moves;

use crate::cursor::Cursor;
use crate::disk::{READ_ATTEMPTS, rename_to_unused};
use crate::entry::HEADER_BYTES;
use crate::failure::{Failure, sync_file, sync_names};
use crate::header_map::{HeaderMap, HeaderMaps};
use crate::image::Image;
use crate::segments::{Segments, UNREADABLE, temporary_name};
use crate::spare::{STEP_BYTES, Spare};
use crate::{File, reserve, split};
use bytes::Bytes;
use caulk_consensus::{Offset, Rng};
use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

/// Segments may be small, and a process may open only so many files.
const MAX_OPEN_FILES: usize = 32;
/// How many separate spans may share one use of the repair journal, which holds two blocks for each.
const MAX_PENDING: usize = 32;

/// What a write is of.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Content {
    Entries,
    /// Fill, padding, or entries that another file has too. None is worth failing for, so a shared block that cannot be read is skipped, and left to
    /// the scrubber.
    Blank,
}

/// A directory has only one.
pub struct Writer {
    pub segments: Segments,
    segment_bytes: u64,
    /// Where the log ends. From here on the segments are blank, and a segment exists for the next header, so
    /// that blank space can prove that the log ends here. At boot this is zero, until the first `cut` or `put`.
    end: Offset,
    /// No byte from here on has been written since its segment was prepared, so a cut need not look further.
    written_to: Offset,
    /// A recovering node's `acked_at_most`. From here on a new segment gets the fill, even before the log's end.
    /// Otherwise, if the node lost power again before it had fetched those entries, the gap would look like entries
    /// that it had acknowledged and lost. Committed entries need none, since a start takes no hole among them for the log's end.
    pub unacknowledged_from: Offset,
    pub standing: Standing,
    /// How many segments have been [carried](Self::carry_stock).
    pub segments_carried: u64,
    /// Puts in the order of their places, gathered so that those which adjoin become one write, and all share the journal's syncs.
    pending: Vec<(Range<Offset>, Vec<Bytes>)>,
    /// The open files, at most `MAX_OPEN_FILES`: each one's segment's start, and whether it awaits a sync. A file is
    /// never closed while it does.
    open: Vec<(Offset, Box<dyn File>, bool)>,
    /// A fetched segment has been given its name since the last sync.
    has_unsynced_names: bool,
    /// The spare that was last asked for, which another thread may still be writing.
    ordered: Option<Spare>,
    /// Trimmed segments that wait to be recycled, oldest first: each one's temporary name, where it began, and its headers.
    recyclable: VecDeque<(String, Offset, Option<HeaderMap>)>,
    /// Files of an earlier run that may be spares, and may not be empty yet.
    old_spares: Vec<String>,
    /// The worn files, each with the end of its segment.
    worn: Vec<(String, Offset)>,
    pub headers: HeaderMaps,
    pub ends: ends::Ends,
    /// There is no reserve, and one is made with the next segment.
    pub wants_reserve: bool,
    /// `renew_reserve` has failed although there was room, as under a quota, and does not try again.
    is_reserve_refused: bool,
    rng: Rng,
}

impl Writer {
    pub fn new(segments: Segments, segment_bytes: u64, seed: u64) -> Writer {
        assert!(segment_bytes > 0 && segments.is_aligned(&(0..segment_bytes)));
        let (pending, open, recyclable, headers, ends) = Default::default();
        Writer {
            segments,
            segment_bytes,
            end: 0,
            written_to: 0,
            unacknowledged_from: Offset::MAX,
            standing: Standing::default(),
            segments_carried: 0,
            pending,
            open,
            has_unsynced_names: false,
            ordered: None,
            recyclable,
            old_spares: Vec::new(),
            worn: Vec::new(),
            headers,
            ends,
            wants_reserve: false,
            is_reserve_refused: false,
            rng: Rng::new(seed),
        }
    }

    pub fn end(&self) -> Offset {
        self.end
    }

    pub fn found_written_to(&mut self, offset: Offset) {
        self.written_to = self.written_to.max(offset);
    }

    pub fn temporary_name(&mut self) -> String {
        temporary_name(self.rng.draw())
    }

    /// Writes entries at their place, which may be a hole or the log's end. They are durable after `sync`.
    pub fn put(&mut self, start: Offset, bytes: Bytes) -> Result<(), Failure> {
        let end = start + bytes.len() as u64;
        self.provide(start..if end < self.unacknowledged_from { end } else { end + HEADER_BYTES as u64 })?;
        if start == self.end {
            self.headers.note_append(&self.segments, start, &bytes);
        } else {
            self.headers.forget(start..end);
        }
        if end > self.end {
            self.make_room(end)?;
            self.end = end;
        }
        self.allow_for_imitations(start, &bytes)?;
        let is_in_the_way = |(span, _): &(Range<Offset>, _)| span.start < end && start < span.end;
        if self.pending.iter().any(is_in_the_way) {
            self.flush()?;
        }
        let place = self.pending.partition_point(|(span, _)| span.end <= start);
        if let Some((span, parts)) = self.pending[..place].last_mut().filter(|(span, _)| span.end == start) {
            span.end = end;
            parts.push(bytes);
            return Ok(());
        }
        if self.pending.len() == MAX_PENDING {
            self.flush()?;
        }
        self.pending.insert(place.min(self.pending.len()), (start..end, vec![bytes]));
        Ok(())
    }

    /// Makes the log end at `end`, which may be before or after where it did, and makes what lies beyond blank.
    pub fn cut(&mut self, end: Offset) -> Result<(), Failure> {
        self.flush()?;
        self.headers.note_cut(end);
        self.end = end;
        self.make_room(end)?;
        self.restore_fill(end..self.written_to)?;
        self.written_to = end;
        self.sync()?;
        self.remove_files_recycled_from_beyond(end)?;
        self.make_room(end)?;
        assert!(self.room() >= HEADER_BYTES as u64, "nothing would show where the log ends");
        Ok(())
    }

    /// A forced recovery can take the log back to a place that was trimmed. The headers that are then written there
    /// are just what a file that is recycled from that place counts as blank, so a misplaced block of them would make
    /// an entry look unwritten.
    fn remove_files_recycled_from_beyond(&mut self, end: Offset) -> Result<(), Failure> {
        let reaches_beyond = |span: &Range<Offset>, from: Offset| from + (span.end - span.start) > end;
        let is_unsafe =
            |spare: &mut Spare| spare.recycled_from.is_some_and(|from| reaches_beyond(&spare.span, from));
        if let Some(spare) = self.ordered.take_if(is_unsafe) {
            self.cancel(spare)?;
        }
        let kept = self.recyclable.iter().take_while(|(_, from, _)| from + self.segment_bytes <= end).count();
        let mut names: Vec<_> = self.recyclable.drain(kept..).map(|(name, ..)| name).collect();
        for segment in self.segments.within(end..Offset::MAX).collect::<Vec<_>>() {
            let from =
                self.segments.blank_at(segment.start).recycled_after.map(|after| segment.start - after);
            if segment.start > end && from.is_some_and(|from| reaches_beyond(&segment, from)) {
                names.push(self.segments.name(&segment));
                self.segments.remove(&segment);
            }
        }
        if names.is_empty() {
            return Ok(());
        }
        names.iter().try_for_each(|name| self.segments.disk.remove(name))?;
        sync_names(&*self.segments.disk)
    }

    /// The block that a write which begins or ends at `edge` would share, if that cannot be read.
    pub fn unreadable_at(&self, edge: Offset) -> Option<Range<Offset>> {
        let block = self.segments.block_bytes();
        Some(edge - edge % block..edge.next_multiple_of(block))
            .filter(|shared| !shared.is_empty() && !self.can_read(shared))
    }

    /// Overwrites a block that still cannot be read, so that the disk can remap it. All that was in it is lost.
    pub fn give_up(&mut self, block: Range<Offset>) -> Result<(), Failure> {
        self.flush()?;
        if self.can_read(&block) {
            return Ok(());
        }
        let mut image = vec![UNREADABLE; (block.end - block.start) as usize];
        let fill_from = self.end.clamp(block.start, block.end);
        self.segments.fill(fill_from, &mut image[(fill_from - block.start) as usize..]);
        self.headers.forget(block.clone());
        self.write_blocks(block.start, &image)
    }

    fn can_read(&self, block: &Range<Offset>) -> bool {
        self.read_to_rewrite(block.start, &mut vec![0; (block.end - block.start) as usize]).unwrap_or(true)
    }

    /// Writes the fill over whatever in `span` is beyond the log's end, and not blank. Returns whether there was any.
    pub fn restore_fill(&mut self, span: Range<Offset>) -> Result<bool, Failure> {
        self.flush()?;
        let spoiled = Cursor::not_blank(&self.segments, span.start.max(self.end)..span.end, STEP_BYTES);
        spoiled.iter().try_for_each(|span| self.write_fill(span))?;
        Ok(!spoiled.is_empty())
    }

    fn write_fill(&mut self, span: &Range<Offset>) -> Result<(), Failure> {
        let mut fill = vec![0; (span.end - span.start) as usize];
        self.segments.fill(span.start, &mut fill);
        self.write(span.start, &fill, Content::Blank)
    }

    /// Spans that follow each other in the log share the journal's syncs.
    pub fn restore_padding(&mut self, spans: &[Range<Offset>]) -> Result<(), Failure> {
        for group in spans.chunk_by(|one, next| one.end <= next.start).flat_map(|run| run.chunks(MAX_PENDING))
        {
            let mut images = Vec::new();
            for span in group {
                // Until the log's end is known, a missing segment is evidence of lost entries. A new one's fill would destroy
                // that evidence.
                if span.end > self.end && self.segments.unbroken_to(span.start) < span.end {
                    continue;
                }
                self.flush()?;
                self.provide(span.clone())?;
                let zeros = vec![0; (span.end - span.start) as usize];
                images.extend(self.image(span.start, zeros.into(), Content::Blank, images.last())?);
            }
            self.write_images(&images)?;
        }
        Ok(())
    }

    /// Writes what a read shows in place of `span`, which is past the end of its file.
    pub fn restore_missing(&mut self, span: Range<Offset>) -> Result<(), Failure> {
        self.flush()?;
        self.write(span.start, &vec![UNREADABLE; (span.end - span.start) as usize], Content::Blank)
    }

    /// Writes entries into segments that exist, before the log's end is known.
    pub fn restore_entries(&mut self, start: Offset, bytes: &[u8]) -> Result<(), Failure> {
        self.flush()?;
        self.write(start, bytes, Content::Blank)
    }

    /// Creates the segments for the log to grow to `end`, and for the fill after it, which will prove where it ends.
    fn make_room(&mut self, end: Offset) -> Result<(), Failure> {
        self.provide(self.end..end.max(self.end) + HEADER_BYTES as u64)
    }

    /// The same for entries that can still be refused, and so do not get the reserve.
    pub fn grow(&mut self, end: Offset) -> Result<(), Failure> {
        self.provide_with(self.end..end.max(self.end) + HEADER_BYTES as u64, false)
    }

    /// Makes the reserve, if there is none and the disk shows room for it. A quiet log may never need another segment.
    pub fn renew_reserve(&mut self) -> Result<(), Failure> {
        let (disk, needed) = (&*self.segments.disk, reserve::SEGMENTS_TO_SPARE * self.segment_bytes);
        if !self.wants_reserve || self.is_reserve_refused || disk.free_bytes() < Some(needed) {
            return Ok(());
        }
        self.wants_reserve = !reserve::make(disk, self.segment_bytes)?;
        self.is_reserve_refused = self.wants_reserve;
        if self.wants_reserve { Ok(()) } else { sync_names(disk) }
    }

    /// How far the log can grow in the segments that there are.
    pub fn room(&self) -> u64 {
        self.segments.unbroken_to(self.end) - self.end
    }

    /// The next segment, if there is less room than is `wanted`.
    pub fn spare_wanted(&mut self, wanted: u64) -> Option<Spare> {
        let room = self.room();
        self.ordered = (room < wanted).then(|| self.spare_for(self.end + room));
        self.ordered.clone()
    }

    /// Whether the spare is still of use. It is not if the segment had to be made without it meanwhile, or the log
    /// was cut.
    pub fn still_wants(&self, spare: &Spare) -> bool {
        let is_missing = self.segments.within(spare.span.clone()).next().is_none();
        is_missing && !spare.cancelled.load(Relaxed) && spare.fill_from <= self.end.max(spare.span.start)
    }

    pub fn install(&mut self, spare: Spare) -> Result<(), Failure> {
        assert!(
            self.still_wants(&spare),
            "the spare would replace a segment, or lacks fill after the log's end"
        );
        self.remove_old_spares()?;
        self.headers.forget(spare.span.clone());
        let name = spare.segment();
        rename_to_unused(&*self.segments.disk, &spare.name, &name.to_string())?;
        self.segments.insert(name);
        if self.wants_reserve {
            self.wants_reserve = !reserve::make(&*self.segments.disk, self.segment_bytes)?;
        }
        sync_names(&*self.segments.disk)
    }

    /// Takes the segments that end by `offset` out of use, by renaming them. Up to `recyclable_bytes` are kept to be
    /// recycled. Returns the new names of the others, for another thread to remove.
    pub fn retire_up_to(&mut self, offset: Offset, recyclable_bytes: u64) -> Result<Vec<String>, Failure> {
        self.sync()?;
        let old: Vec<_> = self.segments.all().take_while(|segment| segment.end <= offset).collect();
        let (mut retired, has_renames) = (Vec::new(), !old.is_empty());
        for segment in old {
            let name = self.retire(&self.segments.name(&segment));
            let headers = self.headers.take(&segment);
            self.segments.remove(&segment);
            self.open.retain(|(start, ..)| *start != segment.start);
            if segment.end - segment.start == self.segment_bytes {
                self.recyclable.extend(name.map(|name| (name, segment.start, headers)));
            } else {
                retired.extend(name);
            }
        }
        retired.extend(self.worn.extract_if(.., |(_, end)| *end <= offset).map(|(name, _)| name));
        retired.extend(self.recycle_at_most(recyclable_bytes));
        // Otherwise a power loss could give a file its old name back after it has got the fill of a segment to come. A
        // start would not know it for a spare, and so would not empty it.
        if has_renames && !self.recyclable.is_empty() {
            sync_names(&*self.segments.disk)?;
        }
        Ok(retired)
    }

    /// Gives up the segments that wait to be recycled, beyond so many bytes of them. Returns their names.
    pub fn recycle_at_most(&mut self, bytes: u64) -> Vec<String> {
        let excess = self.recyclable.len().saturating_sub((bytes / self.segment_bytes) as usize);
        self.recyclable.drain(..excess).map(|(name, ..)| name).collect()
    }

    /// Gives a file a temporary name, and returns that. If it cannot be renamed, it is left for the next boot to
    /// find.
    pub fn retire(&mut self, name: &str) -> Option<String> {
        let retired = self.temporary_name();
        self.segments.disk.rename(name, &retired).ok().map(|()| retired)
    }

    /// Looks again at which files there are, since an open one may have been removed or replaced.
    pub fn relist(&mut self) -> Result<(), Failure> {
        self.sync()?;
        assert!(self.open.iter().all(|(.., unsynced)| !unsynced));
        self.open.clear();
        let files = self.segments.disk.list()?;
        self.segments.relist(&files);
        Ok(())
    }

    /// Includes these segments in the next sync. What a crashed process wrote may be readable, and yet not durable.
    pub fn distrust(&mut self, span: Range<Offset>) -> Result<(), Failure> {
        let segments: Vec<_> = self.segments.within(span).collect();
        segments.iter().try_for_each(|segment| self.file_to_write(segment).map(drop))
    }

    pub fn sync(&mut self) -> Result<(), Failure> {
        self.flush()?;
        self.ends = Default::default();
        if std::mem::take(&mut self.has_unsynced_names) {
            sync_names(&*self.segments.disk)?;
        }
        self.sync_files()
    }

    fn sync_files(&mut self) -> Result<(), Failure> {
        for (_, file, unsynced) in &mut self.open {
            if std::mem::take(unsynced) {
                sync_file(&**file)?;
            }
        }
        let active = self.segments.at(self.end).map(|segment| segment.start);
        self.open.retain(|(start, ..)| Some(*start) == active);
        Ok(())
    }

    /// Creates whichever segments `span` lacks, on this thread.
    fn provide(&mut self, span: Range<Offset>) -> Result<(), Failure> {
        self.provide_with(span, true)
    }

    fn provide_with(&mut self, span: Range<Offset>, may_use_reserve: bool) -> Result<(), Failure> {
        loop {
            let missing = self.segments.unbroken_to(span.start);
            if missing >= span.end {
                return Ok(());
            }
            let spare = self.spare_for(missing);
            // A spare for the same segment has the same fill. If the disk misplaced a block of it into the real
            // segment, an entry there would look as if it had never been written. So that spare is emptied first.
            let is_twin =
                |late: &mut Spare| late.span.start < spare.span.end && spare.span.start < late.span.end;
            if let Some(late) = self.ordered.take_if(is_twin) {
                self.cancel(late)?;
            }
            let spare = match spare.clone().prepare(&mut |_| {}) {
                Err(failure @ Failure::Write(_)) if failure.is_disk_full() && may_use_reserve => {
                    let name = self.temporary_name();
                    if !reserve::take(&*self.segments.disk, &name)? {
                        return Err(failure);
                    }
                    self.wants_reserve = true;
                    Spare { name, recycled_from: None, is_reserve: true, ..spare }.prepare(&mut |_| {})?
                }
                prepared => prepared?,
            };
            self.install(spare)?;
        }
    }

    fn cancel(&self, spare: Spare) -> Result<(), Failure> {
        spare.cancelled.store(true, Relaxed);
        self.empty(&spare.name)
    }

    /// Truncates a spare that will not be used. Removing it is slow, and is left for later. But a trimmed segment that
    /// a backup has linked must keep its bytes, and removing one of two names is quick.
    pub fn empty(&self, name: &str) -> Result<(), Failure> {
        let Ok(file) = self.segments.disk.open(name) else { return Ok(()) };
        if file.has_other_links()? {
            return Ok(self.segments.disk.remove(name)?);
        }
        file.set_len(0)?;
        sync_file(&*file)
    }

    fn spare_for(&mut self, offset: Offset) -> Spare {
        let span = self.segments.gap_for(offset, self.segment_bytes);
        let fill_from = self.end.min(self.unacknowledged_from.max(self.standing.commit));
        let is_usual = fill_from <= span.start && span.end - span.start == self.segment_bytes;
        let recycled = self.recyclable.pop_front_if(|(_, from, _)| is_usual && *from < span.start);
        let (name, recycled_from, headers) = match recycled {
            Some((name, from, headers)) => (name, Some(from), headers),
            None => (self.temporary_name(), None, None),
        };
        let filled_as = self.other_fill_for(&span);
        Spare {
            segments: self.segments.clone(),
            name,
            span,
            recycled_from,
            filled_as,
            headers,
            fill_from,
            is_reserve: false,
            cancelled: Default::default(),
        }
    }

    fn flush(&mut self) -> Result<(), Failure> {
        let mut images = Vec::new();
        for (span, parts) in
            std::mem::take(&mut self.pending).into_iter().filter(|(span, _)| !span.is_empty())
        {
            let bytes = if let [only] = &parts[..] { only.clone() } else { parts.concat().into() };
            assert_eq!(bytes.len() as u64, span.end - span.start);
            images.extend(self.image(span.start, bytes, Content::Entries, images.last())?);
        }
        self.write_images(&images)
    }

    /// Writes any span.
    fn write(&mut self, start: Offset, bytes: &[u8], content: Content) -> Result<(), Failure> {
        assert!(self.pending.is_empty(), "an earlier put would overtake this write");
        let image = self.image(start, Bytes::copy_from_slice(bytes), content, None)?;
        self.write_images(image.as_slice())
    }

    /// What to write for `bytes`, if anything. `previous` is yet to be written, and may end in the block where this begins.
    fn image(
        &mut self,
        start: Offset,
        bytes: Bytes,
        content: Content,
        previous: Option<&Image>,
    ) -> Result<Option<Image>, Failure> {
        let (block, end) = (self.segments.block_bytes(), start + bytes.len() as u64);
        self.found_written_to(end);
        if content == Content::Blank {
            self.headers.forget(start..end);
        }
        let mut shared: Vec<Offset> = [start, end].into_iter().filter(|edge| edge % block != 0).collect();
        if shared.is_empty() {
            return Ok(Some(Image { start, bytes, shared }));
        }
        shared.iter_mut().for_each(|edge| *edge -= *edge % block);
        shared.dedup();

        let first = start - start % block;
        let place =
            |offset: Offset, length: u64| (offset - first) as usize..(offset - first + length) as usize;
        let mut image = vec![0; (end.next_multiple_of(block) - first) as usize];
        for &at in &shared {
            if let Some(previous) = previous.filter(|previous| previous.shared.contains(&at)) {
                image[place(at, block)].copy_from_slice(&previous.block(at, block));
                continue;
            } else if let Some(read) = self.ends.get(at) {
                image[place(at, block)].copy_from_slice(read);
                continue;
            } else if self.read_to_rewrite(at, &mut image[place(at, block)])? {
                continue;
            } else if content == Content::Blank {
                return match (at + block - start) as usize {
                    skipped if skipped >= bytes.len() => Ok(None),
                    skipped => self.image(at + block, bytes.slice(skipped..), content, previous),
                };
            }
            return Err(Failure::Write(io::Error::other("a block that is to be rewritten cannot be read")));
        }
        // The write may cover the only old header in its last block. The rest of that must still show as blank.
        let last = start.max(end - end % block)..end.next_multiple_of(block);
        let is_recycled = self.segments.blank_at(last.start).recycled_after.is_some();
        if is_recycled && !last.is_empty() && Cursor::new(&self.segments).is_blank(last.clone()) {
            self.segments.fill(end, &mut image[place(end, last.end - end)]);
        }
        image[place(start, end - start)].copy_from_slice(&bytes);
        Ok(Some(Image { start: first, bytes: image.into(), shared }))
    }

    /// Returns false if the block cannot be read.
    fn read_to_rewrite(&self, at: Offset, block: &mut [u8]) -> Result<bool, Failure> {
        let Some(segment) = self.segments.at(at) else { return Ok(true) };
        let file = self.segments.disk.open(&self.segments.name(&segment))?;
        let read = (0..READ_ATTEMPTS).find_map(|_| file.read(at - segment.start, block).ok());
        block[read.unwrap_or(0)..].fill(UNREADABLE);
        if read.is_none() {
            self.segments.note_failed_block(at);
        }
        Ok(read.is_some())
    }

    fn write_blocks(&mut self, start: Offset, blocks: &[u8]) -> Result<(), Failure> {
        let end = start + blocks.len() as u64;
        assert!(
            self.segments.is_aligned(&(start..end)),
            "a write of part of a block could tear its neighbours"
        );
        self.ends.forget(start..end);
        for segment in self.segments.within(start..end).collect::<Vec<_>>() {
            let (from, to) = (start.max(segment.start), end.min(segment.end));
            let part = &blocks[(from - start) as usize..(to - start) as usize];
            match self.file_to_write(&segment)?.write(from - segment.start, part).map_err(Failure::Write) {
                // No segment may be made before the log's end is known: its fill would destroy the evidence of lost entries.
                Err(failure) if failure.is_disk_full() && self.end > 0 => {
                    let middle = split::place(&self.segments, &segment)?.ok_or(failure)?;
                    self.sync_files()?;
                    self.open.clear();
                    split::at(&mut self.segments, &segment, middle)?;
                    // All of it, since puts that are still pending count on their segments.
                    self.provide(segment)?;
                    self.write_blocks(from, part)?;
                }
                written => written.and_then(|()| self.read_back(&segment, from, part))?,
            }
        }
        Ok(())
    }

    fn file_to_write(&mut self, segment: &Range<Offset>) -> Result<&dyn File, Failure> {
        let position = match self.open.iter().position(|(start, ..)| *start == segment.start) {
            Some(position) => position,
            None => {
                if self.open.len() >= MAX_OPEN_FILES {
                    self.sync_files()?;
                }
                self.open.push((
                    segment.start,
                    self.segments.disk.open(&self.segments.name(segment))?,
                    false,
                ));
                self.open.len() - 1
            }
        };
        assert!(self.open.len() <= MAX_OPEN_FILES);
        self.open[position].2 = true;
        Ok(&*self.open[position].1)
    }
}
