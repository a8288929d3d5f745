//! What the server counts around the node, for `/metrics`.

use crate::disk_work::DiskWork;
use caulk_node::{Member, Priority};
use parking_lot::{Mutex, MutexGuard};
use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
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
        Priority::Write | Priority::Batch | Priority::Client | Priority::Page => 0,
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

/// For how long the node's own thread, or its write, has waited for the disk. It tells a step that hangs there from one that is busy.
#[derive(Default)]
pub struct DiskWait(Mutex<Waits>);

#[derive(Clone, Copy, Default)]
struct Waits {
    ended: Duration,
    /// How many calls have not returned, and since when there has been one.
    calls: usize,
    since: Option<Instant>,
}

thread_local! {
    static IS_WATCHED: Cell<bool> = const { Cell::new(false) };
}

impl DiskWait {
    pub fn watch_this_thread() {
        IS_WATCHED.set(true);
    }

    /// Makes a call of the disk. On any other job's thread it is not counted, since no write waits for that.
    pub fn during<T>(&self, call: impl FnOnce() -> T) -> T {
        if !IS_WATCHED.get() {
            return call();
        }
        let mut waits = self.0.lock();
        waits.calls += 1;
        waits.since.get_or_insert_with(Instant::now);
        let result = MutexGuard::unlocked(&mut waits, call);
        waits.calls -= 1;
        if waits.calls == 0 {
            *waits = Waits { ended: waits.total(), ..Waits::default() };
        }
        result
    }

    pub fn total(&self) -> Duration {
        self.0.lock().total()
    }
}

impl Waits {
    fn total(self) -> Duration {
        self.ended + self.since.map_or(Duration::ZERO, |since| since.elapsed())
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
