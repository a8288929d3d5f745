//! How busy a machine's processors, disk and link are during a drill, as its kernel counts that.

use super::record::{Reading, since};
use crate::usage::{Usage, busy_seconds, device_busy_seconds, link_bytes, stalled_seconds, stolen_seconds};
use std::path::Path;
use std::time::{Duration, Instant};
use tokio::sync::watch;

/// A first write may come within a quarter of a second.
const INTERVAL: Duration = Duration::from_millis(50);

/// Reads the gauges until `ended`.
pub fn follow(dir: &Path, cut: Instant, ended: &watch::Receiver<bool>) -> Vec<Reading> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from) as f64;
    let mut readings = Vec::new();
    while !*ended.borrow() {
        readings.push(Reading {
            at: since(cut, Instant::now()),
            computing: busy_seconds().unwrap_or(0.0) / cores,
            clients: Usage::of(std::process::id()).map_or(0.0, |usage| usage.cpu_seconds) / cores,
            stolen: stolen_seconds().unwrap_or(0.0) / cores,
            short_of_cores: stalled_seconds().unwrap_or(0.0),
            device: device_busy_seconds(dir).unwrap_or(0.0),
            sent_bytes: link_bytes().unwrap_or(0.0),
        });
        std::thread::sleep(INTERVAL);
    }
    readings
}
