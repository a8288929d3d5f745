//! `caulk replace`: moves a member to a new machine, by adding the new one and removing the old.
//!
//! Each round lists the members and takes the step that is missing. The old member leaves only once the new one has caught
//! up. With fewer than five voters the new one is even promoted first; with five there is no room for that, and the cluster
//! has four for a few seconds.

mod calls;
mod machines;
mod newcomer;
mod run;

pub use calls::{Amendment, CallError, Listed, MemberCalls};
pub use machines::check_machine;
pub use newcomer::Newcomer;
pub use run::{News, Options, replace};
