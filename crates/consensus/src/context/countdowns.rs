//! R9: the two waits that come before anything is deleted. A checkpoint must age, and so must the metadata that has given up old log.
//!
//! The log grows meanwhile, so nothing may make a wait begin again. Each save of the metadata says what is left of them, and the next
//! opening of the disk goes on from there. It counts none of the time in between, and so needs no clock that outlasts a process.

use crate::write_number::Ageing;
use crate::{Checkpoint, EntryId, Log, Offset, Stage, Time, Waits, WriteNumber};
use std::collections::VecDeque;

/// So many saves are timed at once. The log that a further one gives up is left to the next.
const MAX_SAVES: usize = 8;

#[derive(Default)]
pub struct Countdowns {
    /// When the checkpoints will have aged that an earlier opening had read back, and this one has yet to.
    checkpoints: Vec<(Offset, Time)>,
    /// As in [`Waits`]. The offsets rise.
    saves: VecDeque<(Offset, Ageing)>,
    /// Where the first segment on the disk ends. A save that gave up less than that frees nothing, and is not timed.
    pub first_segment_end: Offset,
}

impl Countdowns {
    pub fn resume(waits: Waits, now: Time) -> Countdowns {
        let ends = |(offset, left)| (offset, now.saturating_add(left));
        Countdowns {
            checkpoints: waits.checkpoints.into_iter().map(ends).collect(),
            saves: waits.saves.into_iter().map(ends).map(|(start, at)| (start, Ageing::DoneAt(at))).collect(),
            first_segment_end: 0,
        }
    }

    /// Forgets what no longer holds of `log`, and returns the rest.
    pub(super) fn for_saving(&mut self, log: &Log, now: Time) -> Waits {
        let is_unread =
            |end| log.checkpoints().iter().any(|it| it.at.end == end && it.stage == Stage::Written);
        self.checkpoints.retain(|&(end, _)| is_unread(end));
        // A forced recovery can take the trim point back.
        let useful = self.first_segment_end.max(self.aged_start(now)).max(1)..=log.trim().end;
        self.saves.retain(|(start, _)| useful.contains(start));
        let verified = |checkpoint: &Checkpoint| match checkpoint.stage {
            Stage::Verified { aged_at } if !checkpoint.stage.is_unread() => {
                Some((checkpoint.at.end, aged_at))
            }
            _ => None,
        };
        let checkpoints =
            self.checkpoints.iter().copied().chain(log.checkpoints().iter().filter_map(verified));
        let left = |(offset, at): (Offset, Time)| (offset, at.saturating_sub(now));
        Waits { checkpoints: checkpoints.map(left).collect(), saves: self.synced_saves().map(left).collect() }
    }

    /// When the checkpoint `at` this entry will have aged, if an earlier opening began that wait. It holds only for the first reading.
    pub fn take_checkpoint(&mut self, at: EntryId) -> Option<Time> {
        self.checkpoints.extract_if(.., |(end, _)| *end == at.end).last().map(|(_, aged_at)| aged_at)
    }

    /// Whether a full save that gives up the log before `start` would be timed.
    pub fn would_time(&self, start: Offset) -> bool {
        let is_news = self.saves.back().map_or(0, |&(newest, _)| newest) < start;
        is_news && self.first_segment_end <= start && self.saves.len() < MAX_SAVES
    }

    pub(super) fn on_save_queued(&mut self, start: Offset) {
        if self.would_time(start) {
            self.saves.push_back((start, Ageing::Unwritten));
        }
    }

    pub(super) fn on_sync_begun(&mut self, write: WriteNumber) {
        self.saves.iter_mut().for_each(|(_, ageing)| ageing.on_sync_begun(write));
    }

    pub(super) fn on_synced(&mut self, write: WriteNumber, aged_at: Time) {
        self.saves.iter_mut().for_each(|(_, ageing)| ageing.on_synced(write, aged_at));
    }

    /// No power loss can bring back metadata that lists the log before this, except in the copy that has rested.
    pub fn aged_start(&self, now: Time) -> Offset {
        self.synced_saves().filter(|&(_, at)| at <= now).map(|(start, _)| start).max().unwrap_or(0)
    }

    /// When that will next move.
    pub fn deadline(&self, now: Time) -> Time {
        self.synced_saves().map(|(_, at)| at).filter(|&at| now < at).min().unwrap_or(Time::MAX)
    }

    fn synced_saves(&self) -> impl Iterator<Item = (Offset, Time)> {
        self.saves.iter().filter_map(|&(start, ageing)| match ageing {
            Ageing::DoneAt(at) => Some((start, at)),
            _ => None,
        })
    }
}
