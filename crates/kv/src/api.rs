//! Requests and responses of the store. They mean what etcd's messages of the same names mean, but are plain
//! Rust types, so that this crate does not depend on gRPC.

mod auth;

pub use auth::*;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Counts the transactions that changed a key. An empty store is at 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Revision(pub i64);

impl Revision {
    /// The highest that a history may go on from, after a restore or a forced recovery. The store's formats hold
    /// twice as much, which no cluster can count up to.
    pub const HIGHEST_START: Revision = Revision(crate::codec::LARGEST.cast_signed() / 2);
    /// The highest that an operator may ask for, or import. It is far enough below [`Revision::HIGHEST_START`] that
    /// the cluster can still be recovered, and its backups restored.
    pub const HIGHEST_ASKED: Revision = Revision(Revision::HIGHEST_START.0 / 2);
}

/// Names a lease. Zero means "no lease".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaseId(pub i64);

/// One version of one key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyValue {
    /// The key.
    pub key: Bytes,
    /// Its value.
    pub value: Bytes,
    /// The revision at which the key was last created.
    pub create_revision: Revision,
    /// The revision that wrote this version.
    pub mod_revision: Revision,
    /// How many times the key has been put since it was created.
    pub version: i64,
    /// The lease whose end deletes the key.
    pub lease: LeaseId,
}

/// One key or a range of keys: etcd's `key` and `range_end`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keys {
    /// The first key.
    pub key: Bytes,
    /// The key after the last. Empty means `key` alone, and a single zero byte means every key from `key` on.
    pub end: Bytes,
}

/// A read. Zero in any number means "not set".
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    /// The keys to read.
    pub keys: Keys,
    /// The most keys to return.
    pub limit: i64,
    /// Read the keys as they were at this revision, and not as they are now.
    pub revision: Revision,
    /// The direction of the sort.
    pub sort_order: SortOrder,
    /// The field to sort by.
    pub sort_target: SortTarget,
    /// Leave out the values.
    pub keys_only: bool,
    /// Return only the number of keys.
    pub count_only: bool,
    /// Leave out keys last modified before this.
    pub min_mod_revision: Revision,
    /// Leave out keys last modified after this.
    pub max_mod_revision: Revision,
    /// Leave out keys created before this.
    pub min_create_revision: Revision,
    /// Leave out keys created after this.
    pub max_create_revision: Revision,
}

/// The direction in which a [`Range`] is sorted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SortOrder {
    /// Ascending, but the limit is applied in key order before the sort, as in etcd.
    #[default]
    None,
    /// Lowest first.
    Ascend,
    /// Highest first.
    Descend,
}

/// The field of [`KeyValue`] by which a [`Range`] is sorted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SortTarget {
    /// `key`.
    #[default]
    Key,
    /// `version`.
    Version,
    /// `create_revision`.
    Create,
    /// `mod_revision`.
    Mod,
    /// `value`.
    Value,
}

/// Creates or replaces one key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Put {
    /// The key.
    pub key: Bytes,
    /// Its new value.
    pub value: Bytes,
    /// The lease to attach it to.
    pub lease: LeaseId,
    /// Return the version that this replaces.
    pub prev_kv: bool,
    /// Keep the key's value. The key must exist.
    pub ignore_value: bool,
    /// Keep the key's lease. The key must exist.
    pub ignore_lease: bool,
}

/// Deletes a key or a range of keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delete {
    /// The keys to delete.
    pub keys: Keys,
    /// Return the versions that were deleted.
    pub prev_kv: bool,
}

/// Runs one of two lists of operations atomically. All its changes get one revision.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Txn {
    /// The conditions. They, and those of nested transactions, are evaluated before any operation runs.
    pub compares: Vec<Compare>,
    /// Runs if every condition holds.
    pub success: Vec<Op>,
    /// Runs otherwise.
    pub failure: Vec<Op>,
}

/// A condition of a [`Txn`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compare {
    /// It must hold for each of these keys. A missing key has zero in every number, and no value compares with
    /// it.
    pub keys: Keys,
    /// How the key's field must compare with the operand.
    pub relation: Relation,
    /// The field, and what to compare it with.
    pub operand: Operand,
}

/// The operator of a [`Compare`], with the key's field on its left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Relation {
    /// `==`
    Equal,
    /// `>`
    Greater,
    /// `<`
    Less,
    /// `!=`
    NotEqual,
}

/// A field of [`KeyValue`], and a value to compare it with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operand {
    /// `version`.
    Version(i64),
    /// `create_revision`.
    Create(Revision),
    /// `mod_revision`.
    Mod(Revision),
    /// `value`.
    Value(Bytes),
    /// `lease`.
    Lease(LeaseId),
}

/// An operation on keys, alone or as a step of a [`Txn`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    /// Reads keys.
    Range(Range),
    /// Writes a key.
    Put(Put),
    /// Deletes keys.
    Delete(Delete),
    /// Runs a transaction.
    Txn(Txn),
}

/// Milliseconds by which a lease outlasts its time to live, because the answer to its renewal has far to go.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Margin(pub u32);

impl Margin {
    /// What a client asks for.
    pub const NONE: Margin = Margin(0);

    /// The longest that is within `time`.
    pub fn of(time: std::time::Duration) -> Margin {
        Margin(time.as_millis().try_into().unwrap_or(u32::MAX))
    }

    /// How long it is.
    pub fn time(self) -> std::time::Duration {
        std::time::Duration::from_millis(self.0.into())
    }
}

/// Anything that a client can ask of the store, apart from a watch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// An operation on keys.
    Op(Op),
    /// Gives up the history before this revision.
    Compact(Revision),
    /// Creates a lease.
    Grant {
        /// Its id. With zero, the store chooses one.
        lease: LeaseId,
        /// How long it lasts without a renewal.
        ttl_seconds: i64,
    },
    /// Ends a lease, and deletes its keys.
    Revoke(LeaseId),
    /// Restarts a lease's countdown: etcd's `LeaseKeepAlive`. The margin is added to it, this once.
    Renew(LeaseId, Margin),
    /// Asks how long a lease has left.
    TimeToLive {
        /// The lease.
        lease: LeaseId,
        /// List its keys too.
        keys: bool,
    },
    /// Lists every lease.
    Leases,
    /// A digest of the keys at a revision, the same on every node.
    Hash(Revision),
    /// Changes users, roles or tokens.
    AuthUpdate(AuthUpdate),
    /// Asks about users or roles.
    AuthQuery(AuthQuery),
}

/// The answer to a [`Command`], or to one step of a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    /// The store's revision once the command had run.
    pub revision: Revision,
    /// What it found or did.
    pub outcome: Outcome,
}

/// The result of the [`Command`] or [`Op`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Of [`Op::Range`].
    Range {
        /// The keys that were found.
        kvs: Vec<KeyValue>,
        /// Whether the limit left any out.
        more: bool,
        /// How many keys the range holds, before the limit and the filters.
        count: i64,
    },
    /// Of [`Op::Put`].
    Put {
        /// The version that was replaced, if `prev_kv` was set.
        previous: Option<KeyValue>,
    },
    /// Of [`Op::Delete`].
    Delete {
        /// How many keys were deleted.
        deleted: i64,
        /// Their last versions, if `prev_kv` was set.
        previous: Vec<KeyValue>,
    },
    /// Of [`Op::Txn`].
    Txn {
        /// Whether every condition held.
        succeeded: bool,
        /// One for each step of the branch that ran.
        responses: Vec<Response>,
    },
    /// Of [`Command::Compact`].
    Compacted,
    /// Of [`Command::Grant`].
    Granted {
        /// The new lease.
        lease: LeaseId,
        /// Its time to live, which may have been raised to the minimum.
        ttl_seconds: i64,
    },
    /// Of [`Command::Revoke`].
    Revoked,
    /// Of [`Command::Renew`].
    Renewed {
        /// The lease's time to live, or zero if there is no such lease.
        ttl_seconds: i64,
    },
    /// Of [`Command::TimeToLive`].
    TimeToLive {
        /// What the lease has left, or -1 if there is no such lease.
        ttl_seconds: i64,
        /// The time to live that it was granted.
        granted_seconds: i64,
        /// Its keys, if they were asked for.
        keys: Vec<Bytes>,
    },
    /// Of [`Command::Leases`].
    Leases(Vec<LeaseId>),
    /// Of [`Command::Hash`].
    Hash {
        /// The digest.
        hash: u32,
        /// The revision that was hashed.
        at: Revision,
        /// The revision of the last compaction.
        compacted: Revision,
    },
    /// For a [`Command::AuthUpdate`] or a [`Command::AuthQuery`].
    Auth(AuthOutcome),
}

/// A command that was refused, and changed nothing. The texts are etcd's, where etcd has the same refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The revision has been compacted, or the log that held it has been trimmed.
    #[error("mvcc: required revision has been compacted")]
    Compacted,
    /// The store has not reached the revision.
    #[error("mvcc: required revision is a future revision")]
    FutureRevision,
    /// A key is empty.
    #[error("key is not provided")]
    EmptyKey,
    /// A put with `ignore_value` or `ignore_lease` names a key that does not exist.
    #[error("key not found")]
    KeyNotFound,
    /// A put has both `ignore_value` and a value.
    #[error("value is provided")]
    ValueProvided,
    /// A put has both `ignore_lease` and a lease.
    #[error("lease is provided")]
    LeaseProvided,
    /// A transaction exceeds `--max-txn-ops`.
    #[error("too many operations in txn request")]
    TooManyOps,
    /// One branch of a transaction writes a key twice.
    #[error("duplicate key given in txn request")]
    DuplicateKey,
    /// The lease has ended, or never existed.
    #[error("requested lease not found")]
    LeaseNotFound,
    /// A grant names an id that is in use.
    #[error("lease already exists")]
    LeaseExists,
    /// A grant asks for more than nine billion seconds.
    #[error("too large lease TTL")]
    LeaseTtlTooLarge,
    /// The caller may not do this, or a change to users or roles breaks a rule.
    #[error(transparent)]
    Auth(#[from] AuthError),
    /// The store has reached its quota, and the command would make it grow.
    #[error("mvcc: database space exceeded")]
    NoSpace,
    /// The command passed one of the limits of its [`Meter`](crate::Meter).
    #[error("the request was refused and had no effect: {0}")]
    TooCostly(Resource),
    /// A lease's keys are deleted together when it ends, so there may be no more than one deletion allows.
    #[error("the request was refused and had no effect: the lease has too many keys; use several leases")]
    LeaseFull,
    /// Every change of leader restarts every lease, so their number is limited.
    #[error("the request was refused and had no effect: there are too many leases; let keys share them")]
    TooManyLeases,
    /// Each old revision is a copy of part of the store, held until the command ends.
    #[error("the request was refused and had no effect: it reads too many old revisions; split it")]
    TooManyRevisions,
    /// The versions that have been replaced since an old revision must all be in memory while it is read.
    #[error(
        "the request was refused and had no effect: too much of its range has changed since that revision; read narrower ranges, or set a limit"
    )]
    TooMuchChanged,
}

/// What a command can use too much of. [`Cost`](crate::Cost) says what each counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each has its text")]
pub enum Resource {
    #[error("it looks at too many keys; narrow its ranges, or read them in requests of their own")]
    Visits,
    #[error("its answer would be too large; read in pages, and not in a request that writes")]
    AnswerBytes,
    #[error("it changes too many keys; split it")]
    Changes,
    #[error("its puts with ignore_value would copy too much into the log; split it")]
    CopiedBytes,
    #[error("the keys that it deletes are too long for one log entry; delete the range in parts")]
    DeletedKeyBytes,
}

/// One change to one key, as a watch reports it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// Whether the key was deleted, and not put.
    pub deleted: bool,
    /// The new version. For a deletion, only `key` and `mod_revision` are set.
    pub kv: KeyValue,
    /// The version that it replaced.
    pub previous: Option<KeyValue>,
}

/// Names a watch within its stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WatchId(pub i64);

/// What a client wants to watch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Watch {
    /// Zero asks the store to choose.
    pub id: WatchId,
    /// The keys to watch.
    pub keys: Keys,
    /// The first revision to report. Zero means "from now on".
    pub start: Revision,
    /// Send the replaced version with each event.
    pub prev_kv: bool,
    /// Leave out puts.
    pub no_puts: bool,
    /// Leave out deletions.
    pub no_deletes: bool,
    /// While there are no events, say periodically how far the watch has got.
    pub progress_notify: bool,
    /// Its client takes a confirmation whose revision is below `start` to mean that `start` lies in the future.
    pub compares_confirmation: bool,
    /// Who asks. The watch lasts only for as long as they may read `keys`.
    pub credential: Credential,
    /// A key that they must also be allowed to write, for as long.
    pub writes: Option<Bytes>,
    /// Streams with the same number here share a limit on what they have unsent.
    pub client: u64,
    /// Which of that client's connections it came by.
    pub connection: u64,
}

/// One message from the client of a watch stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WatchRequest {
    /// Adds a watch to the stream.
    Create(Watch),
    /// Ends a watch.
    Cancel(WatchId),
    /// Asks how far all the stream's watches have got.
    Progress,
}
