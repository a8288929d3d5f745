//! What every part of consensus borrows: the settings, the clock, the log, the hard state and the outbox.
//!
//! The methods here are the steps that touch two of those at once, such as appending to the log and queueing the write.
//! They decide nothing. `disk` has those that write.

mod disk;
mod lag;
mod outbox;
mod peers;
mod schedule;

pub(crate) use lag::LocalLag;

use crate::hard_state::HardStateWriter;
use crate::message::{Body, Fitness, Note, Request};
use crate::nonces::Nonces;
use crate::seats::Seat;
use crate::{Config, Event, HardState, Index, Log, Member, Members, Message, Rng, Term, Time};
use outbox::Outbox;
use peers::Peers;
use schedule::SaveSchedule;
use std::time::Duration;

pub(crate) struct Context {
    pub config: Config,
    /// The time of the input that is being handled.
    pub now: Time,
    pub rng: Rng,
    pub hard: HardStateWriter,
    pub log: Log,
    pub out: Outbox,
    pub schedule: SaveSchedule,
    pub nonces: Nonces,
    pub peers: Peers,
    pub lag: LocalLag,
    /// What the node around consensus says of itself. `serving` is filled in when it is sent.
    pub fitness: Fitness,
}

impl Context {
    pub fn new(config: Config, now: Time, rng: Rng, hard: HardState, log: Log) -> Context {
        let (hard, schedule) = (HardStateWriter::new(hard), SaveSchedule::new(now));
        let (out, nonces, peers, lag, fitness) = Default::default();
        Context { config, now, rng, hard, log, out, schedule, nonces, peers, lag, fitness }
    }

    pub fn term(&self) -> Term {
        self.hard.term()
    }

    pub fn is_halted(&self) -> bool {
        self.hard.halted().is_some()
    }

    /// How long a peer may be silent or behind before it is given up: the election timeout, or longer if this node has
    /// been late itself.
    pub fn patience(&self) -> Duration {
        self.lag.allowance(self.now).max(self.config.election_timeout)
    }

    /// How often to repeat a request. There is no use in asking faster than the machine can answer.
    pub fn retry_interval(&self) -> Duration {
        self.lag.delay(self.now).max(self.config.heartbeat_interval)
    }

    /// Raft's randomised election timeout, from now.
    pub fn election_deadline(&mut self) -> Time {
        let patience = self.patience();
        self.now + patience + self.rng.up_to(patience / 2)
    }

    pub fn heard_lately(&self, peer: Member) -> bool {
        self.peers.heard_at(peer).is_some_and(|at| self.now < at + self.config.election_timeout)
    }

    /// The peers that this node is connected to, or has heard from lately.
    pub fn reachable(&self) -> Members {
        self.config.peers().filter(|peer| self.peers.is_linked(peer) || self.heard_lately(peer))
    }

    /// R3: records a permit for `trio`, if this node is in it. Returns it once it has aged.
    pub fn aged_permit(&mut self, trio: Option<Members>) -> Option<Members> {
        let trio = trio.filter(|trio| trio.len() == 3 && trio.contains(self.config.me))?;
        self.hard.record_permit(trio, self.now).then_some(trio)
    }

    /// As `aged_permit`, for a promise that reaches `upto`. A vote reaches index 0.
    pub fn use_permit(&mut self, trio: Option<Members>, upto: Index) -> Option<Members> {
        let trio = self.aged_permit(trio)?;
        self.hard.owe(upto);
        Some(trio)
    }

    /// R3: the leader asks for `trio`, and four nodes hold its entry `on_four`. Once it needs no trio, and four nodes
    /// hold all that this one promised under a permit, the permits hide nothing and are dropped.
    pub fn release_permits(&mut self, trio: Option<Members>, on_four: Option<Index>) {
        if let (None, Some(index)) = (trio, on_four) {
            self.hard.release_permits(index, self.now);
        }
    }

    /// R7. Returns whether the seat rose.
    pub fn raise_seat(&mut self, member: Member, seat: Seat) -> bool {
        let moved_before = self.hard.seats().moved_to(member).map(String::from);
        let rose = self.config.everyone().contains(member) && self.hard.raise_seat(member, seat);
        if let Some(address) = self.hard.seats().moved_to(member)
            && moved_before.as_deref() != Some(address)
        {
            self.out.tell(Event::Moved { member, address: address.into() });
        }
        rose
    }

    /// R4: the caller must discard the replies that it has.
    pub fn begin_round(&mut self) {
        self.nonces.draw_round(&mut self.rng);
    }

    pub fn request(&mut self, to: Member, request: Request) {
        self.send(to, Body::Request { round: self.nonces.round(), receiver: self.nonces.of(to), request });
    }

    pub fn note(&mut self, to: Member, note: Note) {
        self.send(to, Body::Note(note));
    }

    pub fn note_to_all(&mut self, note: Note) {
        self.config.peers().iter().for_each(|peer| self.note(peer, note.clone()));
    }

    pub fn send(&mut self, to: Member, body: Body) {
        self.out.send(to, self.message(body));
    }

    pub fn message(&self, body: Body) -> Message {
        let seats = self.hard.seats();
        Message {
            claim: seats.claim(self.config.me, &self.config.address),
            moves: seats.moves(self.config.everyone()),
            era: self.hard.era(),
            term: self.term(),
            body,
        }
    }
}
