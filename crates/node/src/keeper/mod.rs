//! A node that was started with `--keeper`: consensus's [`Keeper`] and its store, joined.
//!
//! It has no state in memory, serves no client and starts no job. While its directory is empty it asks the voters which cluster
//! this is, as any blank node does. They admit it once it has been added.

mod joined;
mod report;

use crate::api::{Level, Output};
use crate::config::{Config, Machine};
use crate::log::{Blank, Caller, Contacts, SealedCard};
use crate::packet::{Outgoing, Packet, Stamp};
use crate::status::Counters;
use bytes::Bytes;
use caulk_consensus::{Configuration, DiskRecord, Keeper, Link, Member, Rng, Tail, Time, Version};
use caulk_storage::{ClusterId, KeeperStore, OpenError, Refusal, Unsupported};
use joined::Joined;
use std::collections::VecDeque;
use std::sync::Arc;

pub struct KeeperNode {
    context: Context,
    life: Life,
    /// The last peer that turned out to be of another cluster, until a leader is heard.
    foreign_peer: Option<Member>,
}

struct Context {
    config: Config,
    machine: Machine,
    contacts: Contacts,
    rng: Rng,
    output: VecDeque<Output>,
    counters: Counters,
}

enum Life {
    /// It knows of no cluster. The text says why the directory could not be opened, if it could not.
    Blank(Blank, Option<String>),
    Joined(Box<Joined>),
}

impl KeeperNode {
    pub fn open(config: Config, machine: Machine) -> Result<KeeperNode, Refusal> {
        let (rng, contacts, (output, counters)) =
            (Rng::new(!machine.seed), Contacts::new(&config), Default::default());
        let context = Context { config, machine, contacts, rng, output, counters };
        let mut node = KeeperNode { context, life: Life::Blank(Blank::default(), None), foreign_peer: None };
        match node.open_disk(None) {
            Err(OpenError::Refused(refusal)) => Err(refusal),
            Ok(()) | Err(OpenError::Disk(_)) => Ok(node),
        }
    }

    pub fn handle_message(&mut self, from: Member, message: Bytes) {
        let Some((stamp, packet)) = Stamp::split(&message).filter(|_| self.context.contacts.is_peer(from))
        else {
            return;
        };
        let context = &mut self.context;
        if let Life::Joined(joined) = &self.life
            && stamp.cluster != Some(joined.store.cluster().public())
        {
            return self.foreign_peer = stamp.cluster.map(|_| from).or(self.foreign_peer);
        }
        if let Err(refusal) = Unsupported::check("the cluster", stamp.version, context.config.versions) {
            let is_later = stamp.cluster.is_some() && stamp.version > context.config.versions.newest;
            return context.output.extend(is_later.then_some(Output::Exit(refusal)));
        }
        match (&mut self.life, Packet::decode(&packet)) {
            (Life::Blank(blank, _), Some(Packet::Welcome(cluster))) => {
                blank.on_welcome(from, cluster, stamp.version)
            }
            (Life::Joined(joined), Some(Packet::Consensus(message))) => {
                joined.store.raise_version(stamp.version);
                joined.on_message(context, from, *message);
            }
            _ => {}
        }
    }

    pub fn handle_link(&mut self, peer: Member, link: Link) {
        match &mut self.life {
            _ if !self.context.contacts.is_peer(peer) => {}
            Life::Blank(blank, _) if link == Link::Up => blank.ask_soon(self.context.now()),
            Life::Blank(..) => {}
            Life::Joined(joined) => joined.keeper.handle_link(peer, link),
        }
    }

    /// A keeper whose directory is empty, and whose flags name none of the present voters, has only their word to go by.
    pub fn handle_caller(&mut self, Caller { address, is_credible }: Caller) {
        if let Life::Blank(blank, _) = &mut self.life
            && is_credible
            && !blank.has_heard_of_a_cluster()
            && self.context.contacts.add_peer(Member::at(&address), &address)
        {
            blank.callers.push(address);
            self.context.output.push_back(Output::PeersChanged);
        }
    }

    /// It is repeated while it is not clear, so a keeper that has yet to join misses nothing.
    pub fn handle_disk_record(&mut self, record: DiskRecord) {
        if let Life::Joined(joined) = &mut self.life {
            joined.store.drops_syncs = record != DiskRecord::Clear;
            joined.review_disk(&mut self.context);
        }
    }

    pub fn handle_foreign_peer(&mut self, peer: Member) {
        self.foreign_peer = Some(peer);
    }

    pub fn card(&self) -> Option<SealedCard> {
        let joined = self.joined()?;
        SealedCard::of(joined.store.cluster(), &joined.keeper.card()?)
    }

    pub fn handle_card(&mut self, caller: &str, could_pose: bool, sealed: &[u8]) {
        if let Life::Joined(joined) = &mut self.life
            && let Some(card) = SealedCard::open(joined.store.cluster(), sealed)
        {
            joined.keeper.handle_card(self.context.now(), caller, could_pose, card);
            // The caller may be a leader that has joined since this process was given its flags. A new keeper has no members to
            // check the card against, since its links came up while it was blank. So it asks now, as it would have then.
            if joined.keeper.card().is_none() {
                self.context
                    .contacts
                    .peers()
                    .iter()
                    .for_each(|peer| joined.keeper.handle_link(peer, Link::Up));
            }
        }
    }

    /// Has the driver turn a client away.
    pub fn refuse(&mut self, refusal: Output) {
        self.context.counters.requests_failed += 1;
        self.context.output.push_back(refusal);
    }

    pub fn step(&mut self) {
        self.step_blank();
        let context = &mut self.context;
        if let Life::Joined(joined) = &mut self.life {
            joined.step(context);
            context.follow_members(&joined.keeper);
            self.foreign_peer.take_if(|_| joined.keeper.leader(context.now()).is_some());
        }
        if context.contacts.let_go(context.now()) {
            context.output.push_back(Output::PeersChanged);
        }
    }

    pub fn stop(&mut self) {
        if let Life::Joined(joined) = &mut self.life {
            joined.stop(&mut self.context);
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.context.output.pop_front()
    }

    pub fn deadline(&self) -> Time {
        self.context.contacts.deadline().min(match &self.life {
            Life::Blank(blank, _) => blank.ask_at,
            Life::Joined(joined) => joined.deadline(),
        })
    }

    pub fn keeper(&self) -> Option<&Keeper> {
        self.joined().map(|joined| &joined.keeper)
    }

    pub fn tail(&self) -> Option<Tail> {
        self.joined().map(|joined| joined.keeper.tail(joined.store.held()))
    }

    pub fn peers(&self) -> Vec<(Member, String)> {
        self.context.contacts.addresses()
    }

    pub fn configuration(&self) -> Option<Arc<Configuration>> {
        self.context.contacts.configuration().cloned()
    }

    fn joined(&self) -> Option<&Joined> {
        if let Life::Joined(joined) = &self.life { Some(joined) } else { None }
    }

    fn step_blank(&mut self) {
        let (now, peers) = (self.context.now(), self.context.contacts.peers());
        let Life::Blank(blank, error) = &mut self.life else { return };
        if error.is_some() && now < blank.ask_at {
            return;
        }
        let joining = blank.choice(peers, now).filter(|&(_, version)| version >= Version::SECOND);
        let is_due = joining.is_none() && blank.is_time_to_ask(peers, now, &self.context.config);
        if joining.is_some() || error.is_some() {
            _ = self.open_disk(joining);
        }
        if is_due {
            peers.iter().for_each(|peer| self.context.send(None, peer, Packet::Hello));
        }
    }

    fn open_disk(&mut self, joining: Option<(ClusterId, Version)>) -> Result<(), OpenError> {
        let (Life::Blank(blank, error), context) = (&mut self.life, &mut self.context) else { return Ok(()) };
        let opened = KeeperStore::open(context.machine.disk.clone(), context.config.storage(), joining);
        *error = opened.as_ref().err().map(OpenError::to_string);
        if error.is_some() {
            blank.ask_at = context.now() + context.config.election_timeout;
        }
        if let Some((store, state)) = opened? {
            context
                .notice(Level::Info, format!("keeping entries for cluster {:x}", store.cluster().public()));
            let config = context.config.for_consensus(Default::default(), &blank.sponsors(store.cluster()));
            let keeper = Keeper::boot(config, context.rng.draw(), state);
            context.follow_members(&keeper);
            self.life = Life::Joined(Box::new(Joined::new(keeper, store, context)));
        }
        Ok(())
    }
}

impl Context {
    fn now(&self) -> Time {
        self.machine.clock.now()
    }

    fn send(&mut self, store: Option<&KeeperStore>, to: Member, packet: Packet) {
        let supported = self.config.versions;
        let (version, cluster) =
            (store.map_or(supported.oldest, KeeperStore::version), store.map(|it| it.cluster().public()));
        let bulk = matches!(&packet, Packet::Consensus(message) if message.is_bulk());
        let message = Outgoing::new(Stamp { version, supported, cluster, is_guarded: false }, packet);
        self.output.push_back(Output::Send { to, message, bulk });
    }

    fn follow_members(&mut self, keeper: &Keeper) {
        if let Some(newest) = keeper.state().configurations.newest() {
            self.contacts.set_configuration(&newest.configuration);
        }
        if self.contacts.set_peers(keeper.peers(), self.now()) {
            self.output.push_back(Output::PeersChanged);
        }
    }

    fn notice(&mut self, level: Level, text: String) {
        self.output.push_back(Output::Notice { level, text });
    }
}
