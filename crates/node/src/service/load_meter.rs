//! Measures how far the loading of the state has come, for `/status`.
//!
//! A cluster whose nodes have all just started elects a leader at once, and still takes no write until that leader has
//! read its checkpoint and replayed the log after it. Without a figure, that looks like a hang.

use crate::job::{Pace, Read};
use crate::status::LoadProgress;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Default)]
pub(super) struct LoadMeter {
    /// What the jobs have drawn from the budget, which is about what they have read.
    read: Arc<AtomicU64>,
    /// What `read` will be at the end, as that was reckoned when the last job began.
    total: u64,
}

/// Counts what a job spends.
struct Counted<'a>(&'a mut dyn Pace, &'a AtomicU64);

impl LoadMeter {
    /// Wraps a job that begins with `bytes_left` to read, by itself and those that follow it.
    pub fn measure<T, W: FnOnce(&mut dyn Pace) -> T>(
        &mut self,
        bytes_left: u64,
        work: W,
    ) -> impl FnOnce(&mut dyn Pace) -> T + use<T, W> {
        let read = self.read.clone();
        self.total = read.load(Relaxed) + bytes_left;
        move |pace| work(&mut Counted(pace, &read))
    }

    pub fn reset(&mut self) {
        self.read.store(0, Relaxed);
        self.total = 0;
    }

    pub fn progress(&self) -> Option<LoadProgress> {
        (self.total > 0).then(|| LoadProgress {
            read_bytes: self.read.load(Relaxed).min(self.total),
            total_bytes: self.total,
        })
    }
}

impl Pace for Counted<'_> {
    fn spend(&mut self, bytes: u64) {
        self.0.spend(bytes);
        self.1.fetch_add(bytes, Relaxed);
    }

    fn make_way(&mut self) {
        self.0.make_way();
    }

    fn read_ahead(
        &mut self,
        reads: &mut dyn Iterator<Item = Read>,
        apply: &mut (dyn FnMut(Read) -> bool + Send),
    ) {
        self.0.read_ahead(&mut reads.inspect(|read| _ = self.1.fetch_add(read.bytes, Relaxed)), apply);
    }
}
