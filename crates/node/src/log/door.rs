//! What a node does when it is called from an address that it does not know (R11).
//!
//! The caller may be a stranger, a member that was removed, or a member that this node has missed or forgotten. The
//! handshake has shown only that it holds a certificate for that address. So it is always turned away, and what it said
//! is weighed here. If that makes it a peer, its next call is admitted like any other.

use super::{Life, Replica};
use crate::api::{Level, Output};
use caulk_consensus::{Member, Time};
use std::time::Duration;

/// For this long a node relies on the members that it knows, before it looks to a caller for news.
const PATIENCE: Duration = Duration::from_secs(5);

/// A caller that is not in `--initial-cluster`, and says that its cluster has a member at this node's address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Caller {
    /// The peer address that it advertises.
    pub address: String,
    /// The settings would let it pose as a member anyway, so a node that has no other proof may take its word.
    pub is_credible: bool,
}

pub struct Door {
    /// The last such caller. It is never forgotten, since that cluster is still there when it falls silent.
    pub last_caller: Option<Caller>,
    /// When the process began.
    in_touch_at: Time,
}

impl Door {
    pub fn new(now: Time) -> Door {
        Door { last_caller: None, in_touch_at: now }
    }
}

impl Replica {
    pub fn handle_caller(&mut self, caller: Caller) {
        let is_cut_off = self.is_cut_off();
        let Caller { address, is_credible } = self.door.last_caller.insert(caller);
        let Life::Blank(blank) = &mut self.life else { return };
        let (context, member) = (&mut self.context, Member::at(address));
        let has_nobody_else = is_cut_off && !blank.has_heard_of_a_cluster();
        if *is_credible && has_nobody_else && context.roster.add_peer(member, address) {
            blank.callers.push(address.clone());
            context.output.push_back(Output::PeersChanged);
            context.notice(
                Level::Info,
                format!("{address} takes this node for a member: asking it of which cluster"),
            );
        }
    }

    fn is_cut_off(&self) -> bool {
        self.now() >= self.door.in_touch_at + PATIENCE
    }
}
