//! How far a leader's clock gains on the slowest of its members', so that no lease ends early because one clock runs fast.
//!
//! A member reads its clock between the leader's question and the arrival of the answer. That puts the difference of the two
//! clocks between two bounds. Only a lower bound that is above an earlier upper bound counts as a gain, so no delay passes for one.

use super::Replica;
use crate::packet::Packet;
use caulk_consensus::{Member, PerMember, Time};
use std::time::Duration;

/// A member is not believed if its clock seems to lose over this part of the time. It may have been stopped, or rebooted.
const MOST_LOST_DIVISOR: u32 = 4;
/// Answers that are more election timeouts apart are not compared.
const MOST_APART: u32 = 4;

#[derive(Default)]
pub struct Clocks {
    /// In all. Less that, this node's clock keeps pace with the slowest.
    gained: Duration,
    members: PerMember<Option<Comparison>>,
    ask_at: Time,
}

#[derive(Clone, Copy)]
struct Comparison {
    asked_at: Time,
    /// The most, in nanoseconds, by which this node's clock less its gains was then ahead of the member's.
    most_ahead: i128,
}

impl Clocks {
    pub fn on_answer(&mut self, from: Member, asked_at: Time, reading: Time, now: Time, timeout: Duration) {
        let last = self.members[from];
        if asked_at > now || last.is_some_and(|last| asked_at <= last.asked_at) {
            return;
        }
        let ahead = |at: Time, gained: Duration| {
            at.as_nanos().cast_signed() - gained.as_nanos().cast_signed() - reading.as_nanos().cast_signed()
        };
        let last = last.filter(|last| asked_at - last.asked_at <= MOST_APART * timeout);
        if let Some(last) = last {
            let most = (asked_at - last.asked_at) / MOST_LOST_DIVISOR;
            let gain =
                (ahead(asked_at, self.gained) - last.most_ahead).clamp(0, most.as_nanos().cast_signed());
            self.gained += Duration::from_nanos(gain as u64);
        }
        let known = last.map_or(i128::MAX, |last| last.most_ahead);
        let most_ahead = known.clamp(ahead(asked_at, self.gained), ahead(now, self.gained));
        self.members[from] = Some(Comparison { asked_at, most_ahead });
    }
}

impl Replica {
    /// For a leader. It asks every member, unless it has done so lately.
    pub fn compare_clocks(&mut self) {
        let now = self.now();
        if now < self.clocks.ask_at {
            return;
        }
        let members = self.everyone().without(self.me());
        self.clocks.ask_at = now + self.context.config.election_timeout / 2;
        self.clocks.members.retain(members);
        members.iter().for_each(|member| self.context.send(member, Packet::AskClock(now)));
    }

    /// By how much this process has seen its clock gain. It never falls.
    pub fn clock_gain(&self) -> Duration {
        self.clocks.gained
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In milliseconds, after 100 s with a question in each. Each member is a clock, and the delay of the question at that time.
    fn gain(members: &[fn(u64) -> u64], delay: fn(u64) -> u64) -> u128 {
        let (mut clocks, ms) = (Clocks::default(), Duration::from_millis);
        for asked_at in (0..=100_000).step_by(1000) {
            let read_at = asked_at + delay(asked_at);
            for (name, clock) in ["a", "b", "c"].into_iter().zip(members) {
                clocks.on_answer(Member::at(name), ms(asked_at), ms(clock(read_at)), ms(read_at), ms(1000));
            }
        }
        clocks.gained.as_millis()
    }

    #[test]
    fn the_gain_is_on_the_slowest_clock_and_not_the_sum() {
        assert_eq!(gain(&[|at| at * 95 / 100, |at| at * 9 / 10, |at| at * 11 / 10], |_| 0), 10_000);
    }

    #[test]
    fn no_delay_passes_for_a_gain() {
        assert_eq!(gain(&[|at| at, |at| at + 77_000], |at| at * 7 % 9000 / 10), 0);
    }

    #[test]
    fn a_clock_that_stops_or_begins_again_cannot_stop_leases() {
        assert_eq!(gain(&[|_| 5], |_| 0), 25_000);
        assert_eq!(gain(&[|at| at % 60_000], |_| 0), 250);
    }
}
