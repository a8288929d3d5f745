//! Leading: taking office, proposing, heartbeats, and handing over.

mod progress;
mod quorums;
mod replication;

use super::{Consensus, Role};
use crate::message::{Ack, Cargo, Fitness};
use crate::{Batch, EntryId, Event, Index, LeaderId, Member, Members, PerMember, Time};
use progress::Progress;

/// How much may be uncommitted, in slices.
const BACKLOG_SLICES: u64 = 8;

pub struct Leadership {
    leader_id: LeaderId,
    since: Time,
    followers: PerMember<Progress>,
    /// How far this node's own log is synced.
    synced: EntryId,
    /// The trio that it asks permits for, while no fourth node keeps up.
    trio: Option<Members>,
    trio_changes: u32,
    /// The newest entry of this reign that four nodes hold.
    wide: Option<Index>,
    /// The newest ticket handed out for reads, and whether any append has carried it yet.
    ticket: u64,
    ticket_sent: bool,
    heartbeat_at: Time,
    /// When followers are told of the commit, unless an append does it first.
    announce_at: Time,
    handover: Option<Handover>,
    /// It does not hand over of its own accord before this.
    stays_until: Time,
    /// A state that was loaded counts as such until then: it falls behind for a moment after a large commit.
    loaded_until: Time,
    /// The barred seats open once this entry is committed (R7).
    seats_open_at: Option<Index>,
}

#[derive(Clone, Copy)]
struct Handover {
    to: Member,
    until: Time,
}

impl Leadership {
    pub fn leader_id(&self) -> LeaderId {
        self.leader_id
    }

    pub fn since(&self) -> Time {
        self.since
    }

    pub fn deadline(&self) -> Time {
        let due = self.followers.0.iter().any(|follower| follower.due);
        if due { Time::ZERO } else { self.heartbeat_at.min(self.announce_at) }
    }

    pub fn forget_acks(&mut self) {
        self.followers.0.iter_mut().for_each(|follower| follower.ack = None);
    }

    /// Something has changed, so the cluster is no longer idle.
    pub fn wake_by(&mut self, at: Time) {
        self.heartbeat_at = self.heartbeat_at.min(at);
    }

    pub fn contact(&mut self, peers: Members) {
        peers.iter().for_each(|peer| self.followers[peer].due = true);
    }

    pub fn restart_moves(&mut self) {
        self.seats_open_at = None;
    }

    /// The oldest entries that live followers still need.
    pub fn needs(&self, alive: Members) -> impl Iterator<Item = EntryId> {
        alive.iter().map(|peer| self.followers[peer].sent)
    }
}

/// For the node.
impl Consensus {
    /// The reign in which this node may add to its log now, if any.
    pub fn may_propose(&self) -> Option<LeaderId> {
        let leadership = self.leadership().filter(|leadership| leadership.handover.is_none())?;
        let backlog = self.log.end().end - self.log.commit().end;
        let opened = self.log.end().leader_id == leadership.leader_id;
        // A commit index that is merely not yet known must not keep the opening entry out.
        (!opened || backlog < BACKLOG_SLICES * self.config.io_unit_bytes).then_some(leadership.leader_id)
    }

    /// Whether the protocol needs an entry, however empty: to open a reign, or to complete a move.
    pub fn needs_entry(&self) -> bool {
        self.leadership().is_some_and(|leadership| {
            let moving =
                leadership.seats_open_at.is_none() && !self.seats.barred(self.config.peers()).is_empty();
            moving || self.log.end().leader_id != leadership.leader_id
        })
    }

    pub fn propose(&mut self, now: Time, batch: Batch) {
        self.now = now;
        assert_eq!(Some(batch.range.leader_id()), self.may_propose());
        let moving = !self.seats.barred(self.config.peers()).is_empty();
        if let Role::Leader(leadership) = &mut self.role
            && moving
        {
            leadership.seats_open_at.get_or_insert(batch.range.last.index);
        }
        self.append(batch);
        self.config.peers().iter().for_each(|peer| self.replicate(peer));
    }

    /// Stops taking entries and asks `to`, or the fittest follower, to stand.
    pub fn transfer_leadership(&mut self, now: Time, to: Option<Member>) {
        self.now = now;
        let to = to
            .filter(|&to| self.config.peers().contains(to))
            .or_else(|| self.fittest().filter(|_| to.is_none()));
        if let (Role::Leader(leadership), Some(to)) = (&mut self.role, to) {
            leadership.handover = Some(Handover { to, until: now + self.config.election_timeout });
            leadership.stays_until = now + self.config.election_timeout * 5;
            leadership.followers[to].due = true;
        }
    }
}

impl Consensus {
    pub(super) fn leadership(&self) -> Option<&Leadership> {
        match &self.role {
            Role::Leader(leadership) => Some(leadership),
            _ => None,
        }
    }

    pub(super) fn take_office(&mut self, voters: Members, trio: Option<Members>) {
        assert!(self.is_serving(), "promise 4");
        let (end, now) = (self.log.end(), self.now);
        let mut followers = PerMember::<Progress>::default();
        for peer in self.config.peers().iter() {
            // A vote that is still on its way is no reason to ask for a trio.
            followers[peer] = Progress::new(end, now, voters.contains(peer) || voters.len() > 3);
        }
        self.role = Role::Leader(Box::new(Leadership {
            leader_id: LeaderId { term: self.term, nonce: self.rng.draw() },
            since: now,
            followers,
            synced: EntryId::GENESIS,
            trio: trio.filter(|_| voters.len() == 3),
            trio_changes: 0,
            wide: None,
            ticket: 0,
            ticket_sent: true,
            heartbeat_at: now,
            announce_at: Time::MAX,
            handover: None,
            stays_until: now + self.config.heartbeat_interval,
            loaded_until: now,
            seats_open_at: None,
        }));
        self.new_round();
        self.forget_reported_losses();
        self.out.tell(Event::Elected { term: self.term, voters });
    }

    pub(super) fn advance_leader(&mut self) {
        let (now, peers) = (self.now, self.config.peers());
        if self.leadership().is_some_and(|leadership| leadership.heartbeat_at <= now) {
            self.heartbeat();
        }
        let Role::Leader(leadership) = &mut self.role else { return };
        let announce = leadership.announce_at <= now;
        if announce {
            leadership.announce_at = Time::MAX;
        }
        leadership.ticket_sent |= peers.is_empty();
        for peer in peers.iter() {
            self.replicate(peer);
            if self.leadership().is_some_and(|leadership| leadership.followers[peer].due) {
                self.send_append(peer, Cargo::Nothing);
            } else if announce
                && self.heard_lately(peer)
                && let Some(news) = self.commit_news(peer)
            {
                self.out.send(peer, news);
            }
        }
    }

    fn heartbeat(&mut self) {
        let (now, config, patience) = (self.now, &self.config, self.patience());
        let interval = if self.is_idle() { config.election_timeout * 3 / 10 } else { self.strain.delay(now) };
        let Role::Leader(leadership) = &mut self.role else { return };
        leadership.heartbeat_at = now + interval.max(config.heartbeat_interval);
        leadership.handover.take_if(|handover| handover.until <= now);
        for peer in config.peers().iter() {
            let follower = &mut leadership.followers[peer];
            follower.due |= follower.sent_at + config.heartbeat_interval / 2 <= now;
        }
        // Its heartbeats would keep the followers that still hear it from electing one who can commit.
        let heard = |peer| leadership.followers[peer].was_heard_within(patience * 2, now);
        if config.peers().filter(heard).len() + 1 < config.majority() {
            self.resign("it has not heard from a majority");
            return self.stand_soon();
        }
        if self.fitness.loaded {
            leadership.loaded_until = now + config.election_timeout;
        }
        let (restless, loaded) = (leadership.stays_until <= now, now < leadership.loaded_until);
        let own = Fitness { loaded, ..self.own_fitness() };
        self.choose_trio();
        let fitter = |&peer: &Member| self.leadership().is_some_and(|l| l.followers[peer].fitness > own);
        if let Some(peer) = self.fittest().filter(fitter).filter(|_| restless) {
            self.transfer_leadership(now, Some(peer));
        }
    }

    /// Everyone is there and has everything, so a heartbeat's only job is to keep them from standing. Most of
    /// an idle node's cost is in waking for those.
    fn is_idle(&self) -> bool {
        self.leadership().is_some_and(|leadership| {
            let content = |ack: Ack| ack.upto == self.log.end() && ack.fitness.serving;
            let resting =
                self.alive(leadership).filter(|peer| leadership.followers[peer].ack.is_some_and(content));
            leadership.trio.is_none() && resting == self.config.peers()
        })
    }

    pub(super) fn alive(&self, leadership: &Leadership) -> Members {
        let patience = self.patience();
        let cut_off =
            |peer: Member| self.peers[peer].link == Some(false) && self.peers[peer].heard_at.is_none();
        let alive = |peer| !cut_off(peer) && leadership.followers[peer].was_heard_within(patience, self.now);
        self.config.peers().filter(alive)
    }

    fn fittest(&self) -> Option<Member> {
        let leadership = self.leadership()?;
        let ready = self.alive(leadership).filter(|peer| {
            let follower = &leadership.followers[peer];
            follower.fitness.serving && follower.lags_less_than(self.config.election_timeout / 2, self.now)
        });
        let in_trio = |peer: Member| leadership.trio.is_none_or(|trio| trio.contains(peer));
        ready.iter().max_by_key(|&peer| (leadership.followers[peer].fitness, in_trio(peer)))
    }
}
