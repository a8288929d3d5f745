//! Takes back metadata that was given up as unreadable, if it can be read again while the node still waits.
//!
//! A node that has had no target has promised nothing and has not changed its log. So its old metadata is as true as if it had been
//! switched off meanwhile. Only this process can know that, since a disk may forget a target.

use super::{Life, Replica};
use crate::api::Level;
use caulk_consensus::{Condition, Metadata, Write};

impl Replica {
    /// Call this before the disk is closed, too.
    pub(super) fn drop_outdated_metadata(&mut self) {
        if self.consensus().is_some_and(|consensus| consensus.is_proven() || consensus.log().is_anchored()) {
            self.unread = None;
        }
    }

    pub(super) fn take_metadata_back(&mut self) {
        self.drop_outdated_metadata();
        let now = self.now();
        let (Life::Open(open), Some((unread, read_at))) = (&self.life, &mut self.unread) else { return };
        // This leaves out a node that has halted, which it must not forget.
        let is_stuck = matches!(open.consensus.condition(), Condition::Waiting(_))
            || open.consensus.own_loss().is_some();
        if !is_stuck || now < *read_at {
            return;
        }
        *read_at = now + self.context.config.election_timeout;
        let is_of_this_era = |old: &Metadata| {
            old.hard_state.forced_recovery.as_ref().map(|it| it.era)
                == open.consensus.forced_recovery().map(|it| it.era)
        };
        let Some(old) = unread.read(&open.storage).filter(is_of_this_era) else { return };
        // It is saved as that of an unproven node, and under this run's id, so that no older memo vouches for it.
        let unproven = Metadata { acked_at_most: Some(old.acked_at_most.unwrap_or_default()), ..old };
        self.unread = None;
        self.context.notice(Level::Info, "its metadata can be read again".into());
        let saved = self.with_open(|open, context| {
            open.flush(context)?;
            open.storage.write(Write::Save(Box::new(unproven)), &mut *context.machine.memory)
        });
        if saved.is_some() {
            self.take_second_look(None);
        }
    }
}
