//! Leading: proposing, heartbeats, and transferring the leadership.
//!
//! `replication` gets the log to each follower, and `quorums` works out what their acknowledgements add up to.

mod progress;
mod quorums;
mod replication;

use crate::context::Context;
use crate::message::{Ack, AppendPayload, Fitness};
use crate::{Batch, EntryId, Event, Index, LeaderId, Member, Members, PerMember, Time};
use progress::Progress;

/// How much may be uncommitted, in I/O units.
const BACKLOG_UNITS: u64 = 8;

pub struct Leader {
    /// Its term is the node's.
    id: LeaderId,
    since: Time,
    followers: PerMember<Progress>,
    /// How far this node's own log is synced. A leader counts itself only up to here.
    synced: EntryId,
    /// The trio that it asks permits for, while no fourth node keeps up. It is in that trio.
    trio: Option<Members>,
    /// How often that has changed.
    trio_changes: u32,
    /// The newest entry of this leader that four nodes hold. It only rises.
    on_four: Option<Index>,
    /// Raft's read index: the newest number handed out for reads, and whether any append has carried it yet.
    read_seq: u64,
    is_read_seq_sent: bool,
    heartbeat_at: Time,
    /// When followers are told of the commit, unless an append does it first.
    announce_at: Time,
    transfer: Option<Transfer>,
    /// It does not transfer the leadership of its own accord before this.
    stays_until: Time,
    /// A state that was loaded counts as loaded until then, for it falls behind for a moment after a large commit.
    loaded_until: Time,
    /// The barred seats open once this entry is committed (R7).
    seats_open_at: Option<Index>,
}

#[derive(Clone, Copy)]
struct Transfer {
    to: Member,
    until: Time,
}

/// Raft's check of the quorum has failed. This leader's heartbeats would keep the followers that still hear it from
/// electing one who can commit.
pub struct MajorityLost;

impl Leader {
    pub fn new(voters: Members, trio: Option<Members>, cx: &mut Context) -> Leader {
        assert!(cx.log.is_whole(), "promise 4: a damaged node never leads");
        assert!(voters.len() >= cx.config.majority() && voters.contains(cx.config.me));
        let (end, now) = (cx.log.end(), cx.now);
        let mut followers = PerMember::<Progress>::default();
        for peer in cx.config.peers().iter() {
            // A vote that is still on its way is no reason to ask for a trio.
            followers[peer] = Progress::new(end, now, voters.contains(peer) || voters.len() > 3);
        }
        let mut leader = Leader {
            id: LeaderId { term: cx.term(), nonce: cx.rng.draw() },
            since: now,
            followers,
            synced: EntryId::GENESIS,
            trio,
            trio_changes: 0,
            on_four: None,
            read_seq: 0,
            is_read_seq_sent: true,
            heartbeat_at: now,
            announce_at: Time::MAX,
            transfer: None,
            stays_until: now + cx.config.heartbeat_interval,
            loaded_until: now,
            seats_open_at: None,
        };
        leader.begin_round(cx);
        cx.peers.forget_reported_losses();
        cx.out.tell(Event::Elected { term: cx.term(), voters });
        leader
    }

    pub fn id(&self) -> LeaderId {
        self.id
    }

    pub fn since(&self) -> Time {
        self.since
    }

    pub fn deadline(&self) -> Time {
        let is_due = self.followers.0.iter().any(Progress::is_due);
        if is_due { Time::ZERO } else { self.heartbeat_at.min(self.announce_at) }
    }

    pub fn forget_acks(&mut self) {
        self.followers.0.iter_mut().for_each(Progress::forget_ack);
    }

    pub fn ask_again(&mut self, peers: Members, cx: &Context) {
        self.contact(peers);
        self.wake_by(cx.now + cx.config.heartbeat_interval);
    }

    /// Something has changed, so the cluster is no longer idle.
    pub fn wake_by(&mut self, at: Time) {
        self.heartbeat_at = self.heartbeat_at.min(at);
    }

    pub fn restart_moves(&mut self) {
        self.seats_open_at = None;
    }

    /// The oldest entries that live followers still need.
    pub fn needed_entries(&self, cx: &Context) -> impl Iterator<Item = EntryId> {
        self.alive(cx).iter().map(|peer| self.followers[peer].sent())
    }

    pub fn may_propose(&self, cx: &Context) -> bool {
        let backlog = cx.log.end().end - cx.log.commit().end;
        // A commit index that is merely not yet known must not keep the opening entry out.
        self.transfer.is_none() && (!self.has_opened(cx) || backlog < BACKLOG_UNITS * cx.config.io_unit_bytes)
    }

    /// Whether the protocol needs an entry, however empty: Raft's first entry of a term, or one to complete a move.
    pub fn needs_entry(&self, cx: &Context) -> bool {
        let is_moving = !cx.hard.seats().barred(cx.config.peers()).is_empty();
        is_moving && self.seats_open_at.is_none() || !self.has_opened(cx)
    }

    pub fn propose(&mut self, batch: Batch, cx: &mut Context) {
        assert!(self.may_propose(cx));
        assert_eq!((batch.range.leader_id(), self.id.term), (self.id, cx.term()));
        if !cx.hard.seats().barred(cx.config.peers()).is_empty() {
            self.seats_open_at.get_or_insert(batch.range.last.index);
        }
        cx.append(batch);
        cx.config.peers().iter().for_each(|peer| self.replicate(peer, cx));
    }

    /// Stops taking entries, and asks `to`, or else the fittest follower, to campaign once it has them all.
    pub fn transfer_to(&mut self, to: Option<Member>, cx: &Context) {
        let Some(to) = to.or_else(|| self.fittest(cx)).filter(|&to| cx.config.peers().contains(to)) else {
            return;
        };
        self.transfer = Some(Transfer { to, until: cx.now + cx.config.election_timeout });
        self.stays_until = cx.now + cx.config.election_timeout * 5;
        self.followers[to].set_due();
    }

    pub fn advance(&mut self, cx: &mut Context) -> Result<(), MajorityLost> {
        if self.heartbeat_at <= cx.now {
            self.heartbeat(cx)?;
        }
        let announces = self.announce_at <= cx.now;
        if announces {
            self.announce_at = Time::MAX;
        }
        self.is_read_seq_sent |= cx.config.peers().is_empty();
        for peer in cx.config.peers().iter() {
            self.replicate(peer, cx);
            if self.followers[peer].is_due() {
                self.send_append(peer, AppendPayload::Nothing, cx);
            } else if announces
                && cx.heard_lately(peer)
                && let Some(news) = self.commit_news(peer, cx)
            {
                cx.out.send(peer, news);
            }
        }
        Ok(())
    }

    fn has_opened(&self, cx: &Context) -> bool {
        cx.log.end().leader_id == self.id
    }

    fn begin_round(&mut self, cx: &mut Context) {
        cx.begin_round();
        self.forget_acks();
        self.ask_again(cx.config.peers(), cx);
    }

    fn contact(&mut self, peers: Members) {
        peers.iter().for_each(|peer| self.followers[peer].set_due());
    }

    fn heartbeat(&mut self, cx: &mut Context) -> Result<(), MajorityLost> {
        let (now, config) = (cx.now, &cx.config);
        let interval = if self.is_idle(cx) { config.election_timeout * 3 / 10 } else { cx.lag.delay(now) };
        self.heartbeat_at = now + interval.max(config.heartbeat_interval);
        self.transfer.take_if(|transfer| transfer.until <= now);
        self.contact(
            config
                .peers()
                .filter(|peer| self.followers[peer].sent_at() + config.heartbeat_interval / 2 <= now),
        );

        let heard =
            config.peers().filter(|peer| self.followers[peer].was_heard_within(cx.patience() * 2, now));
        if heard.len() + 1 < config.majority() {
            return Err(MajorityLost);
        }
        if cx.fitness.loaded {
            self.loaded_until = now + config.election_timeout;
        }
        self.choose_trio(cx);
        self.transfer_to_fitter(cx);
        Ok(())
    }

    /// A leader whose state is not loaded, or whose disk is full, serves clients worse than a follower could.
    fn transfer_to_fitter(&mut self, cx: &Context) {
        let own = Fitness { loaded: cx.now < self.loaded_until, ..cx.fitness.serving(true) };
        let fitter = self.fittest(cx).filter(|&peer| self.followers[peer].fitness() > own);
        if fitter.is_some() && self.stays_until <= cx.now {
            self.transfer_to(fitter, cx);
        }
    }

    /// Everyone is there and has everything, so a heartbeat's only job is to keep them from campaigning. Most of an idle
    /// node's cost is in waking for those.
    fn is_idle(&self, cx: &Context) -> bool {
        let is_content = |ack: Ack| ack.upto == cx.log.end() && ack.fitness.serving;
        let resting = self.alive(cx).filter(|peer| self.followers[peer].ack().is_some_and(is_content));
        self.trio.is_none() && resting == cx.config.peers()
    }

    fn alive(&self, cx: &Context) -> Members {
        let patience = cx.patience();
        let is_alive =
            |peer| !cx.peers.is_disconnected(peer) && self.followers[peer].was_heard_within(patience, cx.now);
        cx.config.peers().filter(is_alive)
    }

    fn fittest(&self, cx: &Context) -> Option<Member> {
        let ready = self.alive(cx).filter(|peer| {
            let follower = &self.followers[peer];
            follower.fitness().serving && follower.lags_less_than(cx.config.election_timeout / 2, cx.now)
        });
        let is_in_trio = |peer: Member| self.trio.is_none_or(|trio| trio.contains(peer));
        ready.iter().max_by_key(|&peer| (self.followers[peer].fitness(), is_in_trio(peer)))
    }
}
