//! The upper half of a node: requests become entries, and entries become state.
//!
//! Any node takes any request, and keeps it in [`calls`] until it is answered. A write goes by [`post`] to the
//! [`leader`], whose [`office`] executes it ahead of the log, proposes its effects, and sends back the response
//! once they are committed. Every node's [`applier`] applies committed effects to its [`state`]. A read asks
//! the leader only how far the log is committed, and runs here; a node that cannot run it forwards that too.
//! [`watches`] follow the state, and whatever is older than memory holds is read from [`history`].

mod applier;
mod calls;
mod history;
mod leader;
mod lease_clock;
mod office;
mod order;
mod outbox;
mod pasts;
mod post;
mod state;
mod watches;

use crate::api::{Error, Output, Request, RequestId, StreamId};
use crate::config::Config;
use crate::job::Done;
use crate::log::{Era, Replica};
use crate::status::Status;
use applier::{Applier, Progress};
use bytes::Bytes;
use calls::{Caller, Calls, ReadResult};
use caulk_consensus::{EntryId, Member, Time};
use caulk_kv::{Past, WatchRequest};
use caulk_storage::ReadError;
use leader::Leader;
use office::Drafting;
use outbox::Outbox;
use pasts::Pasts;
use post::{Letter, Post, Question};
use state::State;
use watches::{CaughtUp, Watches};

pub struct Service {
    config: Config,
    /// The replica's, as last seen.
    era: Option<Era>,
    applier: Applier,
    calls: Calls,
    leader: Leader,
    watches: Watches,
    pasts: Pasts,
    post: Post,
    out: Outbox,
}

/// What the calls, the leader and the watches all work with.
struct Context<'a> {
    config: &'a Config,
    now: Time,
    replica: &'a mut Replica,
    applier: &'a Applier,
    pasts: &'a mut Pasts,
    post: &'a mut Post,
    out: &'a mut Outbox,
}

/// The result of one of the service's jobs.
enum Finished {
    Applying(Progress),
    Batch(Box<Drafting>),
    Read { call: u64, result: ReadResult },
    Past(Result<Past, ReadError>),
    CatchUp(CaughtUp),
}

/// The parts that act on requests.
struct Actors<'a> {
    calls: &'a mut Calls,
    leader: &'a mut Leader,
    watches: &'a mut Watches,
}

impl Service {
    pub fn new(config: Config, seed: u64) -> Service {
        Service {
            era: None,
            applier: Applier::new(),
            calls: Calls::default(),
            leader: Leader::default(),
            watches: Watches::new(&config),
            pasts: Pasts::default(),
            post: Post::new(config.me, seed),
            out: Outbox::default(),
            config,
        }
    }

    pub fn handle_parcel(&mut self, from: Member, parcel: Bytes, replica: &mut Replica) {
        let (mut actors, mut cx) = self.enter(replica);
        actors.calls.handle_heard(from);
        for letter in cx.post.open(from, &parcel, cx.now) {
            actors.deliver(letter, &mut cx);
        }
    }

    pub fn handle_link(&mut self, peer: Member, up: bool, replica: &mut Replica) {
        let (actors, mut cx) = self.enter(replica);
        if up { actors.calls.handle_heard(peer) } else { actors.calls.handle_link_down(peer, &mut cx) }
    }

    pub fn handle_request(&mut self, id: RequestId, request: Request, replica: &mut Replica) {
        let (actors, mut cx) = self.enter(replica);
        actors.calls.admit(Caller::Client(id), request.into(), &mut cx);
    }

    pub fn handle_watch(&mut self, stream: StreamId, request: WatchRequest, replica: &mut Replica) {
        let (actors, mut cx) = self.enter(replica);
        actors.watches.handle_request(stream, request, &mut cx);
    }

    pub fn handle_watch_sent(&mut self, stream: StreamId, weight: u64) {
        self.watches.handle_sent(stream, weight);
    }

    pub fn handle_watch_closed(&mut self, stream: StreamId) {
        self.watches.forget(stream);
    }

    pub fn handle_done(&mut self, done: Done, replica: &mut Replica) {
        self.follow_era(replica);
        match self.out.take(done) {
            None => {}
            Some(Finished::Applying(progress)) => {
                self.applier.finish(progress, &self.config, replica, &mut self.out)
            }
            Some(Finished::Batch(drafting)) => {
                let (actors, mut cx) = self.enter(replica);
                actors.leader.finish_batch(*drafting, &mut cx);
            }
            Some(Finished::Read { call, result }) => {
                let (actors, mut cx) = self.enter(replica);
                actors.calls.finish_read(call, result, &mut cx);
            }
            Some(Finished::Past(result)) => {
                self.pasts.finish(result, &self.config, replica);
                self.calls.unblock();
                self.leader.unblock();
            }
            Some(Finished::CatchUp(caught_up)) => {
                let (actors, mut cx) = self.enter(replica);
                actors.watches.finish_catch_up(caught_up, &mut cx);
            }
        }
    }

    pub fn step(&mut self, replica: &mut Replica) {
        self.follow_era(replica);
        if !(self.is_pressed(replica) && self.applier.put_off(replica)) {
            self.applier.step(&self.config, replica, &mut self.out, |entry| self.leader.take_effects(entry));
        }

        let (mut actors, mut cx) = self.enter(replica);
        actors.calls.step(&mut cx);
        actors.deliver_own_letters(&mut cx);
        actors.leader.step(&mut cx);
        actors.deliver_own_letters(&mut cx);
        actors.calls.serve_reads(&mut cx);
        actors.watches.step(&mut cx);
        cx.pasts.forget_unused(cx.out, cx.now);

        self.post.flush(&self.config, replica);
        self.applier.shrink_recent(&self.config);
        self.out.has_replied = false;
    }

    /// Whether writes wait for this step to end: for an answer, an acknowledgement or a batch to go out.
    fn is_pressed(&mut self, replica: &mut Replica) -> bool {
        let (actors, cx) = self.enter(replica);
        cx.replica.has_output() || cx.out.has_replied || actors.leader.is_pressed(&cx)
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.out.poll().or_else(|| self.watches.poll_output())
    }

    pub fn deadline(&self) -> Time {
        let parts =
            [self.applier.deadline(), self.calls.deadline(), self.leader.deadline(), self.watches.deadline()];
        parts.into_iter().fold(self.pasts.deadline(), Time::min)
    }

    /// The last entry applied to the state in memory.
    pub fn applied(&mut self, replica: &mut Replica) -> Option<EntryId> {
        self.follow_era(replica);
        self.applier.state().map(|state| state.at)
    }

    pub fn describe(&self, status: &mut Status) {
        status.loaded = self.applier.is_loaded();
        // A leader executes each write against its state.
        status.takes_writes &= status.loaded;
        status.watches = self.watches.count() as u64;
        status.pending_requests = self.calls.count() as u64;
        status.counters.requests_failed = self.out.requests_failed;
        if let Some(state) = self.applier.state() {
            status.applied_index = state.at.index.0;
            // A write can be answered a moment before it is applied.
            status.revision = state.store.revision().max(self.out.shown).0;
            status.keys = state.store.key_count();
            status.leases = state.store.lease_count();
            status.state_bytes = state.store.bytes();
        }
    }

    fn enter<'a>(&'a mut self, replica: &'a mut Replica) -> (Actors<'a>, Context<'a>) {
        let Service { config, applier, calls, leader, watches, pasts, post, out, .. } = self;
        (
            Actors { calls, leader, watches },
            Context { config, now: replica.now(), replica, applier, pasts, post, out },
        )
    }

    /// Once an operator has replaced the history, nothing that came from the old one may be used.
    fn follow_era(&mut self, replica: &mut Replica) {
        let era = replica.era();
        if self.era.replace(era).is_none_or(|old| old == era) {
            return;
        }
        let (actors, mut cx) = self.enter(replica);
        actors.calls.start_over(&mut cx);
        actors.leader.start_over(&mut cx);
        actors.watches.start_over(Error::LeaderChanged, &mut cx);
        self.out.start_over();
        self.applier = Applier::new();
        self.pasts = Pasts::default();
        replica.set_loaded(false);
    }
}

impl<'a> Context<'a> {
    /// The state, if clients may see it. After a ruling they may not until it has applied the era's first
    /// entry, for until then its revision is lower than some have seen.
    fn visible_state(&self) -> Option<&'a State> {
        self.applier.state().filter(|state| !self.replica.era().is_news_to(&state.store))
    }
}

impl Actors<'_> {
    fn deliver(&mut self, letter: Letter, cx: &mut Context) {
        match letter {
            Letter::Question { ticket, question: Question::Read(request), .. } => {
                self.calls.admit(Caller::Peer(ticket), request, cx);
            }
            Letter::Question { ticket, leader_id, question: Question::Write(order) } => {
                self.leader.handle_write(ticket, leader_id, order, cx);
            }
            Letter::Question { ticket, question: Question::Commit, .. } => {
                self.leader.handle_commit_question(ticket, cx)
            }
            Letter::Answer { ticket, answer } => self.calls.handle_answer(ticket, answer, cx),
        }
    }

    fn deliver_own_letters(&mut self, cx: &mut Context) {
        while let Some(letter) = cx.post.poll_own() {
            self.deliver(letter, cx);
        }
    }
}
