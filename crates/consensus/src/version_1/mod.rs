//! R15: what a cluster does in place of rosters until `caulk finalize` takes it to version 2.
//!
//! A node's records are then *permits* and an *away record*. A permit says that the node may act in a certain trio. Once it has
//! aged, it lets that trio both elect and commit. The away record names one member with whom the node is never counted.
//!
//! Nothing else knows these rules, and the module goes whole when version 1 is no longer supported. `permits` has the records,
//! `formats` their bytes and those of the messages, `steps` what a node does with them, and `releases` a leader's part.

mod formats;
mod permits;
mod releases;
mod steps;

pub(crate) use permits::{PermitWriter, Permits};
pub(crate) use releases::Releases;

use crate::health::answers::{Answers, all};

/// R5: whether a silent voter may lead by votes that those who deny have forgotten. Under permits a trio's votes need not age. But
/// their epoch had, so the recovery goes on to the next.
pub(crate) fn may_hide_an_election(answers: &Answers) -> bool {
    all(answers).any(|answer| answer.records.permits.is_some() && !answer.records.is_void())
}
