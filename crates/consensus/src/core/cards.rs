//! R11: how a member introduces itself to one that has not heard of it.

use super::Consensus;
use crate::{Condition, Configuration, Configurations, LeaderId, LoggedConfiguration, Member, Message};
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
    /// Their addresses. A card has secrets, and is shown to nobody else.
    pub fn members(&self) -> impl Iterator<Item = &str> {
        self.committed.configuration.addresses().map(String::as_str)
    }

    /// Whether it cannot be the work of anybody whom `own` show to be removed, however long ago.
    pub(crate) fn is_genuine(&self, own: &Configurations) -> bool {
        let theirs = self.committed.configuration.secrets();
        own.newest_with_good_secrets().is_some_and(|own| own.configuration.secrets().vouch_for(theirs))
    }

    /// `None` if it gives no reason to listen to `caller`. `own` is the card of the node at `me`, if it has one.
    pub fn weigh(&self, caller: &str, me: &str, own: Option<&Card>) -> Option<Standing> {
        if !self.members().any(|it| it == caller) || !self.members().any(|it| it == me) {
            return None;
        }
        let Some(Card { era, committed: LoggedConfiguration { at, configuration } }) = own else {
            return Some(Standing::Behind);
        };
        let (caller, me) = (Member::at(caller), Member::at(me));
        // Whoever has an old disk of the cluster can begin an era with it.
        if self.era != *era || configuration.lists(caller) {
            return None;
        }
        if configuration.was_removed(caller) && !self.committed.configuration.has_taken_back(caller) {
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

    /// Whether no member that this node knows to be removed could have made `card`.
    pub fn is_genuine(&self, card: &Card) -> bool {
        card.is_genuine(self.cx.log.configurations())
    }

    /// A removed member is not sent the secret that followed. But a recovery that waits for it, not knowing of the removal,
    /// may need it to hear everything before it can answer, and is at its mercy anyway.
    pub(super) fn may_send(&self, to: Member, message: &Message) -> bool {
        !self.cx.book.keeps_secret_from(to, self.cx.log.configurations())
            || message.only_asks()
            || matches!(self.condition(), Condition::Waiting(members) if members.contains(to))
    }

    /// Takes the members on a card as hearsay, so that they are asked and admitted.
    pub fn believe(&mut self, card: Card) {
        self.cx.hear_of_members(&Configurations::starting_with(card.committed));
    }
}
