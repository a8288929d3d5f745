//! The clusters on the machine. One that suits the next load is kept for it, since filling it takes longer than measuring.

use super::Args;
use crate::cluster::{Cluster, Options, Program, memory_dir, tls};
use crate::compare::found;
use crate::grpc::Endpoint;
use crate::load::{self, Checks, Keys, Pace, Shape, State, Threads};
use anyhow::Result;
use futures_util::future::try_join_all;
use std::sync::Arc;
use tempfile::TempDir;
use tokio::task::JoinSet;

/// The log that goes with the usual state.
const USUAL_LOG_BYTES: f64 = 2e9;
const LEAST_KEYS: u32 = 1000;

pub struct Tenants<'a> {
    args: &'a Args,
    threads: &'a Threads,
    all: Vec<Tenant>,
    /// They share it, and with it one budget for their background work, as on a real machine.
    run_dir: TempDir,
}

pub struct Tenant {
    pub cluster: Cluster,
    pub endpoints: Vec<Endpoint>,
    pub keys: Arc<Keys>,
    /// Its state and its log are in proportion to this.
    rate: u32,
}

impl<'a> Tenants<'a> {
    pub fn new(args: &'a Args, threads: &'a Threads) -> Result<Tenants<'a>> {
        Ok(Tenants { args, threads, all: Vec::new(), run_dir: memory_dir()? })
    }

    pub fn iter(&self) -> impl Iterator<Item = &Tenant> {
        self.all.iter()
    }

    /// Leaves one cluster for each of `paces`. The others are read back and stopped.
    pub async fn suit(&mut self, paces: &[Pace]) -> Result<Checks> {
        let rate_of = |pace: &Pace| if let Pace::Open { rate } = *pace { rate } else { self.args.rate };
        let rates = Vec::from_iter(paces.iter().map(rate_of));
        let kept = self.iter().zip(&rates).take_while(|(tenant, rate)| tenant.rate == **rate).count();
        let checks = self.read_back(kept).await?;
        self.all.truncate(kept);
        let mut filling = JoinSet::new();
        for tenant in try_join_all(rates[kept..].iter().map(|&rate| self.start(rate))).await? {
            filling.spawn_on(self.fill(&tenant), self.threads.next());
            self.all.push(tenant);
        }
        filling.join_all().await.into_iter().collect::<Result<()>>()?;
        // Or the next load would pay for the removal of files.
        rustix::fs::syncfs(std::fs::File::open(&self.args.dir)?)?;
        Ok(checks)
    }

    /// Keeps the files of every cluster if `result` is an error.
    pub fn keep_on_error<T>(&mut self, result: Result<T>) -> Result<T> {
        self.all.iter_mut().fold(result, |result, tenant| tenant.cluster.keep_on_error(result))
    }

    async fn start(&self, rate: u32) -> Result<Tenant> {
        let Args { caulk, log_size, node_arg, dir, .. } = self.args;
        let usual = Options::default();
        let mut cluster = Cluster::new(&Options {
            program: caulk.clone().map_or(Program::Caulk, Program::CaulkAt),
            args: log_size
                .iter()
                .map(|size| format!("--retain-bytes={size}"))
                .chain(node_arg.clone())
                .collect(),
            parent: dir.clone(),
            run_dirs: vec![self.run_dir.path().into(); usual.nodes],
            ..usual
        })?;
        if self.args.tls {
            tls::secure(&mut cluster)?;
        }
        let founded = found(&mut cluster).await;
        cluster.keep_on_error(founded)?;

        let usual = State::Usual.shape();
        let share = self.share(rate) * log_size.map_or(1.0, |size| size as f64 / USUAL_LOG_BYTES);
        let shape = Shape { keys: LEAST_KEYS.max((f64::from(usual.keys) * share) as u32), ..usual };
        let keys = Arc::new(Keys::new(shape).with_values(self.args.values));
        Ok(Tenant { endpoints: Endpoint::all(&tls::dial_args(&cluster)?)?, cluster, keys, rate })
    }

    fn share(&self, rate: u32) -> f64 {
        f64::from(rate) / f64::from(self.args.rate)
    }

    /// A log gets a little more than it retains, and each a different amount, or all would write their checkpoints at once.
    fn fill(&self, tenant: &Tenant) -> impl Future<Output = Result<()>> + use<> {
        let share = self.share(tenant.rate) * (1.0 + (1.0 + fastrand::f64()) / 8.0);
        let (endpoints, keys, log_size) = (tenant.endpoints.clone(), tenant.keys.clone(), self.args.log_size);
        async move {
            if let Some(size) = log_size {
                load::fill_log_like(&endpoints, (size as f64 * share) as u64, keys.shape).await?;
            }
            load::populate(&endpoints, &keys).await
        }
    }

    async fn read_back(&self, from: usize) -> Result<Checks> {
        let (mut reading, mut checks) = (JoinSet::new(), Checks::default());
        for tenant in &self.all[from..] {
            let (endpoints, keys) = (tenant.endpoints.clone(), tenant.keys.clone());
            reading.spawn_on(async move { Checks::read_back(&endpoints, &keys).await }, self.threads.next());
        }
        for found in reading.join_all().await {
            checks.add(&found?);
        }
        Ok(checks)
    }
}
