//! What goes into a node and what comes out.

use crate::job::Job;
use crate::packet::Outgoing;
pub use crate::receipt::{Receipt, Verdict};
use crate::redo::RedoPage;
use bytes::Bytes;
use caulk_consensus::{Change, ChangeError, Configuration, Index, Member, Version};
use caulk_kv as kv;
use caulk_storage::{ClusterId, Unsupported};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Pairs a request with its reply. Chosen by the driver, and never used twice in one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// Names a client's stream of watches. Chosen like a [`RequestId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub u64);

/// What the driver knows of the client that a request comes from.
#[derive(Clone, Default)]
pub struct Origin {
    /// The highest revision in any answer on its connection.
    pub seen: Option<kv::Revision>,
    /// Without this, only the node's own pools limit what is held for the request.
    pub share: Option<Arc<dyn MemoryShare>>,
}

/// Names a client on every member, so that the leader can tell for whom it runs a request that was forwarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientAddress(pub [u8; 16]);

/// Gives any client's share of this node, even if it has no connection here.
pub type MemoryShares = Box<dyn Fn(ClientAddress) -> Arc<dyn MemoryShare> + Send + Sync>;

/// One limit on the memory of a client, both for what the driver holds for it and for the old revisions that it reads.
pub trait MemoryShare: Send + Sync {
    /// Whose it is.
    fn address(&self) -> ClientAddress;

    /// How much more it may have.
    fn free_bytes(&self) -> u64;

    /// Counts `bytes` against it, until the result is dropped.
    fn hold(self: Arc<Self>, bytes: u64) -> Box<dyn Send + Sync>;

    /// The same for what a backup keeps alive.
    fn hold_for_a_backup(self: Arc<Self>, bytes: u64) -> Box<dyn Send + Sync> {
        self.hold(bytes)
    }
}

/// What a client can ask. Any node takes any request, and gives it exactly one [`Output::Reply`]: a node that
/// cannot answer by itself forwards the request to the leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// A command for the key-value store.
    Kv {
        /// The command.
        command: kv::Command,
        /// Lets a command that only reads see this node's state, however old.
        serializable: bool,
    },
    /// Appends an opaque record to the log.
    Append {
        /// The record.
        record: Bytes,
        /// Append only if the history does not contradict this receipt.
        after: Option<Receipt>,
    },
    /// Reads committed records.
    ReadLog {
        /// The first entry to read. Zero means the oldest that is retained.
        from: Index,
        /// Fail if the history contradicts this. A forced recovery uses indexes again, so a reader that goes on needs it.
        after: Option<Receipt>,
        /// The most records to return. Zero means no limit but that on bytes.
        limit: usize,
        /// Put off an empty answer for a few seconds, in case a record arrives.
        wait: bool,
    },
    /// Asks whether the history still holds the entry that a receipt names.
    Check(Receipt),
    /// The whole state, as of a linearizable read.
    Snapshot,
    /// Asks the leader to transfer leadership to this member.
    MoveLeader(Member),
    /// Adds, promotes or removes a member, or raises the version. It is answered once that is complete and committed.
    ChangeMembers(Change),
    /// The committed configuration, as of a linearizable read.
    ListMembers,
    /// One page of what committed entries do to the store, as of a linearizable read. It is never forwarded.
    ReadRedo {
        /// The entry before the first. Without it the page is empty, and says only where the log ends.
        after: Option<Receipt>,
    },
    /// Since version 4: the same as `ChangeMembers`, but begun only while the leader has this [`standing`](crate::Status::standing).
    ChangeMembersIf(u64, Change),
}

impl Request {
    /// The change of members that it asks for, if any.
    pub fn change(&self) -> Option<&Change> {
        match self {
            Request::ChangeMembers(change) | Request::ChangeMembersIf(_, change) => Some(change),
            _ => None,
        }
    }

    /// What it counts for against the bytes that may wait on a node.
    pub fn weight(&self) -> usize {
        match self {
            Request::Kv { command, .. } => command.bytes(),
            Request::Append { record, .. } => record.len(),
            _ => 0,
        }
    }

    /// Whether the holder of `credential` may make this request of `store`. A move of the leader and a change of
    /// members run on no state and never come here, so their senders must have been authorized beforehand.
    pub(crate) fn authorize(
        &self,
        credential: &kv::Credential,
        store: &kv::Store,
        meter: &mut kv::Meter,
    ) -> Result<(), Error> {
        let grants = || store.grants(credential);
        let verdict = match self {
            Request::Kv { command, .. } => return Ok(store.authorize(credential, command, meter)?),
            Request::Append { .. } => grants().require_log_append(),
            Request::ReadLog { .. } => grants().require_log_read(),
            // An append that brings a receipt begins as a check.
            Request::Check(_) => grants().require_log_read().or_else(|_| grants().require_log_append()),
            Request::Snapshot
            | Request::ReadRedo { .. }
            | Request::MoveLeader(_)
            | Request::ChangeMembers(_)
            | Request::ChangeMembersIf(..) => grants().require_root(),
            Request::ListMembers => Ok(()),
        };
        verdict.map_err(|why| Error::Kv(why.into()))
    }

    pub(crate) fn first_key(&self) -> Option<&[u8]> {
        if let Request::Kv { command, .. } = self { command.first_key() } else { None }
    }
}

/// How long the answer to a grant or renewal stays true. A time to live counts from when the client is told.
#[derive(Clone, Copy, Debug)]
pub struct Freshness {
    /// By this node's clock, the lease had all its time and its margin then,
    pub since: caulk_consensus::Time,
    /// which was this.
    pub margin: kv::Margin,
    /// Every lease outlasts its time by this much.
    pub grace: std::time::Duration,
    /// How long this node's syncs take. Each holds up whatever passes through a node.
    pub sync_time: std::time::Duration,
}

impl Freshness {
    /// If the answer is too old to pass on: the margin with which to renew the lease first.
    ///
    /// One late answer may be due to a pause, and then a margin only keeps a dead holder's lease. So the first is small,
    /// unless the disk is slow.
    /// Later ones have a bound too, since an answer can wait for any time for a client that does not read.
    pub fn margin_if_stale(self, now: caulk_consensus::Time) -> Option<kv::Margin> {
        let age = now.saturating_sub(self.since);
        (age > self.grace + self.margin.time()).then(|| match self.margin {
            kv::Margin::NONE => self.first_margin(),
            _ => self.with_syncs(age.min(64 * self.grace)),
        })
    }

    pub(crate) fn first_margin(self) -> kv::Margin {
        self.with_syncs(2 * self.grace)
    }

    /// If the answer is not too old: how much of its margin the next renewals should ask for from the start.
    pub(crate) fn margin_to_keep(self, now: caulk_consensus::Time) -> kv::Margin {
        let age = now.saturating_sub(self.since);
        let is_prompt = age + self.sync_time <= self.grace;
        if is_prompt { kv::Margin::NONE } else { self.margin.min(self.with_syncs(2 * age)) }
    }

    /// An answer passes through nodes five times, and may wait for a sync or two each time. Only whole graces count, or
    /// each margin could be a little wider than the last, and so need an entry.
    fn with_syncs(self, time: std::time::Duration) -> kv::Margin {
        let graces = (8 * self.sync_time).div_duration_f64(self.grace).min(64.0) as u32;
        kv::Margin::of(time + graces * self.grace)
    }
}

/// The answer to a [`Request`] that succeeded.
#[derive(Debug)]
pub enum Reply {
    /// To [`Request::Kv`].
    Kv(kv::Response),
    /// To a grant or renewal. The time to live that it tells is true only while it is fresh.
    Promised(kv::Response, Freshness),
    /// To [`Request::Append`].
    Appended(Receipt),
    /// To [`Request::ReadLog`].
    Records {
        /// The records, in order.
        records: Vec<(Receipt, Bytes)>,
        /// Where to go on reading.
        next: Index,
        /// Of the entry before `next`, unless the reader has not moved.
        last: Option<Receipt>,
        /// If false, `next` is the end of what was committed.
        more: bool,
        /// The first and last of the entries that were passed over ahead of `records`, because they were lost.
        lost: Option<(Index, Index)>,
    },
    /// To [`Request::Check`].
    Checked(Verdict),
    /// To [`Request::Snapshot`].
    Snapshot(Snapshot),
    /// To [`Request::ReadRedo`].
    RedoPage(Box<RedoPage>),
    /// To [`Request::MoveLeader`].
    LeaderMoved,
    /// To [`Request::ChangeMembers`] and [`Request::ListMembers`].
    Members(Arc<Configuration>),
}

/// A state, cut into the chunks of a checkpoint as they are asked for.
pub type Chunks = Box<dyn Iterator<Item = Vec<u8>> + Send>;

/// The state at one revision, in the chunks of a checkpoint.
pub struct Snapshot {
    /// The cluster's version, which it takes to read the chunks.
    pub version: Version,
    /// The revision.
    pub revision: kv::Revision,
    /// The last entry that it has.
    pub entry: Receipt,
    /// The chunks.
    pub chunks: Chunks,
    /// The node keeps this up to date.
    pub burden: Arc<std::sync::Mutex<Burden>>,
}

/// How much a backup's remaining chunks keep alive that has since been replaced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Burden {
    /// Little.
    #[default]
    Light,
    /// So much that they should leave memory, without waiting for their reader.
    Heavy,
    /// More than their client may have, since one was last taken. If they cannot leave memory, they must be dropped.
    Unbearable,
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "Snapshot at {:?}", self.revision)
    }
}

/// Why a request failed. Most texts are etcd's, and etcd's clients conclude from the text whether a write took
/// effect: after "no leader" or "leader changed", some send it again. So a write whose outcome is unknown must get
/// one of the two "request timed out" errors.
///
/// After any other, the request has had no effect and never will, so it is safe to send again. The one exception is
/// harmless: a lease may have been renewed by an earlier attempt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The store refused the command.
    #[error(transparent)]
    Kv(#[from] kv::Error),
    /// The leader refused a change of members.
    #[error(transparent)]
    Members(ChangeError),
    /// This node has known no leader for too long to wait for one.
    #[error("no leader")]
    NoLeader,
    /// Only the leader takes this request.
    #[error("not leader")]
    NotLeader,
    /// Ends the watch streams of a history that a forced recovery has replaced.
    #[error("leader changed")]
    LeaderChanged,
    /// There was no answer within the request timeout.
    #[error("request timed out")]
    TimedOut,
    /// The write went to a leader that failed, and this node cannot find out whether it was committed. Or the next leader has refused
    /// it, and a forced recovery could still keep the first one's entry.
    #[error("request timed out, possibly due to previous leader failure")]
    OutcomeUnknown,
    /// Too many requests are waiting.
    #[error("too many requests")]
    Overloaded,
    /// Too few disks have room.
    #[error("mvcc: database space exceeded")]
    NoSpace,
    /// The cluster has reported that committed entries may be lost, and waits for an operator.
    #[error("corrupt cluster")]
    Lost,
    /// The log records that were asked for are gone.
    #[error("records before {} have been trimmed", oldest.0)]
    Trimmed {
        /// The oldest entry that is retained.
        oldest: Index,
    },
    /// The history contradicts the receipt that an append came with.
    #[error("the receipt is contradicted by the history")]
    Contradicted,
    /// Only for a read. The answer to a write is limited before the write takes effect.
    #[error(
        "the answer is too large to pass from the leader to this node, which cannot yet read for itself; ask another node, or ask for less"
    )]
    TooLargeToForward,
    /// Nobody knows how many indexes a forced recovery gave up, so no index alone says which history a reader is in.
    #[error(
        "a forced recovery has used indexes again, so an index alone may skip records; give a receipt in `after`, or read from 0"
    )]
    IndexAlone,
    /// A member that missed `auth enable` would let anybody run `caulk recover`. These are their names.
    #[error(
        "every member must hear that authentication is turned on, and there is no answer from {}; start or remove it, and try again",
        .0.join(", ")
    )]
    Unguarded(Vec<String>),
    /// For an append. The receipt is not known to be of an entry that every later forced recovery has kept.
    #[error(
        "the receipt has been trimmed, and may be of a record that a forced recovery gave up; nothing was appended; give a newer receipt, or none"
    )]
    MayBeGivenUp,
    /// For a stream of watches, at a clean stop.
    #[error("server stopped")]
    Stopped,
}

/// The two phases of `caulk init`. Each goes to every member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a node gets two in its life")]
pub enum Founding {
    /// Succeeds on a node that has never promised anything.
    Reserve(ClusterId),
    /// Succeeds where the reservation still stands.
    Found {
        /// The id that was reserved.
        cluster: ClusterId,
        /// The members, as they introduced themselves in the first phase.
        configuration: Configuration,
    },
}

/// Why a node refused a phase of `caulk init`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum FoundingError {
    /// It belongs to a cluster that has been used.
    #[error("this node already belongs to a cluster; nothing was changed")]
    AlreadyFounded,
    /// An earlier `init` was interrupted. Start again with this id.
    #[error("an earlier init got half way")]
    Interrupted(ClusterId),
    /// The second phase came without the first.
    #[error("another init, or a restart, came in between; run init again")]
    NotReserved,
    /// Its disk failed, with this error.
    #[error("the disk failed: {0}")]
    Disk(String),
    /// The member at this address, which is not in `--initial-cluster`, has called it in the name of a cluster.
    #[error(
        "a cluster already has a member at this node's address: {0} has called it. To rejoin that cluster, give this \
         node its present --initial-cluster and token. To found another, first remove this address from that one, or \
         stop all its members and keepers, and then restart this node"
    )]
    Called(String),
    /// Its log and its metadata are gone, but not all of its data.
    #[error(
        "its directory has checkpoint-* or aside-* files, so it is a member's that has lost its log and its metadata; \
         nothing was changed. Start a member that has those, or restore a backup. To found an empty cluster, move the \
         files out first"
    )]
    HasRemains,
    /// It was started with `--keeper`.
    #[error(
        "this node is a keeper; found the cluster with the voters alone, and then run `caulk keeper add`"
    )]
    Keeper,
    /// Its machine remembers a cluster on this directory, or cannot rule one out. The text says why, and what to do.
    #[error("nothing was changed, since this data directory may have belonged to a cluster: {0}")]
    Remembered(String),
}

/// What the node asks its driver to do.
pub enum Output {
    /// Send a message to a peer. It may be lost, late or repeated.
    Send {
        /// The peer.
        to: Member,
        /// The message.
        message: Outgoing,
        /// It is repair or catch-up traffic, which should not hold up other messages.
        bulk: bool,
    },
    /// The result of `Node::peers` has changed.
    PeersChanged,
    /// Answer a client.
    Reply {
        /// The request.
        id: RequestId,
        /// Its answer.
        result: Result<Reply, Error>,
    },
    /// Send a message on a watch stream.
    Watch {
        /// The stream.
        stream: StreamId,
        /// The message.
        response: kv::WatchResponse,
        /// Report this to `Node::handle_watch_sent` once the message has left the process.
        weight: u64,
    },
    /// This node cannot keep the stream going. The client should resume on another.
    WatchClosed {
        /// The stream.
        stream: StreamId,
        /// What its client is told.
        error: Error,
    },
    /// Run this on another thread, and hand its result back.
    Job(Job),
    /// The cluster is at a version that this program does not support. The node has closed its disk. Say so, and exit.
    Exit(Unsupported),
    /// Log this for the operator. Each decision is reported once, with its evidence.
    Notice {
        /// How much it matters.
        level: Level,
        /// What to log.
        text: String,
    },
}

/// How much an [`Output::Notice`] matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    /// Part of normal operation.
    Info,
    /// Something went wrong, and the node is dealing with it.
    Warning,
    /// An operator may have to act.
    Error,
}

#[test]
fn a_margin_follows_the_age_of_the_answer_within_bounds() {
    let millis = std::time::Duration::from_millis;
    let usual =
        Freshness { since: millis(0), margin: kv::Margin::NONE, grace: millis(250), sync_time: millis(5) };
    let after = |(margin, age)| {
        let freshness = Freshness { margin: kv::Margin(margin), ..usual };
        freshness.margin_if_stale(millis(age)).map(|margin| margin.0)
    };
    let margins = [(0, 250), (0, 300), (0, 9000), (500, 750), (500, 1200), (500, 3_600_000)].map(after);
    assert_eq!(margins, [None, Some(500), Some(500), None, Some(1200), Some(16_000)]);
    // H941.
    let on_slow_disks = Freshness { sync_time: millis(510), ..usual };
    assert_eq!(on_slow_disks.margin_if_stale(millis(1500)), Some(kv::Margin(4500)));
    let kept = |age| Freshness { margin: kv::Margin(4000), ..usual }.margin_to_keep(millis(age)).0;
    assert_eq!([10, 300, 3000].map(kept), [0, 600, 4000]);
}
