//! Takes one batch from the queue to the log.
//!
//! Executing commands is a third of what a saturated leader does. So a large batch is built in the background,
//! by a job, while the node's thread writes, sends and applies the one before. A small one is not worth the two
//! thread wake-ups. A batch with a costly write is built there too, so that heartbeats go on meanwhile.

use super::super::forwarder::{ForwardResponse, WireReply};
use super::super::lost_revisions::announce_gap;
use super::super::pacer::log_bytes;
use super::super::view_turns::Asker;
use super::super::views;
use super::super::{Context, Finished};
use super::huge::Huge;
use super::lanes::Kind;
use super::{BatchBuilder, PendingReply, Proposer, QueuedWrite};
use crate::api::Error;
use crate::job::Priority;
use caulk_consensus::{Index, least_time_for};
use caulk_kv::{Keys, NotRun, Revision};
use caulk_storage::ids;
use std::mem::take;

impl Proposer {
    /// Returns false if the log takes no batch just now.
    pub(super) fn make_batch(&mut self, cx: &mut Context) -> bool {
        let Some(draft) = cx.replica.draft() else { return false };
        let (speculative, clock) = self
            .speculative
            .take()
            .zip(self.clock.clone())
            .expect("a batch is due only with a tip and a clock");
        match self.huge.begin_turn(cx) {
            Some(Huge::Write(work)) => {
                self.queue.bytes += work.write.weight();
                self.queue.ready.push_front(*work);
            }
            Some(Huge::EndOf(_)) => self.has_costly_expiry = true,
            None => {}
        }
        let mut rest = self.queue.log_bytes();
        let (ready, huge) = (take(&mut self.queue.ready), take(&mut self.huge));
        let mut builder = BatchBuilder::new(draft, speculative, clock, ready, huge, cx);
        builder.end_at(self.slow_start.begin_batch().min(cx.replica.batch_room()));
        builder.renew(self.promises.due());
        let is_costly = self.has_costly_expiry || builder.ready.iter().any(|work| work.kind == Kind::Costly);
        if is_costly || builder.ready.len() >= cx.config.background_batch_commands {
            self.queue.in_background =
                Some((builder.ready.len(), builder.ready.iter().map(|work| work.write.weight()).sum()));
            cx.out.spawn("batch", Priority::Batch, move |_| {
                builder.fill_in_background();
                Finished::Batch(Box::new(builder))
            });
            return true;
        }
        let now = cx.now;
        let ends_before = |drafted, work: &QueuedWrite| {
            let next = log_bytes(1, work.write.weight());
            rest -= next;
            self.pacer.ends_before(now, work.arrived, drafted, next, rest + next)
        };
        builder.fill(ends_before, |keys, revision, work| find_view(keys, revision, work, cx));
        self.propose(builder, cx);
        true
    }

    /// Takes back a batch that was built in the background, and begins the next if that is due.
    pub fn finish_batch(&mut self, mut builder: BatchBuilder, cx: &mut Context) {
        // A job that does nothing gives the sockets their turn.
        if !std::mem::replace(&mut builder.has_warned, true) && cx.replica.warn_of(&builder.draft) {
            return cx.out.spawn("batch", Priority::Batch, move |_| Finished::Batch(Box::new(builder)));
        }
        let (_, weight) =
            self.queue.in_background.take().expect("a leadership has one batch in the background at a time");
        // Meanwhile the log may have got an entry of its own, or a transfer of leadership may have begun.
        if !cx.replica.may_finish_draft(builder.after) {
            self.queue.bytes -= weight;
            return builder.abandon(cx);
        }
        // A job cannot look for old revisions, so the commands that need one run here.
        let mut unreached = std::mem::replace(&mut builder.ready, take(&mut builder.parked).into());
        builder.fill(|_, _| false, |keys, revision, work| find_view(keys, revision, work, cx));
        builder.ready.append(&mut unreached);
        self.propose(builder, cx);
        self.step(cx);
    }

    /// Costly writes that the batch passed over would otherwise be ahead of all the ordinary ones to come.
    fn return_to_lanes(&mut self, builder: &mut BatchBuilder, cx: &mut Context) {
        for work in take(&mut builder.skipped).into_iter().rev() {
            self.queue.bytes -= work.write.weight();
            self.lanes.put_back(work);
        }
        for work in take(&mut builder.found_costly) {
            self.queue.bytes -= work.write.weight();
            if self.lanes.is_full(Kind::Costly) {
                cx.forwarder.respond(work.id, ForwardResponse::Done(Err(Error::Overloaded)));
            } else {
                self.lanes.push(work);
            }
        }
        self.lanes.rest_after_answers(cx.now, builder.costly_answer_bytes);
        self.lanes.begin_turn(builder.ready.iter().chain(&self.queue.ready));
    }

    fn propose(&mut self, mut builder: BatchBuilder, cx: &mut Context) {
        let expired = builder.expire_leases(Kind::Ordinary);
        self.has_costly_expiry = matches!(expired, Err(NotRun::Refused(_)));
        builder.go_on_with_preface(cx);
        cx.out.absent.append(&mut builder.absent);
        self.return_to_lanes(&mut builder, cx);
        let BatchBuilder {
            began,
            draft,
            speculative,
            mut ready,
            mut parked,
            effects,
            results,
            renewed,
            promises,
            weight,
            must_age,
            huge,
            ..
        } = builder;
        ready.append(&mut self.queue.ready);
        self.queue.ready = ready;
        self.queue.parked.append(&mut parked);
        self.queue.bytes -= weight;
        self.shed_excess(results.len(), weight, cx);
        self.pacer.executed(results.len() <= 1 && self.queue.ready.is_empty() && self.pending.is_empty());

        let (mut batch, mut confirmation) = (None, None);
        let mut barrier = Index(cx.replica.end().index.0 + 1);
        if must_age {
            cx.replica.age_next_entry();
        }
        if draft.is_empty() {
            confirmation = results.first().and_then(|_| cx.replica.request_confirmation());
        } else if let Some(proposed) = cx.replica.propose(draft) {
            (self.proposed, barrier) = (proposed.range.last.index, proposed.range.last.index);
            self.pacer.proposed(
                began,
                cx.replica.now(),
                self.proposed,
                results.len(),
                proposed.range.bytes(),
            );
            effects
                .first()
                .and_then(|(_, first)| announce_gap(first))
                .into_iter()
                .for_each(|it| cx.out.push(it));
            let used = effects.iter().filter(|(_, effects)| !effects.changes().is_empty()).count() as u64;
            let last = speculative.revision().0.cast_unsigned();
            self.behind_the_clock_at = began + least_time_for(used, last, cx.replica.wall_clock());
            self.unlogged.note_grants(&effects);
            self.effects.extend(effects);
            batch = Some(proposed);
        } else {
            // The speculative store now holds changes that the log never will. A new one is cloned once all
            // before them is committed.
            self.pacer.rest_until(cx.now + cx.config.heartbeat_interval);
            let deposed = cx.replica.leader().is_none();
            for id in results.iter().map(|(id, ..)| *id).chain(huge.writes().map(|work| work.id)) {
                cx.forwarder.respond(
                    id,
                    if deposed {
                        ForwardResponse::NotExecuted
                    } else {
                        ForwardResponse::Done(Err(Error::NoSpace))
                    },
                );
            }
            return cx.out.discard((speculative, huge));
        }
        self.unlogged.forget_ended(&speculative);
        (self.speculative, self.huge) = (Some(speculative), huge);
        self.promises.proposed(renewed, promises);
        if let Some(clock) = &mut self.clock {
            (clock.spares_from, clock.passes_over) = (self.promises.oldest(), self.huge.leases());
        }

        let mut hashes = batch.iter().flat_map(ids);
        for (id, mut result, wrote) in results {
            if let Ok(WireReply::Appended(receipt)) = &mut result {
                let entry = hashes.find(|entry| entry.index == receipt.index).expect("it was pushed");
                *receipt = crate::Receipt::of(entry, &cx.replica.eras(self.speculative.as_ref()));
            }
            if let Err(Error::Unguarded(absent)) = &mut result {
                let Err(names) = cx.replica.guard_every_member(self.leads_since) else {
                    // Its origin sends it again, until the members have known for long enough.
                    cx.forwarder.respond(id, ForwardResponse::NotExecuted);
                    continue;
                };
                *absent = names;
            }
            let index = wrote.unwrap_or(barrier);
            self.pending.push_back(PendingReply { id, result, index, wrote: wrote.is_some(), confirmation });
        }
    }
}

fn find_view(keys: &Keys, revision: Revision, work: &QueuedWrite, cx: &mut Context) -> views::Found {
    let share = cx.share_of(work.write.client);
    views::find(keys, revision, (Asker::Write, views::Extent::Whole), Some(&work.views), share.as_ref(), cx)
}
