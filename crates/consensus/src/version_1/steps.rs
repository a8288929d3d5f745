//! What a node does with its permits, and how it leaves them behind. Each step does nothing once it has.

use super::PermitWriter;
use crate::context::{Context, Promise};
use crate::message::{Attendance, Note};
use crate::records::{ListWriter, RecordsWriter, Roster};
use crate::{Index, Members, TermIndex, Version};

impl Context {
    /// At version 2, puts rosters in the place of permits. An unproven node does not know what it promised under those. So it
    /// waits, and meanwhile they deny what they always did.
    pub fn convert_records(&mut self, is_proven: bool) {
        let RecordsWriter { list: ListWriter::Permits(permits), mark } = self.hard.records() else { return };
        if self.formats > Version::FIRST && (is_proven || permits.void().is_some()) {
            self.hard.reset_records(permits.converted(mark.get(), self.log.end().term_index()));
        }
    }

    /// After a boot or a recovery, a node does not know what it promised under its permits. It can have been anything up
    /// to its log's end, or a vote in this term.
    pub fn owe_everything(&mut self) {
        let bound = self.promised_at_most();
        self.edit_permits(|permits| {
            permits.owe_exactly(bound);
            false
        });
    }

    /// Records a permit for `trio`, if this node is in it. It promises nothing until it is used.
    pub fn record_permit(&mut self, trio: Option<Members>) {
        let is_wanted = |trio: &Members| trio.is_trio() && trio.contains(self.config.me);
        if let Some(trio) = trio.filter(is_wanted).filter(|_| self.formats == Version::FIRST) {
            self.edit_permits(|permits| permits.record(trio));
        }
    }

    /// There is no leader, so this node and two `peers` may be all there is: two witnesses, or a lone witness and one more
    /// node that is recovering. Their permits can age during the repair. A trio inside one rack waits (R13).
    pub fn foresee_trio(&mut self, peers: Members) {
        let (voters, me) = (self.voters(), self.config.me);
        let trio = peers.filter(|peer| voters.all().contains(peer)).with(me);
        if self.formats == Version::FIRST
            && voters.has_trios()
            && trio.is_trio()
            && !voters.share_a_rack(trio)
        {
            self.record_permit(Some(trio));
            trio.without(me).iter().for_each(|peer| self.note(peer, Note::Trio(trio)));
        }
    }

    /// The leader asks for `trio`, and that or a quorum that needs no permits holds its entry `wide`. Other permits can go.
    pub fn review_permits(&mut self, trio: Option<Members>, wide: Option<Index>) {
        // One who may have given every permit has this one already, and need not age it again.
        self.record_permit(trio);
        let (term, now) = (self.term(), self.now);
        self.edit_permits(|permits| {
            wide.is_some_and(|index| permits.release(trio, TermIndex { term, index }, now))
        });
    }

    /// Brings the permits and the away record into line with what a leader or a candidate says, before a `promise` to it.
    pub fn follow_with_permits(&mut self, Attendance { roster, silent, .. }: Attendance, promise: Promise) {
        let away = roster.away.iter().next().filter(|&away| away != self.config.me);
        let (promised, term, now) = (self.promised_at_most(), self.term(), self.now);
        self.edit_permits(|permits| permits.follow_attendance(silent, away, promised, now));
        self.record_permit(roster.trio);
        let index = match promise {
            Promise::PreVote => return,
            Promise::Vote => Index(0),
            Promise::Ack(upto) => upto,
        };
        if let Some(trio) = self.own_conditions(roster.trio).roster.trio {
            self.edit_permits(|permits| {
                permits.owe(trio, TermIndex { term, index });
                false
            });
        }
    }

    /// What `permits` allow one who has `asked` for a trio. A permit is used once it has aged, and the epoch too: a vote that three
    /// could forget must be of a term that a recovery without one of them skips.
    pub fn permitted(&self, permits: &PermitWriter, asked: Option<Members>) -> Roster {
        let is_usable = |trio: &Members| {
            trio.is_trio()
                && trio.contains(self.config.me)
                && permits.is_aged(*trio, self.now)
                && self.hard.is_epoch_aged(self.now)
        };
        Roster { away: Members::from_iter(permits.without()), trio: asked.filter(is_usable) }
    }

    fn promised_at_most(&self) -> TermIndex {
        self.log.end().term_index().max(TermIndex { term: self.term(), index: Index(0) })
    }

    fn edit_permits(&mut self, edit: impl FnOnce(&mut PermitWriter) -> bool) {
        self.hard.edit_records(|records| match &mut records.list {
            ListWriter::Permits(permits) => edit(permits),
            ListWriter::Rosters(_) => false,
        });
    }
}
