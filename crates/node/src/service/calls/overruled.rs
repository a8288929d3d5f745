//! Keeps a write from being reported as failed while an earlier attempt of it may lie on some disk.
//!
//! An attempt whose leader was replaced can never commit, so the write is sent again. But its entry may be left on a disk that has
//! not heard of that. If the other disks are then lost, `caulk recover` cannot tell it from an acknowledged write, and keeps it. A
//! dead leader never cuts it, so waiting would not help. If the later attempt fails, the outcome is therefore unknown.

use super::super::Context;
use super::super::forwarder::{ForwardResponse, WireReply};
use super::Call;
use crate::api::{Error, Request};

impl Call {
    /// The present attempt's leader has been replaced, and may have made an entry of it.
    pub(super) fn note_overruled(&mut self) {
        let attempt = self.attempt;
        self.write_mut().overruled.push(attempt);
    }

    /// The leader to which `attempt` went may say, late, that it made no entry.
    pub(super) fn note_late_response(&mut self, attempt: u32, response: &ForwardResponse) {
        if let (Some(write), ForwardResponse::NotExecuted) = (self.kind.write_mut(), response) {
            write.overruled.retain(|&it| it != attempt);
        }
    }

    pub(super) fn may_have_left_an_entry(&self) -> bool {
        self.kind.write().is_some_and(|write| !write.overruled.is_empty())
    }

    /// Whether `result` would tell the client that a write was not made, which a forced recovery could yet bring about.
    pub(super) fn may_be_belied(&self, result: &Result<WireReply, Error>, cx: &Context) -> bool {
        match (result, &*self.request) {
            _ if !self.may_have_left_an_entry() => false,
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
