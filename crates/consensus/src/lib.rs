//! Consensus with protocol-aware recovery: Raft, for disks that tear, rot and lie.
//!
//! This crate has no I/O, clock or randomness of its own. [`Consensus`] is handed messages and the time,
//! and gives back writes for the disk, messages for peers and tasks that take a while. It holds every
//! message until the writes before it are synced, so a caller cannot promise too early.
//!
//! `docs/internals/protocol.md` states the rules; comments here cite them as R1 to R10.

mod config;
mod durable;
mod event;
mod fetch;
mod identity;
mod log;
mod machine;
mod member;
mod message;
mod permits;
mod revision;
mod rng;
mod rounds;
mod ruling;
mod seats;
mod strain;
mod stride;
mod survey;
#[cfg(test)]
mod tests;
mod unreadable;

pub use config::Config;
pub use durable::{Found, HardState, Memo, MemoFile, MemoMatch, Metadata, Write};
pub use event::{Event, Task};
pub use identity::{AckBound, Batch, EntryId, EntryRange, Hash, Index, LeaderId, Offset, Term, TermIndex};
pub use log::{Chain, Checkpoint, ChunkSet, ForcedRecovery, Holdings, Log, Manifest, Stage, Unchained};
pub use machine::{Condition, Consensus, RoleName};
pub use member::{MAX_MEMBERS, Member, Members, PerMember};
pub use message::{FetchRequest, FetchResponse, Message};
pub use permits::Trios;
pub use revision::{PLAUSIBLE_CLOCK, revision_after};
pub use rng::Rng;
pub use ruling::{MemberReport, RecoveryPlan, next_era, plan_recovery};
pub use seats::Seats;
pub use survey::{Grounds, Loss, LossCause};

/// A reading of the node's monotonic clock. Only differences mean anything.
pub type Time = std::time::Duration;
