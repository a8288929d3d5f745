//! The line of writes, and of ends of leases, whose entries would be huge.
//!
//! Such a command is undone as soon as it has been executed, and waits here while [its preface](Preface) is written, a part
//! with each batch. Other writes go on meanwhile. It is then executed again, and takes effect only then. There is one preface
//! at a time, and a leader that takes over begins anew.
//!
//! Full disks get no preface, which would use up the room that trims need, and keep a trim unit open. A write is then tried whole,
//! so that it fits or is refused. The end of a lease waits for room.

use super::super::Context;
use super::super::forwarder::CallId;
use super::QueuedWrite;
use crate::log::Replica;
use caulk_consensus::Index;
use caulk_kv::{Effects, ExecContext, LeaseId, Preface, Store};
use std::collections::{BTreeSet, VecDeque};

/// Other writes wait behind the parts that are not committed. With fewer, a preface would take minutes while commits must age.
const PARTS_UNDER_WAY: usize = 8;
/// What other writes change meanwhile gets another round. Those could go on for ever, and so what the last leaves is written out.
const MOST_ROUNDS: usize = 4;

pub(super) enum Huge {
    Write(Box<QueuedWrite>),
    EndOf(LeaseId),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Name {
    Write(CallId),
    EndOf(LeaseId),
}

impl Huge {
    fn name(&self) -> Name {
        match self {
            Huge::Write(work) => Name::Write(work.id),
            Huge::EndOf(lease) => Name::EndOf(*lease),
        }
    }
}

/// What is to become of a command that has been executed.
pub(super) enum Verdict {
    /// It stands. Its entry is this, or else its effects as they are.
    Stands(Option<Box<Effects>>),
    /// It must be undone, and be given to [`HugeWrites::hold`].
    Waits,
}

#[derive(Default)]
pub(super) struct HugeWrites {
    line: VecDeque<Huge>,
    /// Of the first in the line, or of the one that has its turn.
    preface: Preface,
    /// It has left the line, to be executed in the batch that is being built.
    turn: Option<Name>,
    last_parts: VecDeque<Index>,
    /// As the batch began.
    are_disks_full: bool,
}

impl HugeWrites {
    /// Whether it has something for the next batch: a part, or a turn.
    pub fn is_due(&self, replica: &Replica) -> bool {
        if replica.is_full() {
            return self.has_begun() || self.writes().next().is_some();
        }
        !self.line.is_empty() && self.preface.is_written() || self.has_part_for(replica)
    }

    /// A leader that outran its segments would stall for long enough to lose its place, and the next would begin anew.
    pub fn has_part_for(&self, replica: &Replica) -> bool {
        !self.preface.is_written()
            && (self.last_parts.len() < PARTS_UNDER_WAY || self.last_parts[0] <= replica.commit().index)
            && !replica.is_short_of_segments()
            && !replica.is_full()
    }

    /// Whether a trim unit would come between a preface and its entry.
    pub fn has_begun(&self) -> bool {
        self.preface.rounds() > 0
    }

    /// The one that the batch which now begins is to execute. A write that has been told of a
    /// timeout is dropped unless its preface has begun, since on a slow disk no attempt would ever get further.
    pub fn begin_turn(&mut self, cx: &mut Context) -> Option<Huge> {
        self.are_disks_full = cx.replica.is_full();
        if self.are_disks_full && self.has_begun() {
            cx.out.discard(std::mem::take(&mut self.preface));
        }
        let too_old = cx.now.checked_sub(cx.config.call_timeout());
        let is_too_old = |it: &mut Huge| matches!(it, Huge::Write(work) if Some(work.arrived) <= too_old);
        while !self.has_begun() && self.line.pop_front_if(is_too_old).is_some() {}
        let may_go = |it: &Huge| !self.are_disks_full || matches!(it, Huge::Write(_));
        let place = self.line.iter().position(may_go).filter(|_| self.preface.is_written())?;
        let first = self.line.remove(place)?;
        self.turn = Some(first.name());
        Some(first)
    }

    /// Returns the preface, if the one that had its turn has not come back for another round.
    pub fn end_turn(&mut self) -> Option<Preface> {
        self.turn.take().map(|_| std::mem::take(&mut self.preface))
    }

    /// For a command that has given `effects` on the store `before`. It may write out `most_bytes`.
    pub fn judge(&mut self, name: Name, effects: &Effects, before: &Store, most_bytes: u64) -> Verdict {
        if effects.bulk_bytes() <= most_bytes {
            return Verdict::Stands(None);
        }
        if self.are_disks_full {
            return if let Name::Write(_) = name { Verdict::Stands(None) } else { Verdict::Waits };
        }
        if self.turn == Some(name) {
            let abridged = self.preface.abridge(effects, before);
            if abridged.bulk_bytes() <= most_bytes || self.preface.rounds() >= MOST_ROUNDS {
                return Verdict::Stands(Some(Box::new(abridged)));
            }
            self.preface.extend(&abridged, before);
        } else if self.turn.is_none() && self.line.is_empty() {
            self.preface.extend(effects, before);
        }
        Verdict::Waits
    }

    pub fn hold(&mut self, huge: Huge) {
        match self.turn.take_if(|turn| *turn == huge.name()) {
            Some(_) => self.line.push_front(huge),
            None => self.line.push_back(huge),
        }
    }

    /// The next part, of about so many `bytes`. Give the part's index to `note_part`.
    pub fn next_part(&mut self, store: &mut Store, bytes: usize, context: ExecContext) -> Option<Effects> {
        self.preface.next_part(store, bytes, context)
    }

    pub fn note_part(&mut self, index: Index) {
        self.last_parts.push_back(index);
        self.last_parts.drain(..self.last_parts.len().saturating_sub(PARTS_UNDER_WAY));
    }

    pub fn writes(&self) -> impl Iterator<Item = &QueuedWrite> {
        self.line.iter().filter_map(|it| if let Huge::Write(work) = it { Some(&**work) } else { None })
    }

    pub fn leases(&self) -> BTreeSet<LeaseId> {
        self.line
            .iter()
            .filter_map(|it| if let Huge::EndOf(lease) = it { Some(*lease) } else { None })
            .collect()
    }
}
