//! The running clusters of one run. Dropping them ends their processes, and removes their files.

use super::Args;
use super::layout::Layout;
use super::system::System;
use crate::cluster::{Cluster, memory_dir};
use anyhow::Result;
use tempfile::TempDir;

pub struct Machine {
    pub layout: Layout,
    pub clusters: Vec<Cluster>,
    /// Several clusters share it, and with it one budget for their background work, as on a real machine.
    _run_dir: TempDir,
}

impl Machine {
    pub async fn start(system: System, layout: Layout, args: &Args) -> Result<Machine> {
        let (run_dir, mut clusters) = (memory_dir()?, Vec::new());
        let shared = (layout.clusters > 1).then(|| run_dir.path());
        for _ in 0..layout.clusters {
            clusters.push(system.start(layout, shared, args).await?);
        }
        Ok(Machine { layout, clusters, _run_dir: run_dir })
    }

    /// Keeps the files of every cluster if `result` is an error.
    pub fn keep_on_error<T>(&mut self, result: Result<T>) -> Result<T> {
        self.clusters.iter_mut().fold(result, |result, cluster| cluster.keep_on_error(result))
    }
}
