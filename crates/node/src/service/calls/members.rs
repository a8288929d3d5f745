//! Changes of members.
//!
//! A change takes several entries and more than W, and can outlast its leader, or be given up. So the node that took the
//! call asks whoever leads, again and again, as it does for a read. The leader keeps the call, and at every sweep compares
//! what it asks for with the configuration.
//!
//! The configuration cannot tell a change that was never made from one that was made and then undone. So a leadership
//! remembers what it did with each call, and the asking node says whether another leadership may have begun it.

use super::super::Context;
use super::super::forwarder::{CallId, ForwardRequest, ForwardResponse, WireReply};
use super::kind::ChangeProgress;
use super::{Call, Caller, Calls};
use crate::api::{Error, Request};
use caulk_consensus::{Change, ChangeError, Configuration, LeaderId, Member, Version};
use caulk_kv::Credential;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// How many calls that have ended a leadership remembers.
const MAX_ENDED: usize = 1024;

/// The process that took a call, and its number there. All its attempts share these.
type Origin = (u64, u64);
type Answer = Result<Arc<Configuration>, ChangeError>;

/// What this node's latest leadership has been asked.
#[derive(Default)]
pub(super) struct Changes {
    leader_id: LeaderId,
    /// The number that each has here.
    open: BTreeMap<Origin, u64>,
    /// Oldest first, with their answers. One that has none was begun, and then timed out or was interrupted.
    ended: VecDeque<(Origin, Option<Answer>)>,
    /// For each process, the highest number that has dropped out of `ended`.
    forgotten: BTreeMap<u64, u64>,
}

impl Changes {
    /// `result` is `None` if the call ends because this node no longer leads.
    pub fn end(&mut self, id: CallId, number: u64, call: &Call, result: Option<&Result<WireReply, Error>>) {
        if self.open.get(&origin(id)) != Some(&number) {
            return;
        }
        self.open.remove(&origin(id));
        let answer = match result {
            Some(Ok(WireReply::Members(configuration))) => Some(Ok(configuration.clone())),
            Some(&Err(Error::Members(error))) => Some(Err(error)),
            _ if is_begun(call) => None,
            _ => return,
        };
        self.ended.push_back((origin(id), answer));
        if self.ended.len() > MAX_ENDED
            && let Some(((process, number), _)) = self.ended.pop_front()
        {
            let highest = self.forgotten.entry(process).or_default();
            *highest = number.max(*highest);
        }
    }
}

fn is_begun(call: &Call) -> bool {
    call.kind.change().is_some_and(|progress| progress.is_begun)
}

fn origin(id: CallId) -> Origin {
    (id.write_id().process, id.number)
}

/// Whether `configuration` is what `change` leads to.
fn shows(configuration: &Configuration, change: &Change) -> bool {
    match *change {
        Change::Add { ref address, .. } => configuration.get(Member::at(address)).is_some(),
        Change::Promote(member) => configuration.voters().contains(member) && !configuration.is_changing(),
        Change::Remove(member) | Change::RemoveKeeper(member) => configuration.was_removed(member),
        Change::RemoveTenant(member, tenure) => {
            configuration.was_removed(member) || configuration.tenure(member) != tenure
        }
        Change::Finalize(version) => configuration.version() >= version,
        Change::AddKeeper { ref name, ref address } => {
            configuration.keeper(Member::at(address)).is_some_and(|it| it.name == *name && !it.is_leaving)
        }
    }
}

/// Whatever undoes a change removes its member, first or last. A tenure that has ended never returns.
fn may_be_undone(configuration: &Configuration, change: &Change) -> bool {
    let member = match *change {
        Change::Add { ref address, .. } | Change::AddKeeper { ref address, .. } => Member::at(address),
        Change::Promote(member) | Change::Remove(member) | Change::RemoveKeeper(member) => member,
        Change::Finalize(_) | Change::RemoveTenant(..) => return false,
    };
    configuration.was_removed(member) || configuration.has_taken_back(member)
}

impl Calls {
    /// On the node that took the call.
    pub(super) fn ask_for_change(&mut self, number: u64, cx: &mut Context) {
        let Some((_, leader_id)) = self.reachable_leader(cx) else { return self.hold(number, cx) };
        let call = self.calls.get_mut(&number).expect("it is being routed");
        if matches!(*call.request, Request::ChangeMembersIf(..)) && cx.replica.version() < Version::FOURTH {
            return self.finish(number, Err(Error::Members(ChangeError::NotFinalized)), cx);
        }
        let progress = call.kind.change_mut().expect("it was routed as a change");
        let is_inherited = progress.asked.iter().any(|&(_, asked)| asked != leader_id);
        progress.asked.push((call.attempt + 1, leader_id));
        let inherited = |credential, change, _| ForwardRequest::InheritedChange(credential, change);
        let wrap = if is_inherited { inherited } else { ForwardRequest::Read };
        self.forward(number, wrap, cx);
    }

    /// An attempt that was sent to `leader_id`. However many there are, and however late, they make one call.
    pub fn admit_change(
        &mut self,
        (id, leader_id): (CallId, LeaderId),
        credential: Credential,
        request: Arc<Request>,
        is_inherited: bool,
        cx: &mut Context,
    ) {
        let is_current = cx.replica.leader() == Some((cx.replica.me(), leader_id));
        if is_current && self.changes.leader_id != leader_id {
            self.changes = Changes { leader_id, ..Changes::default() };
        }
        let (changes, unknown) = (&self.changes, ForwardResponse::Done(Err(Error::OutcomeUnknown)));
        if changes.leader_id != leader_id {
            return cx.forwarder.respond(id, unknown);
        }
        let ended = changes.ended.iter().rfind(|(each, _)| *each == origin(id)).map(|(_, answer)| answer);
        let was_begun = ended.is_some();
        if let Some(call) = changes.open.get(&origin(id)).and_then(|number| self.calls.get_mut(number)) {
            if matches!(call.caller, Caller::Peer(held) if held.attempt < id.attempt) {
                call.caller = Caller::Peer(id);
                if let Some(progress) = call.kind.change_mut() {
                    progress.is_inherited = is_inherited || was_begun;
                }
            }
            return;
        }
        let is_forgotten = changes.forgotten.get(&origin(id).0).is_some_and(|&highest| id.number <= highest);
        let response = match ended {
            Some(Some(answer)) => {
                ForwardResponse::Done(answer.clone().map(WireReply::Members).map_err(Error::Members))
            }
            _ if is_forgotten || was_begun && !is_current => unknown,
            _ if !is_current => ForwardResponse::NotExecuted,
            _ => {
                let Some(number) = self.admit(Caller::Peer(id), credential, request, cx) else { return };
                self.changes.open.insert(origin(id), number);
                if let Some(progress) = self.progress_of(number) {
                    (progress.is_begun, progress.is_inherited) = (was_begun, is_inherited || was_begun);
                }
                return;
            }
        };
        cx.forwarder.respond(id, response);
    }

    /// A peer's call, which this node cannot go on with because it does not lead.
    pub(super) fn hand_back(&mut self, id: CallId, number: u64, cx: &mut Context) {
        let call = self.remove(number);
        self.changes.end(id, number, &call, None);
        let response = match is_begun(&call) {
            true => ForwardResponse::Done(Err(Error::OutcomeUnknown)),
            false => ForwardResponse::NotExecuted,
        };
        cx.forwarder.respond(id, response);
    }

    /// Answers the call if its change is committed or refused. Otherwise it stays held, and comes here again.
    pub(super) fn change_members(&mut self, number: u64, change: Change, cx: &mut Context) {
        // Until a leader has committed an entry of its own, the configuration that it knows as committed may be old.
        if self.leader.is_none_or(|(_, leader_id)| cx.replica.last_commit().leader_id != leader_id) {
            return;
        }
        self.answer_if_made(number, cx);
        let Some(call) = self.calls.get(&number) else { return };
        let Some(newest) = cx.replica.configuration() else { return };
        let is_under_way = is_answered_by_sight(call, &change) && shows(&newest, &change);
        let is_inherited = call.kind.change().is_some_and(|progress| progress.is_inherited);
        if is_under_way || is_inherited && may_be_undone(&newest, &change) {
            return;
        }
        if let Request::ChangeMembersIf(expected, _) = *call.request
            && cx.applier.state().and_then(|it| cx.replica.standing(&it.store)) != Some(expected)
        {
            // Its own first step has changed the standing. If the change is given up, the call times out.
            if !is_begun(call) {
                self.finish(number, Err(Error::Members(ChangeError::Outdated)), cx);
            }
            return;
        }
        // A new leader has yet to hear from everyone. A voter that was promoted meanwhile must first prove itself.
        let patient_until = match call.kind.change().and_then(|progress| progress.held_up_at) {
            Some(at) => at + cx.config.election_timeout,
            None => call.arrived + cx.config.election_timeout / 2,
        };
        match cx.replica.change_members(change, call.arrived) {
            Ok(()) => {
                self.progress_of(number).expect("it is being routed as a change").is_begun = true;
                // This change may undo theirs before they next look.
                for other in Vec::from_iter(self.changes.open.values().copied()) {
                    self.answer_if_made(other, cx);
                }
            }
            Err(ChangeError::Busy) if newest.is_changing() => {
                self.progress_of(number).expect("it is being routed as a change").held_up_at = Some(cx.now);
            }
            Err(ChangeError::NotLeader | ChangeError::Busy) => {}
            Err(ChangeError::NoQuorum { .. }) if cx.now < patient_until => {}
            Err(error) => self.finish(number, Err(Error::Members(error)), cx),
        }
    }

    fn progress_of(&mut self, number: u64) -> Option<&mut ChangeProgress> {
        self.calls.get_mut(&number)?.kind.change_mut()
    }

    fn answer_if_made(&mut self, number: u64, cx: &mut Context) {
        if let Some(call) = self.calls.get(&number)
            && let Some(change) = call.request.change()
            && is_answered_by_sight(call, change)
            && let Some(committed) = cx.replica.committed_configuration().filter(|it| shows(it, change))
        {
            self.finish(number, Ok(WireReply::Members(committed)), cx);
        }
    }
}

/// Before any attempt can have begun it, a configuration that shows the change is an error, as in etcd. But to finalize a
/// version twice is none, nor to add or remove a keeper twice.
fn is_answered_by_sight(call: &Call, change: &Change) -> bool {
    call.kind.change().is_some_and(ChangeProgress::may_have_begun)
        || matches!(change, Change::Finalize(_) | Change::AddKeeper { .. } | Change::RemoveKeeper(_))
}
