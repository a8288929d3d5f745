//! Executes a command on the leader, and records its effects for every other copy of the store.
//!
//! What etcd would refuse is checked before the first change. What a command costs shows only as it runs, since
//! each step sees the changes of those before it. So a command that exceeds a limit or the quota is rolled back.
//! So is one that needs a value which is absent.

use crate::absent::Absent;
use crate::api::*;
use crate::effects::{Action, Effects, PrevVersion};
use crate::leases::{MAX_LEASES, MAX_TTL_SECONDS, MIN_TTL_SECONDS};
use crate::meter::{BYTES_PER_VISIT, Cost, Meter};
use crate::read::{NotRun, Plan, nested};
use crate::record::{Header, LogOffset, Record};
use crate::store::Store;
use crate::trim_units::CheckpointInterval;
use crate::view::HistoricalView;
use crate::write_id::WriteTag;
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
    /// Decides the id of a lease that is granted. That gives it away, so it must tell nothing of any other.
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
        self.execute_within(command, views, context, &mut Meter::new(Cost::UNLIMITED))
    }

    /// As [`Store::execute`], but refuses a command that exceeds the limits or the quota of `meter`.
    pub fn execute_within(
        &mut self,
        command: &Command,
        views: &[HistoricalView],
        context: ExecContext,
        meter: &mut Meter,
    ) -> Result<(Response, Option<Effects>), NotRun> {
        let mut execution = Execution::new(self, context);
        let outcome = match *command {
            Command::Op(ref op) => execution.op(op, views, meter)?,
            Command::Compact(revision) => execution.compact(revision)?,
            Command::Grant { lease, ttl_seconds } => {
                execution.store.check_room_for_a_lease(meter)?;
                execution.grant(lease, ttl_seconds, context.salt)?
            }
            Command::Revoke(lease) => execution.revoke(lease, meter)?,
            Command::Renew(lease, margin) => execution.renew(lease, margin),
            Command::TimeToLive { lease, keys } => execution.time_to_live(lease, keys, meter)?,
            Command::AuthUpdate(_)
                if command.may_grow() && execution.store.memory_bytes() >= meter.quota_bytes =>
            {
                return Err(Error::NoSpace.into());
            }
            Command::AuthUpdate(ref update) => execution.update_auth(update)?,
            Command::Leases | Command::Hash(_) | Command::AuthQuery(_) => {
                return Ok((self.read_within(command, views, meter)?, None));
            }
        };
        let changed = !execution.effects.changes.is_empty() || execution.effects.action != Action::None;
        let effects = changed.then(|| execution.finish());
        Ok((Response { revision: self.revision, outcome }, effects))
    }

    /// Renews a lease in this store alone, if the next change of leader will restart it in all others. It counts from
    /// `began`, however far this store's clock has got, so a renewal gives the same deadline whenever it is repeated.
    pub fn renew_without_entry(&mut self, lease: LeaseId, began: Duration) -> Option<Response> {
        let ttl_seconds =
            self.leases.get(lease).filter(|_| self.election_restarts(lease, Margin::NONE))?.ttl_seconds;
        self.leases.renew(lease, Margin::NONE, began.as_millis() as u64);
        Some(Response { revision: self.revision, outcome: Outcome::Renewed { ttl_seconds } })
    }

    /// The same for many leases at once, which is several times as quick.
    pub fn renew_all_without_entries(&mut self, began: impl ExactSizeIterator<Item = (LeaseId, Duration)>) {
        self.leases.renew_fresh(began.map(|(lease, at)| (lease, at.as_millis() as u64)));
    }

    /// Whether the next change of leader will restart the countdown of this lease, with at least this margin.
    pub fn election_restarts(&self, lease: LeaseId, margin: Margin) -> bool {
        self.leases.get(lease).is_some_and(|found| found.fresh >= Some(margin))
    }

    /// An entry that only moves the lease clock on.
    pub fn tick(&mut self, context: ExecContext) -> Effects {
        self.note(Action::None, context)
    }

    /// An entry that says that a member may have known of uses of tokens, `at` this reading, which the log will never hear of.
    pub fn note_missed_member(&mut self, at: Duration, context: ExecContext) -> Effects {
        self.note(Action::Auth(crate::auth::Change::Missed(at.as_millis() as u64)), context)
    }

    /// An entry that carries a record of the log service.
    pub fn append(&mut self, record: Bytes, context: ExecContext) -> Effects {
        self.note(Action::LogRecord(record), context)
    }

    /// An entry that begins a trim unit, and calls for a checkpoint if one is due.
    pub fn begin_trim_unit(
        &mut self,
        anchor: Bytes,
        interval: CheckpointInterval,
        context: ExecContext,
    ) -> Effects {
        let checkpoint = self.trim_units.is_checkpoint_due(context.offset, self.bytes(), interval);
        self.note(Action::TrimUnit { checkpoint, anchor }, context)
    }

    /// The entry that begins an era, at revision `first`. Clients may have seen revisions that the forced recovery
    /// gave up, so the revision jumps past them, and watchers and caches notice that they must start again.
    pub fn begin_era(&mut self, era: u32, first: Revision, context: ExecContext) -> Effects {
        assert!(first > self.revision, "an era begins above the state that it goes on from");
        self.revision = first;
        self.note(Action::Era(era), context)
    }

    /// The entry that skips the revisions before `end`, and keeps the history.
    pub fn leave_gap(&mut self, end: Revision, context: ExecContext) -> Effects {
        assert!(end > self.revision, "a gap ends above the state that it goes on from");
        let after = std::mem::replace(&mut self.revision, end);
        self.note(Action::GapAfter(after), context)
    }

    /// The entry before a gap that a person has accepted. The last `count` entries may be a deposed leader's, and in the place of
    /// others that vanished.
    pub fn resume(&mut self, resumed: crate::Resumed, count: u64, context: ExecContext) -> Effects {
        // Each revision takes an entry.
        let after = Revision(self.revision.0.saturating_sub_unsigned(count).max(0));
        self.note(Action::Resumed(after, resumed), context)
    }

    fn check_room_for_a_lease(&self, meter: &Meter) -> Result<(), Error> {
        if self.memory_bytes() >= meter.quota_bytes {
            Err(Error::NoSpace)
        } else if self.leases.by_id.len() >= MAX_LEASES {
            Err(Error::TooManyLeases)
        } else {
            Ok(())
        }
    }

    pub(crate) fn note(&mut self, action: Action, context: ExecContext) -> Effects {
        let mut execution = Execution::new(self, context);
        execution.effects.action = action;
        execution.finish()
    }
}

struct Execution<'a> {
    /// Its keys change at once, so that later steps see them; the rest changes in `finish`.
    store: &'a mut Store,
    effects: Effects,
    replaced: Replaced,
}

/// What the changes of one command replaced.
#[derive(Default)]
struct Replaced {
    /// One for each change, in case they must be undone.
    versions: Vec<Option<Record>>,
    /// The size of those that the entry must carry, and the visits that have been charged for copying them there.
    inline_bytes: u64,
    charged_visits: usize,
}

impl Replaced {
    /// Returns how the entry tells of `old`. A version above `horizon` is still in the log.
    fn note(&mut self, old: Option<Record>, horizon: Revision) -> PrevVersion {
        let prev = match &old {
            None => PrevVersion::None,
            Some(old) if old.revision() > horizon => PrevVersion::At(old.header().offset),
            Some(old) => {
                self.inline_bytes += old.bytes();
                PrevVersion::Inline(old.clone())
            }
        };
        self.versions.push(old);
        prev
    }

    fn charge(&mut self, meter: &mut Meter) -> Result<(), Error> {
        let visits = self.inline_bytes.min(MAX_INLINE_BYTES) as usize / BYTES_PER_VISIT;
        meter.charge(Resource::Visits, visits - std::mem::replace(&mut self.charged_visits, visits))
    }
}

impl<'a> Execution<'a> {
    fn new(store: &'a mut Store, context: ExecContext) -> Execution<'a> {
        let clock = store.clock.max(context.lease_clock.as_millis() as u64);
        let effects = Effects {
            revision: store.revision,
            clock,
            offset: context.offset,
            write_tag: WriteTag::None,
            action: Action::None,
            changes: Vec::new(),
            omitted: Vec::new(),
        };
        Execution { store, effects, replaced: Replaced::default() }
    }

    fn finish(mut self) -> Effects {
        if self.replaced.inline_bytes > MAX_INLINE_BYTES {
            self.effects.changes.iter_mut().for_each(|(_, prev)| *prev = PrevVersion::Forgotten);
        }
        self.store.footprints = None;
        self.store.conclude(&self.effects);
        self.effects
    }

    /// Runs `change`, and undoes what it did if it fails, or has grown a store that was already at its quota.
    fn all_or_nothing(
        &mut self,
        meter: &mut Meter,
        change: impl FnOnce(&mut Self, &mut Meter) -> Result<Outcome, NotRun>,
    ) -> Result<Outcome, NotRun> {
        let before = self.store.memory_bytes();
        let mut result = change(self, meter);
        if result.is_ok() && before >= meter.quota_bytes && self.store.memory_bytes() > before {
            result = Err(Error::NoSpace.into());
        }
        let result = result.and_then(|outcome| Ok(self.check_copies().map(|()| outcome)?));
        if result.is_err() {
            for ((record, _), old) in
                self.effects.changes.drain(..).zip(self.replaced.versions.drain(..)).rev()
            {
                self.store.set(old.unwrap_or_else(|| Record::new(Header::default(), record.key(), &[])));
            }
        }
        result
    }

    /// The entry cannot be made without the values that it is to carry.
    fn check_copies(&self) -> Result<(), Absent> {
        if !(1..=MAX_INLINE_BYTES).contains(&self.replaced.inline_bytes) {
            return Ok(());
        }
        Absent::check(self.effects.changes.iter().filter_map(|(_, prev)| match prev {
            PrevVersion::Inline(old) => Some(old),
            _ => None,
        }))
    }

    fn op(&mut self, op: &Op, views: &[HistoricalView], meter: &mut Meter) -> Result<Outcome, NotRun> {
        let plan = self.store.plan(op, meter)?;
        let in_txn = matches!(op, Op::Txn(_));
        plan.try_each(&mut |step| {
            if let Plan::Put(put) = step { self.check_put(put, in_txn) } else { Ok(()) }
        })?;
        self.store.check_ranges(&plan, views)?;
        self.all_or_nothing(meter, |execution, meter| execution.run(&plan, views, meter))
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

    fn run(&mut self, plan: &Plan, views: &[HistoricalView], meter: &mut Meter) -> Result<Outcome, NotRun> {
        match plan {
            Plan::Range(range) => self.store.run_range(range, self.effects.revision, views, meter),
            Plan::Put(put) => self.put(put, meter),
            Plan::Delete(delete) => self.delete_range(delete, meter),
            Plan::Txn { succeeded, steps } => {
                let responses = steps.iter().map(|step| {
                    let outcome = self.run(step, views, meter)?;
                    Ok(nested(self.effects.revision, outcome))
                });
                Ok(Outcome::Txn {
                    succeeded: *succeeded,
                    responses: responses.collect::<Result<_, NotRun>>()?,
                })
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

    fn put(&mut self, put: &Put, meter: &mut Meter) -> Result<Outcome, NotRun> {
        let (old, new) = (self.store.keys.get(&put.key), self.header());
        let was = old.map_or(Header { created: new.modified, ..Header::default() }, Record::header);
        let lease = if put.ignore_lease { was.lease } else { put.lease };
        if lease != was.lease && self.store.leases.get(lease).is_some_and(|it| !it.has_room_for(&put.key)) {
            return Err(Error::LeaseFull.into());
        }
        let copied = old.filter(|_| put.ignore_value);
        meter.charge(Resource::Changes, 1)?;
        meter.charge(Resource::CopiedBytes, copied.map_or(0, Record::value_len))?;
        let shown = old.filter(|_| put.prev_kv);
        shown.map_or(Ok(()), |old| charge_for_showing(old, meter))?;
        let previous = show(shown.as_slice())?.pop();
        let copied = copied.map(Absent::value_of).transpose()?;
        let header = Header { created: was.created, version: was.version + 1, lease, ..new };
        self.change(Record::new(header, &put.key, copied.unwrap_or(&put.value)), meter)?;
        Ok(Outcome::Put { previous })
    }

    fn delete_range(&mut self, delete: &Delete, meter: &mut Meter) -> Result<Outcome, NotRun> {
        let ranks = delete.keys.ranks(&self.store.keys);
        meter.charge(Resource::Changes, ranks.len())?;
        let mut shown = Vec::new();
        for record in self.store.keys.slice(ranks.clone()) {
            meter.charge(Resource::DeletedKeyBytes, record.key().len())?;
            if delete.prev_kv {
                charge_for_showing(record, meter)?;
                shown.push(record);
            }
        }
        let previous = show(&shown)?;
        let (header, horizon, deleted) = (self.header(), self.store.trim_units.horizon(), ranks.len() as i64);
        let Execution { store, effects, replaced, .. } = self;
        effects.changes.reserve(ranks.len());
        replaced.versions.reserve(ranks.len());
        store.delete_ranks(ranks, |old| {
            effects.revision = header.modified;
            effects.changes.push((Record::new(header, old.key(), &[]), replaced.note(Some(old), horizon)));
        });
        self.replaced.charge(meter)?;
        Ok(Outcome::Delete { deleted, previous })
    }

    fn change(&mut self, record: Record, meter: &mut Meter) -> Result<(), Error> {
        let prev = self.replaced.note(self.store.set(record.clone()), self.store.trim_units.horizon());
        self.effects.revision = record.revision();
        self.effects.changes.push((record, prev));
        self.replaced.charge(meter)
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

    fn revoke(&mut self, id: LeaseId, meter: &mut Meter) -> Result<Outcome, NotRun> {
        let lease = self.store.leases.get(id).ok_or(Error::LeaseNotFound)?.clone();
        meter.charge(Resource::Changes, lease.keys.len())?;
        meter.charge(Resource::DeletedKeyBytes, lease.key_bytes)?;
        // With the lease gone first, its keys need not be taken off it one by one.
        self.store.leases.revoke(id);
        let revoked = self.all_or_nothing(meter, |execution, meter| {
            lease
                .keys
                .iter()
                .try_for_each(|key| execution.change(Record::new(execution.header(), key, &[]), meter))?;
            execution.effects.action = Action::Revoke(id);
            Ok(Outcome::Revoked)
        });
        revoked.inspect_err(|_| self.store.leases.insert(lease))
    }

    fn renew(&mut self, lease: LeaseId, margin: Margin) -> Outcome {
        let Some(found) = self.store.leases.get(lease) else { return Outcome::Renewed { ttl_seconds: 0 } };
        self.effects.action = Action::Renew(lease, margin);
        Outcome::Renewed { ttl_seconds: found.ttl_seconds }
    }

    fn time_to_live(&self, lease: LeaseId, with_keys: bool, meter: &mut Meter) -> Result<Outcome, Error> {
        let Some(lease) = self.store.leases.get(lease) else {
            return Ok(Outcome::TimeToLive { ttl_seconds: -1, granted_seconds: 0, keys: Vec::new() });
        };
        let keys = lease.keys.iter().take_while(|_| with_keys).map(|key| {
            meter.charge_answer(key.len())?;
            Ok(Bytes::copy_from_slice(key))
        });
        let left = (lease.deadline.saturating_sub(self.effects.clock) / 1000).cast_signed();
        Ok(Outcome::TimeToLive {
            ttl_seconds: left.min(lease.ttl_seconds),
            granted_seconds: lease.ttl_seconds,
            keys: keys.collect::<Result<_, Error>>()?,
        })
    }
}

fn charge_for_showing(record: &Record, meter: &mut Meter) -> Result<(), Error> {
    meter.charge_answer(record.key().len() + record.value_len())
}

/// Replaced versions, for an answer that has `prev_kv`.
fn show(records: &[&Record]) -> Result<Vec<KeyValue>, Absent> {
    Absent::check(records.iter().copied())?;
    Ok(records.iter().map(|record| record.to_key_value()).collect())
}
