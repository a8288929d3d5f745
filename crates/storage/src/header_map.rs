//! Remembers which blocks of each segment have got a header or a milestone, so that it can be recycled without being read.
//!
//! Only appends are noted. Any other write to a segment, or any damage that is found in it, ends that knowledge, and the segment is
//! then read before it is recycled. A header that rots unnoticed makes a blank block look written, which errs on the safe side
//! (journal/recycling-segments.md).
//!
//! The maps are saved now and then, for the next start. Anything may have happened to the log in between, so a map names the entries
//! that it is of, and counts only if the node holds them all. Like an index, the files are never repaired, and may be deleted.

use crate::entry::{self, HEADER_BYTES};
use crate::envelope::{self, Purpose};
use crate::segments::Segments;
use crate::{ClusterId, Disk};
use caulk_consensus::{EntryId, Holdings, Offset};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

/// They are written in turn, so that a power loss leaves one. The first number is that of the layout.
pub const MAP_FILES: [&str; 2] = ["header-maps-1-a", "header-maps-1-b"];

/// Of one segment.
#[derive(Clone, Serialize, Deserialize)]
pub struct HeaderMap {
    span: Range<Offset>,
    /// The end of the last append that touched it. An entry's id fixes every byte of the log before it.
    last: EntryId,
    /// For each block: whether a header lies wholly within it, or a milestone begins it.
    bits: Vec<u8>,
    #[serde(skip)]
    is_unsaved: bool,
}

impl HeaderMap {
    pub fn has_header(&self, block: u64) -> bool {
        self.bits.get(block as usize / 8).is_some_and(|bits| bits & 1 << (block % 8) != 0)
    }

    fn note(&mut self, block: u64) {
        self.bits[block as usize / 8] |= 1 << (block % 8);
    }

    /// How many blocks have one.
    pub fn blocks(&self) -> u64 {
        self.bits.iter().map(|bits| u64::from(bits.count_ones())).sum()
    }

    fn is_complete(&self) -> bool {
        self.last.end >= self.span.end
    }

    /// Whether entries are `held` that lead from the segment's start to `last`, without a hole.
    fn is_of(&self, held: &Holdings) -> bool {
        let mut run = std::iter::successors(held.at(self.span.start), |range| held.after(range.last));
        run.any(|range| range.contains(self.last))
    }
}

/// Those of the segments that have been appended to from their first byte on, by where they end.
#[derive(Default)]
pub struct HeaderMaps {
    maps: BTreeMap<Offset, HeaderMap>,
    /// That of the next save.
    sequence: u64,
    /// Some are of an earlier run, and their segments may have been damaged since.
    pub has_adopted: bool,
}

impl HeaderMaps {
    /// The entries in `bytes` are being appended at `start`.
    pub fn note_append(&mut self, segments: &Segments, start: Offset, bytes: &[u8]) {
        let (block_bytes, span) = (segments.block_bytes(), start..start + bytes.len() as u64);
        let (mut headers, mut last) = (entry::headers(start, bytes).peekable(), EntryId::GENESIS);
        for segment in segments.within(span.clone()) {
            if start <= segment.start {
                let bits = vec![0; (segment.end - segment.start).div_ceil(8 * block_bytes) as usize];
                self.maps
                    .insert(segment.end, HeaderMap { span: segment.clone(), last, bits, is_unsaved: true });
            }
            let mut map = self.maps.get_mut(&segment.end).filter(|map| map.span == segment);
            while let Some(header) = headers.next_if(|header| header.start < segment.end) {
                last = header.id;
                let is_in_one_block = header.start % block_bytes + HEADER_BYTES as u64 <= block_bytes;
                if let Some(map) = map.as_mut().filter(|_| is_in_one_block) {
                    map.note((header.start - segment.start) / block_bytes);
                }
            }
            let Some(map) = map else { continue };
            map.last = last;
            let appended = start.max(segment.start).next_multiple_of(block_bytes)..span.end.min(segment.end);
            for at in appended.step_by(block_bytes as usize) {
                if bytes[(at - start) as usize..].starts_with(&segments.cluster.milestone(at)) {
                    map.note((at - segment.start) / block_bytes);
                }
            }
        }
    }

    /// The log now ends at `end`, which may be beyond where it did.
    pub fn note_cut(&mut self, end: Offset) {
        self.maps.retain(|_, map| map.is_complete() && map.span.end <= end);
    }

    /// Nothing is known any more of the segments that touch `span`.
    pub fn forget(&mut self, span: Range<Offset>) {
        self.maps.retain(|&end, &mut HeaderMap { span: Range { start, .. }, .. }| {
            end <= span.start || span.end <= start
        });
    }

    /// The segment has been trimmed, and so have all before it.
    pub fn take(&mut self, segment: &Range<Offset>) -> Option<HeaderMap> {
        let map = self.maps.remove(&segment.end).filter(|map| map.span == *segment);
        self.forget(0..segment.end);
        map
    }

    /// How much of the log has a complete map that the next start would lack.
    pub fn unsaved_bytes(&self) -> u64 {
        let unsaved = self.maps.values().rev().take_while(|map| map.is_unsaved);
        unsaved.filter(|map| map.is_complete()).map(|map| map.span.end - map.span.start).sum()
    }

    /// All that are complete. They count as saved from now on, since nothing but time rests on that.
    pub fn for_saving(&mut self) -> SavedMaps {
        let complete = self.maps.values_mut().filter(|map| map.is_complete());
        let maps = complete.map(|map| {
            map.is_unsaved = false;
            map.clone()
        });
        self.sequence += 1;
        SavedMaps { sequence: self.sequence - 1, maps: maps.collect() }
    }

    /// Takes over the maps of an earlier run, as far as they are of entries that are `held`.
    ///
    /// Trimmed segments wait some seconds to be deleted, and are the first to be recycled. Their entries are no longer held. But all the
    /// maps of one save are of one history, so a later one vouches for them.
    pub fn adopt(&mut self, saved: SavedMaps, held: &Holdings, trim: Offset) {
        (self.sequence, self.has_adopted) = (saved.sequence + 1, true);
        let vouched_to =
            saved.maps.iter().rfind(|map| map.is_of(held)).map_or(0, |map| map.span.start.min(trim));
        for map in saved.maps.into_iter().filter(|map| map.span.start < vouched_to || map.is_of(held)) {
            self.maps.entry(map.span.end).or_insert(map);
        }
    }
}

/// What one of the [`MapFiles`] holds.
#[derive(Serialize, Deserialize)]
pub struct SavedMaps {
    sequence: u64,
    maps: Vec<HeaderMap>,
}

/// Where the maps of headers are kept between runs. Any thread may use it.
pub struct MapFiles {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) cluster: ClusterId,
}

impl MapFiles {
    /// The newer of those that are intact.
    pub fn read(&self) -> Option<SavedMaps> {
        let read = |name: &str| {
            let bytes = envelope::read(&*self.disk.open(name).ok()?, 0, self.disk.block_bytes()).ok()??;
            envelope::open::<SavedMaps>(Purpose::HeaderMaps(self.cluster), &bytes)
        };
        MAP_FILES.into_iter().filter_map(read).max_by_key(|saved| saved.sequence)
    }

    /// Overwrites the older.
    pub fn write(&self, saved: &SavedMaps) -> io::Result<()> {
        let file = self.disk.create(MAP_FILES[saved.sequence as usize % MAP_FILES.len()])?;
        file.write(0, &envelope::seal(Purpose::HeaderMaps(self.cluster), saved, self.disk.block_bytes()))?;
        file.sync()
    }
}
