//! One batch, from the queue to the log.
//!
//! Executing commands is a third of what a saturated leader does. So a large batch is made *aside*, by a job, while
//! the node's thread writes, sends and applies the one before. A small one is not worth the two wake-ups.

use super::super::pasts::{self, Found};
use super::super::post::{Answer, Served};
use super::super::{Context, Finished};
use super::cadence::{SMALL_BYTES, log_bytes};
use super::{Drafting, Office, Owed, Work};
use crate::api::Error;
use crate::job::Priority;
use caulk_consensus::Index;
use caulk_kv::{Keys, Past, Revision};
use caulk_storage::entries;
use std::mem::take;

impl Office {
    /// Returns false if the replica would not start one.
    pub(super) fn make_batch(&mut self, cx: &mut Context) -> bool {
        let Some(draft) = cx.replica.draft() else { return false };
        let (tip, clock) =
            self.tip.take().zip(self.clock.clone()).expect("a batch is due only with a tip and a clock");
        let mut rest = self.queue.log_bytes();
        let mut drafting = Drafting::new(draft, tip, clock, take(&mut self.queue.ready), cx);
        if drafting.ready.len() >= cx.config.commands_aside {
            self.queue.aside =
                Some((drafting.ready.len(), drafting.ready.iter().map(|work| work.order.weight()).sum()));
            cx.out.spawn("batch", Priority::Batch, move |_| {
                drafting.fill(|_, _| false, |_, _| None);
                Finished::Batch(Box::new(drafting))
            });
            return true;
        }
        let now = cx.now;
        let ends_before = |drafted, work: &Work| {
            let next = log_bytes(1, work.order.weight());
            rest -= next;
            self.cadence.can_leave(now, work.arrived) && self.cadence.ends_before(drafted, next, rest + next)
        };
        drafting.fill(ends_before, |keys, revision| find_past(keys, revision, cx));
        self.propose(drafting, cx);
        true
    }

    /// Takes back a batch that was made aside, and begins the next if that is due.
    pub fn finish_batch(&mut self, mut drafting: Drafting, cx: &mut Context) {
        let (_, weight) = self.queue.aside.take().expect("each reign has one batch aside at a time");
        // Meanwhile the replica may have added an entry of its own, or begun to hand over.
        if cx.replica.end() != drafting.after || cx.replica.draft().is_none() {
            self.queue.bytes -= weight;
            return drafting.abandon(cx);
        }
        // Old revisions can be looked for only from here.
        let mut unreached = std::mem::replace(&mut drafting.ready, take(&mut drafting.parked).into());
        drafting.fill(|_, _| false, |keys, revision| find_past(keys, revision, cx));
        drafting.ready.append(&mut unreached);
        self.propose(drafting, cx);
        self.step(cx);
    }

    fn propose(&mut self, mut drafting: Drafting, cx: &mut Context) {
        drafting.mind_leases();
        let Drafting { began, draft, tip, mut ready, mut parked, effects, results, weight, .. } = drafting;
        ready.append(&mut self.queue.ready);
        self.queue.ready = ready;
        self.queue.parked.append(&mut parked);
        self.queue.bytes -= weight;
        self.lone_client = results.len() <= 1 && self.queue.ready.is_empty() && self.owed.is_empty();

        let (mut batch, mut confirmation) = (None, None);
        let mut witness = Index(cx.replica.end().index.0 + 1);
        if draft.is_empty() {
            confirmation = results.first().and_then(|_| cx.replica.request_confirmation());
        } else if let Some(proposed) = cx.replica.propose(draft) {
            self.cadence.proposed(began);
            (self.proposed, witness) = (proposed.range.last.index, proposed.range.last.index);
            // A large batch is slow at any distance.
            if proposed.range.bytes() < SMALL_BYTES as u64 {
                self.distance.proposed(cx.replica.now(), self.proposed);
            }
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

fn find_past(keys: &Keys, revision: Revision, cx: &mut Context) -> Option<Past> {
    match pasts::find(keys, revision, cx) {
        Found::Ready(past) => Some(past),
        Found::Later | Found::Unavailable => None,
    }
}
