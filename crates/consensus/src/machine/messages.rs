//! The way in and out for every message: who may speak, R4's stamps and rounds, and which concern hears what.

use super::{Consensus, Role};
use crate::message::{Body, Note, Reply, Request};
use crate::rounds::Round;
use crate::{Member, Members, Message, Term, Time};

impl Consensus {
    /// Any entries in the message must have been verified.
    pub fn handle_message(&mut self, now: Time, from: Member, message: Message) {
        self.now = now;
        if !self.config.peers().contains(from)
            || !self.is_of_this_era(from, &message)
            || !self.admit(from, &message)
        {
            return;
        }
        self.peers[from].heard_at = Some(now);
        self.peers[from].seat_used_at = Some(now);
        self.raise_seats(message.moves);
        match message.body {
            Body::Request { round, stamp, request } => {
                if let Request::Survey { recovery, .. } = request
                    && self.rounds.learn_recovery(from, recovery)
                {
                    self.new_stamp();
                }
                if stamp != self.rounds.stamp() {
                    return self.send(from, Body::Stale(self.rounds.stamp()));
                }
                if let Some(reply) = self.on_request(from, message.term, request) {
                    self.reply(from, round, reply);
                }
            }
            Body::Stale(stamp) if self.rounds.learn_stamp(from, stamp) => self.new_round(),
            Body::Reply { round, reply } if round == self.rounds.round() => {
                self.on_reply(from, message.term, reply);
            }
            Body::Stale(_) | Body::Reply { .. } => {}
            Body::Note(note) => self.on_note(from, message.term, note),
        }
    }

    fn on_request(&mut self, from: Member, term: Term, request: Request) -> Option<Reply> {
        match request {
            // A disk that has just moved could forget having been here, so it does not answer yet (R6).
            Request::Survey { .. } if !self.is_proven() && self.now < self.quiet_until => None,
            Request::Survey { loss, .. } => {
                self.peers[from].loss = loss.map(|loss| (loss, self.now + self.config.election_timeout * 3));
                Some(Reply::Answer(Box::new(self.answer())))
            }
            _ if self.halted.is_some() => None,
            Request::Append(append) => self.on_append(from, term, *append),
            // Promise 4. Such a node is silent rather than negative, so that a trio is asked for at once.
            _ if !self.is_serving() => None,
            Request::Vote(canvass) => Some(self.on_vote(from, term, canvass)),
            Request::Succeed { trio } => {
                if term == self.term && self.leader().is_some_and(|(leader, _)| leader == from) {
                    self.stand(trio);
                }
                None
            }
        }
    }

    fn on_reply(&mut self, from: Member, term: Term, reply: Reply) {
        match reply {
            Reply::Answer(answer) => self.on_answer(from, term, *answer),
            _ if matches!(self.role, Role::Follower(_)) => {}
            _ if term > self.term => {
                self.resign("a peer has a higher term");
                self.raise_term(term);
                self.stand_soon();
            }
            Reply::Granted { poll, permit } => self.on_granted(from, poll, permit),
            Reply::Denied { poll } => self.on_denied(from, poll),
            Reply::Ack(ack) => self.on_ack(from, ack),
            Reply::Mismatch { attempt, chain } => self.on_mismatch(from, attempt, &chain),
        }
    }

    fn on_note(&mut self, from: Member, term: Term, note: Note) {
        match note {
            // In a lower term than the sender's, this node could still be led by one who lacks the entry.
            Note::Commit(commit) if term <= self.term && self.is_acknowledging() => self.learn_commit(commit),
            Note::Resigned if term >= self.term => self.on_leader_gone(from),
            Note::Commit(_) | Note::Resigned | Note::Seats(_) | Note::ForcedRecovery(_) => {}
            Note::Serving => self.ask_for_votes(),
            Note::Trio(trio) => self.on_trio_foreseen(trio),
            Note::Knock { member, address }
                if self.leadership().is_some() && self.config.peers().contains(member) =>
            {
                self.handle_knock(self.now, member, &address)
            }
            Note::Knock { .. } => {}
            Note::Halt(halt) => self.halt(halt),
            Note::Fetch { request, pin, urgent } => self.on_fetch(from, request, pin, urgent),
            Note::Fetched(response) => self.on_fetched(from, response),
            Note::Refused { request, offer } => self.on_refused(from, term, &request, offer),
        }
    }

    pub(super) fn new_stamp(&mut self) {
        self.rounds.draw_stamp(&mut self.rng);
        self.new_round();
    }

    /// R4: forgets all votes, acknowledgements and answers, and asks again.
    pub(super) fn new_round(&mut self) {
        self.rounds.draw_round(&mut self.rng);
        match &mut self.role {
            Role::Follower(_) => {}
            Role::Candidate(campaign) => campaign.forget_votes(),
            Role::Leader(leadership) => leadership.forget_acks(),
        }
        if let Some(recovery) = &mut self.recovery {
            recovery.forget_answers();
        }
        self.ask_again(self.config.peers());
    }

    /// Has the next `advance` repeat to `peers` whatever this node wants of them.
    pub(super) fn ask_again(&mut self, peers: Members) {
        match &mut self.role {
            Role::Follower(_) => {}
            Role::Candidate(campaign) => campaign.ask_at(self.now),
            Role::Leader(leadership) => {
                leadership.contact(peers);
                leadership.wake_by(self.now + self.config.heartbeat_interval);
            }
        }
        if let Some(recovery) = &mut self.recovery {
            recovery.ask_at(self.now);
        }
    }

    pub(super) fn request(&mut self, to: Member, request: Request) {
        self.send(to, Body::Request { round: self.rounds.round(), stamp: self.rounds.stamp_of(to), request });
    }

    fn reply(&mut self, to: Member, round: Round, reply: Reply) {
        self.send(to, Body::Reply { round, reply });
    }

    pub(super) fn note(&mut self, to: Member, note: Note) {
        self.send(to, Body::Note(note));
    }

    fn send(&mut self, to: Member, body: Body) {
        self.out.send(to, self.message(body));
    }

    pub(super) fn message(&self, body: Body) -> Message {
        Message {
            claim: self.seats.claim(self.config.me, &self.config.address),
            moves: self.seats.moves(self.config.everyone()),
            era: self.era(),
            term: self.term,
            body,
        }
    }
}
