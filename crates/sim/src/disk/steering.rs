//! The fault injector of a real process, which takes its orders from another.

use super::faults::Faults;
use super::folder::{Folder, wall_clock};
use super::layer::{Call, Fate, FaultInjector, FaultyDisk};
use caulk_storage::Disk;
use fastrand::Rng;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

impl Folder {
    /// Puts the faulty layer over `device`, which is the product's own view of the data directory.
    pub fn wrap(self, device: Arc<dyn Disk>) -> Arc<dyn Disk> {
        let folder = Arc::new(self);
        Arc::new(FaultyDisk::new(device, folder.clone(), Arc::new(Steered::new(folder))))
    }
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

impl FaultInjector for Steered {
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

    fn is_journalled(&self) -> bool {
        !self.faults().unjournalled
    }

    fn now(&self) -> Duration {
        wall_clock()
    }
}
