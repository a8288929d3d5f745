//! Makes one batch: the log's housekeeping, the clients' commands, then the leases that have run out.

use super::super::Context;
use super::super::calls::weigh;
use super::super::pasts::{self, Found};
use super::super::post::{Answer, Served, Ticket};
use super::cadence::log_bytes;
use super::{Office, Owed, SLICES_PER_BATCH, Work};
use crate::api::{Error, Receipt, Request};
use caulk_consensus::{Hash, Identity, Index};
use caulk_kv::{Command, Effects, Moment, NotRun, Store};
use caulk_storage::{Draft, entries};
use std::time::Duration;

/// Into how many epochs `retain_bytes` is divided. The log is trimmed an epoch at a time.
const EPOCHS_RETAINED: u64 = 16;
/// Bounds the time spent on a batch whose commands write little or nothing.
const MAX_COMMANDS: usize = 4096;
/// Bounds what a mass expiry adds to any one batch. A single lease's keys always go together.
const MAX_EXPIRED_KEYS: usize = 64;

/// A draft, and the tip that is kept in step with it.
struct Drafting {
    draft: Draft,
    tip: Store,
    lease_clock: Duration,
    salt: u64,
    payload: Vec<u8>,
    effects: Vec<(Index, Effects)>,
    /// Each with the entry that it wrote.
    results: Vec<(Ticket, Result<Served, Error>, Option<Index>)>,
}

impl Office {
    /// Returns false if the replica would not start one.
    pub(super) fn make_batch(&mut self, cx: &mut Context) -> bool {
        let Some(draft) = cx.replica.draft() else { return false };
        let clock = self.clock.as_ref().expect("a batch is due only with a tip and a clock");
        let mut drafting = Drafting {
            draft,
            tip: self.tip.take().expect("a batch is due only with a tip and a clock"),
            lease_clock: clock.reading,
            salt: self.reign.nonce,
            payload: Vec::with_capacity(1024),
            effects: Vec::new(),
            results: Vec::new(),
        };
        drafting.keep_house(cx);

        let full = (SLICES_PER_BATCH * cx.config.slice_bytes) as usize;
        let mut rest = self.queue.log_bytes();
        while let Some(work) = self.queue.ready.pop_front() {
            let weight = weigh(&work.request);
            let next = log_bytes(1, weight);
            if self.cadence.ends_before(cx.now, drafting.draft.bytes(), next, rest) {
                self.queue.ready.push_front(work);
                break;
            }
            rest -= next;
            if drafting.results.len().is_multiple_of(Store::LOOK_AHEAD) {
                let coming = std::iter::once(&work).chain(&self.queue.ready).take(Store::LOOK_AHEAD);
                drafting.tip.prefetch(coming.filter_map(|work| work.request.first_key()));
            }
            match drafting.execute(work, cx) {
                Some(work) => self.queue.parked.push(work),
                None => self.queue.bytes -= weight,
            }
            if drafting.draft.bytes() >= full || drafting.results.len() >= MAX_COMMANDS {
                break;
            }
        }
        // After the commands, so that renewals which were held up in the queue still count.
        let mut expired = 0;
        while let Some(lease) = clock.expired(&drafting.tip).filter(|_| expired < MAX_EXPIRED_KEYS) {
            let revoked = drafting.tip.execute(&Command::Revoke(lease), &[], drafting.moment());
            let effects = revoked.ok().and_then(|(_, effects)| effects).expect("the lease exists");
            expired += effects.changes().len().max(1);
            drafting.push(effects);
        }
        if clock.wants_tick(&drafting.tip) {
            let effects = drafting.tip.tick(drafting.moment());
            drafting.push(effects);
        }
        self.propose(drafting, cx);
        true
    }

    fn propose(&mut self, drafting: Drafting, cx: &mut Context) {
        let Drafting { draft, tip, effects, results, .. } = drafting;
        self.lone_client = results.len() <= 1 && self.queue.ready.is_empty() && self.owed.is_empty();

        let (mut batch, mut confirmation) = (None, None);
        let mut witness = Index(cx.replica.end().index.0 + 1);
        if draft.is_empty() {
            confirmation = results.first().and_then(|_| cx.replica.request_confirmation());
        } else if let Some(proposed) = cx.replica.propose(draft) {
            self.cadence.proposed(cx.now);
            (self.proposed, witness) = (proposed.run.last.index, proposed.run.last.index);
            self.effects.extend(effects);
            batch = Some(proposed);
        } else {
            // The tip now holds what the log never will. A new one is made once all before is committed.
            self.cadence.rest_until(cx.now + cx.config.heartbeat_interval);
            let deposed = cx.replica.leader().is_none();
            for (ticket, ..) in results {
                cx.post.answer(
                    ticket,
                    if deposed { Answer::NotExecuted } else { Answer::Done(Err(Error::NoSpace)) },
                );
            }
            return cx.out.discard(tip);
        }
        self.tip = Some(tip);

        let mut hashes = batch.iter().flat_map(entries).map(|entry| entry.identity);
        for (ticket, mut result, wrote) in results {
            if let Ok(Served::Appended(receipt)) = &mut result {
                receipt.hash = hashes.find(|entry| entry.index == receipt.index).expect("it was pushed").hash;
            }
            let index = wrote.unwrap_or(witness);
            self.owed.push_back(Owed { ticket, result, index, wrote: wrote.is_some(), confirmation });
        }
    }
}

impl Drafting {
    fn moment(&self) -> Moment {
        Moment { place: self.draft.end(), lease_clock: self.lease_clock, salt: self.salt }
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
            let effects = self.tip.begin_era(era.reign.term.0, era.first_revision, self.moment());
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

    /// Gives the work back if it has to wait for an old revision.
    fn execute(&mut self, mut work: Work, cx: &mut Context) -> Option<Work> {
        let (result, wrote) = loop {
            let command = match &*work.request {
                Request::Kv { command, .. } => command,
                Request::Append { record, .. } => {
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
                Err(NotRun::Needs(keys, revision)) => match pasts::find(&keys, revision, cx) {
                    Found::Ready(past) => work.pasts.push(past),
                    Found::Later | Found::Unavailable => return Some(work),
                },
            }
        };
        self.results.push((work.ticket, result, wrote));
        None
    }
}

/// The newest start of an epoch that leaves `retain_bytes` of log, and that a quorum's checkpoints allow.
pub(super) fn trim_point(tip: &Store, cx: &Context) -> Option<Identity> {
    let wanted = cx.replica.end().end.checked_sub(cx.config.retain_bytes)?;
    // The first is where the log already begins, or too near to that to be worth an entry.
    let epochs = tip
        .trim_points()
        .get(1..)
        .filter(|epochs| epochs.first().is_some_and(|epoch| epoch.start <= wanted))?;
    let allowed = wanted.min(cx.replica.trimmable()?.end);
    postcard::from_bytes(&epochs.iter().rfind(|epoch| epoch.start <= allowed)?.anchor).ok()
}
