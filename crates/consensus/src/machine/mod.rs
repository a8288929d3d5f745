//! The protocol's state machine. This file has its state, its clock and what it tells of itself; each of the
//! others has one concern.

mod boot;
mod election;
mod era;
mod follower;
mod inventory;
mod leader;
mod messages;
mod outbox;
mod recovery;
mod repair;
mod retention;
mod seating;
mod source;
mod trios;

use crate::durable::{Halt, Vote};
use crate::message::Fitness;
use crate::permits::Permits;
use crate::rounds::Rounds;
use crate::ruling::Inventory;
use crate::strain::Strain;
use crate::{
    AckBound, Config, EntryId, EntryRange, ForcedRecovery, LeaderId, Log, Loss, Member, Members, PerMember,
    Rng, Seats, Term, Time,
};
use election::Campaign;
use leader::Leadership;
use outbox::Outbox;
use recovery::Recovery;
use repair::Repair;
use retention::Retention;
use std::time::Duration;

pub struct Consensus {
    config: Config,
    now: Time,
    rng: Rng,

    term: Term,
    vote: Vote,
    permits: Permits,
    seats: Seats,
    halted: Option<Halt>,
    /// The era that `caulk recover` last fenced this node for. It lapses at a boot, as a promise might.
    fenced_for: Option<LeaderId>,
    inventory: Inventory,
    forced_recovery: Option<ForcedRecovery>,
    log: Log,

    standing: Standing,
    /// The end of the chain that it last adopted while it was unproven: see [`crate::Metadata::refilling`].
    refilling: AckBound,
    /// See [`crate::Metadata::term_may_be_old`].
    term_may_be_old: bool,
    /// See [`crate::Found::trim`].
    proposed_trim: EntryId,
    /// See [`crate::Found::ruined_next`].
    ruined_next: Option<EntryRange>,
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
        mark: EntryId,
        head: AckBound,
        /// As much of the head as the log itself will not show at the next boot. The rest may have come from
        /// a read error that passes.
        saved_head: AckBound,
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
    leader: Option<(Member, LeaderId, Time)>,
    /// When to give up on it and, if serving, to stand.
    until: Time,
}

#[derive(Debug, Default)]
struct Peer {
    link: Option<bool>,
    /// The newest of its choices of a trio, as leader, that this node has seen.
    trio_changes: (LeaderId, u32),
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
    /// A hint that the connection to `peer` was made or broke. Only speed depends on it.
    pub fn handle_link(&mut self, now: Time, peer: Member, up: bool) {
        self.now = now;
        self.peers[peer].link = Some(up);
        if up {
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

    pub fn leader(&self) -> Option<(Member, LeaderId)> {
        match &self.role {
            Role::Leader(leadership) => Some((self.config.me, leadership.leader_id())),
            Role::Follower(following) => following.leader.map(|(leader, leader_id, _)| (leader, leader_id)),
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

    fn heard_lately(&self, peer: Member) -> bool {
        self.peers[peer].heard_at.is_some_and(|at| self.now < at + self.config.election_timeout)
    }

    fn is_acknowledging(&self) -> bool {
        self.is_proven() && self.recovery.is_none()
    }

    fn raise_term(&mut self, term: Term) {
        if term > self.term {
            self.follow_nobody("a higher term has begun");
            (self.term, self.vote) = (term, Vote::Free);
            self.out.save();
        }
    }

    fn learn_commit(&mut self, commit: EntryId) {
        if self.log.learn_commit(commit) {
            self.retention.mark_is_stale(self.now);
        }
    }
}
