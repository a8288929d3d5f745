//! A lease's deadline moves only with a renewal or an election.
//!
//! Clients are told whole seconds, and the log lacks most renewals. So this looks at the store by which a leader ends leases.

use crate::outcome::{Check, require};
use caulk_consensus::LeaderId;
use caulk_node::kv::LeaseId;
use caulk_node::{LeaseKeeping, Node};
use std::time::Duration;

/// A script may have thousands of leases. Those that end first are followed.
const MOST_LEASES: usize = 16;

/// What one process last showed as a leader.
#[derive(Default)]
pub struct Countdowns {
    /// The leadership, and how many renewals it had made.
    as_of: (LeaderId, u64),
    began: Vec<(LeaseId, Duration)>,
}

impl Countdowns {
    /// To be called after each step.
    pub fn check(&mut self, node: &Node) -> Check {
        let Some(LeaseKeeping { leader_id, renewals, store }) = node.lease_keeping() else { return Ok(()) };
        let may_move = std::mem::replace(&mut self.as_of, (leader_id, renewals)) != self.as_of;
        for (lease, before) in self.began.drain(..).filter(|_| !may_move) {
            let now = store.lease_began(lease).unwrap_or(before);
            require!(
                now == before,
                "{lease:?} counted from {before:?}, and with no renewal counts from {now:?}"
            );
        }
        let first = store.expiries().take(MOST_LEASES);
        self.began.extend(first.filter_map(|(_, lease)| Some((lease, store.lease_began(lease)?))));
        Ok(())
    }
}
