//! R15: what a cluster does in place of rosters until `caulk finalize` takes it to version 2.
//!
//! A node's records are then *permits* and an *away record*. A permit says that the node may act in a certain trio. Once it has
//! aged, it lets that trio both elect and commit. The away record names one member with whom the node is never counted.
//!
//! The module goes whole, with the calls to it, when version 1 is no longer supported. `permits` has the records,
//! `formats` their bytes and those of the messages, `steps` what a node does with them, and `releases` a leader's part.

mod formats;
mod permits;
mod releases;
mod steps;

pub(crate) use permits::{PermitWriter, Permits};
pub(crate) use releases::Releases;
pub(crate) use steps::Standpoint;

impl super::Records {
    /// R5: whether their node may have forgotten voting in a trio. Under permits such a vote need not age. But its epoch had, so a
    /// recovery that rests on logs or marks goes on to the next.
    pub(crate) fn may_hide_an_election(&self) -> bool {
        self.permits.is_some() && !self.is_void
    }
}
