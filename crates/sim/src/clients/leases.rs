//! A lease never ends before the time that an acknowledged grant or renewal promised.
//!
//! Time without a leader does not count, since nobody could have renewed the lease then. So every time here is the
//! world's, less [`super::Clients::leaderless`].

use crate::outcome::{Check, require};
use caulk_node::kv::LeaseId;
use std::collections::BTreeMap;
use std::time::Duration;

pub struct Leases {
    all: BTreeMap<LeaseId, Lease>,
    /// The fastest clock may end a lease this much sooner.
    drift_percent: u32,
}

#[derive(Default)]
struct Lease {
    promised_until: Duration,
    /// The client has been granted it, and has not been told that it is gone.
    held: bool,
    revoked: bool,
    /// Its grant is committed, and its end is not.
    exists: bool,
    ended_at: Option<Duration>,
}

impl Leases {
    pub fn new(drift_percent: u32) -> Leases {
        Leases { all: BTreeMap::new(), drift_percent }
    }

    pub fn forget_history(&mut self) {
        self.all.values_mut().for_each(|lease| *lease = Lease { revoked: lease.revoked, ..Lease::default() });
    }

    pub fn held(&self) -> Vec<LeaseId> {
        self.all.iter().filter(|(_, lease)| lease.held).map(|(&id, _)| id).collect()
    }

    pub fn exists(&self, id: LeaseId) -> bool {
        self.all.get(&id).is_some_and(|lease| lease.exists)
    }

    pub fn any_existing(&self) -> Option<LeaseId> {
        self.all.keys().copied().find(|&id| self.exists(id))
    }

    pub fn handle_revoke_sent(&mut self, id: LeaseId) {
        let lease = self.all.entry(id).or_default();
        (lease.revoked, lease.held) = (true, false);
    }

    pub fn handle_granted(&mut self, id: LeaseId) -> Check {
        let lease = self.all.entry(id).or_default();
        require!(!lease.exists && lease.ended_at.is_none(), "{id:?} was granted twice");
        lease.exists = true;
        Ok(())
    }

    pub fn handle_ended(&mut self, id: LeaseId, now: Duration) -> Check {
        require!(self.exists(id), "{id:?} ended, and did not exist");
        let lease = self.all.entry(id).or_default();
        (lease.exists, lease.ended_at) = (false, Some(now));
        lease.check_end(id, now)
    }

    /// A grant or renewal that was sent at `sent` has been acknowledged.
    pub fn handle_promise(&mut self, id: LeaseId, sent: Duration, ttl_seconds: i64) -> Check {
        let ttl = Duration::from_secs(ttl_seconds as u64) * 100 / (100 + self.drift_percent);
        let lease = self.all.entry(id).or_default();
        require!(lease.exists || lease.ended_at >= Some(sent), "{id:?} was promised, and does not exist");
        lease.held |= lease.promised_until.is_zero();
        lease.promised_until = lease.promised_until.max(sent + ttl);
        lease.ended_at.map_or(Ok(()), |ended_at| lease.check_end(id, ended_at))
    }

    pub fn handle_told_gone(&mut self, id: LeaseId, now: Duration) -> Check {
        let lease = self.all.entry(id).or_default();
        lease.held = false;
        lease.check_end(id, now)
    }
}

impl Lease {
    fn check_end(&self, id: LeaseId, at: Duration) -> Check {
        let promised = self.promised_until;
        require!(
            self.revoked || at >= promised,
            "{id:?} ended at {at:?}, and was promised until {promised:?}"
        );
        Ok(())
    }
}
