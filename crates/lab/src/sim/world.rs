//! The event loop: it feeds real nodes, carries out what they ask, and shows each step to the oracle.

use super::aftermath::Aftermath;
use super::clients::Clients;
use super::dice::Dice;
use super::host::{Activity, Host};
use super::mishap::Blow;
use super::network::{Network, Packet};
use super::oracle::{Oracle, Sighting};
use super::outcome::{Check, Stop, Tally, require};
use super::process::{Deed, Input, Process, deeds};
use super::setup::{Setup, address};
use super::trace::{Detail, Trace, note, standing};
use crate::disk::Rng;
use crate::disk::damage::Backup;
use caulk_consensus::{Member, Members};
use caulk_node::{
    ClusterId, Config, Founding, Job, Level, Node, Output, Pace, Priority, Role, State, Status,
};
use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

/// Even a step that does nothing takes this long, so that time passes for a node that spins.
const STEP_TIME: Duration = Duration::from_micros(20);
/// A node that takes this many steps in a row, with no pause and no input, is spinning.
const MAX_BUSY_STEPS: u32 = 5_000;

pub struct World {
    pub setup: Setup,
    pub rng: Rng,
    pub now: Duration,
    pub network: Network,
    pub oracle: Oracle,
    pub clients: Clients,
    pub tally: Tally,
    pub trace: Trace,
    pub steps: u64,
    /// The longest that any demand for service has waited.
    pub slowest_recovery: Duration,
    /// Set once an operator has begun to rule.
    pub aftermath: Option<Aftermath>,
    /// Set while one member has two machines.
    pub twin: Option<Twin>,
    sites: Vec<Site>,
    /// By time, and then in the order of scheduling.
    events: BTreeMap<(Duration, u64), Event>,
    scheduled: u64,
}

/// A member's machine, and its process if one runs.
pub struct Site {
    pub host: Arc<Host>,
    pub process: Option<Process>,
    pub backup: Option<Backup>,
    /// What happens when the host's fuse blows.
    pub doom: Option<Blow>,
    /// Counts the processes that have run here.
    pub life: u64,
    pub address: String,
    /// Jobs of this name do not start until a script says so.
    pub held: Option<(String, Vec<Job>)>,
    /// The peers that its process has been told to find elsewhere.
    dials: BTreeMap<Member, String>,
}

impl Site {
    pub fn new(host: Arc<Host>, address: String) -> Site {
        let (process, backup, doom, held, dials) = Default::default();
        Site { host, process, backup, doom, life: 0, address, held, dials }
    }
}

/// The other machine of a member that has two. See `moving`.
pub struct Twin {
    pub member: Member,
    /// Messages reach either machine whichever address they are sent to, so that only the seats keep order.
    pub hears_all: bool,
    /// The machine that stands still, and what was on its way to it from its own jobs.
    pub site: Site,
    pub events: Vec<Event>,
}

pub enum Event {
    /// A message reaches the far end of its link.
    Packet(Packet),
    /// This, like a job, dies with the process that it is meant for.
    Input {
        member: Member,
        life: u64,
        input: Input,
    },
    Job {
        member: Member,
        life: u64,
        job: Job,
    },
    Clients,
}

/// The simulator has no budget: it makes jobs late instead.
pub struct Unpaced;

impl Pace for Unpaced {
    fn spend(&mut self, _bytes: u64) {}
    fn make_way(&mut self) {}
}

impl World {
    pub fn new(setup: Setup, mut rng: Rng, detail: Detail) -> World {
        let site = |member| Site::new(Host::new(&setup, rng.fork()), address(member));
        let sites: Vec<_> = setup.everyone().iter().map(site).collect();
        let mut world = World {
            network: Network::new(setup.timing.message),
            oracle: Oracle::new(
                &setup,
                ClusterId(rng.u128(1..)),
                sites.iter().map(|site| site.host.clone()).collect(),
            ),
            clients: Clients::new(&setup, rng.fork()),
            trace: Trace { detail, text: String::new() },
            tally: Tally::default(),
            now: Duration::ZERO,
            events: BTreeMap::new(),
            scheduled: 0,
            steps: 0,
            slowest_recovery: Duration::ZERO,
            aftermath: None,
            twin: None,
            sites,
            setup,
            rng,
        };
        world.schedule(Duration::ZERO, Event::Clients);
        world
    }

    /// Starts everyone, and does what `caulk init` does.
    pub fn found(&mut self) -> Check {
        let (everyone, cluster) = (self.setup.everyone(), self.oracle.cluster());
        self.start_all(everyone)?;
        let addresses = everyone.iter().map(address).collect();
        for founding in [Founding::Reserve(cluster), Founding::Found { cluster, addresses }] {
            for member in everyone.iter() {
                let mut result = Ok(());
                self.turn(member, |node| result = node.handle_founding(founding.clone()))?;
                require!(result.is_ok(), "{member:?} could not be founded: {result:?}");
            }
        }
        Ok(())
    }

    pub fn running(&self) -> Members {
        self.those(|_| true)
    }

    pub fn serving(&self) -> Members {
        self.those(|status| status.state == State::Serving)
    }

    /// The running nodes whose status passes a test.
    pub fn those(&self, test: impl Fn(&Status) -> bool) -> Members {
        self.setup.everyone().filter(|member| self.status(member).is_some_and(&test))
    }

    /// The one of the newest term, if several think that they lead.
    pub fn leader(&self) -> Option<Member> {
        let leaders = self.those(|status| status.role == Role::Leader);
        leaders.iter().max_by_key(|&member| self.status(member).map(|status| status.term))
    }

    pub fn status(&self, member: Member) -> Option<&Status> {
        self[member].process.as_ref().map(|process| &process.status)
    }

    pub fn start_all(&mut self, members: Members) -> Check {
        members.except(self.running()).iter().try_for_each(|member| self.start(member))
    }

    fn start(&mut self, member: Member) -> Check {
        note!(self, Story, "{member:?} starts");
        let seed = self.rng.u64(..);
        let config = Config { address: self[member].address.clone(), ..self.setup.config_of(member) };
        let machine = self[member].host.machine(seed);
        self[member].dials.clear();
        self[member].life += 1;
        self.oracle.handle_start(member);
        let Some((opened, _)) = self.enter(member, |_| Node::open(config, machine, &mut Unpaced))? else {
            return Ok(());
        };
        let node = opened.map_err(|error| Stop::Violation(format!("{member:?} did not start: {error}")))?;
        let busy_until = self[member].host.state().time;
        let (status, inbox) = (node.status(), Vec::new());
        self[member].process =
            Some(Process { node, status, inbox, paused: false, due: busy_until, busy_until, busy_steps: 0 });
        self.hint_links(member, true);
        Ok(())
    }

    /// Tells `member` and its peers that their connections were made, or broke.
    pub(super) fn hint_links(&mut self, member: Member, up: bool) {
        let reached = self.running().without(member).filter(|peer| self.network.is_open(member, peer));
        for peer in reached.iter().filter(|_| self.setup.timing.link_hints).collect::<Members>().iter() {
            let delay = self.rng.up_to(self.setup.timing.message);
            self.hand_in(peer, delay, Input::Link(member, up));
            self.hand_in(member, delay, Input::Link(peer, up));
        }
    }

    pub fn hand_in(&mut self, member: Member, delay: Duration, input: Input) {
        self.schedule(self.now + delay, Event::Input { member, life: self[member].life, input });
    }

    /// Takes the messages that `member` has on their way out of the network.
    pub fn intercept(&mut self, member: Member) -> Vec<Packet> {
        let sent = self
            .events
            .extract_if(.., |_, event| matches!(event, Event::Packet(packet) if packet.from == member));
        sent.filter_map(|(_, event)| if let Event::Packet(packet) = event { Some(packet) } else { None })
            .collect()
    }

    /// Takes out the jobs and inputs that are bound for `member`'s process.
    pub fn take_events_of(&mut self, member: Member) -> Vec<Event> {
        let is_its = |event: &Event| matches!(event, Event::Input { member: to, .. } | Event::Job { member: to, .. } if *to == member);
        self.events.extract_if(.., |_, event| is_its(event)).map(|(_, event)| event).collect()
    }

    pub fn schedule(&mut self, at: Duration, event: Event) {
        self.scheduled += 1;
        self.events.insert((at, self.scheduled), event);
    }

    pub fn run_for(&mut self, time: Duration) -> Check {
        self.run_until(time, |_, _| false).map(drop)
    }

    /// Returns at once when `stop` accepts a deed. That node's messages are then on their way.
    pub fn run_until(
        &mut self,
        longest: Duration,
        mut stop: impl FnMut(Member, Deed) -> bool,
    ) -> Check<Option<(Member, Deed)>> {
        let end = self.now + longest;
        loop {
            let awake = self.setup.everyone().iter().filter_map(|member| {
                let process = self[member].process.as_ref().filter(|process| !process.paused)?;
                Some((process.due.max(process.busy_until), member))
            });
            let turn = awake.min().filter(|&(due, _)| due <= end);
            let before = turn.map_or(end, |(due, _)| due);
            if let Some(event) = self.events.first_entry().filter(|event| event.key().0 <= before) {
                self.now = self.now.max(event.key().0);
                let event = event.remove();
                self.handle(event)?;
            } else if let Some((due, member)) = turn {
                self.now = self.now.max(due);
                if let Some(deed) = self.turn(member, |_| {})?.into_iter().find(|&deed| stop(member, deed)) {
                    return Ok(Some((member, deed)));
                }
            } else {
                self.now = end;
                return Ok(None);
            }
        }
    }

    fn handle(&mut self, event: Event) -> Check {
        match event {
            Event::Packet(packet) if self.network.is_open(packet.from, packet.to) => {
                self.deliver(packet.to, Input::Message(packet))
            }
            Event::Packet(packet) => self.network.hold(packet, &mut self.rng),
            Event::Input { member, life, input } if life == self[member].life => self.deliver(member, input),
            Event::Job { member, life, job } if life == self[member].life => match &mut self[member].held {
                Some((name, jobs)) if name == job.name => jobs.push(job),
                _ => self.run_job(member, job)?,
            },
            Event::Input { .. } | Event::Job { .. } => {}
            Event::Clients if self.aftermath.is_some() => {}
            Event::Clients => {
                let awake = self.running().filter(|m| self[m].process.as_ref().is_some_and(|p| !p.paused));
                let awake = self.twin.as_ref().map_or(awake, |twin| awake.without(twin.member));
                let leaders = self.those(|status| status.role == Role::Leader).filter(|m| awake.contains(m));
                for (member, input) in self.clients.act(self.now, awake, leaders) {
                    self.submit(member, input);
                }
                let next = self.now + self.rng.up_to(self.setup.load.pause);
                self.schedule(next, Event::Clients);
            }
        }
        Ok(())
    }

    /// Hands in what a client sent.
    pub fn submit(&mut self, member: Member, input: Input) {
        match &input {
            Input::Request(id, request) => note!(self, Clients, "{member:?} <- {id:?} {request:?}"),
            Input::Watch(id, request) => note!(self, Clients, "{member:?} <- {id:?} {request:?}"),
            _ => {}
        }
        self.deliver(member, input);
    }

    /// Straight into the inbox, whatever the network is like.
    pub fn deliver(&mut self, member: Member, input: Input) {
        let now = self.now;
        match (&mut self[member].process, input) {
            (Some(process), input) => {
                process.inbox.push(input);
                process.due = process.due.min(now);
                process.busy_steps = 0;
            }
            (None, Input::Message(packet)) => self.network.hold(packet, &mut self.rng),
            (None, _) => {}
        }
    }

    /// Runs the jobs that were held. Their node has yet to hear what came of them.
    #[cfg(test)]
    pub fn release_jobs(&mut self, member: Member) -> Check {
        let (_, jobs) = self[member].held.take().unwrap_or_default();
        jobs.into_iter().try_for_each(|job| self.run_job(member, job))
    }

    fn run_job(&mut self, member: Member, job: Job) -> Check {
        match &self[member].process {
            None => {}
            Some(process) if process.paused => {
                let later = self.now + self.setup.config.heartbeat_interval;
                self.schedule(later, Event::Job { member, life: self[member].life, job });
            }
            Some(_) => {
                note!(self, All, "{member:?} runs job {}", job.name);
                // A job has a thread of its own, so the time that it takes holds up nothing else.
                let host = self[member].host.clone();
                let start = host.state().time.max(self.now);
                let run = |_: Option<&mut Process>| {
                    let done = job.run(&mut Unpaced);
                    (done, std::mem::replace(&mut host.state().time, start))
                };
                if let Some(((done, end), _)) = self.enter(member, run)? {
                    let delay = end - self.now + self.rng.up_to(self.setup.timing.job);
                    self.hand_in(member, delay, Input::Done(done));
                }
            }
        }
        Ok(())
    }

    /// Runs product code on `member`'s machine. `None` if the process died on the way.
    fn enter<T>(
        &mut self,
        member: Member,
        code: impl FnOnce(Option<&mut Process>) -> T,
    ) -> Check<Option<(T, Activity)>> {
        let site = &mut self.sites[member.position()];
        let mut host = site.host.state();
        host.advance(self.now);
        host.activity.calls = (self.trace.detail == Detail::All).then(Vec::new);
        drop(host);
        let result = catch_unwind(AssertUnwindSafe(|| code(site.process.as_mut())));
        let mut host = site.host.state();
        let (activity, blown) = (std::mem::take(&mut host.activity), host.blown);
        drop(host);
        for call in activity.calls.iter().flatten() {
            note!(self, All, "{member:?}   disk {call}");
        }
        let result = result.map_err(|_| Stop::Violation(format!("{member:?} {}", super::panics::take())))?;
        self.oracle.handle_activity(member, &activity);
        if blown {
            return self.handle_blown(member).map(|()| None);
        }
        Ok(Some((result, activity)))
    }

    /// One step of a node, with all that has arrived for it.
    pub fn turn(&mut self, member: Member, first: impl FnOnce(&mut Node)) -> Check<Vec<Deed>> {
        self.steps += 1;
        if self.trace.detail == Detail::All {
            self.note_inbox(member);
        }
        let entered = self.enter(member, |process| process.expect("only a process has turns").step(first))?;
        let Some(((outputs, mut sighting, heard), activity)) = entered else { return Ok(Vec::new()) };
        let site = &mut self.sites[member.position()];
        let (process, host) = (site.process.as_mut().expect("it survived"), site.host.state());
        process.busy_until = host.time + STEP_TIME;
        process.due = host.when(process.due);
        process.busy_steps = if process.due <= process.busy_until { process.busy_steps + 1 } else { 0 };
        require!(process.busy_steps < MAX_BUSY_STEPS, "{member:?} spins: {}", standing(&process.status));
        (sighting.time, sighting.sync_failed) = (host.time, activity.sync_failed);
        drop(host);
        if self.trace.detail > Detail::Off {
            self.note_changes(member, &sighting, &outputs);
        }
        let after = &self.sites[member.position()].process.as_ref().expect("it survived").status;
        let mut deeds =
            deeds(&sighting.before, after, heard.as_ref().map(|packet| packet.from), activity.synced);
        if self.aftermath.is_some() {
            self.judge_ruled_step(member, &sighting)?;
            outputs.into_iter().try_for_each(|output| self.carry_out(member, output, sighting.time))?;
            return Ok(deeds);
        }
        let committed = self.oracle.handle_step(member, &sighting, after)?;
        if !committed.is_empty() {
            note!(self, Clients, "{member:?} commits up to {:?}", sighting.commit);
            deeds.push(Deed::Committed);
        }
        self.clients.trimmed = self.oracle.trim();
        committed.iter().try_for_each(|entry| self.clients.handle_commit(entry, sighting.time))?;
        if let Some(packet) = heard.filter(|_| activity.synced && self.rng.percent(20)) {
            self.network.remember(packet, &mut self.rng);
        }
        outputs.into_iter().try_for_each(|output| self.carry_out(member, output, sighting.time))?;
        Ok(deeds)
    }

    fn carry_out(&mut self, member: Member, output: Output, at: Duration) -> Check {
        match output {
            Output::Moved { member: moved, address } => drop(self[member].dials.insert(moved, address)),
            Output::Send { to, .. } if !self.finds(member, to) => {}
            Output::Reply { id, result } if self.aftermath.is_some() => {
                self.judge_ruled_reply(member, id, result)?
            }
            Output::Watch { .. } if self.aftermath.is_some() => {}
            Output::Send { to, message, .. } => {
                let packet = Packet { from: member, to, message };
                for arrival in self.network.send(&packet, at, &mut self.rng).into_iter().flatten() {
                    self.schedule(arrival, Event::Packet(packet.clone()));
                }
            }
            Output::Reply { id, result } => {
                note!(self, Clients, "{member:?} -> {id:?} {result:?}");
                self.clients.handle_reply(id, result, self.now)?;
            }
            Output::Watch { stream, response, weight } => {
                note!(self, Clients, "{member:?} -> {stream:?} {response:?}");
                let delay = self.clients.handle_watch(stream, response)?;
                self.hand_in(member, delay, Input::WatchSent(stream, weight));
            }
            Output::WatchClosed { stream, error } => {
                note!(self, Clients, "{member:?} -> {stream:?} closed: {error}");
                self.clients.handle_watch_closed(stream);
            }
            Output::Job(job) => {
                let slowest = match job.priority {
                    Priority::Scrub => self.setup.config.election_timeout / 2,
                    _ if self.rng.percent(3) => self.setup.timing.job * 10,
                    _ => self.setup.timing.job,
                };
                let start = at + self.rng.up_to(slowest);
                self.schedule(start, Event::Job { member, life: self[member].life, job });
            }
            // A node's own verdict, as opposed to a peer's that it repeats.
            Output::Notice { level: Level::Error, text }
                if text.contains(" lost: ") && self.aftermath.is_none() =>
            {
                if let Some(loss) = self.status(member).and_then(|status| status.loss.as_ref()) {
                    self.oracle.check_report(loss, &format!("{member:?} says: {text}"))?;
                }
            }
            Output::Notice { .. } => {}
        }
        Ok(())
    }

    /// Whether `member` dials the address at which `peer` now is.
    fn finds(&self, member: Member, peer: Member) -> bool {
        match self[member].dials.get(&peer) {
            _ if self.twin.as_ref().is_some_and(|twin| twin.hears_all) => true,
            Some(dialled) => *dialled == self[peer].address,
            None => self[peer].address == address(peer),
        }
    }

    fn note_inbox(&mut self, member: Member) {
        let inbox = self[member].process.iter().flat_map(|process| &process.inbox);
        let lines: Vec<_> = inbox
            .filter_map(|input| match input {
                Input::Message(packet) => Some(format!(
                    "{:?} > {member:?} {}",
                    packet.from,
                    caulk_node::describe_message(&packet.message)
                )),
                Input::Link(peer, up) => {
                    Some(format!("{member:?} hears that its link to {peer:?} is up: {up}"))
                }
                _ => None,
            })
            .collect();
        for line in lines {
            note!(self, All, "{line}");
        }
    }

    fn note_changes(&mut self, member: Member, sighting: &Sighting, outputs: &[Output]) {
        for output in outputs {
            if let Output::Notice { text, .. } = output {
                note!(self, Story, "{member:?} says: {text}");
            }
        }
        let now = self.status(member).map(standing).unwrap_or_default();
        if now != standing(&sighting.before) {
            note!(self, Story, "{member:?} is {now}; log {:?}..{:?}", sighting.trim, sighting.end);
        }
    }

    /// Adds a process's counters to the tally. Call it once, at its end.
    pub(super) fn count_work(&mut self, status: &Status) {
        self.tally.add("recoveries", status.counters.recoveries);
        self.tally.add("votes", status.counters.votes_cast);
        self.tally.add("damage found", status.counters.damage_found);
        self.tally.add("checkpoints", status.counters.checkpoints_written);
    }
}

impl Index<Member> for World {
    type Output = Site;

    fn index(&self, member: Member) -> &Site {
        &self.sites[member.position()]
    }
}

impl IndexMut<Member> for World {
    fn index_mut(&mut self, member: Member) -> &mut Site {
        &mut self.sites[member.position()]
    }
}
