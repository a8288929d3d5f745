//! How many clusters a run has, and how they divide the machine's disk.

use crate::load::Shape;
use anyhow::{Result, ensure};
use std::path::Path;

/// In each cluster.
pub const NODES: usize = 5;
/// Besides the log that it retains, a node has a few segments that are part full, prepared or not yet removed,
const SPARE_SEGMENT_BYTES: u64 = 64 << 20;
/// and up to this share more for its checkpoints and for the log that waits to be trimmed.
const UNTRIMMED_SHARE: f64 = 0.25;
/// With less, a log would be little more than its spare segments.
const LEAST_LOG_BYTES: u64 = 32 << 20;
/// The usual state gets a checkpoint this many times in the length of the usual log.
const CHECKPOINTS_PER_LOG: u64 = 8;

/// What a scenario asks of a cluster before it starts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Setting {
    Usual,
    SlowFsync,
    Tls,
}

#[derive(Clone, Copy)]
pub struct Layout {
    pub clusters: u32,
    pub setting: Setting,
    /// What each node of caulk's retains.
    pub log_bytes: u64,
    pub shape: Shape,
}

impl Layout {
    /// The same cluster many times over, with logs that fit into `space`, or into most of what is free in `dir`.
    ///
    /// The state shrinks with the log. A whole state beside a short log would get checkpoints several times as often as
    /// in real use, and the run would measure those.
    pub fn shared_by(self, clusters: u32, space: Option<u64>, dir: &Path) -> Result<Layout> {
        let disk = rustix::fs::statvfs(dir)?;
        let space = space.unwrap_or(disk.f_bavail * disk.f_frsize / 4 * 3);
        let nodes = u64::from(clusters) * NODES as u64;
        let fits = (space / nodes).saturating_sub(SPARE_SEGMENT_BYTES) as f64 / (1.0 + UNTRIMMED_SHARE);
        ensure!(
            fits as u64 >= LEAST_LOG_BYTES,
            "{} MB is too little for {nodes} nodes; give more --disk-space, or fewer --clusters",
            space / 1_000_000
        );
        let log_bytes = self.log_bytes.min(fits as u64);
        let keys = (u64::from(self.shape.keys) * log_bytes / self.log_bytes) as u32;
        eprintln!("{nodes} nodes, each with {} MB of log and {keys} keys", log_bytes / 1_000_000);
        Ok(Layout { clusters, log_bytes, shape: Shape { keys, ..self.shape }, ..self })
    }

    /// How much is written to the cluster with this `number` before the run: an eighth more than it retains, so that it has
    /// begun to trim and recycle. Each gets a little more than the last, or all would write their checkpoints at the same
    /// moments.
    pub fn fill_bytes(self, number: u32) -> u64 {
        let stagger = self.log_bytes / CHECKPOINTS_PER_LOG * u64::from(number) / u64::from(self.clusters);
        self.log_bytes + self.log_bytes / 8 + stagger
    }
}
