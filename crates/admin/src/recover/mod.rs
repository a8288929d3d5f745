//! `caulk recover`: says what going on would cost, and goes on if that has been accepted (R10).

mod failure;
mod inquiry;
mod run;
mod stale_fences;
mod summary;

pub use failure::{Failure, Reason};
pub use inquiry::GivenUp;
pub use run::{Branch, Consent, News, Options, Outcome, Proposal, recover};
pub use summary::{Entries, PlanHash, Summary, name_of};
