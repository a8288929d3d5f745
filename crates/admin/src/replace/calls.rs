//! The calls by which a client lists and changes the members.

use caulk_node::ChangeError;

/// Calls nodes as a client does. `E` is the [`Driver`](crate::Driver)'s kind of endpoint.
#[allow(async_fn_in_trait, reason = "the simulator's futures are not Send")]
pub trait MemberCalls<E> {
    /// To one node.
    type Connection;

    /// A host's addresses, or none if they are not found soon.
    async fn look_up(&self, host: String) -> Vec<std::net::IpAddr>;
    /// Fails soon if nothing listens there.
    async fn connect(&self, at: &E) -> anyhow::Result<Self::Connection>;
    /// The members, as a quorum confirms them, each with the endpoints that it is known to have.
    async fn list(&self, over: &Self::Connection) -> Result<Vec<(Listed, Vec<E>)>, CallError>;
    /// Returns once the change has been made.
    async fn amend(&self, over: &Self::Connection, change: Amendment<'_>) -> Result<(), CallError>;
}

/// One member in the cluster's list.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Listed {
    /// As etcd's clients know it.
    pub id: u64,
    /// Empty until it has started.
    pub name: String,
    /// Its peer address.
    pub address: String,
    /// It will not vote until somebody promotes it.
    pub is_learner: bool,
}

/// A change of members.
#[derive(Clone, Copy, Debug)]
pub enum Amendment<'a> {
    /// Adds a learner.
    Add {
        /// Its peer address.
        address: &'a str,
        /// The leader is to promote it once it has caught up.
        promote: bool,
    },
    /// Makes a learner a voter.
    Promote(&'a Listed),
    /// Removes a member.
    Remove(&'a Listed),
}

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    /// That may pass, or another member may do better. A change may still be made.
    #[error("The cluster does not answer; trying again.")]
    Unavailable,
    /// The cluster's words, and their meaning if the driver knows it.
    #[error("{0}")]
    Refused(String, Option<ChangeError>),
}

impl CallError {
    /// The meanings that a driver must recognise.
    pub const EXPECTED: [ChangeError; 5] = [
        ChangeError::Exists,
        ChangeError::LearnerBehind,
        ChangeError::NotLearner,
        ChangeError::TooManyVoters,
        ChangeError::NotFound,
    ];
}
