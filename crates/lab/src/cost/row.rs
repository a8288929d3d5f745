//! The figures of one load.

use super::demand::Demand;
use crate::load::Window;
use crate::usage::Usage;
use std::fmt;

#[derive(serde::Serialize)]
pub struct Row {
    load: String,
    #[serde(flatten)]
    pub window: Window,
    /// For each write, of all nodes together.
    cpu_us: f64,
    node_cores: f64,
    /// On all disks together, for each byte of keys and values.
    disk_bytes_written: f64,
    disk_bytes_read: f64,
    generator_cores: f64,
    /// A run from which the machine's host took much is a measure of the host.
    stolen_cores: f64,
}

impl Row {
    pub const HEADING: &str =
        "load         writes/s p50 ms p99 ms read p99 us/write cores written  read failed generator stolen";

    pub fn new(demand: Demand, window: Window, nodes: Usage, generator: Usage, stolen_seconds: f64) -> Row {
        let per_byte = |bytes: u64| bytes as f64 / window.payload_bytes.max(1) as f64;
        Row {
            load: demand.to_string(),
            cpu_us: nodes.cpu_seconds * 1e6 / window.writes.max(1) as f64,
            node_cores: nodes.cpu_seconds / window.seconds,
            disk_bytes_written: per_byte(nodes.disk_written_bytes),
            disk_bytes_read: per_byte(nodes.disk_read_bytes),
            generator_cores: generator.cpu_seconds / window.seconds,
            stolen_cores: stolen_seconds / window.seconds,
            window,
        }
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Window { writes_per_s, p50_ms, p99_ms, read_p99_ms, failed_calls, .. } = self.window;
        write!(f, "{:<12} {writes_per_s:8.0} {p50_ms:6.2} {p99_ms:6.2} {read_p99_ms:8.2} ", self.load)?;
        write!(f, "{:8.0} {:5.2} ", self.cpu_us, self.node_cores)?;
        write!(f, "{:7.1} {:5.1} {failed_calls:6} ", self.disk_bytes_written, self.disk_bytes_read)?;
        write!(f, "{:9.1} {:6.1}", self.generator_cores, self.stolen_cores)
    }
}
