//! R5: a node that cannot vouch for its own log asks its peers what it must hold.

use super::{Condition, Consensus, Standing};
use crate::durable::Vote;
use crate::message::Request;
use crate::permits::{Permits, Trios};
use crate::rounds::RecoveryId;
use crate::survey::{self, Answer, Verdict};
use crate::{
    AckBound, Chain, EntryId, Event, Grounds, Loss, Member, Members, Offset, PerMember, Rng, Seats, Term,
    Time,
};

pub struct Recovery {
    /// Kept across retries, so that peers change their stamps once.
    id: RecoveryId,
    /// `None` once the log is the target, and only its holes remain to be filled.
    survey: Option<Survey>,
    has_target: bool,
    /// It stands until there is a target, whoever goes away meanwhile.
    loss: Option<Loss>,
    waiting_for: Option<Members>,
    /// When the survey last gave a target.
    since: Time,
}

#[derive(Default)]
struct Survey {
    answers: PerMember<Option<Answer>>,
    highest_term: Term,
    ask_at: Time,
    /// When this round's first request went out. A round is renewed now and then, so that a peer that has
    /// gone away is waited for.
    began_at: Option<Time>,
    /// Answers are given at different moments, so a loss is reported only when two rounds agree on it.
    suspected: Option<Loss>,
}

impl Recovery {
    pub fn new(rng: &mut Rng, now: Time) -> Recovery {
        let (id, survey) = (RecoveryId::draw(rng), Some(Survey::default()));
        Recovery { id, survey, has_target: false, loss: None, waiting_for: None, since: now }
    }

    /// For a node that has been told its target.
    pub fn with_target(rng: &mut Rng, now: Time) -> Recovery {
        Recovery { survey: None, has_target: true, ..Recovery::new(rng, now) }
    }

    pub fn obstacle(&self) -> Option<Condition> {
        self.loss.map(Condition::Lost).or(self.waiting_for.map(Condition::Waiting))
    }

    pub fn forget_answers(&mut self) {
        if let Some(survey) = &mut self.survey {
            (survey.answers, survey.highest_term, survey.began_at) = Default::default();
        }
    }

    pub fn ask_at(&mut self, at: Time) {
        if let Some(survey) = &mut self.survey {
            survey.ask_at = at;
        }
    }
}

/// For the node.
impl Consensus {
    /// A boot does not search everywhere, and a read that failed may work now. So before a loss is reported,
    /// the node should open its disk afresh, search it thoroughly, and call `handle_second_look`.
    pub fn wants_second_look(&self) -> bool {
        self.repair.wants_second_look
    }

    /// The loss that this node's own survey has found.
    pub fn own_loss(&self) -> Option<Loss> {
        self.recovery.as_ref()?.loss.filter(|_| self.halted.is_none())
    }

    /// The most that this node may have acknowledged, if it is unproven. A proven one's memo says that.
    pub fn unproven_head(&self) -> Option<AckBound> {
        // Its head stops at a gap, since what is intact beyond that speaks for itself. But the disk may have dropped
        // the gap, and that may be damaged later. Once the node has refilled anything, it can no longer be told.
        let may_be_acknowledged = self.refilling == AckBound::default() && !self.config.trusts_gaps();
        let intact = self.log.intact().filter(|_| may_be_acknowledged).map(|range| AckBound::of(range.last));
        (!self.is_proven()).then(|| intact.fold(self.mark_and_head().1, AckBound::max))
    }

    /// The process has outlived its last opening of the disk, and knows that it acknowledged nothing past `known`.
    pub fn handle_known_head(&mut self, known: AckBound) {
        if let Standing::Unproven { mark, head, .. } = &mut self.standing {
            *head = (*head).min(known.max(AckBound::of(*mark)));
        }
    }

    /// This boot searched the disk thoroughly. A `loss` from before it stands until there is a target.
    pub fn handle_second_look(&mut self, loss: Option<Loss>) {
        self.repair.has_looked_again = true;
        if loss.is_some() && !self.is_serving() {
            let (rng, now) = (&mut self.rng, self.now);
            self.recovery.get_or_insert_with(|| Recovery::new(rng, now)).loss = loss;
        }
    }
}

impl Consensus {
    pub(super) fn mark_and_head(&self) -> (EntryId, AckBound) {
        match self.standing {
            Standing::Proven => (self.log.end(), AckBound::of(self.log.end())),
            Standing::Unproven { mark, head, .. } => (mark, head),
        }
    }

    pub(super) fn answer(&self) -> Answer {
        let (floor, head) = self.mark_and_head();
        let is_admitted = |&entry: &EntryId| {
            self.forced_recovery.as_ref().is_none_or(|forced_recovery| forced_recovery.admits(entry))
        };
        Answer {
            serving: self.is_serving().then(|| self.log.chain().clone()),
            mending: self.is_mending(),
            floor: floor.term_index(),
            // This is not saved until the seat moves, so that a start at a wrong address can be undone.
            head: if self.config.is_displaced(&self.seats) { AckBound::OPEN_ENDED } else { head },
            permits: self.permits.held(),
            holdings: self.log.holdings().clone(),
            unchained: self.log.unchained().clone(),
            searched_to: if self.log.is_anchored() { Offset::MAX } else { self.repair.searched_to },
            checkpoints: self.log.checkpoints().to_vec(),
            loaded: self.fitness.loaded,
            trim: self.log.trim(),
            proposed_trim: Some(self.proposed_trim).filter(is_admitted).unwrap_or_default(),
            commit: self.log.commit(),
            seats: self.seats.all(self.config.everyone()),
        }
    }

    /// Nobody has what this node lacks: it is time to ask whether it is needed at all.
    pub(super) fn on_repair_stalled(&mut self) {
        match &mut self.recovery {
            None => self.recovery = Some(Recovery::new(&mut self.rng, self.now)),
            Some(recovery) if recovery.survey.is_some() => return,
            Some(recovery) if self.now < recovery.since + self.config.election_timeout / 2 => return,
            Some(recovery) => recovery.survey = Some(Survey::default()),
        }
        self.out.tell(Event::Surveying);
        self.new_round();
    }

    /// R7: another machine may have made any promise for this member since this disk last spoke for it.
    pub(super) fn on_own_seat_moved(&mut self) {
        let (mark, head) = (self.mark_and_head().0, AckBound::OPEN_ENDED);
        self.standing = Standing::Unproven { mark, head, saved_head: head };
        self.permits = Permits::new(Trios::ALL);
        self.recovery = Some(Recovery::new(&mut self.rng, self.now));
        self.quiet_until = self.now + self.config.fsync_window;
        self.resign("its seat has moved");
        self.new_stamp();
    }

    pub(super) fn is_surveying(&self) -> bool {
        self.recovery.as_ref().is_some_and(|recovery| recovery.survey.is_some())
    }

    pub(super) fn advance_recovery(&mut self) {
        if let Some(halt) = self.halted {
            return self.spread_halt(halt);
        }
        let Some(recovery) = &self.recovery else { return };
        if self.is_serving() {
            // R2: it was proven all along, and its holes are filled.
            self.recovery = None;
            self.begin_to_serve();
        } else if recovery.has_target && self.log.is_whole() && self.quiet_until <= self.now {
            self.finish_recovery();
        } else if recovery.survey.is_some() {
            self.advance_survey();
        }
    }

    fn advance_survey(&mut self) {
        let (now, heartbeat, timeout) = (self.now, self.beat(), self.patience());
        if self
            .survey()
            .and_then(|survey| survey.began_at)
            .is_some_and(|began_at| began_at + timeout * 3 <= now)
        {
            self.new_round();
        }
        let Some(Recovery { id, loss, survey: Some(survey), .. }) = &mut self.recovery else { return };
        survey.began_at.get_or_insert(now);
        if survey.ask_at <= now {
            // Those who have answered are asked again too: they may be serving by now.
            survey.ask_at = now + heartbeat;
            let request = Request::Survey { recovery: *id, loss: *loss };
            self.config.peers().iter().for_each(|peer| self.request(peer, request.clone()));
            self.decide();
        }
    }

    fn survey(&mut self) -> Option<&mut Survey> {
        self.recovery.as_mut()?.survey.as_mut()
    }

    pub(super) fn on_answer(&mut self, from: Member, term: Term, answer: Answer) {
        let round = self.rounds.round();
        self.raise_seats(answer.seats.clone());
        self.recognise(&answer.checkpoints);
        self.reconsider_refusals(from, &answer);
        if answer.serving.is_none() && self.is_proven() {
            self.consider_checkpoints(term, &answer.checkpoints);
        }
        let current = round == self.rounds.round() && self.halted.is_none();
        if let Some(survey) = self.survey().filter(|_| current) {
            survey.answers[from] = Some(answer);
            survey.highest_term = survey.highest_term.max(term);
            self.decide();
        }
    }

    fn decide(&mut self) {
        let (own, now) = (self.answer(), self.now);
        // A second look opens the disk afresh, and so costs the node its target.
        let may_look_again = !self.repair.has_looked_again && !self.is_progressing();
        let Some(recovery) = self.recovery.as_mut().filter(|_| own.serving.is_none()) else { return };
        let Some(survey) = &mut recovery.survey else { return };
        survey.answers[self.config.me] = Some(own);
        let verdict = survey::decide(&self.config, &survey.answers);
        let manifests = match verdict {
            Verdict::Lost(_) => survey::manifests_to_fetch(self.config.me, &survey.answers),
            _ => Vec::new(),
        };
        match verdict {
            Verdict::Target { chain, grounds } => self.take_target(chain, grounds),
            Verdict::Lost(loss) if recovery.loss == Some(loss) => {}
            Verdict::Lost(loss) if survey.suspected.replace(loss) == Some(loss) => {
                (recovery.loss, survey.ask_at) = (Some(loss), now);
                self.out.tell(Event::Lost(loss));
            }
            Verdict::Lost(_) => self.new_round(),
            // Replies get a moment to arrive before anyone is named.
            Verdict::Doubtful(members) if members.contains(self.config.me) && may_look_again => {
                self.repair.wants_second_look = true;
            }
            Verdict::Waiting(members) | Verdict::Doubtful(members) => {
                let settled =
                    survey.began_at.is_some_and(|at| at + self.config.heartbeat_interval * 3 <= now);
                if settled
                    && recovery.loss.is_none()
                    && recovery.waiting_for.replace(members) != Some(members)
                {
                    self.out.tell(Event::Waiting(members));
                }
            }
        }
        if !manifests.is_empty() {
            self.fetch_manifests(manifests);
        }
    }

    /// Steps 1 and 2. Step 3 is ordinary repair.
    fn take_target(&mut self, target: Chain, grounds: Grounds) {
        let Some(recovery) = &mut self.recovery else { return };
        let Some(survey) = recovery.survey.take() else { return };
        (recovery.loss, recovery.waiting_for, recovery.since) = (None, None, self.now);
        recovery.has_target = true;
        let (mark, head) = self.mark_and_head();
        self.standing = Standing::Unproven { mark, head, saved_head: head };
        self.raise_term_quietly(survey.highest_term);
        self.vote = Vote::Spent;
        self.forget_reported_losses();
        self.out.tell(Event::Decided { target: target.end(), grounds });
        if self.adopt(target, survey::highest_trim(&survey.answers)) {
            survey.answers.0.iter().flatten().for_each(|answer| self.learn_commit(answer.commit));
            if let Grounds::Witnesses(witnesses) = grounds {
                self.foresee_trio(witnesses);
            }
            self.repair.restart(self.now);
            self.advance_repair();
            self.advance_recovery();
        }
    }

    /// Raises the term of a node that acknowledges nothing, without making it forget a leader of that term.
    pub(super) fn raise_term_quietly(&mut self, term: Term) {
        if self.leader().is_some_and(|(leader, leader_id)| leader != self.config.me && leader_id.term >= term)
        {
            if term > self.term {
                (self.term, self.vote) = (term, Vote::Free);
                self.out.save();
            }
        } else {
            self.raise_term(term);
        }
    }

    /// Step 4.
    fn finish_recovery(&mut self) {
        (self.standing, self.recovery, self.refilling) = (Standing::Proven, None, AckBound::default());
        if !self.seats.is_known(self.config.me) {
            // Every copy of the seats is gone, so each member is taken to be where it is.
            self.raise_seats(vec![(self.config.me, Seats::first(&self.config.address))]);
        }
        self.owe_everything();
        self.repair.fetcher.rest();
        self.out.save();
        self.out.tell(Event::Recovered(self.log.end()));
        self.begin_to_serve();
    }
}
