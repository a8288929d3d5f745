//! Changes of members, on the leader.
//!
//! A change takes several entries and more than W, and can outlast its leader, or be given up. So the node that took the
//! call asks whoever leads, again and again, as it does for a read. The leader keeps each such call, and at every sweep
//! compares what it asks for with the configuration. Asking twice therefore changes the members once.

use super::super::Context;
use super::super::forwarder::WireReply;
use super::Calls;
use crate::api::Error;
use caulk_consensus::{Change, ChangeError, Configuration, Member};

/// Whether `configuration` is what `change` leads to.
fn shows(configuration: &Configuration, change: &Change) -> bool {
    match *change {
        Change::Add { ref address, .. } => configuration.get(Member::at(address)).is_some(),
        Change::Promote(member) => configuration.voters().contains(member) && !configuration.is_changing(),
        Change::Remove(member) => configuration.was_removed(member),
        Change::Finalize(version) => configuration.version() >= version,
    }
}

impl Calls {
    /// Answers the call if its change is committed or refused. Otherwise it stays held, and comes here again.
    pub(super) fn change_members(&mut self, number: u64, change: Change, cx: &mut Context) {
        let call = self.calls.get_mut(&number).expect("it is being routed");
        // Before any attempt can have begun it, a configuration that shows the change is an error, as in etcd. But to
        // finalize a version twice is none.
        if call.may_have_begun || matches!(change, Change::Finalize(_)) {
            if let Some(committed) = cx.replica.committed_configuration().filter(|it| shows(it, &change)) {
                return self.finish(number, Ok(WireReply::Members(committed)), cx);
            }
            if cx.replica.configuration().is_some_and(|configuration| shows(&configuration, &change)) {
                return;
            }
        }
        match cx.replica.change_members(change) {
            Ok(()) => call.may_have_begun = true,
            Err(ChangeError::NotLeader | ChangeError::Busy) => {}
            // A new leader has yet to hear from everyone, and a new voter has yet to be heard from.
            Err(ChangeError::NoQuorum { .. }) if cx.now < call.arrived + cx.config.election_timeout / 2 => {}
            Err(error) => self.finish(number, Err(Error::Members(error)), cx),
        }
    }
}
