//! The leases by which `caulk fleet hold` marks a member that is about to be stopped. A node reports them, and keeps
//! their ids for administrators.

use caulk_consensus::Configuration;
use caulk_kv::{Command, LeaseId, Store};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The ids that the member at `address` has. Each run takes one of its own, so one that gives way leaves an earlier hold in place.
pub fn hold_leases(address: &str) -> [i64; 3] {
    let name = format!("hold {address}");
    [0, 1, 2].map(|slot| (xxh3_64_with_seed(name.as_bytes(), slot) >> 1 | 1).cast_signed())
}

pub(crate) fn is_held(address: &str, store: &Store) -> bool {
    store.lease_count() > 0 && hold_leases(address).iter().any(|&id| store.has_lease(LeaseId(id)))
}

/// Whether `command` takes, renews or ends a hold. That silences alerts and permits stops, so it needs the root role. And it
/// passes the quota, since raising that takes restarts.
pub(crate) fn changes_a_hold(command: &Command, configuration: &Configuration) -> bool {
    let (Command::Grant { lease, .. } | Command::Renew(lease, _) | Command::Revoke(lease)) = command else {
        return false;
    };
    configuration.addresses().any(|address| hold_leases(address).contains(&lease.0))
}
