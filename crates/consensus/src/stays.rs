//! R6: when a wiped node's memo may be believed.
//!
//! The memo says where the node's log ended when it last ran on this machine. If the member has run on another
//! since, it may have acknowledged more there, and nothing here can show that. But it cannot have done so
//! unheard, for it had to recover first. So the memo's head is only a *loan*, which counts when enough peers
//! have heard of no later stay. All of this is kept in memory, and whoever has lost theirs vouches for nobody.

use crate::{AckBound, Config, Member, Members, PerMember, Rng};
use serde::{Deserialize, Serialize};

/// Names one unbroken stretch of a member's memory on one machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stay(#[serde(with = "postcard::fixint::le")] u32);

/// What each message says of its sender.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Presence {
    In(Stay),
    /// It has come back to the memo of this stay, and cannot tell where it has been since.
    BackAt(Stay),
}

/// For each peer, the stay that it was heard in, unless it has been heard anywhere else since.
type Heard = PerMember<Option<Stay>>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stays {
    own: Stay,
    heard: Heard,
    /// Until the node is proven.
    loan: Option<Loan>,
}

/// What a wiped node has from its memo. If that is stale, so is all of this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Loan {
    head: AckBound,
    heard: Heard,
}

impl Stays {
    /// The founders all begin together, so each knows where the others are.
    pub fn founding() -> Stays {
        Stays { heard: PerMember([Some(Stay::default()); _]), ..Stays::default() }
    }

    /// For a start that does not continue what the machine remembers.
    pub(crate) fn begin(rng: &mut Rng) -> Stays {
        Stays { own: Stay(rng.draw() as u32), ..Stays::default() }
    }

    /// For a start on a disk that cannot tell where its log ended. `head` is the memo's, if the node was proven.
    pub(crate) fn on_loan(&self, head: Option<AckBound>) -> Option<Stays> {
        let loan = head.map(|head| Loan { head, heard: self.heard.clone() }).or_else(|| self.loan.clone())?;
        Some(Stays { own: self.own, heard: Heard::default(), loan: Some(loan) })
    }

    pub(crate) fn lent_head(&self) -> Option<AckBound> {
        self.loan.as_ref().map(|loan| loan.head)
    }

    pub(crate) fn lent_head_mut(&mut self) -> Option<&mut AckBound> {
        self.loan.as_mut().map(|loan| &mut loan.head)
    }

    pub(crate) fn end_loan(&mut self) {
        self.loan = None;
    }

    pub(crate) fn presence(&self) -> Presence {
        if self.loan.is_some() { Presence::BackAt(self.own) } else { Presence::In(self.own) }
    }

    /// Returns whether this is news, which must be remembered before the peer gets an answer.
    #[must_use]
    pub(crate) fn hear(&mut self, peer: Member, presence: Presence) -> bool {
        let (Presence::In(stay) | Presence::BackAt(stay)) = presence;
        let before = (self.heard[peer], self.heard_before_loan(peer));
        if let Some(loan) = &mut self.loan {
            loan.heard[peer].take_if(|heard| *heard != stay);
        }
        match presence {
            Presence::In(_) => self.heard[peer] = Some(stay),
            Presence::BackAt(_) => _ = self.heard[peer].take_if(|heard| *heard != stay),
        }
        before != (self.heard[peer], self.heard_before_loan(peer))
    }

    fn heard_before_loan(&self, peer: Member) -> Option<Stay> {
        self.loan.as_ref().and_then(|loan| loan.heard[peer])
    }
}

/// The members whose heads on loan may be believed. That holds for all of them or for none, since they
/// vouch for each other.
///
/// Suppose that some loans are stale, and take the first of those members to have recovered elsewhere. Either
/// two serving peers heard that: one of them is among any that leave out just one, and its memo is not stale, or
/// it would have been the first. Or all its peers did, and so whoever speaks without a loan's help.
///
/// But a ruling proves members unheard by those who miss it, and its only trace may be the one peer that does not
/// confirm. So that peer must not be among those who `may_hold_more` than can be found.
pub fn believable_loans<'a>(
    config: &Config,
    stays_of: impl Fn(Member) -> &'a Stays,
    may_hold_more: Members,
) -> Members {
    let borrowers = config.everyone().filter(|member| stays_of(member).loan.is_some());
    let confirmed = borrowers.filter(|member| {
        let (own, peers) = (Some(stays_of(member).own), config.everyone().without(member));
        let first_hand = peers.filter(|peer| stays_of(peer).heard[member] == own);
        let doubters =
            peers.except(first_hand).filter(|peer| stays_of(peer).heard_before_loan(member) != own);
        !first_hand.is_empty() && doubters.len() <= 1 && doubters.except(may_hold_more) == doubters
    });
    if confirmed == borrowers { confirmed } else { Members::default() }
}
