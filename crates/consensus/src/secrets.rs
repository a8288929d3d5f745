//! R11: what the members know, and a member that they have removed does not.
//!
//! A node that has been away must tell a member that joined meanwhile from one that was removed before. Both know the
//! cluster's id. So after each removal the leader logs a new secret, and a newcomer shows that it has the one that the
//! node has. That is a later entry than the removal, which the removed member may still read.
//!
//! So the secret of a member that is away must be kept, however many follow it.

use crate::Members;
use serde::{Deserialize, Serialize};
use std::fmt;

/// So many of the newest are kept in any case.
const RECENT: usize = 16;
/// And so many on each side of the one at which a member was last seen. It may have had more since, or lost some in a power cut.
const MARGIN: usize = 8;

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
    /// The newest is last. With each are the members that were last seen when it was drawn.
    kept: Vec<(Secret, Members)>,
    /// Somebody who is no longer a member may know them all.
    pub is_stale: bool,
}

impl Secrets {
    /// Of the `members`, those that are `behind` are not known to have kept up since the last renewal.
    pub fn renew(&mut self, secret: Secret, members: Members, behind: Members) {
        let mut present = members;
        for (_, last_seen) in &mut self.kept {
            *last_seen = last_seen.filter(|member| present.contains(member) && behind.contains(member));
            present = present.except(*last_seen);
        }
        self.kept.push((secret, present));
        let (count, seen_at) = (self.kept.len(), |at: &usize| !self.kept[*at].1.is_empty());
        let marks = Vec::from_iter((0..count).filter(seen_at));
        let is_needed =
            |at: usize| at + RECENT >= count || marks.iter().any(|mark| mark.abs_diff(at) <= MARGIN);
        self.kept = (0..count).filter(|&at| is_needed(at)).map(|at| self.kept[at]).collect();
        self.is_stale = false;
    }

    /// No more than [`Secrets::vouch_for`] asks of another.
    pub fn newest(&self) -> Secrets {
        Secrets { kept: self.kept.last().copied().into_iter().collect(), ..*self }
    }

    /// Whether whoever holds `theirs` knows something that no removed member does, or nobody has been removed.
    pub fn vouch_for(&self, theirs: &Secrets) -> bool {
        let is_theirs = |newest: &Secret| theirs.kept.iter().any(|(secret, _)| secret == newest);
        !self.is_stale && self.kept.last().is_none_or(|(newest, _)| is_theirs(newest))
    }

    pub fn is_well_formed(&self, most_members: usize) -> bool {
        self.kept.len() <= RECENT + most_members * (2 * MARGIN + 1)
    }
}
