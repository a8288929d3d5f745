//! When a node searches its disk again.
//!
//! A quick boot can overlook an entry, and a read error can pass. So the disk is searched once before a loss is
//! reported, and then ever more rarely while it lasts.

use super::{Life, Occasion, Open, Replica};
use caulk_consensus::{Loss, Time};
use std::time::Duration;

/// The shortest pause between two searches of the disk, while a loss is reported.
const LOOK_EVERY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct SecondLooks {
    /// Since when this node has reported a loss, and when it last searched its disk for what is missing.
    lost: Option<(Time, Time)>,
}

impl SecondLooks {
    fn follow(&mut self, now: Time, is_lost: bool) {
        self.lost = self.lost.or(Some((now, now))).filter(|_| is_lost);
    }

    fn is_due(&self, now: Time) -> bool {
        self.lost.is_some_and(|(since, looked_at)| now - looked_at >= (looked_at - since).max(LOOK_EVERY))
    }

    fn on_look(&mut self, now: Time) {
        self.lost = self.lost.map(|(since, _)| (since, now));
    }
}

impl Replica {
    pub(super) fn look_again(&mut self) {
        let Some(consensus) = self.consensus() else { return };
        let (now, wanted, loss) = (self.now(), consensus.wants_second_look(), consensus.own_loss());
        self.second_looks.follow(now, loss.is_some());
        // A search ends the jobs of this opening, and a large state could take longer to write than the pause between two.
        if wanted || self.second_looks.is_due(now) && !self.is_writing_checkpoint() {
            self.second_looks.on_look(now);
            self.with_open(Open::flush);
            self.take_second_look(loss);
        }
    }

    pub(super) fn take_second_look(&mut self, loss: Option<Loss>) {
        let Life::Open(open) = &self.life else { return };
        self.remembered.keep_bound_of(open);
        _ = self.open_disk(Occasion::SecondLook(loss));
    }
}
