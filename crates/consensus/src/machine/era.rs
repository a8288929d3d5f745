//! R7 and R10: halting, and starting again under a ruling.

use super::{Consensus, Recovery, Retention, Standing};
use crate::durable::{Halt, Vote};
use crate::message::{Body, Note};
use crate::permits::{Permits, Trios};
use crate::ruling::TERM_JUMP;
use crate::seats::Admission;
use crate::{
    AckBound, EntryId, Event, ForcedRecovery, LeaderId, Member, MemberReport, Message, Term, Time, Write,
};

/// For `caulk recover`.
impl Consensus {
    /// Names the history that this node is in. It is the default until there has been a ruling.
    pub fn era(&self) -> LeaderId {
        self.forced_recovery.as_ref().map_or(LeaderId::default(), |forced_recovery| forced_recovery.era)
    }

    pub fn report(&self, applied: Option<EntryId>) -> MemberReport {
        let is_aged = |trio| self.permits.is_aged(trio, self.now);
        MemberReport {
            term: self.term,
            forced_recovery: self.forced_recovery.clone(),
            answer: self.answer(),
            chain: self.log.chain().clone(),
            ruined_next: self.ruined_next,
            applied,
            fenced_for: self.fenced_for,
            may_forget_fence: self.config.has_trios() && !self.permits.held().iter().all(is_aged),
            inventory: self.inventory.clone(),
        }
    }

    pub fn fenced_for(&self) -> Option<LeaderId> {
        self.fenced_for
    }

    pub fn forced_recovery(&self) -> Option<&ForcedRecovery> {
        self.forced_recovery.as_ref()
    }

    /// The first phase: this era commits nothing more, so a ruling that begins `next` cannot be overtaken by
    /// it. Returns false, and does nothing, if another ruling has come since `next` was chosen.
    pub fn fence(&mut self, now: Time, next: LeaderId) -> bool {
        self.now = now;
        let chosen_from = next.term.0.saturating_sub(TERM_JUMP);
        if self.term.0 >= chosen_from + TERM_JUMP / 2 {
            return false;
        }
        self.halt(Halt::Fenced);
        if self.fenced_for.replace(next) != Some(next) {
            self.take_inventory();
            // A disk can forget a halt, but not an aged permit. Without them, two absent members could vouch for it (R5).
            if self.config.has_trios() {
                self.permits = Permits::new(Trios::ALL);
                self.out.save();
            }
        }
        // If that ruling reaches only members who then vanish, the next one must still outrank it.
        self.raise_term(Term(chosen_from + 1));
        true
    }

    /// The second phase. Returns whether this node is now in the ruling's era.
    pub fn rule(&mut self, now: Time, forced_recovery: ForcedRecovery) -> bool {
        self.now = now;
        let era = forced_recovery.era;
        if self.fenced_for == Some(era) {
            self.submit_to(forced_recovery);
        }
        self.era() == era
    }
}

impl Consensus {
    pub(super) fn halt(&mut self, halt: Halt) {
        if self.halted.is_none() {
            self.halted = Some(halt);
            self.resign("the cluster has halted");
            self.follow_nobody("the cluster has halted");
            self.out.save();
            self.out.tell(Event::Lost(halt.loss()));
        }
    }

    pub(super) fn spread_halt(&mut self, halt: Halt) {
        if self.repair.is_time_to_speak(self.now, self.config.election_timeout / 2) {
            self.config.peers().iter().for_each(|peer| self.note(peer, Note::Halt(halt)));
        }
    }

    /// Nodes of different eras tell each other of their rulings, and nothing else.
    pub(super) fn is_of_this_era(&mut self, from: Member, message: &Message) -> bool {
        match &message.body {
            Body::Note(Note::ForcedRecovery(Some(forced_recovery))) if forced_recovery.era > self.era() => {
                self.on_higher_ruling(forced_recovery, message.term)
            }
            Body::Note(Note::ForcedRecovery(_)) if message.era >= self.era() => {}
            _ if message.era == self.era() => return true,
            body => {
                // The ruling goes to the seat's address, so a newcomer must be seated before it can hear of it.
                if self.seats.admission(from, &message.claim) == Admission::Knock {
                    self.handle_knock(self.now, from, &message.claim.address);
                }
                self.note(from, Note::ForcedRecovery(self.forced_recovery.clone().map(Box::new)));
                // It has dropped what this node sent. A fetch is made again, since waiting it out is a refusal.
                if matches!(body, Body::Note(Note::ForcedRecovery(_)))
                    && self.repair.fetcher.was_sent(from).is_some()
                {
                    self.repair.fetcher.delivered(from);
                }
            }
        }
        false
    }

    /// Nobody has accepted the loss of what was written under a ruling that came after this one.
    fn on_higher_ruling(&mut self, forced_recovery: &ForcedRecovery, term: Term) {
        if self.report(None).ruling_in_use().is_some_and(|own| forced_recovery.outranks_later(own)) {
            self.halt(Halt::Diverged(self.log.commit().index));
            // The next ruling must outrank both.
            self.raise_term(term);
        } else {
            self.submit_to(forced_recovery.clone());
        }
    }

    /// Gives up what a newer ruling leaves out. A node that has run, fenced, since before the ruling was made
    /// has promised nothing in its era, and takes its chain. Any other may have, and forgotten: it recovers by R5.
    fn submit_to(&mut self, forced_recovery: ForcedRecovery) {
        if forced_recovery.era <= self.era() {
            return;
        }
        let (mark, head) = self.mark_and_head();
        let mark = if forced_recovery.admits(mark) { mark } else { EntryId::GENESIS };
        let head = if head.term < forced_recovery.era.term { AckBound::default() } else { head };
        self.standing = Standing::Unproven { mark, head, saved_head: head };
        self.follow_nobody("an operator has ruled on the history");
        (self.term, self.vote, self.halted) = (self.term.max(forced_recovery.era.term), Vote::Spent, None);
        self.permits = Permits::new(Trios::ALL);
        self.recovery = Some(Recovery::new(&mut self.rng, self.now));
        self.retention = Retention::new(self.now);
        self.forget_reported_losses();
        self.raise_seats(forced_recovery.seats.clone());
        self.new_stamp();
        self.out.tell(Event::Ruled { kept: forced_recovery.chain.end() });
        let (strays, checkpoints) = self.log.overrule(&forced_recovery);
        self.forced_recovery = Some(forced_recovery.clone());
        self.save_now();
        self.out.write(Write::SetAside(strays));
        checkpoints.into_iter().for_each(|at| self.out.write(Write::DeleteCheckpoint(at.index)));
        self.forget_inventory();
        if self.fenced_for.take() == Some(forced_recovery.era) {
            self.permits = Permits::new(Trios::default());
            self.recovery = Some(Recovery::with_target(&mut self.rng, self.now));
            self.adopt(forced_recovery.chain, forced_recovery.trim);
        }
    }

    /// A boot may find on the disk some of what the ruling gave up.
    pub(super) fn overrule_again(&mut self) {
        if let Some(forced_recovery) = &self.forced_recovery {
            let (_, checkpoints) = self.log.overrule(forced_recovery);
            checkpoints.into_iter().for_each(|at| self.out.write(Write::DeleteCheckpoint(at.index)));
        }
    }
}
