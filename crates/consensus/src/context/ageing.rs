//! How far this node's log is beyond the reach of a power loss.

use crate::write_number::Ageing;
use crate::{EntryId, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// Syncs are grouped into this many spans of W, so that the list stays short. That makes ageing slower by one span.
const SPANS: u32 = 32;

/// The metadata no longer says that anything after `kept` was synced, since that is about to be cut.
#[derive(Clone, Copy)]
pub struct Retraction {
    pub kept: EntryId,
    pub ageing: Ageing,
}

#[derive(Default)]
pub struct LogAgeing {
    /// What a commit may count on (R13).
    pub entries: Ends,
    /// What the metadata says of the log (R5).
    pub metadata: Ends,
    /// The `synced_to` of metadata that the next write carries.
    pub named: Option<EntryId>,
    pub in_flight: Carried,
}

/// The ends of the chain that one write makes durable.
#[derive(Default)]
pub struct Carried {
    pub end: Option<EntryId>,
    /// What then begins to age, as an entry and in the metadata.
    pub entries: Option<EntryId>,
    pub metadata: Option<EntryId>,
}

impl LogAgeing {
    /// The chain has been replaced, and ages afresh. What is in flight may be of the old one.
    pub fn reset(&mut self) {
        *self = LogAgeing::default();
    }
}

/// Ends of the chain that have been synced.
#[derive(Default)]
pub struct Ends {
    aged: EntryId,
    /// Later ends of the chain, in order. Each has the time at which its span began, and at which it will have aged.
    ageing: VecDeque<(EntryId, Time, Time)>,
}

impl Ends {
    /// An entry of the chain, or one before its start.
    pub fn aged(&self, now: Time) -> EntryId {
        self.ageing
            .iter()
            .take_while(|(.., aged_at)| *aged_at <= now)
            .last()
            .map_or(self.aged, |(entry, ..)| *entry)
    }

    pub fn on_synced(&mut self, end: EntryId, now: Time, window: Duration) {
        while let Some((entry, ..)) = self.ageing.pop_front_if(|(.., aged_at)| *aged_at <= now) {
            self.aged = entry;
        }
        match self.ageing.back_mut() {
            Some((last, ..)) if *last == end => {}
            Some((last, began_at, aged_at)) if now < *began_at + window / SPANS => {
                (*last, *aged_at) = (end, now + window)
            }
            None if self.aged == end => {}
            _ => self.ageing.push_back((end, now, now + window)),
        }
    }
}
