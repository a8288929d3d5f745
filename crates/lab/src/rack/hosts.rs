//! The nodes that run on this machine, grouped into the smaller machines that the drill pretends they stand in.

use super::damage::{Damager, ruin_recent};
use super::layout::Layout;
use super::network::{Network, proxy_between};
use super::plan::{NODES_PER_MACHINE, Plan, is_keeper, name};
use super::record::{Metadata, NodeRecord, Stalled, Traffic};
use crate::cap::{Cap, Rates};
use crate::cluster::{Node, ProcessGroup, Program, empty, poll};
use crate::disk::damage::Files;
use crate::disk::{Faults, wall_clock};
use crate::usage::evict;
use anyhow::{Context, Result, bail, ensure};
use caulk_node::{State, Status};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Threads for work on many nodes at once. Most of it waits for a process or a disk.
const WORKERS: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    /// Shares the run directory and the cap of this group, and loses power with it.
    Rack(usize),
    /// A bystander's node: it shares the first group's cap, and keeps its power.
    Beside,
    Elsewhere,
}

struct Host {
    node: Node,
    place: Place,
    record: NodeRecord,
    /// By when its share of the budget will have let it fetch what it lacked at its last start.
    fetched_by: Instant,
    /// Then it may be unable to tell where its log ended, and so can skip nothing that it missed (R9).
    has_lost_segments: bool,
}

struct Group {
    run_dir: PathBuf,
    cap: Cap,
    /// The cap's totals at the cut.
    moved_before: [u64; 4],
}

pub struct Hosts<'a> {
    plan: &'a Plan,
    hosts: Vec<Host>,
    groups: Vec<Group>,
    network: Network,
    /// Has the nodes that will die at the next cut, and no others.
    process_group: Arc<ProcessGroup>,
}

fn new_node(plan: &Plan, layout: &Layout, dir: &Path, cluster: usize, member: usize) -> Result<Node> {
    let ports = layout.ports(cluster, member);
    let mut node =
        Node::new(&name(member), &dir.join(format!("c{cluster}-{}", name(member))), ports.client())?;
    node.args = vec![
        format!("--retain-bytes={}", plan.log_size),
        format!("--segment-bytes={}", plan.segment_bytes()),
        format!("--allow-plain-text={}", !ports.client().ip().is_loopback()),
    ];
    node.args.extend(plan.label(cluster, member).map(|rack| format!("--rack={rack}")));
    let address = |other| layout.ports(cluster, other).peer();
    if is_keeper(member) {
        node.args.extend(["--keeper", "--initial-cluster-state=existing"].map(String::from));
    }
    let listed = plan.nodes().filter(|&other| other == member || !is_keeper(other));
    node.peers = listed.map(|other| (name(other), address(other))).collect();
    let route = |other| Some((address(other), proxy_between(plan, layout, cluster, member, other)?));
    node.routes = plan.nodes().filter_map(route).collect();
    Ok(node)
}

impl<'a> Hosts<'a> {
    /// Starts every node. Data goes under `dirs`, and all that a power loss erases under `memory`.
    pub fn start(plan: &'a Plan, layout: &Layout, dirs: &[&Path], memory: &Path) -> Result<Hosts<'a>> {
        let room = |&dir| rustix::fs::statvfs(dir).map(|disk| (disk.f_bavail * disk.f_frsize, 0, dir));
        let mut disks: Vec<(u64, u64, &Path)> = dirs.iter().map(room).collect::<Result<_, _>>()?;
        let (mut hosts, mut in_rack, mut elsewhere, mut keeping) = (Vec::new(), 0.., 0.., 0..);
        let next_group =
            |count: &mut std::ops::RangeFrom<usize>| count.next().unwrap_or(0) / NODES_PER_MACHINE;
        let cap_file = |group: usize| memory.join(format!("cap-{group}"));
        let members =
            plan.all_clusters().flat_map(|cluster| plan.nodes().map(move |member| (cluster, member)));
        for (cluster, member) in members.filter(|&(cluster, member)| layout.hosts(cluster, member)) {
            let roomiest = disks.iter_mut().max_by_key(|(room, nodes, _)| room / (nodes + 1));
            let (_, nodes, dir) = roomiest.context("no --dir")?;
            *nodes += 1;
            let mut node = new_node(plan, layout, dir, cluster, member)?;
            let (place, machine, group) = if is_keeper(member) {
                // Beside the survivors, their shares would swell the budget of those.
                (Place::Elsewhere, "keepers", next_group(&mut keeping))
            } else if !plan.in_rack(cluster).contains(&member) {
                (Place::Elsewhere, "elsewhere", next_group(&mut elsewhere))
            } else if plan.is_bystander(cluster) {
                (Place::Beside, "beside", 0)
            } else {
                let group = next_group(&mut in_rack);
                (Place::Rack(group), "rack", group)
            };
            node.run_dir = memory.join(format!("{machine}-{group}"));
            node.side_dir = memory.join(format!("side-{cluster}-{member}"));
            if place != Place::Elsewhere {
                node.program = Program::Lab;
                node.args.push(format!("--cap={}", cap_file(group).display()));
            }
            let record = NodeRecord { cluster, member, ..NodeRecord::default() };
            hosts.push(Host { node, place, record, fetched_by: Instant::now(), has_lost_segments: false });
        }
        let group = |number| {
            let cap = Cap::open(&cap_file(number))?;
            Ok(Group { run_dir: memory.join(format!("rack-{number}")), cap, moved_before: [0; 4] })
        };
        let groups: Vec<_> =
            (0..in_rack.start.div_ceil(NODES_PER_MACHINE).max(1)).map(group).collect::<Result<_>>()?;
        let mut network = Network::start((0..groups.len()).map(cap_file))?;
        for host in &hosts {
            if let Some(group) = host.group() {
                network.wire(plan, layout, group, host.record.cluster, host.record.member)?;
            }
        }
        let mut hosts = Hosts { plan, hosts, groups, network, process_group: Arc::default() };
        hosts.start_where(|_| true, false, Instant::now())?;
        Ok(hosts)
    }

    /// Gives each group the disk and link that are due to those of its nodes that `runs`.
    fn set_caps(&self, runs: impl Fn(&Host) -> bool) -> Result<()> {
        for (number, group) in self.groups.iter().enumerate() {
            let shares = |host: &&Host| host.group() == Some(number);
            group
                .cap
                .set(self.plan.cap_for(self.hosts.iter().filter(shares).filter(|host| runs(host)).count()))?;
        }
        Ok(())
    }

    /// Starts the nodes that are down and `wanted`, and tells them the budget of the machine that they make up.
    fn start_where(
        &mut self,
        wanted: impl Fn(&Host) -> bool + Sync,
        naive: bool,
        cut: Instant,
    ) -> Result<()> {
        let (plan, run_dirs) = (self.plan, self.hosts.iter().filter(|host| wanted(host)));
        let run_dirs: Vec<_> = run_dirs.map(|host| host.node.run_dir.clone()).collect();
        let process_group = self.process_group.clone();
        each(&mut self.hosts, |host| {
            if host.node.pid().is_some() || !wanted(host) {
                return Ok(());
            }
            let neighbours = run_dirs.iter().filter(|&dir| *dir == host.node.run_dir).count();
            let (verify, budget) = if naive { ("full", 0) } else { ("budget", plan.budget_for(neighbours)) };
            let usual = host.node.args.clone();
            host.node
                .args
                .extend([format!("--verify-on-start={verify}"), format!("--recovery-budget={budget}")]);
            host.node.process_group = host.loses_power().then(|| process_group.clone());
            host.record.started = Some(cut.elapsed().as_secs_f64());
            let fetching = match host.record.metadata {
                Metadata::Lost => plan.refill_time(),
                _ if host.has_lost_segments => {
                    plan.catch_up_time(host.record.cluster, plan.switch_first + cut.elapsed())
                }
                _ => Duration::ZERO,
            };
            host.fetched_by = Instant::now() + fetching;
            host.node.start().map(|()| host.node.args = usual)
        })
    }

    /// Puts the caps on, takes down the members that are to be down already, and has some disks drop their fsyncs.
    pub fn prepare(&mut self, outage: u32) -> Result<()> {
        let plan = self.plan;
        self.set_caps(|_| true)?;
        self.network.show_running(plan, |cluster, member| !plan.is_already_down(cluster, member))?;
        each(&mut self.hosts, |host| {
            let NodeRecord { cluster, member, .. } = host.record;
            host.record = NodeRecord { cluster, member, ..NodeRecord::default() };
            if plan.is_already_down(cluster, member) {
                host.node.check_alive()?;
                host.node.crash();
            }
            let drops = plan.planned_damage(outage, cluster, member).dropped_fsyncs;
            let faults = Faults { dropped_syncs: drops.into(), ..Faults::default() };
            if host.loses_power() { host.node.steer(faults) } else { Ok(()) }
        })
    }

    /// Takes a last look at the nodes, and cuts the power when it is `due`, however long that look takes.
    /// Returns when that was, by the wall clock.
    pub fn cut_power(&mut self, outage: u32, due: Instant) -> Result<Duration> {
        let (plan, process_group, network) =
            (self.plan, std::mem::take(&mut self.process_group), &mut self.network);
        let (standing, cut) = std::thread::scope(|scope| {
            let cutting = scope.spawn(|| {
                network.fail_switches(plan, outage, due)?;
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                network.cut_power(plan, || {
                    process_group.kill();
                    (wall_clock(), due.elapsed())
                })
            });
            let standing = each(&mut self.hosts, |host| host.check_before_outage(plan, outage, due));
            (standing, cutting.join().expect("cutting the power panicked"))
        });
        let (cut, late) = cut?;
        // A write that was acknowledged after a late cut would pass for a recovery.
        ensure!(late < self.plan.dark / 4, "this machine is too busy: it cut the power {late:.1?} late");
        self.hosts.iter_mut().for_each(|host| host.record.killed = late.as_secs_f64());
        standing.map(|()| cut)
    }

    /// A doomed cluster's survivors and keepers crash as well, so that no copy of the entry is left in their memory.
    pub fn deal_damage(&mut self, outage: u32, cut: Duration) -> Result<()> {
        let plan = self.plan;
        let dies = |host: &Host| host.loses_power() || plan.is_doomed(outage, host.record.cluster);
        self.hosts.iter_mut().filter(|host| dies(host)).for_each(|host| host.node.kill());
        each(&mut self.hosts, |host| {
            let NodeRecord { cluster, member, .. } = host.record;
            if !dies(host) {
                return Ok(());
            }
            host.node.crash();
            let disk = host.node.disk()?;
            if host.loses_power() {
                let random = plan.random("damage", [outage as usize, cluster, member]);
                let planned = plan.planned_damage(outage, cluster, member);
                host.has_lost_segments = planned.missing_segments > 0;
                let (damage, metadata) = Damager::deal(&disk, planned, cut, random)?;
                host.record.damage.extend(damage);
                host.record.metadata = metadata;
            }
            if plan.is_doomed(outage, cluster) {
                let files = if is_keeper(member) { Files::Any } else { Files::Segments };
                host.record.damage.extend(ruin_recent(&disk, files, plan.doomed_value(cluster).as_bytes())?);
            }
            host.node.note(format_args!("rack outage: {:?}", host.record.damage));
            evict(&host.node.data_dir)
        })?;
        for group in &mut self.groups {
            empty(&group.run_dir)?;
            group.moved_before = group.cap.totals()?;
        }
        Ok(())
    }

    pub fn restore_power(&mut self, outage: u32, cut: Instant) -> Result<()> {
        let plan = self.plan;
        let returns = |host: &Host| plan.runs_after(outage, host.record.cluster, host.record.member);
        self.network.show_running(plan, |cluster, member| plan.runs_after(outage, cluster, member))?;
        self.set_caps(returns)?;
        self.start_where(returns, plan.naive, cut)
    }

    /// Asks each returned node how it is, until it is whole. One that does not answer is asked next time.
    pub fn observe(&mut self, cut: Instant) -> Result<()> {
        each(&mut self.hosts, |host| {
            if host.loses_power()
                && host.record.whole.is_none()
                && let Ok(status) = host.node.status()
            {
                host.record.update(status, cut.elapsed().as_secs_f64());
            }
            Ok(())
        })
    }

    /// The evidence, in case a cluster is judged to have refused.
    pub fn stalled(&mut self) -> Result<Vec<Stalled>> {
        let stalled = Mutex::new(Vec::new());
        each(&mut self.hosts, |host| {
            let NodeRecord { cluster, member, .. } = host.record;
            let status = host.node.status().map_err(|error| format!("{error:#}"));
            let well = |status: &Status| match &status.leader {
                Some(leader) => is_serving(status) && (*leader != status.name || status.takes_writes),
                None => is_keeper(member) && is_serving(status),
            };
            if host.node.pid().is_some() && !status.as_ref().is_ok_and(well) {
                host.node.note(format_args!("when the watch ended: {}", serde_json::to_string(&status)?));
                stalled.lock().push(Stalled { cluster, member, status });
            }
            Ok(())
        })?;
        Ok(stalled.into_inner())
    }

    pub fn records(&self) -> Vec<NodeRecord> {
        self.hosts.iter().filter(|host| host.loses_power()).map(|host| host.record.clone()).collect()
    }

    pub fn traffic(&self, cut: Instant) -> Result<Traffic> {
        let mut traffic = Traffic { at: cut.elapsed().as_secs_f64(), ..Traffic::default() };
        for group in &self.groups {
            let totals = group.cap.totals()?;
            let fields = [&mut traffic.read, &mut traffic.written, &mut traffic.received, &mut traffic.sent];
            (0..)
                .zip(fields)
                .for_each(|(purpose, field)| *field += totals[purpose] - group.moved_before[purpose]);
        }
        for counters in self.hosts.iter().map(|host| &host.record.counters) {
            traffic.read_at_start += counters.bytes_read_at_start;
            traffic.scrubbed += counters.bytes_scrubbed;
            traffic.fetched += counters.bytes_fetched;
        }
        Ok(traffic)
    }

    /// Lifts the caps, and starts the nodes that stayed down or were down already.
    pub fn bring_back_all(&mut self, cut: Instant) -> Result<()> {
        self.groups.iter().try_for_each(|group| group.cap.set(Rates::default()))?;
        self.network.show_running(self.plan, |_, _| true)?;
        self.start_where(|_| true, false, cut)
    }

    /// Waits for the nodes of all but the `excused` clusters to serve. Returns what is wrong with the rest.
    ///
    /// For a node that was wiped, or lost segments, the patience begins once it has had the time to fetch what it lacks.
    pub fn settle(&mut self, excused: &[usize], patience: Duration) -> Vec<String> {
        let (problems, began) = (Mutex::new(Vec::new()), Instant::now());
        let settled = each(&mut self.hosts, |host| {
            let serving = |node: &Node| node.status().is_ok_and(|status| is_serving(&status));
            let excused = excused.contains(&host.record.cluster);
            let from = began.max(host.fetched_by);
            host.fetched_by = began;
            let patience = (from + patience).saturating_duration_since(Instant::now());
            let problem = match host.node.check_alive() {
                Err(error) => error.to_string(),
                Ok(()) if excused || poll(patience, || serving(&host.node).then_some(())).is_some() => {
                    return Ok(());
                }
                Ok(()) => format!("with all five back, {}", host.node.describe()),
            };
            problems.lock().push(format!("cluster {}: {problem}", host.record.cluster));
            Ok(())
        });
        settled.expect("problems are collected, not returned");
        problems.into_inner()
    }
}

fn each(hosts: &mut [Host], work: impl Fn(&mut Host) -> Result<()> + Sync) -> Result<()> {
    let queue = Mutex::new(hosts.iter_mut());
    let worker = || {
        std::iter::from_fn(|| queue.lock().next()).try_for_each(|host| {
            work(host).with_context(|| format!("cluster {}, {}", host.record.cluster, host.node.name))
        })
    };
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..WORKERS).map(|_| scope.spawn(worker)).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("a worker panicked"))
    })
}

impl Drop for Hosts<'_> {
    fn drop(&mut self) {
        self.hosts.iter_mut().for_each(|host| host.node.kill());
    }
}

impl Host {
    /// The group whose disk and link it shares.
    fn group(&self) -> Option<usize> {
        match self.place {
            Place::Rack(group) => Some(group),
            Place::Beside => Some(0),
            Place::Elsewhere => None,
        }
    }

    fn loses_power(&self) -> bool {
        matches!(self.place, Place::Rack(_))
    }

    /// The verdicts assume that every running member was serving. Two things are noted, but excuse nothing: a permit
    /// for the rack's own trio, and the repair of damage from an earlier outage.
    fn check_before_outage(&mut self, plan: &Plan, outage: u32, cut: Instant) -> Result<()> {
        let status = match self.node.status() {
            Err(_) if plan.is_already_down(self.record.cluster, self.record.member) => return Ok(()),
            Err(_) if Instant::now() >= cut && self.loses_power() => return Ok(()),
            status => status?,
        };
        match status.state {
            State::Serving => {}
            State::Repairing if self.loses_power() && outage > 0 => {
                self.record.damage.push("was repairing older damage".into())
            }
            _ => bail!("before the outage it is {}", self.node.describe()),
        }
        let trio = BTreeSet::from(plan.in_rack(self.record.cluster).map(name));
        if status.permits.into_iter().any(|permit| BTreeSet::from_iter(permit) == trio) {
            self.record.damage.push("held a permit for the rack's trio".into());
        }
        Ok(())
    }
}

fn is_serving(status: &Status) -> bool {
    status.state == State::Serving && status.damage.is_empty()
}

impl NodeRecord {
    fn update(&mut self, status: Status, now: f64) {
        self.serving = self.serving.or(is_serving(&status).then_some(now));
        self.whole = (is_serving(&status) && status.verified).then_some(now);
        (self.state, self.detail, self.counters) = (status.state, status.detail, status.counters);
    }
}
