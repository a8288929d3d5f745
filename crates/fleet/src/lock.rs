//! `fleet.lock`: where each member runs, and which clusters have been founded.
//!
//! It is JSON with one line for each machine and member, so that a review in version control shows just what moves.

use crate::Settings;
use crate::ports::{FORGOTTEN, FormerPorts, Socket};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A program refuses a lock of another format, and any field that it does not know: it would drop them in writing.
const FORMAT: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lock {
    format: u32,
    /// It grows with every change.
    pub serial: u64,
    pub tls: Option<Tls>,
    pub trial: Option<Trial>,
    pub backups: Option<Backups>,
    pub heal: Option<Heal>,
    pub machines: BTreeMap<String, Machine>,
    pub clusters: BTreeMap<String, Cluster>,
    #[serde(skip)]
    pub(crate) former_ports: FormerPorts,
}

/// Paths that every machine has. They serve both ports, unless the peers have their own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    pub ca: String,
    pub cert: String,
    pub key: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub peers: Option<PeerTls>,
    /// Its certificates may read the metrics and the probes, and nothing else.
    #[serde(rename = "monitoring-ca", skip_serializing_if = "Option::is_none")]
    pub monitoring_ca: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerTls {
    pub ca: String,
    pub cert: String,
    pub key: String,
}

/// What `caulk fleet backup` is to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Backups {
    /// It gets a folder for each cluster.
    pub to: String,
    /// How often each is backed up, and for how long a backup is kept, in seconds.
    pub every_s: u64,
    pub keep_s: u64,
    /// If the changes between backups are saved too, how far behind they may be.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub changes_s: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ship: Option<Shipping>,
}

/// What `caulk fleet heal` may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Heal {
    /// How long a member must have been silent, in seconds.
    pub after_s: u64,
    /// How many machines may be healed at a time.
    pub machines: usize,
}

/// How finished files of backups leave the site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shipping {
    /// For `sh -c`, with a file's path and its name below `to`.
    pub command: String,
    /// How often a file of changes is finished, in seconds.
    pub every_s: u64,
}

/// A cluster that begins with a backup. Its token and its folder of backups differ from those of the one that it replaces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Restored {
    /// Of the lock that ordered it. That is the time too, in seconds since 1970, unless the clock was behind.
    pub serial: u64,
    /// The backup's own hash, in hexadecimal. It is empty if the cluster was adopted since.
    pub backup: String,
}

/// The whole fleet runs on one computer, under `caulk dev`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trial {
    pub dir: String,
    /// The first three numbers of each machine's address.
    pub subnet: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    pub host: String,
    pub rack: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retired: Option<Retirement>,
    /// A person has said that its disk keeps every sync.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub power_safe: bool,
    /// What stands for `host` in a trial.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loopback: Option<String>,
}

/// Only a person says this of a machine. Silence may be a rack that is about to return.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Retirement {
    Dead,
    Drain,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    pub state: Founding,
    /// It grows with every change to this cluster.
    pub generation: u64,
    pub settings: Settings,
    /// What each member needs, in bytes.
    pub disk: u64,
    pub memory: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restored: Option<Restored>,
    /// All that are to run. During a move those are the old member and the new.
    pub members: Vec<Member>,
    /// Each has a [`Stage`]. One that is leaving may share its machine with one of those.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keepers: Vec<Member>,
    /// At most one for a voter and one for a keeper, on machines of their own.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub spares: Vec<Member>,
}

/// How far a keeper has come. It has nothing to copy, so it moves by leaving while another is added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Planned,
    Added,
    Leaving,
}

/// What a process needs of its machine, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Needs {
    pub disk: u64,
    pub memory: u64,
}

impl Needs {
    /// It holds at most 1 GiB of entries, and none of them in memory.
    pub const OF_A_KEEPER: Needs = Needs { disk: 1_200_000_000, memory: 128_000_000 };
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Founding {
    /// A plan may change anything about it. It has no data, unless a later lock has gone astray.
    #[default]
    Planned,
    /// `apply` has set out to found it, and has not recorded the outcome.
    Begun,
    /// With this id, in hexadecimal. It is never founded again.
    Founded(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub name: String,
    pub machine: String,
    pub client_port: u16,
    pub peer_port: u16,
    /// Its data directory. No later member gets the same, so none starts on a removed one's files.
    pub dir: String,
    /// The member of rank 1 is to lead. A keeper has 0.
    pub rank: u8,
    /// The machine whose member it is to replace, until that is done.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replaces: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keeper: Option<Stage>,
}

impl Default for Lock {
    fn default() -> Lock {
        let (machines, clusters, former_ports) = Default::default();
        Lock {
            format: FORMAT,
            serial: 0,
            tls: None,
            trial: None,
            backups: None,
            heal: None,
            machines,
            clusters,
            former_ports,
        }
    }
}

impl Lock {
    /// One to plan a trial from.
    pub fn for_trial(trial: Trial) -> Lock {
        Lock { trial: Some(trial), ..Lock::default() }
    }

    pub fn parse(text: &str) -> Result<Lock, String> {
        let lock = Lock::decode(text)?;
        lock.check().map_err(damaged).map(|()| lock)
    }

    /// The part that a member of `cluster` needs in order to start, so that a fault in another's entry does not keep it down.
    /// One that is not founded must first have its ports to itself.
    pub fn parse_for(text: &str, cluster: &str) -> Result<Lock, String> {
        let mut lock = Lock::decode(text)?;
        if lock.clusters.get(cluster).is_some_and(Cluster::is_founded) {
            lock.clusters.retain(|name, _| name == cluster);
        }
        lock.check().map_err(damaged).map(|()| lock)
    }

    fn decode(text: &str) -> Result<Lock, String> {
        #[derive(Deserialize)]
        struct Head {
            format: u32,
        }
        let text = text.trim_start_matches('\u{feff}');
        let Head { format } = serde_json::from_str(text).map_err(damaged)?;
        if format != FORMAT {
            return Err(format!("it has format {format}, and this program knows only {FORMAT}"));
        }
        let mut lock: Lock = serde_json::from_str(text).map_err(damaged)?;
        for (name, entry) in lock.machines.extract_if(.., |name, _| FormerPorts::is_entry(name)) {
            lock.former_ports.enter(&name, &entry.host).map_err(damaged)?;
        }
        Ok(lock)
    }

    /// What must hold of every lock that is read or written.
    pub fn check(&self) -> Result<(), String> {
        if self.clusters.values().map(|it| it.generation).chain([self.serial]).any(|it| it == u64::MAX) {
            return Err("its serial, or a generation, is too high to count on from".into());
        }
        self.clusters.iter().try_for_each(|(name, cluster)| self.check_cluster(name, cluster))?;
        self.check_ports()
    }

    pub(crate) fn check_cluster(&self, name: &str, cluster: &Cluster) -> Result<(), String> {
        if crate::names::expand(name)? != [name] || cluster.planned().next().is_none() {
            return Err(format!("{name} is no cluster with members"));
        }
        let mut machines = BTreeSet::new();
        for member in &cluster.members {
            let machine = &member.machine;
            // A member comes after the one that it replaces, so that there can be no circle.
            if let Some(old) = member.replaces.as_ref().filter(|old| !machines.contains(old)) {
                return Err(format!("{name} has no member on {old} to replace"));
            }
            if !machines.insert(machine) {
                return Err(format!("{name} has two members on {machine}"));
            }
        }
        if let Some(Member { machine, .. }) =
            cluster.processes().find(|it| !self.machines.contains_key(&it.machine))
        {
            return Err(format!("{name} has a member on {machine}, which is not among the machines"));
        }
        let is_in_place = |it: &Member| it.keeper.is_some() && cluster.keeper_on(&it.machine) == Some(it);
        if cluster.members.iter().any(|it| it.keeper.is_some()) || !cluster.keepers.iter().all(is_in_place) {
            return Err(format!("{name} mixes up its members and keepers, or has two keepers on a machine"));
        }
        let is_apart = |spare: &Member| {
            cluster.processes().filter(|it| it.machine == spare.machine).count() == 1
                && [cluster.spare_voter(), cluster.spare_keeper()].contains(&Some(spare))
        };
        if !cluster.spares.iter().all(is_apart) {
            return Err(format!("{name} has two spares of a kind, or one on the machine of another member"));
        }
        Ok(())
    }

    pub fn to_text(&self) -> String {
        fn json(value: &impl Serialize) -> String {
            serde_json::to_string(value).expect("every key is a string")
        }
        let machine = |(name, machine)| format!("  {}: {}", json(&name), json(&machine));
        let cluster = |(name, cluster): (&String, &Cluster)| {
            let (members, keepers, spares) = Default::default();
            let head = json(&Cluster { members, keepers, spares, ..cluster.clone() });
            let head = head.strip_suffix("]}").expect("the members come last");
            let list = |members: &[Member]| {
                format!("\n    {}\n  ]", Vec::from_iter(members.iter().map(json)).join(",\n    "))
            };
            let others = [("keepers", &cluster.keepers), ("spares", &cluster.spares)].into_iter();
            let others =
                others.filter(|(_, it)| !it.is_empty()).map(|(key, it)| format!(",\"{key}\":[{}", list(it)));
            format!("  {}: {head}{}{}}}", json(name), list(&cluster.members), String::from_iter(others))
        };
        let Lock { format, serial, tls, trial, backups, heal, machines, clusters, former_ports } = self;
        // Programs that know no healing refuse the field, even if it is null.
        let heal = heal.map(|it| format!("\"heal\": {},\n", json(&it))).unwrap_or_default();
        let former = former_ports.entries().map(|(name, host)| {
            (
                name,
                Machine {
                    host,
                    rack: "former ports".into(),
                    retired: Some(Retirement::Dead),
                    power_safe: false,
                    loopback: None,
                },
            )
        });
        let machines = machines.clone().into_iter().chain(former);
        format!(
            "{{\n\"format\": {format},\n\"serial\": {serial},\n\"tls\": {},\n\"trial\": {},\n\"backups\": {},\n\
             {heal}\"machines\": {{\n{}\n}},\n\"clusters\": {{\n{}\n}}\n}}\n",
            json(tls),
            json(trial),
            json(backups),
            Vec::from_iter(machines.map(machine)).join(",\n"),
            Vec::from_iter(clusters.iter().map(cluster)).join(",\n"),
        )
    }

    /// Makes this the successor of the lock that it was made from: it remembers the ports that have been left, and has a
    /// higher serial and generations where it differs.
    pub fn succeed(&mut self, old: &Lock) {
        self.remember_ports_of(old);
        for (name, cluster) in &mut self.clusters {
            cluster.generation =
                cluster.generation.saturating_add((old.clusters.get(name) != Some(cluster)).into());
        }
        self.serial = self.serial.saturating_add((self != old).into());
    }

    /// Keepers and spares too, and with the name of each one's cluster.
    pub fn members(&self) -> impl Iterator<Item = (&String, &Member)> {
        self.clusters.iter().flat_map(|(name, cluster)| cluster.processes().map(move |it| (name, it)))
    }

    /// The members and keepers that no plan has taken off their retired machines.
    pub fn stranded<'a>(&'a self, cluster: &'a Cluster) -> impl Iterator<Item = &'a Member> {
        cluster.planned().chain(cluster.planned_keepers()).filter(|it| self.machine_of(it).retired.is_some())
    }

    pub fn machine_of(&self, member: &Member) -> &Machine {
        &self.machines[&member.machine]
    }

    pub fn client_url(&self, member: &Member) -> String {
        self.url(self.machine_of(member).address(), member.client_port)
    }

    pub fn peer_url(&self, member: &Member) -> String {
        self.url(self.machine_of(member).address(), member.peer_port)
    }

    pub fn url(&self, host: &str, port: u16) -> String {
        format!("{}://{host}:{port}", if self.tls.is_some() { "https" } else { "http" })
    }
}

impl Lock {
    pub fn sockets_of(&self, member: &Member) -> [Socket<'_>; 2] {
        [member.client_port, member.peer_port].map(|port| (self.machine_of(member).address(), port))
    }

    /// Those that are in use, with the name of each one's cluster.
    fn sockets(&self) -> impl Iterator<Item = (&str, Socket<'_>)> {
        self.members().flat_map(|(cluster, member)| self.sockets_of(member).map(|it| (cluster.as_str(), it)))
    }

    /// Those, in use or not, at which clients may know a cluster that has been founded.
    pub fn served_sockets(&self) -> impl Iterator<Item = (&str, Socket<'_>)> {
        let all = self.sockets().chain(self.former_ports.sockets());
        all.filter(|&(owner, _)| {
            owner == FORGOTTEN || self.clusters.get(owner).is_some_and(Cluster::is_founded)
        })
    }

    /// Adds those that it does not know of, so that no plan gives them to another cluster.
    pub fn with_former_ports<'a>(mut self, sockets: impl Iterator<Item = (&'a str, Socket<'a>)>) -> Lock {
        let known = BTreeSet::from_iter(self.sockets().chain(self.former_ports.sockets()).map(|(_, it)| it));
        for (owner, socket) in Vec::from_iter(sockets.filter(|(_, it)| !known.contains(it))) {
            self.former_ports.insert(owner, socket);
        }
        self
    }

    /// Remembers each port that `old` knew of, and that is not in use now.
    pub(crate) fn remember_ports_of(&mut self, old: &Lock) {
        let in_use = BTreeSet::from_iter(self.sockets().map(|(_, socket)| socket));
        let is_forgotten = |name: &str| {
            !self.clusters.contains_key(name)
                && old.clusters.get(name).is_some_and(|it| it.state != Founding::Planned)
        };
        let mut former = FormerPorts::default();
        for (cluster, socket) in old.sockets().chain(old.former_ports.sockets()) {
            if !in_use.contains(&socket) {
                former.insert(if is_forgotten(cluster) { FORGOTTEN } else { cluster }, socket);
            }
        }
        self.former_ports = former;
    }

    pub(crate) fn check_ports(&self) -> Result<(), String> {
        let mut owners = BTreeMap::new();
        let clash = |one: &str, other: &str, (address, port): Socket| {
            Err(format!("port {port} of {address} is given to both {one} and {other}"))
        };
        for (cluster, socket) in self.sockets() {
            if let Some(owner) = owners.insert(socket, cluster) {
                return clash(owner, cluster, socket);
            }
        }
        for (cluster, socket) in self.former_ports.sockets() {
            if let Some(owner) = owners.get(&socket).filter(|&&owner| owner != cluster) {
                return clash(owner, cluster, socket);
            }
        }
        Ok(())
    }
}

fn damaged(cause: impl std::fmt::Display) -> String {
    format!(
        "{cause}. Take the last lock from version control that was neither edited nor merged, and plan again"
    )
}

impl Tls {
    pub fn paths(&self) -> impl Iterator<Item = &String> {
        let peers = self.peers.iter().flat_map(|it| [&it.ca, &it.cert, &it.key]);
        [&self.ca, &self.cert, &self.key].into_iter().chain(peers).chain(&self.monitoring_ca)
    }
}

impl Restored {
    /// What becomes of a token, or of the name of a folder.
    pub fn mark(&self, name: &str) -> String {
        format!("{name}@{}", self.serial)
    }
}

impl Backups {
    /// How many of a cluster's are kept at least.
    pub fn how_many(&self) -> usize {
        self.keep_s.div_ceil(self.every_s.max(1)).max(1) as usize
    }
}

impl Trial {
    pub fn addresses(&self) -> impl Iterator<Item = String> {
        (1..=254).map(|last| format!("{}.{last}", self.subnet))
    }

    /// What stands for the `real` files.
    pub fn tls(&self, real: &Tls) -> Tls {
        let path = |name: &str| format!("{}/tls/{name}.pem", self.dir);
        let peers = PeerTls { ca: path("peer-ca"), cert: path("peer-cert"), key: path("peer-key") };
        Tls {
            ca: path("ca"),
            cert: path("cert"),
            key: path("key"),
            peers: real.peers.as_ref().map(|_| peers),
            monitoring_ca: real.monitoring_ca.as_ref().map(|_| path("monitoring-ca")),
        }
    }

    /// What stands for a machine's disk.
    pub fn disk(&self, machine: &str) -> String {
        format!("{}/machines/{machine}", self.dir)
    }

    /// What stands for its memory.
    pub fn run_dir(&self, machine: &str) -> String {
        format!("{}/run", self.disk(machine))
    }
}

impl Machine {
    pub fn address(&self) -> &str {
        self.loopback.as_ref().unwrap_or(&self.host)
    }
}

impl Founding {
    pub fn with_id(id: u64) -> Founding {
        Founding::Founded(format!("{id:x}"))
    }
}

impl Cluster {
    pub fn is_founded(&self) -> bool {
        matches!(self.state, Founding::Founded(_))
    }

    /// The backup that it is to begin with, until it is known to have begun.
    pub fn pending_restore(&self) -> Option<&Restored> {
        self.restored.as_ref().filter(|_| !self.is_founded())
    }

    /// Of one that is not founded. The others stay as they are, in case it has data after all.
    pub(crate) fn unplace(&mut self, must_go: impl Fn(&Member) -> bool) {
        self.members.retain(|member| !must_go(member));
        self.keepers.retain(|keeper| !must_go(keeper));
        self.spares.retain(|spare| !must_go(spare));
    }

    pub fn on(&self, machine: &str) -> Option<&Member> {
        self.members.iter().find(|member| member.machine == machine)
    }

    pub fn keeper_on(&self, machine: &str) -> Option<&Member> {
        self.keepers.iter().find(|keeper| keeper.machine == machine)
    }

    /// The members, and then the keepers.
    pub fn everyone(&self) -> impl Iterator<Item = &Member> + Clone {
        self.members.iter().chain(&self.keepers)
    }

    pub fn needs_of(&self, member: &Member) -> Needs {
        if member.keeper.is_some() {
            Needs::OF_A_KEEPER
        } else {
            Needs { disk: self.disk, memory: self.memory }
        }
    }

    /// Those that are not leaving.
    pub fn planned_keepers(&self) -> impl Iterator<Item = &Member> {
        self.keepers.iter().filter(|keeper| keeper.keeper != Some(Stage::Leaving))
    }

    /// Those that `apply` has yet to add or remove.
    pub fn changing_keepers(&self) -> impl Iterator<Item = &Member> {
        self.keepers.iter().filter(|keeper| keeper.keeper != Some(Stage::Added))
    }

    /// Records that `keeper` has been added or removed, unless a later plan has changed its stage.
    pub fn finish_change(&mut self, keeper: &Member) {
        self.keepers.retain(|it| it != keeper || it.keeper != Some(Stage::Leaving));
        self.keepers.iter_mut().filter(|it| *it == keeper).for_each(|it| it.keeper = Some(Stage::Added));
    }

    /// The members as they were before the moves that are not known to be done.
    pub fn settled(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.replaces.is_none())
    }

    /// The members as they will be after those moves.
    pub fn planned(&self) -> impl Iterator<Item = &Member> {
        self.members
            .iter()
            .filter(|old| self.members.iter().all(|new| new.replaces.as_ref() != Some(&old.machine)))
    }

    /// Those of them whose moves are not known to be done.
    pub fn arriving(&self) -> impl Iterator<Item = &Member> {
        self.planned().filter(|member| member.replaces.is_some())
    }

    /// Whom `member` replaces, and whom that one was still to replace when its own machine was retired.
    pub fn predecessors<'a>(&'a self, member: &'a Member) -> impl Iterator<Item = &'a Member> {
        std::iter::successors(Some(member), |member| self.on(member.replaces.as_ref()?)).skip(1)
    }

    /// Records that the member on `machine` votes, and that its predecessors are no members.
    pub fn finish_move(&mut self, machine: &str) {
        let old = self.on(machine).into_iter().flat_map(|new| self.predecessors(new));
        let old = Vec::from_iter(old.cloned());
        self.members.retain(|member| !old.contains(member));
        self.members.iter_mut().filter(|new| new.machine == machine).for_each(|new| new.replaces = None);
    }
}
