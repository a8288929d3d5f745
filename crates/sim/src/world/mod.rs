//! The event loop: it feeds real nodes, carries out what they ask, and shows each step to the oracle.

mod disk_use;
mod eras;
mod indexes;
mod lease_clock;
mod programs;
mod revisions;
mod turn;

use super::budget::Budget;
use super::clients::Clients;
use super::dice::Dice;
use super::fault_kinds::Kill;
use super::host::Host;
use super::moved::Moved;
use super::network::{Network, Packet};
use super::oracle::Oracle;
use super::outcome::{Check, Tally};
use super::process::{Input, Milestone, Process};
use super::setup::{Setup, address};
use super::trace::{Detail, Trace, note};
use crate::disk::damage::Backup;
use crate::disk::{Image, Rng};
use crate::nodes::{NodeId, NodeSet};
use caulk_consensus::{Link, Member, Members, Versions};
use caulk_node::{ClusterId, Job, Role, State, Status};
pub use eras::Eras;
use lease_clock::Leaders;
use programs::Upgrade;
use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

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
    pub open_bugs: std::collections::BTreeSet<crate::OpenBug>,
    /// Set once an operator has begun a forced recovery.
    pub eras: Option<Eras>,
    /// From the first request for a change until the members have settled. Meanwhile not every node is a voter.
    pub is_changing_members: bool,
    /// The operator gives `caulk recover` that flag.
    pub accepts_few_copies: bool,
    /// In the rack climate: the rack may have committed alone, so damage to it can rightly end in a reported loss.
    pub may_lose_to_damage: bool,
    pub upgrade: Upgrade,
    /// Those that have ever ended a watch stream.
    pub have_ended_watches: NodeSet,
    sites: Vec<Site>,
    /// The names and bytes of some index files that disks have had.
    old_indexes: Vec<(String, Vec<u8>)>,
    /// By time, and then in the order of scheduling.
    events: BTreeMap<(Duration, u64), Event>,
    scheduled: u64,
    leaders: Leaders,
    pub disk_use: disk_use::DiskUse,
}

/// A member's machine, and its process if one runs.
pub struct Site {
    pub host: Arc<Host>,
    pub process: Option<Process>,
    pub backup: Option<Backup>,
    /// The directories that it has had, and that are not mounted.
    pub shelf: Vec<Image>,
    /// What happens when the host's fuse blows.
    pub pending_kill: Option<Kill>,
    /// Counts the processes that have run here.
    pub life: u64,
    pub address: String,
    /// Its `--initial-cluster` still lists only the founders.
    pub has_old_flags: bool,
    /// What the program that is installed supports.
    pub program: Versions,
    /// Jobs of these names, with commas between, do not start until a script says so.
    pub held: Option<(String, Vec<Job>)>,
    pub budget: Budget,
    pub moved: Moved,
}

impl Site {
    pub fn new(host: Arc<Host>, address: String, program: Versions) -> Site {
        let (process, backup, shelf, pending_kill, held) = Default::default();
        Site {
            host,
            process,
            backup,
            shelf,
            pending_kill,
            life: 0,
            address,
            has_old_flags: false,
            program,
            held,
            budget: Budget::default(),
            moved: Moved::default(),
        }
    }
}

pub enum Event {
    /// A message reaches the far end of its link.
    Packet(Packet),
    /// This, like a job, dies with the process that it is meant for.
    Input {
        member: NodeId,
        life: u64,
        input: Input,
    },
    Job {
        member: NodeId,
        life: u64,
        job: Job,
    },
    Clients,
}

impl World {
    pub fn new(setup: Setup, mut rng: Rng, detail: Detail) -> World {
        // Keepers' machines have dice of their own, so that they change nothing in a run that has none.
        let mut apart = Rng::with_seed(!rng.get_seed());
        let site = |member: NodeId| {
            let dice = if member.is_keeper() { apart.fork() } else { rng.fork() };
            Site::new(Host::new(&setup, dice), address(member), setup.program)
        };
        let sites: Vec<_> = NodeSet::machines().iter().map(site).collect();
        let name = |node: NodeId| (format!("{:?}", Member::at(&address(node))), node.name());
        let mut world = World {
            network: Network::new(setup.timing.message),
            oracle: Oracle::new(
                &setup,
                ClusterId(rng.u128(1..)),
                sites.iter().map(|site| site.host.clone()).collect(),
            ),
            clients: Clients::new(&setup, rng.fork()),
            trace: Trace {
                detail,
                text: String::new(),
                names: NodeSet::machines().iter().map(name).collect(),
            },
            tally: Tally::default(),
            now: Duration::ZERO,
            events: BTreeMap::new(),
            scheduled: 0,
            old_indexes: Vec::new(),
            leaders: Leaders::default(),
            disk_use: Default::default(),
            steps: 0,
            open_bugs: Default::default(),
            slowest_recovery: Duration::ZERO,
            eras: None,
            is_changing_members: false,
            accepts_few_copies: false,
            have_ended_watches: NodeSet::default(),
            may_lose_to_damage: false,
            upgrade: Upgrade::founded_by(setup.program),
            sites,
            setup,
            rng,
        };
        world.schedule(Duration::ZERO, Event::Clients);
        world
    }

    /// What the product calls this node.
    pub fn member(&self, node: NodeId) -> Member {
        Member::at(&self[node].address)
    }

    /// The nodes that are now at these members' addresses.
    pub fn nodes_at(&self, members: Members) -> NodeSet {
        NodeSet::machines().filter(|node| members.contains(self.member(node)))
    }

    pub fn running(&self) -> NodeSet {
        self.those(|_| true)
    }

    pub fn serving(&self) -> NodeSet {
        self.those(|status| status.state == State::Serving)
    }

    /// The running nodes whose status passes a test.
    pub fn those(&self, test: impl Fn(&Status) -> bool) -> NodeSet {
        self.setup.everyone().filter(|member| self.status(member).is_some_and(&test))
    }

    /// The one of the newest term, if several think that they lead.
    pub fn leader(&self) -> Option<NodeId> {
        let leaders = self.those(|status| status.role == Role::Leader);
        leaders.iter().max_by_key(|&member| self.status(member).map(|status| status.term))
    }

    pub fn status(&self, member: NodeId) -> Option<&Status> {
        self[member].process.as_ref().map(|process| &process.status)
    }

    /// Tells `member` and its peers that their connections were made, or broke.
    pub(super) fn hint_links(&mut self, member: NodeId, link: Link) {
        let running = self.running().union(self.running_keepers());
        let reached = running.without(member).filter(|peer| self.network.is_open(member, peer));
        for peer in reached.filter(|_| self.setup.timing.link_hints).iter() {
            // A silent peer is noticed only when a connection times out.
            let delay =
                self.rng.up_to(if link == Link::Lost { self.patience() } else { self.setup.timing.message });
            self.hand_in(peer, delay, Input::Link(self.member(member), link));
            self.hand_in(member, delay, Input::Link(self.member(peer), link));
        }
    }

    pub fn hand_in(&mut self, member: NodeId, delay: Duration, input: Input) {
        self.schedule(self.now + delay, Event::Input { member, life: self[member].life, input });
    }

    /// Takes the messages that `member` has on their way out of the network.
    pub fn intercept(&mut self, member: NodeId) -> Vec<Packet> {
        let sent = self
            .events
            .extract_if(.., |_, event| matches!(event, Event::Packet(packet) if packet.from == member));
        sent.filter_map(|(_, event)| if let Event::Packet(packet) = event { Some(packet) } else { None })
            .collect()
    }

    pub fn schedule(&mut self, at: Duration, event: Event) {
        self.scheduled += 1;
        self.events.insert((at, self.scheduled), event);
    }

    pub fn run_for(&mut self, time: Duration) -> Check {
        self.run_until(time, |_, _| false).map(drop)
    }

    /// Returns at once when `stop` accepts a milestone. That node's messages are then on their way.
    pub fn run_until(
        &mut self,
        longest: Duration,
        mut stop: impl FnMut(NodeId, Milestone) -> bool,
    ) -> Check<Option<(NodeId, Milestone)>> {
        let end = self.now + longest;
        loop {
            let awake = self.setup.machines().iter().filter_map(|member| {
                let process = self[member].process.as_ref().filter(|process| !process.paused)?;
                Some((process.due.max(process.busy_until), member))
            });
            let turn = awake.min().filter(|&(due, _)| due <= end);
            let before = turn.map_or(end, |(due, _)| due);
            if let Some(event) = self.events.first_entry().filter(|event| event.key().0 <= before) {
                let ((due, _), event) = event.remove_entry();
                self.advance_to(due);
                self.handle(event)?;
            } else if let Some((due, member)) = turn {
                self.advance_to(due);
                if let Some(milestone) =
                    self.turn(member, |_| {})?.into_iter().find(|&milestone| stop(member, milestone))
                {
                    return Ok(Some((member, milestone)));
                }
            } else {
                self.advance_to(end);
                return Ok(None);
            }
        }
    }

    fn advance_to(&mut self, time: Duration) {
        let standstill = self.lease_clock_standstill(time);
        self.clients.leaderless += standstill;
        self.now = self.now.max(time);
    }

    fn handle(&mut self, event: Event) -> Check {
        match event {
            Event::Packet(packet) if self.network.is_open(packet.from, packet.to) => {
                self.deliver(packet.to, Input::Message(packet))
            }
            Event::Packet(packet) => self.network.hold(packet, &mut self.rng),
            Event::Input { member, life, input } if life == self[member].life => self.deliver(member, input),
            Event::Job { member, life, job } if life == self[member].life => match &mut self[member].held {
                Some((names, jobs)) if names.split(',').any(|name| name == job.name) => jobs.push(job),
                _ => self.run_job(member, job)?,
            },
            Event::Input { .. } | Event::Job { .. } => {}
            Event::Clients => {
                self.check_disk_use()?;
                let awake = self.running().filter(|m| self[m].process.as_ref().is_some_and(|p| !p.paused));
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
    pub fn submit(&mut self, member: NodeId, input: Input) {
        if let (Some(eras), Input::Request(id, _)) = (&mut self.eras, &input) {
            eras.sent_in.insert(*id, eras.of_member.get(&member).copied().unwrap_or_default());
        }
        match &input {
            Input::Request(id, request) => note!(self, Clients, "{member:?} <- {id:?} {request:?}"),
            Input::Watch(id, request) => note!(self, Clients, "{member:?} <- {id:?} {request:?}"),
            _ => {}
        }
        self.deliver(member, input);
    }

    /// Straight into the inbox, whatever the network is like.
    pub fn deliver(&mut self, member: NodeId, input: Input) {
        let now = self.now;
        if let Input::Message(packet) = &input
            && !packet.from.is_keeper()
        {
            self.leaders.heard_at[member][packet.from] = now;
        }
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

    /// Adds a process's counters to the tally. Call it once, at its end.
    pub(super) fn count_work(&mut self, status: &Status) {
        self.tally.add("recoveries", status.counters.recoveries);
        self.tally.add("votes", status.counters.votes_cast);
        self.tally.add("damage found", status.counters.damage_found);
        self.tally.add("checkpoints", status.counters.checkpoints_written);
    }
}

impl Index<NodeId> for World {
    type Output = Site;

    fn index(&self, member: NodeId) -> &Site {
        &self.sites[member.position()]
    }
}

impl IndexMut<NodeId> for World {
    fn index_mut(&mut self, member: NodeId) -> &mut Site {
        &mut self.sites[member.position()]
    }
}
