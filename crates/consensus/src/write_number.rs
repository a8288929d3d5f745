//! A node goes on while its disk works. So each promise, task and ageing timer names the write that it waits for.

use crate::Time;

/// Names all that one sync carries. They rise by one, and start anew at each boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteNumber(u64);

impl WriteNumber {
    pub(crate) fn next(self) -> WriteNumber {
        WriteNumber(self.0 + 1)
    }
}

/// When a change is beyond the reach of a power loss.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Ageing {
    /// No write has it yet.
    #[default]
    Unwritten,
    InFlight(WriteNumber),
    DoneAt(Time),
}

impl Ageing {
    /// `write` carries all changes so far.
    pub fn on_sync_begun(&mut self, write: WriteNumber) {
        if *self == Ageing::Unwritten {
            *self = Ageing::InFlight(write);
        }
    }

    pub fn on_synced(&mut self, write: WriteNumber, aged_at: Time) {
        if *self == Ageing::InFlight(write) {
            *self = Ageing::DoneAt(aged_at);
        }
    }

    /// Both at once.
    #[cfg(test)]
    pub fn sync(&mut self, aged_at: Time) {
        self.on_sync_begun(WriteNumber(1));
        self.on_synced(WriteNumber(1), aged_at);
    }

    pub fn is_synced(self) -> bool {
        matches!(self, Ageing::DoneAt(_))
    }

    pub fn is_done(self, now: Time) -> bool {
        matches!(self, Ageing::DoneAt(at) if at <= now)
    }
}
