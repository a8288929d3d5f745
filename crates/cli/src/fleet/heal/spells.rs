//! How long each member has answered, or has not, across changes of leader.
//!
//! A leader counts only from its election. So a healer adds what the earlier leaders have told it, as long as they all said the same.
//! One that has just started knows less, and only waits longer for that.

use crate::fleet::rolls::Rolls;
use caulk_fleet::Lock;
use caulk_node::{Contact, Status};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// Anything may have happened between the last look and the next election. So that may take only this part of `after`.
const GAPS_IN_AFTER: u32 = 10;
/// The times in one status are not all read at the same instant.
const SLACK_MS: u64 = 100;

/// By peer address.
#[derive(Default)]
pub struct Spells(BTreeMap<String, Spell>);

#[derive(Clone, Copy)]
struct Spell {
    /// What the leader of `term` last said.
    contact: Contact,
    term: u32,
    at: Instant,
    /// How long it had been so under the leaders before that.
    earlier_ms: u64,
}

/// What `leader` says of each member and keeper, by address.
pub fn contacts(leader: &Status) -> impl Iterator<Item = (&String, Contact)> {
    let members = leader.members.iter().map(|it| (&it.address, it.contact));
    let all = members.chain(leader.keepers.iter().map(|it| (&it.address, it.contact)));
    all.filter_map(|(address, contact)| Some((address, contact?)))
}

impl Spells {
    pub fn note(&mut self, rolls: &Rolls, lock: &Lock, now: Instant) {
        let longest_gap = Duration::from_secs(lock.heal.map_or(0, |it| it.after_s)) / GAPS_IN_AFTER;
        for leader in rolls.0.values().map(|it| &it.status).filter(|it| it.takes_writes) {
            let age = contacts(leader).find(|it| *it.0 == leader.address).map_or(0, |it| it.1.for_ms);
            for (address, contact) in contacts(leader) {
                let goes_on = |last: &&Spell| {
                    let unseen = (now - last.at).saturating_sub(Duration::from_millis(contact.for_ms));
                    last.contact.answers == contact.answers && unseen <= longest_gap
                };
                let earlier_ms = match self.0.get(address).filter(goes_on) {
                    // This leader has heard it since its election.
                    _ if !contact.answers && contact.for_ms + SLACK_MS < age => 0,
                    Some(last) if last.term != leader.term => last.earlier_ms + last.contact.for_ms,
                    Some(last) if last.contact.for_ms <= contact.for_ms => last.earlier_ms,
                    _ => 0,
                };
                self.0.insert(address.clone(), Spell { contact, term: leader.term, at: now, earlier_ms });
            }
        }
    }

    /// What to add to the present leader's word on `address`.
    pub fn earlier_ms(&self, address: &str) -> u64 {
        self.0.get(address).map_or(0, |it| it.earlier_ms)
    }
}
