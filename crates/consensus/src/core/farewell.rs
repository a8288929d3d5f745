//! R10: how a new era stops the old one at addresses that it no longer lists.
//!
//! Whoever has a copy of a disk can begin an era with it: a stranger, or an operator who rehearses. So the old history does not
//! take the caller's word. It halts only if it has itself lost every voter that the new era was made from, just where that one's data ends.

use super::Consensus;
use crate::configuration::{Donor, Succession};
use crate::hard_state::Halt;
use crate::message::Note;
use crate::{AgedLogs, Configuration, LeaderId, Member, Members};
use serde::{Deserialize, Serialize};

/// What a new era shows at the addresses that it has replaced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Farewell {
    era: LeaderId,
    /// See [`crate::ForcedRecovery::is_by_administrator`].
    pub is_by_administrator: bool,
    succession: Succession,
}

impl Farewell {
    /// Those addresses.
    pub fn readers(&self) -> &[String] {
        &self.succession.replaced
    }

    /// Whether it took its voters out of the history of `era`, which has this configuration, and no link to the `silent`.
    fn succeeds(&self, era: LeaderId, known: &Configuration, aged: &AgedLogs, silent: Members) -> bool {
        let has_left = |&Donor { member, directory, reached }: &Donor| {
            silent.contains(member)
                && known.names(member, directory)
                && aged.of(member, directory).is_none_or(|log| (log.aged.term.0, log.aged.end) <= reached)
        };
        let donors = &self.succession.donors;
        self.era > era && self.era.nonce > era.nonce && !donors.is_empty() && donors.iter().all(has_left)
    }
}

impl Consensus {
    /// `None` unless this era has left a majority behind, and is in use.
    pub fn farewell(&self) -> Option<Farewell> {
        let (forced, known) = (self.leader().and(self.forced_recovery())?, self.configuration());
        let mut succession = known.succession()?.clone();
        succession.replaced.retain(|address| !known.lists(Member::at(address)));
        Some(Farewell { era: forced.era, is_by_administrator: forced.is_by_administrator, succession })
    }

    /// Returns whether this node halts for it. Without a leader it does no harm, and a donor may yet return. `could_pose` if the caller
    /// might as well have passed for a member.
    pub fn handle_farewell(&mut self, farewell: &Farewell, could_pose: bool) -> bool {
        let (known, secrets) =
            (self.configuration(), self.cx.log.configurations().newest_with_good_secrets());
        let is_credible = could_pose
            || secrets.is_some_and(|own| own.configuration.secrets().vouch_for(&farewell.succession.secret));
        let silent = known.everyone().without(self.cx.config.me).except(self.cx.reachable());
        let halts = is_credible
            && self.leader().is_some()
            && farewell.succeeds(self.era(), known, self.cx.hard.aged_logs(), silent);
        if halts {
            self.halt_as_overtaken(Halt::Overtaken {
                entry: self.cx.log.commit().index,
                is_committed: true,
                era: farewell.era,
            });
        }
        halts
    }

    /// Tells the peers before they hear that they have no leader. Only once, since each node of the new era answers with its news.
    pub(super) fn halt_as_overtaken(&mut self, halt: Halt) {
        if !self.cx.is_halted() {
            self.cx.note_to_all(Note::Halt(halt));
        }
        self.halt(halt);
    }
}

#[test]
fn a_history_gives_way_only_to_an_era_that_has_taken_its_voters() {
    use crate::{AckBound, DirectoryId, Term, Version, aged_logs::AgedLog};
    let founded =
        |size| crate::tests::founded(size).newest().unwrap().configuration.at_least_at(Version::THIRD);
    let (old, n1) = (founded(3), Member::at("n1"));
    let (directory, at) = (old.get(n1).unwrap().directory.unwrap(), |end| AckBound { term: Term(1), end });
    let donor = Donor { member: n1, directory, reached: (1, 500) };
    let new = founded(1).succeeding(&old, vec![donor]);
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&new).unwrap()), Ok(new.clone()));
    assert_eq!(founded(1).succeeding(&new, vec![donor]), new, "a second recovery keeps the record");

    let era = |term, nonce| LeaderId { term: Term(term), nonce };
    let mut farewell =
        Farewell { era: era(9, 9), is_by_administrator: true, succession: new.succession().unwrap().clone() };
    assert_eq!(farewell.readers(), ["n2", "n3"]);
    let aged =
        |end| AgedLogs(vec![AgedLog { member: n1, directory, aged: at(end), named: Default::default() }]);
    let silent = Members::default().with(n1);
    assert!(farewell.succeeds(era(0, 0), &old, &aged(500), silent));
    assert!(!farewell.succeeds(era(0, 0), &old, &aged(501), silent), "it was an old image");
    assert!(!farewell.succeeds(era(0, 0), &old, &aged(500), Members::default()), "the original still runs");
    assert!(!farewell.succeeds(era(8, 10), &old, &aged(500), silent), "a person has since chosen this side");
    farewell.succession.donors[0].directory = DirectoryId(!directory.0);
    assert!(!farewell.succeeds(era(0, 0), &old, &aged(500), silent), "that disk had been replaced");
}
