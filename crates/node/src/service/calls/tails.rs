//! Reads at the end of the log service, and above all Tails, of which tens of thousands may wait there.
//!
//! One that waits costs nothing until a record comes or its time is up. It then needs no read of the disk for itself: its place is
//! known from its last page, and one page serves all that a record has woken. See journal/idle-and-costly-callers.md.

use super::super::Context;
use super::super::forwarder::WireReply;
use super::super::history::History;
use super::super::state::State;
use super::effort::ReadResult;
use super::tail_pages::{Place, TailPage, TailPages};
use super::{Call, Calls, Stage};
use crate::api::{Receipt, Request};
use caulk_consensus::{EntryId, Index, Time};
use std::collections::BTreeMap;

const STRETCHES_RETAINED: u64 = 4;
/// After so much work in one step, further Tails wait for the next.
const VISITS_PER_STEP: usize = 65_536;
/// What any answer counts for.
const VISITS_PER_ANSWER: usize = 16;
/// Twice as many as a node has streams.
const MOST_CHECKED: usize = 65_536;

#[derive(Default)]
pub(super) struct Tails {
    /// The calls that wait for a record, and from where. They are `Blocked`, unless they have since ended.
    idle: BTreeMap<u64, Index>,
    /// The state's last entry and its `last_record`, as those last saw them.
    seen: Option<(EntryId, Index)>,
    /// The stretch of the log that the state is in, and when it came there. No tail waits on into the next stretch,
    /// or the trim could pass its place.
    stretch: (u64, Time),
    /// The newest receipts from which the log is known to lead on.
    checked: BTreeMap<Index, Receipt>,
    pub pages: TailPages,
}

impl Tails {
    fn may_wait(&self, call: &Call, cx: &Context) -> bool {
        call.arrived >= self.stretch.1 && cx.now < call.arrived + cx.config.request_timeout / 3
    }

    fn leads_on_from(&self, after: Option<Receipt>) -> bool {
        after.is_none_or(|after| self.checked.get(&after.index) == Some(&after))
    }

    /// This node has answered from its own log.
    pub fn note_answer(&mut self, request: &Request, reply: &WireReply) {
        if let (Request::ReadLog { after, wait: true, .. }, WireReply::Records { last, .. }) =
            (request, reply)
        {
            self.checked.extend([after, last].into_iter().flatten().map(|receipt| (receipt.index, *receipt)));
            while self.checked.len() > MOST_CHECKED {
                self.checked.pop_first();
            }
        }
    }
}

impl Calls {
    /// Takes those whose wait is over. Call it in every step, before any read is served.
    pub(super) fn wake_tails(&mut self, cx: &Context) -> Vec<u64> {
        let (tails, state) = (&mut self.reads.tails, cx.visible_state());
        let stretch =
            state.map_or(0, |state| state.at.end / (cx.config.retain_bytes / STRETCHES_RETAINED).max(1));
        if stretch != tails.stretch.0 {
            tails.stretch = (stretch, cx.now);
        }
        let before = std::mem::replace(&mut tails.seen, state.map(|state| (state.at, state.last_record)));
        let Some((state, (quiet_to, last_record))) = state.filter(|_| cx.applier.is_loaded()).zip(before)
        else {
            return std::mem::take(&mut tails.idle).into_keys().collect();
        };
        let mut woken = Vec::new();
        if state.last_record != last_record {
            for (number, _) in tails.idle.extract_if(.., |_, from| *from <= state.last_record) {
                let Some(call) = self.calls.get_mut(&number) else { continue };
                call.read_mut().no_record_to = Some(quiet_to);
                woken.push(number);
            }
        }
        // Calls are numbered in the order of their arrival.
        while let Some(&number) = tails.idle.keys().next()
            && self.calls.get(&number).is_none_or(|call| !tails.may_wait(call, cx))
        {
            tails.idle.pop_first();
            woken.push(number);
        }
        woken
    }

    /// No record lies at or after this place.
    pub(super) fn read_at_end(
        &mut self,
        number: u64,
        (from, after): Place,
        wait: bool,
        state: &State,
        cx: &mut Context,
    ) {
        let tails = &mut self.reads.tails;
        if wait && tails.may_wait(&self.calls[&number], cx) {
            tails.idle.insert(number, from);
            return self.enter(number, Stage::Blocked, cx);
        }
        let next = from.max(Index(state.at.index.0 + 1));
        let last = (next > from).then(|| Receipt::of(state.at, &cx.replica.eras(Some(&state.store))));
        let page = WireReply::Records { records: Vec::new(), next, last, more: false, lost: None };
        if tails.leads_on_from(after) || after.is_some_and(|after| after.is_of(state.at.into())) {
            self.answer(number, page, cx)
        } else {
            self.read_history(number, from, move |log| Ok(log.follows(after)?.map(|()| page)), cx)
        }
    }

    /// Of the Tails that stand at one place, one reads the log, and the others wait for its page.
    pub(super) fn tail(
        &mut self,
        number: u64,
        mut place: Place,
        limit: usize,
        state: &State,
        cx: &mut Context,
    ) {
        let (tails, visits) = (&mut self.reads.tails, &mut self.reads.step_visits);
        // Keys were written while they waited, so each began at a place of its own.
        if let Some(quiet_to) = self.calls[&number].read().no_record_to
            && (place.0..state.last_record).contains(&quiet_to.index)
            && tails.leads_on_from(place.1)
        {
            let receipt = Receipt::of(quiet_to, &cx.replica.eras(Some(&state.store)));
            place = (Index(quiet_to.index.0 + 1), Some(receipt));
        }
        if *visits >= VISITS_PER_STEP {
            self.unblock();
        } else if let Some(reply) =
            tails.pages.answer(place, limit, state.at.index, cx.config.io_unit_bytes, visits)
        {
            *visits += VISITS_PER_ANSWER;
            return self.answer(number, reply, cx);
        } else if tails.pages.reading.iter().all(|&(_, other)| other != place) {
            let read = move |log: History| {
                let mut passed = Vec::new();
                let result = log.records(place.0, place.1, limit, |entry| passed.push(entry))?;
                let page = result.as_ref().ok().and_then(|reply| TailPage::of(place, passed, reply));
                Ok(match (result, page) {
                    (Ok(reply), Some(page)) => ReadResult::Tailed(reply, page),
                    (result, _) => ReadResult::Done(result),
                })
            };
            self.start_log_job(number, place.0, read, cx);
            return self.reads.tails.pages.reading.extend(self.is_running(number).then_some((number, place)));
        }
        self.block(number, cx);
    }
}
