//! The nodes that run on this machine, grouped into the smaller machines that the drill pretends they stand in.

use super::caps::Caps;
use super::damage::{Damager, ruin_recent};
use super::layout::Layout;
use super::network::{Network, proxy_between};
use super::plan::{Fault, MEMBERS, NODES_PER_MACHINE, Plan, SLOW_MEMBER, is_keeper, name};
use super::record::{Metadata, NodeRecord, Stage, Stalled, Traffic};
use crate::cluster::{Node, ProcessGroup, Program, StarvedMachine, empty, poll, status_at};
use crate::disk::damage::Files;
use crate::disk::{Faults, wall_clock};
use crate::usage::evict;
use anyhow::{Context, Result, bail, ensure};
use caulk_node::{State, Status};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Threads for work on many nodes at once. Most of it waits for a process or a disk.
const WORKERS: usize = 16;
/// The longest that a disk may forget, which its journal must cover.
const FORGETTING: Duration = Duration::from_secs(2);
/// A member acknowledges new entries once it is no further behind its leader's commit than the writes of this long.
const NEAR: Duration = Duration::from_millis(250);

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

pub struct Hosts<'a> {
    plan: &'a Plan,
    hosts: Vec<Host>,
    layout: Layout,
    caps: Caps<'a>,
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
        let mut caps = Caps::new(plan, memory);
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
            let own = format!("{cluster}-{member}");
            let sharers = if plan.private_shares { own.clone() } else { group.to_string() };
            node.run_dir = memory.join(format!("{machine}-{sharers}"));
            node.side_dir = memory.join(format!("side-{own}"));
            if let Some(cap) = caps.disk_for(&own, (place != Place::Elsewhere).then_some(group))? {
                node.program = Program::Lab;
                node.args.push(format!("--cap={}", cap.display()));
            }
            let record = NodeRecord { cluster, member, ..NodeRecord::default() };
            hosts.push(Host { node, place, record, fetched_by: Instant::now(), has_lost_segments: false });
        }
        let groups = in_rack.start.div_ceil(NODES_PER_MACHINE).max(1);
        let mut network = Network::start(caps.open_groups(groups)?.into_iter())?;
        for host in &hosts {
            if let Some(group) = host.group() {
                network.wire(plan, layout, group, host.record.cluster, host.record.member)?;
            }
        }
        let mut hosts =
            Hosts { plan, hosts, layout: layout.clone(), caps, network, process_group: Arc::default() };
        hosts.start_where(|_| true, false, Instant::now())?;
        Ok(hosts)
    }

    /// Gives each group the disk and link that are due to those of its nodes that `runs`.
    fn set_caps(&self, runs: impl Fn(&Host) -> bool) -> Result<()> {
        self.caps
            .set(|group| self.hosts.iter().filter(|host| host.group() == Some(group) && runs(host)).count())
    }

    pub fn put_caps_on(&self) -> Result<()> {
        self.set_caps(|_| true)
    }

    /// Gives the machine's disk the speed that is due by now.
    pub fn change_disk(&self, cut: Instant) -> Result<()> {
        self.caps.change_disk(cut.elapsed().saturating_sub(self.plan.dark))
    }

    /// Each node's, and whether it loses power.
    pub fn endpoints(&self) -> Vec<(String, bool)> {
        self.hosts.iter().map(|host| (host.node.endpoint(), host.loses_power())).collect()
    }

    /// Waits for the checkpoints and the applying that the filling has left, and then for the file systems. Any of those would
    /// pass for the usual latency. Where other machines are still filling, it may go on before they have ended.
    pub fn wait_for_calm(&mut self, dirs: &[&Path], patience: Duration) -> Result<()> {
        let until = Instant::now() + patience;
        let is_calm =
            |status: Status| !status.writing_checkpoint && status.applied_index >= status.commit_index;
        each(&mut self.hosts, |host| {
            let is_calm = || is_keeper(host.record.member) || host.node.status().is_ok_and(is_calm);
            poll(until.saturating_duration_since(Instant::now()), || is_calm().then_some(()));
            Ok(())
        })?;
        dirs.iter().try_for_each(|dir| Ok(rustix::fs::syncfs(std::fs::File::open(dir)?)?))
    }

    /// Starts the nodes that are down and `wanted`.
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
            let told = (plan.tell_budget || plan.private_shares).then(|| plan.budget_for(neighbours));
            let (verify, budget) = if naive { ("full", Some(0)) } else { ("budget", told) };
            if host.node.has_faulty_disk() {
                host.node.steer(Faults {
                    unjournalled: true,
                    latency: plan.disk_latency,
                    ..Faults::default()
                })?;
            }
            let usual = host.node.args.clone();
            host.node.args.push(format!("--verify-on-start={verify}"));
            host.node.args.extend(budget.map(|budget| format!("--recovery-budget={budget}")));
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

    /// Takes down the members that are to be down already.
    pub fn prepare(&mut self) -> Result<()> {
        let plan = self.plan;
        self.network.show_running(plan, |cluster, member| !plan.is_already_down(cluster, member))?;
        each(&mut self.hosts, |host| {
            let NodeRecord { cluster, member, .. } = host.record;
            host.record = NodeRecord { cluster, member, ..NodeRecord::default() };
            if plan.is_already_down(cluster, member) {
                host.node.check_alive()?;
                host.node.crash();
            }
            Ok(())
        })
    }

    /// With `--slow-machine`, its theft begins, and lasts until all are brought back.
    pub fn starve(&mut self) -> Result<()> {
        let machine = self.plan.slow_machine.map(StarvedMachine::new);
        self.hosts.iter_mut().filter(|host| host.record.member == SLOW_MEMBER).try_for_each(|host| {
            host.node.starved_by = machine.clone();
            host.node.starve()
        })
    }

    /// Has the rack's disks journal their changes, so that a power loss can undo those, and has some drop their fsyncs.
    pub fn arm_disks(&mut self, outage: u32, cut: Instant) -> Result<()> {
        let plan = self.plan;
        if plan.fault != Fault::Power {
            return Ok(());
        }
        each(&mut self.hosts, |host| {
            let drops = plan.planned_damage(outage, host.record.cluster, host.record.member).dropped_fsyncs;
            let faults =
                Faults { dropped_syncs: drops.into(), latency: plan.disk_latency, ..Faults::default() };
            if host.loses_power() { host.node.steer(faults) } else { Ok(()) }
        })?;
        ensure!(
            Instant::now() + FORGETTING < cut,
            "this machine is too busy: its disks could not forget all that they should"
        );
        Ok(())
    }

    /// Takes a last look at the nodes, and cuts the power, or stages the other fault, when it is `due`, however long that look takes.
    /// Returns when that was, by the wall clock.
    pub fn cut_power(&mut self, outage: u32, due: Instant) -> Result<Duration> {
        let (plan, network, caps) = (self.plan, &mut self.network, &self.caps);
        let struck =
            Vec::from_iter(self.hosts.iter().filter(|it| it.loses_power()).flat_map(|it| it.node.pid()));
        let process_group = match plan.fault.ends_processes() {
            true => std::mem::take(&mut self.process_group),
            false => self.process_group.clone(),
        };
        let (standing, cut) = std::thread::scope(|scope| {
            let cutting = scope.spawn(|| {
                network.fail_switches(plan, outage, due)?;
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                let now = || (wall_clock(), due.elapsed());
                match plan.fault {
                    Fault::Power | Fault::Kill => network.cut_power(plan, || {
                        process_group.kill();
                        now()
                    }),
                    Fault::Pause => caps.hold(|| process_group.pause(&struck)).map(|()| now()),
                    Fault::CutOff => network.cut_off(plan).map(|()| now()),
                }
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
        if plan.fault != Fault::Power {
            let killed = self.hosts.iter_mut().filter(|host| host.loses_power() && plan.fault == Fault::Kill);
            killed.for_each(|host| host.node.crash());
            return self.caps.count_from_now();
        }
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
                let (damage, metadata) = Damager::deal(&disk, planned, plan.damage, cut, random)?;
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
        let struck = self.hosts.iter().filter(|host| host.loses_power());
        BTreeSet::from_iter(struck.map(|host| &host.node.run_dir))
            .into_iter()
            .try_for_each(|dir| empty(dir))?;
        self.caps.count_from_now()
    }

    pub fn restore_power(&mut self, outage: u32, cut: Instant) -> Result<()> {
        let plan = self.plan;
        let returns = |host: &Host| plan.runs_after(outage, host.record.cluster, host.record.member);
        self.network.show_running(plan, |cluster, member| plan.runs_after(outage, cluster, member))?;
        self.set_caps(returns)?;
        if plan.fault == Fault::Pause {
            self.process_group.resume()?;
        }
        let running = self.hosts.iter_mut().filter(|host| host.loses_power() && host.node.pid().is_some());
        running.for_each(|host| host.record.started = Some(cut.elapsed().as_secs_f64()));
        self.start_where(returns, plan.naive, cut)
    }

    /// Asks each returned node how it is, until it has got everywhere. One that does not answer is asked next time.
    pub fn observe(&mut self, outage: u32, cut: Instant) -> Result<()> {
        let (plan, layout) = (self.plan, &self.layout);
        each(&mut self.hosts, |host| {
            if host.loses_power()
                && host.record.is_on_its_way()
                && let Ok(status) = host.node.status()
            {
                let (now, cluster) = (cut.elapsed().as_secs_f64(), host.record.cluster);
                let slack = (f64::from(plan.rate_of(outage, cluster)) * NEAR.as_secs_f64()) as u64;
                let is_near = || {
                    leaders_commit(layout, cluster, &status).is_some_and(|it| status.last_index + slack >= it)
                };
                if host.record.acknowledges.is_none() && status.proven && is_near() {
                    host.record.acknowledges = Some(now);
                }
                host.record.update(status, now);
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
        let ([read, written, received, sent], at) = (self.caps.moved()?, cut.elapsed().as_secs_f64());
        let mut traffic = Traffic { at, read, written, received, sent, ..Traffic::default() };
        for counters in self.hosts.iter().map(|host| &host.record.counters) {
            traffic.read_at_start += counters.bytes_read_at_start;
            traffic.scrubbed += counters.bytes_scrubbed;
            traffic.fetched += counters.bytes_fetched;
        }
        Ok(traffic)
    }

    /// Lifts the caps, and starts the nodes that stayed down or were down already.
    pub fn bring_back_all(&mut self, cut: Instant) -> Result<()> {
        self.caps.lift()?;
        self.hosts.iter_mut().for_each(|host| host.node.starved_by = None);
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
        let trio = BTreeSet::from_iter(plan.in_rack(self.record.cluster).into_iter().map(name));
        if status.permits.into_iter().any(|permit| BTreeSet::from_iter(permit) == trio) {
            self.record.damage.push("held a permit for the rack's trio".into());
        }
        Ok(())
    }
}

/// Asked after the `follower`, so a slow answer can only make that seem further behind.
fn leaders_commit(layout: &Layout, cluster: usize, follower: &Status) -> Option<u64> {
    let leader = (0..MEMBERS).find(|&member| follower.leader == Some(name(member)))?;
    status_at(&layout.endpoints(cluster)[leader]).ok().map(|status| status.commit_index)
}

fn is_serving(status: &Status) -> bool {
    status.state == State::Serving && status.damage.is_empty()
}

impl NodeRecord {
    /// It has returned, and has yet to get somewhere.
    pub fn is_on_its_way(&self) -> bool {
        self.started.is_some() && self.acknowledges.and(self.votes).and(self.ready).and(self.whole).is_none()
    }

    fn update(&mut self, status: Status, now: f64) {
        let note = |time: &mut Option<f64>, holds: bool| *time = time.or(holds.then_some(now));
        note(&mut self.serving, is_serving(&status));
        note(&mut self.votes, is_serving(&status) && !status.learner);
        note(&mut self.ready, status.counts && status.loaded);
        note(&mut self.whole, is_serving(&status) && status.verified && status.lacking_bytes == 0);
        // A member that kept its power finds out what it lacks only when it skips.
        self.whole.take_if(|_| status.lacking_bytes > 0);
        if self.stages.last().is_none_or(|&(_, stage)| stage != Stage::of(&status)) {
            self.stages.push((now, Stage::of(&status)));
        }
        (self.state, self.detail, self.counters) = (status.state, status.detail, status.counters);
    }
}
