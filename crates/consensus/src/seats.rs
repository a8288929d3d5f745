//! R7: which address speaks for each member.
//!
//! A replaced machine may still be alive behind a partition. If both it and its successor were counted,
//! two trios could form with nobody in common. So a move has two steps. First the seat is *barred*: it
//! names the new address and admits no one. Once a quorum has committed an entry while knowing that, it is
//! *open* to the new address. Like a term, a seat only ever rises.

use crate::{MAX_MEMBERS, Member, Members, PerMember};
use serde::{Deserialize, Serialize};

/// Ordered by its fields. The default is "not known", and is the lowest.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seat {
    /// How often the member has moved.
    moves: u32,
    address: String,
    open: bool,
}

/// Who a message says that it is from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub address: String,
    /// `None` if the sender does not know of a seat that is open to it.
    moves: Option<u32>,
}

/// What to do with a message, given its claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    Admit,
    /// The seat is the sender's, but it does not know that yet.
    Inform,
    /// A newcomer, for whom the member could be moved.
    Knock,
    Refuse,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats(PerMember<Seat>);

/// The seats that have moved: usually none, so every message can carry them.
pub type Moves = Vec<(Member, Seat)>;

impl Seats {
    pub fn founding(addresses: &[String]) -> Seats {
        let mut seats = Seats::default();
        for (seat, address) in seats.0.0.iter_mut().zip(addresses) {
            *seat = Seat { moves: 0, address: address.clone(), open: true };
        }
        seats
    }

    /// R10: the highest of the `known` seats, with each member that answered seated where it is.
    pub fn as_found(known: impl Iterator<Item = (Member, Seat)>, addresses: &[(Member, String)]) -> Moves {
        let mut seats = Seats::default();
        known.for_each(|(member, seat)| _ = seats.raise(member, seat));
        for (member, address) in addresses {
            let moved = seats.is_elsewhere(*member, address);
            let moves = seats.0[*member].moves.saturating_add(moved.into());
            seats.0[*member] = Seat { moves, address: address.clone(), open: true };
        }
        seats.all(Members::all(MAX_MEMBERS))
    }

    pub fn claim(&self, me: Member, address: &str) -> Claim {
        let seat = &self.0[me];
        Claim { address: address.into(), moves: (seat.open && seat.address == address).then_some(seat.moves) }
    }

    pub fn admission(&self, from: Member, claim: &Claim) -> Admission {
        let seat = &self.0[from];
        match (seat.address == claim.address, claim.moves) {
            _ if !self.is_known(from) => Admission::Admit,
            (true, _) if !seat.open => Admission::Refuse,
            (true, moves) if moves.unwrap_or(0) == seat.moves => Admission::Admit,
            (true, _) => Admission::Inform,
            (false, None) => Admission::Knock,
            (false, Some(_)) => Admission::Refuse,
        }
    }

    pub fn is_known(&self, member: Member) -> bool {
        !self.0[member].address.is_empty()
    }

    /// Empty if it is not known.
    pub fn address(&self, member: Member) -> &str {
        &self.0[member].address
    }

    pub fn is_elsewhere(&self, member: Member, address: &str) -> bool {
        self.is_known(member) && self.0[member].address != address
    }

    /// Whether `seat` is news of a move, and not merely the first that is heard of `member`.
    pub fn changes_hands(&self, member: Member, seat: &Seat) -> bool {
        self.is_known(member) && seat.moves > self.0[member].moves
    }

    /// Whether `seat` would take `member` away from `address`, where it sits now.
    pub fn takes_away(&self, member: Member, address: &str, seat: &Seat) -> bool {
        self.0[member].address == address && seat.address != address
    }

    /// Where `member` is now, if it has ever moved.
    pub fn moved_to(&self, member: Member) -> Option<&str> {
        let seat = &self.0[member];
        (seat.moves > 0).then_some(&seat.address)
    }

    pub fn barred(&self, among: Members) -> Members {
        among.filter(|member| self.is_known(member) && !self.0[member].open)
    }

    pub fn all(&self, among: Members) -> Moves {
        among.iter().map(|member| (member, self.0[member].clone())).collect()
    }

    pub fn moves(&self, among: Members) -> Moves {
        self.all(among.filter(|member| self.0[member].moves > 0))
    }

    /// The seat that a sender believes it has. It can have learned that only from a commit.
    pub fn claimed(claim: &Claim) -> Option<Seat> {
        claim.moves.map(|moves| Seat { moves, address: claim.address.clone(), open: true })
    }

    pub fn first(address: &str) -> Seat {
        Seat { moves: 0, address: address.into(), open: true }
    }

    pub fn barred_for(&self, member: Member, address: &str) -> Seat {
        Seat { moves: self.0[member].moves.saturating_add(1), address: address.into(), open: false }
    }

    pub fn opened(&self, member: Member) -> Seat {
        Seat { open: true, ..self.0[member].clone() }
    }

    /// Returns whether the seat rose.
    #[must_use]
    pub fn raise(&mut self, member: Member, seat: Seat) -> bool {
        let rises = seat > self.0[member];
        if rises {
            self.0[member] = seat;
        }
        rises
    }
}
