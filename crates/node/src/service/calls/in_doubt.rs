//! Completes, exactly once, a write whose leader or link failed before it was answered.
//!
//! Such a write may or may not have been committed. Sending it again could apply it twice, and failing it leaves
//! the problem to the client. But the log knows:
//!
//! 1. The write was addressed to one leadership, and nobody else executes it. Its entry carries its id.
//! 2. Once this node has applied an entry of a later leadership, no more of the old one's can ever commit. A leader that
//!    lives on is asked to *settle*: it names an entry after which none of this node's earlier writes can come.
//! 3. So it searches the log, from what was committed when the write was sent. If the id is not there, the write had
//!    no effect, and goes to the new leader. If it is, the response is rebuilt from the entry.
//!
//! None of this costs anything until one fails. A node that cannot read those entries, because it is being
//! repaired or they were trimmed, waits for the old leader to answer after all, or else reports an unknown outcome.

use super::super::forwarder::{ForwardRequest, WireReply};
use super::super::history::{Committed, History};
use super::super::views::{self, Extent, Found};
use super::super::{Context, Finished};
use super::kind::{Rebuild, Write};
use super::{Call, Calls, Stage};
use crate::api::{Error, Request};
use crate::job::Priority;
use caulk_consensus::{EntryId, Index, LeaderId, Time, Version};
use caulk_kv::NotRebuilt;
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
    applied: LeaderId,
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
}

/// Whether a committed entry of `applied` shows that no later entry of `asked` can commit. A leader's term is above
/// those of all the entries before its own. Disks may forget a term, so two leaders can have had the same.
fn has_ended(asked: LeaderId, applied: LeaderId) -> bool {
    applied != asked && applied.term >= asked.term
}

impl Calls {
    /// Whether a new leader's first entry has been applied since the last call, so that writes may be decided.
    pub(super) fn notice_applied_leader(&mut self, cx: &Context) -> bool {
        let applied = cx.applier.state().map_or(self.searches.applied, |state| state.at.leader_id);
        std::mem::replace(&mut self.searches.applied, applied) != applied
    }

    /// For writes whose link has broken, or whose answers are overdue. Only the far end may notice a broken link.
    pub(super) fn ask_to_settle(&mut self, cx: &mut Context) {
        let may_ask = cx.replica.version() >= Version::THIRD && cx.now >= self.searches.settle_at;
        let leader = self.reachable_leader(cx).filter(|&(leader, _)| may_ask && leader != cx.replica.me());
        let Some((to, leader_id)) = leader else { return };
        let patience = cx.config.election_timeout + cx.config.fsync_window;
        let may_be_lost = |call: &Call| {
            call.stage == Stage::Sent(to, leader_id)
                && call.is_in_doubt()
                && call.write().ends_by.is_none()
                && (call.write().link_broke_at().is_some() || cx.now >= call.stage_since + patience)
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
        let is_settled =
            |call: &Call| call.is_in_doubt() && call.write().ends_by.is_some_and(|end| end <= index);
        let is_decided = |call: &Call| match call.stage {
            Stage::Sent(_, asked) => is_settled(call) || call.is_in_doubt() && has_ended(asked, applied),
            _ => false,
        };
        if self.searches.running || cx.now < self.searches.retry_at || !self.calls.values().any(is_decided) {
            return;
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
            Finished::Search(Searched { attempts, found })
        });
    }

    pub fn finish_search(&mut self, Searched { attempts, found }: Searched, cx: &mut Context) {
        self.searches.running = false;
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
            if let Some(committed) = found.remove(&number) {
                call.write_mut().rebuild = Some(Box::new(Rebuild { committed, views: Vec::new() }));
                self.enter(number, Stage::Rebuilding, cx);
                self.rebuild(number, cx);
            } else {
                cx.out.writes_resent += 1;
                self.try_again(number, cx);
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
        let Rebuild { committed: Committed { receipt, effects }, views } =
            rebuild.expect("it was found in the log");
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
            match views::find(&keys, revision, Extent::Whole, None, None, cx) {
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
