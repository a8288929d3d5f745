//! Where a drill's nodes and clients run, and which of them are this machine's.

use super::plan::{MEMBERS, Plan};
use anyhow::{Result, ensure};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

/// How far machines' clocks may differ.
pub const SKEW: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct Layout {
    pub machines: Vec<IpAddr>,
    pub here: usize,
    pub first_port: u16,
    pub nodes_per_cluster: usize,
}

/// One node's addresses.
#[derive(Clone, Copy)]
pub struct Ports {
    first: SocketAddr,
    member: usize,
}

impl Ports {
    fn nth(self, offset: usize) -> SocketAddr {
        SocketAddr::new(self.first.ip(), self.first.port() + offset as u16)
    }

    pub fn client(self) -> SocketAddr {
        self.first
    }

    pub fn peer(self) -> SocketAddr {
        self.nth(1)
    }

    pub fn proxy_from_rack(self) -> SocketAddr {
        self.nth(2)
    }

    pub fn proxy_from_outside(self) -> SocketAddr {
        self.nth(3)
    }

    pub fn proxy_to(self, other: usize) -> SocketAddr {
        self.nth(4 + other - usize::from(other > self.member))
    }
}

impl Layout {
    pub fn check(&self, plan: &Plan) -> Result<()> {
        ensure!(self.here < self.machines.len(), "--machine counts from 0, within --machines");
        let ports = (plan.all_clusters().len() * self.nodes_per_cluster).div_ceil(self.machines.len())
            * self.ports_per_node();
        ensure!(
            usize::from(self.first_port) + ports <= u16::MAX.into(),
            "{ports} ports do not fit after the first"
        );
        Ok(())
    }

    /// How far another node's clock may be from this machine's.
    pub fn skew(&self) -> Duration {
        if self.machines.len() > 1 { SKEW } else { Duration::ZERO }
    }

    /// Clients, peers, two proxies in front of that, and a proxy to each other node.
    fn ports_per_node(&self) -> usize {
        3 + self.nodes_per_cluster
    }

    /// Nodes are dealt round the machines, so if there are enough, no two of a cluster share one.
    fn place(&self, cluster: usize, member: usize) -> (usize, usize) {
        let number = cluster * self.nodes_per_cluster + member;
        (number % self.machines.len(), number / self.machines.len())
    }

    pub fn hosts(&self, cluster: usize, member: usize) -> bool {
        self.place(cluster, member).0 == self.here
    }

    /// Whether this machine founds the cluster, loads it and checks it.
    pub fn drives(&self, cluster: usize) -> bool {
        cluster % self.machines.len() == self.here
    }

    pub fn ports(&self, cluster: usize, member: usize) -> Ports {
        let (machine, slot) = self.place(cluster, member);
        Ports {
            first: SocketAddr::new(
                self.machines[machine],
                self.first_port + (slot * self.ports_per_node()) as u16,
            ),
            member,
        }
    }

    pub fn endpoints(&self, cluster: usize) -> Vec<String> {
        (0..MEMBERS).map(|member| format!("http://{}", self.ports(cluster, member).client())).collect()
    }
}
