//! The protocol's state machine. This file has its state and its inputs and outputs; each of the others
//! has one concern.

mod boot;
mod election;
mod era;
mod follower;
mod inventory;
mod leader;
mod outbox;
mod recovery;
mod repair;
mod retention;
mod source;
mod trios;

use crate::durable::{Halt, Vote};
use crate::message::{Body, Fitness, Note, Reply, Request};
use crate::permits::{Drops, Permits};
use crate::rounds::{Round, Rounds};
use crate::ruling::Inventory;
use crate::seats::{Admission, Moves};
use crate::stays::{Presence, Stays};
use crate::strain::Strain;
use crate::{
    Config, Event, Head, Identity, Log, Loss, Member, Members, Message, PerMember, Reign, Rng, Ruling, Seats,
    Term, Time,
};
use election::Campaign;
use leader::Leadership;
use outbox::Outbox;
use recovery::Recovery;
use repair::Repair;
use retention::Retention;
use std::time::Duration;
use trios::FreshDrop;

pub struct Consensus {
    config: Config,
    now: Time,
    rng: Rng,

    term: Term,
    vote: Vote,
    permits: Permits,
    drops: PerMember<Drops>,
    fresh_drop: Option<FreshDrop>,
    seats: Seats,
    stays: Stays,
    halted: Option<Halt>,
    /// The era that `caulk recover` last fenced this node for. It lapses at a boot, as a promise might.
    fenced_for: Option<Reign>,
    inventory: Inventory,
    ruling: Option<Ruling>,
    log: Log,

    standing: Standing,
    /// The end of the chain that it last adopted while it was unproven: see [`crate::Record::refilling`].
    refilling: Head,
    /// See [`crate::Record::term_may_be_old`].
    term_may_be_old: bool,
    role: Role,
    rounds: Rounds,
    /// Set from the first survey until the node serves again. Meanwhile it acknowledges nothing.
    recovery: Option<Recovery>,
    /// No recovery ends before this, whatever begins it anew: the disk or the seat has moved (R6, R7).
    quiet_until: Time,
    repair: Repair,
    retention: Retention,
    peers: PerMember<Peer>,
    strain: Strain,
    /// What the node around this machine says of itself. `serving` is filled in when it is sent.
    fitness: Fitness,
    out: Outbox,
}

/// R1.
#[derive(Clone, Copy, Debug)]
enum Standing {
    /// The node answers for its whole chain, and its mark is simply the chain's end.
    Proven,
    /// It may have forgotten promises. Its mark and its head are all that it can say of them.
    Unproven {
        mark: Identity,
        head: Head,
        /// As much of the head as the log itself will not show at the next boot. The rest may have come from
        /// a read error that passes.
        saved_head: Head,
    },
}

/// Only a serving node can be anything but a follower.
enum Role {
    Follower(Following),
    Candidate(Campaign),
    Leader(Box<Leadership>),
}

#[derive(Clone, Copy, Debug)]
struct Following {
    /// The leader, and when it was last heard.
    leader: Option<(Member, Reign, Time)>,
    /// When to give up on it and, if serving, to stand.
    until: Time,
}

#[derive(Debug, Default)]
struct Peer {
    link: Option<bool>,
    /// The newest of its choices of a trio, as leader, that this node has seen.
    trio_changes: (Reign, u32),
    heard_at: Option<Time>,
    /// Unlike `heard_at`, this outlasts a broken link. A newcomer's call breaks the link to the seat's holder.
    seat_used_at: Option<Time>,
    /// The address that is knocking for its seat, since when, and when it last did.
    knock: Option<(String, Time, Time)>,
    /// A loss that the peer reports, and until when to believe it.
    loss: Option<(Loss, Time)>,
}

/// The `state` of `/status`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Serving,
    Repairing,
    Recovering,
    Waiting(Members),
    Lost(Loss),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoleName {
    Follower,
    Candidate,
    Leader,
}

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
                self.hear(from, message.presence);
                if let Some(reply) = self.on_request(from, message.term, request) {
                    self.reply(from, round, reply);
                }
            }
            Body::Stale(stamp) if self.rounds.learn_stamp(from, stamp) => self.new_round(),
            Body::Reply { round, reply } if round == self.rounds.round() => {
                self.hear(from, message.presence);
                self.on_reply(from, message.term, reply);
            }
            Body::Stale(_) | Body::Reply { .. } => {}
            Body::Note(note) => self.on_note(from, message.term, note),
        }
    }

    /// A hint that the connection to `peer` was made or broke. Only speed depends on it.
    pub fn handle_link(&mut self, now: Time, peer: Member, up: bool) {
        self.now = now;
        self.peers[peer].link = Some(up);
        if up {
            self.tell_of_own_drops(Members::default().with(peer), false);
            self.ask_again(Members::default().with(peer));
            self.repair.fetcher.forget_refusals(Members::default().with(peer));
        } else {
            self.peers[peer].heard_at = None;
            self.on_leader_gone(peer);
            if let Role::Leader(leadership) = &mut self.role {
                leadership.wake_by(now + self.config.heartbeat_interval / 4);
            }
            self.repair.fetcher.refused(peer, now);
        }
    }

    /// Acts on the time and on all that was handed in. Call it before polling.
    pub fn advance(&mut self, now: Time) {
        self.now = now;
        self.strain.woke(now, &self.config);
        self.advance_repair();
        self.advance_recovery();
        match self.role {
            Role::Follower(_) => self.advance_follower(),
            Role::Candidate(_) => self.advance_campaign(),
            Role::Leader(_) => self.advance_leader(),
        }
        self.advance_retention();
        self.strain.sleeps_until(self.deadline().max(now));
    }

    pub fn deadline(&self) -> Time {
        let role = match &self.role {
            Role::Follower(following) => following.until,
            Role::Candidate(campaign) => campaign.deadline(),
            Role::Leader(leadership) => leadership.deadline(),
        };
        let mending = if self.is_serving() { Time::MAX } else { self.now + self.beat() / 2 };
        role.min(mending).min(self.retention.deadline())
    }

    /// Whether the state is loaded and the disk has room: a leader should have both.
    pub fn set_fitness(&mut self, loaded: bool, has_room: bool) {
        self.fitness = Fitness { loaded, has_room, serving: false };
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    pub fn seats(&self) -> &Seats {
        &self.seats
    }

    pub fn is_proven(&self) -> bool {
        matches!(self.standing, Standing::Proven)
    }

    pub fn is_serving(&self) -> bool {
        self.is_proven() && self.log.is_whole() && self.halted.is_none()
    }

    pub fn role(&self) -> RoleName {
        match &self.role {
            Role::Leader(_) => RoleName::Leader,
            Role::Candidate(campaign) if !campaign.is_poll() => RoleName::Candidate,
            _ => RoleName::Follower,
        }
    }

    pub fn leader(&self) -> Option<(Member, Reign)> {
        match &self.role {
            Role::Leader(leadership) => Some((self.config.me, leadership.reign())),
            Role::Follower(following) => following.leader.map(|(leader, reign, _)| (leader, reign)),
            Role::Candidate(_) => None,
        }
    }

    pub fn condition(&self) -> Condition {
        if let Some(halt) = self.halted {
            return Condition::Lost(halt.loss());
        }
        let reported = self.peers.0.iter().filter_map(|peer| peer.loss).find(|&(_, until)| self.now < until);
        match (self.recovery.as_ref().and_then(Recovery::obstacle), reported) {
            (Some(obstacle), _) => obstacle,
            // A quorum that has agreed to an election is newer evidence than any peer's report.
            (None, Some((loss, _))) if self.leader().is_none() && self.role() == RoleName::Follower => {
                Condition::Lost(loss)
            }
            _ if self.is_serving() => Condition::Serving,
            _ if self.is_proven() => Condition::Repairing,
            _ => Condition::Recovering,
        }
    }

    /// The peers that this node is connected to, or has heard from lately.
    pub fn reachable(&self) -> Members {
        self.config.peers().filter(|peer| self.peers[peer].link == Some(true) || self.heard_lately(peer))
    }

    /// A target or a leader is newer evidence than a peer's report of loss. One that still holds is repeated.
    fn forget_reported_losses(&mut self) {
        self.peers.0.iter_mut().for_each(|peer| peer.loss = None);
    }

    /// How long a peer may be silent or behind before it is given up: the election timeout, unless strained.
    fn patience(&self) -> Duration {
        self.strain.patience(self.now).max(self.config.election_timeout)
    }

    /// How often to repeat a request. There is no use in asking faster than the machine can answer.
    fn beat(&self) -> Duration {
        self.strain.delay(self.now).max(self.config.heartbeat_interval)
    }

    /// R6. Only for a message with the right stamp or round: any other may be from a stay that has ended.
    fn hear(&mut self, peer: Member, presence: Presence) {
        if self.stays.hear(peer, presence) {
            self.out.remember();
        }
    }

    fn heard_lately(&self, peer: Member) -> bool {
        self.peers[peer].heard_at.is_some_and(|at| self.now < at + self.config.election_timeout)
    }

    fn on_request(&mut self, from: Member, term: Term, request: Request) -> Option<Reply> {
        match request {
            // A disk that has just moved could forget having been here, and with that what it has heard (R6).
            Request::Survey { .. } if !self.is_proven() && self.now < self.quiet_until => None,
            Request::Survey { loss, .. } => {
                self.peers[from].loss = loss.map(|loss| (loss, self.now + self.config.election_timeout * 3));
                self.remind_of_drops(from);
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
            Note::Commit(_) | Note::Resigned | Note::Seats(_) | Note::Ruling(_) => {}
            Note::Serving => self.ask_for_votes(),
            Note::Trio(trio) => self.on_trio_foreseen(trio),
            Note::Dropped { member, drops, confirm } => self.on_dropped(from, member, drops, confirm),
            Note::Knock { member, address }
                if self.leadership().is_some() && self.config.peers().contains(member) =>
            {
                self.handle_knock(self.now, member, &address)
            }
            Note::Knock { .. } => {}
            Note::Halt(halt) => self.halt(halt),
            Note::Fetch { want, pin, urgent } => self.on_fetch(from, want, pin, urgent),
            Note::Fetched(goods) => self.on_fetched(from, goods),
            Note::Refused { want, offer } => self.on_refused(from, term, &want, offer),
        }
    }

    fn is_acknowledging(&self) -> bool {
        self.is_proven() && self.recovery.is_none()
    }

    /// R7: whether the sender has the seat of the member that it speaks for.
    fn admit(&mut self, from: Member, message: &Message) -> bool {
        if let Body::Note(Note::Seats(seats)) = &message.body {
            self.raise_seats(seats.clone());
        }
        let mut admission = self.seats.admission(from, &message.claim);
        if admission != Admission::Admit || !self.seats.is_known(from) {
            self.raise_seats(Seats::claimed(&message.claim).map(|seat| (from, seat)).into_iter().collect());
            admission = self.seats.admission(from, &message.claim);
        }
        match admission {
            Admission::Inform if !matches!(message.body, Body::Note(Note::Seats(_))) => {
                self.note(from, Note::Seats(self.seats.all(self.config.everyone())));
            }
            Admission::Knock => self.handle_knock(self.now, from, &message.claim.address),
            _ => {}
        }
        admission == Admission::Admit
    }

    fn raise_seats(&mut self, seats: Moves) {
        for (member, seat) in seats {
            // A machine that has been replaced keeps its old claim, and is refused. With none it would knock.
            if member == self.config.me && self.seats.takes_away(member, &self.config.address, &seat) {
                continue;
            }
            let moved_before = self.seats.moved_to(member).map(String::from);
            let changes_hands = self.seats.changes_hands(member, &seat);
            if !self.config.everyone().contains(member) || !self.seats.raise(member, seat) {
                continue;
            }
            self.out.save();
            if member == self.config.me && changes_hands {
                self.on_own_seat_moved();
            }
            let Some(address) = self.seats.moved_to(member) else { continue };
            if moved_before.as_deref() != Some(address) {
                self.out.tell(Event::Moved { member, address: address.into() });
            }
            // Whatever the old holder said is void.
            self.new_round();
            if let Role::Leader(leadership) = &mut self.role {
                leadership.restart_moves();
            }
        }
    }

    fn raise_term(&mut self, term: Term) {
        if term > self.term {
            self.follow_nobody("a higher term has begun");
            (self.term, self.vote) = (term, Vote::Free);
            self.out.save();
        }
    }

    fn learn_commit(&mut self, commit: Identity) {
        if self.log.learn_commit(commit) {
            self.retention.mark_is_stale(self.now);
        }
    }

    fn new_stamp(&mut self) {
        self.rounds.draw_stamp(&mut self.rng);
        self.new_round();
    }

    /// R4: forgets all votes, acknowledgements and answers, and asks again.
    fn new_round(&mut self) {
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
    fn ask_again(&mut self, peers: Members) {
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

    fn request(&mut self, to: Member, request: Request) {
        self.send(to, Body::Request { round: self.rounds.round(), stamp: self.rounds.stamp_of(to), request });
    }

    fn reply(&mut self, to: Member, round: Round, reply: Reply) {
        self.send(to, Body::Reply { round, reply });
    }

    fn note(&mut self, to: Member, note: Note) {
        self.send(to, Body::Note(note));
    }

    fn send(&mut self, to: Member, body: Body) {
        self.out.send(to, self.message(body));
    }

    fn message(&self, body: Body) -> Message {
        Message {
            claim: self.seats.claim(self.config.me, &self.config.address),
            moves: self.seats.moves(self.config.everyone()),
            presence: self.stays.presence(),
            era: self.era(),
            term: self.term,
            body,
        }
    }
}
