//! Raft's hard state: what a node has promised, apart from its entries.
//!
//! [`HardStateWriter`] is the only code that changes it. Every change marks the state as unsaved, and no message leaves
//! the node while it is, so a promise is on disk before anyone hears of it.

mod permits;

pub(crate) use permits::Permits;

use crate::seats::Seat;
use crate::{
    EntryId, ForcedRecovery, Index, LeaderId, Loss, LossCause, Member, Members, Seats, Term, TermIndex, Time,
    Trios,
};
use serde::{Deserialize, Serialize};

/// What a node has promised, apart from its entries, as it is saved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    /// Raft's current term.
    pub term: Term,
    /// Its vote in that term.
    pub vote: Vote,
    /// The trios in which it may have been counted (R3).
    pub permits: Trios,
    /// Which address speaks for each member (R7).
    pub seats: Seats,
    /// Why it has stopped, if it has.
    pub halted: Option<Halt>,
    /// The last `caulk recover` that it knows of (R10).
    pub forced_recovery: Option<ForcedRecovery>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vote {
    #[default]
    Free,
    For(Member),
    /// It may have been cast and then forgotten, so it is not cast again.
    Spent,
}

/// Why a node does nothing more until an operator has run `caulk recover`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Halt {
    /// Some node was asked to cut this committed entry, so an assumption has failed (R7).
    Diverged(Index),
    /// `caulk recover` has begun (R10).
    Fenced,
}

impl Halt {
    /// How it is reported.
    pub fn loss(self) -> Loss {
        match self {
            Halt::Diverged(first) => {
                Loss { first, last: Some(first), certain: true, cause: LossCause::Diverged }
            }
            Halt::Fenced => Loss { first: Index(0), last: None, certain: false, cause: LossCause::Fenced },
        }
    }
}

/// The hard state in memory.
pub(crate) struct HardStateWriter {
    /// It never falls.
    term: Term,
    /// Within a term it changes only from `Free`, or to `Spent`.
    vote: Vote,
    permits: Permits,
    seats: Seats,
    /// Only a forced recovery clears it.
    halted: Option<Halt>,
    /// Its era only rises.
    forced_recovery: Option<ForcedRecovery>,
    /// Something has changed since the last save was queued.
    is_unsaved: bool,
}

impl HardStateWriter {
    pub fn new(saved: HardState) -> HardStateWriter {
        let HardState { term, vote, permits, seats, halted, forced_recovery } = saved;
        let permits = Permits::new(permits);
        HardStateWriter { term, vote, permits, seats, halted, forced_recovery, is_unsaved: false }
    }

    pub fn to_saved(&self) -> HardState {
        HardState {
            term: self.term,
            vote: self.vote,
            permits: self.permits.held(),
            seats: self.seats.clone(),
            halted: self.halted,
            forced_recovery: self.forced_recovery.clone(),
        }
    }

    pub fn is_unsaved(&self) -> bool {
        self.is_unsaved
    }

    pub fn on_save_queued(&mut self) {
        self.is_unsaved = false;
    }

    /// All of it is on disk, and will be beyond the reach of a power loss at `aged_at`.
    pub fn on_synced(&mut self, aged_at: Time) {
        assert!(!self.is_unsaved, "a permit must not age before it is on disk");
        self.permits.synced(aged_at);
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn vote(&self) -> Vote {
        self.vote
    }

    pub fn permits(&self) -> &Permits {
        &self.permits
    }

    pub fn seats(&self) -> &Seats {
        &self.seats
    }

    pub fn halted(&self) -> Option<Halt> {
        self.halted
    }

    pub fn forced_recovery(&self) -> Option<&ForcedRecovery> {
        self.forced_recovery.as_ref()
    }

    /// Names the history that this node is in. It is the default until there has been a forced recovery.
    pub fn era(&self) -> LeaderId {
        self.forced_recovery.as_ref().map_or(LeaderId::default(), |forced| forced.era)
    }

    /// Whether `entry` is in this history, and not in one that a forced recovery gave up.
    pub fn admits(&self, entry: EntryId) -> bool {
        self.forced_recovery.as_ref().is_none_or(|forced| forced.admits(entry))
    }

    /// Does nothing unless `term` is higher.
    pub fn raise_term(&mut self, term: Term) {
        if term > self.term {
            (self.term, self.vote, self.is_unsaved) = (term, Vote::Free, true);
        }
    }

    pub fn vote_for(&mut self, candidate: Member) {
        assert_eq!(self.vote, Vote::Free, "one vote in a term");
        (self.vote, self.is_unsaved) = (Vote::For(candidate), true);
    }

    /// For a node that may have voted in this term and forgotten it.
    pub fn spend_vote(&mut self) {
        (self.vote, self.is_unsaved) = (Vote::Spent, true);
    }

    /// Records a permit for `trio`, and returns whether it has aged.
    pub fn record_permit(&mut self, trio: Members, now: Time) -> bool {
        assert_eq!(trio.len(), 3);
        self.is_unsaved |= self.permits.record(trio);
        self.permits.is_aged(trio, now)
    }

    /// A promise that reaches `upto` in this term is about to be made under a permit.
    pub fn owe(&mut self, upto: Index) {
        self.permits.owe(TermIndex { term: self.term, index: upto });
    }

    /// After a boot or a recovery, a node does not know what it promised under its permits. It can have been anything up
    /// to its log's `end`, or a vote in this term.
    pub fn owe_everything(&mut self, end: EntryId) {
        self.permits.owe_exactly(end.term_index().max(TermIndex { term: self.term, index: Index(0) }));
    }

    /// Four nodes hold the entry at `index` of this term. If that covers all that is owed, the permits are dropped.
    pub fn release_permits(&mut self, index: Index, now: Time) {
        self.is_unsaved |= self.permits.release(TermIndex { term: self.term, index }, now);
    }

    /// Replaces the permits. Those that are held now age afresh.
    pub fn reset_permits(&mut self, held: Trios) {
        (self.permits, self.is_unsaved) = (Permits::new(held), true);
    }

    /// Returns whether the seat rose.
    #[must_use]
    pub fn raise_seat(&mut self, member: Member, seat: Seat) -> bool {
        let rose = self.seats.raise(member, seat);
        self.is_unsaved |= rose;
        rose
    }

    pub fn halt(&mut self, halt: Halt) {
        assert_eq!(self.halted, None);
        (self.halted, self.is_unsaved) = (Some(halt), true);
    }

    /// Ends any halt. This node may already have made promises in the new era, and forgotten them.
    pub fn enter_era(&mut self, forced: ForcedRecovery) {
        assert!(forced.era > self.era());
        self.raise_term(forced.era.term);
        self.spend_vote();
        self.reset_permits(Trios::ALL);
        (self.halted, self.forced_recovery) = (None, Some(forced));
    }
}
