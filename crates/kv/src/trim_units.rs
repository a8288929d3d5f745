//! How much history the log holds, and where the log may be trimmed.
//!
//! To undo a change one needs the version that it replaced. Copying that version into every entry would double
//! the log. Only pointing at it would fail once the older entry is trimmed. So the log is divided into *trim
//! units*. A change points at the version that it replaced if that lies in its own unit or the [`REACH`]
//! before, and carries a copy otherwise. After a trim, history begins `REACH` units into what is left, since
//! the changes in the first units may point at entries that are gone.

use crate::api::Revision;
use crate::codec::{Malformed, Sink, Source};
use crate::record::LogOffset;
use bytes::Bytes;
use std::sync::Arc;

/// How many units back a change may point.
const REACH: usize = 2;

/// Applying a change takes about as long as reading this much.
const REPLAY_BYTES_PER_CHANGE: u64 = 1024;

/// A stretch of the log that is trimmed as a whole.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrimUnit {
    /// Where it begins.
    pub start: LogOffset,
    /// The encoded id of the entry before it, which the log needs in order to trim here. Opaque to the store.
    pub anchor: Bytes,
    /// The store's revision as the unit began.
    pub(crate) revision: Revision,
}

/// How much log the leader wants between two checkpoints.
#[derive(Clone, Copy, Debug, Default)]
pub struct CheckpointInterval {
    /// A costly one is put off until a replay would take as long as reading this much.
    pub replay_bytes: u64,
    /// None comes after less log than this.
    pub least_bytes: u64,
}

#[derive(Clone, Default)]
pub(crate) struct TrimUnits {
    /// Those that are wholly in the log, oldest first.
    list: Arc<Vec<TrimUnit>>,
    /// Every change above this revision can be read from the log and undone.
    pub floor: Revision,
    /// The start of the last unit that called for a checkpoint.
    pub checkpointed: LogOffset,
    /// Since then, or since this state was loaded. Checkpoints leave it out: only a leader uses it, as an estimate.
    changes_to_replay: u64,
}

impl TrimUnits {
    /// For a log that holds nothing up to revision `floor`.
    pub fn after(floor: Revision) -> TrimUnits {
        TrimUnits { floor, ..TrimUnits::default() }
    }

    pub fn start(&self) -> LogOffset {
        self.list.last().map_or(0, |unit| unit.start)
    }

    /// A version above this revision is near enough to be pointed at. It may lie before the history, since no trim passes that unit.
    pub fn horizon(&self) -> Revision {
        self.list.iter().nth_back(REACH).map_or(self.floor, |unit| unit.revision)
    }

    pub fn oldest(&self) -> Option<&TrimUnit> {
        self.list.first()
    }

    pub fn current(&self) -> Option<&TrimUnit> {
        self.list.last()
    }

    /// The units to whose start the log can be trimmed and still leave some history, and those where that would begin.
    pub fn trim_points(&self) -> impl Iterator<Item = (&TrimUnit, &TrimUnit)> {
        self.list.iter().zip(self.list.iter().skip(REACH))
    }

    pub fn first_of_history(&self) -> Option<&TrimUnit> {
        self.list.iter().find(|unit| unit.revision >= self.floor)
    }

    /// Whether a unit that begins at `offset` should call for a checkpoint. Each costs the disk as much as the state is
    /// large, and each that is left out makes a restart replay more.
    ///
    /// So one that adds more than an eighth to the log since the last is put off, until a replay would take as long as
    /// reading `replay_bytes`. Even then it may at most double what is written, or add a quarter after a single unit.
    pub fn is_checkpoint_due(
        &self,
        offset: LogOffset,
        state_bytes: u64,
        interval: CheckpointInterval,
    ) -> bool {
        let CheckpointInterval { replay_bytes, least_bytes } = interval;
        let log_bytes = offset.saturating_sub(self.checkpointed);
        let can_wait = log_bytes + REPLAY_BYTES_PER_CHANGE * self.changes_to_replay < replay_bytes;
        let states_of_log = match (can_wait, self.checkpointed == self.start()) {
            (true, _) => 8,
            (false, true) => 4,
            (false, false) => 1,
        };
        log_bytes >= least_bytes.max(states_of_log * state_bytes)
    }

    /// An entry that changes no key takes about as long to replay as one change.
    pub fn note_entry(&mut self, changes: usize) {
        self.changes_to_replay += changes.max(1) as u64;
    }

    pub fn begin(&mut self, unit: TrimUnit, checkpoint: bool) {
        if checkpoint {
            (self.checkpointed, self.changes_to_replay) = (unit.start, 0);
        }
        Arc::make_mut(&mut self.list).push(unit);
    }

    pub fn trim(&mut self, to: LogOffset, current: Revision) {
        Arc::make_mut(&mut self.list).retain(|unit| unit.start >= to);
        self.floor = self.floor.max(self.list.get(REACH).map_or(current, |unit| unit.revision));
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.signed(self.floor.0);
        out.number(self.checkpointed);
        out.number(self.list.len() as u64);
        for unit in self.list.iter() {
            out.number(unit.start);
            out.bytes(&unit.anchor);
            out.signed(unit.revision.0);
        }
    }

    pub fn decode(from: &mut Source) -> Result<TrimUnits, Malformed> {
        let (floor, checkpointed) = (Revision(from.natural()?), from.number()?);
        let mut list = Vec::new();
        for _ in 0..from.number()? {
            let (start, anchor) = (from.number()?, Bytes::copy_from_slice(from.bytes()?));
            list.push(TrimUnit { start, anchor, revision: Revision(from.natural()?) });
        }
        Ok(TrimUnits { list: Arc::new(list), floor, checkpointed, changes_to_replay: 0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many units of 125 MB lie between two checkpoints.
    fn units_between_checkpoints(state_bytes: u64, entry_bytes: u64) -> usize {
        const UNIT_BYTES: u64 = 125_000_000;
        let mut units = TrimUnits::default();
        let mut points = (1..).filter(|&number| {
            let start = number * UNIT_BYTES;
            units.note_entry((UNIT_BYTES / entry_bytes) as usize);
            let interval = CheckpointInterval { replay_bytes: 600_000_000, least_bytes: 0 };
            let is_due = units.is_checkpoint_due(start, state_bytes, interval);
            units.begin(TrimUnit { start, anchor: Bytes::new(), revision: Revision(1) }, is_due);
            is_due
        });
        let (first, second) = (points.next().unwrap(), points.next().unwrap());
        (second - first) as usize
    }

    #[test]
    fn a_change_points_as_far_back_after_a_trim_as_before() {
        let mut units = TrimUnits::default();
        for number in 1..=5 {
            let revision = Revision(10 * number);
            units.begin(TrimUnit { start: number as u64, anchor: Bytes::new(), revision }, false);
        }
        let (furthest, _) = units.trim_points().last().unwrap();
        assert_eq!((furthest.start, units.horizon()), (3, Revision(30)));
        units.trim(3, Revision(55));
        assert_eq!((units.floor, units.horizon()), (Revision(50), Revision(30)));
    }

    #[test]
    fn a_checkpoint_waits_until_it_is_cheap_or_the_replay_is_long() {
        assert_eq!(units_between_checkpoints(10_000_000, 550), 1);
        assert_eq!(units_between_checkpoints(48_000_000, 550), 2);
        assert_eq!(units_between_checkpoints(48_000_000, 120), 2);
        assert_eq!(units_between_checkpoints(128_000_000, 64_000), 5);
        assert_eq!(units_between_checkpoints(2_000_000_000, 2000), 16);
    }
}
