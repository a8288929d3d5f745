//! R11: what the members know, and a member that they have removed does not.
//!
//! A node that has been away must tell a member that joined meanwhile from one that was removed before. Both know the
//! cluster's id. So after each removal the leader logs a new secret, and a newcomer shows that it has the one that the
//! node has. That is a later entry than the removal, which the removed member may still read.

use serde::{Deserialize, Serialize};
use std::fmt;

/// A node that has missed this many removals has a secret that the others no longer know.
const MAX_SECRETS: usize = 16;

/// It must come from the operating system's generator. Every member has seen what a node's own `Rng` draws.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub [u8; 16]);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret")
    }
}

/// Those of one configuration. Until somebody has been removed there are none, and none is needed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Secrets {
    /// The newest is last.
    recent: Vec<Secret>,
    /// Somebody who is no longer a member may know them all.
    pub is_stale: bool,
}

impl Secrets {
    pub fn renew(&mut self, secret: Secret) {
        self.recent.push(secret);
        self.recent.drain(..self.recent.len().saturating_sub(MAX_SECRETS));
        self.is_stale = false;
    }

    /// Whether whoever holds `theirs` knows something that no removed member does, or nobody has been removed.
    pub fn vouch_for(&self, theirs: &Secrets) -> bool {
        !self.is_stale && self.recent.last().is_none_or(|newest| theirs.recent.contains(newest))
    }

    pub fn is_well_formed(&self) -> bool {
        self.recent.len() <= MAX_SECRETS
    }
}
