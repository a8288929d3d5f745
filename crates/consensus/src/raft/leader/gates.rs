//! R16: when a leader has the keepers open their gates.
//!
//! Safety does not depend on it. But a blackout that finds them open needs a person, and a bare majority that finds them shut is slow.

use super::Leader;
use crate::context::Context;
use crate::keeping::{Kept, LONGEST_QUIET};
use crate::message::Note;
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
    /// How many holds each has, and when the last was added.
    held: PerMember<(usize, Option<Time>)>,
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
        // Others may be stopping too, and have yet to tell a new leader so.
        self.since + cx.config.heartbeat_interval * 3 <= cx.now && !self.is_opening_gates(cx)
    }

    /// Whether a stop or a hold calls for the gates, and they have yet to open.
    pub fn is_opening_gates(&self, cx: &Context) -> bool {
        self.will_need_keepers(cx) && (self.gates.open_for.is_zero() || !self.are_gates_open())
    }

    /// Each of these voters has so many holds. One that has any may be stopped at any moment.
    pub fn set_holds(&mut self, holds: &[(Member, usize)], cx: &Context) {
        let held = holds.iter().filter(|&&(_, count)| count > 0);
        self.gates.held.retain(held.clone().map(|&(voter, _)| voter).collect());
        for &(voter, count) in held {
            let (known, since) = self.gates.held[voter];
            self.gates.held[voter] = (count, if count > known { Some(cx.now) } else { since });
        }
    }

    pub(super) fn is_stopping(&self, voter: Member, cx: &Context) -> bool {
        self.gates.stopping[voter].is_some_and(|at| cx.now < at + cx.patience())
    }

    pub(super) fn is_held(&self, voter: Member) -> bool {
        self.gates.held[voter].0 > 0
    }

    /// Whether every keeper that is asked for has said that it may be counted.
    pub(super) fn are_gates_open(&self) -> bool {
        let asked = self.attendance.roster.keepers;
        !asked.is_empty() && asked.iter().all(|run| self.feed.is_open(run.keeper) == Some(true))
    }

    /// Whether those are all power-safe, so that no gate had to be opened.
    pub(super) fn do_all_gates_move(&self) -> bool {
        self.attendance.roster.keepers.iter().all(|run| self.feed.is_power_safe(run.keeper))
    }

    /// What `keeper` is asked for. A gate that moves takes any time for a request to move now. That costs two syncs, and so is asked
    /// only while commits wait for it.
    pub(super) fn gate_time(&self, keeper: Member, cx: &Context) -> Duration {
        match self.feed.is_power_safe(keeper) {
            // If it has just ceased to be power-safe, this opens its gate for no longer than the message takes.
            true => Duration::from_nanos(self.feed.is_short(cx).into()),
            false => self.gates.open_for,
        }
    }

    /// `keeper` has answered. If its run is new, it can tell from the last one's word whether its disk has dropped a sync.
    pub(super) fn remind_new_run(&self, keeper: Member, kept: &Kept, cx: &mut Context) {
        let (run, directory) = (kept.run, kept.labels.as_ref().map(|own| own.directory).unwrap_or_default());
        if self.feed.run(keeper) != Some(run)
            && let Some((old, end)) =
                self.feed.owed_by(keeper, directory, cx).or(cx.hard.aged_logs().gate_of(keeper))
            && old != run
        {
            cx.note(keeper, Note::GateWasAt(old, end));
        }
    }

    /// The `prompt` voters are doing their part. If they are no majority, the power may be failing, and the keepers' be next.
    pub(super) fn review_gates(&mut self, prompt: Members, cx: &Context) {
        self.gates.stopping.retain(self.alive(cx).with(cx.config.me));
        self.gates.are_needed = self.attendance.is_on_keepers
            || self.shortage.is_some() && (self.gates.are_needed || self.are_gates_open());
        let was_lapsing = self.gates.open_for.is_zero();
        self.gates.open_for = match () {
            () if !cx.shuts_gates() => LONGEST_QUIET * 6,
            () if self.will_need_keepers(cx) => cx.patience() * HAND_OVER_PATIENCE,
            () if self.gates.are_needed && prompt.has_majority_of(cx.voters().all()) => cx.patience(),
            () => Duration::ZERO,
        };
        if was_lapsing && !self.gates.open_for.is_zero() {
            self.feed.doubt_open_gates();
        }
    }

    /// Whether the voters that stay would commit at once with the keepers, and not without.
    fn will_need_keepers(&self, cx: &Context) -> bool {
        if !self.has_working_keepers(cx) {
            return false;
        }
        let present = self.keeping_up(cx);
        let staying = present.filter(|voter| {
            !self.is_stopping(voter, cx)
                && self.gates.held[voter].1.is_none_or(|since| since + OPEN_FOR_A_HOLD <= cx.now)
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
