//! R16: a keeper's *gate*, by which a run that has lost power can still deny a commit.
//!
//! While the gate is shut the disk says so, and no acknowledgement counts. To open it, the keeper erases that from every copy of its
//! state, and waits until no power loss can bring it back. Safety does not depend on when a leader asks for that.

use super::Keeper;
use crate::write_number::{Ageing, WriteNumber};
use crate::{TermIndex, Time};
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Gate {
    #[default]
    Shut,
    Open {
        until: Time,
        /// Until it is synced, a copy of the state may still say that it is shut.
        ageing: Ageing,
    },
}

impl Gate {
    pub fn lets_count(self, now: Time) -> bool {
        match self {
            Gate::Shut => false,
            Gate::Open { ageing, .. } => ageing.is_done(now),
        }
    }
}

impl Keeper {
    /// When the gate shuts, unless a leader asks for it again.
    pub fn gate_deadline(&self) -> Time {
        if let Gate::Open { until, .. } = self.gate { until } else { Time::MAX }
    }

    /// Call it at that deadline, after any messages that are at hand.
    pub fn review_gate(&mut self, now: Time) {
        if self.gate_deadline() <= now {
            self.shut_gate(self.state.end.term_index());
        }
    }

    /// Whether the gate waits for the state to be saved in every copy, whatever those are thought to hold.
    pub fn must_save_every_copy(&self) -> bool {
        matches!(self.gate, Gate::Open { ageing, .. } if !ageing.is_synced())
    }

    /// `write` does that. It is the one that has just begun.
    pub fn handle_saving_every_copy(&mut self, write: WriteNumber) {
        if let Gate::Open { ageing, .. } = &mut self.gate {
            // An earlier attempt may have failed.
            if !ageing.is_synced() {
                *ageing = Ageing::InFlight(write);
            }
        }
    }

    /// It has. A gate that was shut and opened again meanwhile waits for a later one.
    pub fn handle_every_copy_saved(&mut self, now: Time, write: WriteNumber) {
        if let Gate::Open { ageing, .. } = &mut self.gate {
            ageing.on_synced(write, now + self.config.fsync_window);
        }
    }

    /// No leader cuts short what another has asked for, so the gate stays open across a hand-over.
    pub(super) fn open_gate(&mut self, now: Time, time: Duration) {
        match &mut self.gate {
            Gate::Open { until, .. } => *until = now.saturating_add(time).max(*until),
            Gate::Shut if !time.is_zero() => {
                self.state.past.erase_shut(self.run);
                self.gate = Gate::Open { until: now.saturating_add(time), ageing: Ageing::default() };
            }
            Gate::Shut => {}
        }
    }

    pub(super) fn shut_gate(&mut self, at: TermIndex) {
        self.state.past.note_shut(self.run, at);
        self.gate = Gate::Shut;
    }
}
