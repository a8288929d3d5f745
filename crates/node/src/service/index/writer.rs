//! Keeps the index on the disk a little behind the state.
//!
//! A file begins with a whole section, and gets a delta for every so much log. A new one begins when the deltas add up to the
//! whole, and at each checkpoint point. No file goes past one of those, because a node that starts may still owe that checkpoint, and
//! needs the state as it was there.
//!
//! The file is read back after each pass of the scrubber, and begun afresh if it is damaged. Otherwise only a start would find that.

use super::super::Finished;
use super::super::outbox::Outbox;
use super::super::state::{Changed, State};
use crate::config::Config;
use crate::job::{Pace, Priority};
use crate::log::Replica;
use caulk_consensus::{EntryId, Time};
use caulk_kv::Store;
use caulk_storage::{IndexEnd, IndexLabel};

/// A larger state has larger deltas, up to this many times `Config::index_bytes` of log. Its start takes longer anyway.
const LONGEST_INTERVALS: u64 = 4;
const STATE_BYTES_PER_INTERVAL: u64 = 16;
/// Leases and users are in every section, and may add only this part to what the log writes.
const LOG_BYTES_PER_REPEATED: u64 = 16;
/// If the changes that wait for a delta take as much memory as this many intervals have of log, a whole section replaces them.
const MOST_INTERVALS_KEPT: u64 = 2;
/// More than most keys take in a section. If it turns out to leave too little room, the file is removed.
const USUAL_KEY_BYTES: u64 = 64;
/// After a failure, or for lack of room, nothing is written for this many election timeouts.
const TIMEOUTS_OF_REST: u32 = 10;

#[derive(Default)]
pub(in crate::service) struct IndexWriter {
    /// The last section that was written or loaded.
    last: Option<Written>,
    /// All changes since the last section that was begun, or that waits in `point`. Without them, the next must be whole.
    changed: Option<Changed>,
    /// The state at a checkpoint point, whose section has yet to be begun.
    point: Option<(EntryId, Store)>,
    is_working: bool,
    rests_until: Time,
    /// How many passes the scrubber had made when the file was last read back.
    checked_after: u64,
    is_checking: bool,
}

#[derive(Clone)]
pub(in crate::service) struct Written {
    pub at: EntryId,
    pub end: IndexEnd,
    /// The size of the file's first section.
    pub whole_bytes: u64,
}

impl IndexWriter {
    /// The state has been loaded from this file.
    pub fn resume(&mut self, last: Written) {
        (self.changed, self.last) = (Some(Changed::after(last.at)), Some(last));
    }

    /// That file was wrong. The next is begun afresh, and all others are removed first.
    pub fn give_up(&mut self) {
        (self.changed, self.last, self.point) = Default::default();
    }

    /// Takes what was applied: the last checkpoint point among that, and the changes after it. Without a point that was passed,
    /// they do not follow on, and the next section is whole.
    pub fn note(&mut self, point: Option<&(EntryId, Store)>, changed: Option<Changed>, config: &Config) {
        if let Some((at, store)) = point {
            self.point = config.is_worth_an_index(store.bytes()).then(|| (*at, store.clone()));
            self.changed = self.point.as_ref().map(|_| Changed::after(*at));
        }
        if let Some(later) = changed {
            let most = MOST_INTERVALS_KEPT * LONGEST_INTERVALS * config.index_bytes.unwrap_or(0);
            self.changed.take_if(|earlier| earlier.last != later.after || earlier.trail.bytes() > most);
            if let Some(earlier) = &mut self.changed {
                earlier.last = later.last;
                earlier.trail.append(&later.trail);
            }
        }
    }

    /// `state` follows the log. It is only ever due because more was applied or a job has ended, so this has no deadline.
    pub fn step(
        &mut self,
        state: &State,
        is_cold: bool,
        config: &Config,
        replica: &mut Replica,
        out: &mut Outbox,
    ) {
        let Some(index_bytes) = config.index_bytes.filter(|_| !self.is_working) else { return };
        if let Some((at, store)) = self.point.take() {
            return self.write_whole(label(at, true, replica), store, config, replica, out);
        }
        self.check(replica, out);
        let (store, point) = (&state.store, state.store.last_checkpoint_point());
        let has_checkpoint = || point == 0 || replica.rebuild_from().is_some_and(|base| base.end > point);
        // A warm node that is not writing it has skipped it.
        let owes_no_checkpoint = || has_checkpoint() || !is_cold && !replica.is_writing_checkpoint();
        let follows_on =
            |(changed, last): &(&Changed, &Written)| (changed.after, changed.last) == (last.at, state.at);
        let is_whole_due = match self.changed.as_ref().zip(self.last.as_ref()).filter(follows_on) {
            None if config.is_worth_an_index(store.bytes() + state.at.end.saturating_sub(point))
                && owes_no_checkpoint() =>
            {
                true
            }
            Some((_, last)) if state.at.end - last.at.end >= interval(store, index_bytes) => {
                last.end.bytes() >= 2 * last.whole_bytes.max(index_bytes / 8) && owes_no_checkpoint()
            }
            _ => return,
        };
        if replica.now() < self.rests_until {
        } else if is_whole_due {
            self.changed = Some(Changed::after(state.at));
            self.write_whole(label(state.at, false, replica), store.clone(), config, replica, out);
        } else {
            self.write_delta(state, config, replica, out);
        }
    }

    /// Deltas go on meanwhile, since this has only what the budget can spare.
    fn check(&mut self, replica: &Replica, out: &mut Outbox) {
        let Some(last) = self.last.as_ref().filter(|_| !self.is_checking) else { return };
        if std::mem::replace(&mut self.checked_after, replica.scrub_passes()) < replica.scrub_passes()
            && let Some(indexes) = replica.indexes()
        {
            self.is_checking = true;
            let end = last.end.clone();
            out.spawn("scrub-index", Priority::Scrub, move |pace| {
                Finished::IndexCheck((!indexes.is_intact(&end, &mut |bytes| pay(pace, bytes))).then_some(end))
            });
        }
    }

    pub fn finish_check(&mut self, damaged: Option<IndexEnd>) {
        self.is_checking = false;
        if damaged.zip(self.last.as_ref()).is_some_and(|(end, last)| end.shares_file_with(&last.end)) {
            self.changed.take_if(|_| self.point.is_none());
        }
    }

    /// The older file stays until this one has a delta. A node that starts may not know yet that this entry is committed.
    fn write_whole(
        &mut self,
        label: IndexLabel,
        store: Store,
        config: &Config,
        replica: &mut Replica,
        out: &mut Outbox,
    ) {
        // The next checkpoint needs room too.
        let Some((indexes, temporary)) =
            replica.room_for_index(store.bytes() + USUAL_KEY_BYTES * store.key_count())
        else {
            out.discard(store);
            return self.finish(None, config, replica);
        };
        let (older, chunks) =
            (self.last.take().map(|last| last.end), store.index_chunks(config.io_unit_bytes / 4));
        self.start(Priority::Checkpoint, out, move |pace| {
            indexes.keep_only(older.as_slice());
            let end = indexes.write(label, &temporary, chunks, &mut |bytes| pay(pace, bytes)).ok()?;
            Some(Written { at: label.at, whole_bytes: end.bytes(), end })
        });
    }

    fn write_delta(&mut self, state: &State, config: &Config, replica: &mut Replica, out: &mut Outbox) {
        let changed = self.changed.replace(Changed::after(state.at));
        let (Changed { trail, .. }, last) = changed.zip(self.last.clone()).expect("it follows on from those");
        let Some((indexes, _)) = replica.room_for_index(state.store.bytes() + trail.bytes()) else {
            return self.finish(None, config, replica);
        };
        let (label, chunks) =
            (label(state.at, false, replica), state.store.delta_chunks(trail, config.io_unit_bytes / 4));
        // It is small, and each that is late makes a start replay more.
        self.start(Priority::Repair, out, move |pace| {
            let end = indexes.append(last.end, label, chunks, &mut |bytes| pay(pace, bytes)).ok()?;
            indexes.keep_only(std::slice::from_ref(&end));
            Some(Written { at: label.at, end, ..last })
        });
    }

    fn start(
        &mut self,
        priority: Priority,
        out: &mut Outbox,
        work: impl FnOnce(&mut dyn Pace) -> Option<Written> + Send + 'static,
    ) {
        self.is_working = true;
        out.spawn("index", priority, |pace| Finished::Index(work(pace)));
    }

    /// A failure costs only time at the next start. If the disk is at fault, the log's own writes will say so.
    pub fn finish(&mut self, written: Option<Written>, config: &Config, replica: &Replica) {
        self.is_working = false;
        if written.is_none() {
            self.rests_until = replica.now() + config.election_timeout * TIMEOUTS_OF_REST;
            self.changed.take_if(|_| self.point.is_none());
        }
        self.last = written.or(self.last.take());
    }
}

/// How much log lies between two sections.
fn interval(store: &Store, index_bytes: u64) -> u64 {
    let for_keys =
        (store.bytes() / STATE_BYTES_PER_INTERVAL).clamp(index_bytes, LONGEST_INTERVALS * index_bytes);
    for_keys.max(LOG_BYTES_PER_REPEATED * store.bytes_without_keys())
}

fn label(at: EntryId, is_checkpoint_point: bool, replica: &Replica) -> IndexLabel {
    IndexLabel { at, era: replica.era().leader_id, is_checkpoint_point }
}

fn pay(pace: &mut dyn Pace, bytes: u64) {
    pace.make_way();
    pace.spend(bytes);
}
