//! Tells from a node's metrics when a checkpoint begins or ends, and when the log is trimmed.

use super::PATIENCE;
use crate::cluster::{Cluster, Node};
use crate::usage::directory_bytes;
use anyhow::{Result, ensure};
use std::time::{Duration, Instant};

const GLANCE: Duration = Duration::from_millis(100);

/// The totals of one node. All write the same log, and take their checkpoints at the same entries.
#[derive(Clone, Copy)]
pub(super) struct Totals {
    pub at: Instant,
    pub written_bytes: f64,
    pub read_bytes: f64,
    /// One while it writes a checkpoint.
    writing: f64,
    checkpoints: f64,
    first_index: f64,
    last_index: f64,
}

impl Totals {
    pub fn of(node: &Node) -> Result<Totals> {
        let [written_bytes, read_bytes, writing, checkpoints, first_index, last_index] = node.metrics([
            "caulk_disk_written_bytes_total",
            "caulk_disk_read_bytes_total",
            "caulk_writing_checkpoint",
            "caulk_checkpoints_written_total",
            "caulk_first_index",
            "caulk_last_index",
        ])?;
        Ok(Totals {
            at: Instant::now(),
            written_bytes,
            read_bytes,
            writing,
            checkpoints,
            first_index,
            last_index,
        })
    }
}

/// Follows the first node, and notes how large its files get.
pub(super) struct Observer<'a> {
    cluster: &'a Cluster,
    pub most_disk_bytes: u64,
}

impl Observer<'_> {
    pub fn new(cluster: &Cluster) -> Observer<'_> {
        Observer { cluster, most_disk_bytes: 0 }
    }

    /// Returns the totals once they pass `test`.
    async fn until(&mut self, test: impl Fn(&Totals) -> bool) -> Result<Totals> {
        let node = &self.cluster[0];
        let mut moved = Totals::of(node)?;
        loop {
            tokio::time::sleep(GLANCE).await;
            self.most_disk_bytes = self.most_disk_bytes.max(directory_bytes(&node.data_dir)?);
            let now = Totals::of(node)?;
            if test(&now) {
                return Ok(now);
            } else if now.last_index > moved.last_index {
                moved = now;
            }
            ensure!(moved.at.elapsed() < PATIENCE, "writes have stopped\n{}", self.cluster.describe());
        }
    }

    /// Returns as a checkpoint begins, or at once if one is under way.
    pub async fn next_checkpoint(&mut self) -> Result<Totals> {
        self.until(|now| now.writing > 0.0).await
    }

    /// Of the one that was under way at `since`, or else of the next.
    pub async fn end_of_checkpoint(&mut self, since: &Totals) -> Result<Totals> {
        self.until(|now| now.checkpoints > since.checkpoints).await
    }

    /// Returns as a checkpoint begins, once the files are as they will be from then on.
    pub async fn steady_state(&mut self) -> Result<Totals> {
        let trimmed = self.until(|now| now.first_index > 1.0).await?;
        self.end_of_checkpoint(&trimmed).await?;
        self.next_checkpoint().await
    }
}
