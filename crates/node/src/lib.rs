//! Consensus, storage and key-value state, joined into one deterministic node.
//!
//! A driver (the server, or the simulator) feeds a [`Node`] with `handle_*`, calls [`Node::step`], and
//! carries out whatever [`Node::poll_output`] returns. The node opens no socket and starts no thread.
//!
//! It has two halves. `log` keeps this node's copy of the log, and knows nothing of keys. `service`
//! turns clients' requests into entries and entries into state, and knows nothing of votes or repair.
//! A node that is a `keeper` has neither half.

#![warn(missing_docs)]

mod api;
mod config;
mod holds;
mod job;
mod keeper;
mod log;
mod node;
mod packet;
mod receipt;
mod redo;
mod service;
mod status;
mod veil;

pub use api::*;
pub use caulk_consensus::{
    AfterBlackout, Change, ChangeError, Configuration, DirectoryId, DiskRecord, EntryId, Exposure, Hash,
    Index, Introduction, KeeperHeard, KeeperInfo, LONG_REVISION, Link, MAX_KEEPERS, MAX_MEMBERS, MAX_PEERS,
    MAX_VOTERS, MOST_HELD_BYTES, Member, MemberInfo, Members, MovedKeepers, Outage, PerMember, RunId, Secret,
    Step, Tail, Tenure, Time, Version, Versions, clock_above,
};
pub use caulk_kv as kv;
pub use caulk_storage::{self as storage, ClusterId};
pub use config::{Clock, Config, Machine, VerifyOnStart};
pub use holds::{HOLD_SLOTS, hold_leases, vacant_hold_leases};
pub use job::{Done, Job, Pace, Priority, Read};
pub use log::{
    Beginning, Caller, Plan, Preview, RecoverError, RecoverReply, RecoverStep, RestoreError, SealedCard,
    restore,
};
pub use node::Node;
pub use packet::{Outgoing, describe_message, message_checksum, reliance_of, version_of_sender};
pub use redo::{Redo, RedoPage};
pub use status::*;
