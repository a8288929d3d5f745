//! R16, from version 3: when a leader has the keepers open their gates.
//!
//! Safety does not depend on it. But a blackout that finds them open needs a person, and a bare majority that finds them shut is slow.

use super::Leader;
use crate::context::Context;
use crate::keeping::LONGEST_QUIET;
use crate::{Member, Members, PerMember, Time};
use std::time::Duration;

/// For how long a hold keeps the gates open while its member goes on running.
const OPEN_FOR_A_HOLD: Duration = Duration::from_secs(60);
/// How many times the usual patience a hand-over may take, before the gates shut.
const HAND_OVER_PATIENCE: u32 = 3;

#[derive(Default)]
pub struct Gates {
    /// The voters have come to be on keepers, and cannot yet do without.
    are_needed: bool,
    /// When each voter last said that it is about to stop.
    stopping: PerMember<Option<Time>>,
    /// Since when each has been held.
    held: PerMember<Option<Time>>,
    /// What the keepers are asked for, from each message on.
    pub open_for: Duration,
}

impl Leader {
    /// `voter` is about to stop. Returns whether no write would be quicker if it waited.
    pub fn on_stopping(&mut self, voter: Member, cx: &Context) -> bool {
        if !cx.voters().all().contains(voter) {
            return true;
        }
        self.gates.stopping[voter] = Some(cx.now);
        self.stay_busy(cx);
        !self.is_opening_gates(cx)
    }

    /// Whether a stop or a hold calls for the gates, and they have yet to open.
    pub fn is_opening_gates(&self, cx: &Context) -> bool {
        self.will_need_keepers(cx) && !self.are_gates_open()
    }

    /// These voters are `held`, and so may be stopped at any moment.
    pub fn set_held(&mut self, held: Members, cx: &Context) {
        self.gates.held.retain(held);
        held.iter().for_each(|voter| _ = self.gates.held[voter].get_or_insert(cx.now));
    }

    /// Whether every keeper that is asked for has said that it may be counted.
    pub(super) fn are_gates_open(&self) -> bool {
        let asked = self.attendance.roster.keepers;
        !asked.is_empty() && asked.iter().all(|run| self.feed.is_open(run.keeper) == Some(true))
    }

    /// The `prompt` voters are doing their part. If they are no majority, the power may be failing, and the keepers' be next.
    pub(super) fn review_gates(&mut self, prompt: Members, cx: &Context) {
        self.gates.stopping.retain(self.alive(cx).with(cx.config.me));
        self.gates.are_needed = self.attendance.is_on_keepers
            || self.shortage.is_some() && (self.gates.are_needed || self.are_gates_open());
        self.gates.open_for = match () {
            () if !cx.shuts_gates() => LONGEST_QUIET * 6,
            () if self.will_need_keepers(cx) => cx.patience() * HAND_OVER_PATIENCE,
            () if self.gates.are_needed && prompt.has_majority_of(cx.voters().all()) => cx.patience(),
            () => Duration::ZERO,
        };
    }

    /// Whether the voters that stay would commit at once with the keepers, and not without.
    fn will_need_keepers(&self, cx: &Context) -> bool {
        if !self.has_working_keepers(cx) {
            return false;
        }
        let is_within = |since: Option<Time>, time| since.is_some_and(|since| cx.now < since + time);
        let present = self.keeping_up(cx);
        let staying = present.filter(|voter| {
            !is_within(self.gates.stopping[voter], cx.patience())
                && !is_within(self.gates.held[voter], OPEN_FOR_A_HOLD)
        });
        staying != present
            && staying.has_majority_of(cx.voters().all())
            && (cx.rules.exposure(cx.voters(), staying).is_some() || !cx.voters().are_a_wide_quorum(staying))
    }

    fn has_working_keepers(&self, cx: &Context) -> bool {
        let asked = self.attendance.roster.keepers.keepers();
        !asked.is_empty()
            && cx.voters().are_enough_keepers(asked.filter(|keeper| !self.feed.is_gone(keeper, cx)))
    }
}
