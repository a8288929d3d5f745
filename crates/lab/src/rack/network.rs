//! The links of this machine's part of the rack: how each node is wired, and how its links fail.
//!
//! Every connection to or from a node of the rack passes through a proxy of that node's, in its group's
//! [`Switch`]. Callers from inside the rack and from outside it use different proxies, so that the rack can be
//! cut off while its own nodes still reach each other. Clients connect directly.

use super::layout::Layout;
use super::plan::Plan;
use super::switch::{Route, Switch};
use crate::proxy::Link;
use anyhow::Result;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Instant;

/// Whom a proxy connects its node with.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FarEnd {
    /// Any caller from inside the rack.
    RackCallers,
    OutsideCallers,
    /// The member that the node calls through it.
    Member(usize),
}

/// One proxy of a node in the rack.
#[derive(Clone, Copy)]
struct Wire {
    cluster: usize,
    member: usize,
    far_end: FarEnd,
    listen: SocketAddr,
}

pub struct Network {
    switches: Vec<Switch>,
    /// Those of each switch.
    wires: Vec<Vec<Wire>>,
}

impl Wire {
    fn leaves_the_rack(&self, plan: &Plan) -> bool {
        match self.far_end {
            FarEnd::RackCallers => false,
            FarEnd::OutsideCallers => true,
            FarEnd::Member(other) => !plan.in_rack(self.cluster).contains(&other),
        }
    }
}

fn has_proxies(plan: &Plan, cluster: usize, member: usize) -> bool {
    plan.needs_proxies() && plan.in_rack(cluster).contains(&member)
}

/// The proxy that `from` connects to in order to reach `to`, if there is one.
pub fn proxy_between(
    plan: &Plan,
    layout: &Layout,
    cluster: usize,
    from: usize,
    to: usize,
) -> Option<SocketAddr> {
    match [from, to].map(|member| has_proxies(plan, cluster, member)) {
        [true, _] if from != to => Some(layout.ports(cluster, from).proxy_to(to)),
        [false, true] => Some(layout.ports(cluster, to).proxy_from_outside()),
        _ => None,
    }
}

impl Network {
    /// A switch for each group, which holds its links to the rates in the group's file.
    pub fn start(caps: impl Iterator<Item = PathBuf>) -> Result<Network> {
        let switches: Vec<_> = caps.map(|cap| Switch::start(&cap)).collect::<Result<_>>()?;
        Ok(Network { wires: vec![Vec::new(); switches.len()], switches })
    }

    /// Starts a node's proxies, if it has any.
    pub fn wire(
        &mut self,
        plan: &Plan,
        layout: &Layout,
        group: usize,
        cluster: usize,
        member: usize,
    ) -> Result<()> {
        if !has_proxies(plan, cluster, member) {
            return Ok(());
        }
        let ports = layout.ports(cluster, member);
        let inward = |listen| Route { listen, target: ports.peer(), inward: true };
        let mut routes = vec![
            (FarEnd::RackCallers, inward(ports.proxy_from_rack())),
            (FarEnd::OutsideCallers, inward(ports.proxy_from_outside())),
        ];
        for other in plan.nodes().filter(|&other| other != member) {
            let theirs = layout.ports(cluster, other);
            let target =
                if has_proxies(plan, cluster, other) { theirs.proxy_from_rack() } else { theirs.peer() };
            routes.push((
                FarEnd::Member(other),
                Route { listen: ports.proxy_to(other), target, inward: false },
            ));
        }
        let wire =
            |&(far_end, route): &(FarEnd, Route)| Wire { cluster, member, far_end, listen: route.listen };
        self.wires[group].extend(routes.iter().map(wire));
        self.switches[group].add(routes.into_iter().map(|(_, route)| route).collect())
    }

    /// Opens the links between members that `run`, and makes all others dead.
    pub fn show_running(&mut self, plan: &Plan, runs: impl Fn(usize, usize) -> bool) -> Result<()> {
        self.set(|wire| {
            let far_end_runs = !matches!(wire.far_end, FarEnd::Member(other) if !runs(wire.cluster, other));
            Some(if runs(wire.cluster, wire.member) && far_end_runs { Link::Open } else { plan.dead_link() })
        })
    }

    /// Cuts each cluster's three off from the other two, at its own time before the `cut`.
    pub fn fail_switches(&mut self, plan: &Plan, outage: u32, cut: Instant) -> Result<()> {
        let clusters = self.wires.iter().flatten().map(|wire| wire.cluster);
        let mut pending: BTreeSet<_> = clusters
            .map(|cluster| (cut - plan.switch_lead(outage, cluster), cluster))
            .filter(|&(at, _)| at < cut)
            .collect();
        while let Some(&(next, _)) = pending.first() {
            std::thread::sleep(next.saturating_duration_since(Instant::now()));
            // All that are due go together, so that a busy machine does not fall further and further behind.
            let now = Instant::now();
            let due: BTreeSet<_> =
                pending.extract_if(.., |&(at, _)| at <= now).map(|(_, cluster)| cluster).collect();
            self.set(|wire| {
                (due.contains(&wire.cluster) && wire.leaves_the_rack(plan)).then_some(Link::Silent)
            })?;
        }
        Ok(())
    }

    /// Cuts all of the rack's nodes off from the others.
    pub fn cut_off(&mut self, plan: &Plan) -> Result<()> {
        self.set(|wire| {
            (!plan.is_bystander(wire.cluster) && wire.leaves_the_rack(plan)).then_some(Link::Silent)
        })
    }

    /// Makes the rack's links dead as `kill` ends its nodes. Silence must come first, or the peers would see the
    /// connections close.
    pub fn cut_power<T>(&mut self, plan: &Plan, kill: impl FnOnce() -> T) -> Result<T> {
        let dead = |wire: &Wire| (!plan.is_bystander(wire.cluster)).then_some(plan.dead_link());
        if plan.dead_link() == Link::PoweredOff {
            self.set(dead).map(|()| kill())
        } else {
            let killed = kill();
            self.set(dead).map(|()| killed)
        }
    }

    /// A wire for which `link` gives nothing stays as it is.
    fn set(&mut self, link: impl Fn(&Wire) -> Option<Link>) -> Result<()> {
        let links =
            |wires: &Vec<Wire>| wires.iter().filter_map(|wire| Some((wire.listen, link(wire)?))).collect();
        Switch::set_all(&mut self.switches, self.wires.iter().map(links).collect())
    }
}
