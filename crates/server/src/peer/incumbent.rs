//! Which process stands for a peer.
//!
//! A member that returns on another machine can call long before its name leads there, and is then answered on the
//! connections that it made. But its old machine may still run, with the same flags and the same certificate. So one
//! process at a time is the *incumbent*, and no other is heard or answered.
//!
//! 1. A process that answers at the peer's address is the incumbent, unless rule 3 bars it. All nodes can see that, so they come to agree.
//! 2. While none does, the newest caller is, unless rule 3 or 4 bars it.
//! 3. An incumbent that has been replaced comes back only by rule 1, at an address that a fresh look-up confirms. Its successor must
//!    have ended, or have made no call in the [`PROBATION`] for which it has kept answering there.
//! 4. A caller that was seen to run beside the process at the address waits until that is known to have ended. Silence may be
//!    a partition.

use super::handshake::Lane;
use std::time::{Duration, Instant};

/// So many replaced incumbents are remembered.
const MAX_REPLACED: usize = 64;
/// A successor that runs, and can reach this node, calls several times in this time.
const PROBATION: Duration = Duration::from_secs(8);
/// Dials follow each other faster. After a longer gap, it may be this node that was cut off or paused.
const LONGEST_GAP: Duration = Duration::from_secs(5);

/// Why a process is not heard, and what a person can do about it.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub(super) enum Bar {
    #[error(
        "two processes run as that member, unless the other's machine has just failed. Only one may count, so if this \
         lasts, stop the wrong one"
    )]
    Beside,
    #[error(
        "another took its place, and has fallen silent. Leave the other off, and this one is heard again after {PROBATION:?}"
    )]
    Probation,
    #[error(
        "another took its place, and no look-up confirms that the name leads back to it. Mend the name servers, or make sure \
         that the other is off and restart this one"
    )]
    Unconfirmed,
    #[error(
        "it cannot be dialled, and another that is now out of reach has stood for that member. Make the address lead to it, or \
         make sure that the other is off and restart this one"
    )]
    Elsewhere,
}

/// An open connection that one of the peer's processes has dialled.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Call {
    pub id: u64,
    pub process: u64,
    pub lane: Lane,
    /// Messages may be sent on it too.
    pub takes_answers: bool,
}

/// What dialling the peer's address has shown.
#[derive(Clone, Copy, Default, PartialEq)]
enum Address {
    /// Nothing since the last connection ended, or since a new process called.
    #[default]
    Untried,
    Answered,
    Vacant,
}

#[derive(Default)]
pub(super) struct Incumbency {
    incumbent: Option<u64>,
    /// The incumbent has answered at the address.
    was_at_address: bool,
    /// The incumbent's last call ended in silence, so it may still run.
    has_vanished: bool,
    /// When a process that it replaced first and last answered at the address since then, with no long gap.
    probation: Option<(Instant, Instant)>,
    address: Address,
    /// Oldest first. The peer port's allowance bounds them.
    calls: Vec<Call>,
    /// Rule 3.
    replaced: Vec<u64>,
    /// Rule 4.
    rivals: Vec<u64>,
}

impl Incumbency {
    /// Returns whether the address must be dialled afresh, to see who is there now.
    pub fn open(&mut self, call: Call) -> bool {
        let is_known = self.is(call.process)
            || self.replaced.contains(&call.process)
            || self.calls.iter().any(|open| open.process == call.process);
        self.calls.push(call);
        if !is_known {
            self.address = Address::Untried;
        }
        !is_known
    }

    /// `is_closed` if the caller's machine said so.
    pub fn close(&mut self, call: Call, is_closed: bool) {
        self.calls.retain(|open| *open != call);
        if self.is(call.process) && call.lane == Lane::Prompt {
            (self.has_vanished, self.probation) = (!is_closed, None);
        }
    }

    /// `process` answers where a fresh look-up says that the peer is. A machine that has died never says so, so it is given up.
    pub fn confirm(&mut self, process: u64, now: Instant) {
        if self.is_outlived(process) && !self.is_calling() {
            let unbroken = self.probation.filter(|&(_, last)| now - last <= LONGEST_GAP);
            let first = unbroken.map_or(now, |(first, _)| first);
            self.probation = Some((first, now));
            self.has_vanished = now - first < PROBATION;
        }
    }

    /// `process` has answered at the address.
    pub fn reach(&mut self, process: u64) {
        self.install(process);
        (self.address, self.was_at_address) = (Address::Answered, true);
        self.rivals = self.calls.iter().map(|call| call.process).filter(|&other| other != process).collect();
    }

    /// The connection on which it answered has ended. `is_closed` if the machine there said so.
    pub fn lose_touch(&mut self, is_closed: bool) {
        self.address = Address::Untried;
        if is_closed {
            self.rivals.clear();
        }
    }

    /// Nobody has answered at the address.
    pub fn miss(&mut self, is_closed: bool) {
        self.lose_touch(is_closed);
        self.address = Address::Vacant;
        let is_barred = |process: &u64| self.replaced.contains(process) || self.rivals.contains(process);
        let mut callers = self.calls.iter().rev().map(|call| call.process);
        if let Some(newest) = callers.find(|process| !is_barred(process)) {
            self.install(newest);
        }
    }

    fn install(&mut self, process: u64) {
        if !self.is(process) {
            self.replaced.retain(|&earlier| earlier != process);
            self.replaced.splice(..0, self.incumbent.replace(process));
            self.replaced.truncate(MAX_REPLACED);
            (self.was_at_address, self.has_vanished) = (false, false);
        }
    }

    pub fn incumbent(&self) -> Option<u64> {
        self.incumbent
    }

    pub fn is(&self, process: u64) -> bool {
        self.incumbent == Some(process)
    }

    fn has_replaced(&self, process: u64) -> bool {
        self.replaced.contains(&process)
    }

    /// Whether `process` would count beside its successor, and so must not be taken even at the address.
    fn is_outlived(&self, process: u64) -> bool {
        self.has_replaced(process) && (self.is_calling() || self.has_vanished)
    }

    /// What keeps `process` out, though it answers at the address. `is_confirmed` unless that is merely remembered.
    pub fn bar_at_address(&self, process: u64, is_confirmed: bool) -> Option<Bar> {
        if self.has_replaced(process) && !is_confirmed {
            return Some(if self.is_calling() { Bar::Beside } else { Bar::Unconfirmed });
        }
        let bar = if self.is_calling() { Bar::Beside } else { Bar::Probation };
        self.is_outlived(process).then_some(bar)
    }

    /// What keeps out a caller that is not the incumbent.
    pub fn bar_to_callers(&self) -> Bar {
        if self.is_calling() || self.address == Address::Answered { Bar::Beside } else { Bar::Elsewhere }
    }

    /// Whether it is too early to say if `process` is the incumbent.
    pub fn is_weighing(&self, process: u64) -> bool {
        !self.is(process) && self.address == Address::Untried
    }

    /// Whether the incumbent is known only by its calls. What happens at the address then says nothing about it.
    pub fn is_elsewhere(&self) -> bool {
        self.incumbent.is_some() && !self.was_at_address
    }

    /// Whether the incumbent has a connection open in the prompt lane.
    pub fn is_calling(&self) -> bool {
        self.calls.iter().any(|call| self.is(call.process) && call.lane == Lane::Prompt)
    }

    /// The call on which a lane's messages go, while they cannot go to the address.
    pub fn way_back(&self, lane: Lane) -> Option<Call> {
        let newest = self.calls.iter().rev().find(|call| self.is(call.process) && call.lane == lane);
        newest.copied().filter(|call| call.takes_answers && self.address == Address::Vacant)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: Call = Call { id: 1, process: 10, lane: Lane::Prompt, takes_answers: true };
    const NEW: Call = Call { id: 2, process: 20, ..OLD };

    fn with_the_old_one_at_the_address_and_a_new_caller() -> Incumbency {
        let mut peer = Incumbency::default();
        peer.open(OLD);
        peer.reach(OLD.process);
        assert!(peer.open(NEW) && peer.is_weighing(NEW.process));
        peer
    }

    #[test]
    fn a_caller_is_answered_only_while_nobody_is_at_the_address() {
        let mut peer = with_the_old_one_at_the_address_and_a_new_caller();
        assert_eq!(peer.way_back(Lane::Prompt), None);
        peer.miss(false);
        assert_eq!([Lane::Prompt, Lane::Bulk].map(|lane| peer.way_back(lane)), [Some(NEW), None]);
        peer.reach(NEW.process);
        assert!(peer.is(NEW.process) && peer.way_back(Lane::Prompt).is_none());
    }

    /// A machine that loses power closes no connection.
    #[test]
    fn a_connection_that_is_still_open_is_not_told_as_proof_of_two_processes() {
        let words = with_the_old_one_at_the_address_and_a_new_caller().bar_to_callers().to_string();
        assert!(words.contains("unless the other's machine has just failed"), "{words}");
    }

    #[test]
    fn a_process_that_was_replaced_is_barred_until_its_successor_has_ended() {
        for is_closed in [false, true] {
            let mut peer = with_the_old_one_at_the_address_and_a_new_caller();
            peer.miss(false);
            assert!(peer.is_outlived(OLD.process));
            peer.close(NEW, is_closed);
            assert_eq!(peer.is_outlived(OLD.process), !is_closed);
        }
    }

    fn with_a_successor_that_has_vanished() -> Incumbency {
        let mut peer = with_the_old_one_at_the_address_and_a_new_caller();
        peer.miss(false);
        peer.close(NEW, false);
        peer
    }

    /// The first of `seconds`, at each of which the old process answers at the address, at which it is taken.
    fn taken_at(
        peer: &mut Incumbency,
        start: Instant,
        mut seconds: impl Iterator<Item = u64>,
    ) -> Option<u64> {
        seconds.find(|&second| {
            peer.confirm(OLD.process, start + Duration::from_secs(second));
            peer.bar_at_address(OLD.process, true).is_none()
        })
    }

    #[test]
    fn a_silent_successor_is_given_up_and_is_then_barred_in_its_turn() {
        let mut peer = with_a_successor_that_has_vanished();
        assert_eq!(peer.bar_to_callers(), Bar::Elsewhere);
        assert_eq!(taken_at(&mut peer, Instant::now(), 0..60), Some(8));
        assert_eq!(peer.bar_at_address(OLD.process, false), Some(Bar::Unconfirmed));
        peer.reach(OLD.process);
        peer.open(NEW);
        peer.miss(false);
        assert!(peer.is(OLD.process));
        assert_eq!(peer.bar_at_address(NEW.process, true), Some(Bar::Beside));
    }

    #[test]
    fn probation_begins_again_after_a_gap_and_after_a_call_from_the_successor() {
        let (mut peer, start) = (with_a_successor_that_has_vanished(), Instant::now());
        assert_eq!(taken_at(&mut peer, start, (0..5).chain(30..60)), Some(38));
        for ends_at in [6, 60] {
            let mut peer = with_a_successor_that_has_vanished();
            assert_eq!(taken_at(&mut peer, start, 0..5), None);
            peer.open(NEW);
            assert_eq!(taken_at(&mut peer, start, 5..ends_at), None);
            peer.close(NEW, false);
            assert_eq!(taken_at(&mut peer, start, ends_at..99), Some(ends_at + 8));
        }
    }

    #[test]
    fn a_process_that_was_replaced_does_not_return_by_calling() {
        let mut peer = with_the_old_one_at_the_address_and_a_new_caller();
        peer.miss(false);
        peer.close(OLD, true);
        peer.close(NEW, true);
        assert!(!peer.open(Call { id: 3, ..OLD }));
        peer.miss(true);
        assert!(peer.is(NEW.process) && peer.way_back(Lane::Prompt).is_none());
    }

    #[test]
    fn a_rival_takes_over_from_one_that_has_ended_and_not_from_one_that_is_silent() {
        let mut peer = with_the_old_one_at_the_address_and_a_new_caller();
        peer.reach(OLD.process);
        peer.lose_touch(false);
        peer.miss(false);
        assert!(peer.is(OLD.process));
        peer.miss(true);
        assert_eq!(peer.way_back(Lane::Prompt), Some(NEW));
    }

    #[test]
    fn a_caller_that_takes_no_answers_is_only_heard() {
        let mut peer = Incumbency::default();
        peer.open(Call { takes_answers: false, ..NEW });
        peer.miss(true);
        assert!(peer.is_calling() && peer.way_back(Lane::Prompt).is_none());
    }
}
