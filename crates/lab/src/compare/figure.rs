//! One run of one system, and the figures that are read from it.

use crate::load::{Checks, Window};
use crate::usage::{Busiest, Usage};
use serde::{Deserialize, Serialize};

pub struct Run {
    pub window: Window,
    /// Of the nodes that no fault struck.
    pub usage: Usage,
    /// The leaders', the followers' and the generator's. One that nears a whole core is a limit.
    pub threads: [Busiest; 3],
    /// A run from which the machine's host took much is a measure of the host.
    pub stolen_cores: f64,
    pub checks: Checks,
}

impl std::fmt::Display for Run {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let [leader, followers, generator] = &self.threads;
        let [cpu, disk, memory] =
            [Figure::CpuUs, Figure::DiskBytes, Figure::MemoryMb].map(|figure| figure.read(self));
        writeln!(f, "{}", self.window)?;
        writeln!(f, "nodes    {cpu:.0} us a write, {disk:.1} disk bytes a byte, at most {memory:.0} MB")?;
        writeln!(f, "threads  leader: {leader}; followers: {followers}; generator: {generator}")?;
        writeln!(f, "stolen   {:.2} cores", self.stolen_cores)?;
        write!(f, "checks   {}", self.checks)
    }
}

/// Latencies without a prefix are those of acknowledged writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Figure {
    WritesPerS,
    P99Ms,
    P50Ms,
    ReadP99Ms,
    EventP99Ms,
    /// The longest time in which no write was acknowledged.
    GapMs,
    /// For each write, of all nodes together.
    CpuUs,
    /// Written to all disks together, for each byte of keys and values.
    DiskBytes,
    /// The most that any node has had resident.
    MemoryMb,
    Failed,
}

impl std::fmt::Display for Figure {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.serialize(f)
    }
}

/// How many times better than etcd.
#[derive(Clone, Copy)]
pub struct Goal {
    pub required: f64,
    pub aim: f64,
}

impl Figure {
    pub fn read(self, Run { window, usage, .. }: &Run) -> f64 {
        match self {
            Figure::WritesPerS => window.writes_per_s,
            Figure::P99Ms => window.p99_ms,
            Figure::P50Ms => window.p50_ms,
            Figure::ReadP99Ms => window.read_p99_ms,
            Figure::EventP99Ms => window.event_p99_ms,
            Figure::GapMs => window.longest_gap_ms,
            Figure::CpuUs => usage.cpu_seconds * 1e6 / window.writes.max(1) as f64,
            Figure::DiskBytes => usage.disk_written_bytes as f64 / window.payload_bytes.max(1) as f64,
            Figure::MemoryMb => usage.peak_memory_bytes as f64 / 1e6,
            Figure::Failed => window.failed_calls as f64,
        }
    }

    /// How many times better `ours` is than etcd's value.
    pub fn advantage(self, ours: f64, etcd: f64) -> Option<f64> {
        let advantage = match self {
            Figure::Failed => return None,
            Figure::WritesPerS => ours / etcd,
            _ => etcd / ours,
        };
        Some(advantage).filter(|advantage| advantage.is_normal())
    }
}
