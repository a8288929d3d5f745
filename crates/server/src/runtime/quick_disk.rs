//! Whether writes are so quick that passing each to another thread, and its result back, would cost about as much.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// While writes take less than this on average, the node's thread carries them out itself (journal/numbered-writes.md).
const QUICK: Duration = Duration::from_micros(500);
/// A write is forgotten over about this many later ones. So one that takes this many times too long sends the next away.
const WRITES_REMEMBERED: u64 = 8;

/// The average, in microseconds. Only the one write in flight changes it.
#[derive(Clone)]
pub(super) struct WriteTime(Arc<AtomicU64>);

impl WriteTime {
    /// A disk is slow until it has shown otherwise.
    pub fn new() -> WriteTime {
        WriteTime(Arc::new(AtomicU64::new(4 * QUICK.as_micros() as u64)))
    }

    pub fn note(&self, took: Duration) {
        let earlier = self.0.load(Relaxed) * (WRITES_REMEMBERED - 1);
        self.0.store((earlier + took.as_micros() as u64) / WRITES_REMEMBERED, Relaxed);
    }

    pub fn is_quick(&self) -> bool {
        Duration::from_micros(self.0.load(Relaxed)) < QUICK
    }
}

#[test]
fn one_slow_write_sends_the_next_ones_away_until_many_have_been_quick() {
    let time = WriteTime::new();
    let quick_write = || (!time.is_quick()).then(|| time.note(QUICK / 5));
    let writes_until_quick = || std::iter::from_fn(quick_write).count();
    assert!((10..20).contains(&writes_until_quick()));
    time.note(Duration::from_millis(5));
    assert!(!time.is_quick());
    time.note(Duration::from_millis(200));
    assert!((25..40).contains(&writes_until_quick()));
}
