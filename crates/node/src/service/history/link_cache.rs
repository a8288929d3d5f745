//! The [`Links`] of those stretches of the log that the pages of lists have gone backwards through.
//!
//! The other pages of a list pass through the same stretches, and so do all lists at about the same time. So whichever job
//! comes first reads a whole stretch, and the others find a key's old version with one read, however often it has changed.
//! One that comes during that read waits for it. Lists that begin together would otherwise stay in step, and each read everything.
//! Committed log never changes, but in a forced recovery, which forgets this with the views.

use super::History;
use caulk_kv::{Links, LogOffset, Revision, Search};
use caulk_storage::{ReadError, entries};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

/// Some 1.4 million changes.
const IO_UNITS_OF_LINKS: u64 = 32;
/// A place in the map, and the allocator's rounding.
const BYTES_PER_STRETCH: u64 = 64;
const MAX_REVISIONS: usize = 1024;

/// Clones share it. It is locked only for a moment at a time, since on a busy machine all jobs would wait for one that is not running.
#[derive(Clone, Default)]
pub(in crate::service) struct LinkCache(Arc<Mutex<Known>>);

#[derive(Default)]
struct Known {
    /// By where each begins. All are as long as a short read.
    stretches: BTreeMap<LogOffset, Stretch>,
    bytes: u64,
    /// Where the entry was written that led on from each.
    first_changes: BTreeMap<Revision, LogOffset>,
}

#[derive(Default)]
struct Stretch {
    /// Empty while a job reads it.
    links: Arc<OnceLock<Links>>,
    bytes: u64,
}

impl LinkCache {
    fn known(&self) -> MutexGuard<'_, Known> {
        self.0.lock().expect("a panic ends the process")
    }

    /// `None` if it would not be kept.
    fn place_for(&self, start: LogOffset, most_bytes: u64) -> Option<Arc<OnceLock<Links>>> {
        let known = &mut *self.known();
        let has_room = known.bytes < most_bytes / 8 * 7 || known.stretches.range(..=start).next().is_some();
        has_room.then(|| known.stretches.entry(start).or_default().links.clone())
    }

    /// The oldest stretches make way, since every search begins with the newest.
    fn charge(&self, start: LogOffset, links: &Links, most_bytes: u64) {
        let known = &mut *self.known();
        if let Some(stretch) = known.stretches.get_mut(&start).filter(|stretch| stretch.bytes == 0) {
            stretch.bytes = links.bytes() + BYTES_PER_STRETCH;
            known.bytes += stretch.bytes;
        }
        while known.bytes > most_bytes {
            known.bytes -= known.stretches.pop_first().map_or(0, |(_, oldest)| oldest.bytes);
        }
    }
}

/// Takes one search backwards through the cache.
pub(in crate::service) struct Shortcut {
    cache: LinkCache,
    revision: Revision,
    first_change: Option<LogOffset>,
}

impl Shortcut {
    pub fn new(cache: &LinkCache, revision: Revision) -> Shortcut {
        Shortcut { cache: cache.clone(), revision, first_change: None }
    }

    /// Moves the trail that stands at `offset` on, if it can, and returns how many bytes of log it has read for that.
    pub(super) fn take(
        &mut self,
        offset: LogOffset,
        search: &mut Search,
        log: &History,
    ) -> Result<Option<u64>, ReadError> {
        let first_change = match self.first_change {
            Some(known) => known,
            None => *self.first_change.insert(self.find_first_change(log)?),
        };
        let read = if offset >= first_change { self.read_stretch(offset, log) } else { 0 };
        let mut last: Option<(LogOffset, Arc<OnceLock<Links>>)> = None;
        let link_of = |key: &[u8], at| {
            let start = at - at % log.short_read();
            if last.as_ref().is_none_or(|&(known, _)| known != start) {
                last = Some((start, self.cache.known().stretches.get(&start)?.links.clone()));
            }
            last.as_ref()?.1.get()?.get(key, at)
        };
        Ok(search.skip_backwards(first_change, link_of).then_some(read))
    }

    fn find_first_change(&self, log: &History) -> Result<LogOffset, ReadError> {
        if let Some(&offset) = self.cache.known().first_changes.get(&self.revision) {
            return Ok(offset);
        }
        let (_, first) =
            log.revisions_from(Revision(self.revision.0 + 1))?.next().ok_or(ReadError::Absent)??;
        let first_changes = &mut self.cache.known().first_changes;
        if first_changes.len() >= MAX_REVISIONS {
            first_changes.pop_first();
        }
        first_changes.insert(self.revision, first.offset());
        Ok(first.offset())
    }

    /// Returns the bytes read: none if the stretch around `offset` is known, is still being written, or would not be kept.
    fn read_stretch(&self, offset: LogOffset, log: &History) -> u64 {
        let (start, most_bytes) = (offset - offset % log.short_read(), IO_UNITS_OF_LINKS * log.io_unit);
        let stretch = start..start + log.short_read();
        // Another job may be reading this stretch, and be waiting for the turn that this one has.
        let place = (stretch.end <= log.end.end && !log.reader.has_bulk_turn())
            .then(|| self.cache.place_for(start, most_bytes));
        let Some(place) = place.flatten() else { return 0 };
        let mut read = 0;
        place.get_or_init(|| {
            // Damage only leaves links out. If the search needs such an entry, it reads that, and finds out.
            let batch = log.reader.span(stretch.clone()).ok();
            read = batch.as_ref().map_or(0, |batch| batch.bytes.len() as u64);
            let changes = batch
                .iter()
                .flat_map(entries)
                .filter_map(|entry| log.abridged_effects(&entry.content).ok()?);
            // A link could be taken for that of an omitted key with the same hash.
            let links = Links::of(stretch, changes.filter(|effects| !effects.is_abridged()));
            self.cache.charge(start, &links, most_bytes);
            links
        });
        read
    }
}
