//! Reads that run on this node.
//!
//! A linearizable read must see every write that was acknowledged before it arrived. So the node asks the
//! leader for a *read index* (its commit index, once a quorum has confirmed that it still leads), and waits for
//! its own state to reach that. Only a request that was sent after the read arrived will do. One request is out
//! at a time, and serves every read that came before it was sent.
//!
//! A serializable read needs no read index, once the node has *caught up*: its state has reached one read index since
//! the process began. Until then the state may be of any age, because a node that starts replays its log. It would
//! let in a user who was deleted months ago, or anybody at all if it is from before authentication was turned on.

use super::super::applier::Applier;
use super::super::forwarder::{ForwardRequest, WireReply};
use super::super::history::History;
use super::super::state::State;
use super::super::view_turns::Asker;
use super::super::views::{self, Extent, Found};
use super::super::{Context, Finished};
use super::effort::{Effort, ReadResult};
use super::kind::Read;
use super::lookups::Lookups;
use super::peer_answers::{PeerAnswers, large_size};
use super::read_jobs::{ReadJobs, Work};
use super::tails::Tails;
use super::turns::Turns;
use super::{Call, Caller, Calls, Stage};
use crate::api::{Error, Origin, Reply, Request, Snapshot, Verdict};
use crate::job::Priority;
use crate::redo::RedoPage;
use caulk_consensus::{Index, Time, Version};
use caulk_kv::{Absent, AuthQuery, Command, Cost, Meter};
use caulk_storage::ReadError;
use std::collections::{BTreeMap, VecDeque};

/// Blocked reads are tried by [`Turns`] for so long, and then for as long in the order of arrival.
const ORDER_LASTS_MS: u128 = 7;

/// The lists may name calls that have since moved on, so a call's own stage is what counts.
#[derive(Default)]
pub(super) struct Reads {
    /// Calls that wait for a read index, each after the sequence number of the first request that will do for
    /// it.
    asking: VecDeque<(u64, u64)>,
    /// The sequence number of the last request for a read index,
    last_seq: u64,
    /// and when that was sent, while it is unanswered.
    asked_at: Option<Time>,
    /// The first read index that this node was given. It asks for that unprompted.
    first_index: Option<Index>,
    /// The last one, and when it came.
    last_index: Option<(Index, Time)>,
    /// That of the newest request that has been answered, after its sequence number.
    newest_answered: Option<(u64, Index)>,
    /// The watches want one, though no read does.
    is_wanted: bool,
    /// Requests up to this one were about a history that a forced recovery has replaced.
    void_seq: u64,
    applying: Vec<u64>,
    blocked: Vec<u64>,
    /// Something that blocked reads wait for may have happened.
    woken: bool,
    /// The state was too slow in reaching this entry. Until it has, reads go straight to the leader.
    lagging: Index,
    /// A new request for a read index, or a look at `applying`, is wanted without delay.
    due: bool,
    jobs: ReadJobs,
    pub lookups: Lookups,
    pub tails: Tails,
    turns: Turns,
    peer_answers: PeerAnswers,
    /// What reads have cost the node's own thread in this step.
    pub step_visits: usize,
}

impl Reads {
    pub fn is_due(&self) -> bool {
        self.due || self.woken
    }

    pub fn deadline(&self) -> Time {
        self.peer_answers.deadline()
    }

    /// The request that is out may never be answered, so the next need not wait for it.
    pub fn ask_afresh(&mut self) {
        self.asked_at = None;
    }

    /// Sequence numbers go on, so that an old response cannot be taken for a new one.
    pub fn reset(&mut self) {
        *self = Reads { last_seq: self.last_seq, void_seq: self.last_seq, ..Reads::default() };
    }

    pub fn tidy(&mut self, calls: &BTreeMap<u64, Call>) {
        self.asking.retain(|(_, number)| {
            calls.get(number).is_some_and(|call| call.stage == Stage::AwaitingReadIndex)
        });
        self.jobs.retain_waiting(|number| calls.contains_key(number));
    }
}

impl Call {
    pub(super) fn read(&self) -> &Read {
        self.kind.read().expect("it was routed as a read")
    }

    pub(super) fn read_mut(&mut self) -> &mut Read {
        self.kind.read_mut().expect("it was routed as a read")
    }

    pub(super) fn is_serializable(&self) -> bool {
        matches!(*self.request, Request::Kv { serializable: true, .. })
            && !self.kind.read().is_some_and(|read| read.denied_when_stale)
    }

    /// Whether it has waited for the links for so long that its own node has asked again, or has served it.
    pub(super) fn is_superseded(&self, cx: &Context) -> bool {
        let Caller::Peer(id) = self.caller else { return false };
        self.read().awaits_links && cx.now >= self.arrived + cx.config.election_timeout * id.attempt
    }

    /// Whether it needs values that are still on the disk. One that needs them all waits for the state to be warm.
    fn awaits_values(&self, applier: &Applier) -> bool {
        let needs_all =
            matches!(*self.request, Request::Snapshot | Request::Kv { command: Command::Hash(_), .. });
        applier.is_cold() && (needs_all || self.read().awaits.as_ref().is_some_and(|it| !it.is_filled()))
    }

    /// A backup is too large to travel, and a hash is asked of one node to compare it with others.
    /// Whoever asks whether keys may be read is about to watch them here.
    fn is_only_for_here(&self) -> bool {
        matches!(
            *self.request,
            Request::Snapshot
                | Request::ReadRedo { .. }
                | Request::Kv {
                    command: Command::Hash(_) | Command::AuthQuery(AuthQuery::RequireRead(_)),
                    ..
                }
        )
    }
}

impl Calls {
    /// Whether the state has everything that was committed before this process began.
    pub fn has_caught_up(&self, applier: &Applier) -> bool {
        applier.state().zip(self.reads.first_index).is_some_and(|(state, first)| state.at.index >= first)
    }

    /// When a leader last said that nothing was committed beyond `at`.
    pub fn last_known_current(&self, at: Index) -> Option<Time> {
        self.reads.last_index.filter(|&(index, _)| index <= at).map(|(_, when)| when)
    }

    /// The answer shows in [`Calls::last_known_current`].
    pub fn ask_whether_current(&mut self) {
        (self.reads.is_wanted, self.reads.due) = (true, true);
    }

    /// The sequence number that the next request for a read index will have.
    pub fn next_read_seq(&self) -> u64 {
        self.reads.last_seq + 1
    }

    /// The newest request for a read index that has been answered, and its answer.
    pub fn last_read_index(&self) -> Option<(u64, Index)> {
        self.reads.newest_answered
    }

    pub fn note_origin(&mut self, number: u64, Origin { seen, share }: Origin) {
        let call = self.calls.get_mut(&number).expect("it was just admitted");
        call.share = share;
        if let Some(read) = call.kind.read_mut() {
            read.seen = seen.unwrap_or(read.seen);
        }
    }

    pub(super) fn route_read(&mut self, number: u64, leading: bool, cx: &mut Context) {
        let call = self.calls.get_mut(&number).expect("it is being routed");
        // With no leader, the state may never get as far as an answer that was passed on to another connection.
        if call.is_serializable() && self.leader.is_none() && call.read().seen < call.read().shown {
            let read = call.read_mut();
            (read.shown, read.failed_here) = (read.seen, false);
        }
        let call = &self.calls[&number];
        let state = cx.visible_state().filter(|_| !call.read().failed_here);
        let keeping_up =
            cx.applier.is_loaded() && state.is_some_and(|state| state.at.index >= self.reads.lagging);
        let serializable = call.is_serializable() && self.has_caught_up(cx.applier);
        if serializable && (keeping_up || state.is_some() && self.leader.is_none()) {
            self.enter(number, Stage::Applying(Index(0)), cx);
            self.reads.applying.push(number);
        } else if call.read().too_large && !leading && (state.is_none() || !cx.applier.is_loaded()) {
            self.await_own_state(number, cx);
        } else if !(keeping_up || leading || call.is_only_for_here() || call.read().too_large) {
            self.forward(number, ForwardRequest::Read, cx);
        } else if self.leader.is_some() {
            self.enter(number, Stage::AwaitingReadIndex, cx);
            self.reads.asking.push_back((self.reads.last_seq + 1, number));
        } else {
            self.hold(number, cx);
        }
    }

    /// The leader cannot send the answer, and this node cannot yet make it. One that has just started soon can, so the call
    /// stays held, and is tried here at each sweep.
    fn await_own_state(&mut self, number: u64, cx: &mut Context) {
        let call = self.calls.get_mut(&number).expect("it is being routed");
        call.read_mut().failed_here = false;
        // Later it would count as late, and cost its client room in the node.
        if cx.now >= call.arrived + cx.config.request_timeout / 2 {
            self.finish(number, Err(Error::TooLargeToForward), cx);
        }
    }

    pub(super) fn request_read_index(&mut self, cx: &mut Context) {
        self.reads.due = false;
        let awaited =
            self.reads.asked_at.is_some_and(|asked_at| cx.now < asked_at + cx.config.heartbeat_interval);
        let wanted =
            !self.reads.asking.is_empty() || self.reads.is_wanted || self.reads.first_index.is_none();
        // Asked for now, it would come no sooner, and would not do for the reads that arrive until the beat.
        let is_early = cx.forwarder.intake.is_between_beats(cx.now);
        if let Some(leader) = self.reachable_leader(cx).filter(|_| wanted && !awaited && !is_early) {
            self.reads.last_seq += 1;
            (self.reads.asked_at, self.reads.is_wanted) = (Some(cx.now), false);
            cx.forwarder.ask(leader, self.reads.last_seq, 0, ForwardRequest::ReadIndex);
        }
    }

    pub(super) fn handle_read_index(&mut self, read_seq: u64, index: Index, cx: &mut Context) {
        if read_seq > self.reads.void_seq {
            self.reads.first_index.get_or_insert(index);
            self.reads.last_index = Some((index, cx.now));
            self.reads.newest_answered = self.reads.newest_answered.max(Some((read_seq, index)));
        }
        while let Some((_, number)) = self.reads.asking.pop_front_if(|(first, _)| *first <= read_seq) {
            if self.calls.get(&number).is_some_and(|call| call.stage == Stage::AwaitingReadIndex) {
                self.enter(number, Stage::Applying(index), cx);
                self.reads.applying.push(number);
            }
        }
        // Over a long link a request is repeated before its answer comes. The next read must not wait for that repeat.
        if read_seq == self.reads.last_seq || self.reads.asking.is_empty() {
            self.reads.asked_at = None;
            self.reads.due = !self.reads.asking.is_empty();
        }
    }

    /// The state is taking too long to reach `index`, or the revision that this node has already shown.
    pub(super) fn handle_lag(&mut self, number: u64, index: Index, cx: &mut Context) {
        self.reads.lagging = self.reads.lagging.max(index);
        let call = self.calls.get_mut(&number).expect("it is being swept");
        call.read_mut().failed_here = index == Index(0);
        // One that no other node can serve keeps its read index. A node that stays behind would never reach the newest.
        let must_stay = call.is_only_for_here() || call.read().too_large && cx.applier.is_loaded();
        if !must_stay || call.read().failed_here || call.is_abandoned || self.leader.is_none() {
            self.try_again(number, cx);
        }
    }

    pub fn unblock(&mut self) {
        self.reads.woken = true;
    }

    pub fn serve_reads(&mut self, cx: &mut Context) {
        let mut woken = std::mem::take(&mut self.reads.woken);
        while let Some((number, reply)) = self.reads.peer_answers.poll(cx.now) {
            if self.is_running(number) {
                self.finish(number, Ok(reply), cx);
            }
        }
        woken |= self.reads.peer_answers.wakes(cx.now);
        self.reads.step_visits = 0;
        let mut numbers = std::mem::take(&mut self.reads.applying);
        numbers.splice(..0, self.wake_tails(cx));
        if woken {
            let mut blocked = std::mem::take(&mut self.reads.blocked);
            blocked.sort();
            if (cx.now.as_millis() / ORDER_LASTS_MS).is_multiple_of(2) {
                blocked
                    .sort_by_cached_key(|number| self.reads.turns.place(self.calls.get(number)?.address()));
            }
            numbers.splice(..0, blocked);
        }
        while let Some(number) = self.reads.jobs.next(cx.has_bulky_entry()) {
            self.try_read(number, cx);
        }
        numbers.into_iter().for_each(|number| self.try_read(number, cx));
        cx.views.forget_news();
        self.start_lookups(cx);
    }

    fn try_read(&mut self, number: u64, cx: &mut Context) {
        let Some(call) = self.calls.get(&number) else { return };
        let fit = |state: &&State| state.store.revision() >= call.read().shown;
        match (call.stage, cx.visible_state().filter(fit)) {
            (Stage::Applying(index), Some(state)) if state.at.index >= index => self.serve(number, state, cx),
            (Stage::Applying(_), _) => self.reads.applying.push(number),
            (Stage::Blocked, Some(state)) if cx.applier.is_loaded() => self.serve(number, state, cx),
            (Stage::Blocked, _) => self.try_again(number, cx),
            _ => {}
        }
    }

    fn serve(&mut self, number: u64, state: &State, cx: &mut Context) {
        let call = &self.calls[&number];
        let effort = call.read().effort;
        let for_peer = matches!(call.caller, Caller::Peer(_));
        if call.awaits_values(cx.applier) {
            return self.block(number, cx);
        }
        if call.read().awaits_view.as_deref().is_some_and(|(keys, at)| cx.views.has_nothing_for(keys, *at)) {
            return self.block(number, cx);
        }
        if for_peer
            && (call.read().awaits_links || effort > Effort::Inline)
            && !self.reads.peer_answers.has_room(cx.now)
        {
            return self.await_links(number, cx);
        }
        // A command is checked as a part of reading it. Any other request takes one look at each role.
        if !matches!(*call.request, Request::Kv { .. })
            && let Err(error) =
                call.request.authorize(&call.credential, &state.store, &mut Meter::new(Cost::UNLIMITED))
        {
            return self.deny(number, error, cx);
        }
        match *call.request {
            Request::Kv { ref command, .. } if effort == Effort::Inline => {
                let result = effort.read(
                    &state.store,
                    &call.credential,
                    command,
                    &call.read().views,
                    for_peer,
                    &mut self.reads.step_visits,
                );
                self.conclude(number, result, cx);
            }
            Request::Kv { ref command, .. } => {
                let work = if effort == Effort::Long { Work::Long } else { Work::Short };
                if !self.reads.jobs.has_one_for(work, false) {
                    return self.await_job(number, work, cx);
                }
                let (command, store, views) =
                    (command.clone(), state.store.clone(), call.read().views.clone());
                let credential = call.credential.clone();
                let read = move || effort.read(&store, &credential, &command, &views, for_peer, &mut 0);
                self.start_job(number, work, read, cx);
            }
            Request::Snapshot => {
                let (chunks, burden) =
                    state.backups.begin(&state.store, cx.config.chunk_bytes, call.share.clone());
                let (version, revision, entry) =
                    (cx.replica.version(), state.store.revision(), state.at.into());
                self.reply(
                    number,
                    Reply::Snapshot(Snapshot { version, revision, entry, chunks, burden }),
                    cx,
                );
            }
            Request::ReadRedo { after: Some(after) } if after != state.at.into() => {
                let version = cx.replica.version();
                let reply = |page| WireReply::RedoPage(Box::new(page));
                self.read_history(
                    number,
                    after.index,
                    move |log| Ok(log.redo_page(after, version)?.map(reply)),
                    cx,
                );
            }
            Request::ReadRedo { .. } => {
                let (version, revision) = (cx.replica.version(), Some(state.store.revision()));
                let end = RedoPage {
                    version,
                    entries: Vec::new(),
                    last: state.at.into(),
                    revision,
                    more: false,
                    stated: None,
                };
                self.finish(number, Ok(WireReply::RedoPage(Box::new(end))), cx);
            }
            Request::ReadLog { from, after: None, .. }
                if from > cx.replica.trim().index && may_have_been_used_before(from, &state.store) =>
            {
                self.finish(number, Err(Error::IndexAlone), cx);
            }
            Request::ReadLog { from, after, wait, .. }
                if from > state.last_record.max(cx.replica.trim().index) =>
            {
                self.read_at_end(number, (from, after), wait, state, cx)
            }
            Request::ReadLog { from, after, limit, wait: true }
                if !for_peer && from > cx.replica.trim().index =>
            {
                self.tail(number, (from, after), limit, state, cx)
            }
            Request::ReadLog { from, after, limit, .. } => {
                self.read_history(number, from, move |log| log.records(from, after, limit, drop), cx)
            }
            Request::Check(receipt) => {
                let trimmed = match cx.replica.version() >= Version::FIFTH {
                    true => WireReply::Trimmed {
                        has_outlasted_recoveries: cx.replica.has_kept_trimmed(receipt, Some(&state.store)),
                    },
                    false => WireReply::Checked(Verdict::Trimmed),
                };
                let reply =
                    |verdict| if verdict == Verdict::Trimmed { trimmed } else { WireReply::Checked(verdict) };
                self.read_history(number, receipt.index, move |log| Ok(Ok(reply(log.check(receipt)?))), cx);
            }
            // A node that has opened its disk again knows of less that is committed than its state has.
            Request::ListMembers => match cx.replica.committed_configuration() {
                Some(members) if cx.replica.commit().index >= state.at.index => {
                    self.finish(number, Ok(WireReply::Members(members)), cx)
                }
                _ => self.fail_here(number, cx),
            },
            Request::Append { .. }
            | Request::MoveLeader(_)
            | Request::ChangeMembers(_)
            | Request::ChangeMembersIf(..) => {
                unreachable!("not routed as reads")
            }
        }
    }

    fn deny(&mut self, number: u64, error: Error, cx: &mut Context) {
        let call = self.calls.get_mut(&number).expect("it is being served");
        if call.is_serializable() {
            call.read_mut().denied_when_stale = true;
            self.try_again(number, cx);
        } else {
            self.finish(number, Err(error), cx);
        }
    }

    pub(super) fn read_history(
        &mut self,
        number: u64,
        near: Index,
        read: impl FnOnce(History) -> Result<Result<WireReply, Error>, ReadError> + Send + 'static,
        cx: &mut Context,
    ) {
        self.start_log_job(number, near, move |log| read(log).map(ReadResult::Done), cx)
    }

    pub(super) fn start_log_job(
        &mut self,
        number: u64,
        near: Index,
        read: impl FnOnce(History) -> Result<ReadResult, ReadError> + Send + 'static,
        cx: &mut Context,
    ) {
        if !self.reads.jobs.has_one_for(Work::Log, cx.has_bulky_entry()) {
            return self.await_job(number, Work::Log, cx);
        }
        let call = &self.calls[&number];
        if matches!((call.caller, &*call.request), (Caller::Peer(_), Request::ReadLog { .. }))
            && !self.reads.peer_answers.has_room(cx.now)
        {
            return self.await_links(number, cx);
        }
        let Some(history) = History::near(near, cx) else { return self.fail_here(number, cx) };
        self.start_job(number, Work::Log, move || read(history).unwrap_or_else(ReadResult::Unreadable), cx);
    }

    fn await_job(&mut self, number: u64, work: Work, cx: &Context) {
        self.reads.jobs.wait(number, self.calls[&number].address(), work);
        self.enter(number, Stage::Blocked, cx);
    }

    fn start_job(
        &mut self,
        call: u64,
        work: Work,
        read: impl FnOnce() -> ReadResult + Send + 'static,
        cx: &mut Context,
    ) {
        self.reads.turns.note_served(self.calls[&call].address());
        self.reads.jobs.begin(call, work);
        self.enter(call, Stage::Running, cx);
        cx.out.spawn("read", Priority::Client, move |_| Finished::Read { call, result: read() });
    }

    pub fn finish_read(&mut self, number: u64, result: ReadResult, cx: &mut Context) {
        self.reads.jobs.end(number);
        self.reads.tails.pages.reading.retain(|&(other, _)| other != number);
        self.unblock();
        self.take_result(number, result, cx);
    }

    /// From a job.
    pub(super) fn take_result(&mut self, number: u64, result: ReadResult, cx: &mut Context) {
        if let ReadResult::Unreadable(ReadError::Suspect(suspect)) = result {
            cx.replica.handle_suspect(suspect);
        }
        if self.is_running(number) {
            self.conclude(number, result, cx);
        }
    }

    pub(super) fn is_running(&self, number: u64) -> bool {
        self.calls.get(&number).is_some_and(|call| call.stage == Stage::Running)
    }

    pub(super) fn answer(&mut self, number: u64, reply: WireReply, cx: &mut Context) {
        let call = &self.calls[&number];
        self.reads.tails.note_answer(&call.request, &reply);
        if matches!(call.caller, Caller::Peer(_))
            && let Some(bytes) = large_size(&reply)
        {
            if !self.reads.peer_answers.has_room(cx.now) {
                return match call.stage {
                    Stage::Running => self.reads.peer_answers.keep(number, reply, bytes),
                    _ => self.await_links(number, cx),
                };
            }
            self.reads.peer_answers.spend(bytes, cx.now);
            self.reads.turns.note_served(call.address());
        }
        self.finish(number, Ok(reply), cx);
    }

    fn await_links(&mut self, number: u64, cx: &Context) {
        self.calls.get_mut(&number).expect("it is being served").read_mut().awaits_links = true;
        self.block(number, cx);
    }

    fn conclude(&mut self, number: u64, result: ReadResult, cx: &mut Context) {
        self.calls.get_mut(&number).expect("it is being served").read_mut().awaits_view = None;
        match result {
            ReadResult::Done(Ok(reply)) => self.answer(number, reply, cx),
            ReadResult::Tailed(reply, page) => {
                self.reads.tails.pages.keep(page, cx.config.io_unit_bytes);
                self.answer(number, reply, cx)
            }
            ReadResult::Done(Err(error)) => self.finish(number, Err(error), cx),
            ReadResult::Denied(error) => self.deny(number, error, cx),
            ReadResult::Unreadable(_) => self.fail_here(number, cx),
            ReadResult::NeedsEffort(effort) => {
                self.calls.get_mut(&number).expect("it is being served").read_mut().effort = effort;
                self.block(number, cx);
                self.unblock();
            }
            ReadResult::Absent(absent) => self.await_values(number, absent, cx),
            ReadResult::Needs(keys, revision) => {
                let held = &self.calls[&number].read().views;
                let (at_hand, holds_none) =
                    (views::at_hand(&keys, revision, Some(held), cx), held.is_empty());
                if at_hand.is_none() && holds_none && self.await_lookup(number, &keys, cx) {
                    return;
                }
                let call = &self.calls[&number];
                let (extent, held) = (Extent::of(&call.request), &call.read().views);
                let (jobs, is_page) = (cx.views.jobs(), held.iter().any(|view| view.lists(&keys, revision)));
                let make = || {
                    views::make(&keys, revision, (Asker::Read, extent), Some(held), call.share.as_ref(), cx)
                };
                let found = at_hand.map_or_else(make, Found::Ready);
                if cx.views.jobs() > jobs {
                    self.reads.turns.note_served(call.address());
                }
                match found {
                    Found::Ready(view) => {
                        self.calls.get_mut(&number).expect("it is being served").read_mut().views.push(view);
                        self.block(number, cx);
                        self.unblock();
                    }
                    Found::Refused(error) => self.finish(number, Err(error), cx),
                    Found::Later => {
                        let read = self.calls.get_mut(&number).expect("it is being served").read_mut();
                        read.awaits_view = (!is_page).then(|| Box::new((keys, revision)));
                        self.block(number, cx)
                    }
                    Found::Unavailable => self.fail_here(number, cx),
                }
            }
        }
    }

    /// A follower's disk is better spent on warming, so it leaves the read to the leader if it can.
    fn await_values(&mut self, number: u64, absent: Absent, cx: &mut Context) {
        let follows = self.leader.is_some_and(|(leader, _)| leader != cx.replica.me());
        let call = self.calls.get_mut(&number).expect("it is being served");
        let may_leave =
            matches!(call.caller, Caller::Client(_)) && !call.is_only_for_here() && !call.read().too_large;
        if !cx.applier.is_cold() {
            // It ran on a state, or has a view, from when that was cold.
            call.read_mut().views.clear();
            self.unblock();
        } else if follows && may_leave && !call.is_serializable() {
            return self.forward(number, ForwardRequest::Read, cx);
        } else {
            call.read_mut().awaits = Some(absent.clone());
            cx.out.absent.push(absent);
        }
        self.block(number, cx);
    }

    pub(super) fn block(&mut self, number: u64, cx: &Context) {
        self.enter(number, Stage::Blocked, cx);
        self.reads.blocked.push(number);
    }

    /// This node cannot read what the call needs, so it forwards the call to the leader. If it is the leader
    /// itself, it tries again after a pause, in which it may repair the damage or step down.
    fn fail_here(&mut self, number: u64, cx: &Context) {
        let call = self.calls.get_mut(&number).expect("it is being served");
        if std::mem::replace(&mut call.read_mut().failed_here, true) {
            self.enter(number, Stage::Held, cx);
        } else {
            self.try_again(number, cx);
        }
    }
}

/// Whether a reader that resumes `from` this index may have read entries that a forced recovery has given up.
fn may_have_been_used_before(from: Index, store: &caulk_kv::Store) -> bool {
    store.era() > 0 || store.resumptions().iter().any(|it| from.0 > it.kept_to + 1)
}
