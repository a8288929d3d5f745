//! Feeds fetched log into the log's own writes, a slice with each.
//!
//! What makes no whole segment must go that way. A reply has up to 2 MiB, several come at once, and the node would acknowledge nothing
//! until they were all written (journal/catching-up-beside-clients.md). Slices are cut at the ends of blocks, so that they need no repair journal.

use crate::config::Config;
use crate::log::{Context, Open};
use caulk_consensus::{Batch, EntryRange, Offset, Time};
use caulk_storage::{Failure, ids};
use std::ops::Range;
use std::time::Duration;

const SLICES_PER_UNIT: u64 = 8;
/// Each slice of skipped log costs a save. So where writes are slow, slices are larger: enough for so many I/O units in an election
/// timeout, but no fewer than so many to a unit (journal/what-a-vote-waits-for.md).
const UNITS_PER_TIMEOUT: f64 = 8.0;
const FEWEST_SLICES_PER_UNIT: u64 = 2;
/// No more is fetched while so many I/O units wait.
const MOST_UNITS: u64 = 2;

#[derive(Default)]
pub struct Slices {
    /// In the order of the log, and without overlap.
    waiting: Vec<Slice>,
    /// Where the log ended when it was last seen to grow, and until when its clients count as busy for that.
    grown: Option<(Offset, Time)>,
    /// Where it ended when the last slices were let go.
    fed_at: Offset,
    /// About how long the log's writes have taken lately.
    write_time: Duration,
}

/// Batches that follow each other.
struct Slice {
    batches: Vec<Batch>,
    span: Range<Offset>,
    /// Until then it waits for the entries with which it shares a block.
    patient_until: Time,
}

impl Slices {
    pub(super) fn is_backed_up(&self, config: &Config) -> bool {
        self.waiting.iter().map(|it| it.span.end - it.span.start).sum::<u64>()
            >= MOST_UNITS * config.io_unit_bytes
    }

    pub(super) fn note_write(&mut self, took: Duration) {
        self.write_time = (self.write_time * 3 + took) / 4;
    }

    fn size(&self, config: &Config) -> u64 {
        let unit = config.io_unit_bytes;
        let units = UNITS_PER_TIMEOUT * self.write_time.div_duration_f64(config.election_timeout);
        ((units * unit as f64) as u64).clamp(unit / SLICES_PER_UNIT, unit / FEWEST_SLICES_PER_UNIT)
    }

    fn are_clients_busy(&self, now: Time) -> bool {
        self.grown.is_some_and(|(_, until)| now < until)
    }

    fn observe(&mut self, end: Offset, busy_until: Time) {
        let (last, until) = self.grown.get_or_insert((end, Time::ZERO));
        if std::mem::replace(last, end) < end {
            *until = busy_until;
        }
    }

    /// Joins `batch` to the slices with which it shares a block.
    fn add(&mut self, batch: Batch, block_bytes: u64, patient_until: Time) {
        let Range { start, end } = batch.range.span();
        let mut slice = Slice { batches: vec![batch], span: start..end, patient_until };
        let is_shared = |edge: Offset, other: Offset| edge == other && !edge.is_multiple_of(block_bytes);
        if let Some(before) = self.waiting.extract_if(.., |it| is_shared(start, it.span.end)).next() {
            slice.span.start = before.span.start;
            slice.batches.splice(..0, before.batches);
        }
        if let Some(after) = self.waiting.extract_if(.., |it| is_shared(end, it.span.start)).next() {
            slice.span.end = after.span.end;
            slice.batches.extend(after.batches);
        }
        self.waiting.insert(self.waiting.partition_point(|it| it.span.start < start), slice);
    }

    /// Takes those that are ready, until they come to so many `bytes`.
    fn take(&mut self, mut bytes: u64, is_ready: impl Fn(&Slice) -> bool) -> Vec<Slice> {
        let takes = |slice: &mut Slice| {
            let takes = bytes > 0 && is_ready(slice);
            bytes = bytes.saturating_sub(if takes { slice.span.end - slice.span.start } else { 0 });
            takes
        };
        self.waiting.extract_if(.., takes).collect()
    }
}

/// Cuts a run of entries, which are each a `range`, into parts of about so many `bytes`. Only the first and the last share a block with
/// other entries, and those are as short as can be.
fn cut(ranges: impl Iterator<Item = EntryRange>, bytes: u64, block_bytes: u64) -> Vec<EntryRange> {
    let is_aligned = |offset: Offset| offset.is_multiple_of(block_bytes);
    let join = |mut parts: Vec<EntryRange>, next: EntryRange, goes_on: &dyn Fn(&EntryRange) -> bool| {
        match parts.last_mut().filter(|last| goes_on(last)) {
            Some(last) => last.last = next.last,
            None => parts.push(next),
        }
        parts
    };
    let writes = ranges.fold(Vec::new(), |parts, next| join(parts, next, &|last| !is_aligned(last.last.end)));
    writes.into_iter().fold(Vec::new(), |parts, next| {
        join(parts, next, &|last| {
            is_aligned(last.after.end) && is_aligned(next.last.end) && last.bytes() + next.bytes() <= bytes
        })
    })
}

impl Open {
    /// Keeps the rest of a verified `batch`, if clients would wait for it and nothing else does.
    pub(in crate::log) fn slice(&mut self, context: &Context, batch: &Batch) {
        let (config, block_bytes) = (&context.config, context.machine.disk.block_bytes());
        if !self.slices.are_clients_busy(context.now()) {
            return;
        }
        for lacking in self.consensus.holes_in(&batch.range).iter().filter_map(|hole| batch.within(hole)) {
            if self.consensus.may_hold(&lacking.range.span()) {
                self.consensus.handle_gathered(lacking.range);
                let mut after = lacking.range.after;
                let ranges =
                    ids(&lacking).map(|last| EntryRange { after: std::mem::replace(&mut after, last), last });
                let parts = cut(ranges, self.slices.size(config), block_bytes);
                for part in parts.iter().filter_map(|part| lacking.within(part)) {
                    self.slices.add(part, block_bytes, context.now() + config.election_timeout);
                }
            }
        }
    }

    /// Releases what may wait no longer, and a slice for the next write.
    pub(in crate::log) fn review_slices(&mut self, context: &mut Context) -> Result<(), Failure> {
        let (config, now, end) = (&context.config, context.now(), self.consensus.log().end().end);
        let has_turn = self.in_flight.is_none() && !self.room.awaits_spare() && !self.gives_way(context);
        let (slices, consensus) = (&mut self.slices, &self.consensus);
        slices.observe(end, now + config.election_timeout);
        let is_busy = slices.are_clients_busy(now);
        let mut due = slices.take(u64::MAX, |slice| !is_busy || !consensus.may_hold(&slice.span));
        if has_turn {
            // Where syncs are slow, writes are few. The repair must still be half as quick as the log grows.
            let grown = end.saturating_sub(std::mem::replace(&mut slices.fed_at, end));
            let is_settled = |edge| self.storage.is_aligned(&(0..edge)) || !consensus.expects_entry_at(edge);
            due.extend(slices.take(
                (grown.max(config.io_unit_bytes / SLICES_PER_UNIT) / 2).max(1),
                |slice| {
                    slice.patient_until <= now || is_settled(slice.span.start) && is_settled(slice.span.end)
                },
            ));
        }
        if due.is_empty() {
            return Ok(());
        }
        let whole = |Slice { batches, .. }: &Slice| {
            Some(EntryRange { after: batches.first()?.range.after, last: batches.last()?.range.last })
        };
        self.look_before_filling(context, &Vec::from_iter(due.iter().filter_map(whole)))?;
        self.consensus.handle_released(now, due.into_iter().flat_map(|it| it.batches).collect(), None);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use caulk_consensus::{EntryId, Index};

    const BLOCK: u64 = 100;

    fn range(after: Offset, last: Offset) -> EntryRange {
        let id = |end| EntryId { end, index: Index(end), ..EntryId::GENESIS };
        EntryRange { after: id(after), last: id(last) }
    }

    #[test]
    fn only_the_ends_of_a_reply_share_a_block() {
        let ends = [30, 70, 100, 150, 200, 300, 340, 400, 900, 1000, 1020, 1050];
        let parts = cut(ends.windows(2).map(|it| range(it[0], it[1])), 2 * BLOCK, BLOCK);
        let spans = Vec::from_iter(parts.iter().map(EntryRange::span));
        assert_eq!(spans, [30..100, 100..300, 300..400, 400..900, 900..1000, 1000..1050]);
    }

    #[test]
    fn slices_are_larger_where_writes_are_slow() {
        let config = Config::new("n1".into(), "N1".into(), Vec::new());
        let kibibytes = |ms| {
            let mut slices = Slices::default();
            (0..100).for_each(|_| slices.note_write(Duration::from_millis(ms)));
            slices.size(&config) >> 10
        };
        assert_eq!([2, 40, 5000].map(kibibytes), [128, 327, 512]);
    }

    #[test]
    fn the_ends_of_two_replies_make_one_slice() {
        let mut slices = Slices::default();
        for (after, last) in [(250, 300), (100, 200), (300, 400), (200, 250)] {
            let batch = Batch {
                range: range(after, last),
                bytes: Default::default(),
                configurations: Default::default(),
            };
            slices.add(batch, BLOCK, Time::ZERO);
        }
        let mut next = |bytes| Vec::from_iter(slices.take(bytes, |_| true).into_iter().map(|it| it.span));
        assert_eq!(next(BLOCK + 1), [100..200, 200..300]);
        assert_eq!(next(1).pop(), Some(300..400));
    }
}
