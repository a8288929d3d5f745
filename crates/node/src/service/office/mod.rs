//! One reign of this node: the queue of writes, the pace of batches, and the answers that wait for commits.
//!
//! Commands are executed against the *tip*, a second store that runs ahead of the committed state by whatever
//! has been proposed. Nothing that came from the tip is told to anyone until the entries behind it are committed.

mod batch;
mod cadence;
mod distance;
mod drafting;

pub(super) use drafting::Drafting;

use super::Context;
use super::calls::{MAX_BYTES, MAX_CALLS};
use super::lease_clock::LeaseClock;
use super::order::Order;
use super::post::{Answer, Served, Ticket};
use crate::api::Error;
use cadence::{Cadence, SMALL_BYTES, log_bytes};
use caulk_consensus::{EntryId, Index, LeaderId, Time};
use caulk_kv::{Effects, Past, Store};
use caulk_storage::MAX_PAYLOAD_BYTES;
use distance::Distance;
use std::collections::VecDeque;

const SLICES_PER_BATCH: u64 = 2;

pub(super) struct Office {
    pub leader_id: LeaderId,
    /// Missing until the committed state has reached `proposed`, from which it is cloned, and while it is aside.
    tip: Option<Store>,
    clock: Option<LeaseClock>,
    /// The last entry that the tip takes account of.
    proposed: Index,
    queue: Queue,
    /// In the order of execution.
    owed: VecDeque<Owed>,
    /// What the entries proposed and not yet applied do.
    effects: VecDeque<(Index, Effects)>,
    /// Questions about the commit, with the confirmation that each waits for once that has been requested.
    commit_questions: VecDeque<(Ticket, Option<u64>)>,
    cadence: Cadence,
    distance: Distance,
    /// The last batch was for one request, and none came while it was under way. That is a client that waits
    /// for each answer, and holding its next request back would gain nothing.
    lone_client: bool,
    wake: Time,
}

#[derive(Default)]
struct Queue {
    ready: VecDeque<Work>,
    /// Transactions that wait for an old revision to be read.
    parked: Vec<Work>,
    /// When they are next tried, if no job finishes before.
    retry_at: Time,
    /// How many commands a job has, and their weight, which is still part of `bytes`.
    aside: Option<(usize, usize)>,
    bytes: usize,
}

impl Queue {
    fn len(&self) -> usize {
        self.ready.len() + self.parked.len() + self.aside.map_or(0, |(count, _)| count)
    }

    fn log_bytes(&self) -> usize {
        log_bytes(self.ready.len(), self.bytes)
    }
}

struct Work {
    ticket: Ticket,
    order: Order,
    pasts: Vec<Past>,
    arrived: Time,
}

/// An answer that may not be given yet.
pub(super) struct Owed {
    pub ticket: Ticket,
    pub result: Result<Served, Error>,
    /// It may be given once this entry, which was proposed after the request came, is committed.
    pub index: Index,
    /// Whether that entry is the request's own.
    wrote: bool,
    /// If no such entry has been proposed, the commit of the one before and this confirmation will do.
    confirmation: Option<u64>,
}

impl Office {
    /// As the reign is first noticed.
    pub fn new(leader_id: LeaderId, cx: &Context) -> Office {
        Office {
            leader_id,
            tip: None,
            clock: None,
            proposed: cx.replica.end().index,
            queue: Queue::default(),
            owed: VecDeque::new(),
            effects: VecDeque::new(),
            commit_questions: VecDeque::new(),
            cadence: Cadence::new(cx.config.batch_interval, cx.replica.block_bytes() as usize),
            distance: Distance::new(cx.config.batch_interval),
            lone_client: true,
            wake: Time::ZERO,
        }
    }

    pub fn admit(&mut self, ticket: Ticket, order: Order, cx: &mut Context) {
        // Deleting every key, as one request or one lease's end may, must fit into an entry.
        let store = self.tip.as_ref().or(cx.applier.state().map(|state| &state.store));
        let too_many_keys = store.is_some_and(|store| store.deletion_bytes() > MAX_PAYLOAD_BYTES as u64 / 2);
        if order.may_grow && (cx.replica.is_full() || too_many_keys) {
            return cx.post.answer(ticket, Answer::Done(Err(Error::NoSpace)));
        }
        if self.queue.len() + self.owed.len() >= MAX_CALLS || self.queue.bytes >= MAX_BYTES {
            return cx.post.answer(ticket, Answer::Done(Err(Error::Overloaded)));
        }
        self.lone_client &= self.owed.is_empty() && self.queue.ready.is_empty();
        let queued = self.queue.log_bytes();
        self.queue.bytes += order.weight();
        self.queue.ready.push_back(Work { ticket, order, pasts: Vec::new(), arrived: cx.now });
        self.cadence.queue_grew(cx.now, queued, self.queue.log_bytes());
    }

    pub fn admit_commit_question(&mut self, ticket: Ticket) {
        if self.commit_questions.len() < MAX_CALLS {
            self.commit_questions.push_back((ticket, None));
        }
    }

    pub fn take_effects(&mut self, entry: EntryId) -> Option<Effects> {
        if entry.leader_id != self.leader_id {
            return None;
        }
        self.effects.pop_front_if(|(index, _)| *index == entry.index).map(|(_, effects)| effects)
    }

    pub fn unblock(&mut self) {
        self.queue.parked.drain(..).rev().for_each(|work| self.queue.ready.push_front(work));
    }

    pub fn deadline(&self) -> Time {
        self.wake
    }

    /// Whether this step will give answers, or make a batch.
    pub fn is_pressed(&self, cx: &Context) -> bool {
        let commit = cx.replica.commit().index;
        self.owed.front().is_some_and(|owed| owed.index <= commit) || cx.now >= self.batch_due(cx)
    }

    pub fn step(&mut self, cx: &mut Context) {
        // Answers leave when the step ends, so a small batch waits for the next step. It takes in more that way, too.
        let gives_way = self.release(cx) && self.queue.log_bytes() < SMALL_BYTES;
        self.distance.committed(cx.now, cx.replica.commit().index, cx.replica.sync_time());
        self.follow_state(cx);
        if cx.now >= self.queue.retry_at {
            self.queue.retry_at = cx.now + cx.config.heartbeat_interval / 4;
            self.unblock();
        }
        let timeout = cx.config.request_timeout;
        while let Some(work) = self.queue.ready.pop_front_if(|work| work.arrived + timeout <= cx.now) {
            self.queue.bytes -= work.order.weight();
        }
        let starts = !gives_way && cx.now >= self.batch_due(cx);
        let held_back = !starts && !self.queue.ready.is_empty();
        if starts && !self.make_batch(cx) {
            // The replica takes no draft just now. What ends that will also cause a step.
            self.wake = cx.now + cx.config.heartbeat_interval;
        } else {
            self.wake = self.batch_due(cx);
        }
        if !self.queue.parked.is_empty() {
            self.wake = self.wake.min(self.queue.retry_at);
        }
        // A batch that is about to go out carries the confirmation for nothing.
        if !(held_back && self.wake <= cx.now + self.cadence.longest_wait()) {
            let unasked = self.commit_questions.iter_mut().rev().take_while(|(_, asked)| asked.is_none());
            unasked.for_each(|(_, asked)| *asked = cx.replica.request_confirmation());
        }
    }

    /// Returns the answers that depend on what becomes of entries. All else can be asked of the next leader.
    pub fn close(self, cx: &mut Context) -> VecDeque<Owed> {
        let (owed, harmless): (VecDeque<Owed>, _) = self.owed.into_iter().partition(|owed| owed.wrote);
        let queued = self.queue.ready.into_iter().chain(self.queue.parked).map(|work| work.ticket);
        for ticket in harmless.into_iter().map(|owed| owed.ticket).chain(queued) {
            cx.post.answer(ticket, Answer::NotExecuted);
        }
        if let Some(tip) = self.tip {
            cx.out.discard(tip);
        }
        owed
    }

    /// Returns whether any write was answered.
    fn release(&mut self, cx: &mut Context) -> bool {
        let (commit, confirmed) = (cx.replica.commit(), cx.replica.confirmed());
        if commit.leader_id != self.leader_id {
            return false;
        }
        let owed_before = self.owed.len();
        let is_confirmed = |asked: Option<u64>| asked.is_some_and(|asked| asked <= confirmed);
        while let Some(owed) = self.owed.pop_front_if(|owed| {
            owed.index <= commit.index
                || owed.index.0 == commit.index.0 + 1 && is_confirmed(owed.confirmation)
        }) {
            cx.post.answer(owed.ticket, Answer::Done(owed.result));
        }
        while let Some((ticket, _)) = self.commit_questions.pop_front_if(|(_, asked)| is_confirmed(*asked)) {
            cx.post.answer(ticket, Answer::Commit(commit.index));
        }
        self.owed.len() < owed_before
    }

    fn follow_state(&mut self, cx: &mut Context) {
        let Some(state) = cx.applier.state().filter(|state| state.at.leader_id == self.leader_id) else {
            self.tip = None;
            return;
        };
        while self.effects.pop_front_if(|(index, _)| *index <= state.at.index).is_some() {}
        if self.tip.is_none() && self.queue.aside.is_none() && state.at.index >= self.proposed {
            self.tip = Some(state.store.clone());
        }
        let clock = self.clock.get_or_insert_with(|| LeaseClock::resume(&state.store, cx.config, cx.now));
        clock.advance(&state.store, cx.now);
    }

    fn batch_due(&self, cx: &Context) -> Time {
        let (Some(tip), Some(clock)) = (&self.tip, &self.clock) else { return Time::MAX };
        let has_writes = !self.queue.ready.is_empty();
        if has_writes && self.queue.bytes as u64 >= SLICES_PER_BATCH * cx.config.io_unit_bytes {
            return Time::ZERO;
        }
        let (congestion, longest) = (cx.replica.congestion(), cx.config.election_timeout / 2);
        let spared_until = self.cadence.spares_disk_until(self.queue.ready.len(), congestion, longest);
        if has_writes && (self.lone_client || cx.now < spared_until) {
            return spared_until;
        }
        let has_chores = cx.replica.era().is_news_to(tip) || drafting::trim_point(tip, cx).is_some();
        let wanted = if has_writes || has_chores { Time::ZERO } else { clock.due(tip) };
        let under_way = self.proposed > cx.replica.commit().index;
        wanted.max(if under_way {
            self.cadence.due_behind_another(self.queue.log_bytes(), self.distance.is_far())
        } else {
            self.cadence.due()
        })
    }
}
