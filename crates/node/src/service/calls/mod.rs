//! Every request that this node has taken and not yet answered (a *call*), and where each has got to.
//!
//! A read or a lease renewal does no harm if it runs twice, so it is retried whenever it may have been lost.
//! Any other write must take effect at most once. It is sent to one leadership, and sent again only when the two
//! cannot both take effect: because that leader says so, or because the log shows it (see [`in_doubt`]).

mod call;
mod effort;
mod in_doubt;
mod kind;
mod lateness;
mod line;
mod lookups;
mod members;
mod overruled;
mod peer_answers;
mod read_jobs;
mod reads;
mod tail_pages;
mod tails;
mod turns;

pub(super) use effort::ReadResult;
pub(super) use in_doubt::{Reenacted, Searched};
pub(super) use lookups::LookedUp;

use super::Context;
use super::forwarder::{CallId, ForwardRequest, ForwardResponse, UNASKED, WireReply};
use super::lost_revisions::Evidence;
use super::write_request::WriteRequest;
use crate::api::{ClientAddress, Error, Reply, Request, RequestId, Verdict};
use call::{Call, Stage};
use caulk_consensus::{LeaderId, Member, PerMember, Time};
use caulk_kv::{Credential, Outcome};
use in_doubt::{Searches, has_ended};
use kind::Kind;
use members::Changes;
use reads::Reads;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The most requests that wait on one node, and their size; also the most that wait for a leader's batches.
pub(super) const MAX_CALLS: usize = 1 << 17;
pub(super) const MAX_BYTES: usize = 64 << 20;
/// A request of at most this size is never refused or delayed because of the larger ones that wait.
pub(super) const SMALL_REQUEST_BYTES: usize = 16 << 10;

/// For how many election timeouts a node holds calls while it knows no leader. It adds W, since three elect only once
/// their permits have aged. After that it refuses them at once.
const PATIENCE: u32 = 4;

#[derive(Default)]
pub(super) struct Calls {
    calls: BTreeMap<u64, Call>,
    numbered: u64,
    bytes: usize,
    /// Calls to be routed at the next step.
    fresh: Vec<u64>,
    /// Requests whose clients have gone since the last sweep. There are no more of them than there were calls.
    abandoned: BTreeSet<RequestId>,
    reads: Reads,
    searches: Searches,
    ends: overruled::Ends,
    usual_margin: lateness::UsualMargin,
    changes: Changes,
    /// The leader as last seen, and since when.
    leader: Option<(Member, LeaderId)>,
    leader_since: Option<Time>,
    /// A peer whose link broke is sent nothing until this, or until it is heard from. A write that was lost on
    /// the way would be in doubt.
    unreachable_until: PerMember<Time>,
    /// When every call is next checked for timeouts and changes of leader.
    sweep_at: Time,
}

#[derive(Clone, Copy)]
pub(super) enum Caller {
    Client(RequestId),
    /// A read that its own node could not run.
    Peer(CallId),
}

impl Calls {
    pub fn count(&self) -> usize {
        self.calls.len()
    }

    pub fn deadline(&self) -> Time {
        if !self.fresh.is_empty() || self.reads.is_due() {
            Time::ZERO
        } else if self.calls.is_empty() {
            Time::MAX
        } else {
            self.sweep_at.min(self.reads.deadline())
        }
    }

    /// Returns the call's number, unless it is refused.
    pub fn admit(
        &mut self,
        caller: Caller,
        credential: Credential,
        request: Arc<Request>,
        cx: &mut Context,
    ) -> Option<u64> {
        let invalid = match &*request {
            Request::Kv { command, .. } => command.validate(cx.config.max_txn_ops).err().map(Error::Kv),
            _ => None,
        };
        let bytes = request.weight();
        let room = if bytes <= SMALL_REQUEST_BYTES { 2 * MAX_BYTES } else { MAX_BYTES };
        let overloaded = self.calls.len() >= MAX_CALLS || self.bytes >= room;
        if let Some(error) = invalid.or(overloaded.then_some(Error::Overloaded)) {
            caller.respond(Err(error), cx);
            return None;
        }
        if self.calls.is_empty() {
            self.sweep_at = cx.now + cx.config.heartbeat_interval / 2;
        }
        self.numbered += 1;
        self.bytes += bytes;
        self.calls.insert(self.numbered, Call::new(caller, credential, request, bytes, cx));
        self.fresh.push(self.numbered);
        Some(self.numbered)
    }

    pub fn handle_abandoned(&mut self, id: RequestId) {
        if !self.calls.is_empty() {
            self.abandoned.insert(id);
        }
    }

    pub fn handle_heard(&mut self, peer: Member) {
        if std::mem::take(&mut self.unreachable_until[peer]) != Time::ZERO {
            self.sweep_at = Time::ZERO;
        }
    }

    pub fn handle_link_down(&mut self, peer: Member, cx: &mut Context) {
        self.unreachable_until[peer] = cx.now + cx.config.election_timeout;
        self.reads.ask_afresh();
        for (&number, call) in &mut self.calls {
            match call.stage {
                Stage::Sent(to, _) if to == peer && call.is_in_doubt() => call.write_mut().handle_link_down(),
                Stage::Sent(to, _) if to == peer => {
                    (call.stage, call.stage_since) = (Stage::Held, cx.now);
                    self.fresh.push(number);
                }
                _ => {}
            }
        }
    }

    /// A forced recovery has replaced the history, so the log can no longer tell what became of a write.
    pub fn reset(&mut self, cx: &mut Context) {
        self.reads.reset();
        for read in self.calls.values_mut().filter_map(|call| call.kind.read_mut()) {
            read.forget_history();
        }
        self.searches = Searches::default();
        for number in self.calls.keys().copied().collect::<Vec<_>>() {
            let call = &self.calls[&number];
            if call.is_in_doubt() || call.may_have_left_an_entry() || call.is_granted() {
                self.finish(number, Err(Error::OutcomeUnknown), cx);
            } else {
                // A receipt that has passed its check may be of a record that is now given up.
                self.calls.get_mut(&number).expect("it is there").check_receipt_first();
                self.try_again(number, cx);
            }
        }
    }

    pub fn handle_response(&mut self, id: CallId, response: ForwardResponse, cx: &mut Context) {
        if let ForwardResponse::ReadIndex(index) = response {
            return self.handle_read_index(id.number, index, cx);
        }
        if let ForwardResponse::Settled(leader_id, end) = response {
            return match id.number {
                UNASKED => self.ends.note(leader_id, end),
                request => self.handle_settled(request, leader_id, end),
            };
        }
        if let ForwardResponse::Promised { response, led_for } = response {
            return self.handle_promise(id, response, led_for, cx);
        }
        let Some(call) = self.calls.get_mut(&id.number) else { return };
        call.note_late_response(id.attempt, &response);
        let awaited = id.attempt == call.attempt && matches!(call.stage, Stage::Sent(..) | Stage::Rebuilding);
        let is_cleared = matches!(response, ForwardResponse::NotExecuted)
            && call.kind.change_mut().is_some_and(|change| change.handle_not_executed(id.attempt));
        match response {
            _ if is_cleared => self.try_again(id.number, cx),
            // A new leader answers a serializable read from a state that may be older than one that this node has shown.
            ForwardResponse::Done(Ok(WireReply::Kv(response)))
                if matches!(*call.request, Request::Kv { serializable: true, .. })
                    && call.kind.read().is_some_and(|read| response.revision < read.shown) =>
            {
                if awaited {
                    self.enter(id.number, Stage::Held, cx);
                }
            }
            // It is too late, and is what the log has shown already.
            ForwardResponse::Done(Ok(WireReply::Kv(response)))
                if call.is_granted() && matches!(response.outcome, Outcome::Granted { .. }) => {}
            // A slow answer to a read is as good as the answer to its latest attempt.
            ForwardResponse::Done(Ok(reply)) if awaited || call.is_repeatable() => {
                self.finish(id.number, Ok(reply), cx)
            }
            ForwardResponse::Done(Err(Error::TooLargeToForward)) if !call.is_write() => {
                if let Some(read) = call.kind.read_mut() {
                    read.too_large = true;
                }
                if matches!(call.stage, Stage::Sent(..)) {
                    self.try_again(id.number, cx);
                }
            }
            _ if !awaited || call.stage == Stage::Rebuilding => {}
            // The leader's process has restarted, and cannot tell, or its entry was replaced. The log will show which.
            ForwardResponse::Done(Err(Error::OutcomeUnknown)) if call.is_in_doubt() => {}
            refusal if call.is_in_doubt() && call.write().is_ahead => {
                call.write_mut().refusal = Some(Box::new((id, refusal)))
            }
            ForwardResponse::Done(Err(error))
                if !call.is_repeatable() || !matches!(error, Error::TimedOut | Error::OutcomeUnknown) =>
            {
                self.finish(id.number, Err(error), cx);
            }
            _ if self.leader.is_some_and(|(to, leader_id)| call.stage != Stage::Sent(to, leader_id)) => {
                self.try_again(id.number, cx);
            }
            _ => self.enter(id.number, Stage::Held, cx),
        }
    }

    pub fn step(&mut self, cx: &mut Context) {
        let leader = cx.replica.forwarding_target();
        if leader != self.leader || self.leader_since.is_none() {
            (self.leader, self.leader_since, self.sweep_at) = (leader, Some(cx.now), Time::ZERO);
            self.reads.ask_afresh();
        }
        if self.notice_applied_leader(cx) || cx.now >= self.sweep_at {
            self.sweep_at = cx.now + cx.config.heartbeat_interval / 2;
            self.mark_abandoned();
            for number in self.calls.keys().copied().collect::<Vec<_>>() {
                self.sweep(number, cx);
            }
            self.reads.tidy(&self.calls);
            self.ask_to_settle(cx);
            self.start_search(cx);
            self.start_reenactment(cx);
        }
        for number in std::mem::take(&mut self.fresh) {
            if self.calls.get(&number).is_some_and(|call| call.stage == Stage::Held) {
                self.route(number, cx);
            }
        }
        self.request_read_index(cx);
    }

    fn mark_abandoned(&mut self) {
        let abandoned = std::mem::take(&mut self.abandoned);
        for call in self.calls.values_mut() {
            call.is_abandoned |= matches!(call.caller, Caller::Client(id) if abandoned.contains(&id));
        }
    }

    /// Deals with the passing of time, and with changes of leader.
    fn sweep(&mut self, number: u64, cx: &mut Context) {
        let (call, config) = (&self.calls[&number], cx.config);
        let waited = cx.now.saturating_sub(call.stage_since);
        if cx.replica.is_lost() {
            return self.finish(
                number,
                Err(if call.is_in_doubt() { Error::OutcomeUnknown } else { Error::Lost }),
                cx,
            );
        }
        // A job always ends, and its caller is better served late than not at all.
        if cx.now >= call.arrived + config.call_timeout() && call.stage != Stage::Running {
            let is_still_led =
                self.leader.is_some_and(|(to, leader_id)| call.stage == Stage::Sent(to, leader_id));
            let error =
                if call.is_in_doubt() && !is_still_led { Error::OutcomeUnknown } else { Error::TimedOut };
            return self.finish(number, Err(error), cx);
        }
        match call.stage {
            Stage::Held => self.fresh.push(number),
            Stage::Sent(_, asked)
                if call.is_in_doubt() && call.write().is_ahead && asked == self.searches.applied =>
            {
                self.forget_earlier_attempts(number, cx)
            }
            // Its answer, a new leader or `ask_to_settle` decides it.
            Stage::Sent(..) if call.is_in_doubt() => {}
            Stage::Rebuilding => self.rebuild(number, cx),
            Stage::Sent(to, leader_id) if self.leader != Some((to, leader_id)) => self.try_again(number, cx),
            Stage::Sent(..) if waited >= config.election_timeout * call.attempt => self.try_again(number, cx),
            Stage::AwaitingReadIndex if self.leader.is_none() => self.try_again(number, cx),
            Stage::Applying(index) if waited >= 2 * config.heartbeat_interval => {
                self.handle_lag(number, index, cx)
            }
            Stage::Blocked if call.is_superseded(cx) => drop(self.remove(number)),
            Stage::Blocked if call.is_abandoned => self.finish(number, Err(Error::TimedOut), cx),
            Stage::Blocked => self.unblock(),
            Stage::MovingLeader(to) if self.leader.is_some_and(|(leader, _)| leader == to) => {
                self.reply(number, Reply::LeaderMoved, cx);
            }
            _ => {}
        }
    }

    fn route(&mut self, number: u64, cx: &mut Context) {
        let call = &self.calls[&number];
        let leading = self.leader.is_some_and(|(leader, _)| leader == cx.replica.me());
        if cx.replica.is_lost() {
            return self.finish(number, Err(Error::Lost), cx);
        }
        match (call.caller, &*call.request) {
            _ if call.is_abandoned => self.finish(number, Err(Error::TimedOut), cx),
            (Caller::Peer(id), _) if !leading || call.is_write() => self.hand_back(id, number, cx),
            (_, Request::MoveLeader(_)) if !leading => self.finish(number, Err(Error::NotLeader), cx),
            (_, &Request::MoveLeader(to)) => {
                cx.replica.transfer_leadership(Some(to));
                if to == cx.replica.me() {
                    self.reply(number, Reply::LeaderMoved, cx)
                } else {
                    self.enter(number, Stage::MovingLeader(to), cx)
                }
            }
            (Caller::Client(_), Request::ChangeMembers(_) | Request::ChangeMembersIf(..)) => {
                self.ask_for_change(number, cx)
            }
            (Caller::Peer(_), Request::ChangeMembers(change) | Request::ChangeMembersIf(_, change)) => {
                self.change_members(number, change.clone(), cx)
            }
            _ if !leading && !call.is_serializable() && cx.replica.is_departing() => {
                self.finish(number, Err(Error::NoLeader), cx)
            }
            _ if call.is_write() => self.forward_write(number, cx),
            _ => self.route_read(number, leading, cx),
        }
    }

    fn forward_write(&mut self, number: u64, cx: &mut Context) {
        let wrap = |credential, request, client| {
            ForwardRequest::Write(WriteRequest::new(credential, request, client))
        };
        self.forward(number, wrap, cx);
    }

    fn forward(
        &mut self,
        number: u64,
        wrap: fn(Credential, Arc<Request>, Option<ClientAddress>) -> ForwardRequest,
        cx: &mut Context,
    ) {
        let Some((to, leader_id)) = self.reachable_leader(cx) else { return self.hold(number, cx) };
        let call = self.calls.get_mut(&number).expect("it is being routed");
        call.attempt += 1;
        call.time_attempt(self.usual_margin, cx);
        if let Some(write) = call.kind.write_mut() {
            if write.overruled.is_empty() {
                let state = cx.applier.state().filter(|it| !has_ended(leader_id, it.at.leader_id));
                write.first_sent_at = state.map(|state| state.store.revision());
            }
            write.handle_sent(cx.known_commit(leader_id), self.searches.settles_asked);
        }
        (call.stage, call.stage_since) = (Stage::Sent(to, leader_id), cx.now);
        cx.forwarder.ask(
            (to, leader_id),
            number,
            call.attempt,
            wrap(call.credential.clone(), call.request.clone(), call.client_to_charge()),
        );
    }

    /// Leaves a call to wait for a leader, unless there has been none for too long to expect one.
    fn hold(&mut self, number: u64, cx: &mut Context) {
        let patience = cx.config.election_timeout * PATIENCE + cx.config.fsync_window;
        if self.leader.is_none() && self.leader_age(cx) >= patience {
            self.finish(number, Err(Error::NoLeader), cx);
        }
    }

    fn reachable_leader(&self, cx: &Context) -> Option<(Member, LeaderId)> {
        self.leader.filter(|&(leader, _)| cx.now >= self.unreachable_until[leader])
    }

    /// For how long the leader, or the lack of one, has been as it is.
    fn leader_age(&self, cx: &Context) -> Time {
        cx.now.saturating_sub(self.leader_since.unwrap_or(cx.now))
    }

    fn enter(&mut self, number: u64, stage: Stage, cx: &Context) {
        let call = self.calls.get_mut(&number).expect("the caller has just seen it");
        (call.stage, call.stage_since) = (stage, cx.now);
    }

    fn try_again(&mut self, number: u64, cx: &Context) {
        self.enter(number, Stage::Held, cx);
        self.fresh.push(number);
    }

    fn remove(&mut self, number: u64) -> Call {
        let call = self.calls.remove(&number).expect("the caller has just seen it");
        self.bytes -= call.bytes;
        call
    }

    /// For the replies that cannot be forwarded, which a peer therefore never asks for.
    fn reply(&mut self, number: u64, reply: Reply, cx: &mut Context) {
        if let Caller::Client(id) = self.remove(number).caller {
            cx.out.reply(id, Ok(reply));
        }
    }

    fn finish(&mut self, number: u64, mut result: Result<WireReply, Error>, cx: &mut Context) {
        if let Ok(checked @ (WireReply::Checked(_) | WireReply::Trimmed { .. })) = &result
            && let Some(call) = self.calls.get_mut(&number)
            && let Request::Check(receipt) = *call.request
            && let Some(append) = call.take_append()
        {
            result = match checked {
                WireReply::Checked(Verdict::Contradicted) => Err(Error::Contradicted),
                WireReply::Trimmed { has_outlasted_recoveries: false } => Err(Error::MayBeGivenUp),
                // Before version 5 every recovery begins an era, which this node knows of without a state.
                WireReply::Checked(Verdict::Trimmed) if !cx.replica.has_kept_trimmed(receipt, None) => {
                    Err(Error::MayBeGivenUp)
                }
                _ => {
                    call.request = append;
                    return self.try_again(number, cx);
                }
            };
        }
        let call = self.remove(number);
        if let Caller::Peer(id) = call.caller {
            self.changes.end(id, number, &call, Some(&result));
        }
        if let (Request::Kv { command, .. }, Some(state)) = (&*call.request, cx.applier.state())
            && !state.store.gaps().is_empty()
        {
            command
                .visit_revisions(&mut |revision| cx.out.note_seen(revision, Evidence::Command, &state.store));
        }
        if call.may_be_belied(&result, &self.ends, cx) {
            result = Err(Error::OutcomeUnknown);
        }
        let result = match call.kind {
            Kind::Lease(lease) => return lease.respond(call.caller, result, cx),
            Kind::Members(change) if call.attempt > 0 || change.may_have_begun() => match result {
                // These would tell the client that nothing has happened.
                Err(Error::NoLeader | Error::Lost | Error::Overloaded) => Err(Error::OutcomeUnknown),
                result => result,
            },
            _ => result,
        };
        call.caller.respond(result, cx);
    }
}

impl Caller {
    fn respond(self, result: Result<WireReply, Error>, cx: &mut Context) {
        match self {
            Caller::Client(id) => cx.out.reply(id, result.map(Reply::from)),
            Caller::Peer(id) => cx.forwarder.respond(id, ForwardResponse::Done(result)),
        }
    }
}
