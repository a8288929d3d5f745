//! How long a survey's round lasts before it is renewed.
//!
//! An answer counts only in the round that asked for it (R4). So a round that is shorter than a peer's round trip would never
//! hear that peer, and the next is made longer.

use super::answers::Answers;
use crate::context::Context;
use crate::{Member, Members};
use std::time::Duration;

/// A first round lasts this many times the patience with a peer.
const PATIENCES: u32 = 3;
const MOST_DOUBLINGS: u32 = 3;

#[derive(Default)]
pub struct RoundTime {
    doublings: u32,
    /// Those from whom an answer to an earlier round has come during this one.
    late: Members,
}

impl RoundTime {
    pub fn get(&self, cx: &Context) -> Duration {
        cx.patience() * (PATIENCES << self.doublings)
    }

    pub fn on_late_answer(&mut self, from: Member, cx: &Context) {
        self.late = cx.book.members().filter(|peer| peer == from || self.late.contains(peer));
    }

    /// A round has run out, with these `answers`.
    pub fn on_run_out(&mut self, answers: &Answers) {
        let was_too_short = std::mem::take(&mut self.late).iter().any(|peer| answers[peer].is_none());
        self.doublings = MOST_DOUBLINGS.min(self.doublings + u32::from(was_too_short));
    }
}
