//! Consensus with protocol-aware recovery.

mod identity;
mod member;

pub use identity::{Batch, Hash, Identity, Index, Offset, Rank, Reign, Run, Term};
pub use member::{MAX_MEMBERS, Member, Members, PerMember};

/// A reading of the node's monotonic clock. Only differences mean anything.
pub type Time = std::time::Duration;
