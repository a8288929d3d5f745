//! Reads absent values from a checkpoint and the log after it. All of this runs in jobs.
//!
//! Any checkpoint will do from which the log leads on, so it does not matter if repair replaces it meanwhile. A version that is in
//! neither had been replaced before that checkpoint, and no state from then on has it.
//!
//! One way serves a single value and all of them. Where the values that are sought lie close together, reads grow long. The chunk that
//! has a key is found by bisection, and what that learns is kept for the next.
//!
//! A *thorough* sweep instead reads every chunk and every entry, as a start without an index does, and so finds any damage there.
//! One reader leaves the disk idle while it hashes and copies. So where writes wait for the sweep, it is cut into *pieces*, of which
//! the job's [`Pace`] reads a few at once.

use crate::job::{Pace, Unpaced, decode_ahead};
use caulk_consensus::{Batch, EntryId};
use caulk_kv::{ChunkPlace, Malformed, Record, Revision, fill_from_chunk, fill_from_entry};
use caulk_storage::{Content, ReadError, Reader, entries, expand_chunk};
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

/// Two entries are read together if they lie less than this part of an I/O unit apart.
const GAPS_PER_IO_UNIT: u64 = 16;
/// A read of chunks is followed by a longer one if each had this many of the values, or if those were this part of it.
const DENSE_VALUES_PER_CHUNK: usize = 2;
const DENSE_DIVISOR: u64 = 4;
/// Finding a piece's end costs about two entries. Its reader holds only one I/O unit at a time.
const IO_UNITS_PER_PIECE: u64 = 16;

/// Where the chunks that have been read lie, by their checkpoint's end and their number. Clones share it.
#[derive(Clone, Default)]
pub(super) struct Places(Arc<Mutex<BTreeMap<(u64, u32), ChunkPlace>>>);

impl Places {
    pub fn is_same(&self, other: &Places) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

/// Records whose values are to be read.
#[derive(Default)]
pub(super) struct Sought {
    /// The checkpoint for which they are divided and sorted.
    base: Option<EntryId>,
    in_checkpoint: VecDeque<Record>,
    in_log: VecDeque<Record>,
    /// For a thorough sweep that has yet to end: the next chunk, and the last entry that it has read.
    unread: Option<(u32, EntryId)>,
    /// The last read failed. It is tried again by itself, since pieces would each time read much that comes after it.
    is_stuck: bool,
}

/// A part of a thorough sweep that can be read without the rest.
struct Piece {
    /// Where the sweep stands before it, and after it.
    from: (u32, EntryId),
    to: (u32, EntryId),
    /// Clones of the records that may be in it.
    sought: VecDeque<Record>,
    /// How many of the sweep's records are in no later piece: of the checkpoint, and of the log.
    settled: (usize, usize),
}

impl Sought {
    pub fn new(records: Vec<Record>) -> Sought {
        Sought { in_checkpoint: records.into(), ..Sought::default() }
    }

    pub fn thoroughly(self) -> Sought {
        Sought { unread: Some((1, EntryId::GENESIS)), ..self }
    }

    pub fn is_done(&self) -> bool {
        self.len() == 0 && self.unread.is_none()
    }

    pub fn len(&self) -> usize {
        self.in_checkpoint.len() + self.in_log.len()
    }

    /// Passes over the one whose read has just failed. Returns false if it was not begun, so that none can be read.
    pub fn skip(&mut self) -> bool {
        self.base.is_some() && self.in_checkpoint.pop_front().or_else(|| self.in_log.pop_front()).is_some()
    }

    fn divide(&mut self, base: EntryId, revision: Revision) {
        let all = std::mem::take(&mut self.in_checkpoint).into_iter().chain(std::mem::take(&mut self.in_log));
        let (mut old, mut new): (Vec<_>, Vec<_>) =
            all.filter(Record::is_wanted).partition(|record| record.revision() <= revision);
        old.sort_by(|a, b| a.key().cmp(b.key()));
        new.sort_by_cached_key(Record::offset);
        let unread = self.unread.map(|_| (1, base));
        *self = Sought {
            base: Some(base),
            in_checkpoint: old.into(),
            in_log: new.into(),
            unread,
            is_stuck: false,
        };
    }
}

pub(super) struct Sources<'a> {
    pub reader: Reader,
    /// The checkpoint, or `EntryId::GENESIS` for none.
    pub base: EntryId,
    /// Every absent value was written by this entry, or an earlier one.
    pub newest: EntryId,
    pub places: Places,
    pub io_unit: u64,
    /// The reading ends once this is used up.
    pub bytes_left: u64,
    pub pace: &'a mut dyn Pace,
}

/// Bytes that verify but cannot be decoded are as good as absent.
fn absent(_: Malformed) -> ReadError {
    ReadError::Absent
}

impl Sources<'_> {
    /// Takes records out of `sought` as it comes to them. If it fails, the first that is left is the one that it could not read.
    pub fn fill(&mut self, sought: &mut Sought) -> Result<(), ReadError> {
        self.divide(sought)?;
        if let Some((chunk, entry)) = &mut sought.unread {
            sought.is_stuck = true;
            let last_chunk = self.last_chunk()?;
            if self.read_chunks(chunk, last_chunk, &mut sought.in_checkpoint)?
                && self.read_log_after(entry, &mut sought.in_log)?
            {
                *sought = Sought { base: sought.base, ..Sought::default() };
            }
            sought.is_stuck = false;
            return Ok(());
        }
        // The checkpoint comes first. It has the old values, which a write must copy, and it is better that its damage be found soon.
        self.fill_from_checkpoint(&mut sought.in_checkpoint)?;
        self.fill_from_log(&mut sought.in_log)
    }

    /// Takes a thorough sweep on by pieces, for as long as `goes_on` says. It stops before a piece that cannot be read, and leaves
    /// it to [`Self::fill`] to say why.
    pub fn hurry(&mut self, sought: &mut Sought, mut goes_on: impl FnMut() -> bool) {
        let is_ready = !sought.is_stuck && self.divide(sought).is_ok();
        let Some(mut reached) = sought.unread.filter(|_| is_ready) else { return };
        let (shared, mut unpaced) = (self.for_another_thread(), Unpaced);
        let (mut cutter, mut cut_to, mut settled) =
            (shared(self.newest, &mut unpaced), (reached, (0, 0)), (0, 0));
        let pieces = std::iter::from_fn(|| {
            let cut = goes_on().then(|| cutter.cut_piece(sought, cut_to.0, cut_to.1))?.ok()?;
            cut.inspect(|(piece, _)| cut_to = (piece.to, piece.settled))
        });
        // It has been paid for by then.
        let read = move |Piece { from: (mut chunk, mut entry), to, mut sought, settled }| {
            let mut unpaced = Unpaced;
            let mut sources = shared(to.1, &mut unpaced);
            sources.read_chunks(&mut chunk, to.0 - 1, &mut sought)?;
            sources.read_log_after(&mut entry, &mut sought).map(|_| (to, settled))
        };
        let outcome = decode_ahead(self.pace, pieces, read, |read| read.map(|it| (reached, settled) = it));
        (sought.unread, sought.is_stuck) = (Some(reached), outcome.is_err());
        sought.in_checkpoint.drain(..settled.0);
        sought.in_log.drain(..settled.1);
    }

    /// Makes the same sources anew, as far as a given entry.
    fn for_another_thread(&self) -> impl Fn(EntryId, &mut Unpaced) -> Sources + Clone + Send + use<> {
        let (reader, base, places, io_unit) =
            (self.reader.clone(), self.base, self.places.clone(), self.io_unit);
        move |newest, pace| {
            let (reader, places) = (reader.clone(), places.clone());
            Sources { reader, base, newest, places, io_unit, bytes_left: u64::MAX, pace }
        }
    }

    /// The piece that begins `from` there, and how many bytes it costs. Earlier ones have `settled` so many of the records.
    fn cut_piece(
        &mut self,
        sought: &Sought,
        from: (u32, EntryId),
        settled: (usize, usize),
    ) -> Result<Option<(Piece, u64)>, ReadError> {
        let (size, last_chunk) = (IO_UNITS_PER_PIECE * self.io_unit, self.last_chunk()?);
        let (old, new) = (&sought.in_checkpoint, &sought.in_log);
        if from.0 <= last_chunk {
            let (next, bytes) = self.reader.chunks_within(self.base, from.0, size)?;
            let (place, left) = ((next <= last_chunk).then_some(next), self.bytes_left);
            let place = place.map_or(Ok(ChunkPlace::AfterKeys), |next| self.place(next))?;
            let end = old.partition_point(|record| place.is_beyond(record.key())).max(settled.0);
            let sought = old.range(settled.0..end).cloned().collect();
            let piece = Piece { from, to: (next, from.1), sought, settled: (end, settled.1) };
            return Ok(Some((piece, bytes + (left - self.bytes_left))));
        }
        if from.1.end >= self.newest.end {
            return Ok(None);
        }
        let end = self.newest.end.min(from.1.end + size);
        let last = self.reader.span(end - 1..end)?.range;
        let before = |offset| new.partition_point(|record| record.offset() < offset).max(settled.1);
        // If the last entry is a seal, the records that name its place are in the entry after it.
        let sought = new.range(settled.1..before(last.last.end)).cloned().collect();
        let piece =
            Piece { from, to: (from.0, last.last), sought, settled: (settled.0, before(last.after.end)) };
        Ok(Some((piece, last.last.end - from.1.end + 2 * last.bytes())))
    }

    fn divide(&mut self, sought: &mut Sought) -> Result<(), ReadError> {
        if sought.base != Some(self.base) {
            sought.divide(self.base, self.revision()?);
        }
        Ok(())
    }

    fn last_chunk(&self) -> Result<u32, ReadError> {
        if self.base == EntryId::GENESIS { Ok(0) } else { self.reader.last_chunk(self.base) }
    }

    /// Returns whether it has come to the `last`.
    fn read_chunks(
        &mut self,
        next: &mut u32,
        last: u32,
        sought: &mut VecDeque<Record>,
    ) -> Result<bool, ReadError> {
        if *next > last {
            return Ok(true);
        }
        // Chunks are read ahead, so it asks for no more than it may use.
        let end = self.reader.chunks_within(self.base, *next, self.bytes_left)?.0.min(last + 1);
        let (mut chunks, mut unpaid) = (self.reader.chunks(self.base, *next..end), 0);
        while *next < end {
            let chunk = chunks.next().ok_or(ReadError::Absent)??;
            unpaid += chunk.len() as u64;
            let chunk = expand_chunk(chunk);
            self.learn(*next, &chunk)?;
            fill_from_chunk(&chunk, sought).map_err(absent)?;
            *next += 1;
            if unpaid >= self.io_unit || *next == end {
                self.pay(std::mem::take(&mut unpaid));
            }
        }
        Ok(*next > last)
    }

    /// Returns whether it has come to the end.
    fn read_log_after(
        &mut self,
        last: &mut EntryId,
        sought: &mut VecDeque<Record>,
    ) -> Result<bool, ReadError> {
        while last.end < self.newest.end && self.bytes_left > 0 {
            let batch = self.reader.batch(*last, self.newest.end, self.io_unit)?;
            self.fill_from_batch(&batch, sought)?;
            *last = batch.range.last;
        }
        Ok(last.end >= self.newest.end)
    }

    fn fill_from_batch(&mut self, batch: &Batch, sought: &mut VecDeque<Record>) -> Result<(), ReadError> {
        self.pay(batch.range.bytes());
        entries(batch).try_for_each(|entry| match entry.content {
            Content::Data(payload) => fill_from_entry(&payload, sought).map_err(absent),
            _ => Ok(()),
        })
    }

    fn revision(&mut self) -> Result<Revision, ReadError> {
        match (self.base != EntryId::GENESIS).then(|| self.place(1)).transpose()? {
            None => Ok(Revision(0)),
            Some(ChunkPlace::Summary(revision)) => Ok(revision),
            Some(_) => Err(ReadError::Absent),
        }
    }

    /// The first record that is still wanted, unless enough has been read.
    fn next(&self, sought: &mut VecDeque<Record>) -> Option<Record> {
        while sought.pop_front_if(|record| !record.is_wanted()).is_some() {}
        sought.front().filter(|_| self.bytes_left > 0).cloned()
    }

    fn pay(&mut self, bytes: u64) {
        self.pace.spend(bytes);
        self.bytes_left = self.bytes_left.saturating_sub(bytes);
    }

    fn fill_from_checkpoint(&mut self, sought: &mut VecDeque<Record>) -> Result<(), ReadError> {
        while let Some(first) = self.next(sought) {
            let (mut number, mut count) = (self.locate(first.key())?, 1);
            loop {
                let (before, mut read, mut found) = (sought.len(), 0, 0);
                for chunk in self.reader.chunks(self.base, number..number + count) {
                    let chunk = chunk?;
                    read += chunk.len() as u64;
                    let chunk = expand_chunk(chunk);
                    self.learn(number, &chunk)?;
                    found += fill_from_chunk(&chunk, sought).map_err(absent)?;
                    number += 1;
                }
                self.pay(read);
                let is_dense = before - sought.len() >= DENSE_VALUES_PER_CHUNK * count as usize
                    || found > read / DENSE_DIVISOR;
                if !is_dense || self.next(sought).is_none() {
                    break;
                }
                count = if read <= self.io_unit / 2 { 2 * count } else { count };
            }
            // Its key may lie between two chunks.
            while sought.pop_front_if(|record| record.key() == first.key()).is_some() {}
        }
        Ok(())
    }

    /// The last chunk that `key` could be in.
    fn locate(&mut self, key: &[u8]) -> Result<u32, ReadError> {
        let (mut low, mut high) = (1, self.reader.last_chunk(self.base)?);
        while low < high {
            let middle = low + (high - low).div_ceil(2);
            if self.place(middle)?.is_beyond(key) { high = middle - 1 } else { low = middle }
        }
        Ok(low)
    }

    fn place(&mut self, number: u32) -> Result<ChunkPlace, ReadError> {
        let known = self.places.0.lock().expect("never poisoned").get(&(self.base.end, number)).cloned();
        if let Some(place) = known {
            return Ok(place);
        }
        let chunk = self.reader.chunks(self.base, number..number + 1).next().ok_or(ReadError::Absent)??;
        self.pay(chunk.len() as u64);
        self.learn(number, &expand_chunk(chunk))
    }

    fn learn(&self, number: u32, chunk: &[u8]) -> Result<ChunkPlace, ReadError> {
        let place = ChunkPlace::of(chunk).map_err(absent)?;
        self.places.0.lock().expect("never poisoned").insert((self.base.end, number), place.clone());
        Ok(place)
    }

    fn fill_from_log(&mut self, sought: &mut VecDeque<Record>) -> Result<(), ReadError> {
        // An entry that did not fit into its segment lies beyond the offset that it names.
        let mut reached = self.base.end;
        while let Some(start) = self.next(sought).map(|first| first.offset().max(reached)) {
            if start >= self.newest.end {
                sought.pop_front();
                continue;
            }
            let mut last = start;
            for offset in
                sought.iter().map(Record::offset).take_while(|&offset| offset < start + self.io_unit)
            {
                if offset > last + self.io_unit / GAPS_PER_IO_UNIT {
                    break;
                }
                last = last.max(offset);
            }
            let batch = self.reader.span(start..last + 1)?;
            self.fill_from_batch(&batch, sought)?;
            reached = batch.range.last.end;
        }
        Ok(())
    }
}
