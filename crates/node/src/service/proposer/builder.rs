//! Builds one batch of entries: first the log's housekeeping, then the clients' commands, then the leases that
//! have expired.
//!
//! The builder owns the speculative store meanwhile, and needs nothing else of the node to execute commands.
//! That lets a large batch be built on another thread.

use super::super::Context;
use super::super::forwarder::{CallId, ForwardResponse, WireReply};
use super::super::lease_clock::LeaseClock;
use super::{IO_UNITS_PER_BATCH, QueuedWrite};
use crate::api::{Error, Receipt, Request};
use caulk_consensus::{EntryId, Hash, Index, LeaderId, Time};
use caulk_kv::{Command, Effects, ExecContext, HistoricalView, Keys, NotRun, Revision, Store};
use caulk_storage::Draft;
use std::collections::VecDeque;

/// Into how many trim units `retain_bytes` is divided.
const TRIM_UNITS_RETAINED: u64 = 16;
/// Bounds the time spent on a batch whose commands write little or nothing.
const MAX_COMMANDS: usize = 4096;
/// Bounds what a mass expiry adds to any one batch. A single lease's keys always go together.
const MAX_EXPIRED_KEYS: usize = 64;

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
    pub(super) effects: Vec<(Index, Effects)>,
    /// Each with the entry that it wrote, if any.
    pub(super) results: Vec<(CallId, Result<WireReply, Error>, Option<Index>)>,
    /// Of the writes that have a result.
    pub(super) weight: usize,
    /// As it read when the writes were taken from the queue. A later reading could expire a lease whose renewal
    /// has arrived since.
    clock: LeaseClock,
    full_bytes: usize,
    payload: Vec<u8>,
}

impl BatchBuilder {
    pub(super) fn new(
        draft: Draft,
        speculative: Store,
        clock: LeaseClock,
        ready: VecDeque<QueuedWrite>,
        cx: &Context,
    ) -> BatchBuilder {
        let mut builder = BatchBuilder {
            after: cx.replica.end(),
            began: cx.now,
            draft,
            speculative,
            parked: Vec::new(),
            effects: Vec::with_capacity(ready.len().min(MAX_COMMANDS)),
            results: Vec::with_capacity(ready.len().min(MAX_COMMANDS)),
            ready,
            weight: 0,
            clock,
            full_bytes: (IO_UNITS_PER_BATCH * cx.config.io_unit_bytes) as usize,
            payload: Vec::with_capacity(1024),
        };
        builder.add_housekeeping(cx);
        builder
    }

    pub fn leader_id(&self) -> LeaderId {
        self.after.leader_id
    }

    /// Executes what is ready until the batch is full, or `ends_before` the next, given the bytes drafted.
    pub(super) fn fill(
        &mut self,
        mut ends_before: impl FnMut(usize, &QueuedWrite) -> bool,
        mut find_view: impl FnMut(&Keys, Revision) -> Option<HistoricalView>,
    ) {
        while let Some(mut work) = self.ready.pop_front_if(|work| !ends_before(self.draft.bytes(), work)) {
            if self.results.len().is_multiple_of(Store::LOOK_AHEAD) {
                let coming = std::iter::once(&mut work).chain(&mut self.ready).take(Store::LOOK_AHEAD);
                self.speculative.prefetch(coming.filter_map(|work| work.write.request()?.first_key()));
            }
            self.execute(work, &mut find_view);
            if self.draft.bytes() >= self.full_bytes || self.results.len() >= MAX_COMMANDS {
                break;
            }
        }
    }

    /// Call it after the commands, so that renewals which were held up in the queue still count.
    pub(super) fn expire_leases(&mut self) {
        let mut expired = 0;
        while let Some(lease) = self.clock.expired(&self.speculative).filter(|_| expired < MAX_EXPIRED_KEYS) {
            let revoked = self.speculative.execute(&Command::Revoke(lease), &[], self.exec_context());
            let effects = revoked.ok().and_then(|(_, effects)| effects).expect("the lease exists");
            expired += effects.changes().len().max(1);
            self.push(effects);
        }
        if self.clock.wants_tick(&self.speculative) {
            let effects = self.speculative.tick(self.exec_context());
            self.push(effects);
        }
    }

    /// Nothing of this batch has reached the log or been told to anyone, so every write in it may be sent
    /// again.
    pub fn abandon(self, cx: &mut Context) {
        let waiting = self.ready.iter().chain(&self.parked).map(|work| work.id);
        for id in self.results.iter().map(|(id, ..)| *id).chain(waiting) {
            cx.forwarder.respond(id, ForwardResponse::NotExecuted);
        }
        cx.out.discard(self);
    }

    fn exec_context(&self) -> ExecContext {
        ExecContext {
            offset: self.draft.end(),
            lease_clock: self.clock.reading,
            salt: self.leader_id().nonce,
        }
    }

    fn push(&mut self, effects: Effects) -> Index {
        self.payload.clear();
        effects.encode(&mut self.payload);
        let index = self.draft.push(&self.payload);
        self.effects.push((index, effects));
        index
    }

    /// A trim unit's anchor is the id of the entry before it, which is known only between batches. So one can
    /// begin only here.
    fn add_housekeeping(&mut self, cx: &Context) {
        let era = cx.replica.era();
        if era.is_news_to(&self.speculative) {
            let effects = self.speculative.begin_era(
                era.leader_id.term.0,
                era.revision_after(&self.speculative),
                self.exec_context(),
            );
            self.push(effects);
            return;
        }
        let (end, trim) = (cx.replica.end(), trim_point(&self.speculative, cx));
        // A batch that trims begins no unit. With small units, each trim would otherwise call for another.
        if trim.is_none()
            && end.end - self.speculative.trim_unit_start() >= cx.config.retain_bytes / TRIM_UNITS_RETAINED
        {
            let anchor = postcard::to_stdvec(&end).expect("an identity can be encoded");
            let effects = self.speculative.begin_trim_unit(anchor.into(), self.exec_context());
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
        mut find_view: impl FnMut(&Keys, Revision) -> Option<HistoricalView>,
    ) {
        let (result, wrote) = loop {
            // The speculative store has every earlier entry in it, so permissions are decided in the order of the log.
            let request = match work.write.authorized(&self.speculative) {
                Ok(request) => request,
                Err(denied) => break (Err(denied), None),
            };
            let command = match request {
                Some(Request::Kv { command, .. }) => command,
                Some(Request::Append { record, .. }) => {
                    let effects = self.speculative.append(record.clone(), self.exec_context());
                    let index = self.push(effects);
                    break (Ok(WireReply::Appended(Receipt { index, hash: Hash::default() })), Some(index));
                }
                _ => break (Err(Error::NotLeader), None),
            };
            match self.speculative.execute(command, &work.views, self.exec_context()) {
                Ok((response, effects)) => {
                    break (Ok(WireReply::Kv(response)), effects.map(|effects| self.push(effects)));
                }
                Err(NotRun::Refused(error)) => break (Err(error.into()), None),
                Err(NotRun::Needs(keys, revision)) => match find_view(&keys, revision) {
                    Some(view) => work.views.push(view),
                    None => return self.parked.push(work),
                },
            }
        };
        self.weight += work.write.weight();
        self.results.push((work.id, result, wrote));
    }
}

/// The newest start of a trim unit that leaves `retain_bytes` of log, and that a quorum's checkpoints allow.
pub(super) fn trim_point(speculative: &Store, cx: &Context) -> Option<EntryId> {
    let wanted = cx.replica.end().end.checked_sub(cx.config.retain_bytes)?;
    // The first is where the log already begins, or too near to that to be worth an entry.
    let trim_units = speculative
        .trim_points()
        .get(1..)
        .filter(|trim_units| trim_units.first().is_some_and(|unit| unit.start <= wanted))?;
    let allowed = wanted.min(cx.replica.trimmable()?.end);
    postcard::from_bytes(&trim_units.iter().rfind(|unit| unit.start <= allowed)?.anchor).ok()
}
