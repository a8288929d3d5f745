//! How long a request's body may take.
//!
//! A connection's bodies share its link, in an order that the client chooses. So the deadline moves on while any of them arrives.

use parking_lot::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::Instant;

/// Each such part of a connection's bodies starts their timeouts afresh.
const PROGRESS_BYTES: usize = 64 << 10;
/// But none may take more than so many timeouts. Otherwise other calls could keep an unfinished one in memory for ever.
const MOST_TIMEOUTS: u32 = 30;

/// How one connection's bodies are getting on.
#[derive(Default)]
pub(super) struct Uploads {
    bytes: AtomicUsize,
    moved_at: Mutex<Option<Instant>>,
}

impl Uploads {
    pub fn note(&self, bytes: usize) {
        if self.bytes.fetch_add(bytes, Relaxed) % PROGRESS_BYTES + bytes >= PROGRESS_BYTES {
            *self.moved_at.lock() = Some(Instant::now());
        }
    }

    pub fn deadline(&self, began: Instant, timeout: Duration) -> Instant {
        let moved_at = self.moved_at.lock().map_or(began, |at| at.max(began));
        (moved_at + timeout).min(began + MOST_TIMEOUTS * timeout)
    }
}
