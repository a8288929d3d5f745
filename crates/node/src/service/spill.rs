//! What a follower must read back, because it arrived during the loading and did not fit in memory.
//!
//! That is part of the cost of the clients' writes, and like the rest of it waits for no budget. Otherwise a follower that gets
//! less of the budget than its clients write would never catch up. It is granted as they write, so it comes in no bursts.

use crate::job::{Pace, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Clone, Default)]
pub(super) struct Spill {
    /// The log's count, when it was last looked at.
    seen_bytes: u64,
    /// What the jobs may read without paying.
    credit: Arc<AtomicU64>,
}

/// Spends the credit before the budget.
struct Credited<'a>(&'a mut dyn Pace, &'a AtomicU64);

impl Spill {
    /// The log has spilled so many `bytes` since it was opened. No more than `most` is ever saved up.
    pub fn note(&mut self, bytes: u64, most: u64) {
        let new = bytes.saturating_sub(std::mem::replace(&mut self.seen_bytes, bytes));
        if new > 0 {
            _ = self.credit.fetch_update(Relaxed, Relaxed, |credit| Some((credit + new).min(most)));
        }
    }

    /// The state has caught up.
    pub fn reset(&mut self) {
        self.credit.store(0, Relaxed);
    }

    /// Runs a job's `work`, which takes from `pace` only what the credit does not cover.
    pub fn relieve<T>(&self, pace: &mut dyn Pace, work: impl FnOnce(&mut dyn Pace) -> T) -> T {
        work(&mut Credited(pace, &self.credit))
    }
}

/// What is left to pay of `bytes`.
fn unpaid(credit: &AtomicU64, bytes: u64) -> u64 {
    let (Ok(had) | Err(had)) = credit.fetch_update(Relaxed, Relaxed, |had| Some(had.saturating_sub(bytes)));
    bytes.saturating_sub(had)
}

impl Pace for Credited<'_> {
    fn spend(&mut self, bytes: u64) {
        self.0.spend(unpaid(self.1, bytes));
    }

    fn make_way(&mut self) {
        self.0.make_way();
    }

    fn read_ahead(
        &mut self,
        reads: &mut dyn Iterator<Item = Read>,
        apply: &mut (dyn FnMut(Read) -> bool + Send),
    ) {
        let mut reads = reads.map(|mut read| {
            read.bytes = unpaid(self.1, read.bytes);
            read
        });
        self.0.read_ahead(&mut reads, apply);
    }
}
