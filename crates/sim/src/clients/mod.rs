//! Simulated clients, and the judge of all that they are told.
//!
//! The committed log gives the order of the writes. The judge finds the request behind each entry, runs it on a
//! naive [`Model`], and keeps the answer. Every reply must then be the model's at the revision that it names,
//! and that revision must not be older than any that a client had seen when the request was sent. Since a
//! write is committed between its request and its reply, that is linearizability, checked in linear time.

mod leases;
mod model;
mod replies;
mod watches;
mod workload;

use super::dice::Dice;
use super::oracle::Written;
use super::outcome::{Check, Stop, Tally, require};
use super::process::Input;
use super::setup::{Load, Setup};
use crate::disk::Rng;
use crate::nodes::{NodeId, NodeSet, PerNode};
use bytes::Bytes;
use caulk_consensus::Offset;
use caulk_node::kv::{Action, Command, LeaseId, Op, PartsSeen, PrevVersion, Put, Range, Response, Revision};
use caulk_node::{Error, Index, Receipt, Reply, Request, RequestId};
use caulk_storage::Content;
use leases::Leases;
use model::{Model, Version};
use std::collections::BTreeSet;
use std::time::Duration;
use watches::Watcher;
pub use workload::{linearizable, signed};
#[cfg(test)]
pub use {replies::is_refusal, workload::guarded};

/// The most requests that the background load leaves unanswered on one node.
const MAX_PENDING: usize = 6;

const GAPS: &str = "gaps in the revisions";

pub struct Clients {
    load: Load,
    rng: Rng,
    /// Every request ever sent, by its id.
    calls: Vec<Call>,
    pending: BTreeSet<(NodeId, RequestId)>,
    /// The newest revision that any client has been told of.
    seen: Revision,
    /// The newest compaction that a client has been told of.
    seen_compacted: Revision,
    /// The newest revision in any answer of each running process.
    shown: PerNode<Revision>,
    receipts: Vec<Receipt>,
    newest_acknowledged_write: Option<Duration>,
    watchers: Vec<Watcher>,
    streams: u64,
    pub winding_down: bool,
    awaits_expiry: bool,
    pub tally: Tally,

    // The truth, from the committed log.
    model: Model,
    leases: Leases,
    records: Vec<(Receipt, Bytes)>,
    committed: Index,
    committed_to: Offset,
    /// Where each began, and at which revision.
    trim_units: Vec<(Index, Revision)>,
    /// By a client's request, or by trimming.
    compacted: Revision,
    /// A forced recovery has kept the history, and used indexes again.
    has_resumed: bool,
    parts: PartsSeen,
    /// The revisions that the log has put in doubt, and the next, from which a watch would resume.
    in_doubt: Vec<std::ops::RangeInclusive<Revision>>,
    pub trimmed: Index,
    /// The first and last of each run of entries that the operator was told would be lost from the middle of this history.
    pub gaps: Vec<(Index, Index)>,
    /// The first revision after the last forced recovery.
    era_began: Revision,
    /// How long there has been no leader that could hear renewals. Leases are judged by a clock that leaves this out.
    pub leaderless: Duration,
    /// Of the load's leases, and of those of a script.
    pub longest_ttl: Duration,
}

struct Call {
    member: NodeId,
    request: Request,
    sent: Duration,
    /// `seen` and `seen_compacted` when it was sent.
    min_revision: Revision,
    min_compacted: Revision,
    /// What its node had `shown` by then. Not even a serializable read may be older.
    shown_by_node: Revision,
    /// When it was sent, by the leases' clock.
    lease_time: Duration,
    /// What became of it in the log.
    effect: Option<Effect>,

    /// Where the committed log ended when it was sent.
    sent_after: Offset,
    answer: Option<Result<Reply, Error>>,
}

enum Effect {
    Executed(Response),
    Appended(Receipt),
}

impl Clients {
    pub fn new(setup: &Setup, rng: Rng) -> Clients {
        Clients {
            load: setup.load,
            rng,
            calls: Vec::new(),
            pending: BTreeSet::new(),
            seen: Revision(1),
            seen_compacted: Revision(0),
            shown: PerNode::default(),
            receipts: Vec::new(),
            newest_acknowledged_write: None,
            watchers: Vec::new(),
            streams: 0,
            winding_down: false,
            awaits_expiry: false,
            tally: Tally::default(),
            model: Model::new(),
            leases: Leases::new(setup.timing.drift_percent),
            records: Vec::new(),
            committed: Index(0),
            committed_to: 0,
            trim_units: Vec::new(),
            compacted: Revision(0),
            has_resumed: false,
            parts: PartsSeen::default(),
            in_doubt: Vec::new(),
            trimmed: Index(0),
            gaps: Vec::new(),
            era_began: Revision(0),
            leaderless: Duration::ZERO,
            longest_ttl: workload::LONGEST_TTL,
        }
    }

    /// A burst of the background load. Clients reach every node that is awake, whatever the peers' network does.
    pub fn act(&mut self, now: Duration, awake: NodeSet, leaders: NodeSet) -> Vec<(NodeId, Input)> {
        let mut inputs = Vec::new();
        if self.load.watches {
            self.tend_watchers(awake, &mut inputs);
        }
        for _ in 0..if self.winding_down { 0 } else { self.rng.pick(&[1, 1, 2, 4]) } {
            let pool = if leaders.is_empty() || self.rng.percent(40) { awake } else { leaders };
            if let Some(member) =
                self.rng.one_of(pool).filter(|&member| self.pending_on(member).count() < MAX_PENDING)
            {
                let request = self.draw_request();
                inputs.push((member, self.send(member, request, now)));
            }
        }
        inputs
    }

    /// A write that shows whether the cluster takes any.
    pub fn probe(&mut self, member: NodeId, now: Duration) -> Input {
        let put = Put { key: "probe".into(), value: signed(self.next_id(), b""), ..Put::default() };
        self.send(member, linearizable(Op::Put(put)), now)
    }

    pub fn read_everything(&mut self, member: NodeId, serializable: bool, now: Duration) -> Input {
        let range = Op::Range(Range { keys: workload::every_key(), ..Range::default() });
        self.send(member, Request::Kv { command: Command::Op(range), serializable }, now)
    }

    pub fn seen(&self) -> Revision {
        self.seen
    }

    pub fn next_id(&self) -> RequestId {
        RequestId(self.calls.len() as u64)
    }

    pub fn answer(&self, id: RequestId) -> Option<&Result<Reply, Error>> {
        self.calls[id.0 as usize].answer.as_ref()
    }

    pub fn send(&mut self, member: NodeId, request: Request, sent: Duration) -> Input {
        let id = self.next_id();
        if let Request::Kv { command: Command::Revoke(lease), .. } = request {
            self.leases.handle_revoke_sent(lease);
        }
        let (min_revision, min_compacted) = (self.seen, self.seen_compacted);
        let (effect, answer) = Default::default();
        self.calls.push(Call {
            member,
            request: request.clone(),
            sent,
            min_revision,
            min_compacted,
            shown_by_node: self.shown[member],
            lease_time: sent - self.leaderless,
            effect,
            answer,
            sent_after: self.committed_to,
        });
        self.pending.insert((member, id));
        Input::Request(id, request)
    }

    /// When the newest write that has been acknowledged was sent.
    pub fn newest_acknowledged_write(&self) -> Option<Duration> {
        self.newest_acknowledged_write
    }

    /// Requests that it had not answered may still take effect.
    pub fn handle_death(&mut self, member: NodeId) {
        self.pending.retain(|&(on, _)| on != member);
        self.shown[member] = Revision(0);
        self.disconnect_watchers(|(on, _)| on == member);
    }

    /// Whether its grant is committed, and its end is not.
    #[cfg(test)]
    pub fn has_lease(&self, lease: LeaseId) -> bool {
        self.leases.exists(lease)
    }

    /// Ends the background load. With `awaits_expiry`, the leases that are now abandoned count as debt.
    pub fn wind_down(&mut self, awaits_expiry: bool) {
        (self.winding_down, self.awaits_expiry) = (true, awaits_expiry);
    }

    /// Something that the cluster still owes its clients.
    pub fn debt(&self) -> Option<String> {
        let unanswered =
            self.pending.first().map(|&(member, id)| format!("{member:?} has not answered {id:?}"));
        let lease = self.leases.any_existing().filter(|_| self.awaits_expiry);
        unanswered.or_else(|| self.watch_debt()).or(lease.map(|lease| format!("{lease:?} has not expired")))
    }

    pub fn changes_pending(&self) -> usize {
        let is_change = |&&(_, id): &&(NodeId, RequestId)| {
            matches!(self.calls[id.0 as usize].request, Request::ChangeMembers(_))
        };
        self.pending.iter().filter(is_change).count()
    }

    fn pending_on(&self, member: NodeId) -> impl Iterator {
        self.pending.range((member, RequestId(0))..=(member, RequestId(u64::MAX)))
    }

    /// Whether the history from `revision` on may be incomplete, by compaction or by trimming.
    fn may_be_compacted(&self, revision: Revision) -> bool {
        revision <= self.compacted || self.in_doubt.iter().any(|it| it.contains(&revision))
    }

    /// A forced recovery has given up some commits. The history that it kept is to be handed in again, from its start.
    ///
    /// Revisions must still never fall, and a write that was refused must still have no effect.
    pub fn forget_history(&mut self) {
        (self.model, self.records, self.trim_units) = (Model::new(), Vec::new(), Vec::new());
        self.committed = Index(0);
        self.leases.forget_history();
        for call in &mut self.calls {
            call.effect = None;
            call.answer.take_if(|answer| answer.is_ok() && !replies::is_refusal(answer));
        }
    }

    fn was_recovered(&self) -> bool {
        self.era_began.0 > 0 || self.has_resumed
    }

    /// For a reply that belongs to another history than the one that is judged. It counts as if it never arrived.
    pub fn ignore_reply(&mut self, id: RequestId) {
        self.pending.remove(&(self.calls[id.0 as usize].member, id));
    }

    /// For faults that leave no doubt that every acknowledged write is still there.
    pub fn demand_no_gap(&self) -> Check {
        require!(self.tally.get(GAPS) == 0, "revisions were skipped, though no write can have been dropped");
        Ok(())
    }

    /// Takes the committed entries in order.
    pub fn handle_commit(&mut self, entry: &Written, now: Duration) -> Check {
        let id = entry.id;
        match &entry.content {
            Content::Data(payload) => self.handle_payload(Receipt::from(id), payload, now)?,
            Content::Trim(to) => self.handle_trim(to.index),
            _ => {}
        }
        (self.committed, self.committed_to) = (id.index, id.end);
        Ok(())
    }

    /// An entry's effects must be those that the model finds for the request behind it.
    fn handle_payload(&mut self, receipt: Receipt, payload: &[u8], now: Duration) -> Check {
        let effects =
            self.parts.decode(payload).map_err(|_| Stop::Violation(format!("{receipt:?} is malformed")))?;
        require!(!effects.is_abridged(), "{receipt:?} has no whole preface in its trim unit");
        let changes: Vec<_> = effects.changes().iter().map(|(record, _)| record.to_key_value()).collect();
        let mut next = None;
        match effects.action() {
            Action::None => {
                next =
                    changes.iter().find(|kv| kv.version > 0).map(|kv| self.execute(&kv.value)).transpose()?
            }
            Action::Grant { lease, .. } => self.leases.handle_granted(*lease)?,
            Action::Renew(..) | Action::Auth(_) => {}
            Action::Preface(_) => self.tally.add("parts of prefaces", 1),
            Action::Era(_) => {
                let (first, last) = (effects.revision(), self.model.latest().revision);
                require!(first > last, "a forced recovery begins at {first:?}, after {last:?}");
                self.model.jump_to(first);
                (self.compacted, self.seen_compacted, self.era_began) = (first, first, first);
            }
            &Action::Resumed(after, _) => {
                self.has_resumed = true;
                if after < effects.revision() {
                    self.tally.add("gaps with revisions in doubt", 1);
                    self.in_doubt.push(Revision(after.0 + 1)..=Revision(effects.revision().0 + 1));
                }
            }
            &Action::GapAfter(after) => {
                let (end, last) = (effects.revision(), self.model.latest().revision);
                require!(
                    after == last && end > last,
                    "{last:?} is followed by a gap from {after:?} to {end:?}"
                );
                self.tally.add(GAPS, 1);
                self.model.jump_to(end);
            }
            Action::Revoke(lease) => {
                self.tally.add("leases ended", 1);
                self.leases.handle_ended(*lease, now - self.leaderless)?;
                next = Some(self.model.latest().without_lease(*lease));
            }
            Action::Compact(revision) => self.compacted = self.compacted.max(*revision),
            Action::TrimUnit { .. } => self.trim_units.push((receipt.index, effects.revision())),
            Action::LogRecord(record) => {
                self.claim(record)?.effect = Some(Effect::Appended(receipt));
                self.records.push((receipt, record.clone()));
            }
        }
        let expected = next.iter().flat_map(|next| &next.events).map(|event| &event.kv);
        require!(
            expected.clone().eq(&changes),
            "{receipt:?} has {changes:?}, and not {:?}",
            Vec::from_iter(expected)
        );
        next.into_iter().for_each(|next| self.model.push(next));
        let revision = self.model.latest().revision;
        require!(
            effects.revision() == revision,
            "{receipt:?} is of {:?}, and not {revision:?}",
            effects.revision()
        );
        if effects.changes().iter().any(|(_, prev)| *prev == PrevVersion::Forgotten) {
            self.compacted = revision;
        }
        Ok(())
    }

    /// History begins two trim units into what is left.
    fn handle_trim(&mut self, to: Index) {
        self.tally.add("trims", 1);
        self.trim_units.retain(|&(index, _)| index > to);
        let min_revision =
            self.trim_units.get(2).map_or(self.model.latest().revision, |&(_, revision)| revision);
        self.compacted = self.compacted.max(min_revision);
    }

    /// The request that a committed value came from. It takes effect once, and not after it was denied.
    fn claim(&mut self, value: &[u8]) -> Check<&mut Call> {
        let id = workload::author(value);
        let call = id.and_then(|id| self.calls.get_mut(id.0 as usize));
        let call = call
            .ok_or_else(|| Stop::Violation(format!("nobody wrote {:?}", String::from_utf8_lossy(value))))?;
        require!(call.effect.is_none(), "{id:?} took effect twice");
        let is_open = matches!(call.answer, None | Some(Err(Error::TimedOut | Error::OutcomeUnknown)));
        require!(is_open, "{id:?} took effect after its client was told that it had not");
        Ok(call)
    }

    /// Runs the request behind a committed value on the model.
    fn execute(&mut self, value: &[u8]) -> Check<Version> {
        let request = self.claim(value)?.request.clone();
        let Request::Kv { command: Command::Op(op), .. } = &request else {
            return Err(Stop::Violation(format!("{request:?} changed a key")));
        };
        let (outcome, next) = self.model.latest().execute(op, &self.model);
        let orphan = next
            .events
            .iter()
            .find(|event| event.kv.lease != LeaseId(0) && !self.leases.exists(event.kv.lease));
        require!(orphan.is_none(), "a key was put on a lease that does not exist: {orphan:?}");
        self.claim(value)?.effect = Some(Effect::Executed(Response { revision: next.revision, outcome }));
        Ok(next)
    }
}
