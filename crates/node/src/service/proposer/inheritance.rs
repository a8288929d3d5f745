//! Lets a new leader execute writes before its first entry is committed.
//!
//! Where commits must age (R13), that entry takes W, and a write behind it would take W more. But the leader knows what the
//! state will be if it commits: that of its whole log. So a job applies the rest of the log to a copy of the committed state,
//! which becomes the speculative store. As ever, nothing that comes from that is told to anyone until it is committed.

use super::super::applier::read_on;
use super::super::lease_clock::LeaseClock;
use super::super::state::State;
use super::super::stretch::Stretch;
use super::super::{Context, Finished};
use super::Proposer;
use crate::job::Priority;

/// More than any leader leaves uncommitted. Beyond that, the log is mostly commits that this node has yet to hear of.
const MOST_IO_UNITS: u64 = 64;

/// The state at the log's end, unless the log could not be read.
pub(in crate::service) struct Inheritance(Option<Box<State>>);

impl Proposer {
    /// It is tried once. If it fails, writes wait for the commit, and the applier meets the same trouble and deals with it.
    pub(super) fn inherit(&mut self, state: &State, cx: &mut Context) {
        if self.has_inherited || !self.lacks_store() {
            return;
        }
        let (end, io_unit) = (cx.replica.end(), cx.config.io_unit_bytes);
        let is_awaited = end.leader_id == self.leader_id && cx.replica.commit().index < end.index;
        // While the applier replays, its next state is further on than this one.
        let is_near = cx.applier.is_loaded() && end.end <= state.at.end + MOST_IO_UNITS * io_unit;
        let is_on_disk = !cx.replica.has_writes() && cx.replica.holds_after(state.at);
        if is_awaited
            && is_near
            && is_on_disk
            && let Some(reader) = cx.replica.reader()
        {
            self.has_inherited = true;
            let (state, stretch) = (state.clone(), Stretch::to_the_end(state.at, reader, cx.replica));
            cx.out.spawn("inherit", Priority::Client, move |pace| {
                Finished::Inherited(Inheritance(read_on(state, stretch, io_unit, pace)))
            });
        }
    }

    /// The commit may have come first, and even batches after it.
    pub fn finish_inheriting(&mut self, Inheritance(state): Inheritance, cx: &mut Context) {
        match state {
            Some(state)
                if self.lacks_store()
                    && state.at.leader_id == self.leader_id
                    && state.at.index >= self.proposed =>
            {
                self.clock.get_or_insert_with(|| {
                    LeaseClock::resume(&state.store, cx.config, cx.replica.clock_gain(), cx.now)
                });
                self.speculative = Some(self.unlogged.add_to(state.store));
            }
            state => cx.out.discard(state),
        }
    }
}
