//! Completes, exactly once, a write whose leader or link failed before it was answered.
//!
//! Such a write may or may not have been committed. Sending it again could apply it twice, and failing it leaves
//! the problem to the client. But the log knows:
//!
//! 1. The write was addressed to one leadership, and nobody else executes it. Its entry carries its id.
//! 2. Once this node has applied an entry of a later leadership, no more of the old one's can ever commit. A leader that
//!    lives on is asked to *settle*: it names an entry after which none of this node's earlier writes can come.
//! 3. So it searches the log, from what was committed when the write was sent. If the id is not there, the write had
//!    no effect, and goes to the new leader (but see [`super::overruled`]). If it is, the response is rebuilt from the entry.
//!
//! A new leader's first entry may take W to commit, and the write would then take W more. So if that leader has not inherited the
//! write, it is *sent ahead*. The two attempts are then on different branches of the log, of which only one can commit.
//!
//! None of this costs anything until one fails. A node that cannot read those entries, because it is being
//! repaired or they were trimmed, waits for the old leader to answer after all, or else reports an unknown outcome.

use super::super::forwarder::{ForwardRequest, WireReply};
use super::super::history::{Committed, History};
use super::super::view_turns::Asker;
use super::super::views::{self, Extent, Found};
use super::super::{Context, Finished};
use super::kind::{Rebuild, Together, Write};
use super::{Call, Calls, Stage};
use crate::api::{Error, Request};
use crate::job::Priority;
use caulk_consensus::{Batch, EntryId, Index, LeaderId, Time};
use caulk_kv::{NotRebuilt, Response};
use caulk_storage::ReadError;
use std::collections::BTreeMap;

/// For a call that is or was in doubt.
impl Call {
    pub(super) fn write(&self) -> &Write {
        self.kind.write().expect("only a write is ever in doubt")
    }

    pub(super) fn write_mut(&mut self) -> &mut Write {
        self.kind.write_mut().expect("only a write is ever in doubt")
    }
}

/// Searches of the log. One runs at a time, for every write that can be decided by then.
#[derive(Default)]
pub(super) struct Searches {
    running: bool,
    /// After a failure, the log is left to be repaired until this.
    retry_at: Time,
    /// The leadership of the last entry applied, as last seen.
    pub applied: LeaderId,
    /// The last leadership whose inherited entries were searched.
    looked_ahead: LeaderId,
    is_reenacting: bool,
    /// A rebuild waits for a job to make a view.
    awaits_view: bool,
    /// The number of the last request to settle, and when the next may go.
    pub settles_asked: u64,
    settle_at: Time,
}

pub(in crate::service) struct Searched {
    /// Each call that was looked for, and its attempt. If it has since been sent again, the result is out of date.
    attempts: BTreeMap<u64, u32>,
    found: Result<BTreeMap<u64, Committed>, ReadError>,
    /// The search was of what this leadership has inherited, committed or not.
    ahead_to: Option<LeaderId>,
}

/// Calls that were tried together, and the responses that came of it.
pub(in crate::service) struct Reenacted(Vec<(u64, Option<Response>)>);

/// Whether a committed entry of `applied` shows that no later entry of `asked` can commit. A leader's term is above
/// those of all the entries before its own. Disks may forget a term, so two leaders can have had the same.
pub(super) fn has_ended(asked: LeaderId, applied: LeaderId) -> bool {
    applied != asked && applied.term >= asked.term
}

/// The batches from `after` to the first entry of `leader_id`, if all are in memory.
fn inherited(mut after: EntryId, leader_id: LeaderId, cx: &Context) -> Option<Vec<Batch>> {
    let mut batches = Vec::new();
    while after.leader_id != leader_id {
        let batch = cx.replica.recent(after)?;
        after = batch.range.last;
        batches.push(batch);
    }
    Some(batches)
}

impl Calls {
    /// Whether a new leader's first entry has been applied since the last call, so that writes may be decided.
    pub(super) fn notice_applied_leader(&mut self, cx: &Context) -> bool {
        let applied = cx.applier.state().map_or(self.searches.applied, |state| state.at.leader_id);
        std::mem::replace(&mut self.searches.applied, applied) != applied
    }

    /// For writes whose link has broken, or whose answers are overdue. Only the far end may notice a broken link.
    pub(super) fn ask_to_settle(&mut self, cx: &mut Context) {
        let may_ask = cx.now >= self.searches.settle_at;
        let leader = self.reachable_leader(cx).filter(|&(leader, _)| may_ask && leader != cx.replica.me());
        let Some((to, leader_id)) = leader else { return };
        let patience = cx.config.election_timeout + cx.config.fsync_window;
        let may_be_lost = |call: &Call| {
            call.stage == Stage::Sent(to, leader_id)
                && call.is_in_doubt()
                && call.write().ends_by.is_none()
                && (call.write().has_link_broken() || cx.now >= call.stage_since + patience)
        };
        if self.calls.values().any(may_be_lost) {
            self.searches.settles_asked += 1;
            self.searches.settle_at = cx.now + cx.config.election_timeout / 4;
            cx.forwarder.ask((to, leader_id), self.searches.settles_asked, 0, ForwardRequest::Settle);
        }
    }

    pub(super) fn handle_settled(&mut self, request: u64, leader_id: LeaderId, end: Index) {
        for call in self.calls.values_mut().filter(|call| call.is_in_doubt()) {
            if matches!(call.stage, Stage::Sent(_, asked) if asked == leader_id)
                && call.write().settles_before < request
            {
                call.write_mut().ends_by.get_or_insert(end);
            }
        }
    }

    pub(super) fn start_search(&mut self, cx: &mut Context) {
        let Some(EntryId { leader_id: applied, index, .. }) = cx.applier.state().map(|state| state.at) else {
            return;
        };
        let is_settled = |call: &Call| {
            call.is_in_doubt()
                && !call.write().is_ahead
                && call.write().ends_by.is_some_and(|end| end <= index)
        };
        let is_decided = |call: &Call| match call.stage {
            Stage::Sent(_, asked) => is_settled(call) || call.is_in_doubt() && has_ended(asked, applied),
            _ => false,
        };
        if self.searches.running || cx.now < self.searches.retry_at {
            return;
        } else if !self.calls.values().any(is_decided) {
            return self.look_ahead(applied, cx);
        }
        let Some(history) = History::of(cx) else { return };
        let sought = self
            .calls
            .iter()
            .filter(|(_, call)| is_decided(call) && history.can_search_after(call.write().sent_after));
        let Some(after) =
            sought.clone().map(|(_, call)| call.write().sent_after).min_by_key(|after| after.index)
        else {
            return;
        };
        let attempts: BTreeMap<u64, u32> = sought.map(|(&number, call)| (number, call.attempt)).collect();
        let process = cx.forwarder.process();
        self.searches.running = true;
        cx.out.spawn("search", Priority::Client, move |_| {
            let found = history.find_writes(after, process, &attempts.keys().copied().collect());
            Finished::Search(Searched { attempts, found, ahead_to: None })
        });
    }

    /// Searches what the leader has inherited, if its first entry is here and is slow to commit.
    fn look_ahead(&mut self, applied: LeaderId, cx: &mut Context) {
        let Some((_, new)) = self.reachable_leader(cx) else { return };
        let is_slow = applied.term < new.term && self.leader_age(cx) >= cx.config.heartbeat_interval / 2;
        if !is_slow || cx.replica.end().leader_id != new || self.searches.looked_ahead == new {
            return;
        }
        self.searches.looked_ahead = new;
        let sought = self.calls.iter().filter(|(_, call)| {
            matches!(call.stage, Stage::Sent(_, asked) if asked.term < new.term)
                && call.is_in_doubt()
                && cx.replica.recent_start().is_some_and(|start| start.end <= call.write().sent_after.end)
        });
        let after = sought.clone().map(|(_, call)| call.write().sent_after).min_by_key(|after| after.index);
        let Some((batches, history)) = after.and_then(|it| inherited(it, new, cx)).zip(History::of(cx))
        else {
            return;
        };
        let attempts: BTreeMap<u64, u32> = sought.map(|(&number, call)| (number, call.attempt)).collect();
        let process = cx.forwarder.process();
        self.searches.running = true;
        cx.out.spawn("search", Priority::Client, move |_| {
            let found = history.find_writes_in(&batches, process, &attempts.keys().copied().collect());
            Finished::Search(Searched { attempts, found, ahead_to: Some(new) })
        });
    }

    /// The write stays in doubt, so it does not wait to be routed, which could refuse it.
    fn send_ahead(&mut self, number: u64, to: LeaderId, cx: &mut Context) {
        let call = &self.calls[&number];
        if call.is_abandoned || self.reachable_leader(cx).is_none_or(|(_, leader_id)| leader_id != to) {
            return;
        }
        let sent_after = call.write().sent_after;
        cx.out.writes_resent += 1;
        self.calls.get_mut(&number).expect("the caller has just seen it").note_overruled();
        self.forward_write(number, cx);
        let write = self.calls.get_mut(&number).expect("it has been sent").write_mut();
        (write.sent_after, write.is_ahead) = (sent_after, true);
    }

    /// The leader to which a write was sent ahead has committed an entry, so only that attempt can take effect.
    pub(super) fn forget_earlier_attempts(&mut self, number: u64, cx: &mut Context) {
        let write = self.calls.get_mut(&number).expect("the caller has just seen it").write_mut();
        write.is_ahead = false;
        if let Some((id, refusal)) = write.refusal.take().map(|it| *it) {
            self.handle_response(id, refusal, cx);
        }
    }

    pub fn finish_search(&mut self, Searched { attempts, found, ahead_to }: Searched, cx: &mut Context) {
        self.searches.running = false;
        if ahead_to.is_some() {
            // It may have held up the search that decides.
            self.sweep_at = Time::ZERO;
        }
        let mut found = match found {
            Ok(found) => found,
            Err(error) => {
                self.searches.retry_at = cx.now + cx.config.heartbeat_interval;
                if let ReadError::Suspect(suspect) = error {
                    cx.replica.handle_suspect(suspect);
                }
                return;
            }
        };
        for (number, attempt) in attempts {
            let is_current =
                |call: &&mut Call| call.attempt == attempt && matches!(call.stage, Stage::Sent(..));
            let Some(call) = self.calls.get_mut(&number).filter(is_current) else { continue };
            if let Some(leader_id) = ahead_to {
                if !found.contains_key(&number) {
                    self.send_ahead(number, leader_id, cx);
                }
            } else if let Some(committed) = found.remove(&number) {
                call.write_mut().rebuild =
                    Some(Box::new(Rebuild { committed, views: Vec::new(), together: Together::Untried }));
                self.enter(number, Stage::Rebuilding, cx);
                self.rebuild(number, cx);
            } else {
                // Otherwise that leader lives on, and its whole log was searched.
                if matches!(call.stage, Stage::Sent(_, asked) if has_ended(asked, self.searches.applied)) {
                    call.note_overruled();
                }
                cx.out.writes_resent += 1;
                self.try_again(number, cx);
            }
        }
        self.start_reenactment(cx);
    }

    pub(super) fn start_reenactment(&mut self, cx: &mut Context) {
        if self.searches.is_reenacting {
            return;
        }
        let awaited = self.calls.iter().filter_map(|(&number, call)| {
            let rebuild = call.kind.write()?.rebuild.as_deref()?;
            let revision = rebuild.committed.effects.revision();
            (rebuild.together == Together::Awaited).then(|| (revision, (number, call.request.clone())))
        });
        let awaited = BTreeMap::from_iter(awaited);
        let Some(state) = cx.applier.state().filter(|state| {
            awaited.last_key_value().is_some_and(|(&newest, _)| newest <= state.store.revision())
        }) else {
            return;
        };
        let Some(history) = History::of(cx) else { return };
        let (store, deletions) = (state.store.clone(), state.deletions.clone());
        self.searches.is_reenacting = true;
        cx.out.spawn("reenact", Priority::Client, move |_| {
            let commands = awaited.iter().map(|(&revision, (_, request))| {
                let Request::Kv { command, .. } = &**request else { unreachable!("only those read keys") };
                (revision, command)
            });
            // Each then tries by itself, which also reports any damage.
            let responses = history.reenact(&commands.collect(), &store, &deletions);
            let responses = responses.unwrap_or_else(|_| vec![None; awaited.len()]);
            Finished::Reenacted(Reenacted(
                awaited.values().map(|&(number, _)| number).zip(responses).collect(),
            ))
        });
    }

    pub fn finish_reenactment(&mut self, Reenacted(responses): Reenacted, cx: &mut Context) {
        (self.searches.is_reenacting, self.sweep_at) = (false, Time::ZERO);
        for (number, response) in responses {
            let Some(call) = self.calls.get_mut(&number) else { continue };
            if let Some(response) = response {
                cx.out.responses_rebuilt += 1;
                self.finish(number, Ok(WireReply::Kv(response)), cx);
            } else if let Some(rebuild) = &mut call.write_mut().rebuild {
                (rebuild.together, call.stage_since) = (Together::Failed, cx.now);
            }
        }
    }

    /// A job has made a view, or failed to, or has read values that were absent.
    pub fn handle_view(&mut self) {
        self.unblock();
        if std::mem::take(&mut self.searches.awaits_view) {
            self.sweep_at = Time::ZERO;
        }
    }

    /// Answers a write that was found in the log, unless an old revision must be read first.
    pub(super) fn rebuild(&mut self, number: u64, cx: &mut Context) {
        let call = self.calls.get_mut(&number).expect("the caller has just seen it");
        let rebuild = call.kind.write_mut().and_then(|write| write.rebuild.as_deref_mut());
        let Rebuild { committed: Committed { receipt, effects }, views, together } =
            rebuild.expect("it was found in the log");
        if *together == Together::Awaited {
            return;
        }
        let result = loop {
            let Request::Kv { command, .. } = &*call.request else { break Ok(WireReply::Appended(*receipt)) };
            let (keys, revision) = match effects.rebuild_response(command, views) {
                Ok(response) => break Ok(WireReply::Kv(response)),
                Err(NotRebuilt::Mismatch) => break Err(Error::OutcomeUnknown),
                Err(NotRebuilt::Absent(_)) if !cx.applier.is_cold() => break Err(Error::OutcomeUnknown),
                Err(NotRebuilt::Absent(absent)) => {
                    cx.out.absent.push(absent);
                    return self.searches.awaits_view = true;
                }
                Err(NotRebuilt::Needs(keys, revision)) => (keys, revision),
            };
            if *together == Together::Untried && !keys.is_single() {
                return *together = Together::Awaited;
            }
            match views::find(&keys, revision, (Asker::Rebuild, Extent::Whole), None, None, cx) {
                Found::Ready(view) => views.push(view),
                Found::Refused(_) => break Err(Error::OutcomeUnknown),
                // Each try may fail other reads of old revisions too, so history that is gone is not tried for long.
                Found::Unavailable if cx.now >= call.stage_since + cx.config.election_timeout => {
                    break Err(Error::OutcomeUnknown);
                }
                Found::Later | Found::Unavailable => return self.searches.awaits_view = true,
            }
        };
        cx.out.responses_rebuilt += u64::from(result.is_ok());
        // A time to live counts from the reply, and this lease may have been running for seconds.
        if let Ok(WireReply::Kv(response)) = &result
            && call.renew_if_granted(response)
        {
            return self.try_again(number, cx);
        }
        self.finish(number, result, cx);
    }
}
