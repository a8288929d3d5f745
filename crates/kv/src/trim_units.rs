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

#[derive(Clone, Default)]
pub(crate) struct TrimUnits {
    /// Those that are wholly in the log, oldest first.
    list: Arc<Vec<TrimUnit>>,
    /// Every change above this revision can be read from the log and undone.
    pub floor: Revision,
    /// The start of the last unit that called for a checkpoint.
    pub checkpointed: LogOffset,
}

impl TrimUnits {
    /// For a log that holds nothing up to revision `floor`.
    pub fn after(floor: Revision) -> TrimUnits {
        TrimUnits { floor, ..TrimUnits::default() }
    }

    pub fn start(&self) -> LogOffset {
        self.list.last().map_or(0, |unit| unit.start)
    }

    /// A version above this revision is near enough to be pointed at.
    pub fn horizon(&self) -> Revision {
        self.list.iter().nth_back(REACH).map_or(self.floor, |unit| unit.revision.max(self.floor))
    }

    /// The units to whose start the log can be trimmed and still leave some history.
    pub fn trim_points(&self) -> &[TrimUnit] {
        &self.list[..self.list.len().saturating_sub(REACH)]
    }

    pub fn begin(&mut self, unit: TrimUnit, checkpoint: bool) {
        if checkpoint {
            self.checkpointed = unit.start;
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
        Ok(TrimUnits { list: Arc::new(list), floor, checkpointed })
    }
}
