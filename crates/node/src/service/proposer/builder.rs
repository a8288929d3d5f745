//! Builds one batch of entries: first the log's housekeeping, then the clients' commands, then the leases that
//! have expired.
//!
//! The builder owns the speculative store meanwhile, and needs nothing else of the node to execute commands.
//! That lets a large batch be built on another thread.

use super::super::Context;
use super::super::forwarder::{CallId, ForwardResponse, WireReply};
use super::super::lease_clock::LeaseClock;
use super::super::trimming::Trimming;
use super::super::views::Found;
use super::huge::{Huge, HugeWrites, Name, Verdict};
use super::lanes::Kind;
use super::promises::Promise;
use super::{IO_UNITS_PER_BATCH, QueuedWrite};
use crate::api::{Error, Receipt, Request};
use crate::veil::veil;
use caulk_consensus::{
    Configuration, EntryId, Hash, Index, LeaderId, Time, Version, gap_depends_on_the_clock, gap_end,
    leaps_in_doubt,
};
use caulk_kv::{
    self as kv, Absent, Action, Command, Cost, Effects, ExecContext, Keys, LeaseId, Margin, Meter, NotRun,
    Response, Revision, Store, WriteId, WriteTag,
};
use caulk_storage::Draft;
use std::collections::VecDeque;
use std::sync::Arc;

/// Bounds the time spent on a batch whose commands write little or nothing.
const MAX_COMMANDS: usize = 4096;
/// A batch ends once its ordinary writes have done this much [`work`], and takes no further costly write once
/// those have.
const MAX_WORK: usize = 1 << 17;
/// Bounds what a mass expiry adds to any one batch. A single lease's keys always go together.
const MAX_EXPIRED_KEYS: usize = 64;
/// The bound for leases that have had to wait, as they do if batches are far apart. Ending in time comes before latency.
const MAX_OVERDUE_KEYS: usize = 2048;

/// A part of a preface takes half as much as its batch may. That is at most a quarter of a huge entry, and at least a sixteenth of that.
const PARTS_OF_A_HUGE_ENTRY: u64 = 4;
const LEAST_PART_DIVISOR: usize = 16;

/// A command's response and effects, with their abridged form if that is what the log gets.
type Executed = (Response, Option<Effects>, Option<Effects>);

/// A draft of log entries, and the speculative store that is kept in step with it.
pub(in crate::service) struct BatchBuilder {
    /// The end of the log, and the time, when it was begun.
    pub(super) after: EntryId,
    pub(super) began: Time,
    pub(super) draft: Draft,
    pub(super) speculative: Store,
    /// The writes that were not reached, and those that wait for an old revision to be read.
    pub(super) ready: VecDeque<QueuedWrite>,
    pub(super) parked: Vec<QueuedWrite>,
    /// The values that those were found to lack.
    pub(super) absent: Vec<Absent>,
    /// Costly writes that were passed over, and writes that have just turned out to be costly.
    pub(super) skipped: Vec<QueuedWrite>,
    pub(super) found_costly: Vec<QueuedWrite>,
    pub(super) costly_answer_bytes: usize,
    pub(super) huge: HugeWrites,
    pub(super) effects: Vec<(Index, Effects)>,
    /// Each with the entry that it wrote, if any.
    pub(super) results: Vec<(CallId, Result<WireReply, Error>, Option<Index>)>,
    /// How many leases it renews because their replies left late, and the grants and renewals of clients.
    pub(super) renewed: usize,
    pub(super) promises: Vec<Promise>,
    /// Of the writes that have a result, or have been found to be huge.
    pub(super) weight: usize,
    /// The followers have been warned of it, if it is huge.
    pub(super) has_warned: bool,
    /// Its first entry leaves a gap that no client may see while it could be dropped.
    pub(super) must_age: bool,
    /// As it read when the writes were taken from the queue. A later reading could expire a lease whose renewal
    /// has arrived since.
    clock: LeaseClock,
    full_bytes: usize,
    quota_bytes: u64,
    /// An entry that would write out more gets a preface.
    huge_bytes: u64,
    has_part: bool,
    may_enable_auth: bool,
    configuration: Option<Arc<Configuration>>,
    ordinary_work: usize,
    /// How much more may be done for costly writes. None on the node's own thread.
    costly_work_left: usize,
    payload: Vec<u8>,
    /// Of the last entry in this batch that has one.
    last_write_id: Option<WriteId>,
}

impl BatchBuilder {
    pub(super) fn new(
        mut draft: Draft,
        speculative: Store,
        mut clock: LeaseClock,
        ready: VecDeque<QueuedWrite>,
        huge: HugeWrites,
        cx: &Context,
    ) -> BatchBuilder {
        draft.pack(cx.config.compression);
        clock.passes_over = huge.leases();
        let mut builder = BatchBuilder {
            huge_bytes: if draft.version() >= Version::FIFTH { cx.config.huge_entry_bytes } else { u64::MAX },
            has_part: huge.has_part_for(cx.replica),
            huge,
            after: cx.replica.end(),
            began: cx.now,
            draft,
            speculative,
            parked: Vec::new(),
            absent: Vec::new(),
            skipped: Vec::new(),
            found_costly: Vec::new(),
            costly_answer_bytes: 0,
            effects: Vec::with_capacity(ready.len().min(MAX_COMMANDS)),
            results: Vec::with_capacity(ready.len().min(MAX_COMMANDS)),
            ready,
            renewed: 0,
            promises: Vec::new(),
            weight: 0,
            has_warned: false,
            must_age: false,
            clock,
            full_bytes: (IO_UNITS_PER_BATCH * cx.config.io_unit_bytes) as usize,
            quota_bytes: cx.config.quota_bytes,
            may_enable_auth: cx.replica.is_every_member_guarded(),
            configuration: cx.replica.configuration(),
            ordinary_work: 0,
            costly_work_left: 0,
            payload: Vec::with_capacity(1024),
            last_write_id: None,
        };
        builder.add_housekeeping(cx);
        if let Some(at) = builder.clock.unlogged_miss(&builder.speculative) {
            let effects = builder.speculative.note_missed_member(at, builder.exec_context());
            builder.push(effects);
        }
        builder
    }

    pub(super) fn end_at(&mut self, bytes: usize) {
        self.full_bytes = self.full_bytes.min(bytes);
    }

    pub fn leader_id(&self) -> LeaderId {
        self.after.leader_id
    }

    /// Starts the countdown of these leases again. Call it before the commands.
    pub(super) fn renew(&mut self, leases: impl Iterator<Item = (LeaseId, Margin)>) {
        for (lease, margin) in leases {
            self.renewed += 1;
            let executed = self.speculative.execute(&Command::Renew(lease, margin), &[], self.exec_context());
            if let Ok((_, Some(effects))) = executed {
                self.push(effects);
            }
        }
    }

    /// Executes what is ready until the batch is full, or `ends_before` the next, given the bytes drafted.
    pub(super) fn fill(
        &mut self,
        mut ends_before: impl FnMut(usize, &QueuedWrite) -> bool,
        mut find_view: impl FnMut(&Keys, Revision, &QueuedWrite) -> Found,
    ) {
        while let Some(mut work) = self.ready.pop_front_if(|work| !ends_before(self.draft.bytes(), work)) {
            if self.results.len().is_multiple_of(Store::LOOK_AHEAD) {
                let coming = std::iter::once(&mut work).chain(&mut self.ready).take(Store::LOOK_AHEAD);
                self.speculative.prefetch(coming.filter_map(|work| work.write.request()?.first_key()));
            }
            self.execute(work, &mut find_view);
            let has_worked_enough = self.results.len() >= MAX_COMMANDS || self.ordinary_work >= MAX_WORK;
            if self.draft.expanded_bytes() >= self.full_bytes || has_worked_enough {
                break;
            }
        }
    }

    /// For a job, which may take its time over costly writes and large leases.
    pub(super) fn fill_in_background(&mut self) {
        self.costly_work_left = MAX_WORK;
        self.fill(|_, _| false, |_, _, _| Found::Later);
        self.costly_work_left = 0;
        // There is no limit to pass, and a leader has every value.
        _ = self.expire_leases(Kind::Costly);
    }

    /// Call it after the commands, so that renewals which were held up in the queue still count.
    /// It stops at a lease whose end costs more than a write of that `kind` may, unless that is costly.
    pub(super) fn expire_leases(&mut self, kind: Kind) -> Result<(), NotRun> {
        let mut expired = 0;
        let most = if self.clock.is_overdue(&self.speculative) { MAX_OVERDUE_KEYS } else { MAX_EXPIRED_KEYS };
        while let Some(lease) = self.clock.expired(&self.speculative).filter(|_| expired < most) {
            let (revoke, context) = (Command::Revoke(lease), self.exec_context());
            let meter = &mut Meter::new(self.limit(Kind::Ordinary));
            let executed = match self.run(&revoke, &[], context, meter, None) {
                Err(NotRun::Refused(_)) if kind == Kind::Costly => self.run(
                    &revoke,
                    &[],
                    context,
                    &mut Meter::new(Cost::UNLIMITED),
                    Some(Name::EndOf(lease)),
                ),
                executed => executed,
            };
            let Some((_, effects, abridged)) = executed? else {
                self.huge.hold(Huge::EndOf(lease));
                self.clock.passes_over.insert(lease);
                break;
            };
            let effects = effects.expect("a lease has ended");
            expired += effects.changes().len().max(1);
            self.push_as(effects, abridged);
        }
        if self.clock.wants_tick(&self.speculative) {
            let effects = self.speculative.tick(self.exec_context());
            self.push(effects);
        }
        Ok(())
    }

    /// Call it last, so that a part takes no room from writes.
    pub(super) fn go_on_with_preface(&mut self, cx: &mut Context) {
        self.huge.end_turn().into_iter().for_each(|preface| cx.out.discard(preface));
        let most = most_part_bytes(cx);
        let bytes = (self.full_bytes / 2).clamp(most / LEAST_PART_DIVISOR, most);
        let context = self.exec_context();
        if self.has_part
            && let Some(part) = self.huge.next_part(&mut self.speculative, bytes, context)
        {
            let index = self.push(part);
            self.huge.note_part(index);
        }
    }

    /// Nothing of this batch has reached the log or been told to anyone, so every write in it may be sent
    /// again.
    pub fn abandon(self, cx: &mut Context) {
        let waiting = self
            .ready
            .iter()
            .chain(&self.parked)
            .chain(&self.skipped)
            .chain(&self.found_costly)
            .chain(self.huge.writes())
            .map(|work| work.id);
        for id in self.results.iter().map(|(id, ..)| *id).chain(waiting) {
            cx.forwarder.respond(id, ForwardResponse::NotExecuted);
        }
        cx.out.discard(self);
    }

    fn exec_context(&self) -> ExecContext {
        ExecContext { offset: self.draft.end(), lease_clock: self.clock.reading, salt: 0 }
    }

    /// No ordinary write is huge.
    fn limit(&self, kind: Kind) -> Cost {
        let mut limit = kind.limit();
        if kind != Kind::Costly {
            limit.deleted_key_bytes = self.huge_bytes.min(limit.deleted_key_bytes as u64) as usize;
        }
        limit
    }

    /// A command has a `name` if its limits are so high that it may turn out to be huge. It is then undone, and gives `None`.
    fn run(
        &mut self,
        command: &Command,
        views: &[kv::HistoricalView],
        context: ExecContext,
        meter: &mut Meter,
        name: Option<Name>,
    ) -> Result<Option<Executed>, NotRun> {
        let undo = name.filter(|_| self.huge_bytes < u64::MAX).map(|name| (name, self.speculative.clone()));
        let (response, effects) = self.speculative.execute_within(command, views, context, meter)?;
        let Some(((name, before), whole)) = undo.zip(effects.as_ref()) else {
            return Ok(Some((response, effects, None)));
        };
        match self.huge.judge(name, whole, &before, self.huge_bytes) {
            Verdict::Stands(abridged) => Ok(Some((response, effects, abridged.map(|it| *it)))),
            Verdict::Waits => {
                self.speculative = before;
                Ok(None)
            }
        }
    }

    fn push(&mut self, effects: Effects) -> Index {
        self.push_as(effects, None)
    }

    fn push_as(&mut self, effects: Effects, mut abridged: Option<Effects>) -> Index {
        abridged.iter_mut().for_each(|abridged| abridged.set_write_tag(effects.write_tag()));
        let entry = abridged.as_ref().unwrap_or(&effects);
        self.payload.clear();
        match self.draft.version() {
            #[cfg(feature = "next-version")]
            Version::MADE_UP => entry.encode_in_next_version(&mut self.payload),
            Version(_) => entry.encode(&mut self.payload),
        }
        let index = self.draft.push(&self.payload);
        self.effects.push((index, effects));
        index
    }

    /// The entry says which call it came from, so that its origin can find it if this leader fails before it answers.
    fn push_write(&mut self, work: &QueuedWrite, mut effects: Effects, abridged: Option<Effects>) -> Index {
        // A renewal is simply sent again.
        if !matches!(effects.action(), Action::Renew(..)) {
            let id = work.id.write_id();
            effects.set_write_tag(WriteTag::new(id, self.last_write_id.replace(id)));
        }
        let (lease, margin) = match *effects.action() {
            Action::Grant { lease, .. } => (lease, Margin::NONE),
            Action::Renew(lease, margin) => (lease, margin),
            _ => return self.push_as(effects, abridged),
        };
        let index = self.push(effects);
        self.promises.push(Promise {
            index,
            lease,
            margin,
            began: self.speculative.lease_clock(),
            arrived: work.arrived,
            drafted: self.began,
        });
        index
    }

    /// A trim unit's anchor is the id of the entry before it, which is known only between batches. So one can
    /// begin only here.
    fn add_housekeeping(&mut self, cx: &Context) {
        let era = cx.replica.era();
        if era.is_news_to(&self.speculative) {
            // Every disk may have dropped an earlier entry that began this era, and the writes after it.
            let leaps = leaps_in_doubt(era.leader_id.term, self.leader_id().term, self.draft.version());
            let planned = era.revision_after(&self.speculative);
            self.must_age = leaps > 0 && gap_depends_on_the_clock(planned.0.cast_unsigned());
            let first = after_gap(planned, leaps, cx);
            let effects = self.speculative.begin_era(era.leader_id.term.0, first, self.exec_context());
            self.push(effects);
            return;
        }
        if let leaps @ 1.. = self.speculative.leaps_in_doubt() {
            let kept = self.speculative.revision();
            // R5: so a restored log that nobody has added to proves that no write was acknowledged, whatever the clock said.
            let is_first = kept == self.speculative.history_began();
            self.must_age = is_first || gap_depends_on_the_clock(kept.0.cast_unsigned());
            if let Some((Index(kept_to), in_doubt)) = cx.replica.accepted_doubt(leaps) {
                let LeaderId { term, nonce } = self.leader_id();
                let resumed = caulk_kv::Resumed { term: term.0, nonce: nonce as u32, kept_to };
                let effects = self.speculative.resume(resumed, in_doubt, self.exec_context());
                self.push(effects);
            }
            let end = after_gap(kept, leaps, cx);
            let effects = self.speculative.leave_gap(end, self.exec_context());
            self.push(effects);
            return;
        }
        let trim = trim_point(&self.speculative, cx);
        let trimming = Trimming::new(&self.speculative, cx.config, cx.replica.capacity());
        let unit = trimming.new_unit(cx.replica.end(), cx.replica.wall_clock(), self.draft.compression());
        // A batch that trims begins no unit. With small units, each trim would otherwise call for another.
        if let Some(anchor) = unit.filter(|_| trim.is_none() && !self.huge.has_begun()) {
            let interval = trimming.checkpoint_interval();
            let effects = self.speculative.begin_trim_unit(anchor, interval, self.exec_context());
            self.push(effects);
        }
        if let Some(to) = trim {
            self.draft.push_trim(to);
            self.speculative.apply_trim(to.end);
        }
    }

    fn execute(
        &mut self,
        mut work: QueuedWrite,
        mut find_view: impl FnMut(&Keys, Revision, &QueuedWrite) -> Found,
    ) {
        if work.awaits.as_ref().is_some_and(|absent| !absent.is_filled()) {
            return self.parked.push(work);
        }
        let (result, wrote) = loop {
            // No view of a revision that has been trimmed meanwhile will come. Run again, the command is told so.
            work.needs.take_if(|(_, revision)| self.speculative.check_readable(*revision).is_err());
            if let Some((keys, revision)) = &work.needs {
                match find_view(keys, *revision, &work) {
                    Found::Ready(view) => work.views.push(view),
                    Found::Later | Found::Unavailable => return self.parked.push(work),
                    Found::Refused(error) => break (Err(error), None),
                }
                work.needs = None;
            }
            if work.kind == Kind::Costly && self.costly_work_left == 0 {
                return self.skipped.push(work);
            }
            // The speculative store has every earlier entry in it, so permissions are decided in the order of the log.
            let mut meter = Meter::new(self.limit(work.kind)).with_quota(self.quota_bytes);
            let request =
                match work.write.authorized(&self.speculative, self.configuration.as_deref(), &mut meter) {
                    Ok(request) => request,
                    Err(refusal) => {
                        self.count(work.kind, meter.used(), false);
                        if matches!(refusal, Error::Kv(kv::Error::TooCostly(_))) && work.kind != Kind::Costly
                        {
                            return self.found_costly.push(QueuedWrite { kind: Kind::Costly, ..work });
                        }
                        break (Err(refusal), None);
                    }
                };
            let command = match request {
                Some(Request::Kv { command, .. }) => command,
                Some(Request::Append { record, .. }) => {
                    let effects = self.speculative.append(record.clone(), self.exec_context());
                    let index = self.push_write(&work, effects, None);
                    break (Ok(WireReply::Appended(Receipt { index, hash: Hash::default() })), Some(index));
                }
                _ => break (Err(Error::NotLeader), None),
            };
            if !self.may_enable_auth && self.would_enable_auth(command) {
                break (Err(Error::Unguarded(Vec::new())), None);
            }
            let mut context = self.exec_context();
            if matches!(command, Command::Grant { .. }) {
                context.salt = lease_salt(self.leader_id().nonce, context.offset);
            }
            let name = (work.kind == Kind::Costly).then_some(Name::Write(work.id));
            let executed = self.run(command, &work.views, context, &mut meter, name);
            self.count(work.kind, meter.used(), matches!(executed, Ok(Some(_))));
            match executed {
                Ok(Some((response, effects, abridged))) => {
                    let wrote = effects.map(|effects| self.push_write(&work, effects, abridged));
                    break (Ok(WireReply::Kv(response)), wrote);
                }
                Ok(None) => {
                    self.weight += work.write.weight();
                    return self.huge.hold(Huge::Write(Box::new(work)));
                }
                Err(NotRun::Refused(kv::Error::TooCostly(_))) if work.kind != Kind::Costly => {
                    return self.found_costly.push(QueuedWrite { kind: Kind::Costly, ..work });
                }
                Err(NotRun::Refused(error)) => break (Err(error.into()), None),
                Err(NotRun::Absent(absent)) => {
                    self.absent.push(absent.clone());
                    return self.parked.push(QueuedWrite { awaits: Some(absent), ..work });
                }
                Err(NotRun::Needs(keys, revision)) => work.needs = Some((keys, revision)),
            }
        };
        self.weight += work.write.weight();
        self.results.push((work.id, result, wrote));
    }

    fn would_enable_auth(&self, command: &Command) -> bool {
        matches!(command, Command::AuthUpdate(kv::AuthUpdate::Enable))
            && matches!(self.speculative.clone().execute(command, &[], self.exec_context()), Ok((_, Some(_))))
    }

    fn count(&mut self, kind: Kind, cost: Cost, is_answered: bool) {
        if kind == Kind::Costly {
            self.costly_work_left = self.costly_work_left.saturating_sub(work(cost));
            self.costly_answer_bytes += if is_answered { cost.answer_bytes } else { 0 };
        } else {
            // What a write was refused, it did not do.
            self.ordinary_work += work(cost).min(work(kind.limit()));
        }
    }
}

pub(super) fn most_part_bytes(cx: &Context) -> usize {
    (cx.config.huge_entry_bytes / PARTS_OF_A_HUGE_ENTRY) as usize
}

/// The revision to go on from, if the writes after `kept` of so many `leaps` may have been dropped.
fn after_gap(kept: Revision, leaps: u32, cx: &Context) -> Revision {
    Revision(
        gap_end(kept.0.cast_unsigned(), leaps, cx.config.fsync_window, cx.replica.wall_clock()).cast_signed(),
    )
}

/// Any user who knows the id of a lease may end it while it has no keys. An id gives its salt away, so each has its own.
fn lease_salt(nonce: u64, offset: u64) -> u64 {
    u128::from_le_bytes(veil((u128::from(nonce) << 64 | u128::from(offset)).to_le_bytes())) as u64
}

/// A cost as one number, in visits to keys. Log entries are left out, since a batch counts their bytes.
fn work(cost: Cost) -> usize {
    cost.visits + 16 * cost.changes + cost.answer_bytes / 64
}

/// Where the log should now be trimmed, if anywhere.
pub(super) fn trim_point(speculative: &Store, cx: &Context) -> Option<EntryId> {
    let trimming = Trimming::new(speculative, cx.config, cx.replica.capacity());
    trimming.trim_point(cx.replica.end(), || cx.replica.trimmable(), cx.sightings, cx.now)
}
