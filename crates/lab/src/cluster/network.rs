//! The links between a cluster's machines: a proxy for each direction between each two.
//!
//! A machine is known here by its peer address, so its links stay with it when another takes its member's place.

use super::BACKGROUND;
use super::node::peer_address;
use crate::proxy::{Link, Proxy};
use anyhow::Result;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};

pub struct Network {
    /// The state of a link that has no fault.
    healthy: Link,
    /// If that is [`Link::Split`], a proxy in front of each client address.
    fronts: BTreeMap<SocketAddr, Proxy>,
    /// By caller and callee, each with the state that its link has while both have power.
    proxies: BTreeMap<(SocketAddr, SocketAddr), (Proxy, Mutex<Link>)>,
    powered_off: BTreeSet<SocketAddr>,
}

impl Network {
    /// `hosts` are the machines' client addresses. The proxies listen at `ip`.
    pub fn between(hosts: &[SocketAddr], ip: Ipv4Addr, healthy: Link) -> Result<Network> {
        let proxy_to = |target| {
            let proxy = Proxy::start((ip, 0).into(), target, None, BACKGROUND.handle())?;
            proxy.set(healthy).map(|()| proxy)
        };
        let (mut proxies, mut fronts) = (BTreeMap::new(), BTreeMap::new());
        for &host in hosts {
            for to in hosts.iter().filter(|&&other| other != host).map(|&other| peer_address(other)) {
                proxies.insert((peer_address(host), to), (proxy_to(to)?, Mutex::new(healthy)));
            }
            if healthy == Link::Split {
                fronts.insert(host, proxy_to(host)?);
            }
        }
        Ok(Network { healthy, fronts, proxies, powered_off: BTreeSet::new() })
    }

    /// Where clients reach the machine with this client address.
    pub fn front_of(&self, host: SocketAddr) -> SocketAddr {
        self.fronts.get(&host).map_or(host, Proxy::address)
    }

    /// The proxy through which `machine` reaches each of the others.
    pub fn routes(&self, machine: SocketAddr) -> BTreeMap<SocketAddr, SocketAddr> {
        let own = self.proxies.iter().filter(|((from, _), _)| *from == machine);
        own.map(|((_, to), (proxy, _))| (*to, proxy.address())).collect()
    }

    pub fn set(&self, pairs: impl Iterator<Item = (SocketAddr, SocketAddr)>, link: Link) {
        for pair in pairs.filter(|(from, to)| from != to) {
            *self.proxies.get(&pair).expect("the cluster has links, and spares for new machines").1.lock() =
                link;
        }
        self.update_proxies();
    }

    pub fn heal(&self) {
        self.set(self.proxies.keys().copied(), self.healthy);
    }

    pub fn set_power(&mut self, machines: &[SocketAddr], on: bool) {
        assert!(on || !self.proxies.is_empty(), "silence needs a cluster with links");
        self.powered_off.retain(|machine| !machines.contains(machine));
        self.powered_off.extend(machines.iter().filter(|_| !on));
        self.update_proxies();
    }

    fn update_proxies(&self) {
        for ((from, to), (proxy, link)) in &self.proxies {
            let has_power = !self.powered_off.contains(from) && !self.powered_off.contains(to);
            let link = if has_power { *link.lock() } else { Link::PoweredOff };
            proxy.set(link).expect("the lab can stage its faults");
        }
    }
}
