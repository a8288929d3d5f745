//! Makes a lease last for its time to live from the *reply* to its grant or renewal, which is what clients count from.
//!
//! The entry starts the countdown when it is proposed, and the reply leaves when it is committed. That may be W later
//! (R13), and the entry that ends the lease may then commit at once. So when a reply leaves late, the leader renews the
//! lease once more, by an entry that nobody waits for. Until then the lease does not end.

use super::super::lease_clock::LeaseClock;
use caulk_consensus::Index;
use caulk_kv::LeaseId;
use std::collections::VecDeque;
use std::time::Duration;

/// Bounds what is added to any one batch.
const RENEWALS_PER_BATCH: usize = 1024;

/// A client's grant or renewal.
pub(super) struct Promise {
    pub index: Index,
    pub lease: LeaseId,
    /// The reading of the lease clock that it counts from.
    pub began: Duration,
}

/// Both queues are in the order of the log.
#[derive(Default)]
pub(super) struct Promises {
    /// Their replies left late, and their leases have yet to be renewed.
    late: VecDeque<Promise>,
    uncommitted: VecDeque<Promise>,
}

impl Promises {
    /// A batch has been proposed, which has `renewed` so many of those that were due, and `made` these.
    pub fn proposed(&mut self, renewed: usize, made: Vec<Promise>) {
        self.late.drain(..renewed);
        self.uncommitted.extend(made);
    }

    pub fn committed(&mut self, commit: Index, clock: &LeaseClock) {
        while let Some(promise) = self.uncommitted.pop_front_if(|promise| promise.index <= commit) {
            if !clock.is_prompt(promise.began) {
                self.late.push_back(promise);
            }
        }
    }

    /// The leases that the next batch is to renew.
    pub fn due(&self) -> impl ExactSizeIterator<Item = LeaseId> {
        self.late.iter().take(RENEWALS_PER_BATCH).map(|promise| promise.lease)
    }

    /// When the oldest began that the log does not keep yet.
    pub fn oldest(&self) -> Option<Duration> {
        self.late.front().or(self.uncommitted.front()).map(|promise| promise.began)
    }
}
