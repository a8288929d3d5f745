//! A batch in the making: the log's housekeeping, the clients' commands, then the leases that have run out.
//!
//! It owns the tip meanwhile, and needs nothing else of the node to execute commands. So that can be a job.

use super::super::Context;
use super::super::lease_clock::LeaseClock;
use super::super::post::{Answer, Served, Ticket};
use super::{SLICES_PER_BATCH, Work};
use crate::api::{Error, Receipt, Request};
use caulk_consensus::{EntryId, Hash, Index, LeaderId, Time};
use caulk_kv::{Command, Effects, Keys, Moment, NotRun, Past, Revision, Store};
use caulk_storage::Draft;
use std::collections::VecDeque;

/// Into how many epochs `retain_bytes` is divided. The log is trimmed an epoch at a time.
const EPOCHS_RETAINED: u64 = 16;
/// Bounds the time spent on a batch whose commands write little or nothing.
const MAX_COMMANDS: usize = 4096;
/// Bounds what a mass expiry adds to any one batch. A single lease's keys always go together.
const MAX_EXPIRED_KEYS: usize = 64;

/// A draft, and the tip that is kept in step with it.
pub(in crate::service) struct Drafting {
    /// The end of the log, and the time, when it was begun.
    pub(super) after: EntryId,
    pub(super) began: Time,
    pub(super) draft: Draft,
    pub(super) tip: Store,
    /// The work that was not reached, and that which lacks an old revision.
    pub(super) ready: VecDeque<Work>,
    pub(super) parked: Vec<Work>,
    pub(super) effects: Vec<(Index, Effects)>,
    /// Each with the entry that it wrote.
    pub(super) results: Vec<(Ticket, Result<Served, Error>, Option<Index>)>,
    /// Of the work that has a result.
    pub(super) weight: usize,
    /// As it read when the work was taken, so that no lease ends for a renewal that has come since.
    clock: LeaseClock,
    full_bytes: usize,
    payload: Vec<u8>,
}

impl Drafting {
    pub(super) fn new(
        draft: Draft,
        tip: Store,
        clock: LeaseClock,
        ready: VecDeque<Work>,
        cx: &Context,
    ) -> Drafting {
        let mut drafting = Drafting {
            after: cx.replica.end(),
            began: cx.now,
            draft,
            tip,
            parked: Vec::new(),
            effects: Vec::with_capacity(ready.len().min(MAX_COMMANDS)),
            results: Vec::with_capacity(ready.len().min(MAX_COMMANDS)),
            ready,
            weight: 0,
            clock,
            full_bytes: (SLICES_PER_BATCH * cx.config.io_unit_bytes) as usize,
            payload: Vec::with_capacity(1024),
        };
        drafting.keep_house(cx);
        drafting
    }

    pub fn leader_id(&self) -> LeaderId {
        self.after.leader_id
    }

    /// Executes what is ready until the batch is full, or `ends_before` the next, given the bytes drafted.
    pub(super) fn fill(
        &mut self,
        mut ends_before: impl FnMut(usize, &Work) -> bool,
        mut find_past: impl FnMut(&Keys, Revision) -> Option<Past>,
    ) {
        while let Some(mut work) = self.ready.pop_front_if(|work| !ends_before(self.draft.bytes(), work)) {
            if self.results.len().is_multiple_of(Store::LOOK_AHEAD) {
                let coming = std::iter::once(&mut work).chain(&mut self.ready).take(Store::LOOK_AHEAD);
                self.tip.prefetch(coming.filter_map(|work| work.order.request()?.first_key()));
            }
            self.execute(work, &mut find_past);
            if self.draft.bytes() >= self.full_bytes || self.results.len() >= MAX_COMMANDS {
                break;
            }
        }
    }

    /// After the commands, so that renewals which were held up in the queue still count.
    pub(super) fn mind_leases(&mut self) {
        let mut expired = 0;
        while let Some(lease) = self.clock.expired(&self.tip).filter(|_| expired < MAX_EXPIRED_KEYS) {
            let revoked = self.tip.execute(&Command::Revoke(lease), &[], self.moment());
            let effects = revoked.ok().and_then(|(_, effects)| effects).expect("the lease exists");
            expired += effects.changes().len().max(1);
            self.push(effects);
        }
        if self.clock.wants_tick(&self.tip) {
            let effects = self.tip.tick(self.moment());
            self.push(effects);
        }
    }

    /// None of it has reached the log or been told to anyone, so all of it can be asked again.
    pub fn abandon(self, cx: &mut Context) {
        let waiting = self.ready.iter().chain(&self.parked).map(|work| work.ticket);
        for ticket in self.results.iter().map(|(ticket, ..)| *ticket).chain(waiting) {
            cx.post.answer(ticket, Answer::NotExecuted);
        }
        cx.out.discard(self);
    }

    fn moment(&self) -> Moment {
        Moment { place: self.draft.end(), lease_clock: self.clock.reading, salt: self.leader_id().nonce }
    }

    fn push(&mut self, effects: Effects) -> Index {
        self.payload.clear();
        effects.encode(&mut self.payload);
        let index = self.draft.push(&self.payload);
        self.effects.push((index, effects));
        index
    }

    /// An epoch begins only with a batch, where the identity of the entry before is known. That is its anchor.
    fn keep_house(&mut self, cx: &Context) {
        let era = cx.replica.era();
        if era.is_news_to(&self.tip) {
            let effects = self.tip.begin_era(era.leader_id.term.0, era.first_revision, self.moment());
            self.push(effects);
            return;
        }
        let (end, trim) = (cx.replica.end(), trim_point(&self.tip, cx));
        // A batch that only trims begins no epoch, or with small epochs each would call for another.
        if trim.is_none() && end.end - self.tip.epoch_start() >= cx.config.retain_bytes / EPOCHS_RETAINED {
            let anchor = postcard::to_stdvec(&end).expect("an identity can be encoded");
            let effects = self.tip.begin_epoch(anchor.into(), self.moment());
            self.push(effects);
        }
        if let Some(to) = trim {
            self.draft.push_trim(to);
            self.tip.apply_trim(to.end);
        }
    }

    fn execute(&mut self, mut work: Work, mut find_past: impl FnMut(&Keys, Revision) -> Option<Past>) {
        let (result, wrote) = loop {
            let command = match work.order.request() {
                Some(Request::Kv { command, .. }) => command,
                Some(Request::Append { record, .. }) => {
                    let effects = self.tip.append(record.clone(), self.moment());
                    let index = self.push(effects);
                    break (Ok(Served::Appended(Receipt { index, hash: Hash::default() })), Some(index));
                }
                _ => break (Err(Error::NotLeader), None),
            };
            match self.tip.execute(command, &work.pasts, self.moment()) {
                Ok((response, effects)) => {
                    break (Ok(Served::Kv(response)), effects.map(|effects| self.push(effects)));
                }
                Err(NotRun::Refused(error)) => break (Err(error.into()), None),
                Err(NotRun::Needs(keys, revision)) => match find_past(&keys, revision) {
                    Some(past) => work.pasts.push(past),
                    None => return self.parked.push(work),
                },
            }
        };
        self.weight += work.order.weight();
        self.results.push((work.ticket, result, wrote));
    }
}

/// The newest start of an epoch that leaves `retain_bytes` of log, and that a quorum's checkpoints allow.
pub(super) fn trim_point(tip: &Store, cx: &Context) -> Option<EntryId> {
    let wanted = cx.replica.end().end.checked_sub(cx.config.retain_bytes)?;
    // The first is where the log already begins, or too near to that to be worth an entry.
    let epochs = tip
        .trim_points()
        .get(1..)
        .filter(|epochs| epochs.first().is_some_and(|epoch| epoch.start <= wanted))?;
    let allowed = wanted.min(cx.replica.trimmable()?.end);
    postcard::from_bytes(&epochs.iter().rfind(|epoch| epoch.start <= allowed)?.anchor).ok()
}
