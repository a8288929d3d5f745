//! The previous versions that a catch-up will soon need, fetched for a long stretch of revisions at once.
//!
//! They lie anywhere in as much log as the state is large. One catch-up's few would take a read each, or a sweep of all that. So the
//! log ahead is read for its pointers, and one sweep serves them all. The memory for that is a fixed part of the state, and so the log
//! that is read for each event does not grow with the state. See journal/previous-values-ahead.md.

use super::History;
use caulk_kv::{CatchUp, LogOffset, PrevVersion, Record, Revision};
use caulk_storage::{ReadError, entries};
use std::collections::BTreeMap;
use std::ops::Range;

/// All forecasts together may hold this part of the state, or this many I/O units if that is more.
const STATE_PER_FORECAST_BYTE: u64 = 4;
const LEAST_IO_UNITS: u64 = 64;
/// It looks no further ahead than this many times its memory.
const SCANNED_PER_KEPT: u64 = 4;
/// What a version costs beyond its own size.
const BYTES_PER_VERSION: u64 = 128;
/// A stretch of this part of an I/O unit takes a disk about as long as another read.
const READS_PER_IO_UNIT: u64 = 4;
const IO_UNITS_PER_SWEEP: u64 = 4;
/// A forecast is dropped once so many catch-ups have passed it by.
const IDLE_TURNS: u32 = 64;

/// One for each group of watchers that is far behind.
#[derive(Default)]
pub(super) struct Forecasts(Vec<Forecast>);

struct Forecast {
    revisions: Range<Revision>,
    /// What each change replaced, by the change's revision, the version's offset and its key.
    versions: BTreeMap<(Revision, LogOffset, Box<[u8]>), Record>,
    bytes: u64,
    idle_turns: u32,
}

/// The offset of a version, its key, and the revision that replaced it.
type Pointer = (LogOffset, Box<[u8]>, Revision);

impl Forecasts {
    /// The version at `offset` that `record` replaced.
    pub fn previous(&self, record: &Record, offset: LogOffset) -> Option<Record> {
        let mut near = self.0.iter().filter(|it| it.revisions.contains(&record.revision()));
        near.find_map(|it| it.versions.get(&(record.revision(), offset, record.key().into()))).cloned()
    }

    /// A catch-up has read these revisions.
    pub fn note_read(&mut self, read: Range<Revision>) {
        self.0.retain_mut(|forecast| {
            let is_used = read.start < forecast.revisions.end && forecast.revisions.start < read.end;
            forecast.idle_turns = if is_used { 0 } else { forecast.idle_turns + 1 };
            forecast.idle_turns < IDLE_TURNS && !(is_used && read.end >= forecast.revisions.end)
        });
    }
}

impl Forecast {
    /// If it then has more than `room`, it ends sooner.
    fn insert(&mut self, (offset, key, revision): &Pointer, version: &Record, room: u64) {
        if *revision < self.revisions.end
            && self.versions.insert((*revision, *offset, key.clone()), version.clone()).is_none()
        {
            self.bytes += cost(version);
        }
        while self.bytes > room
            && let Some(((revision, ..), last)) = self.versions.pop_last()
        {
            (self.revisions.end, self.bytes) = (revision, self.bytes - cost(&last));
        }
    }
}

fn cost(record: &Record) -> u64 {
    BYTES_PER_VERSION + record.key().len() as u64 + record.bytes()
}

impl History {
    /// Adds a forecast from `first` on, if there is room. It lacks what cannot be read: whoever needs that reads it, and finds out.
    pub(super) fn foresee(&self, catch_up: &CatchUp, first: Revision, forecasts: &mut Forecasts) {
        let most = (LEAST_IO_UNITS * self.io_unit).max(self.state_bytes / STATE_PER_FORECAST_BYTE);
        // Some is left for other watchers.
        let room = most.saturating_sub(forecasts.0.iter().map(|it| it.bytes).sum()) / 4 * 3;
        if room < most / 16 {
            return;
        }
        let (mut pointers, end) = self.pointers_ahead(catch_up, first, room);
        pointers.sort_unstable();
        let mut forecast =
            Forecast { revisions: first..end, versions: BTreeMap::new(), bytes: 0, idle_turns: 0 };
        let mut rest = &pointers[..];
        while !rest.is_empty() && self.fetch_some(&mut rest, &mut forecast, room).is_ok() {}
        forecasts.0.push(forecast);
    }

    /// Also returns the revision at which it stopped. Each version is taken to be as large as the one that replaced it.
    fn pointers_ahead(&self, catch_up: &CatchUp, first: Revision, room: u64) -> (Vec<Pointer>, Revision) {
        let (mut pointers, mut next, mut start, mut bytes) = (Vec::new(), first, None, 0);
        for (end, effects) in self.revisions_from(first).into_iter().flatten().map_while(Result::ok) {
            for (record, prev) in effects.changes() {
                if let PrevVersion::At(offset) = *prev
                    && bytes < room
                    && catch_up.wants_previous(record.key())
                {
                    pointers.push((offset, record.key().into(), record.revision()));
                    bytes += cost(record);
                }
            }
            next = Revision(effects.revision().0 + 1);
            if bytes >= room || end - *start.get_or_insert(end) >= SCANNED_PER_KEPT * room {
                break;
            }
        }
        (pointers, next)
    }

    /// With one sweep, for the first of `rest` and those that lie close behind it.
    fn fetch_some(&self, rest: &mut &[Pointer], forecast: &mut Forecast, room: u64) -> Result<(), ReadError> {
        let (first, mut last) = (rest[0].0, rest[0].0);
        for &(offset, ..) in rest.iter() {
            if offset - last > self.io_unit / READS_PER_IO_UNIT
                || offset - first > IO_UNITS_PER_SWEEP * self.io_unit
            {
                break;
            }
            last = offset;
        }
        let batch = self.reader.sweep(first..last + 1)?;
        for entry in entries(&batch) {
            let count = rest.partition_point(|&(offset, ..)| offset < entry.id.end);
            let here = rest.split_off(..count).unwrap_or_default();
            let effects = if here.is_empty() { None } else { self.abridged_effects(&entry.content)? };
            let records = effects.iter().flat_map(|effects| effects.changes()).map(|(record, _)| record);
            for record in records.filter(|record| !record.is_deletion()) {
                let this = (record.offset(), record.key());
                if let Ok(at) = here.binary_search_by_key(&this, |(offset, key, _)| (*offset, key)) {
                    forecast.insert(&here[at], record, room);
                }
            }
        }
        rest.first().is_none_or(|&(offset, ..)| offset > first).then_some(()).ok_or(ReadError::Absent)
    }
}
