//! Which members must move, and which machine gets each new one.

mod keepers;
mod spares;

use super::leaders::is_smallest;
use crate::Refusal;
use crate::file::{Capacity, MAX_KEEPERS, Wanted};
use crate::lock::{Cluster, Machine, Member, Needs, Retirement, Trial};
use crate::ports::FormerPorts;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const DATA_ROOT: &str = "/var/lib/caulk";
const PORTS: &str = "ports";
/// Up to five members can share so many evenly.
const SHARES: isize = 60;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Move {
    pub cluster: String,
    /// Machines.
    pub from: String,
    pub to: String,
    pub reason: Reason,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    Retired(Retirement),
    /// A rack held a majority. The shapes are voters by rack, such as `3-1-1`.
    Crowded {
        before: String,
        after: String,
    },
}

/// The machines, and what is on each.
pub(super) struct Floor<'a> {
    capacity: &'a Capacity,
    trial: Option<&'a Trial>,
    /// Of the lock that is being made.
    serial: u64,
    machines: BTreeMap<&'a str, Load<'a>>,
    racks: BTreeMap<&'a str, RackLoad>,
}

struct Load<'a> {
    machine: &'a Machine,
    /// Those that will stay. The other figures include members that have yet to leave.
    members: usize,
    keepers: usize,
    /// How many clusters it would lead, in [`SHARES`], if each drew its leader from those that may lead.
    leaders: isize,
    spares: usize,
    disk: u64,
    memory: u64,
    /// Those of the file's range that some cluster has, or has had.
    ports: BTreeSet<u16>,
    /// Those of them that are not in use, each with the one cluster that may have it again.
    former_ports: BTreeMap<u16, &'a str>,
}

impl Load<'_> {
    fn former_ports_of(&self, cluster: &str) -> impl Iterator<Item = u16> {
        self.former_ports.iter().filter(move |(_, owner)| **owner == cluster).map(|(port, _)| *port)
    }
}

/// Of its machines that are not retired.
#[derive(Default)]
struct RackLoad {
    machines: usize,
    power_safe: usize,
    members: usize,
}

impl RackLoad {
    /// Whether a cluster's keepers may need them all, and the other machines can do without their help.
    fn has_few_power_safe(&self) -> bool {
        self.power_safe <= MAX_KEEPERS && self.power_safe * 2 <= self.machines
    }
}

impl<'a> Floor<'a> {
    pub fn new(
        capacity: &'a Capacity,
        machines: &'a BTreeMap<String, Machine>,
        trial: Option<&'a Trial>,
        serial: u64,
    ) -> Floor<'a> {
        let mut floor = Floor { capacity, trial, serial, machines: BTreeMap::new(), racks: BTreeMap::new() };
        for (name, machine) in machines {
            let (ports, former_ports) = Default::default();
            floor.machines.insert(
                name,
                Load {
                    machine,
                    members: 0,
                    keepers: 0,
                    spares: 0,
                    leaders: 0,
                    disk: 0,
                    memory: 0,
                    ports,
                    former_ports,
                },
            );
            let rack = floor.racks.entry(&machine.rack).or_default();
            rack.machines += usize::from(machine.retired.is_none());
            rack.power_safe += usize::from(machine.retired.is_none() && machine.power_safe);
        }
        floor
    }

    pub fn reserve(&mut self, former: &'a FormerPorts) {
        let mut loads =
            BTreeMap::from_iter(self.machines.values_mut().map(|load| (load.machine.address(), load)));
        for (cluster, (address, port)) in former.sockets() {
            if let Some(load) = loads.get_mut(address).filter(|_| self.capacity.ports.contains(&port)) {
                load.ports.insert(port);
                load.former_ports.insert(port, cluster);
            }
        }
    }

    pub fn count(&mut self, cluster: &Cluster) {
        cluster.processes().for_each(|member| self.occupy(cluster, member));
        for spare in &cluster.spares {
            self.machines.get_mut(&*spare.machine).expect("a lock has each spare's machine").spares += 1;
        }
        cluster.planned().for_each(|member| self.add_members(&member.machine, 1));
        self.add_leader(&Vec::from_iter(cluster.planned().map(|member| member.machine.clone())), 1);
    }

    /// Larger settings, or smaller machines, may leave no room for the members that are there.
    pub fn check_room(&self) -> Result<(), Refusal> {
        let Capacity { line, disk, memory, .. } = *self.capacity;
        for (name, load) in self.machines.iter().filter(|(_, load)| load.machine.retired.is_none()) {
            for (what, needed, there) in [("disk", load.disk, disk), ("memory", load.memory, memory)] {
                if needed > there {
                    let (needed, there) = (gigabytes(needed), gigabytes(there));
                    let cause = format!(
                        "the members on {name} would need {needed} of {what}, and a machine has {there}"
                    );
                    return Err(Refusal::at(line, cause));
                }
            }
        }
        Ok(())
    }

    /// Gives a new cluster its members, and any other a new member for each that must leave.
    pub fn settle(
        &mut self,
        name: &str,
        cluster: &mut Cluster,
        wanted: &Wanted,
    ) -> Result<Vec<Move>, Refusal> {
        let mut staying = Vec::from_iter(cluster.planned().map(|member| member.machine.clone()));
        let before = self.shape(&staying);
        self.add_leader(&staying, -1);
        let mut leaving = self.evict(&mut staying, wanted);
        let has_a_death =
            leaving.iter().any(|it| self.machines[&**it].machine.retired == Some(Retirement::Dead));
        let stayed = staying.len();
        while staying.len() < wanted.voters {
            let machine = self.choose(name, cluster, &staying, wanted, None, has_a_death)?;
            staying.push(machine.into());
            self.add_members(machine, 1);
        }
        // Only now is it known which of them may lead.
        for at in self.may_lead(&staying).into_iter().filter(|&at| at >= stayed) {
            let first_choice = staying.remove(at);
            self.add_members(&first_choice, -1);
            let machine =
                self.choose(name, cluster, &staying, wanted, Some(self.rack(&first_choice)), has_a_death)?;
            staying.insert(at, machine.into());
            self.add_members(machine, 1);
        }
        self.add_leader(&staying, 1);
        let mut arriving = Vec::new();
        for (machine, rank) in staying.iter().zip(1..).skip(stayed) {
            let spare = spares::take_spare(cluster, machine, false).map(|spare| Member { rank, ..spare });
            let member = spare.unwrap_or_else(|| {
                let member = self.new_member(name, cluster, machine, rank);
                self.occupy(cluster, &member);
                member
            });
            arriving.push(member);
        }
        // Within a rack first. Then no rack both gains and loses, and none holds a majority between two moves.
        for only_within_rack in [true, false] {
            for new in arriving.iter_mut().filter(|new| new.replaces.is_none()) {
                let suits = |old: &String| !only_within_rack || self.rack(old) == self.rack(&new.machine);
                new.replaces = leaving.iter().position(suits).map(|position| leaving.remove(position));
            }
        }
        let crowded = Reason::Crowded { before, after: self.shape(&staying) };
        let step = |new: &Member| {
            let from = new.replaces.clone()?;
            let reason = self.machines[&*from].machine.retired.map_or(crowded.clone(), Reason::Retired);
            Some(Move { cluster: name.into(), from, to: new.machine.clone(), reason })
        };
        let moves = arriving.iter().filter_map(step).collect();
        cluster.members.extend(arriving);
        Ok(moves)
    }

    /// Takes out of `staying` the machines that cannot keep their member.
    fn evict(&mut self, staying: &mut Vec<String>, wanted: &Wanted) -> Vec<String> {
        let is_retired = |machine: &mut String| self.machines[&**machine].machine.retired.is_some();
        let mut leaving = Vec::from_iter(staying.extract_if(.., is_retired));
        while let Some(position) = (0..staying.len())
            .filter(|&it| self.in_rack(staying, self.rack(&staying[it])) > most_in_a_rack(wanted))
            .max_by_key(|&it| self.machines[&*staying[it]].members)
        {
            leaving.push(staying.remove(position));
        }
        leaving.iter().for_each(|machine| self.add_members(machine, -1));
        leaving
    }

    /// The machine with the fewest members, of those that the rules allow. It keeps clear of the cluster's keepers if it can.
    /// With `to_lead_in`, it is one of that rack, and has few leaders. Otherwise it has many, to leave such machines free.
    /// After a death it is the spare's, which a healer may have taken already. Otherwise it leaves the spares alone.
    fn choose(
        &self,
        cluster: &str,
        present: &Cluster,
        others: &[String],
        wanted: &Wanted,
        to_lead_in: Option<&str>,
        has_a_death: bool,
    ) -> Result<&'a str, Refusal> {
        let is_its_spare = |machine: &str| present.spare_voter().is_some_and(|it| it.machine == machine);
        let keepers = &Vec::from_iter(present.planned_keepers().map(|keeper| keeper.machine.clone()));
        let racks = Vec::from_iter(others.iter().map(|other| self.rack(other)));
        let neighbours = |load: &Load| racks.iter().filter(|&&rack| rack == load.machine.rack).count();
        let mut fitting = self.machines.iter().filter(|&(name, load)| {
            load.machine.retired.is_none()
                && neighbours(load) < most_in_a_rack(wanted)
                && others.iter().all(|other| other != name)
                && to_lead_in.is_none_or(|rack| rack == load.machine.rack)
        });
        // A member that is to be replaced keeps its machine until then, even if that is no longer retired.
        let allowed = fitting.clone().filter(|(name, _)| present.on(name).is_none());
        let seed = xxh3_64(cluster.as_bytes());
        let merit = |&(name, load): &(&&str, &Load)| {
            let rack = &self.racks[&*load.machine.rack];
            // The hash gives a machine many partners, so that its repairs draw on many disks.
            let chance = xxh3_64_with_seed(name.as_bytes(), seed);
            let crowds_a_keeper = keepers.iter().any(|it| it == name)
                || slows_without(wanted, neighbours(load) + 1)
                    && self.in_rack(keepers, &load.machine.rack) > 0
                // The keepers are to go into the racks that may lead.
                || to_lead_in.is_some() && wanted.keepers() > 0 && load.machine.power_safe && rack.has_few_power_safe();
            let leaders = load.leaders * if to_lead_in.is_some() { 1 } else { -1 };
            let crowding = (rack.members << 16) / rack.machines;
            let spares = (!(has_a_death && is_its_spare(name)), present.spare_on(name).is_some());
            (spares, crowds_a_keeper, load.members, neighbours(load), crowding, leaders, chance)
        };
        let needs = Needs { disk: wanted.profile.disk, memory: wanted.profile.memory };
        let roomy = allowed
            .clone()
            .filter(|(name, load)| is_its_spare(name) || self.shortage(load, cluster, needs).is_none());
        if let Some((name, _)) = roomy.min_by_key(merit) {
            return Ok(name);
        }
        let cause = match allowed.min_by_key(merit).and_then(|(_, load)| self.shortage(load, cluster, needs))
        {
            Some(PORTS) => format!(
                "there is no room for {cluster}: the machines that could take a member are out of ports. Each member needs \
                 two that no other cluster has ever had there. Widen `ports`, or add machines"
            ),
            Some(shortage) => format!(
                "there is no room for {cluster}: the machines that could take a member are out of {shortage}. Each \
                 member needs {} of disk and {} of memory. Add machines, or lower retain-bytes and \
                 quota-backend-bytes",
                gigabytes(wanted.profile.disk),
                gigabytes(wanted.profile.memory)
            ),
            None if let Some((machine, _)) = fitting.next() => format!(
                "{cluster} could get a new member only on {machine}, which its old one has yet to leave. Let \
                 `caulk fleet apply` finish that move first, or add a machine"
            ),
            None if self.racks.values().map(|rack| rack.machines).sum::<usize>() < wanted.voters => {
                format!("{cluster} would have two members on a machine. It needs {} machines", wanted.voters)
            }
            None => format!(
                "{cluster} would have a majority in one rack. It needs {} machines in three racks or more, with at most \
                 {} in each",
                wanted.voters,
                most_in_a_rack(wanted)
            ),
        };
        Err(Refusal::at(wanted.line, cause))
    }

    /// What a machine lacks for one more member.
    fn shortage(&self, load: &Load, cluster: &str, needs: Needs) -> Option<&'static str> {
        let Capacity { disk, memory, ports, .. } = self.capacity;
        if load.disk.saturating_add(needs.disk) > *disk {
            Some("disk")
        } else if load.memory.saturating_add(needs.memory) > *memory {
            Some("memory")
        } else {
            let unused = ports.len() - load.ports.len();
            (unused < 2 && unused + load.former_ports_of(cluster).count() < 2).then_some(PORTS)
        }
    }

    fn new_member(&self, name: &str, cluster: &Cluster, machine: &str, rank: u8) -> Member {
        let load = &self.machines[machine];
        let unused = self.capacity.ports.clone().filter(|port| !load.ports.contains(port));
        let mut free = load.former_ports_of(name).chain(unused);
        let [client_port, peer_port] = [(); 2].map(|()| free.next().expect("it was chosen for its room"));
        let root = self.trial.map_or(DATA_ROOT.into(), |trial| trial.disk(machine));
        // Only a member that was adopted can bear another machine's name.
        let is_taken = cluster.members.iter().any(|member| member.name == machine);
        Member {
            name: if is_taken { format!("{machine}.{}", self.serial) } else { machine.into() },
            machine: machine.into(),
            client_port,
            peer_port,
            dir: format!("{root}/{name}.{}", self.serial),
            rank,
            replaces: None,
            keeper: None,
        }
    }

    fn occupy(&mut self, cluster: &Cluster, member: &Member) {
        let load = self.machines.get_mut(&*member.machine).expect("a lock has each member's machine");
        let Needs { disk, memory } = cluster.needs_of(member);
        (load.disk, load.memory) = (load.disk.saturating_add(disk), load.memory.saturating_add(memory));
        load.keepers += usize::from(member.keeper.is_some());
        let ports = [member.client_port, member.peer_port];
        load.former_ports.retain(|port, _| !ports.contains(port));
        load.ports.extend(ports.into_iter().filter(|port| self.capacity.ports.contains(port)));
    }

    fn add_members(&mut self, machine: &str, change: isize) {
        let load = self.machines.get_mut(machine).expect("a lock has each member's machine");
        load.members = load.members.strict_add_signed(change);
        if load.machine.retired.is_none() {
            let rack = self.racks.entry(&load.machine.rack).or_default();
            rack.members = rack.members.strict_add_signed(change);
        }
    }

    /// Positions among the `machines` of a cluster's voters.
    fn may_lead(&self, machines: &[String]) -> Vec<usize> {
        let racks = Vec::from_iter(machines.iter().map(|machine| self.rack(machine)));
        (0..racks.len()).filter(|&at| is_smallest(racks[at], &racks)).collect()
    }

    fn add_leader(&mut self, machines: &[String], change: isize) {
        let choices = self.may_lead(machines);
        for &at in &choices {
            let load = self.machines.get_mut(&*machines[at]).expect("a lock has each member's machine");
            load.leaders += change * SHARES / choices.len() as isize;
        }
    }

    fn rack(&self, machine: &str) -> &'a str {
        &self.machines[machine].machine.rack
    }

    fn in_rack(&self, machines: &[String], rack: &str) -> usize {
        machines.iter().filter(|machine| self.rack(machine) == rack).count()
    }

    fn shape(&self, machines: &[String]) -> String {
        let racks = BTreeSet::from_iter(machines.iter().map(|machine| self.rack(machine)));
        let mut counts = Vec::from_iter(racks.iter().map(|rack| self.in_rack(machines, rack)));
        counts.sort();
        Vec::from_iter(counts.iter().rev().map(usize::to_string)).join("-")
    }
}

/// Whether the loss of so many voters would slow writes, but for keepers.
fn slows_without(wanted: &Wanted, lost: usize) -> bool {
    !crate::is_quick(wanted.voters, wanted.voters - lost, 0)
}

fn most_in_a_rack(wanted: &Wanted) -> usize {
    wanted.voters / 2
}

fn gigabytes(bytes: u64) -> String {
    format!("{:.1} GB", bytes as f64 / 1e9)
}
