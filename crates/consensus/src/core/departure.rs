//! R16: having the keepers' gates opened before a voter goes, so that no write is slow without it.

use super::Consensus;
use crate::message::Note;
use crate::{Member, Time};
use std::time::Duration;

/// For how long a stop that does not come keeps the gates open, once they could have aged.
const LONGEST_STOP: Duration = Duration::from_secs(15);

/// A clean stop that has begun.
pub(super) struct Departure {
    /// The node need not wait for the gates any longer than this.
    waits_until: Time,
    tell_at: Time,
    ends_at: Time,
}

impl Consensus {
    /// This node will stop as soon as it no longer [awaits the gates](Self::awaits_gates).
    pub fn announce_stop(&mut self, now: Time) {
        let cx = &self.cx;
        if cx.shuts_gates() && cx.rules.uses_keepers() && cx.voters().has_keepers() && cx.is_voter() {
            let waits_until = now + cx.config.longest_window() + cx.patience();
            self.departure =
                Some(Departure { waits_until, tell_at: now, ends_at: waits_until + LONGEST_STOP });
        }
    }

    /// Whether writes may be slow if this node stops now, and not if it stays a little longer.
    pub fn awaits_gates(&self) -> bool {
        let may_be_electing =
            self.leaderless_since.is_some_and(|since| self.cx.now < since + self.cx.patience());
        (self.leader().is_some() || may_be_electing)
            && self.departure.as_ref().is_some_and(|it| self.cx.now < it.waits_until)
    }

    /// Whether this node leads, and a voter that is stopping or held should wait for the gates.
    pub fn is_opening_gates(&self) -> bool {
        self.health.leader().is_some_and(|leader| leader.is_opening_gates(&self.cx))
    }

    /// On a leader: how many holds each member has.
    pub fn set_holds(&mut self, holds: &[(Member, usize)]) {
        self.health.leader_mut().into_iter().for_each(|leader| leader.set_holds(holds, &self.cx));
    }

    /// It is said again and again, so that the next leader hears it too. Heartbeats wake this node often enough for that.
    pub(super) fn advance_departure(&mut self) {
        let (now, leader) = (self.cx.now, self.follower.leader());
        let is_due = |it: &&mut Departure| (it.tell_at..it.ends_at).contains(&now);
        let Some(departure) = self.departure.as_mut().filter(is_due) else { return };
        departure.tell_at = now + self.cx.config.heartbeat_interval;
        match leader {
            Some((leader, _)) => self.cx.note(leader, Note::Stopping),
            None => self.on_stopping(self.cx.config.me),
        }
    }

    pub(super) fn on_stopping(&mut self, voter: Member) {
        match self.health.leader_mut().is_some_and(|leader| leader.on_stopping(voter, &self.cx)) {
            true if voter == self.cx.config.me => self.on_leave_to_stop(),
            true => self.cx.note(voter, Note::MayStop),
            false => {}
        }
    }

    pub(super) fn on_leave_to_stop(&mut self) {
        self.departure.iter_mut().for_each(|departure| departure.waits_until = Time::ZERO);
    }
}
