//! Shows changes to watchers, in passes of bounded work.
//!
//! The work is the number of changes times the number of watchers, and a client chooses both. So a pass has a
//! [`Budget`]. A watcher that the budget does not cover becomes unsynced, just as if its stream were full, and
//! waits for its turn to catch up. Too many watchers therefore make events late, and do not hold up the node.

use super::catch_up::MAX_READY;
use super::index::{Index, count_among};
use super::twins::Twins;
use super::{LeftInLog, State, Watcher, Watchers};
use crate::api::{Keys, Revision};
use crate::meter::BYTES_PER_VISIT;
use crate::record::Change;
use std::sync::Arc;

/// A pass's budget follows a stream's window, so that tests can shrink both. With the usual 4 MiB, a pass may look
/// at watchers 16,384 times, and takes on two million events of large revisions.
const WINDOW_BYTES_PER_LOOK: u64 = 256;
const WINDOW_BYTES_PER_LARGE_EVENT: u64 = 2;
/// Off the node's thread, only the other watchers wait for a pass. So it may look this many times as often.
const LOOKS_IN_BACKGROUND: usize = 32;
/// What it counts for to begin a message for a watcher.
const LOOKS_PER_MESSAGE: usize = 8;
/// Each change adds this many, so that the last few watchers of a pass always get to its end.
const LOOKS_PER_CHANGE: usize = 2;
/// A watcher that has begun a revision must be given all of it. So if the revision has more changes than this,
/// the watcher's events are counted before it begins.
const LARGE_REVISION: usize = 64;

/// What an event takes up apart from its keys and values. That is most of a small one.
const EVENT_WEIGHT: u64 = 256;

struct Budget<'a> {
    looks: usize,
    /// So many messages are begun for nothing.
    free_messages: usize,
    large_events: usize,
    /// The revision that is being shown, and its keys in order if it is large.
    revision: Revision,
    large_keys: Vec<&'a [u8]>,
    /// A value that it replaced is absent.
    lacks_previous: bool,
}

/// What a pass does with one watcher and one change.
enum Verdict {
    Skip,
    Show,
    /// It becomes unsynced, and waits for its turn or for room in its stream.
    Postpone,
    Block,
    /// It becomes unsynced, and reads this revision from the log, which has what that replaced.
    SendToLog,
}

impl<'a> Budget<'a> {
    /// `rest` begins with a revision's first change, or continues the one that is being shown.
    fn note_change(&mut self, revision: Revision, rest: impl Iterator<Item = &'a Change> + Clone) {
        self.looks += LOOKS_PER_CHANGE;
        if std::mem::replace(&mut self.revision, revision) != revision {
            let changes = rest.take_while(|change| change.record.revision() == revision);
            self.large_keys.clear();
            self.lacks_previous = changes.clone().any(Change::lacks_previous);
            if changes.clone().nth(LARGE_REVISION).is_some() {
                self.large_keys.extend(changes.map(|change| change.record.key()));
                self.large_keys.sort_unstable();
            }
        }
    }

    /// Returns false if it must be paid for in looks.
    fn spend_free_message(&mut self) -> bool {
        self.free_messages.checked_sub(1).map(|left| self.free_messages = left).is_some()
    }

    /// Returns false if there are none left.
    fn spend_looks(&mut self, looks: usize) -> bool {
        let before = self.looks;
        self.looks = before.saturating_sub(looks);
        before > 0
    }

    /// The same for all of a large revision that a watcher of `keys` will be compared with, if it begins that.
    fn spend_large_events(&mut self, keys: &Keys) -> bool {
        let events = count_among(keys, &self.large_keys) * looks_to_compare(keys);
        let before = self.large_events;
        self.large_events = before.saturating_sub(events);
        events <= 1 || before > 0
    }
}

fn looks_to_compare(keys: &Keys) -> usize {
    1 + (keys.key.len() + keys.end.len()) / BYTES_PER_VISIT
}

impl Watcher {
    fn judge(&self, change: &Change, is_stream_full: bool, budget: &mut Budget) -> Verdict {
        let (record, watch) = (&change.record, &self.watch);
        let filtered = if record.is_deletion() { watch.no_deletes } else { watch.no_puts };
        let wants = budget.revision >= self.next && !filtered;
        let (begins_message, looks) = (wants && self.gathered.0.is_empty(), looks_to_compare(&watch.keys));
        let pay = |budget: &mut Budget| match begins_message {
            true => {
                looks == 1 && budget.spend_free_message() || budget.spend_looks(LOOKS_PER_MESSAGE * looks)
            }
            false => budget.spend_looks(looks),
        };
        let goes_on = if wants { Verdict::Show } else { Verdict::Skip };
        if self.has_begun(budget.revision) {
            goes_on
        } else if wants && watch.prev_kv && budget.lacks_previous {
            Verdict::SendToLog
        } else if wants && is_stream_full {
            Verdict::Block
        } else if pay(budget) && (!wants || budget.spend_large_events(&watch.keys)) {
            goes_on
        } else {
            Verdict::Postpone
        }
    }

    fn has_begun(&self, revision: Revision) -> bool {
        self.gathered.0.last().is_some_and(|last| last.record.revision() == revision)
    }
}

impl Watchers {
    /// Does `work` with a larger budget for each pass. A watcher that a pass leaves behind may have to read the log again.
    pub fn in_background(&mut self, work: impl FnOnce(&mut Watchers)) {
        self.is_in_background = true;
        work(self);
        self.is_in_background = false;
    }

    /// Shows whole revisions, all those before `end`, to the watchers of `index`. Those that become unsynced are taken out of it.
    pub(super) fn show<'a>(
        &mut self,
        changes: impl Iterator<Item = &'a Change> + Clone,
        end: Revision,
        left_in_log: Option<&LeftInLog>,
        index: &mut Index,
    ) {
        let [looks, large_events] =
            [WINDOW_BYTES_PER_LOOK, WINDOW_BYTES_PER_LARGE_EVENT].map(|each| (self.window / each) as usize);
        // To leave a watcher behind costs this pass more than its message would, and catching up costs that again. So a crowd
        // that keeps up is shown a change all at once. A larger or a slower one is served in turns, with many changes in each.
        let is_crowd_that_keeps_up =
            (MAX_READY..=looks).contains(&self.watchers.len()) && self.waiting.is_empty();
        let free_messages = if is_crowd_that_keeps_up { looks } else { 0 };
        let looks = if self.is_in_background { LOOKS_IN_BACKGROUND * looks } else { looks };
        let mut budget = Budget {
            looks,
            free_messages,
            large_events,
            revision: Revision(0),
            large_keys: Vec::new(),
            lacks_previous: false,
        };
        let (mut told, mut left_behind, mut rest) = (Vec::new(), Vec::new(), changes.clone());
        let mut twins = Twins::new(changes);
        while let Some(change) = rest.clone().next().filter(|_| !index.is_empty()) {
            let (revision, mut event) = (change.record.revision(), None::<Arc<Change>>);
            if revision != budget.revision {
                twins = Twins::new(rest.clone());
            }
            budget.note_change(revision, rest.clone());
            rest.next();
            for number in index.watchers_of(change.record.key()) {
                let watcher = self.watchers.get_mut(&number).expect("an index has only those that exist");
                let stream = self.streams.get_mut(&watcher.stream).expect("a watcher ends with its stream");
                match watcher.judge(change, self.room.is_full(stream), &mut budget) {
                    Verdict::Skip => continue,
                    Verdict::Postpone => self.waiting.push_back(number),
                    Verdict::SendToLog => {
                        watcher.lacking = revision;
                        self.waiting.push_back(number);
                    }
                    Verdict::Block => self.room.block(watcher.stream, stream, number),
                    Verdict::Show => {
                        if watcher.gathered.1 >= self.window / 4 && !watcher.has_begun(revision) {
                            self.out.extend(watcher.take_message(revision, self.revision, left_in_log));
                        }
                        if watcher.gathered.0.is_empty() {
                            told.push(number);
                        }
                        let bytes =
                            if watcher.watch.prev_kv { change.bytes() } else { change.record.bytes() };
                        let weight = EVENT_WEIGHT + bytes;
                        self.room.take(stream, weight);
                        watcher.gathered.1 += weight;
                        let make = || twins.as_event(change, self.compacted).into();
                        watcher.gathered.0.push(event.get_or_insert_with(make).clone());
                        continue;
                    }
                }
                (watcher.state, watcher.next) = (State::Unsynced, watcher.next.max(revision));
                left_behind.push(number);
            }
            for number in left_behind.drain(..) {
                index.remove(&self.watchers[&number].watch.keys, number);
            }
        }
        for number in told {
            let watcher = self.watchers.get_mut(&number).expect("none ends during a pass");
            let next = if watcher.state == State::Unsynced { watcher.next } else { end };
            self.out.extend(watcher.take_message(next, self.revision, left_in_log));
        }
    }
}
