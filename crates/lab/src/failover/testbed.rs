//! A fresh cluster with its keys, led by its first node as a rule, so that each scenario can name its victims in advance.

use crate::cluster::Cluster;
use crate::grpc::{self, Endpoint};
use crate::load::{self, Checks, Keys, Load, Pace, Plan, Shape, Threads};
use anyhow::Result;
use std::sync::Arc;

pub const LEADER: usize = 0;

pub struct Testbed {
    pub cluster: Cluster,
    endpoints: Vec<Endpoint>,
    keys: Arc<Keys>,
}

impl Testbed {
    /// `cluster` has not been started.
    pub fn new(cluster: Cluster, shape: Shape) -> Result<Testbed> {
        let endpoints = Endpoint::all(&grpc::plain(&cluster.endpoints())?)?;
        Ok(Testbed { cluster, endpoints, keys: Arc::new(Keys::new(shape)) })
    }

    pub async fn found(&mut self, leader: Option<usize>) -> Result<()> {
        self.cluster.start(&self.cluster.everyone())?;
        self.cluster.init()?;
        self.cluster.add_keepers(&self.cluster.keepers())?;
        load::populate(&self.endpoints, &self.keys).await?;
        let Some(leader) = leader else { return Ok(()) };
        // It blocks on the lab's own runtime, which no thread of another runtime may do.
        std::thread::scope(|scope| {
            scope.spawn(|| self.cluster.move_leader_to(leader)).join().expect("it does not panic")
        })
    }

    /// Its clients call only these `nodes`.
    pub async fn start_load(&self, nodes: &[usize], rate: u32, threads: &Threads) -> Load {
        let plan = Plan { traces_guards: true, ..Plan::new(Pace::Open { rate }) };
        self.start_planned_load(nodes, plan, threads).await
    }

    pub async fn start_planned_load(&self, nodes: &[usize], plan: Plan, threads: &Threads) -> Load {
        let endpoints: Vec<_> = nodes.iter().map(|&node| self.endpoints[node].clone()).collect();
        Load::start(&endpoints, &self.keys, plan, threads).await
    }

    /// Opens every link, and has every node run.
    pub fn end_failures(&mut self) -> Result<()> {
        self.cluster.heal();
        self.cluster.all().into_iter().try_for_each(|node| match self.cluster[node].pid() {
            None => self.cluster.start(&[node]),
            Some(_) => self.cluster[node].check_alive(),
        })
    }

    /// Stops the load, and reads every key back through every node.
    pub async fn check(&self, load: Load) -> Result<Checks> {
        Checks::conclude(load, &self.endpoints, &self.keys).await
    }
}
