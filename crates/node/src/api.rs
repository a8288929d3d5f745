//! What goes into a node and what comes out.

use crate::job::Job;
use crate::packet::Outgoing;
use bytes::Bytes;
use caulk_consensus::{Hash, Index, Member};
use caulk_kv as kv;
use caulk_storage::ClusterId;
use serde::{Deserialize, Serialize};

/// Chosen by the driver, and never used twice in one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// Names a client's stream of watches. Chosen like a [`RequestId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub u64);

/// Each gets exactly one [`Output::Reply`], on any node: one that cannot answer asks the leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// `serializable` lets a command that only reads see this node's state, however old.
    Kv {
        command: kv::Command,
        serializable: bool,
    },
    /// Appends an opaque record, unless `after` is contradicted.
    Append {
        record: Bytes,
        after: Option<Receipt>,
    },
    /// Committed records from `from` on (from the oldest that is retained, if it is zero). With `wait`, an
    /// empty answer is put off for a few seconds, in case a record arrives.
    ReadLog {
        from: Index,
        limit: usize,
        wait: bool,
    },
    Check(Receipt),
    /// The whole state, as of a linearizable read.
    Snapshot,
    MoveLeader(Member),
}

impl Request {
    /// What it counts for against the bytes that may wait on a node.
    pub(crate) fn weight(&self) -> usize {
        match self {
            Request::Kv { command, .. } => command.bytes(),
            Request::Append { record, .. } => record.len(),
            _ => 0,
        }
    }

    pub(crate) fn first_key(&self) -> Option<&[u8]> {
        if let Request::Kv { command, .. } = self { command.first_key() } else { None }
    }
}

#[derive(Debug)]
pub enum Reply {
    Kv(kv::Response),
    Appended(Receipt),
    /// `next` is where to go on reading. Without `more`, that is the end of what was committed.
    Records {
        records: Vec<(Receipt, Bytes)>,
        next: Index,
        more: bool,
    },
    Checked(Verdict),
    Snapshot(Snapshot),
    LeaderMoved,
}

/// A state, cut into the chunks of a checkpoint as they are asked for.
pub type Chunks = Box<dyn Iterator<Item = Vec<u8>> + Send>;

/// The state at one revision, in the chunks of a checkpoint.
pub struct Snapshot {
    pub revision: kv::Revision,
    pub chunks: Chunks,
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "Snapshot at {:?}", self.revision)
    }
}

/// A client's proof that an entry was committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub index: Index,
    pub hash: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    InHistory,
    Trimmed,
    /// The history has another entry there, or ends before it.
    Contradicted,
}

/// After `TimedOut` and `LeaderChanged` a write may or may not have happened. After `TooLargeToForward` it has,
/// and after any other it has not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Kv(#[from] kv::Error),
    #[error("no leader")]
    NoLeader,
    #[error("not leader")]
    NotLeader,
    #[error("leader changed")]
    LeaderChanged,
    #[error("request timed out")]
    TimedOut,
    #[error("too many requests")]
    Overloaded,
    #[error("mvcc: database space exceeded")]
    NoSpace,
    #[error("corrupt cluster")]
    Lost,
    #[error("records before {} have been trimmed", oldest.0)]
    Trimmed { oldest: Index },
    #[error("the receipt is contradicted by the history")]
    Contradicted,
    #[error(
        "the request was carried out, but its response is too large to pass from the leader to this node; send such requests to the leader, or ask for less"
    )]
    TooLargeToForward,
}

/// The two phases of `caulk init`. Each goes to every member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Founding {
    /// Succeeds on a node that has never promised anything.
    Reserve(ClusterId),
    /// Succeeds where the reservation still stands. `addresses` are the members' own, in their order.
    Found { cluster: ClusterId, addresses: Vec<String> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum FoundingError {
    #[error("this node already belongs to a cluster; nothing was changed")]
    AlreadyFounded,
    /// An earlier `init` was interrupted. Start again with this id.
    #[error("an earlier init got half way")]
    Interrupted(ClusterId),
    #[error("another init, or a restart, came in between; run init again")]
    NotReserved,
    #[error("the disk failed: {0}")]
    Disk(String),
}

pub enum Output {
    /// A message may be lost, late or repeated. `bulk` ones should not hold up the others.
    Send {
        to: Member,
        message: Outgoing,
        bulk: bool,
    },
    /// From now on, `member` is reached at `address` and not where the configuration says.
    Moved {
        member: Member,
        address: String,
    },
    Reply {
        id: RequestId,
        result: Result<Reply, Error>,
    },
    /// Report `weight` to `Node::handle_watch_sent` once the message has left the process.
    Watch {
        stream: StreamId,
        response: kv::WatchResponse,
        weight: u64,
    },
    /// This node cannot keep the stream going. The client should resume on another.
    WatchClosed {
        stream: StreamId,
        error: Error,
    },
    Job(Job),
    /// For the operator: each decision once, with its evidence.
    Notice {
        level: Level,
        text: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    Info,
    Warning,
    Error,
}
