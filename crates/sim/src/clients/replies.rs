//! Whether a reply is the right one.

use super::model::without_inner_revisions;
use super::{Call, Clients, Effect};
use crate::oracle::Written;
use crate::outcome::{Check, Stop, require};
use bytes::Bytes;
use caulk_consensus::Offset;
use caulk_consensus::{Change, Member};
use caulk_node::kv::{self, Command, LeaseId, Op, Outcome, Range, Response, Revision};
use caulk_node::{Error, Index, Receipt, Reply, Request, RequestId, Verdict};
use caulk_storage::Content;
use std::time::Duration;

impl Clients {
    pub fn handle_reply(&mut self, id: RequestId, result: Result<Reply, Error>, now: Duration) -> Check {
        let call = &self.calls[id.0 as usize];
        require!(self.pending.remove(&(call.member, id)), "{id:?} was answered twice");
        let judged = match &result {
            Ok(reply) => self.judge_reply(call, reply),
            Err(error) => self.judge_error(call, error),
        };
        judged.map_err(|why| Stop::Violation(format!("{why}: {id:?} {:?} got {result:?}", call.request)))?;
        self.tally.add(if result.is_ok() { "answers checked" } else { "errors checked" }, 1);
        let is_write = is_write(&call.request);
        match result {
            Err(Error::OutcomeUnknown) if is_write => {
                self.tally.add("writes left in doubt by a leader's failure", 1)
            }
            Err(Error::TimedOut) if is_write => self.tally.add("writes that timed out", 1),
            _ => {}
        }
        self.learn(id, &result, now - self.leaderless)?;
        self.calls[id.0 as usize].answer = Some(result);
        Ok(())
    }

    /// A forced recovery may keep any entry that a disk has held. So a write that is refused must have none, in any branch.
    pub fn judge_refusal<'a, Entries: Iterator<Item = &'a Written>>(
        &mut self,
        id: RequestId,
        result: &Result<Reply, Error>,
        written_after: impl FnOnce(Offset) -> Entries,
    ) -> Check {
        let call = &self.calls[id.0 as usize];
        if is_write(&call.request) && is_refusal(result) {
            self.tally.add("writes refused", 1);
            let own = written_after(call.sent_after).find(|entry| author_of(entry) == Some(id));
            require!(own.is_none(), "{id:?} got {result:?}, and {:?} is of it", own.map(|it| it.id));
        }
        Ok(())
    }

    pub fn sent_at(&self, id: RequestId) -> Duration {
        self.calls[id.0 as usize].sent
    }

    /// What the clients know from now on. `now` is by the leases' clock.
    fn learn(&mut self, id: RequestId, result: &Result<Reply, Error>, now: Duration) -> Check {
        let call = &self.calls[id.0 as usize];
        if result.is_ok() && call.effect.is_some() {
            self.newest_acknowledged_write = self.newest_acknowledged_write.max(Some(call.sent));
        }
        let command = if let Request::Kv { command, .. } = &call.request { Some(command) } else { None };
        match (result, command) {
            (Ok(Reply::Appended(receipt)), _) => self.receipts.push(*receipt),
            (Err(Error::Kv(kv::Error::LeaseNotFound)), Some(command)) => {
                self.leases.handle_told_gone(lease_of(command), now)?
            }
            (Ok(Reply::Kv(response)), Some(command)) => {
                self.seen = self.seen.max(response.revision);
                self.shown[call.member] = self.shown[call.member].max(response.revision);
                match (command, &response.outcome) {
                    (Command::Compact(revision), _) => {
                        self.seen_compacted = self.seen_compacted.max(*revision)
                    }
                    (_, Outcome::Renewed { ttl_seconds: ..=0 }) => {
                        self.leases.handle_told_gone(lease_of(command), now)?
                    }
                    (_, Outcome::Granted { ttl_seconds, .. } | Outcome::Renewed { ttl_seconds }) => {
                        self.tally.add("promises of leases checked", 1);
                        self.leases.handle_promise(lease_of(command), call.lease_time, *ttl_seconds)?
                    }
                    _ => {}
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn judge_reply(&self, call: &Call, reply: &Reply) -> Result<(), String> {
        match (&call.request, reply) {
            (Request::Kv { command, serializable }, Reply::Kv(response)) => {
                expect(self.model.at(response.revision).is_some(), "its revision is not committed")?;
                match command {
                    Command::Op(op) => {
                        expect(*serializable || response.revision >= call.min_revision, "it is stale")?;
                        expect(response.revision >= call.shown_by_node, "its node has gone back in time")?;
                        self.judge_op(call, op, response, *serializable)
                    }
                    Command::Compact(revision) => expect(self.compacted >= *revision, "it is not committed"),
                    Command::Revoke(lease) => expect(!self.leases.exists(*lease), "it is not committed"),
                    _ => Ok(()),
                }
            }
            (Request::Append { after, .. }, Reply::Appended(receipt)) => {
                let is_contradicted =
                    after.is_some_and(|after| !self.is_genuine(after) && after.index > self.trimmed);
                expect(!is_contradicted, "its receipt is contradicted")?;
                let is_given_up = |after| self.receipts.contains(&after) && !self.is_genuine(after);
                expect(!self.was_recovered() || !after.is_some_and(is_given_up), "its receipt was given up")?;
                expect(
                    matches!(call.effect, Some(Effect::Appended(true_one)) if receipt.is_of(true_one)),
                    "it is not committed there",
                )
            }
            (Request::ReadLog { from, limit, .. }, Reply::Records { records, next, lost, .. }) => {
                expect(records.len() <= *limit, "there are too many")?;
                let is_gap = |(first, last)| self.gaps.iter().any(|gap| gap.0 <= first && gap.1 == last);
                expect(lost.is_none_or(is_gap), "it calls entries lost that are not")?;
                self.judge_records(*from, records, *lost, *next)
            }
            (Request::Check(receipt), Reply::Checked(verdict)) => {
                let is_right = match verdict {
                    Verdict::InHistory => self.is_genuine(*receipt),
                    Verdict::Trimmed => receipt.index <= self.trimmed,
                    Verdict::Contradicted => !self.is_genuine(*receipt),
                };
                expect(is_right, "the verdict is wrong")
            }
            (Request::ListMembers, Reply::Members(listed)) => {
                expect(!listed.voters().is_empty(), "nobody votes")
            }
            (Request::ChangeMembers(change), Reply::Members(configuration)) => {
                let is_done = match change {
                    Change::Add { address, .. } => configuration.get(Member::at(address)).is_some(),
                    Change::Promote(member) => configuration.voters().contains(*member),
                    Change::RemoveTenant(member, tenure) => {
                        configuration.get(*member).is_none() || configuration.tenure(*member) != *tenure
                    }
                    Change::Remove(member) => configuration.get(*member).is_none(),
                    Change::Finalize(version) => configuration.version() >= *version,
                    Change::AddKeeper { address, .. } => configuration.keeper(Member::at(address)).is_some(),
                    Change::RemoveKeeper(keeper) => configuration.keeper(*keeper).is_none(),
                };
                expect(is_done, "the members do not show it")
            }
            (Request::MoveLeader(_), Reply::LeaderMoved) => Ok(()),
            _ => Err("it is of the wrong kind".into()),
        }
    }

    fn judge_op(&self, call: &Call, op: &Op, response: &Response, serializable: bool) -> Result<(), String> {
        let at = |revision| self.model.at(revision).ok_or("it reads the future");
        let expected = match (&call.effect, op) {
            (Some(Effect::Executed(expected)), _) => expected.clone(),
            (_, Op::Range(range @ Range { revision: Revision(1..), .. })) => {
                expect(range.revision <= response.revision, "it reads the future")?;
                expect(serializable || range.revision >= call.min_compacted, "that was compacted")?;
                Response { revision: response.revision, outcome: at(range.revision)?.range(range) }
            }
            (_, Op::Range(range)) => {
                Response { revision: response.revision, outcome: at(response.revision)?.range(range) }
            }
            _ => {
                let (outcome, next) = at(response.revision)?.execute(op, &self.model);
                expect(next.events.is_empty(), "it is acknowledged and not committed")?;
                Response { revision: response.revision, outcome }
            }
        };
        let got = Response { outcome: without_inner_revisions(response.outcome.clone()), ..*response };
        if got == expected { Ok(()) } else { Err(format!("the model says {expected:?}")) }
    }

    fn judge_records(
        &self,
        from: Index,
        records: &[(Receipt, Bytes)],
        lost: Option<(Index, Index)>,
        next: Index,
    ) -> Result<(), String> {
        // A read from the oldest that is retained may begin anywhere up to the trim point.
        let first = records.first().map_or(next, |(receipt, _)| receipt.index);
        let from = if from.0 == 0 { first.min(Index(self.trimmed.0 + 1)) } else { from };
        expect(next.0 <= self.committed.0 + 1 || next == from, "it goes past the commit")?;
        let expected =
            self.records.iter().filter(|(receipt, _)| from <= receipt.index && receipt.index < next);
        let is_named_lost = |index| lost.is_some_and(|(first, last)| first <= index && index <= last);
        let expected = expected.filter(|(receipt, _)| !is_named_lost(receipt.index));
        let expected = Vec::from_iter(expected);
        let are_same = expected.len() == records.len()
            && expected
                .iter()
                .zip(records)
                .all(|(true_one, got)| got.0.is_of(true_one.0) && got.1 == true_one.1);
        expect(are_same, "those are not the records that were committed")
    }

    fn judge_error(&self, call: &Call, error: &Error) -> Result<(), String> {
        // etcd's clients take any error but its two timeouts to mean that nothing happened.
        let is_unsure = matches!(error, Error::TimedOut | Error::OutcomeUnknown);
        expect(is_unsure || call.effect.is_none(), "it took effect")?;
        let (revision, serializable) = match &call.request {
            Request::Kv { command: Command::Op(Op::Range(range)), serializable } => {
                (range.revision, *serializable)
            }
            Request::Kv { command: Command::Compact(revision), .. } => (*revision, false),
            Request::Kv { command: Command::Op(Op::Txn(txn)), .. } => {
                match txn.success.iter().rfind(|op| matches!(op, Op::Range(_))) {
                    Some(Op::Range(range)) => (range.revision, false),
                    _ => (Revision(0), false),
                }
            }
            _ => (Revision(0), false),
        };
        let is_possible = match (error, &call.request) {
            (Error::Kv(kv::Error::Compacted), _) => {
                revision.0 > 0 && self.may_be_compacted(revision) || self.model.has_skipped(revision)
            }
            (Error::Kv(kv::Error::FutureRevision), _) => serializable || revision > call.min_revision,
            (Error::Kv(kv::Error::LeaseNotFound), Request::Kv { command, .. }) => lease_of(command).0 != 0,
            // Only scripts have tokens, and they say when one has ended.
            (Error::Kv(kv::Error::Auth(_)), Request::Kv { command: Command::AuthUpdate(_), .. }) => true,
            (Error::Trimmed { .. }, Request::ReadLog { from, .. }) => *from <= self.trimmed,
            (
                Error::Contradicted,
                Request::Append { after: Some(after), .. } | Request::ReadLog { after: Some(after), .. },
            ) => !self.is_genuine(*after),
            (Error::MayBeGivenUp, Request::Append { after: Some(after), .. }) => {
                after.index <= self.trimmed && self.was_recovered()
            }
            (Error::IndexAlone, Request::ReadLog { from, after: None, .. }) => {
                from.0 > 0 && self.was_recovered()
            }
            (Error::Kv(_) | Error::Trimmed { .. } | Error::Contradicted | Error::IndexAlone, _) => false,
            (Error::MayBeGivenUp, _) => false,
            _ => true,
        };
        expect(is_possible, "that is not true")
    }

    fn is_genuine(&self, receipt: Receipt) -> bool {
        if self.gaps.iter().any(|&(first, last)| first <= receipt.index && receipt.index <= last) {
            return false;
        }
        self.records.iter().any(|(genuine, _)| receipt.is_of(*genuine))
    }
}

fn is_write(request: &Request) -> bool {
    match request {
        Request::Kv { command, .. } => !command.is_read() && !matches!(command, Command::Renew(..)),
        request => matches!(request, Request::Append { .. }),
    }
}

/// Whether this tells a client that its write was not made. No transaction here writes if its comparison fails.
pub fn is_refusal(answer: &Result<Reply, Error>) -> bool {
    match answer {
        Ok(Reply::Kv(response)) => matches!(response.outcome, Outcome::Txn { succeeded: false, .. }),
        Ok(_) | Err(Error::TimedOut | Error::OutcomeUnknown) => false,
        Err(_) => true,
    }
}

/// The request whose value or record `entry` has.
fn author_of(entry: &Written) -> Option<RequestId> {
    let Content::Data(payload) = &entry.content else { return None };
    let effects = kv::Effects::decode(payload).ok()?;
    if let kv::Action::LogRecord(record) = effects.action() {
        return super::workload::author(record);
    }
    let mut changes = effects.changes().iter().map(|(record, _)| record.to_key_value());
    super::workload::author(&changes.find(|kv| kv.version > 0)?.value)
}

fn expect(condition: bool, otherwise: &str) -> Result<(), String> {
    if condition { Ok(()) } else { Err(otherwise.into()) }
}

/// The lease that a command names, if any.
fn lease_of(command: &Command) -> LeaseId {
    match command {
        Command::Grant { lease, .. } | Command::Revoke(lease) | Command::Renew(lease, _) => *lease,
        Command::Op(Op::Put(put)) => put.lease,
        Command::Op(Op::Txn(txn)) => {
            txn.success.first().map_or(LeaseId(0), |op| lease_of(&Command::Op(op.clone())))
        }
        _ => LeaseId(0),
    }
}
