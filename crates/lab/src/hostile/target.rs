//! The cluster that a trial attacks.

use super::attacks::{Attacker, Swarm};
use crate::cluster::{BACKGROUND, Cluster, Node, Options, PROMISED_RECOVERY, poll, status_at, tls};
use crate::grpc::Endpoint;
use crate::load;
use anyhow::{Context, Result};
use caulk_node::{Role, State, Status};
use caulk_server::admin;
use std::net::SocketAddr;
use std::time::Duration;

/// The well-behaved client uses `leader` and `follower`, so those are the ones to aim at.
pub struct Target {
    pub cluster: Cluster,
    pub leader: usize,
    pub follower: usize,
    pub attacker: Attacker,
    pub duration: Duration,
}

impl Target {
    pub(super) fn found(configure: fn(&mut Cluster) -> Result<()>, duration: Duration) -> Result<Target> {
        let mut cluster = Cluster::new(&Options::default())?;
        for node in cluster.all() {
            let flag = format!("--listen-metrics-urls=http://{}", metrics_address(&cluster[node]));
            cluster[node].args.push(flag);
        }
        configure(&mut cluster)?;
        cluster.start(&cluster.all())?;
        let dial = tls::dial_args(&cluster)?;
        let founded = BACKGROUND.block_on(async {
            load::gather(&Endpoint::all(&dial)?, PROMISED_RECOVERY).await?;
            admin::init(&dial.dialer()?, &dial.endpoints, PROMISED_RECOVERY).await
        });
        cluster.keep_on_error(founded)?;

        let mut target = Target { cluster, leader: 0, follower: 0, attacker: Attacker::new(), duration };
        let mut nodes = target.cluster.all().into_iter();
        nodes.clone().try_for_each(|node| target.wait_until_serving(node))?;
        let leads = |&node: &usize| target.status(node).is_ok_and(|status| status.role == Role::Leader);
        target.leader = nodes.find(leads).context("no node leads")?;
        target.follower = target.cluster.all_but(&[target.leader])[0];
        Ok(target)
    }

    /// The two nodes that the well-behaved client uses.
    pub fn victims(&self) -> [&Node; 2] {
        [&self.cluster[self.leader], &self.cluster[self.follower]]
    }

    /// Through the metrics port, which is in plain text even if the cluster has TLS.
    pub fn status(&self, node: usize) -> Result<Status> {
        let node = &self.cluster[node];
        status_at(&format!("http://{}", metrics_address(node)))
            .with_context(|| format!("{}'s status", node.name))
    }

    /// Serving, and in touch with a leader.
    pub fn wait_until_serving(&self, node: usize) -> Result<()> {
        let serves = |status: &Status| status.state == State::Serving && status.leader.is_some();
        let served = poll(PROMISED_RECOVERY, || self.status(node).ok().filter(serves));
        served.map(drop).with_context(|| format!("a member does not serve: {:?}", self.status(node)))
    }

    /// Waits until the swarms are at full strength, and then lets them be for the trial's duration.
    pub fn endure(&self, swarms: &[Swarm]) -> Result<()> {
        swarms.iter().try_for_each(Swarm::wait_until_gathered)?;
        std::thread::sleep(self.duration);
        Ok(())
    }
}

/// Every node in a trial has a metrics port.
pub(super) fn metrics_address(node: &Node) -> SocketAddr {
    SocketAddr::new(node.peer_address.ip(), node.peer_address.port() + 1)
}
