//! The node's thread: take in all that is at hand, step once, send what came of it, serve clients, sleep.
//!
//! The log is synced on another thread, unless the disk is very quick. What the node takes in meanwhile shares the next sync.

use crate::admission::Account;
use crate::admission::ConnectionLimits;
use crate::handle::{Delivery, Handle, Input, ReplySender, Watcher};
use crate::host::{Budget, Crowding, Jobs, LostTime, Monotonic, Naps, Timer};
use crate::metrics::DiskWait;
use crate::migrating::Migration;
use crate::net::{Names, Port};
use crate::peer::{self, Event, Handshaker, Links};
use crate::restoring::Restoring;
use crate::runtime::arrears::make_up_for;
use crate::runtime::quick_disk::WriteTime;
use crate::runtime::standby::StandbyThread;
use anyhow::Result;
use caulk_node::storage::Unsupported;
use caulk_node::{Clock, Config, Error, Job, Level, Machine, Node, Output, Priority, RequestId, StreamId};
use fnv::FnvHashMap;
use std::collections::BTreeMap;
use std::collections::HashMap;
use std::future::poll_fn;
use std::ops::ControlFlow;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;
use tokio::task::{LocalSet, yield_now};

/// How long a start may wait for the budget.
const START_PATIENCE: Duration = Duration::from_millis(500);
/// The node steps at least this often, so that a longer silence shows that it is stuck.
const LONGEST_SLEEP: Duration = Duration::from_secs(1);
/// After a longer step, the node must hear its peers before it looks at the time again.
const BRIEF_STEP: Duration = Duration::from_millis(1);
/// If a step never ends, the status that is shown meanwhile is from at most this long before the last one,
const STATUS_EVERY: Duration = Duration::from_millis(500);
/// and lacks no news from longer before it than this. Under a light load, a status costs as much as the rest of a step.
const STATUS_AFTER_NEWS: Duration = Duration::from_millis(20);
const REMOVED: &str = "To bring it back, add it as a new member.";

/// All that the node's thread starts from.
pub(crate) struct NodeThread {
    pub config: Config,
    pub machine: Machine,
    pub budget: Budget,
    pub crowding: Crowding,
    pub handshaker: Handshaker,
    pub restoring: Arc<Restoring>,
    /// With one, no node is opened.
    pub migration: Option<Migration>,
    pub ports: Vec<Port>,
    pub limits: ConnectionLimits,
    pub handle: Handle,
    pub names: Arc<Names>,
    pub naps: Arc<Naps>,
    pub shares: caulk_node::MemoryShares,
}

impl NodeThread {
    /// Opens the node and drives it on the calling thread, until it is told to stop, or the cluster is too new for it.
    pub fn run(self, runtime: &Runtime, standby: &StandbyThread) -> Result<()> {
        let NodeThread {
            config,
            machine,
            budget,
            crowding,
            handshaker,
            restoring,
            migration,
            ports,
            limits,
            handle,
            names,
            naps,
            shares,
        } = self;
        DiskWait::watch_this_thread();
        if let Some(migration) = migration {
            let links = async { Links::start(handshaker, ports, limits, names, naps) };
            let waiting = async { peer::migrate(links.await, migration, &*machine.disk).await };
            LocalSet::new().block_on(runtime, waiting);
            standby.take_over();
            return Ok(());
        }
        let lost_time = (!config.is_keeper).then(LostTime::start).transpose()?;
        let mut node = budget.start(START_PATIENCE, |pace| Node::open(config, machine, pace))?;
        node.set_shares(shares);
        // These stay on this thread, whichever drives the runtime.
        let mut link_tasks = LocalSet::new();
        let _context = (runtime.enter(), link_tasks.enter());
        let timer = Timer::new()?;
        naps.end_at(&timer)?;
        let mut driver = Driver {
            node,
            links: Links::start(handshaker, ports, limits, names, naps.clone()),
            jobs: Jobs::new(budget)?,
            write_time: WriteTime::new(),
            quick_write: None,
            timer,
            naps,
            crowding,
            lost_time,
            handle,
            reply_senders: FnvHashMap::default(),
            watchers: BTreeMap::new(),
            watching: HashMap::default(),
            advice: None,
            status_at: Instant::now(),
            status_lasts: Duration::ZERO,
            refusal: None,
            events: Vec::new(),
            inputs: Vec::new(),
            deliveries: Vec::new(),
        };
        driver.links.set_peers(&driver.node.peers());
        driver.links.take_part_in(restoring);
        loop {
            let began = Instant::now();
            if standby.during(|| driver.step()).is_break() {
                break;
            }
            // Unlike `LocalSet::run_until`, this lets the links read what has come before the node is asked.
            let mut rest = pin!(driver.rest(began.elapsed()));
            runtime.block_on(poll_fn(|context| {
                let _ = Pin::new(&mut link_tasks).poll(context);
                rest.as_mut().poll(context)
            }));
        }
        // Closing the node's files may block too.
        standby.take_over();
        driver.refusal.take().map_or(Ok(()), |refusal| Err(refusal.into()))
    }
}

struct Driver {
    node: Node,
    links: Rc<Links>,
    jobs: Jobs,
    write_time: WriteTime,
    /// A write that this thread is about to carry out itself.
    quick_write: Option<Job>,
    timer: Timer,
    naps: Arc<Naps>,
    crowding: Crowding,
    /// A keeper never leads.
    lost_time: Option<LostTime>,
    handle: Handle,
    reply_senders: FnvHashMap<RequestId, ReplySender>,
    watchers: BTreeMap<StreamId, Watcher>,
    /// The accounts that have opened those, by their numbers.
    watching: HashMap<u64, Weak<Account>>,
    /// The advice on this node's place in the cluster that was last logged.
    advice: Option<String>,
    /// When the status was last published, and how long after that it is again, even if nobody has asked for it.
    status_at: Instant,
    status_lasts: Duration,
    /// Why the node cannot go on.
    refusal: Option<Unsupported>,
    // Empty between steps, and kept for their memory.
    events: Vec<Event>,
    inputs: Vec<Input>,
    deliveries: Vec<Delivery>,
}

impl Driver {
    fn step(&mut self) -> ControlFlow<()> {
        let mut inputs = std::mem::take(&mut self.inputs);
        self.handle.0.inbox.collect(&mut inputs);
        // First, before a step that waits for a slow disk could keep the reader waiting.
        if inputs.iter().any(|input| matches!(input, Input::StatusWanted)) {
            self.publish_status();
        }
        self.links.events.collect(&mut self.events);
        if self.events.iter().any(|event| !matches!(event, Event::Message(..) | Event::PartialMessage(_))) {
            self.note_news();
        }
        for event in self.events.drain(..) {
            match event {
                Event::Message(from, message) => self.node.handle_message(from, message),
                Event::PartialMessage(from) => self.node.handle_partial_message(from),
                Event::Link(peer, link) => self.node.handle_link(peer, link),
                Event::Caller(caller) => self.node.handle_caller(caller),
                Event::OlderCluster(caller) => self.node.handle_older_cluster(&caller),
                Event::ForeignPeer(peer, cluster) => self.node.handle_foreign_peer(peer, cluster),
                Event::Card { address, could_pose, card, is_farewell: true } => {
                    self.node.handle_farewell(&address, could_pose, &card)
                }
                Event::Card { address, could_pose, card, is_farewell: false } => {
                    self.node.handle_card(&address, could_pose, &card)
                }
            }
        }
        for input in inputs.drain(..) {
            if matches!(input, Input::Stop) {
                self.node.stop();
                return ControlFlow::Break(());
            }
            self.take_in(input);
        }
        self.inputs = inputs;
        if let Some(percent) = self.lost_time.as_ref().and_then(LostTime::poll) {
            self.node.handle_lost_time(percent);
        }
        // Jobs are started before the step, so that a large batch is built on another thread meanwhile.
        let (mut has_sent, began) = (self.carry_out_all(), Instant::now());
        self.crowding.add_own_time(began);
        self.node.set_crowding(|| self.crowding.level(began));
        has_sent |= self.step_node();
        // A new batch is synced at once, unless the sockets need a turn first.
        if !has_sent && self.node.can_begin_write() && began.elapsed() < BRIEF_STEP {
            self.step_node();
        }
        self.links.configuration.replace(self.node.configuration());
        // In this order, so that no client is answered by a node whose status does not yet show why.
        let now = Instant::now();
        self.handle.publish_step(self.node.headline(), now);
        if now >= self.status_at + self.status_lasts {
            self.note_starved_clients();
            self.publish_status();
        }
        self.handle.0.outbox.post_all(&mut self.deliveries);
        if self.refusal.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    /// Returns whether there was any output.
    fn step_node(&mut self) -> bool {
        self.node.step();
        let has_output = self.carry_out_all();
        if let Some(write) = self.quick_write.take() {
            let began = Instant::now();
            self.node.handle_done(self.jobs.run_here(write));
            self.write_time.note(began.elapsed());
            self.node.step();
            self.carry_out_all();
            // The sockets need a turn first.
            self.quick_write.take().into_iter().for_each(|next| self.start(next));
        }
        has_output
    }

    fn start(&self, job: Job) {
        let (handle, naps) = (self.handle.clone(), self.naps.clone());
        let timing = (job.priority == Priority::Write).then(|| (self.write_time.clone(), Instant::now()));
        self.jobs.start(job, move |done| {
            timing.into_iter().for_each(|(write_time, began)| write_time.note(began.elapsed()));
            handle.0.inbox.post(Input::Done(done));
            naps.interrupt();
        });
    }

    fn publish_status(&mut self) {
        self.links.set_card(self.node.card());
        self.links.set_farewell(self.node.farewell());
        let mut status = self.node.status();
        self.links.explain_silence(&mut status);
        let advice = if status.removed { Some(REMOVED) } else { status.misplaced.as_deref() };
        if advice != self.advice.as_deref() {
            advice.inspect(|advice| tracing::warn!("{}. {advice}", status.detail));
            self.advice = advice.map(String::from);
        }
        // Only a peer's refusal may have told it. The node itself would take a request's timeout to give them up.
        if status.removed {
            for (stream, watcher) in std::mem::take(&mut self.watchers) {
                self.node.handle_watch_closed(stream);
                self.deliveries.push(Delivery::Watch(watcher, Err(Error::NoLeader), 0));
            }
        }
        self.handle.publish_status(status);
        (self.status_at, self.status_lasts) = (Instant::now(), STATUS_EVERY);
    }

    fn note_starved_clients(&mut self) {
        let starved = self.node.starved_clients().into_iter();
        starved.filter_map(|client| self.watching.get(&client)?.upgrade()).for_each(|it| it.note_starved());
    }

    /// More has changed than the indexes and counters.
    fn note_news(&mut self) {
        self.status_lasts = self.status_lasts.min(STATUS_AFTER_NEWS);
    }

    fn take_in(&mut self, input: Input) {
        match input {
            Input::Request(id, credential, origin, request, reply_to, _permit) => {
                self.reply_senders.insert(id, reply_to);
                self.node.handle_request(id, credential, origin, request);
            }
            Input::Abandoned(id) => self.node.handle_abandoned(id),
            Input::WatchOpened(stream, watcher) => {
                if self.watching.len() > 2 * self.watchers.len() {
                    self.watching.retain(|_, account| account.strong_count() > 0);
                }
                self.watching
                    .extend(watcher.account().map(|account| (account.number, Arc::downgrade(&account))));
                self.watchers.insert(stream, watcher);
            }
            Input::Watch(stream, request, _permit) if self.watchers.contains_key(&stream) => {
                self.node.handle_watch(stream, request)
            }
            Input::WatchSent(stream, weight) if self.watchers.contains_key(&stream) => {
                self.node.handle_watch_sent(stream, weight)
            }
            Input::WatchClosed(stream) => {
                if self.watchers.remove(&stream).is_some() {
                    self.node.handle_watch_closed(stream);
                }
            }
            Input::Founding(founding, reply_to) => drop(reply_to.send(self.node.handle_founding(*founding))),
            // Only here is it known: the request may have been sent before the node had opened its disk.
            Input::Recover(_, false, reply_to) if self.node.is_guarded() => {
                drop(reply_to.send(Err(caulk_node::RecoverError::Guarded)))
            }
            Input::Recover(mut step, is_proven, reply_to) => {
                if let caulk_node::RecoverStep::Apply(recovery) = &mut step {
                    recovery.is_by_administrator = is_proven;
                }
                let reply = self.node.handle_recover(step).map(|it| it.with_stopped(self.links.stopped()));
                drop(reply_to.send(reply))
            }
            Input::Done(done) => self.node.handle_done(done),
            Input::DiskRecord(record) => self.node.handle_disk_record(record),
            Input::VerifyAnew(reply_to) => _ = reply_to.send(self.node.verify_anew()),
            Input::AnnounceStop => self.node.announce_stop(),
            Input::TransferLeadership => self.node.transfer_leadership(),
            Input::EndWatches => self.node.end_watches(),
            // The stream has ended.
            Input::Watch(..) | Input::WatchSent(..) => {}
            // The step itself deals with these.
            Input::StatusWanted | Input::Stop => {}
        }
    }

    /// Returns whether there was any output.
    fn carry_out_all(&mut self) -> bool {
        let mut any = false;
        while let Some(output) = self.node.poll_output() {
            let delivery = self.carry_out(output);
            self.deliveries.extend(delivery);
            any = true;
        }
        any
    }

    /// Returns what is for a client.
    fn carry_out(&mut self, output: Output) -> Option<Delivery> {
        if matches!(output, Output::Notice { .. } | Output::PeersChanged) {
            self.note_news();
        }
        match output {
            Output::Reply { id, result } => {
                let reply_to = self.reply_senders.remove(&id).expect("one reply for each request");
                return Some(Delivery::Reply(reply_to, result));
            }
            Output::Watch { stream, response, weight } => {
                return Some(Delivery::Watch(self.watchers.get(&stream)?.clone(), Ok(response), weight));
            }
            Output::WatchClosed { stream, error } => {
                return Some(Delivery::Watch(self.watchers.remove(&stream)?, Err(error), 0));
            }
            Output::Send { to, message, bulk } => self.links.send(to, message, bulk),
            Output::PeersChanged => {
                self.links.set_peers(&self.node.peers());
                self.handle.0.peers_changed.notify_one();
            }
            Output::Exit(refusal) => self.refusal = Some(refusal),
            Output::Job(job) if job.priority == Priority::Write && self.write_time.is_quick() => {
                self.quick_write = Some(job)
            }
            Output::Job(job) => self.start(job),
            Output::Notice { level: Level::Info, text } => tracing::info!("{text}"),
            Output::Notice { level: Level::Warning, text } => tracing::warn!("{text}"),
            Output::Notice { level: Level::Error, text } => tracing::error!("{text}"),
        }
        None
    }

    /// Returns when there is work, but never before the links have run. They must send what this step made. And after a
    /// slow sync, the next step must see the heartbeats that arrived meanwhile, or it would suspect a healthy leader.
    async fn rest(&mut self, step: Duration) {
        make_up_for(step).await;
        let now = Monotonic.now();
        let deadline = self.node.deadline().min(now + LONGEST_SLEEP);
        let naps_until = Some(self.node.clients_wait_until()).filter(|&until| until > now);
        self.naps.allow_until(naps_until);
        let mut work = pin!(async {
            tokio::select! {
                biased;
                () = self.links.events.arrival() => {}
                () = self.handle.0.inbox.arrival() => {}
                () = self.timer.until(deadline) => {}
            }
        });
        match poll_fn(|context| Poll::Ready(work.as_mut().poll(context))).await {
            Poll::Ready(()) => yield_now().await,
            Poll::Pending => {
                work.await;
                // What the clients have sent during a nap must be in this step, or it would miss the beat.
                if naps_until.is_some() {
                    yield_now().await;
                }
            }
        }
    }
}
