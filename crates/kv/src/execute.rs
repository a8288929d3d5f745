//! Executes a command on the leader, and records its effects for every other copy of the store.
//!
//! Whatever could refuse a command is checked before its first change, so there is nothing to roll back.

use crate::api::*;
use crate::effects::{Action, Effects, PrevVersion};
use crate::leases::{MAX_TTL_SECONDS, MIN_TTL_SECONDS};
use crate::read::{NotRun, Plan, nested};
use crate::record::{Header, LogOffset, Record};
use crate::store::Store;
use crate::view::HistoricalView;
use bytes::Bytes;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The most replaced versions that one entry carries. A deletion of more gives up the history before it.
const MAX_INLINE_BYTES: u64 = 64 << 20;

/// All that execution depends on, apart from the store and the command.
#[derive(Clone, Copy, Debug)]
pub struct ExecContext {
    /// Where the entry would be written.
    pub offset: LogOffset,
    /// The leader's present reading of the lease clock.
    pub lease_clock: Duration,
    /// Makes the ids of leases differ between leaders and clusters.
    pub salt: u64,
}

impl Store {
    /// Runs a command. One that changed nothing has no effects, and needs no entry. `views` are the old
    /// revisions that it reads; if one is missing, the error says which.
    pub fn execute(
        &mut self,
        command: &Command,
        views: &[HistoricalView],
        context: ExecContext,
    ) -> Result<(Response, Option<Effects>), NotRun> {
        let mut execution = Execution::new(self, context);
        let outcome = match *command {
            Command::Op(ref op) => execution.op(op, views)?,
            Command::Compact(revision) => execution.compact(revision)?,
            Command::Grant { lease, ttl_seconds } => execution.grant(lease, ttl_seconds, context.salt)?,
            Command::Revoke(lease) => execution.revoke(lease)?,
            Command::Renew(lease) => execution.renew(lease),
            Command::TimeToLive { lease, keys } => execution.time_to_live(lease, keys),
            Command::AuthUpdate(ref update) => execution.update_auth(update)?,
            Command::Leases | Command::Hash(_) | Command::AuthQuery(_) => {
                return Ok((self.read(command, views)?, None));
            }
        };
        let changed = !execution.effects.changes.is_empty() || execution.effects.action != Action::None;
        let effects = changed.then(|| execution.finish());
        Ok((Response { revision: self.revision, outcome }, effects))
    }

    /// An entry that only moves the lease clock on.
    pub fn tick(&mut self, context: ExecContext) -> Effects {
        self.note(Action::None, context)
    }

    /// An entry that carries a record of the log service.
    pub fn append(&mut self, record: Bytes, context: ExecContext) -> Effects {
        self.note(Action::LogRecord(record), context)
    }

    /// An entry that begins a trim unit.
    ///
    /// Checkpoints should at most double what is written, so it calls for one only once the log since the last
    /// is as large as the state. After just one unit it asks for more, four times the state, since waiting for
    /// a second unit costs little. It waits no longer than that, because a restart replays all the log since
    /// the checkpoint.
    pub fn begin_trim_unit(&mut self, anchor: Bytes, context: ExecContext) -> Effects {
        let states_of_log = if self.trim_units.checkpointed == self.trim_units.start() { 4 } else { 1 };
        let checkpoint =
            context.offset.saturating_sub(self.trim_units.checkpointed) >= states_of_log * self.bytes();
        self.note(Action::TrimUnit { checkpoint, anchor }, context)
    }

    /// The entry that begins an era, at revision `first`. Clients may have seen revisions that the forced recovery
    /// gave up, so the revision jumps past them, and watchers and caches notice that they must start again.
    pub fn begin_era(&mut self, era: u32, first: Revision, context: ExecContext) -> Effects {
        assert!(first > self.revision, "an era begins above the state that it goes on from");
        self.revision = first;
        self.note(Action::Era(era), context)
    }

    fn note(&mut self, action: Action, context: ExecContext) -> Effects {
        let mut execution = Execution::new(self, context);
        execution.effects.action = action;
        execution.finish()
    }
}

struct Execution<'a> {
    /// Its keys change at once, so that later steps see them; the rest changes in `finish`.
    store: &'a mut Store,
    effects: Effects,
    inline_bytes: u64,
}

impl<'a> Execution<'a> {
    fn new(store: &'a mut Store, context: ExecContext) -> Execution<'a> {
        let clock = store.clock.max(context.lease_clock.as_millis() as u64);
        let effects = Effects {
            revision: store.revision,
            clock,
            offset: context.offset,
            action: Action::None,
            changes: Vec::new(),
        };
        Execution { store, effects, inline_bytes: 0 }
    }

    fn finish(mut self) -> Effects {
        if self.inline_bytes > MAX_INLINE_BYTES {
            self.effects.changes.iter_mut().for_each(|(_, prev)| *prev = PrevVersion::Forgotten);
        }
        self.store.conclude(&self.effects);
        self.effects
    }

    fn op(&mut self, op: &Op, views: &[HistoricalView]) -> Result<Outcome, NotRun> {
        let plan = self.store.plan(op);
        let in_txn = matches!(op, Op::Txn(_));
        plan.try_each(&mut |step| {
            if let Plan::Put(put) = step { self.check_put(put, in_txn) } else { Ok(()) }
        })?;
        self.store.check_ranges(&plan, views)?;
        Ok(self.run(&plan, views))
    }

    fn check_put(&self, put: &Put, in_txn: bool) -> Result<(), Error> {
        let no_lease = put.lease.0 != 0 && self.store.leases.get(put.lease).is_none();
        let no_key = (put.ignore_value || put.ignore_lease) && self.store.keys.get(&put.key).is_none();
        // With both wrong, etcd names the key inside a transaction and the lease outside.
        match (no_key, no_lease) {
            (false, false) => Ok(()),
            (true, _) if in_txn || !no_lease => Err(Error::KeyNotFound),
            _ => Err(Error::LeaseNotFound),
        }
    }

    fn run(&mut self, plan: &Plan, views: &[HistoricalView]) -> Outcome {
        match plan {
            Plan::Range(range) => self.store.run_range(range, self.effects.revision, views),
            Plan::Put(put) => self.put(put),
            Plan::Delete(delete) => {
                let doomed: Vec<Record> = delete.keys.select(&self.store.keys).cloned().collect();
                doomed.iter().for_each(|record| self.delete(record.key()));
                let previous = doomed.iter().filter(|_| delete.prev_kv).map(Record::to_key_value).collect();
                Outcome::Delete { deleted: doomed.len() as i64, previous }
            }
            Plan::Txn { succeeded, steps } => {
                let responses = steps.iter().map(|step| {
                    let outcome = self.run(step, views);
                    nested(self.effects.revision, outcome)
                });
                Outcome::Txn { succeeded: *succeeded, responses: responses.collect() }
            }
        }
    }

    /// What every record of this entry has in common.
    fn header(&self) -> Header {
        Header {
            modified: Revision(self.store.revision.0 + 1),
            offset: self.effects.offset,
            ..Header::default()
        }
    }

    fn put(&mut self, put: &Put) -> Outcome {
        let (old, new) = (self.store.keys.get(&put.key), self.header());
        let was = old.map_or(Header { created: new.modified, ..Header::default() }, Record::header);
        let lease = if put.ignore_lease { was.lease } else { put.lease };
        let value = old.filter(|_| put.ignore_value).map_or(&put.value[..], Record::value);
        let previous = old.filter(|_| put.prev_kv).map(Record::to_key_value);
        let header = Header { created: was.created, version: was.version + 1, lease, ..new };
        self.change(Record::new(header, &put.key, value));
        Outcome::Put { previous }
    }

    fn delete(&mut self, key: &[u8]) {
        self.change(Record::new(self.header(), key, &[]));
    }

    fn change(&mut self, record: Record) {
        let prev = match self.store.set(record.clone()) {
            None => PrevVersion::None,
            Some(old) if old.revision() > self.store.trim_units.horizon() => {
                PrevVersion::At(old.header().offset)
            }
            Some(old) => {
                self.inline_bytes += old.bytes();
                PrevVersion::Inline(old)
            }
        };
        self.effects.revision = record.revision();
        self.effects.changes.push((record, prev));
    }

    fn update_auth(&mut self, update: &AuthUpdate) -> Result<Outcome, Error> {
        self.effects.action =
            self.store.auth.plan(update, self.effects.clock)?.map_or(Action::None, Action::Auth);
        Ok(Outcome::Auth(AuthOutcome::Done))
    }

    fn compact(&mut self, revision: Revision) -> Result<Outcome, Error> {
        if revision <= self.store.compacted {
            return Err(Error::Compacted);
        }
        if revision > self.store.revision {
            return Err(Error::FutureRevision);
        }
        self.effects.action = Action::Compact(revision);
        Ok(Outcome::Compacted)
    }

    fn grant(&mut self, mut lease: LeaseId, ttl_seconds: i64, salt: u64) -> Result<Outcome, Error> {
        if ttl_seconds > MAX_TTL_SECONDS {
            return Err(Error::LeaseTtlTooLarge);
        }
        if self.store.leases.get(lease).is_some() {
            return Err(Error::LeaseExists);
        }
        let mut draw = self.effects.offset;
        while lease.0 == 0 || self.store.leases.get(lease).is_some() {
            draw = xxh3_64_with_seed(&draw.to_le_bytes(), salt);
            lease = LeaseId((draw >> 1).cast_signed());
        }
        let ttl_seconds = ttl_seconds.max(MIN_TTL_SECONDS);
        self.effects.action = Action::Grant { lease, ttl_seconds };
        Ok(Outcome::Granted { lease, ttl_seconds })
    }

    fn revoke(&mut self, lease: LeaseId) -> Result<Outcome, Error> {
        let keys = self.store.leases.get(lease).ok_or(Error::LeaseNotFound)?.keys.clone();
        keys.iter().for_each(|key| self.delete(key));
        self.effects.action = Action::Revoke(lease);
        Ok(Outcome::Revoked)
    }

    fn renew(&mut self, lease: LeaseId) -> Outcome {
        let Some(found) = self.store.leases.get(lease) else { return Outcome::Renewed { ttl_seconds: 0 } };
        self.effects.action = Action::Renew(lease);
        Outcome::Renewed { ttl_seconds: found.ttl_seconds }
    }

    fn time_to_live(&self, lease: LeaseId, with_keys: bool) -> Outcome {
        let Some(lease) = self.store.leases.get(lease) else {
            return Outcome::TimeToLive { ttl_seconds: -1, granted_seconds: 0, keys: Vec::new() };
        };
        Outcome::TimeToLive {
            ttl_seconds: (lease.deadline.saturating_sub(self.effects.clock) / 1000).cast_signed(),
            granted_seconds: lease.ttl_seconds,
            keys: lease
                .keys
                .iter()
                .take_while(|_| with_keys)
                .map(|key| Bytes::copy_from_slice(key))
                .collect(),
        }
    }
}
