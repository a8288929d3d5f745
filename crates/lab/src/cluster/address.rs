//! Addresses that stay free while a node is down, however many harnesses share the machine.
//!
//! A port that the kernel hands out is free only while it is held, and a crashed node holds nothing. So a
//! cluster claims a whole loopback subnet, by holding two ports on one address in it, and its nodes use
//! those two ports on the other addresses.

use anyhow::{Result, bail, ensure};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

/// Below the ports that the kernel gives to outgoing connections.
const PORTS: Range<u16> = 20_000..30_000;
const OWN_HOST: u8 = 254;
const ATTEMPTS: usize = 100;

pub struct Subnet {
    prefix: [u8; 2],
    port: u16,
    hosts_given: u8,
    _claim: [TcpListener; 2],
}

impl Subnet {
    pub fn claim() -> Result<Subnet> {
        for _ in 0..ATTEMPTS {
            let prefix = [fastrand::u8(1..255), fastrand::u8(..)];
            let port = fastrand::u16(PORTS) & !1;
            let hold = |port| TcpListener::bind((Ipv4Addr::new(127, prefix[0], prefix[1], OWN_HOST), port));
            if let (Ok(client), Ok(peer)) = (hold(port), hold(port + 1)) {
                return Ok(Subnet { prefix, port, hosts_given: 0, _claim: [client, peer] });
            }
        }
        bail!("found no free loopback subnet; the lab needs all of 127.0.0.0/8 to be loopback")
    }

    /// The harness's own address, for its proxies.
    pub fn own_ip(&self) -> Ipv4Addr {
        self.ip(OWN_HOST)
    }

    /// A client address that no node has had yet. The next port is free too, for its peers.
    pub fn next_host(&mut self) -> Result<SocketAddr> {
        ensure!(self.hosts_given + 1 < OWN_HOST, "the cluster's subnet is used up");
        self.hosts_given += 1;
        Ok((self.ip(self.hosts_given), self.port).into())
    }

    fn ip(&self, host: u8) -> Ipv4Addr {
        Ipv4Addr::new(127, self.prefix[0], self.prefix[1], host)
    }
}
