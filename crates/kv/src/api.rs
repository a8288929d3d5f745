//! What clients ask of the store and what they get back: etcd's meanings, without etcd's wire.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Counts the transactions that changed a key. An empty store is at 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Revision(pub i64);

/// Zero means "no lease".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaseId(pub i64);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyValue {
    pub key: Bytes,
    pub value: Bytes,
    pub create_revision: Revision,
    pub mod_revision: Revision,
    pub version: i64,
    pub lease: LeaseId,
}

/// An empty `end` means the one key; a single zero byte means every key from `key` on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keys {
    pub key: Bytes,
    pub end: Bytes,
}

/// Zero in any number means "not set".
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    pub keys: Keys,
    pub limit: i64,
    pub revision: Revision,
    pub sort_order: SortOrder,
    pub sort_target: SortTarget,
    pub keys_only: bool,
    pub count_only: bool,
    pub min_mod_revision: Revision,
    pub max_mod_revision: Revision,
    pub min_create_revision: Revision,
    pub max_create_revision: Revision,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SortOrder {
    #[default]
    None,
    Ascend,
    Descend,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SortTarget {
    #[default]
    Key,
    Version,
    Create,
    Mod,
    Value,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Put {
    pub key: Bytes,
    pub value: Bytes,
    pub lease: LeaseId,
    pub prev_kv: bool,
    pub ignore_value: bool,
    pub ignore_lease: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delete {
    pub keys: Keys,
    pub prev_kv: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Txn {
    pub compares: Vec<Compare>,
    pub success: Vec<Op>,
    pub failure: Vec<Op>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compare {
    pub keys: Keys,
    pub relation: Relation,
    pub operand: Operand,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Relation {
    Equal,
    Greater,
    Less,
    NotEqual,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operand {
    Version(i64),
    Create(Revision),
    Mod(Revision),
    Value(Bytes),
    Lease(LeaseId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    Range(Range),
    Put(Put),
    Delete(Delete),
    Txn(Txn),
}

/// Anything that a client can ask of the store, apart from a watch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    Op(Op),
    Compact(Revision),
    /// With no id, the store chooses one.
    Grant {
        lease: LeaseId,
        ttl_seconds: i64,
    },
    Revoke(LeaseId),
    Renew(LeaseId),
    TimeToLive {
        lease: LeaseId,
        keys: bool,
    },
    Leases,
    /// A digest of the keys at a revision, the same on every node.
    Hash(Revision),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    /// The store's revision once the command had run.
    pub revision: Revision,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Range {
        kvs: Vec<KeyValue>,
        more: bool,
        count: i64,
    },
    Put {
        previous: Option<KeyValue>,
    },
    Delete {
        deleted: i64,
        previous: Vec<KeyValue>,
    },
    Txn {
        succeeded: bool,
        responses: Vec<Response>,
    },
    Compacted,
    Granted {
        lease: LeaseId,
        ttl_seconds: i64,
    },
    Revoked,
    /// Zero seconds if there is no such lease.
    Renewed {
        ttl_seconds: i64,
    },
    /// -1 seconds if there is no such lease.
    TimeToLive {
        ttl_seconds: i64,
        granted_seconds: i64,
        keys: Vec<Bytes>,
    },
    Leases(Vec<LeaseId>),
    Hash {
        hash: u32,
        at: Revision,
        compacted: Revision,
    },
}

/// A command that was refused, and changed nothing. The texts are etcd's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("mvcc: required revision has been compacted")]
    Compacted,
    #[error("mvcc: required revision is a future revision")]
    FutureRevision,
    #[error("key is not provided")]
    EmptyKey,
    #[error("key not found")]
    KeyNotFound,
    #[error("value is provided")]
    ValueProvided,
    #[error("lease is provided")]
    LeaseProvided,
    #[error("too many operations in txn request")]
    TooManyOps,
    #[error("duplicate key given in txn request")]
    DuplicateKey,
    #[error("requested lease not found")]
    LeaseNotFound,
    #[error("lease already exists")]
    LeaseExists,
    #[error("too large lease TTL")]
    LeaseTtlTooLarge,
}

/// One change to one key. A deletion's `kv` has only its key and `mod_revision`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    pub deleted: bool,
    pub kv: KeyValue,
    pub previous: Option<KeyValue>,
}

/// Names a watch within its stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WatchId(pub i64);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Watch {
    /// Zero asks the store to choose.
    pub id: WatchId,
    pub keys: Keys,
    /// Zero means "from now on".
    pub start: Revision,
    pub prev_kv: bool,
    pub no_puts: bool,
    pub no_deletes: bool,
    pub progress_notify: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WatchRequest {
    Create(Watch),
    Cancel(WatchId),
    Progress,
}

/// One message of a watch stream. Every create gets a `Created` or a `Refused`, in the order asked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WatchResponse {
    pub revision: Revision,
    pub news: WatchNews,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WatchNews {
    Created(WatchId),
    Refused {
        reason: &'static str,
    },
    /// Whole revisions, in order. `previous` is there to be left out: send it only if `prev_kv` is set.
    Events {
        watch: WatchId,
        prev_kv: bool,
        events: Vec<std::sync::Arc<Event>>,
    },
    /// Nothing up to `revision` is still to come: for one watch, or for the whole stream.
    Progress(Option<WatchId>),
    Canceled(WatchId),
    /// The watch has ended, because the history that it needs is gone.
    Compacted {
        watch: WatchId,
        oldest: Revision,
    },
}
