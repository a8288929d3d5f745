//! Builds a store from data that comes from somewhere else: another cluster's backup, or etcd.

use crate::api::{KeyValue, LeaseId, Revision};
use crate::codec::Malformed;
use crate::leases::{MAX_TTL_SECONDS, MIN_TTL_SECONDS};
use crate::record::{Header, Record};
use crate::store::Store;

impl Store {
    /// Makes the store independent of the log that made it, so that a new cluster can begin with it. Its
    /// revision is raised to `revision`, and nothing before that can be read or watched.
    pub fn detach_from_log(&mut self, revision: Revision) {
        self.revision = self.revision.max(revision);
        self.era = 0;
        self.end_history();
    }

    /// Adds a lease, with its whole time to live before it.
    pub fn import_lease(&mut self, lease: LeaseId, ttl_seconds: i64) {
        self.leases.grant(lease, ttl_seconds.clamp(MIN_TTL_SECONDS, MAX_TTL_SECONDS), self.clock);
    }

    /// Whether the lease exists.
    pub fn has_lease(&self, lease: LeaseId) -> bool {
        self.leases.get(lease).is_some()
    }

    /// Takes a key as it is. Its lease must have come first, and [`Store::detach_from_log`] must follow.
    pub fn import_key(&mut self, kv: &KeyValue) -> Result<(), Malformed> {
        let (created, modified, version, lease) = (kv.create_revision, kv.mod_revision, kv.version, kv.lease);
        let in_order = Revision(0) < created && created <= modified && version > 0;
        if kv.key.is_empty() || !in_order || lease.0 != 0 && !self.has_lease(lease) {
            return Err(Malformed);
        }
        self.revision = self.revision.max(modified);
        self.set(Record::new(Header { created, modified, version, lease, offset: 0 }, &kv.key, &kv.value));
        Ok(())
    }
}
