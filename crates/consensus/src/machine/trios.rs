//! R3 in the machine: recording permits and dropping them.

use super::Consensus;
use crate::message::Note;
use crate::{Index, Members, TermIndex};

/// A shorter repair is over too soon to be worth the syncs of a permit that may not be needed.
const LONG_REPAIR_SLICES: u64 = 4;

impl Consensus {
    /// The permits that could bar this node from recovering if it lost power now. One that was dropped counts until
    /// the disk can no longer forget the drop.
    pub fn permits(&self) -> impl Iterator<Item = Members> {
        let (me, has_trios) = (self.config.me, self.config.has_trios());
        self.permits.held_or_just_dropped(self.now).iter().filter(move |&trio| has_trios && trio.contains(me))
    }

    /// R3: records a permit for `trio`. Returns it if it is aged, for a promise that reaches `upto`.
    pub(super) fn use_permit(&mut self, trio: Option<Members>, upto: Index) -> Option<Members> {
        let trio = self.aged_permit(trio)?;
        self.permits.owe(TermIndex { term: self.term, index: upto });
        Some(trio)
    }

    pub(super) fn aged_permit(&mut self, trio: Option<Members>) -> Option<Members> {
        let trio = trio.filter(|trio| trio.len() == 3 && trio.contains(self.config.me))?;
        if self.permits.record(trio) {
            self.out.save();
        }
        self.permits.is_aged(trio, self.now).then_some(trio)
    }

    /// R3: once four nodes hold all that was promised under a permit, no trio hides anything.
    pub(super) fn release_permits(&mut self, trio: Option<Members>, wide: Option<Index>) {
        if let (None, Some(index)) = (trio, wide)
            && self.permits.release(TermIndex { term: self.term, index }, self.now)
        {
            self.out.save();
        }
    }

    /// This node has a long repair before it, after which it and the two `witnesses` may be all there is. A permit
    /// promises nothing until it is used, and ages by being on disk, whatever the state of the log.
    pub(super) fn foresee_trio(&mut self, witnesses: Members) {
        let trio = witnesses.with(self.config.me);
        let is_long = self.lacking_bytes() > LONG_REPAIR_SLICES * self.config.io_unit_bytes;
        if self.config.has_trios() && trio.len() == 3 && is_long && self.leader().is_none() {
            self.aged_permit(Some(trio));
            witnesses.iter().for_each(|peer| self.note(peer, Note::Trio(trio)));
        }
    }

    pub(super) fn on_trio_foreseen(&mut self, trio: Members) {
        if self.is_serving() && self.leader().is_none() {
            self.aged_permit(Some(trio));
        }
    }
}
