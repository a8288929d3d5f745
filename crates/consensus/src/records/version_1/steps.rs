//! What a node does with its permits, and how it leaves them behind. Each step does nothing once it has.
//!
//! One that returns true has changed what must be saved.

use super::PermitWriter;
use crate::records::{Attendance, ListWriter, Promise, RecordsWriter, Roster};
use crate::{Index, Member, Members, Term, TermIndex, Time};

/// Where a node stands when it takes a step.
#[derive(Clone, Copy)]
pub(crate) struct Standpoint {
    pub me: Member,
    pub term: Term,
    pub is_epoch_aged: bool,
    /// Of its log.
    pub end: TermIndex,
    pub now: Time,
}

impl Standpoint {
    fn at(self, index: Index) -> TermIndex {
        TermIndex { term: self.term, index }
    }

    /// A vote counts as index 0 of its term.
    fn promised_at_most(self) -> TermIndex {
        self.end.max(self.at(Index(0)))
    }

    fn own(self, trio: Option<Members>) -> Option<Members> {
        trio.filter(|trio| trio.is_trio() && trio.contains(self.me))
    }
}

impl RecordsWriter {
    /// At version 2, puts rosters in the place of permits. An unproven node does not know what it promised under those. So it
    /// waits, and meanwhile they deny what they always did.
    pub fn convert(&mut self, is_proven: bool, node: Standpoint) -> bool {
        let mark = self.mark.get();
        let Some(permits) = self.permits().filter(|it| is_proven || it.void().is_some()) else {
            return false;
        };
        *self = RecordsWriter::new(permits.converted(mark, node.end));
        true
    }

    /// After a boot or a recovery, a node does not know what it promised under its permits. It can have been anything.
    pub fn owe_everything(&mut self, node: Standpoint) -> bool {
        self.permits().into_iter().for_each(|permits| permits.owe_exactly(node.promised_at_most()));
        false
    }

    /// Records a permit for `trio`, if this node is in it. It promises nothing until it is used.
    pub fn record_permit(&mut self, trio: Option<Members>, node: Standpoint) -> bool {
        self.permits().zip(node.own(trio)).is_some_and(|(permits, trio)| permits.record(trio))
    }

    /// The leader asks for `trio`, and that or a quorum that needs no permits holds its entry `wide`. Other permits can go.
    pub fn review_permits(&mut self, trio: Option<Members>, wide: Option<Index>, node: Standpoint) -> bool {
        // One who may have given every permit has this one already, and need not age it again.
        let is_new = self.record_permit(trio, node);
        is_new
            | self
                .permits()
                .zip(wide)
                .is_some_and(|(permits, index)| permits.release(trio, node.at(index), node.now))
    }

    /// Brings the permits and the away record into line with what a leader or a candidate says, before a `promise` to it.
    pub fn follow_with_permits(
        &mut self,
        Attendance { roster, silent, .. }: Attendance,
        promise: Promise,
        node: Standpoint,
    ) -> bool {
        let is_new = self.record_permit(roster.trio, node);
        let Some(permits) = self.permits() else { return false };
        let away = roster.away.iter().next().filter(|&away| away != node.me);
        let has_moved = permits.follow_attendance(silent, away, node.promised_at_most(), node.now);
        match (permits.in_force(roster.trio, node).trio, promise) {
            (Some(trio), Promise::Vote) => permits.owe(trio, node.at(Index(0))),
            (Some(trio), Promise::Ack(upto)) => permits.owe(trio, node.at(upto)),
            _ => {}
        }
        is_new || has_moved
    }

    fn permits(&mut self) -> Option<&mut PermitWriter> {
        match &mut self.list {
            ListWriter::Permits(permits) => Some(permits),
            ListWriter::Rosters(_) => None,
        }
    }
}

impl PermitWriter {
    /// What they allow one who has `asked` for a trio. A permit is used once it has aged, and the epoch too: a vote that three
    /// could forget must be of a term that a recovery without one of them skips.
    pub fn in_force(&self, asked: Option<Members>, node: Standpoint) -> Roster {
        let trio = node.own(asked).filter(|&trio| self.is_aged(trio, node.now) && node.is_epoch_aged);
        Roster { away: Members::from_iter(self.without()), trio, ..Roster::default() }
    }
}
