//! R16: a keeper's *gate*, by which a run that has lost power can still deny a commit.
//!
//! While the gate is shut the disk says so, and no acknowledgement counts. To open it, the keeper erases that from every copy of its
//! state, and waits until no power loss can bring it back. Safety does not depend on when a leader asks for that.
//!
//! On a power-safe disk the record is never erased. It *moves* to the keeper's end, and a reply counts as far as it has been saved.

use super::{Keeper, KeeperDisk};
use crate::keeping::Passage;
use crate::write_number::{Ageing, WriteNumber};
use crate::{RunId, TermIndex, Time};
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Gate {
    #[default]
    Shut,
    Moving,
    Open {
        until: Time,
        /// Until it is synced, a copy of the state may still say that it is shut.
        ageing: Ageing,
    },
}

impl Keeper {
    /// Whether the disk is taken to keep every sync, and the cluster's version can say so. Call it whenever that changes.
    pub fn set_power_safe(&mut self, is_power_safe: bool) {
        if std::mem::replace(&mut self.is_power_safe, is_power_safe) != is_power_safe {
            self.shut_gate(self.state.end.term_index());
        }
    }

    /// See [`Keeper::set_power_safe`].
    pub fn is_power_safe(&self) -> bool {
        self.is_power_safe
    }

    /// The disk is on record for dropping syncs. What its moving gates have said is void, even if a person then clears the record.
    pub fn distrust_disk(&mut self) {
        self.set_power_safe(false);
        self.state.past.moving.clear();
    }

    /// Call it before a save of the state that is due anyway. The voters then hear of a recent end, and can tell an old image by it.
    pub fn move_gate(&mut self) {
        if self.gate == Gate::Moving && self.disk != KeeperDisk::Failed {
            self.shut_gate(self.state.end.term_index());
        }
    }

    /// Whether the disk has taken back a save of which `run` had told a leader. A shelf that is unread may still have it.
    pub(super) fn has_gone_back(&self, run: RunId, told: TermIndex) -> bool {
        !self.is_partly_unread && self.state.past.moved_to(run).is_some_and(|shown| shown < told)
    }

    pub(super) fn passage(&self, now: Time) -> Passage {
        match self.gate {
            // Such a disk lets replies out with the record unsaved.
            Gate::Moving if self.disk == KeeperDisk::Failed => Passage::MovedTo(TermIndex::default()),
            Gate::Moving => Passage::MovedTo(self.state.past.moved_to(self.run).unwrap_or_default()),
            Gate::Open { ageing, .. } if ageing.is_done(now) => Passage::Open,
            Gate::Open { .. } | Gate::Shut => Passage::Shut,
        }
    }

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
                self.state.past.erase_gate(self.run);
                self.gate = Gate::Open { until: now.saturating_add(time), ageing: Ageing::default() };
            }
            Gate::Shut | Gate::Moving => {}
        }
    }

    pub(super) fn shut_gate(&mut self, at: TermIndex) {
        if self.is_power_safe {
            self.state.past.note_move(self.run, at);
            self.gate = Gate::Moving;
        } else {
            self.state.past.note_shut(self.run, at);
            self.gate = Gate::Shut;
        }
    }
}
