//! R10: how a new era stops the old one at addresses that it no longer lists.
//!
//! Whoever has a copy of a disk can begin an era with it: a stranger, or an operator who rehearses. So the old history does not
//! take the caller's word. It halts only if it has itself lost every voter that the new era was made from, just where that one's data ends.

use super::Consensus;
use crate::configuration::{Donor, Succession};
use crate::hard_state::Halt;
use crate::message::Note;
use crate::{AgedLogs, Configuration, DirectoryId, LeaderId, Member};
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

    /// Whether it took its voters out of the history of `era`, which has this configuration, and `hears` from those directories.
    fn succeeds(
        &self,
        era: LeaderId,
        known: &Configuration,
        aged: &AgedLogs,
        hears: impl Fn(Member, DirectoryId) -> bool,
    ) -> bool {
        let has_left = |&Donor { member, directory, reached }: &Donor| {
            let named = match known.names(member, directory) {
                true => Some(aged.named(member, directory)),
                // One that this history had done with by then was merely discarded.
                false => {
                    known.retired(member, directory).filter(|it| it.at > self.era.nonce).map(|it| it.named)
                }
            };
            // Damage can take the end of a log. Only an old copy also has metadata that names too little.
            named.is_some_and(|named| reached.is_none_or(|it| named <= it)) && !hears(member, directory)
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
        let hears = |member, directory| match member == self.cx.config.me {
            true => directory == self.cx.config.own.directory,
            false => self.cx.reachable().contains(member) && self.cx.nonces.may_be_of(member, directory),
        };
        let halts = is_credible
            && self.leader().is_some()
            && farewell.succeeds(self.era(), known, self.cx.hard.aged_logs(), hears);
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
    use crate::{AckBound, Index, Term, TermIndex, Version, aged_logs::AgedLog};
    let founded =
        |size| crate::tests::founded(size).newest().unwrap().configuration.at_least_at(Version::THIRD);
    let (old, n1) = (founded(3), Member::at("n1"));
    let (directory, at) =
        (old.get(n1).unwrap().directory.unwrap(), |index| TermIndex { term: Term(1), index: Index(index) });
    let donor = Donor { member: n1, directory, reached: Some((1, 500)) };
    let new = founded(1).succeeding(&old, vec![donor]);
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&new).unwrap()), Ok(new.clone()));
    assert_eq!(founded(1).succeeding(&new, vec![donor]), new, "a second recovery keeps the record");

    let era = |term, nonce| LeaderId { term: Term(term), nonce };
    let mut farewell =
        Farewell { era: era(9, 9), is_by_administrator: true, succession: new.succession().unwrap().clone() };
    assert_eq!(farewell.readers(), ["n2", "n3"]);
    let aged = |index| {
        AgedLogs(vec![AgedLog { member: n1, directory, aged: AckBound::OPEN_ENDED, named: at(index) }])
    };
    let silent = |_, _| false;
    assert!(farewell.succeeds(era(0, 0), &old, &aged(500), silent), "however far its log had aged");
    assert!(!farewell.succeeds(era(0, 0), &old, &aged(501), silent), "it was an old image");
    assert!(!farewell.succeeds(era(0, 0), &old, &aged(500), |_, _| true), "the original still runs");
    assert!(!farewell.succeeds(era(8, 10), &old, &aged(500), silent), "a person has since chosen this side");

    let vacant = old.with_edit(n1, |info| info.directory = None).unwrap();
    let halts = |named, at| {
        farewell.succeeds(
            era(0, 0),
            &vacant.clone().retiring(&old, |_, _| (1, named), at),
            &AgedLogs::default(),
            silent,
        )
    };
    assert!(halts(500, 10), "an empty disk has taken its place since");
    assert!(!halts(500, 8), "that disk had been discarded");
    assert!(!halts(501, 10), "it was an old image of a disk that has been replaced since");
    farewell.succession.donors[0].reached = None;
    assert!(farewell.succeeds(era(0, 0), &old, &aged(501), silent), "it has lost its metadata too");
}
