//! The upper half of a node: requests become entries, and entries become state. It knows nothing of votes or
//! repair.
//!
//! Any node takes any request, and keeps it in [`calls`] until it is answered.
//!
//! - A write goes through the [`forwarder`] to the [`leader`]. Its [`proposer`] executes the write at once,
//!   proposes the effects as an entry, and sends back the response when that is committed.
//! - Every node's [`applier`] applies committed effects to its [`state`].
//! - A linearizable read asks the leader for a read index, as in Raft, and then runs on this node's state. A
//!   node that cannot run the read forwards that too.
//! - [`watches`] follow the state. Whatever is older than memory holds is read from the log, by [`history`].
//! - A node starts from its [`index`], and reads the values afterwards.

mod applier;
mod backups;
mod calls;
mod commit_lag;
mod denials;
mod forwarder;
mod history;
mod index;
mod landmarks;
mod leader;
mod lease_clock;
mod lent_watchers;
mod load_meter;
mod lost_revisions;
mod outbox;
mod pacer;
#[cfg(test)]
mod packet_bytes;
mod proposer;
mod spill;
mod state;
mod stretch;
mod trimming;
mod view_turns;
mod views;
mod watches;
mod write_request;

use crate::api::{
    ClientAddress, Error, MemoryShare, MemoryShares, Origin, Output, Request, RequestId, StreamId,
};
use crate::config::Config;
use crate::job::Done;
use crate::log::{Era, Replica};
use crate::status::Status;
use applier::{Applier, Progress};
use bytes::Bytes;
use calls::{Caller, Calls, ReadResult, Searched};
use caulk_consensus::{EntryId, Member, Time};
use caulk_kv::{Credential, Revision, Store, WatchRequest, Watchers};
use caulk_storage::BulkGate;
use commit_lag::CommitLag;
use forwarder::{ForwardMessage, ForwardRequest, Forwarder};
use index::{Started, Warmed, Written};
use leader::Leader;
use outbox::Outbox;
use proposer::{BatchBuilder, Inheritance};
use state::State;
use std::sync::Arc;
use std::time::Duration;
use trimming::Sightings;
use views::{Rewound, ViewCache};
use watches::{CaughtUp, Watches};

pub struct Service {
    config: Config,
    /// The log's era, as last seen. A forced recovery changes it.
    era: Option<Era>,
    applier: Applier,
    calls: Calls,
    commit_lag: CommitLag,
    leader: Leader,
    watches: Watches,
    views: ViewCache,
    sightings: Sightings,
    /// When a leader next looks for holds, unless the number of leases changes from this.
    review_holds_at: (Time, u64),
    bulk_gate: Arc<BulkGate>,
    pub shares: Option<MemoryShares>,
    pub crowding: f64,
    forwarder: Forwarder,
    out: Outbox,
}

/// What the calls, the leader and the watches all work with.
struct Context<'a> {
    config: &'a Config,
    now: Time,
    replica: &'a mut Replica,
    applier: &'a Applier,
    views: &'a mut ViewCache,
    sightings: &'a Sightings,
    bulk_gate: &'a Arc<BulkGate>,
    shares: Option<&'a MemoryShares>,
    crowding: f64,
    forwarder: &'a mut Forwarder,
    out: &'a mut Outbox,
}

/// The result of one of the service's jobs.
enum Finished {
    Applying(Progress),
    Start(Option<Box<Started>>),
    Index(Option<Written>),
    /// With the end of the file, if that is damaged.
    IndexCheck(Option<caulk_storage::IndexEnd>),
    Warming(Warmed),
    Batch(Box<BatchBuilder>),
    Inherited(Inheritance),
    Read {
        call: u64,
        result: ReadResult,
    },
    LookedUp(calls::LookedUp),
    HistoricalView(Rewound),
    Search(Searched),
    Reenacted(calls::Reenacted),
    CatchUp(CaughtUp),
    Watchers(Box<Watchers>),
}

/// The parts that act on requests.
struct Handlers<'a> {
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
            commit_lag: CommitLag::default(),
            leader: Leader::default(),
            watches: Watches::new(&config),
            views: ViewCache::default(),
            sightings: Sightings::default(),
            review_holds_at: Default::default(),
            bulk_gate: Arc::default(),
            shares: None,
            crowding: 0.0,
            forwarder: Forwarder::new(config.me(), seed),
            out: Outbox::default(),
            config,
        }
    }

    pub fn handle_forward_batch(&mut self, from: Member, batch: Bytes, replica: &mut Replica) {
        let (mut handlers, mut cx) = self.enter(replica);
        handlers.calls.handle_heard(from);
        for message in cx.forwarder.open(from, &batch, cx.now) {
            handlers.deliver(message, &mut cx);
        }
    }

    pub fn handle_link(&mut self, peer: Member, up: bool, replica: &mut Replica) {
        let (handlers, mut cx) = self.enter(replica);
        if up { handlers.calls.handle_heard(peer) } else { handlers.calls.handle_link_down(peer, &mut cx) }
    }

    pub fn handle_request(
        &mut self,
        id: RequestId,
        credential: Credential,
        origin: Origin,
        request: Request,
        replica: &mut Replica,
    ) {
        let (handlers, mut cx) = self.enter(replica);
        if let Some(number) = handlers.calls.admit(Caller::Client(id), credential, request.into(), &mut cx) {
            handlers.calls.note_origin(number, origin);
        }
    }

    pub fn handle_abandoned(&mut self, id: RequestId) {
        self.calls.handle_abandoned(id);
    }

    pub fn handle_watch(&mut self, stream: StreamId, request: WatchRequest, replica: &mut Replica) {
        let (handlers, mut cx) = self.enter(replica);
        handlers.watches.handle_request(stream, request, handlers.calls, &mut cx);
    }

    pub fn handle_watch_sent(&mut self, stream: StreamId, weight: u64) {
        self.watches.handle_sent(stream, weight);
    }

    pub fn starved_clients(&mut self) -> Vec<u64> {
        self.watches.starved_clients()
    }

    pub fn announce_stop(&mut self) {
        self.leader.announce_stop();
    }

    pub fn end_watches(&mut self) {
        self.watches.end();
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
            Some(Finished::Start(started)) => {
                self.applier.finish_start(started, &self.config, replica, &mut self.out)
            }
            Some(Finished::IndexCheck(damaged)) => self.applier.index.finish_check(damaged),
            Some(Finished::Index(written)) => self.applier.index.finish(written, &self.config, replica),
            Some(Finished::Warming(warmed)) => {
                let has_filled = self.applier.finish_warming(warmed, &self.config, replica, &mut self.out);
                if has_filled {
                    self.calls.handle_view();
                    self.leader.unblock();
                }
            }
            Some(Finished::Batch(builder)) => {
                let (handlers, mut cx) = self.enter(replica);
                handlers.leader.finish_batch(*builder, &mut cx);
            }
            Some(Finished::Inherited(inheritance)) => {
                let (handlers, mut cx) = self.enter(replica);
                handlers.leader.finish_inheriting(inheritance, &mut cx);
            }
            Some(Finished::Read { call, result }) => {
                let (handlers, mut cx) = self.enter(replica);
                handlers.calls.finish_read(call, result, &mut cx);
            }
            Some(Finished::LookedUp(looked_up)) => {
                let (handlers, mut cx) = self.enter(replica);
                handlers.calls.finish_lookups(looked_up, &mut cx);
            }
            Some(Finished::HistoricalView(rewound)) => {
                self.views.finish(rewound, &self.config, replica);
                self.calls.handle_view();
                self.leader.unblock();
            }
            Some(Finished::Search(searched)) => {
                let (handlers, mut cx) = self.enter(replica);
                handlers.calls.finish_search(searched, &mut cx);
            }
            Some(Finished::Reenacted(reenacted)) => {
                let (handlers, mut cx) = self.enter(replica);
                handlers.calls.finish_reenactment(reenacted, &mut cx);
            }
            Some(Finished::CatchUp(caught_up)) => {
                let (handlers, mut cx) = self.enter(replica);
                handlers.watches.finish_catch_up(caught_up, &mut cx);
            }
            Some(Finished::Watchers(watchers)) => {
                let (handlers, mut cx) = self.enter(replica);
                handlers.watches.take_back(watchers, &mut cx);
            }
        }
    }

    pub fn step(&mut self, replica: &mut Replica) {
        self.follow_era(replica);
        let was_cold = self.applier.is_cold();
        if !(self.has_urgent_work(replica) && self.applier.defer(&self.config, replica)) {
            self.applier.step(&self.config, replica, &mut self.out, |entry| self.leader.take_effects(entry));
        }
        if was_cold && !self.applier.is_cold() {
            // They may have versions that are absent for good, which nothing will now read.
            self.views.forget_all(&mut self.out);
            self.calls.handle_view();
        }
        if let Some(state) = self.applier.state() {
            replica.follow_authentication(state.at.index, state.store.is_auth_enabled());
            state.backups.review(views::pool_bytes(&state.store));
            if state.store.leaps_in_doubt() == 0 && !replica.era().is_news_to(&state.store) {
                replica.handle_no_gap_due(state.at);
            }
            trimming::inform(&state.store, &mut self.sightings, &self.config, replica);
            let ((due_at, known), leases) = (self.review_holds_at, state.store.lease_count());
            if self.is_leading() && (due_at <= replica.now() || leases != known) {
                self.review_holds_at = (replica.now() + self.config.heartbeat_interval, leases);
                replica.review_holds(|address| crate::holds::count(address, &state.store));
            }
        }
        self.lend_watchers_if_busy(replica);
        self.commit_lag.observe(replica, &self.config);

        let (mut handlers, mut cx) = self.enter(replica);
        handlers.calls.step(&mut cx);
        handlers.deliver_own_messages(&mut cx);
        handlers.leader.step(&mut cx);
        handlers.deliver_own_messages(&mut cx);
        handlers.calls.serve_reads(&mut cx);
        handlers.watches.step(handlers.calls, &mut cx);
        if cx.views.forget_absent_askers(cx.now) {
            handlers.calls.handle_view();
        }
        cx.views.forget_unused(cx.applier.state(), cx.out, cx.now);

        if cx.forwarder.intake.sends(cx.now, cx.config.batch_interval, cx.replica.has_messages()) {
            self.forwarder
                .flush(self.config.io_unit_bytes, |to, batch| replica.send_forward_batch(to, batch));
        }
        self.applier.warm(&self.config, replica, &mut self.out);
        self.applier.shrink_recent(&self.config, &mut self.out);
        self.out.has_replied = false;
    }

    /// The job takes the changes in memory with it. After so many, few of them would be kept anyway.
    fn lend_watchers_if_busy(&mut self, replica: &mut Replica) {
        let (handlers, cx) = self.enter(replica);
        if handlers.watches.has_bulk_work(handlers.calls, &cx) {
            let recent = self.applier.take_recent();
            let (handlers, mut cx) = self.enter(replica);
            handlers.watches.advance_in_background(recent, &mut cx);
        }
    }

    /// Whether a reply, an acknowledgement or a batch goes out when this step ends. If so, applying entries now
    /// would delay a write.
    fn has_urgent_work(&mut self, replica: &mut Replica) -> bool {
        let (handlers, cx) = self.enter(replica);
        cx.replica.has_output() || cx.out.has_replied || handlers.leader.has_urgent_work(&cx)
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.out.poll().or_else(|| self.watches.poll_output())
    }

    pub fn clients_wait_until(&self) -> Time {
        self.forwarder.intake.clients_wait_until()
    }

    pub fn is_leading(&self) -> bool {
        self.leader.is_leading()
    }

    pub fn deadline(&self) -> Time {
        let parts =
            [self.applier.deadline(), self.calls.deadline(), self.leader.deadline(), self.watches.deadline()];
        parts.into_iter().fold(self.views.deadline().min(self.forwarder.intake.deadline()), Time::min)
    }

    /// The last entry applied to the state in memory, unless that is cold.
    pub fn applied(&mut self, replica: &mut Replica) -> Option<EntryId> {
        self.follow_era(replica);
        self.applier.warm_state().map(|state| state.at)
    }

    pub fn state(&self) -> Option<(EntryId, &Store)> {
        self.applier.state().map(|state| (state.at, &state.store))
    }

    pub fn lease_keeping(&self) -> Option<crate::status::LeaseKeeping<'_>> {
        self.leader.lease_keeping()
    }

    /// The newest that a client can have seen here. A write can be answered a moment before it is applied.
    pub fn revision(&self) -> Revision {
        self.applier.state().map(|state| state.store.revision().max(self.out.shown)).unwrap_or_default()
    }

    pub fn has_caught_up(&self, replica: &Replica) -> bool {
        self.calls.has_caught_up(&self.applier) && visible_state(&self.applier, replica).is_some()
    }

    pub fn ageing(&self) -> Duration {
        self.commit_lag.allowance
    }

    pub fn is_delay_due_to_load(&self) -> bool {
        self.commit_lag.is_due_to_load
    }

    pub fn state_bytes(&self) -> u64 {
        self.applier.state().map_or(0, |state| state.store.memory_bytes())
    }

    pub fn is_auth_enabled(&self) -> bool {
        self.applier.state().is_some_and(|state| state.store.is_auth_enabled())
    }

    pub fn describe(&self, replica: &Replica, status: &mut Status) {
        status.restart_is_safe = replica.is_restart_safe(self.applier.warm_state().map(|state| state.at));
        status.loaded = self.applier.is_loaded() && !self.applier.is_cold();
        status.loading = self.applier.progress();
        // A leader executes each write against its state.
        status.takes_writes &= status.loaded;
        (status.revision, status.auth_enabled) = (self.revision().0, self.is_auth_enabled());
        status.writing_checkpoint = replica.is_writing_checkpoint();
        status.quota_bytes = self.config.quota_bytes;
        status.retain_time_s = self.config.retain_time.as_secs();
        status.watches = self.watches.count() as u64;
        status.pending_requests = self.calls.count() as u64;
        status.counters.requests_failed = self.out.requests_failed;
        status.counters.starts_from_index = self.out.starts_from_index;
        [status.counters.gaps_seen_by_watches, status.counters.gaps_seen_by_commands] =
            self.out.lost_revisions.notices;
        status.counters.writes_resent = self.out.writes_resent;
        status.counters.responses_rebuilt = self.out.responses_rebuilt;
        if let Some(state) = self.applier.state() {
            status.applied_index = state.at.index.0;
            status.revision_gaps = state.store.gaps().to_vec();
            status.keys = state.store.key_count();
            status.leases = state.store.lease_count();
            let listed = status
                .members
                .iter()
                .map(|it| &it.address)
                .chain(status.keepers.iter().map(|it| &it.address));
            status.held =
                listed.filter(|address| crate::holds::count(address, &state.store) > 0).cloned().collect();
            status.standing = replica.standing(&state.store).map(|it| format!("{it:x}"));
            status.state_bytes = state.store.memory_bytes();
            status.history_s =
                trimming::history_age(&state.store, &self.sightings, replica).map(|age| age.as_secs());
        }
    }

    fn enter<'a>(&'a mut self, replica: &'a mut Replica) -> (Handlers<'a>, Context<'a>) {
        let Service { config, applier, calls, leader, watches, views, shares, forwarder, out, .. } = self;
        (
            Handlers { calls, leader, watches },
            Context {
                config,
                now: replica.now(),
                replica,
                applier,
                views,
                sightings: &self.sightings,
                bulk_gate: &self.bulk_gate,
                shares: shares.as_ref(),
                crowding: self.crowding,
                forwarder,
                out,
            },
        )
    }

    /// Once a forced recovery has replaced the history, nothing that came from the old one may be used.
    fn follow_era(&mut self, replica: &mut Replica) {
        let era = replica.era();
        if self.era.replace(era).is_none_or(|old| old == era) {
            return;
        }
        let (handlers, mut cx) = self.enter(replica);
        handlers.calls.reset(&mut cx);
        handlers.leader.reset(&mut cx);
        handlers.watches.reset(Error::LeaderChanged, &mut cx);
        self.out.reset();
        self.applier = Applier::new();
        self.views = ViewCache::default();
        self.sightings = Sightings::default();
        replica.set_loaded(caulk_consensus::Loaded::No);
    }
}

impl<'a> Context<'a> {
    fn share_of(&self, client: Option<ClientAddress>) -> Option<Arc<dyn MemoryShare>> {
        self.shares.zip(client).map(|(share_of, client)| share_of(client))
    }

    /// The newest entry that this node knows to be committed. The log forgets that when it reads its disk afresh,
    /// and may be far behind what `leader` has said.
    fn known_commit(&self, leader: caulk_consensus::LeaderId) -> EntryId {
        let others =
            self.applier.state().map(|state| state.at).into_iter().chain(self.replica.commit_told_by(leader));
        others
            .fold(self.replica.last_commit(), |newest, it| if it.index > newest.index { it } else { newest })
    }

    /// Whether a job that reads the log may come to an entry at which others must wait for it.
    fn has_bulky_entry(&self) -> bool {
        self.bulk_gate.is_taken()
            || self.applier.state().is_some_and(|state| state.bulky_entry_end > self.replica.trim().end)
    }

    fn visible_state(&self) -> Option<&'a State> {
        visible_state(self.applier, self.replica)
    }
}

/// The state, if clients may see it. After a forced recovery its revision is lower than some clients have
/// seen, so it is hidden until the new era's first entry has raised that. The same holds while a gap is due.
fn visible_state<'a>(applier: &'a Applier, replica: &Replica) -> Option<&'a State> {
    let must_jump = |it: &State| replica.era().is_news_to(&it.store) || it.store.leaps_in_doubt() > 0;
    applier.state().filter(|state| !must_jump(state))
}

impl Handlers<'_> {
    fn deliver(&mut self, message: ForwardMessage, cx: &mut Context) {
        match message {
            ForwardMessage::Request {
                id,
                leader_id,
                request: ForwardRequest::Read(credential, read, client),
            } => {
                if read.change().is_some() {
                    self.calls.admit_change((id, leader_id), credential, read, false, cx);
                } else if let Some(number) = self.calls.admit(Caller::Peer(id), credential, read, cx) {
                    self.calls.note_origin(number, Origin { seen: None, share: cx.share_of(client) });
                }
            }
            ForwardMessage::Request {
                id,
                leader_id,
                request: ForwardRequest::InheritedChange(credential, change),
            } => {
                self.calls.admit_change((id, leader_id), credential, change, true, cx);
            }
            ForwardMessage::Request { id, leader_id, request: ForwardRequest::Write(write) } => {
                self.leader.handle_write(id, leader_id, write, cx);
            }
            ForwardMessage::Request { id, request: ForwardRequest::ReadIndex, .. } => {
                self.leader.handle_read_index_request(id, cx)
            }
            ForwardMessage::Request { id, leader_id, request: ForwardRequest::Settle } => {
                self.leader.handle_settle(id, leader_id, cx)
            }
            ForwardMessage::Response { id, response } => self.calls.handle_response(id, response, cx),
        }
    }

    fn deliver_own_messages(&mut self, cx: &mut Context) {
        while let Some(message) = cx.forwarder.poll_own() {
            self.deliver(message, cx);
        }
    }
}
