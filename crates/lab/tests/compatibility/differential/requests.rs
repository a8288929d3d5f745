//! Random requests over so few keys and leases that they keep meeting each other.

use bytes::Bytes;
use caulk_server::proto::authpb;
use caulk_server::proto::etcdserverpb::{self as pb, compare::TargetUnion, request_op};
use fastrand::Rng;

/// No more than six: beyond that, etcd's sort leaves keys that tie in no particular order.
const KEYS: [&[u8]; 6] = [b"\0", b"a", b"a/1", b"a/2", b"b", b"\xff"];
const ENDS: [&[u8]; 6] = [b"\0", b"\0", b"a", b"a/2", b"a0", b"c"];
const VALUES: [&[u8]; 4] = [b"", b"x", b"y", b"\0\xff"];
const LEASES: [i64; 4] = [1, 2, 3, -4];

#[derive(Clone, Debug)]
pub enum Request {
    Range(pb::RangeRequest),
    Put(pb::PutRequest),
    Delete(pb::DeleteRangeRequest),
    Txn(pb::TxnRequest),
    Compact(pb::CompactionRequest),
    Grant(pb::LeaseGrantRequest),
    Revoke(pb::LeaseRevokeRequest),
    KeepAlive(pb::LeaseKeepAliveRequest),
    TimeToLive(pb::LeaseTimeToLiveRequest),
    Leases,
    GrantPermission(pb::AuthRoleGrantPermissionRequest),
    RevokePermission(pb::AuthRoleRevokePermissionRequest),
    GrantRole(pb::AuthUserGrantRoleRequest),
    RevokeRole(pb::AuthUserRevokeRoleRequest),
}

pub struct Requests {
    rng: Rng,
    /// The store's, so that the revisions asked for lie around it.
    pub revision: i64,
    compacted: i64,
    /// A transaction that deletes "to the end" and then puts a deleted key with `ignore_value` or
    /// `ignore_lease` makes etcd panic. So each request may have the one or the other.
    may_ignore: bool,
}

impl Requests {
    pub fn new(seed: u64) -> Requests {
        Requests { rng: Rng::with_seed(seed), revision: 1, compacted: -1, may_ignore: true }
    }

    pub fn next(&mut self) -> Request {
        let id = self.pick(&LEASES);
        self.may_ignore = self.rng.bool();
        match self.rng.u8(..100) {
            0 if self.percent(30) => {
                let value = vec![0; self.pick(&[1600 << 10, 2100 << 10])].into();
                Request::Put(pb::PutRequest { key: "large".into(), value, ..Default::default() })
            }
            0..25 => Request::Range(self.range()),
            25..48 => Request::Put(self.put()),
            48..53 => Request::Delete(self.delete()),
            53..85 => Request::Txn(self.txn(2)),
            85..91 => {
                Request::Grant(pb::LeaseGrantRequest { id, ttl: self.pick(&[900, 9000, 9_000_000_001]) })
            }
            91..93 => Request::Revoke(pb::LeaseRevokeRequest { id }),
            93..95 => Request::KeepAlive(pb::LeaseKeepAliveRequest { id }),
            95..99 => Request::TimeToLive(pb::LeaseTimeToLiveRequest { id, keys: self.rng.bool() }),
            _ => Request::Leases,
        }
    }

    pub fn compaction(&mut self) -> Request {
        let revision = self.some_revision();
        if revision <= self.revision {
            self.compacted = self.compacted.max(revision);
        }
        Request::Compact(pb::CompactionRequest { revision, physical: true })
    }

    /// A change to what `users` may do, each of whom has a role of the same name.
    pub fn change_of_permissions(&mut self, users: &[&str]) -> Request {
        let (user, role) = (self.pick(users).to_owned(), self.pick(users).to_owned());
        // Later releases of etcd refuse to grant a range that holds no key, as caulk does.
        let (key, end) = (Bytes::from(self.pick(&KEYS)), self.end());
        let range_end = if end == "\0" || key < end { end } else { Bytes::new() };
        match self.rng.u8(..100) {
            0..25 => {
                let perm = Some(authpb::Permission { perm_type: self.rng.i32(0..3), key, range_end });
                Request::GrantPermission(pb::AuthRoleGrantPermissionRequest { name: role, perm })
            }
            25..85 => Request::RevokePermission(pb::AuthRoleRevokePermissionRequest { role, key, range_end }),
            85..95 => Request::GrantRole(pb::AuthUserGrantRoleRequest { user, role }),
            _ => Request::RevokeRole(pb::AuthUserRevokeRoleRequest { name: user, role }),
        }
    }

    pub fn watch(&mut self) -> pb::WatchCreateRequest {
        let start = if self.percent(25) { 0 } else { self.some_revision().max(0) };
        // A watch that ends for a compaction frees its id at once here, and not in etcd.
        let doomed = 0 < start && start < self.compacted;
        pb::WatchCreateRequest {
            key: self.key(),
            range_end: self.end(),
            // etcd 3.5.1 forgets a deletion at the very revision of a compaction; later releases do not.
            start_revision: start + i64::from(start == self.compacted),
            filters: (0..2).filter(|_| self.percent(15)).collect(),
            prev_kv: self.rng.bool(),
            watch_id: if doomed { self.rng.i64(100..) } else { self.pick(&[0, 0, 0, 1, 2, 70]) },
            fragment: self.rng.bool(),
            progress_notify: false,
        }
    }

    fn range(&mut self) -> pb::RangeRequest {
        pb::RangeRequest {
            key: self.key(),
            range_end: self.end(),
            limit: self.pick(&[0, 0, 0, 1, 2, 4, -1]),
            revision: self.revision_or_zero(30),
            sort_order: self.rng.i32(0..3),
            sort_target: if self.rng.bool() { 0 } else { self.rng.i32(0..5) },
            serializable: false,
            keys_only: self.percent(15),
            count_only: self.percent(10),
            min_mod_revision: self.revision_or_zero(10),
            max_mod_revision: self.revision_or_zero(10),
            min_create_revision: self.revision_or_zero(10),
            max_create_revision: self.revision_or_zero(10),
        }
    }

    fn put(&mut self) -> pb::PutRequest {
        pb::PutRequest {
            key: self.key(),
            value: self.pick(&VALUES).into(),
            lease: if self.percent(25) { self.pick(&LEASES) } else { 0 },
            prev_kv: self.rng.bool(),
            ignore_value: self.may_ignore && self.percent(12),
            ignore_lease: self.may_ignore && self.percent(16),
        }
    }

    fn delete(&mut self) -> pb::DeleteRangeRequest {
        let end = self.end();
        let range_end = if self.may_ignore && end == "\0" { "c".into() } else { end };
        pb::DeleteRangeRequest { key: self.key(), range_end, prev_kv: self.rng.bool() }
    }

    fn txn(&mut self, depth: u8) -> pb::TxnRequest {
        let compares = if self.percent(2) { self.rng.usize(125..131) } else { self.rng.usize(..3) };
        let compare = (0..compares).map(|_| self.compare()).collect();
        let [success, failure] = [(); 2].map(|()| (0..self.rng.u8(..4)).map(|_| self.op(depth)).collect());
        pb::TxnRequest { compare, success, failure }
    }

    fn op(&mut self, depth: u8) -> pb::RequestOp {
        let request = match self.rng.u8(..100) {
            0..15 if depth > 0 => request_op::Request::RequestTxn(self.txn(depth - 1)),
            0..50 => request_op::Request::RequestRange(self.range()),
            50..85 => request_op::Request::RequestPut(self.put()),
            _ => request_op::Request::RequestDeleteRange(self.delete()),
        };
        pb::RequestOp { request: Some(request) }
    }

    fn compare(&mut self) -> pb::Compare {
        let target = self.rng.i32(0..5);
        let operand = match if self.percent(5) { self.rng.i32(0..6) } else { target } {
            0 => Some(TargetUnion::Version(self.rng.i64(0..4))),
            1 => Some(TargetUnion::CreateRevision(self.revision_or_zero(60))),
            2 => Some(TargetUnion::ModRevision(self.revision_or_zero(60))),
            3 => Some(TargetUnion::Value(self.pick(&VALUES).into())),
            4 => Some(TargetUnion::Lease(self.pick(&[0, 0, 1, 2]))),
            _ => None,
        };
        let range_end = if self.percent(40) { self.end() } else { Bytes::new() };
        pb::Compare { key: self.key(), range_end, result: self.rng.i32(0..4), target, target_union: operand }
    }

    fn key(&mut self) -> Bytes {
        if self.percent(1) { Bytes::new() } else { self.pick(&KEYS).into() }
    }

    fn end(&mut self) -> Bytes {
        if self.percent(35) { Bytes::new() } else { self.pick(&ENDS).into() }
    }

    fn revision_or_zero(&mut self, percent: u8) -> i64 {
        if self.percent(percent) { self.some_revision() } else { 0 }
    }

    fn some_revision(&mut self) -> i64 {
        match self.rng.u8(..20) {
            0 => -1,
            1..4 => self.compacted + self.rng.i64(-1..2),
            4..10 => self.revision - self.rng.i64(0..80),
            _ => self.revision + self.rng.i64(-8..3),
        }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())]
    }

    fn percent(&mut self, percent: u8) -> bool {
        self.rng.u8(..100) < percent
    }
}
