//! A fresh cluster with its keys, led by its first node, so that each scenario can name its victims in advance.

use crate::cluster::{Cluster, PROMISED_RECOVERY};
use crate::grpc::{self, Endpoint, Pool};
use crate::load::{self, Checks, Keys, Load, Pace, Plan, Shape, Threads};
use anyhow::{Context, Result, ensure};
use caulk_server::proto::etcdserverpb::{MoveLeaderRequest, StatusRequest};
use std::sync::Arc;
use std::time::{Duration, Instant};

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

    pub async fn found(&mut self) -> Result<()> {
        self.cluster.start(&self.cluster.all())?;
        self.cluster.init()?;
        load::populate(&self.endpoints, &self.keys).await?;
        self.move_leader().await
    }

    async fn move_leader(&self) -> Result<()> {
        let connect =
            async |node: usize| Pool::connect(&self.cluster[node].endpoint(), PROMISED_RECOVERY).await;
        let header = connect(LEADER).await?.call(&StatusRequest {}).await?.header;
        let (request, began) =
            (MoveLeaderRequest { target_id: header.context("no header")?.member_id }, Instant::now());
        loop {
            let leader = load::leader(&self.endpoints).await?;
            if leader == LEADER {
                return Ok(());
            }
            let moved = connect(leader).await?.call(&request).await;
            ensure!(began.elapsed() < PROMISED_RECOVERY, "the leadership does not move: {moved:?}");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// Its clients call only these `nodes`.
    pub async fn start_load(&self, nodes: &[usize], rate: u32, threads: &Threads) -> Load {
        let endpoints: Vec<_> = nodes.iter().map(|&node| self.endpoints[node].clone()).collect();
        Load::start(&endpoints, &self.keys, Plan::new(Pace::Open { rate }), threads).await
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
