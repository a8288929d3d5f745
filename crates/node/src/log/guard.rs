//! How a node comes to know that authentication has been on, and so that not everybody may run `caulk recover`.
//!
//! It sees that in its state, or finds it on its disk or in its memo, or reads it in the stamp of any message: it may
//! have been down when that happened, or have lost its disk since.

use super::{Life, Replica};
use crate::packet::Stamp;
use caulk_consensus::Index;
use caulk_storage::Guard;

impl Replica {
    /// Whether authentication has ever been on, as far as this node has seen or heard.
    pub fn is_guarded(&self) -> bool {
        self.context.guard != Guard::Never
    }

    /// The state after entry `at` has authentication on, or off.
    pub fn follow_authentication(&mut self, at: Index, is_on: bool) {
        match self.context.guard {
            Guard::Since(since) if (since <= at) == is_on => {}
            _ if is_on => self.context.guard = Guard::Since(at),
            Guard::Since(_) => self.context.guard = Guard::Once,
            Guard::Never | Guard::Once => {}
        }
        self.save_guard();
    }

    pub(super) fn hear_of_guard(&mut self, stamp: &Stamp) {
        let is_blank = matches!(self.life, Life::Blank(_));
        if stamp.is_guarded && stamp.cluster.is_some_and(|cluster| is_blank || self.is_of(cluster)) {
            self.context.guard = self.context.guard.max(Guard::Once);
        }
    }

    /// A full disk is no reason to stop: the next step tries again.
    pub(super) fn save_guard(&mut self) {
        self.with_open(|open, context| {
            match open.storage.set_guard(context.guard, &mut *context.machine.memory) {
                Err(failure) if failure.is_disk_full() => Ok(()),
                result => result,
            }
        });
    }
}
