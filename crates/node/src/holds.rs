//! The leases by which `caulk fleet hold` marks a member that is about to be stopped. A node reports them, and keeps
//! their ids for administrators.

use caulk_consensus::Configuration;
use caulk_kv::{Command, LeaseId, Store};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// How many ids of either kind an address has.
pub const HOLD_SLOTS: usize = 3;
const RESERVED: Range<i64> = 0x7fff_686f << 32..0x7fff_6870 << 32;

/// The ids that the member at `address` has. Each run takes one of its own, so one that gives way leaves an earlier hold in place.
pub fn hold_leases(address: &str) -> [i64; HOLD_SLOTS] {
    let name = format!("hold {address}");
    [0, 1, 2].map(|slot| (xxh3_64_with_seed(name.as_bytes(), slot) >> 1 | 1).cast_signed())
}

/// The same for a machine on which no cluster stays, or a member that is yet to be added. A node does not know those, so these
/// ids have a range of their own.
pub fn vacant_hold_leases(host: &str) -> [i64; HOLD_SLOTS] {
    hold_leases(host).map(|id| RESERVED.start | id & i64::from(u32::MAX))
}

pub(crate) fn count(address: &str, store: &Store) -> usize {
    if store.lease_count() == 0 {
        return 0;
    }
    let ids = [hold_leases, vacant_hold_leases].into_iter().flat_map(|ids| ids(address));
    ids.filter(|&id| store.has_lease(LeaseId(id))).count()
}

#[derive(PartialEq, Eq)]
pub(crate) enum Held {
    /// Its hold passes the quota, since raising that takes restarts.
    Member,
    VacantMachine,
}

/// Whose hold `command` takes, renews or ends. That silences alerts and permits stops, so it needs the root role.
pub(crate) fn changes_a_hold(command: &Command, configuration: &Configuration) -> Option<Held> {
    let (Command::Grant { lease, .. } | Command::Renew(lease, _) | Command::Revoke(lease)) = command else {
        return None;
    };
    held_by(*lease, configuration)
}

pub(crate) fn held_by(lease: LeaseId, configuration: &Configuration) -> Option<Held> {
    match configuration.addresses().any(|address| hold_leases(address).contains(&lease.0)) {
        true => Some(Held::Member),
        false => RESERVED.contains(&lease.0).then_some(Held::VacantMachine),
    }
}
