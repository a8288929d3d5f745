//! Takes back metadata that was given up as unreadable, if it can be read again while the node still waits.
//!
//! A node that has had no target has promised nothing and has not changed its log. So its old metadata is as true as if it had been
//! switched off meanwhile. Storage keeps it for just that long.

use super::{Life, Replica};
use crate::api::Level;
use caulk_consensus::{Condition, Metadata};
use caulk_storage::{Memory, Storage};

impl Replica {
    pub(super) fn take_metadata_back(&mut self) {
        let now = self.now();
        let Life::Open(open) = &mut self.life else { return };
        if !open.storage.has_unread_metadata() || now < open.read_metadata_at {
            return;
        }
        // This leaves out a node that has halted, which it must not forget.
        let is_stuck = matches!(open.consensus.condition(), Condition::Waiting(_) | Condition::Unmounted(_))
            || open.consensus.own_loss().is_some();
        if !is_stuck || open.consensus.has_writes() {
            return;
        }
        open.read_metadata_at = now + self.context.config.election_timeout;
        let is_of_this_era = |old: &Metadata| {
            old.hard_state.forced_recovery.as_ref().map(|it| it.era)
                == open.consensus.forced_recovery().map(|it| it.era)
        };
        let old = open.storage.home().and_then(Storage::unread_metadata);
        let Some(old) = old.filter(is_of_this_era) else { return };
        self.context.notice(Level::Info, "its metadata can be read again".into());
        let take_back = |storage: &mut Storage, memory: &mut dyn Memory| storage.take_back(old, memory);
        if self.with_open(|open, context| open.with_storage(context, take_back)).is_some() {
            self.take_second_look(None);
        }
    }
}
