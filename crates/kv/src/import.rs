//! Builds a store from data that comes from somewhere else: another cluster's backup, or etcd.

use crate::api::{Access, AuthError, AuthUpdate, KeyValue, Keys, LeaseId, Name, Permission, ROOT, Revision};
use crate::codec::Malformed;
use crate::leases::{MAX_TTL_SECONDS, MIN_TTL_SECONDS};
use crate::record::{Header, Record};
use crate::store::Store;
use std::collections::BTreeMap;
use std::sync::Arc;

impl Store {
    /// Makes the store independent of the log that made it, so that a new cluster can begin with it. Its
    /// revision is raised to `revision`, and nothing before that can be read or watched.
    pub fn detach_from_log(&mut self, revision: Revision) {
        self.revision = self.revision.max(revision);
        (self.era, self.gaps, self.footprints) = Default::default();
        // A token from one cluster must not open another.
        Arc::make_mut(&mut self.auth).forget_tokens();
        self.end_history();
    }

    /// Leaves out the chosen leases, except those that have keys.
    pub fn leave_out_bare_leases(&mut self, is_chosen: impl Fn(LeaseId) -> bool) {
        let bare = self.leases.by_id.iter().filter(|lease| lease.keys.len() == 0).map(|lease| lease.id);
        for lease in Vec::from_iter(bare.filter(|&lease| is_chosen(lease))) {
            self.leases.revoke(lease);
        }
    }

    /// Notes that the new cluster's first entry comes after this index.
    pub fn begin_log_after(&mut self, index: u64) {
        self.log_began = index;
    }

    /// Whether every number in it can go on rising. One that outgrew the formats would be written, and never read back.
    pub fn has_room_to_count(&self) -> bool {
        let highest = Revision::HIGHEST_START.0;
        let key_fits = |header: Header| header.modified <= self.revision && header.version <= highest;
        self.revision.0 <= highest
            && self.clock.max(self.auth.version().0) <= highest.cast_unsigned()
            && self.keys.iter().map(Record::header).all(key_fits)
    }

    /// Adds a lease, with its whole time to live before it. If it is known already, it keeps its keys.
    pub fn import_lease(&mut self, lease: LeaseId, ttl_seconds: i64) {
        let ttl_seconds = ttl_seconds.clamp(MIN_TTL_SECONDS, MAX_TTL_SECONDS);
        let known = self.leases.get(lease).cloned();
        self.leases.grant(lease, ttl_seconds, self.clock);
        if let Some((known, new)) = known.zip(self.leases.by_id.get_mut(&lease)) {
            (new.keys, new.key_bytes) = (known.keys, known.key_bytes);
        }
    }

    /// Drops a lease that has ended at the source. Its keys go with it.
    pub fn forget_lease(&mut self, lease: LeaseId) {
        let keys = self.leases.get(lease).map(|lease| lease.keys.clone()).unwrap_or_default();
        keys.iter().for_each(|key| _ = self.import_deletion(key));
        self.leases.revoke(lease);
    }

    /// The leases that have no keys.
    pub fn empty_leases(&self) -> impl Iterator<Item = LeaseId> {
        self.leases.by_id.iter().filter(|lease| lease.keys.len() == 0).map(|lease| lease.id)
    }

    /// Each lease and the seconds that it was granted for, in order of id.
    pub fn lease_ttls(&self) -> impl Iterator<Item = (LeaseId, i64)> {
        self.leases.by_id.iter().map(|lease| (lease.id, lease.ttl_seconds))
    }

    /// The keys in a range, in order, to compare them with their source or to export them.
    pub fn key_values(&self, keys: &Keys) -> impl Iterator<Item = KeyValue> + use<'_> {
        keys.select(&self.keys).map(Record::to_key_value)
    }

    /// Deletes a key. Returns the lease that it had, if it existed and had one.
    pub fn import_deletion(&mut self, key: &[u8]) -> Option<LeaseId> {
        let deleted = self.set(Record::new(Header::default(), key, &[]))?;
        Some(deleted.header().lease).filter(|lease| lease.0 != 0)
    }

    /// Makes a change to the users and roles, by the same rules as for a client's.
    pub fn import_auth(&mut self, update: &AuthUpdate) -> Result<(), AuthError> {
        if let Some(change) = self.auth.plan(update, self.clock)? {
            Arc::make_mut(&mut self.auth).apply(&change);
        }
        Ok(())
    }

    /// How many users exist, and how many roles.
    pub fn user_and_role_counts(&self) -> (u64, u64) {
        self.auth.user_and_role_counts()
    }

    /// Whether the key exists.
    pub fn has_key(&self, key: &[u8]) -> bool {
        self.keys.get(key).is_some()
    }

    /// Whether the lease exists.
    pub fn has_lease(&self, lease: LeaseId) -> bool {
        self.leases.get(lease).is_some()
    }

    /// Takes a key as it is. Its lease must have come first, and [`Store::detach_from_log`] must follow.
    pub fn import_key(&mut self, kv: &KeyValue) -> Result<(), Malformed> {
        let (created, modified, version, lease) = (kv.create_revision, kv.mod_revision, kv.version, kv.lease);
        let in_order = Revision(0) < created && created <= modified && version > 0;
        let fits = modified.0.max(version) <= Revision::HIGHEST_ASKED.0;
        let has_room = lease.0 == 0 || self.leases.get(lease).is_some_and(|it| it.has_room_for(&kv.key));
        if kv.key.is_empty() || !in_order || !fits || !has_room {
            return Err(Malformed);
        }
        self.revision = self.revision.max(modified);
        self.set(Record::new(Header { created, modified, version, lease, offset: 0 }, &kv.key, &kv.value));
        Ok(())
    }
}

impl AuthUpdate {
    /// What makes a role that allows the same as one of etcd's with these `permissions`, and a warning if any is left out.
    pub fn for_role_of_etcd(role: Name, permissions: Vec<Permission>) -> (Vec<AuthUpdate>, Option<String>) {
        // The root role allows everything, whatever it lists.
        let (kept, void): (Vec<_>, Vec<_>) =
            permissions.into_iter().filter(|_| *role != *ROOT).partition(holds_a_key_in_etcd);
        let range = |it: &Permission| {
            format!("from \"{}\" to \"{}\"", it.keys.key.escape_ascii(), it.keys.end.escape_ascii())
        };
        let warning = (!void.is_empty()).then(|| {
            format!(
                "These permissions of the role {role:?} allow nothing in etcd, and are left out: {}. \
                 If keys were meant, grant them with `etcdctl role grant-permission`.",
                Vec::from_iter(void.iter().map(range)).join(", ")
            )
        });
        let grants = merge(kept.into_iter())
            .map(|permission| AuthUpdate::GrantPermission { role: role.clone(), permission });
        (std::iter::once(AuthUpdate::AddRole(role.clone())).chain(grants).collect(), warning)
    }
}

/// Older releases of etcd took any range. To etcd the empty key comes after all others, so a range that starts there is empty.
fn holds_a_key_in_etcd(Permission { keys: Keys { key, end }, .. }: &Permission) -> bool {
    !key.is_empty() && (end.is_empty() || key < end || end[..] == [0])
}

/// etcd can hold one range twice, and then allows what either entry does. Here a second grant would replace the first.
fn merge(permissions: impl Iterator<Item = Permission>) -> impl Iterator<Item = Permission> {
    let mut merged = BTreeMap::new();
    for Permission { access, keys: Keys { key, end } } in permissions {
        let known = merged.entry((key, end)).or_insert(access);
        if *known != access {
            *known = Access::ReadWrite;
        }
    }
    merged.into_iter().map(|((key, end), access)| Permission { access, keys: Keys { key, end } })
}

#[test]
fn a_lease_that_is_imported_again_keeps_its_keys() {
    let (mut store, lease) = (Store::default(), LeaseId(7));
    let (create_revision, mod_revision) = (Revision(2), Revision(2));
    store.import_lease(lease, 10);
    let kv = KeyValue { key: "a".into(), create_revision, mod_revision, version: 1, lease, value: "".into() };
    store.import_key(&kv).unwrap();
    store.import_lease(lease, 20);
    assert_eq!((store.lease_ttls().next(), store.empty_leases().next()), (Some((lease, 20)), None));
    assert_eq!(store.import_deletion(b"a"), Some(lease));
    assert_eq!(store.empty_leases().next(), Some(lease));
}

#[test]
fn a_key_with_a_number_that_could_outgrow_the_formats_is_not_imported() {
    let (low, high) = (2, Revision::HIGHEST_ASKED.0);
    for (modified, version, fits) in [(high, high, true), (high + 1, low, false), (low, high + 1, false)] {
        let (create_revision, mod_revision) = (Revision(low), Revision(modified));
        let kv = KeyValue { key: "a".into(), create_revision, mod_revision, version, ..Default::default() };
        assert_eq!(Store::default().import_key(&kv).is_ok(), fits);
    }
}
