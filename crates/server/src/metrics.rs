//! What the server counts around the node, for `/metrics`.

use crate::disk_work::DiskWork;
use caulk_node::{Member, Priority};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

/// Totals since the process started.
#[derive(Default)]
pub struct Metrics {
    /// Every sync of a file or of the data directory.
    pub fsync: Histogram,
    pub disk_read_bytes: Counter,
    pub disk_written_bytes: Counter,
    pub disk_work: DiskWork,
    /// Those that the node has now.
    pub peers: Mutex<Vec<(Member, Arc<PeerMetrics>)>>,
    /// Connections that were turned away: strangers, failed handshakes, and those past the limit.
    pub connections_refused: Counter,
    /// Connections, requests and answers that were refused or held back for lack of room.
    pub shed: Counter,
    pub disk_wait: DiskWait,
    /// What jobs drew from the machine's budget, in the order of [`PRIORITY_NAMES`].
    pub job_bytes: [Counter; 5],
    /// How long they waited for it, likewise.
    pub job_waited_micros: [Counter; 5],
    pub share: Mutex<ShareReading>,
}

/// What the machine's nodes had found out about its disk, when this one last reported a sync.
#[derive(Clone, Copy, Default)]
pub struct ShareReading {
    pub spare_bytes_per_second: f64,
    pub base_sync_seconds: f64,
}

#[derive(Default)]
pub struct PeerMetrics {
    pub sent_bytes: Counter,
    pub received_bytes: Counter,
    /// Messages dropped because the link was down or full.
    pub sent_failures: Counter,
}

pub const PRIORITY_NAMES: [&str; 5] = ["client", "quorum", "repair", "checkpoint", "scrub"];

/// A priority's position in [`PRIORITY_NAMES`].
pub fn priority_class(priority: Priority) -> usize {
    match priority {
        Priority::Batch | Priority::Client | Priority::Page => 0,
        Priority::Quorum { .. } => 1,
        Priority::Repair | Priority::Loading { .. } => 2,
        Priority::Room | Priority::Checkpoint => 3,
        Priority::Scrub => 4,
    }
}

#[derive(Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// For how long the node's own thread has waited for the disk. It tells a step that hangs there from one that is busy.
#[derive(Default)]
pub struct DiskWait {
    thread: OnceLock<ThreadId>,
    /// The calls that have returned, and the start of one that has not.
    waits: Mutex<(Duration, Option<Instant>)>,
}

impl DiskWait {
    pub fn watch_this_thread(&self) {
        self.thread.set(thread::current().id()).expect("a node has one thread");
    }

    /// Makes a call of the disk. On a job's thread it is not counted, since the node goes on meanwhile.
    pub fn during<T>(&self, call: impl FnOnce() -> T) -> T {
        if self.thread.get() != Some(&thread::current().id()) {
            return call();
        }
        let began = Instant::now();
        self.waits.lock().1 = Some(began);
        let result = call();
        let mut waits = self.waits.lock();
        *waits = (waits.0 + began.elapsed(), None);
        result
    }

    pub fn total(&self) -> Duration {
        let (returned, since) = *self.waits.lock();
        returned + since.map_or(Duration::ZERO, |since| since.elapsed())
    }
}

/// Durations, in buckets that double from 125 µs to 8.192 s, and so include etcd's.
#[derive(Default)]
pub struct Histogram {
    buckets: [Counter; 17],
    count: Counter,
    micros: Counter,
}

impl Histogram {
    const FIRST_MICROS: u64 = 125;

    pub fn observe(&self, took: Duration) {
        let micros = took.as_micros() as u64;
        self.count.add(1);
        self.micros.add(micros);
        let doublings = micros.div_ceil(Self::FIRST_MICROS).next_power_of_two().trailing_zeros();
        if let Some(bucket) = self.buckets.get(doublings as usize) {
            bucket.add(1);
        }
    }

    /// Each upper bound in seconds, with the number of observations at or below it.
    pub fn cumulative(&self) -> impl Iterator<Item = (f64, u64)> {
        self.buckets.iter().enumerate().scan(0, |total, (doublings, bucket)| {
            *total += bucket.get();
            Some(((Self::FIRST_MICROS << doublings) as f64 / 1e6, *total))
        })
    }

    pub fn count(&self) -> u64 {
        self.count.get()
    }

    pub fn sum_seconds(&self) -> f64 {
        self.micros.get() as f64 / 1e6
    }
}
