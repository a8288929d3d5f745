//! Keeps a write from being reported as failed while an earlier attempt of it may lie on some disk.
//!
//! An attempt whose leader was replaced can never commit, so the write is sent again. But its entry may be left on a disk that has
//! not heard of that. If the other disks are then lost, `caulk recover` cannot tell it from an acknowledged write, and keeps it. A
//! dead leader never cuts it, so waiting would not help. If the later attempt fails, the outcome is therefore unknown.
//!
//! A hand-over overrules nothing. So a former leader that is about to stop names its last write, and if that is committed, all are.
//! An attempt that is not in the committed log then has no entry anywhere.

use super::super::Context;
use super::super::forwarder::{ForwardResponse, WireReply};
use super::super::state::Fate;
use super::{Call, Stage};
use crate::api::{Error, Request};
use caulk_consensus::{Index, LeaderId};
use std::collections::VecDeque;

/// More leaders than this do not hand over during one call.
const ENDS_KEPT: usize = 16;

/// The leaderships that have said that they are over, newest first. Each is given with an index after which it has no uncommitted write.
#[derive(Default)]
pub(super) struct Ends(VecDeque<(LeaderId, Index)>);

impl Ends {
    pub fn note(&mut self, leader_id: LeaderId, last: Index) {
        self.0.truncate(ENDS_KEPT - 1);
        self.0.push_front((leader_id, last));
    }

    /// Whether every write that this leadership ever made is known to be committed.
    fn is_wholly_committed(&self, leader_id: LeaderId, cx: &Context) -> bool {
        let known = self.0.iter().find(|end| end.0 == leader_id).zip(cx.applier.state());
        known.is_some_and(|(&(_, last), state)| matches!(state.fate(leader_id, last), Fate::Committed))
    }
}

impl Call {
    /// The present attempt's leader has been replaced, and may have made an entry of it.
    pub(super) fn note_overruled(&mut self) {
        let (attempt, Stage::Sent(_, asked)) = (self.attempt, self.stage) else {
            unreachable!("only a write that has been sent is searched for")
        };
        self.write_mut().overruled.push((attempt, asked));
    }

    /// The leader to which `attempt` went may say, late, that it made no entry.
    pub(super) fn note_late_response(&mut self, attempt: u32, response: &ForwardResponse) {
        if let (Some(write), ForwardResponse::NotExecuted) = (self.kind.write_mut(), response) {
            write.overruled.retain(|&(it, _)| it != attempt);
        }
    }

    pub(super) fn may_have_left_an_entry(&self) -> bool {
        self.kind.write().is_some_and(|write| !write.overruled.is_empty())
    }

    /// Whether `result` would tell the client that a write was not made, which a forced recovery could yet bring about.
    pub(super) fn may_be_belied(&self, result: &Result<WireReply, Error>, ends: &Ends, cx: &Context) -> bool {
        let mut overruled = self.kind.write().into_iter().flat_map(|write| &write.overruled);
        match (result, &*self.request) {
            _ if overruled.all(|&(_, asked)| ends.is_wholly_committed(asked, cx)) => false,
            (Err(error), _) => *error != Error::TimedOut,
            (Ok(WireReply::Kv(response)), Request::Kv { command, .. }) => {
                let known = cx.applier.state().zip(self.write().first_sent_at);
                command.declines_a_write(&response.outcome, &|compare| {
                    known.is_some_and(|(state, since)| state.store.has_ruled_out(compare, since))
                })
            }
            (Ok(_), _) => false,
        }
    }
}
