//! Answers that are read from the log on disk. All of this runs in jobs.
//!
//! There is no index: every entry says its own index and revision, so a search bisects the log's bytes. For the log service it
//! begins between two landmarks.

mod changes;
mod foresight;
mod left_in_log;
mod link_cache;
mod redo;
mod rewind;
mod writes;

pub(super) use changes::Versions;
pub(super) use link_cache::{LinkCache, Shortcut};
pub(super) use writes::Committed;

use super::Context;
use super::forwarder::WireReply;
use crate::api::{Error, Receipt, Verdict};
use crate::log::Era;
use caulk_consensus::{EntryId, EraRecord, Index};
use caulk_kv::{Action, Effects, Revision};
use caulk_storage::{BULKY_BYTES, Content, Entry, ReadError, Reader, entries};

/// A job that can stop early does so after looking at this much log, or keeping this much of it.
const IO_UNITS_SCANNED: u64 = 32;
const IO_UNITS_KEPT: u64 = 2;

/// The retained log, up to the last entry applied. Each job needs its own, and must drop it: see [`Reader::behind`].
#[derive(Clone)]
pub(super) struct History {
    reader: Reader,
    /// The log began after this, before any trimming.
    began: Index,
    trim: EntryId,
    /// What a forced recovery has gone on without: the entry before each gap, and its last. No two adjoin.
    gaps: Vec<(EntryId, EntryId)>,
    /// The same for the gaps that have been trimmed since.
    trimmed_gaps: Vec<(EntryId, EntryId)>,
    /// A forced recovery puts the trim point on a lost entry, if it can keep nothing before that. No gap then says so.
    trim_may_be_lost: bool,
    eras: Vec<EraRecord>,
    /// There is no hole after this.
    unbroken_from: EntryId,
    end: EntryId,
    /// The revision at `end`.
    revision: Revision,
    state_bytes: u64,
    io_unit: u64,
    /// Entries on either side of what is going to be read.
    landmarks: [Option<EntryId>; 2],
}

impl History {
    pub fn of(cx: &Context) -> Option<History> {
        let (state, trim) = (cx.applier.state()?, cx.replica.trim());
        let reader = cx.replica.reader().filter(|_| trim.index <= state.at.index)?;
        let gaps = cx.replica.gaps();
        let (trimmed, retained) = gaps.split_at(gaps.partition_point(|gap| gap.last.end <= trim.end));
        let adjoining = retained.chunk_by(|a, b| a.last == b.after);
        Some(History {
            reader: reader.behind(cx.bulk_gate.clone()),
            began: Index(state.store.log_began()),
            trim,
            gaps: adjoining.map(|gaps| (gaps[0].after, gaps[gaps.len() - 1].last)).collect(),
            trimmed_gaps: trimmed.iter().map(|gap| (gap.after, gap.last)).collect(),
            trim_may_be_lost: cx.replica.era() != Era::default(),
            eras: cx.replica.eras(Some(&state.store)),
            unbroken_from: cx.replica.unbroken_from(),
            end: state.at,
            revision: state.store.revision(),
            state_bytes: state.store.bytes(),
            io_unit: cx.config.io_unit_bytes,
            landmarks: [None; 2],
        })
    }

    /// The same, for a read of the log service at `index` or just before it.
    pub fn near(index: Index, cx: &Context) -> Option<History> {
        Some(History { landmarks: cx.applier.state()?.landmarks.around(index), ..History::of(cx)? })
    }

    /// The log service's records from entry `from` on. A page ends at a gap, and the next says that it has passed over that.
    /// `pass` is shown each entry of the page, whether or not it has a record.
    pub fn records(
        &self,
        from: Index,
        after: Option<Receipt>,
        limit: usize,
        mut pass: impl FnMut(Receipt),
    ) -> Result<Result<WireReply, Error>, ReadError> {
        if let Err(error) = self.follows(after)? {
            return Ok(Err(error));
        }
        let oldest = Index(self.trim.index.0 + 1);
        if from.0 != 0 && from < oldest {
            return Ok(Err(Error::Trimmed { oldest }));
        }
        let (mut records, mut next, mut kept) = (Vec::new(), from.max(oldest), 0);
        // A reader from zero has moved even if no entry is retained.
        let mut last = (next > from && self.trim.index > self.began).then_some(self.trim);
        let stretch @ (before, end) = self.stretch_at(next);
        let lost = (next <= before.index).then_some((next, before.index));
        let near @ (_, landmark) = self.narrow(stretch, |index| index < from);
        let start = self.seek(near, |entry| Ok(Some(entry.id.index < from)))?;
        for entry in self.entries_between(start, landmark).chain(self.entries_between(landmark, end)) {
            let Entry { id: identity, content, .. } = entry?;
            if identity.index < next {
                continue;
            }
            (next, last) = (Index(identity.index.0 + 1), Some(identity));
            pass(Receipt::of(identity, &self.eras));
            if let Content::Data(payload) = &content
                && let (Action::LogRecord(record), _) =
                    Effects::action_of(payload).map_err(|_| ReadError::Absent)?
            {
                kept += record.len() as u64 + 32;
                records.push((Receipt::of(identity, &self.eras), record));
            }
            if limit > 0 && records.len() == limit || self.is_enough(identity.end - start.end, kept) {
                break;
            }
        }
        Ok(Ok(WireReply::Records {
            records,
            next,
            last: last.map(|entry| Receipt::of(entry, &self.eras)),
            more: next <= self.end.index,
            lost,
        }))
    }

    /// Fails if a reader that has come as far as `after` was reading another history.
    pub fn follows(&self, after: Option<Receipt>) -> Result<Result<(), Error>, ReadError> {
        let verdict = after.map(|after| self.check(after)).transpose()?;
        Ok(if verdict == Some(Verdict::Contradicted) { Err(Error::Contradicted) } else { Ok(()) })
    }

    pub fn check(&self, receipt: Receipt) -> Result<Verdict, ReadError> {
        let mut gaps = self.trimmed_gaps.iter().chain(&self.gaps);
        let is_lost = gaps.any(|(before, last)| before.index < receipt.index && receipt.index <= last.index);
        if is_lost || receipt.index <= self.began {
            return Ok(Verdict::Contradicted);
        }
        if receipt.index < self.trim.index {
            return Ok(Verdict::Trimmed);
        }
        let stretch @ (_, mut found) = self.stretch_at(receipt.index);
        if receipt.index < found.index {
            let near @ (_, landmark) = self.narrow(stretch, |index| index <= receipt.index);
            found = self.seek(near, |entry| Ok(Some(entry.id.index <= receipt.index)))?;
            let mut rest = self.entries_between(found, landmark);
            while found.index < receipt.index {
                found = rest.next().ok_or(ReadError::Absent)??.id;
            }
        }
        Ok(match receipt.is_of(found.into()) {
            true if found == self.trim && self.trim_may_be_lost => Verdict::Trimmed,
            true => Verdict::InHistory,
            false => Verdict::Contradicted,
        })
    }

    fn is_enough(&self, scanned: u64, kept: u64) -> bool {
        scanned >= IO_UNITS_SCANNED * self.io_unit || kept >= IO_UNITS_KEPT * self.io_unit
    }

    /// The log between two gaps that has the entry at `index`, or else follows it: the entry before that stretch, and its last.
    fn stretch_at(&self, index: Index) -> (EntryId, EntryId) {
        let (earlier, later) =
            self.gaps.split_at(self.gaps.partition_point(|(before, _)| before.index < index));
        (
            earlier.last().map_or(self.trim, |&(_, last)| last),
            later.first().map_or(self.end, |&(before, _)| before),
        )
    }

    /// The part of `stretch` that the landmarks leave for the first entry that is not `before`.
    fn narrow(
        &self,
        (mut low, mut high): (EntryId, EntryId),
        before: impl Fn(Index) -> bool,
    ) -> (EntryId, EntryId) {
        for landmark in self.landmarks.into_iter().flatten() {
            if low.end < landmark.end && landmark.end < high.end {
                if before(landmark.index) { low = landmark } else { high = landmark }
            }
        }
        (low, high)
    }

    /// A point shortly before the first entry of `stretch` that is not `before`. That gives `None` where it cannot tell.
    fn seek(
        &self,
        stretch: (EntryId, EntryId),
        before: impl Fn(&Entry) -> Result<Option<bool>, ReadError>,
    ) -> Result<EntryId, ReadError> {
        let (mut low, mut high) = (stretch.0, stretch.1.end);
        // A node serves while it fetches old log that it skipped. Recent entries must be found without a look at that.
        if (low.end + 1..high).contains(&self.unbroken_from.end) {
            for entry in self.entries_after(self.unbroken_from) {
                let entry = entry?;
                if let Some(is_before) = before(&entry)? {
                    low = if is_before { entry.id } else { low };
                    break;
                }
            }
        }
        while high > low.end + self.short_read() {
            let mut entry = self.reader.entry_at(low.end.midpoint(high))?;
            let start = entry.parent.end;
            while before(&entry)?.is_none() && entry.id.end < high {
                entry = self.reader.entry_at(entry.id.end)?;
            }
            if before(&entry)? == Some(true) { low = entry.id } else { high = start }
        }
        Ok(low)
    }

    fn short_read(&self) -> u64 {
        (self.io_unit / 16).max(1)
    }

    fn entries_after(&self, after: EntryId) -> impl Iterator<Item = Result<Entry, ReadError>> {
        self.entries_between(after, self.end)
    }

    /// Reads grow as it goes on, since many callers want only the first few entries.
    fn entries_between(
        &self,
        mut after: EntryId,
        end: EntryId,
    ) -> impl Iterator<Item = Result<Entry, ReadError>> {
        let mut bytes = self.short_read();
        let batches = std::iter::from_fn(move || {
            let batch = (after.end < end.end).then(|| self.reader.batch(after, end.end, bytes))?;
            after = batch.as_ref().map_or(end, |batch| batch.range.last);
            bytes = self.io_unit.min(2 * bytes);
            Some(batch)
        });
        batches.flat_map(|batch| {
            let read = batch.as_ref().ok().map(entries).into_iter().flatten();
            read.map(Ok).chain(batch.err().map(Err))
        })
    }

    /// All that an entry did.
    fn effects(&self, content: &Content) -> Result<Option<Effects>, ReadError> {
        self.abridged_effects(content)?.map(|effects| self.complete(effects)).transpose()
    }

    /// Reads the entry's preface, if it has one.
    fn complete(&self, effects: Effects) -> Result<Effects, ReadError> {
        let mut failure = ReadError::Absent;
        if effects.is_abridged() {
            self.reader.take_bulk_turn();
        }
        let read = |offset| {
            let part =
                self.reader.entry_written_at(offset).and_then(|entry| self.abridged_effects(&entry.content));
            part.map_err(|error| failure = error).ok().flatten()
        };
        effects.complete(read).map_err(|_| failure)
    }

    /// Enough for whoever seeks only puts. An entry that verifies but cannot be decoded is as good as absent; the applier
    /// reports those.
    fn abridged_effects(&self, content: &Content) -> Result<Option<Effects>, ReadError> {
        let Content::Data(payload) = content else { return Ok(None) };
        let claim = |bytes| {
            if bytes > BULKY_BYTES {
                self.reader.take_bulk_turn()
            }
        };
        Effects::decode_metered(payload, claim).map(Some).map_err(|_| ReadError::Absent)
    }
}
