//! A *keeper*: one more disk for the entries that have not aged, so that a bare majority can commit at once.

mod messages;

pub use messages::{Keep, Kept, RunId, Tail};

/// How long a keeper hears nothing while there is no news, in election timeouts.
pub(crate) const QUIET_TIMEOUTS: u32 = 10;
