//! The write path of one leadership: the queue of writes, their batches, and the replies that wait for commits.
//!
//! Entries hold effects, so a command must be executed before it is proposed, and must see the commands before
//! it, committed or not. It is therefore executed against the *speculative store*: a second store that runs
//! ahead of the committed state by whatever has been proposed. Those entries may never commit, so nothing that
//! came from the speculative store is told to anyone until they have.

mod batch;
mod builder;
mod huge;
mod inheritance;
mod lanes;
mod overload;
mod promises;
mod settlements;
mod slow_start;
mod unlogged;

pub(super) use builder::BatchBuilder;
pub(super) use inheritance::Inheritance;

use super::Context;
use super::calls::{MAX_BYTES, MAX_CALLS};
use super::forwarder::{CallId, ForwardResponse, WireReply};
use super::lease_clock::LeaseClock;
use super::pacer::{Pacer, SMALL_BYTES, log_bytes};
use super::write_request::WriteRequest;
use crate::api::{Error, Request};
use crate::status::LeaseKeeping;
use caulk_consensus::{Backlog, EntryId, Index, LeaderId, Time};
use caulk_kv::{Absent, Effects, HistoricalView, Keys, Outcome, Revision, Store};
use huge::HugeWrites;
use lanes::{Kind, Lanes};
use overload::Overload;
use promises::Promises;
use settlements::Settlement;
use slow_start::SlowStart;
use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;
use unlogged::UnloggedRenewals;

const IO_UNITS_PER_BATCH: u64 = 2;

pub(super) struct Proposer {
    pub leader_id: LeaderId,
    leads_since: Time,
    is_standing_by: bool,
    /// It is inherited, or else cloned from the committed state once that has reached `proposed`. Missing until then, and
    /// while a job has it.
    speculative: Option<Store>,
    has_inherited: bool,
    clock: Option<LeaseClock>,
    promises: Promises,
    unlogged: UnloggedRenewals,
    /// The last entry that the speculative store includes.
    proposed: Index,
    queue: Queue,
    lanes: Lanes,
    /// The batch that is being built has it, like the speculative store.
    huge: HugeWrites,
    overload: Overload,
    /// The next lease to expire has too many keys to be revoked on the node's own thread.
    has_costly_expiry: bool,
    /// In the order of execution.
    pending: VecDeque<PendingReply>,
    /// The effects of entries that are proposed and not yet applied, so that the applier need not decode them.
    effects: VecDeque<(Index, Effects)>,
    /// The revision after the last of those that the applier has taken.
    taken_revision: Revision,
    /// Each with the confirmation of leadership that it waits for, once that has been requested.
    read_index_requests: VecDeque<(CallId, Option<u64>)>,
    settlements: Vec<Settlement>,
    pacer: Pacer,
    slow_start: SlowStart,
    /// An earlier batch would take the revision ahead of the clock, which a restore or a forced recovery goes on from.
    behind_the_clock_at: Time,
    wake: Time,
}

#[derive(Default)]
struct Queue {
    ready: VecDeque<QueuedWrite>,
    /// Transactions that wait for an old revision to be read, or for values.
    parked: Vec<QueuedWrite>,
    /// When they are next tried, if no job finishes before.
    retry_at: Time,
    /// How many commands a job is executing, and their weight, which is still part of `bytes`.
    in_background: Option<(usize, usize)>,
    bytes: usize,
}

impl Queue {
    fn len(&self) -> usize {
        self.ready.len() + self.parked.len() + self.in_background.map_or(0, |(count, _)| count)
    }

    fn large_bytes(&self) -> usize {
        self.ready.iter().filter(|work| work.kind == Kind::Large).map(|work| work.write.weight()).sum()
    }

    fn log_bytes(&self) -> usize {
        log_bytes(self.ready.len(), self.bytes)
    }
}

struct QueuedWrite {
    id: CallId,
    write: WriteRequest,
    kind: Kind,
    views: Vec<HistoricalView>,
    /// The old revision that it was last found to lack.
    needs: Option<(Keys, Revision)>,
    /// The values that it was last found to lack.
    awaits: Option<Absent>,
    arrived: Time,
}

/// A reply that may not be sent yet, because it rests on entries that are not committed.
pub(super) struct PendingReply {
    pub id: CallId,
    pub result: Result<WireReply, Error>,
    /// It may be sent once this entry is committed. The entry was proposed after the request came, so its
    /// commit also shows that this node still led then.
    pub index: Index,
    /// Whether that entry is the request's own.
    pub wrote: bool,
    /// For a batch that wrote nothing. The commit of the entry before `index`, with this confirmation of
    /// leadership, shows the same.
    confirmation: Option<u64>,
}

impl PendingReply {
    fn is_due(&self, commit: Index, confirmed: u64) -> bool {
        self.index <= commit || self.index.0 == commit.0 + 1 && is_confirmed(self.confirmation, confirmed)
    }
}

fn is_confirmed(asked: Option<u64>, confirmed: u64) -> bool {
    asked.is_some_and(|asked| asked <= confirmed)
}

impl Proposer {
    /// Call it as soon as the leadership is noticed.
    pub fn new(leader_id: LeaderId, cx: &Context) -> Proposer {
        Proposer {
            leader_id,
            leads_since: cx.now,
            is_standing_by: false,
            speculative: None,
            has_inherited: false,
            clock: None,
            promises: Promises::default(),
            unlogged: UnloggedRenewals::default(),
            proposed: cx.replica.end().index,
            queue: Queue::default(),
            lanes: Lanes::default(),
            huge: HugeWrites::default(),
            overload: Overload::default(),
            has_costly_expiry: false,
            pending: VecDeque::new(),
            effects: VecDeque::new(),
            taken_revision: Revision(0),
            read_index_requests: VecDeque::new(),
            settlements: Vec::new(),
            slow_start: SlowStart::default(),
            pacer: Pacer::new(cx.config.batch_interval, cx.replica.block_bytes() as usize),
            behind_the_clock_at: Time::ZERO,
            wake: Time::ZERO,
        }
    }

    pub fn admit(&mut self, id: CallId, mut write: WriteRequest, cx: &mut Context) {
        self.hear(id, cx);
        if write.may_grow && cx.replica.is_full() {
            return cx.forwarder.respond(id, ForwardResponse::Done(Err(Error::NoSpace)));
        }
        if !write.may_grow
            && let Some(Request::Kv { command, .. }) = write.request()
            && let Some((wait, clock)) = command.wait_of_renewals().zip(self.clock.as_mut())
        {
            clock.handle_renewals_wait(wait);
        }
        let kind = Kind::of_weight(write.weight());
        let calls = self.queue.len() + self.pending.len() + self.unlogged.call_count();
        let is_full = calls >= MAX_CALLS || self.queue.bytes >= MAX_BYTES;
        let is_excess = write.renewal().is_none() && self.is_excess(kind, cx);
        if is_full || is_excess || kind == Kind::Large && self.lanes.is_full(kind) {
            return cx.forwarder.respond(id, ForwardResponse::Done(Err(Error::Overloaded)));
        }
        let work =
            QueuedWrite { id, write, kind, views: Vec::new(), needs: None, awaits: None, arrived: cx.now };
        if kind == Kind::Large {
            self.lanes.push(work);
        } else if let Some(work) = self.unlogged.admit(work) {
            self.enqueue(work, cx);
        }
    }

    fn hear(&mut self, id: CallId, cx: &Context) {
        if id.member != cx.replica.me() {
            self.pacer.heard(cx.now, id.member);
        }
    }

    fn enqueue(&mut self, work: QueuedWrite, cx: &Context) {
        let is_alone = self.pending.is_empty() && self.queue.ready.is_empty();
        let queued = self.queue.log_bytes();
        self.queue.bytes += work.write.weight();
        self.queue.ready.push_back(work);
        self.pacer.queue_grew(cx.now, queued, self.queue.log_bytes(), is_alone);
    }

    fn feed_from_lanes(&mut self, cx: &Context) {
        if let Some(too_old) = cx.now.checked_sub(cx.config.call_timeout()) {
            self.lanes.drop_older(too_old);
        }
        // Writes also leave the queue without a batch, by a timeout or with one that is abandoned.
        if self.queue.ready.is_empty() && self.queue.in_background.is_none() {
            self.lanes.begin_turn(std::iter::empty());
        }
        let batch_bytes =
            ((IO_UNITS_PER_BATCH * cx.config.io_unit_bytes) as usize).min(cx.replica.batch_room().max(1));
        while let Some(work) = self.lanes.poll(cx.now, batch_bytes) {
            self.enqueue(work, cx);
        }
    }

    pub fn admit_read_index_request(&mut self, id: CallId, cx: &Context) {
        self.hear(id, cx);
        if self.read_index_requests.len() < MAX_CALLS {
            self.read_index_requests.push_back((id, None));
        }
    }

    pub fn take_effects(&mut self, entry: EntryId) -> Option<Effects> {
        if entry.leader_id != self.leader_id {
            return None;
        }
        let (_, effects) = self.effects.pop_front_if(|(index, _)| *index == entry.index)?;
        self.taken_revision = effects.revision();
        Some(effects)
    }

    pub fn unblock(&mut self) {
        self.queue.parked.drain(..).rev().for_each(|work| self.queue.ready.push_front(work));
    }

    pub fn deadline(&self) -> Time {
        self.wake.min(self.lanes.deadline())
    }

    /// Whether this step will send replies, or make a batch.
    pub fn has_urgent_work(&self, cx: &Context) -> bool {
        let commit = cx.replica.commit().index;
        self.pending.front().is_some_and(|pending| pending.index <= commit) || cx.now >= self.batch_due(cx)
    }

    pub fn step(&mut self, cx: &mut Context) {
        if take(&mut self.is_standing_by) {
            self.clock.iter_mut().for_each(|clock| clock.stand_still(cx.now));
            // A batch that was under way may have taken the speculative store with it.
            (self.leads_since, self.has_inherited) = (cx.now, false);
            self.slow_start = SlowStart::default();
        }
        // Replies leave only when the step ends, so a small batch waits for the next step. It takes in more
        // that way, too.
        let has_answered = self.release(cx);
        let gives_way = has_answered && self.queue.log_bytes() < SMALL_BYTES;
        self.keep_pace(has_answered, cx);
        self.follow_state(cx);
        self.renew_without_entries(cx);
        if cx.now >= self.queue.retry_at {
            self.queue.retry_at = cx.now + cx.config.heartbeat_interval / 4;
            self.unblock();
        }
        let timeout = cx.config.call_timeout();
        while let Some(work) = self.queue.ready.pop_front_if(|work| work.arrived + timeout <= cx.now) {
            self.queue.bytes -= work.write.weight();
        }
        self.settle(cx);
        self.feed_from_lanes(cx);
        if let Some(oldest) = self.queue.ready.front() {
            let (writes, bytes) = self.lanes.size();
            cx.replica.handle_queue(Backlog {
                writes: writes + self.queue.len(),
                bytes: bytes + self.queue.bytes,
                waited: cx.now.saturating_sub(oldest.arrived),
            });
        }
        // A warning must have left before the batch touches the disk.
        let starts = !gives_way && cx.now >= self.batch_due(cx) && {
            let part_bytes =
                if self.huge.has_part_for(cx.replica) { builder::most_part_bytes(cx) } else { 0 };
            !cx.replica.warn_of_flood(self.queue.large_bytes() + part_bytes)
        };
        let held_back = !starts && !self.queue.ready.is_empty();
        if starts && !self.make_batch(cx) {
            // The log takes no batch just now. Whatever ends that will also cause a step.
            self.wake = cx.now + cx.config.heartbeat_interval;
        } else {
            self.wake = self.batch_due(cx);
        }
        if !self.queue.parked.is_empty() {
            self.wake = self.wake.min(self.queue.retry_at);
        }
        // A batch's acknowledgements confirm the leadership anyway, so reads wait for one that is about to go
        // out.
        if !(held_back && self.wake <= cx.now + self.pacer.longest_wait()) {
            let unasked = self.read_index_requests.iter_mut().rev().take_while(|(_, asked)| asked.is_none());
            unasked.for_each(|(_, asked)| *asked = cx.replica.request_confirmation());
            self.unlogged.confirm(cx);
        }
        self.wake =
            self.wake.min(self.promises.confirm(cx)).min(self.reads_wait_until(cx).unwrap_or(Time::MAX));
        // A lone voter confirms its own leadership, so no peer's answer will cause the next step.
        if self.has_confirmed_reply(cx) {
            self.wake = cx.now;
        }
    }

    fn has_confirmed_reply(&self, cx: &Context) -> bool {
        let (commit, confirmed) = (cx.replica.commit(), cx.replica.confirmed());
        let read = self.read_index_requests.front().filter(|_| self.reads_wait_until(cx).is_none());
        commit.leader_id == self.leader_id
            && (self.pending.front().is_some_and(|pending| pending.is_due(commit.index, confirmed))
                || read.is_some_and(|&(_, asked)| is_confirmed(asked, confirmed))
                || self.unlogged.has_reply(confirmed))
    }

    fn keep_pace(&mut self, has_answered: bool, cx: &mut Context) {
        self.pacer.committed(cx.now, cx.replica.commit().index, cx.replica.sync_time(), cx.crowding);
        if has_answered
            && let Some((left, followers)) = self.pacer.announce(cx.now, cx.replica.starved_voters())
        {
            cx.forwarder.announce_beat(left, followers, cx.now);
        }
    }

    /// Until when read indexes are kept for the answers of the batch that is under way, if they are.
    fn reads_wait_until(&self, cx: &Context) -> Option<Time> {
        Some(self.pacer.reads_wait_until())
            .filter(|&until| !self.read_index_requests.is_empty() && cx.now < until)
    }

    /// Takes the place of `step` while this leadership has no majority.
    pub fn stand_by(&mut self, cx: &mut Context) {
        // This is every step of a node that may have thousands of replies waiting.
        if !std::mem::replace(&mut self.is_standing_by, true) {
            self.turn_away(cx);
        }
        self.read_index_requests.clear();
        self.clock.iter_mut().for_each(|clock| clock.stand_still(cx.now));
        self.wake = Time::MAX;
    }

    /// Returns the answers that depend on what becomes of entries.
    pub fn close(mut self, cx: &mut Context) -> VecDeque<PendingReply> {
        self.turn_away(cx);
        if let Some(speculative) = self.speculative {
            cx.out.discard(speculative);
        }
        self.pending
    }

    /// Whatever has written nothing can be asked of the next leader.
    fn turn_away(&mut self, cx: &mut Context) {
        let harmless: VecDeque<PendingReply>;
        (self.pending, harmless) = take(&mut self.pending).into_iter().partition(|pending| pending.wrote);
        self.queue.bytes = self.queue.in_background.map_or(0, |(_, weight)| weight);
        let queued = take(&mut self.queue.ready).into_iter().chain(take(&mut self.queue.parked));
        let queued = queued.chain(take(&mut self.lanes).into_writes()).map(|work| work.id);
        let huge = take(&mut self.huge);
        let queued = queued.chain(huge.writes().map(|work| work.id));
        for id in
            harmless.into_iter().map(|pending| pending.id).chain(queued).chain(self.unlogged.take_calls())
        {
            cx.forwarder.respond(id, ForwardResponse::NotExecuted);
        }
    }

    /// Returns whether any write was answered.
    fn release(&mut self, cx: &mut Context) -> bool {
        let (commit, confirmed) = (cx.replica.commit(), cx.replica.confirmed());
        self.promises.handle_confirmed(confirmed);
        // As in Raft, the commit index may be behind until then.
        if commit.leader_id != self.leader_id {
            return false;
        }
        let pending_before = self.pending.len();
        self.unlogged.release(confirmed, cx);
        while let Some(pending) = self.pending.pop_front_if(|pending| pending.is_due(commit.index, confirmed))
        {
            let response = match pending.result {
                Ok(WireReply::Kv(response))
                    if matches!(
                        response.outcome,
                        Outcome::Granted { .. } | Outcome::Renewed { ttl_seconds: 1.. }
                    ) =>
                {
                    let led_for = self.promises.led_for(pending.index).unwrap_or(Duration::ZERO);
                    ForwardResponse::Promised { response, led_for }
                }
                result => ForwardResponse::Done(result),
            };
            cx.forwarder.respond(pending.id, response);
        }
        let has_answered = self.pending.len() < pending_before;
        if !has_answered && self.reads_wait_until(cx).is_some() {
            return false;
        }
        while let Some((id, _)) =
            self.read_index_requests.pop_front_if(|(_, asked)| is_confirmed(*asked, confirmed))
        {
            cx.forwarder.respond(id, ForwardResponse::ReadIndex(commit.index));
        }
        has_answered
    }

    fn follow_state(&mut self, cx: &mut Context) {
        // A cold state is not verified. If an entry under it were lost, `caulk recover` would give up every later write.
        let Some(state) = cx.applier.warm_state() else {
            self.speculative = None;
            return;
        };
        self.inherit(state, cx);
        if state.at.leader_id != self.leader_id {
            return self.clock.iter_mut().for_each(|clock| clock.stand_still(cx.now));
        }
        while self.effects.pop_front_if(|(index, _)| *index <= state.at.index).is_some() {}
        self.unlogged.forget_grants(state.at.index, self.proposed);
        if self.lacks_store() && state.at.index >= self.proposed {
            self.speculative = Some(self.unlogged.add_to(state.store.clone()));
        }
        if self.speculative.as_ref().unwrap_or(&state.store).lease_count() > 0 {
            cx.replica.compare_clocks();
        }
        let gain = cx.replica.clock_gain();
        let clock =
            self.clock.get_or_insert_with(|| LeaseClock::resume(&state.store, cx.config, gain, cx.now));
        clock.allow_for(gain, cx.replica.congestion());
        if let Some(speculative) = &self.speculative {
            clock.renewed_until = speculative.next_deadline().filter(|_| !self.unlogged.is_empty());
        }
        clock.advance(&state.store, cx.replica.confirmed(), cx.replica.missed_a_member_at(), cx.now);
        self.promises.committed(cx.replica.commit().index, |began| clock.is_prompt(began));
        (clock.spares_from, clock.passes_over) = (self.promises.oldest(), self.huge.leases());
        if let Some(speculative) = &self.speculative {
            clock.confirm_if_late(speculative, || cx.replica.request_confirmation());
            if clock.is_ending_a_crowd(speculative) {
                cx.replica.handle_leaders_work();
            }
        }
    }

    pub fn lease_keeping(&self) -> Option<LeaseKeeping<'_>> {
        let store = self.speculative.as_ref()?;
        Some(LeaseKeeping { leader_id: self.leader_id, renewals: self.promises.count, store })
    }

    fn lacks_store(&self) -> bool {
        self.speculative.is_none() && self.queue.in_background.is_none()
    }

    fn batch_due(&self, cx: &Context) -> Time {
        self.batch_wanted(cx).max(self.behind_the_clock_at)
    }

    fn batch_wanted(&self, cx: &Context) -> Time {
        let (Some(speculative), Some(clock)) = (&self.speculative, &self.clock) else { return Time::MAX };
        let has_writes = !self.queue.ready.is_empty();
        if has_writes && self.queue.bytes as u64 >= IO_UNITS_PER_BATCH * cx.config.io_unit_bytes {
            return Time::ZERO;
        }
        let (congestion, longest) = (cx.replica.congestion(), cx.config.election_timeout / 2);
        if has_writes
            && let Some(due) = self.pacer.due_for_few(cx.now, self.queue.ready.len(), congestion, longest)
        {
            return due;
        }
        let has_housekeeping = cx.replica.era().is_news_to(speculative)
            || speculative.leaps_in_doubt() > 0
            || builder::trim_point(speculative, cx).is_some()
            || self.promises.due().len() > 0
            || self.huge.is_due(cx.replica);
        let wanted = if has_writes || has_housekeeping { Time::ZERO } else { clock.due(speculative) };
        wanted.max(self.pacer.due(self.queue.log_bytes(), self.proposed > cx.replica.commit().index))
    }
}
