//! What this node does with requests that are addressed to it as leader, while it leads and afterwards.
//!
//! A deposed leader still has replies for the entries that it proposed. It learns from the committed log which
//! of those survived, and answers each with its response or with "not executed". Most origins could work that
//! out themselves, but one that is being repaired cannot read the log.
//!
//! A leader that has only lost its majority may go on later (R14). It turns requests away like a deposed one, but keeps its
//! proposer, to which those entries are then merely slow to commit.

use super::Context;
use super::forwarder::{CallId, ForwardResponse, WireReply};
use super::proposer::{BatchBuilder, Inheritance, PendingReply, Proposer};
use super::state::Fate;
use super::write_request::WriteRequest;
use crate::api::Error;
use crate::status::LeaseKeeping;
use caulk_consensus::{EntryId, Index, LeaderId, Time};
use caulk_kv::{Effects, Outcome, Response};
use std::collections::VecDeque;

/// How many of its own past leaderships a node still answers for.
const LEADERSHIPS_KEPT: usize = 16;

#[derive(Default)]
pub(super) struct Leader {
    proposer: Option<Proposer>,
    /// The last leaderships of this process, newest first.
    former: VecDeque<PastLeadership>,
    is_stopping: bool,
}

struct PastLeadership {
    leader_id: LeaderId,
    pending: VecDeque<PendingReply>,
    /// By then, whoever asked has given up.
    until: Time,
    /// Its last write that was not committed when it ended, or 0. Taken when the members are told.
    last_write: Option<Index>,
}

impl Leader {
    pub fn handle_write(&mut self, id: CallId, leader_id: LeaderId, write: WriteRequest, cx: &mut Context) {
        self.follow_leadership(cx);
        match &mut self.proposer {
            _ if cx.replica.kept_leadership() == Some(leader_id) => {
                cx.forwarder.respond(id, ForwardResponse::NotExecuted)
            }
            Some(proposer) if proposer.leader_id == leader_id => proposer.admit(id, write, cx),
            _ if self.former.iter().any(|former| former.leader_id == leader_id) => {
                cx.forwarder.respond(id, ForwardResponse::NotExecuted)
            }
            // That leadership was of an earlier process, which may have executed another copy of this message.
            _ => cx.forwarder.respond(id, ForwardResponse::Done(Err(Error::OutcomeUnknown))),
        }
    }

    pub fn handle_read_index_request(&mut self, id: CallId, cx: &mut Context) {
        self.follow_leadership(cx);
        if let Some(proposer) = &mut self.proposer {
            proposer.admit_read_index_request(id, cx);
        }
    }

    pub fn handle_settle(&mut self, id: CallId, leader_id: LeaderId, cx: &mut Context) {
        self.follow_leadership(cx);
        if let Some(proposer) = self.proposer.as_mut().filter(|proposer| proposer.leader_id == leader_id) {
            proposer.admit_settlement(id, cx);
        }
    }

    pub fn finish_batch(&mut self, builder: BatchBuilder, cx: &mut Context) {
        self.follow_leadership(cx);
        match &mut self.proposer {
            Some(proposer) if proposer.leader_id == builder.leader_id() => proposer.finish_batch(builder, cx),
            _ => builder.abandon(cx),
        }
    }

    pub fn finish_inheriting(&mut self, inheritance: Inheritance, cx: &mut Context) {
        match &mut self.proposer {
            Some(proposer) => proposer.finish_inheriting(inheritance, cx),
            None => cx.out.discard(inheritance),
        }
    }

    pub fn take_effects(&mut self, entry: EntryId) -> Option<Effects> {
        self.proposer.as_mut()?.take_effects(entry)
    }

    pub fn unblock(&mut self) {
        if let Some(proposer) = &mut self.proposer {
            proposer.unblock();
        }
    }

    pub fn has_urgent_work(&self, cx: &Context) -> bool {
        self.proposer.as_ref().is_some_and(|proposer| proposer.has_urgent_work(cx))
    }

    pub fn step(&mut self, cx: &mut Context) {
        self.follow_leadership(cx);
        match &mut self.proposer {
            Some(proposer) if cx.replica.kept_leadership().is_some() => proposer.stand_by(cx),
            Some(proposer) => proposer.step(cx),
            None => {}
        }
        for former in &mut self.former {
            former.settle(cx);
            if self.is_stopping {
                former.announce_end(cx);
            }
        }
    }

    pub fn announce_stop(&mut self) {
        self.is_stopping = true;
    }

    pub fn is_leading(&self) -> bool {
        self.proposer.is_some()
    }

    pub fn lease_keeping(&self) -> Option<LeaseKeeping<'_>> {
        self.proposer.as_ref()?.lease_keeping()
    }

    pub fn deadline(&self) -> Time {
        self.proposer.as_ref().map_or(Time::MAX, Proposer::deadline)
    }

    /// The history has been replaced, so the fate of what was proposed can no longer be read from it.
    pub fn reset(&mut self, cx: &mut Context) {
        self.step_down(cx);
        self.former.iter_mut().for_each(|former| former.pending.clear());
    }

    fn follow_leadership(&mut self, cx: &mut Context) {
        let leader_id = cx
            .replica
            .leader()
            .filter(|&(leader, _)| leader == cx.replica.me())
            .map(|(_, leader_id)| leader_id)
            .or(cx.replica.kept_leadership());
        if leader_id != self.proposer.as_ref().map(|proposer| proposer.leader_id) {
            self.step_down(cx);
            self.proposer = leader_id.map(|leader_id| Proposer::new(leader_id, cx));
        }
    }

    fn step_down(&mut self, cx: &mut Context) {
        if let Some(proposer) = self.proposer.take() {
            let (leader_id, until) = (proposer.leader_id, cx.now + cx.config.call_timeout());
            self.former.truncate(LEADERSHIPS_KEPT - 1);
            let pending = proposer.close(cx);
            let last_write = Some(pending.iter().map(|pending| pending.index).max().unwrap_or(Index(0)));
            self.former.push_front(PastLeadership { leader_id, pending, until, last_write });
        }
    }
}

/// That counts from the reply, and another leader may have been counting it down for seconds. So the origin is left to
/// renew the lease before it answers.
fn tells_a_time_to_live(result: &Result<WireReply, Error>) -> bool {
    matches!(
        result,
        Ok(WireReply::Kv(Response { outcome: Outcome::Granted { .. } | Outcome::Renewed { .. }, .. }))
    )
}

impl PastLeadership {
    /// A process that stops will not be there to turn away the writes that are still on their way to it.
    fn announce_end(&mut self, cx: &mut Context) {
        let Some(last) = self.last_write.take().filter(|_| cx.now < self.until) else { return };
        let members = cx.replica.configuration().map(|it| it.voters().union(it.learners()));
        for member in members.unwrap_or_default().iter() {
            cx.forwarder.announce_end(member, self.leader_id, last);
        }
    }

    fn settle(&mut self, cx: &mut Context) {
        if cx.now >= self.until {
            self.pending = VecDeque::new();
        }
        let Some(state) = cx.applier.state() else { return };
        while let Some(pending) = self.pending.pop_front() {
            match state.fate(self.leader_id, pending.index) {
                Fate::Committed if tells_a_time_to_live(&pending.result) => {
                    cx.forwarder.respond(pending.id, ForwardResponse::Done(Err(Error::OutcomeUnknown)))
                }
                Fate::Committed => cx.forwarder.respond(pending.id, ForwardResponse::Done(pending.result)),
                // Its entry may be left on a disk. The origin finds that it was not committed, and bears that in mind.
                Fate::Replaced if pending.wrote => {
                    cx.forwarder.respond(pending.id, ForwardResponse::Done(Err(Error::OutcomeUnknown)))
                }
                Fate::Replaced => cx.forwarder.respond(pending.id, ForwardResponse::NotExecuted),
                Fate::Undecided => return self.pending.push_front(pending),
            }
        }
    }
}
