//! The renewals of leases that this leadership has not put into the log.
//!
//! The log says whether a lease has been granted or renewed since the last election. If so, the next leader will restart its
//! countdown, which outlasts whatever this one has promised. So a further renewal needs no entry: it changes only the
//! speculative store, by which this leader ends leases, and is answered once the leadership has been confirmed.

use super::promises::Promise;
use caulk_kv::{LeaseId, Store};
use std::collections::BTreeMap;
use std::time::Duration;

/// For each lease, the reading of the lease clock at its last such renewal.
#[derive(Default)]
pub(super) struct UnloggedRenewals(BTreeMap<LeaseId, Duration>);

impl UnloggedRenewals {
    /// The `speculative` store has these already.
    pub fn remember(&mut self, made: &[Promise], speculative: &Store) {
        self.0.extend(made.iter().map(|promise| (promise.lease, promise.began)));
        if self.0.len() as u64 > 2 * speculative.lease_count() {
            self.0.retain(|&lease, _| speculative.lease_began(lease).is_some());
        }
    }

    /// Makes a speculative store out of one that has only what is in the log.
    pub fn add_to(&self, mut store: Store) -> Store {
        for (&lease, &began) in &self.0 {
            store.renew_without_entry(lease, began);
        }
        store
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[test]
fn a_store_that_is_made_afresh_gets_the_renewals_but_only_of_leases_that_an_election_would_restart() {
    let (mut logged, lease, at) = (Store::default(), LeaseId(7), Duration::from_secs);
    let context = caulk_kv::ExecContext { offset: 0, lease_clock: at(0), salt: 0 };
    logged.execute(&caulk_kv::Command::Grant { lease, ttl_seconds: 10 }, &[], context).unwrap();
    let (index, margin) = (caulk_consensus::Index(1), caulk_kv::Margin::NONE);
    let mut renewals = UnloggedRenewals::default();
    renewals
        .remember(&[Promise { index, lease, margin, began: at(8), arrived: at(8), drafted: at(8) }], &logged);
    assert_eq!(renewals.add_to(logged.clone()).next_deadline(), Some(at(18)));
    // W443.
    logged.tick(caulk_kv::ExecContext { lease_clock: at(15), ..context });
    assert_eq!(renewals.add_to(logged.clone()).next_deadline(), Some(at(18)));
    logged.apply_leader_change();
    assert!(logged.renew_without_entry(lease, at(9)).is_none());
    renewals.remember(&[], &Store::default());
    assert!(renewals.is_empty());
}
