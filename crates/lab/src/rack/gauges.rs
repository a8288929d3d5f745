//! How busy a machine's processors, disk and link are during a drill, as its kernel counts that.

use super::record::since;
use crate::usage::{Usage, busy_seconds, device_busy_seconds, link_bytes, stalled_seconds, stolen_seconds};
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::time::{Duration, Instant};
use tokio::sync::watch;

/// A first write may come within a quarter of a second.
const INTERVAL: Duration = Duration::from_millis(50);

/// Totals since the machine started. One that its kernel does not keep stays zero.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Reading {
    pub at: f64,
    /// Seconds for each core.
    pub computing: f64,
    /// The part of that which is the drill's own process, with its clients.
    pub clients: f64,
    pub stolen: f64,
    /// Seconds in which some thread waited for a core.
    pub short_of_cores: f64,
    /// Seconds in which the real disk had a call in hand.
    pub device: f64,
    /// To other machines.
    pub sent_bytes: f64,
}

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
