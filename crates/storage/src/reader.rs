//! Reads the log and the checkpoints from any thread, and verifies all that it reads. So damaged bytes never reach a
//! client or a peer.

use crate::bulk::{BULKY_BYTES, BulkGate, BulkTurn};
use crate::checkpoint::Checkpoints;
use crate::cursor::Cursor;
use crate::entry::{Entry, entries};
use crate::scan::{self, Findings};
use crate::segments::Segments;
use bytes::Bytes;
use caulk_consensus::{Batch, EntryId, EntryRange, Holdings, Offset};
use std::ops::Range;
use std::sync::Arc;

/// Bytes that failed their check. They may not be damaged, since a reader can race with a cut or a trim. So whoever
/// meets them tells the node, which reads them again on its own thread, and repairs them if need be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspect {
    /// The entry that begins at, or covers, this offset.
    Log(Offset),
    /// One chunk of a checkpoint.
    Checkpoint {
        /// The entry that the checkpoint was cut at.
        at: EntryId,
        /// The chunk's number. The manifest is 0.
        chunk: u32,
    },
}

/// Why a read gave nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadError {
    /// This node does not hold it: it is trimmed, beyond the end, or a known hole.
    Absent,
    /// The node was thought to hold it, but it failed its check.
    Suspect(Suspect),
}

/// Reads what a node held when the reader was made.
#[derive(Clone)]
pub struct Reader {
    pub(crate) segments: Segments,
    pub(crate) checkpoints: Checkpoints,
    pub(crate) holdings: Holdings,
    pub(crate) turn: Option<BulkTurn>,
}

impl Reader {
    /// Has it wait at `gate` before its first bulky entry. It then has the turn until it is dropped, so it is fit only for one job.
    pub fn behind(self, gate: Arc<BulkGate>) -> Reader {
        Reader { turn: Some(BulkTurn::new(gate)), ..self }
    }

    /// Waits for that turn, for an entry that is bulky only once it is decoded.
    pub fn take_bulk_turn(&self) {
        self.turn.iter().for_each(BulkTurn::take);
    }

    /// If so, it must wait for no other job.
    pub fn has_bulk_turn(&self) -> bool {
        self.turn.as_ref().is_some_and(BulkTurn::is_held)
    }

    /// The entries that follow `after`: at least one, about `bytes` of them, and none that ends past `until`.
    pub fn batch(&self, after: EntryId, until: Offset, bytes: u64) -> Result<Batch, ReadError> {
        let range = self.holdings.after(after).ok_or(ReadError::Absent)?;
        // A batch that ends on a block boundary lets the follower append the next one without going through the
        // repair journal.
        let (block, enough) = (self.segments.block_bytes(), after.end.saturating_add(bytes));
        let mut cursor = Cursor::towards(&self.segments, enough.min(until).min(range.last.end));
        cursor.turn = self.turn.as_ref();
        read(&mut cursor, range, until, |end| end >= enough && end % block == 0)
    }

    /// The entries that touch `span`, as far as they are all held and of one leader.
    pub fn span(&self, span: Range<Offset>) -> Result<Batch, ReadError> {
        let range = self.holdings.at(span.start).ok_or(ReadError::Absent)?;
        self.span_in(range, span, Cursor::new(&self.segments))
    }

    /// The same, but it begins with one read of all of `span`, for a disk that allows few reads.
    pub fn sweep(&self, span: Range<Offset>) -> Result<Batch, ReadError> {
        let range = self.holdings.at(span.start).ok_or(ReadError::Absent)?;
        let mut cursor = Cursor::new(&self.segments);
        cursor.bytes(span.start..span.end.min(range.last.end));
        self.span_in(range, span, cursor)
    }

    fn span_in<'a>(
        &'a self,
        range: EntryRange,
        span: Range<Offset>,
        mut cursor: Cursor<'a>,
    ) -> Result<Batch, ReadError> {
        cursor.turn = self.turn.as_ref();
        let first = cursor.previous_in(&range, span.start).filter(|entry| entry.header.id.end > span.start);
        let after = first.ok_or(ReadError::Suspect(Suspect::Log(span.start)))?.parent;
        read(&mut cursor, EntryRange { after, ..range }, range.last.end, |end| end >= span.end)
    }

    /// The entry that covers `offset`.
    pub fn entry_at(&self, offset: Offset) -> Result<Entry, ReadError> {
        entries(&self.span(offset..offset + 1)?).next().ok_or(ReadError::Absent)
    }

    /// An entry that did not fit into its segment begins the next one, and a seal lies at the offset that it
    /// names.
    pub fn entry_written_at(&self, offset: Offset) -> Result<Entry, ReadError> {
        let entry = self.entry_at(offset)?;
        if matches!(entry.content, crate::Content::Seal) { self.entry_at(entry.id.end) } else { Ok(entry) }
    }

    /// The intact entries of `range` that begin in `span`, whether or not the node holds them. Damage is passed over.
    pub fn intact_in(&self, range: &EntryRange, mut span: Range<Offset>) -> Vec<Batch> {
        let mut cursor = Cursor::towards(&self.segments, span.end);
        let next = || {
            cursor.batch_in(range, span.clone(), u64::MAX).inspect(|batch| span.start = batch.range.last.end)
        };
        std::iter::from_fn(next).collect()
    }

    /// A checkpoint's chunks, in order.
    pub fn checkpoint(&self, at: EntryId) -> impl Iterator<Item = Result<Bytes, ReadError>> + use<> {
        self.chunks(at, 1..u32::MAX)
    }

    /// The size of a checkpoint's chunks together, or zero if its manifest cannot be read.
    pub fn checkpoint_bytes(&self, at: EntryId) -> u64 {
        self.checkpoints.bytes(at)
    }

    /// The number of a checkpoint's last chunk.
    pub fn last_chunk(&self, at: EntryId) -> Result<u32, ReadError> {
        self.checkpoints.last_chunk(at).ok_or(ReadError::Suspect(Suspect::Checkpoint { at, chunk: 0 }))
    }

    /// The number of the chunk that follows about `bytes` of them from `first` on, and the size of those. `first` must exist.
    pub fn chunks_within(&self, at: EntryId, first: u32, bytes: u64) -> Result<(u32, u64), ReadError> {
        self.checkpoints
            .within(at, first, bytes)
            .ok_or(ReadError::Suspect(Suspect::Checkpoint { at, chunk: 0 }))
    }

    /// These chunks of a checkpoint, as far as it has them. Chunk 0 is the manifest.
    pub fn chunks(
        &self,
        at: EntryId,
        numbers: Range<u32>,
    ) -> impl Iterator<Item = Result<Bytes, ReadError>> + use<> {
        let suspect = move |chunk| ReadError::Suspect(Suspect::Checkpoint { at, chunk });
        self.checkpoints.read(at, numbers).map(move |chunk| chunk.map_err(suspect))
    }

    /// For the scrubber: checks the held entries that touch `span`, and their padding. If all is well, returns `span`
    /// widened to whole entries, so that the next check need not read a large entry again. Otherwise returns the entries
    /// that looked wrong.
    pub fn verify(&self, span: Range<Offset>) -> Result<Range<Offset>, Vec<EntryRange>> {
        let mut findings = Findings::default();
        self.holdings
            .touching(span.clone())
            .for_each(|range| scan::check(&self.segments, range, span.clone(), &mut findings));
        let intact = findings.intact.clone().unwrap_or(span.clone());
        if findings.is_empty() {
            return Ok(span.start.min(intact.start)..span.end.max(intact.end));
        }
        Err(findings.holes.into_iter().chain(findings.bad_padding.iter().map(|bad| bad.entry)).collect())
    }

    /// For the scrubber: whether `span` is all blank.
    pub fn is_blank(&self, span: Range<Offset>) -> bool {
        Cursor::not_blank(&self.segments, span, u64::MAX).is_empty()
    }
}

/// Reads from the start of `range`. Damage after the first entry only ends the batch early.
fn read(
    cursor: &mut Cursor,
    range: EntryRange,
    until: Offset,
    enough: impl Fn(Offset) -> bool,
) -> Result<Batch, ReadError> {
    let (mut last, mut bytes) = (range.after, Vec::new());
    let mut error = ReadError::Absent;
    while last != range.last && (bytes.is_empty() || !enough(last.end)) && last.end < until {
        let next = cursor
            .intact(last.end, range.last.end)
            .filter(|entry| entry.parent == last && entry.is_in(&range));
        let Some(header) = next.map(|entry| entry.header) else {
            error = ReadError::Suspect(Suspect::Log(last.end));
            break;
        };
        if header.id.end > until {
            break;
        }
        // In a client's job, a bulky entry is a batch by itself.
        if cursor.turn.is_some() && header.stride() as u64 > BULKY_BYTES {
            if bytes.is_empty() {
                (bytes, last) = (cursor.take_entry(&header), header.id);
            }
            break;
        }
        cursor.copy_entry(&header, &mut bytes);
        last = header.id;
    }
    assert_eq!(bytes.len() as u64, last.end - range.after.end);
    EntryRange::between(range.after, last)
        .map(|range| Batch { range, bytes: bytes.into(), configurations: Vec::new() })
        .ok_or(error)
}
