//! R10: `caulk recover`, the way out of a refusal.
//!
//! It first *fences* a majority of the members, so that the old history commits nothing more. From their reports, `plan`
//! works out the most that can be kept. An operator accepts the loss of the rest, and the members begin a new *era*.

mod branches;
mod fence;
mod plan;
mod report;
mod resumption;
mod roll_call;
mod tails;

pub(crate) use branches::TERM_JUMP;
pub(crate) use fence::Fence;
pub use plan::{RecoveryPlan, next_era, plan_recovery};
pub use report::MemberReport;
pub(crate) use report::{Added, Doubts, Latest};
pub use tails::KeeperHeard;
pub(crate) use tails::Tails;
