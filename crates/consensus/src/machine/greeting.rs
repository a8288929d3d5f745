//! R6: a proven node and each of its peers tell each other their stays.
//!
//! Followers have nothing else to say to each other, and a survey ends before everyone has answered. Without
//! this, few could confirm a loan.

use super::Consensus;
use crate::message::Request;
use crate::{Member, Members, Time};

#[derive(Default)]
pub struct Greeting {
    /// Since this node was last proven.
    answered: Members,
    repeat_at: Time,
}

impl Consensus {
    /// This has no deadline of its own, since a node wakes several times in an election timeout.
    pub(super) fn advance_greeting(&mut self) {
        if self.is_proven() && self.greeting.repeat_at <= self.now {
            self.greeting.repeat_at = self.now + self.patience() / 2;
            for peer in self.config.peers().except(self.greeting.answered).iter() {
                self.request(peer, Request::Greet);
            }
        }
    }

    pub(super) fn on_greeted(&mut self, from: Member) {
        self.greeting.answered = self.greeting.answered.with(from);
    }

    pub(super) fn greet_again_now(&mut self) {
        self.greeting.repeat_at = self.now;
    }
}
