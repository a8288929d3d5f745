//! The gremlin of a real process, which takes its orders from another.

use super::folder::Folder;
use super::layer::{Call, Fate, Gremlin};
use caulk_storage::Disk;
use fastrand::Rng;
use serde::{Deserialize, Serialize};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// How a disk misbehaves while its node runs. The default is a good disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Faults {
    /// The share of calls that fail, from 0 to 1.
    pub read_errors: f64,
    pub write_errors: f64,
    pub sync_errors: f64,
    /// The share of syncs that are dropped. That shows only after a power loss that is told to `forget`.
    pub dropped_syncs: f64,
    /// No file may grow once all together are this large. Zero is a disk that stays full.
    pub capacity: Option<u64>,
    /// Every call hangs for as long as this is set.
    pub stalled: bool,
    /// Added to each read, write and sync.
    pub latency: Duration,
}

impl Faults {
    /// Leaves the waiting to the caller.
    pub fn fate(&self, call: Call, files: &dyn Disk, rng: &mut Rng) -> Fate {
        let used = || files.list().unwrap_or_default().iter().map(|(_, len)| len).sum::<u64>();
        if call.growth() > 0 && self.capacity.is_some_and(|capacity| used() + call.growth() > capacity) {
            return Fate::Refused(io::ErrorKind::StorageFull);
        }
        let errors = match call {
            _ if call.is_read() => self.read_errors,
            _ if call.is_sync() => self.sync_errors,
            _ => self.write_errors,
        };
        if errors > 0.0 && rng.f64() < errors {
            Fate::Botched(rng.u64(..))
        } else if call.is_sync() && rng.f64() < self.dropped_syncs {
            Fate::Dropped
        } else {
            Fate::Done
        }
    }
}

/// The clock that real processes and their harness share.
pub fn wall_clock() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub struct Steered {
    folder: Arc<Folder>,
    latest: Mutex<(Instant, Faults)>,
}

impl Steered {
    pub fn new(folder: Arc<Folder>) -> Steered {
        Steered { latest: Mutex::new((Instant::now(), folder.faults())), folder }
    }

    fn faults(&self) -> Faults {
        let mut latest = self.latest.lock().expect("no panic while it is held");
        if latest.0.elapsed() >= POLL_INTERVAL {
            *latest = (Instant::now(), self.folder.faults());
        }
        latest.1
    }
}

impl Gremlin for Steered {
    fn fate(&self, call: Call) -> Fate {
        while self.faults().stalled {
            std::thread::sleep(POLL_INTERVAL);
        }
        let faults = self.faults();
        if call.is_sync() || matches!(call, Call::Read { .. } | Call::Write { .. }) {
            std::thread::sleep(faults.latency);
        }
        faults.fate(call, &*self.folder, &mut Rng::new())
    }

    fn now(&self) -> Duration {
        wall_clock()
    }
}
