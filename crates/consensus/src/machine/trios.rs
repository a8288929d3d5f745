//! R3 in the machine: recording permits, dropping them, and seeing to it that they stay dropped.

use super::Consensus;
use crate::message::Note;
use crate::permits::Drops;
use crate::{Index, Members, Rank};

impl Consensus {
    /// R3: records a permit for `trio`. Returns it if it is aged, for a promise that reaches `upto`.
    pub(super) fn use_permit(&mut self, trio: Option<Members>, upto: Index) -> Option<Members> {
        let trio = self.aged_permit(trio)?;
        self.permits.owe(Rank { term: self.term, index: upto });
        Some(trio)
    }

    pub(super) fn aged_permit(&mut self, trio: Option<Members>) -> Option<Members> {
        let trio = trio.filter(|trio| trio.len() == 3 && trio.contains(self.config.me))?;
        if self.permits.record(trio, &mut self.rng) {
            self.out.save();
        }
        self.permits.is_aged(trio, self.now).then_some(trio)
    }

    /// R3: once four nodes hold all that was promised under a permit, no trio hides anything.
    pub(super) fn release_permits(&mut self, trio: Option<Members>, wide: Option<Index>) {
        if let (None, Some(index)) = (trio, wide)
            && self.permits.release(Rank { term: self.term, index })
        {
            self.out.save();
            self.permits.take_serials().for_each(|serial| _ = self.drops.learn(serial));
            self.tell_of_drops(self.config.peers());
        }
    }

    pub(super) fn tell_of_drops(&mut self, peers: Members) {
        if !self.drops.is_empty() {
            peers.iter().for_each(|peer| self.note(peer, Note::Dropped(self.drops.clone())));
        }
    }

    /// A leader passes the news on. It is in touch with one at least of the two that the trio left out.
    pub(super) fn on_dropped(&mut self, drops: &Drops) {
        let mut news = false;
        for serial in drops.iter() {
            news |= self.drops.learn(serial);
            if self.permits.release_again(serial) {
                self.out.save();
            }
        }
        if news && self.leadership().is_some() {
            self.tell_of_drops(self.config.peers());
        }
    }
}
