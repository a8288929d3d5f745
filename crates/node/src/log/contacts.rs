//! Whom this node talks to, and what it calls them.
//!
//! Consensus knows, but there is none while the disk is blank or has failed, and the node must still reach its peers
//! then. So this starts from `--initial-cluster`, and keeps whatever consensus last said.

use crate::config::Config;
use caulk_consensus::{Configuration, MAX_PEERS, Member, Members, Time};
use std::sync::Arc;

pub struct Contacts {
    me: Member,
    /// Without this node, in the order of the members.
    peers: Vec<(Member, String)>,
    /// Those that have just ceased to be peers, and until when they are still talked to. A member that is removed may
    /// have forwarded requests, such as the one for its own removal, and should get their answers.
    departing: Vec<(Member, String, Time)>,
    /// Those of `peers` that only called this node while it was blank. They get no time to depart, being perhaps strangers.
    callers: Vec<Member>,
    /// At the end of the log. `None` while no members are known.
    configuration: Option<Arc<Configuration>>,
    /// Names that this node has been told, for members that the configuration does not name. The newest is last.
    known_names: Vec<(Member, String)>,
}

impl Contacts {
    pub fn new(config: &Config) -> Contacts {
        let mut peers = Vec::from_iter(config.seeds().map(|address| (Member::at(address), address.clone())));
        peers.retain(|(member, _)| *member != config.me());
        peers.sort();
        peers.dedup();
        peers.truncate(MAX_PEERS - 1);
        let known_names =
            config.initial_cluster.iter().map(|(name, at)| (Member::at(at), name.clone())).collect();
        Contacts {
            me: config.me(),
            peers,
            departing: Vec::new(),
            callers: Vec::new(),
            configuration: None,
            known_names,
        }
    }

    pub fn me(&self) -> Member {
        self.me
    }

    pub fn peers(&self) -> Members {
        self.peers.iter().map(|(member, _)| *member).collect()
    }

    pub fn is_peer(&self, member: Member) -> bool {
        self.peers.iter().any(|(peer, _)| *peer == member)
    }

    pub fn is_departing(&self, member: Member) -> bool {
        self.departing.iter().any(|(peer, ..)| *peer == member)
    }

    /// Everyone to keep a connection to.
    pub fn addresses(&self) -> Vec<(Member, String)> {
        let departing = self.departing.iter().map(|(member, address, _)| (*member, address.clone()));
        self.peers.iter().cloned().chain(departing).collect()
    }

    pub fn configuration(&self) -> Option<&Arc<Configuration>> {
        self.configuration.as_ref()
    }

    /// The voters, or none if they are not known.
    pub fn voters(&self) -> Members {
        self.configuration.as_ref().map(|configuration| configuration.voters()).unwrap_or_default()
    }

    /// Those that are left out may stay `until` then. Returns whether anything has changed.
    pub fn set_peers(&mut self, peers: &[(Member, String)], until: Time) -> bool {
        let callers = std::mem::take(&mut self.callers);
        if self.peers == peers {
            return false;
        }
        let mut old = std::mem::replace(&mut self.peers, peers.to_vec());
        old.retain(|(member, _)| !callers.contains(member));
        self.departing.extend(old.into_iter().map(|(member, address)| (member, address, until)));
        self.departing.retain(|(member, ..)| peers.iter().all(|(peer, _)| peer != member));
        self.departing.drain(..self.departing.len().saturating_sub(MAX_PEERS));
        true
    }

    /// Until consensus says who the peers are. Returns whether it is new, and there was room.
    pub fn add_peer(&mut self, member: Member, address: &str) -> bool {
        let is_added = member != self.me && !self.is_peer(member) && self.peers.len() + 1 < MAX_PEERS;
        if is_added {
            self.peers.push((member, address.into()));
            self.callers.push(member);
            self.peers.sort();
        }
        is_added
    }

    pub fn set_configuration(&mut self, configuration: &Arc<Configuration>) {
        if self.configuration.as_ref().is_some_and(|known| Arc::ptr_eq(known, configuration)) {
            return;
        }
        self.configuration = Some(configuration.clone()).filter(|it| !it.members().is_empty());
        let members = configuration.members().iter().map(|info| (info.member(), &info.name));
        let keepers = configuration.keepers().iter().map(|info| (info.member(), &info.name));
        for (named, name) in members.chain(keepers).filter(|(_, name)| !name.is_empty()) {
            self.known_names.retain(|(member, _)| *member != named);
            self.known_names.push((named, name.clone()));
        }
        self.known_names.drain(..self.known_names.len().saturating_sub(2 * MAX_PEERS));
    }

    /// Of members that have been added to `--initial-cluster`.
    pub fn note_names(&mut self, listed: &[(String, String)]) {
        for (name, address) in listed {
            self.known_names.retain(|(member, _)| *member != Member::at(address));
            self.known_names.push((Member::at(address), name.clone()));
        }
    }

    /// Returns whether the time of any departing peer was up.
    pub fn let_go(&mut self, now: Time) -> bool {
        self.departing.extract_if(.., |(.., until)| *until <= now).count() > 0
    }

    pub fn deadline(&self) -> Time {
        self.departing.iter().map(|(.., until)| *until).min().unwrap_or(Time::MAX)
    }

    /// For a person to read: the member's name, or else its address.
    pub fn name(&self, member: Member) -> String {
        let known = self.known_names.iter().chain(&self.peers).find(|(known, _)| *known == member);
        known.map_or_else(|| format!("{member:?}"), |(_, name)| name.clone())
    }

    /// In alphabetical order.
    pub fn names(&self, members: Members) -> Vec<String> {
        let mut names: Vec<String> = members.iter().map(|member| self.name(member)).collect();
        names.sort();
        names
    }

    pub fn list(&self, members: Members) -> String {
        self.names(members).join(", ")
    }
}

#[test]
fn a_caller_that_is_of_another_cluster_than_the_one_joined_is_dropped_at_once() {
    let seeds = ["a", "b"].map(|name| (name.to_owned(), name.to_owned()));
    let mut contacts = Contacts::new(&Config::new("a".into(), "a".into(), seeds.into()));
    assert!(contacts.add_peer(Member::at("caller"), "caller"));
    contacts.set_peers(&[], Time::MAX);
    assert_eq!(contacts.addresses(), [(Member::at("b"), "b".into())]);
}
