//! R11: how a member introduces itself to one that has not heard of it.

use super::Consensus;
use crate::{Configuration, Configurations, LeaderId, LoggedConfiguration, Member};
use serde::{Deserialize, Serialize};

/// What a node knows to be committed of the members. The node that reads one has checked that it is of this cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Card {
    pub(crate) era: LeaderId,
    pub(crate) committed: LoggedConfiguration,
}

/// What a caller's card shows of the node that it has called.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// The members have changed since this node last heard.
    Behind,
    /// This node takes itself for the only voter, on a disk from before the cluster grew.
    Outgrown,
}

impl Card {
    /// `None` if it gives no reason to listen to `caller`. `own` is the card of the node at `me`, if it has one.
    pub fn weigh(&self, caller: &str, me: &str, own: Option<&Card>) -> Option<Standing> {
        let lists = |address| self.committed.configuration.members().iter().any(|it| it.address == address);
        if !lists(caller) || !lists(me) {
            return None;
        }
        let Some(Card { era, committed: LoggedConfiguration { at, configuration } }) = own else {
            return Some(Standing::Behind);
        };
        let (caller, me) = (Member::at(caller), Member::at(me));
        // Whoever has an old disk of the cluster can begin an era with it.
        if self.era != *era || configuration.was_removed(caller) || configuration.get(caller).is_some() {
            return None;
        }
        let is_later = self.committed.at.term_index() > at.term_index();
        if is_only_voter(configuration, me) {
            // It wins a term at every start, so its own configuration may well seem the later one.
            (is_later || !configuration.may_have_removed(caller)).then_some(Standing::Outgrown)
        } else {
            is_later.then_some(Standing::Behind)
        }
    }
}

fn is_only_voter(configuration: &Configuration, member: Member) -> bool {
    configuration.is_lone() && configuration.voters().contains(member)
}

impl Consensus {
    /// This node's, unless it knows of no committed configuration.
    pub fn card(&self) -> Option<Card> {
        Some(Card { era: self.era(), committed: self.cx.log.configurations().committed()?.clone() })
    }

    /// Takes the members on a card as hearsay, so that they are asked and admitted.
    pub fn believe(&mut self, card: Card) {
        self.cx.hear_of_members(&Configurations::starting_with(card.committed));
    }
}
