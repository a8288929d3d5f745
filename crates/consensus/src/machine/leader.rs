//! Leading: replication, commits on R3's quorums, confirming reads, and handing over.

use super::progress::Progress;
use super::{Consensus, Role};
use crate::message::{Ack, Append, Body, Cargo, Fitness, Note, Request};
use crate::permits::is_quorum;
use crate::{Batch, Chain, Event, Identity, Index, Member, Members, Message, PerMember, Reign, Task, Time};

/// How much may be on its way to one follower, in slices.
const WINDOW_SLICES: u64 = 4;
/// How much may be uncommitted, in slices.
const BACKLOG_SLICES: u64 = 8;

pub struct Leadership {
    reign: Reign,
    since: Time,
    followers: PerMember<Progress>,
    /// How far this node's own log is synced.
    synced: Identity,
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
    pub fn reign(&self) -> Reign {
        self.reign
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
    pub fn needs(&self, alive: Members) -> impl Iterator<Item = Identity> {
        alive.iter().map(|peer| self.followers[peer].sent)
    }
}

/// For the node.
impl Consensus {
    /// The reign in which this node may add to its log now, if any.
    pub fn may_propose(&self) -> Option<Reign> {
        let leadership = self.leadership().filter(|leadership| leadership.handover.is_none())?;
        let backlog = self.log.end().end - self.log.commit().end;
        let opened = self.log.end().reign == leadership.reign;
        // A commit index that is merely not yet known must not keep the opening entry out.
        (!opened || backlog < BACKLOG_SLICES * self.config.slice_bytes).then_some(leadership.reign)
    }

    /// Whether the protocol needs an entry, however empty: to open a reign, or to complete a move.
    pub fn needs_entry(&self) -> bool {
        self.leadership().is_some_and(|leadership| {
            let moving =
                leadership.seats_open_at.is_none() && !self.seats.barred(self.config.peers()).is_empty();
            moving || self.log.end().reign != leadership.reign
        })
    }

    pub fn propose(&mut self, now: Time, batch: Batch) {
        self.now = now;
        assert_eq!(Some(batch.run.reign()), self.may_propose());
        let moving = !self.seats.barred(self.config.peers()).is_empty();
        if let Role::Leader(leadership) = &mut self.role
            && moving
        {
            leadership.seats_open_at.get_or_insert(batch.run.last.index);
        }
        self.append(batch);
        self.config.peers().iter().for_each(|peer| self.replicate(peer));
    }

    /// Starts to confirm that this node still leads. The ticket is confirmed once `confirmed` reaches it.
    pub fn request_confirmation(&mut self) -> Option<u64> {
        let Role::Leader(leadership) = &mut self.role else { return None };
        if std::mem::take(&mut leadership.ticket_sent) {
            leadership.ticket += 1;
        }
        leadership.contact(self.config.peers());
        Some(leadership.ticket)
    }

    /// A read needs any majority, and a commit of this reign to read at.
    pub fn confirmed(&self) -> u64 {
        let leading = self.leadership().filter(|leadership| self.log.commit().reign == leadership.reign);
        leading.map_or(0, |leadership| {
            self.majority_reaches(leadership.ticket, |ack| ack.ticket, |&ticket| ticket)
        })
    }

    /// A checkpoint that a majority has aged: the log may be trimmed up to it.
    pub fn trimmable(&self) -> Option<Identity> {
        let reached = self.majority_reaches(self.aged_checkpoint(), |ack| ack.checkpoint, |at| at.end);
        Some(reached).filter(|at| self.leadership().is_some() && at.end > 0)
    }

    /// Whether this node leads, and a write would find its quorum.
    pub fn takes_writes(&self) -> bool {
        self.leadership().is_some_and(|leadership| {
            let (me, alive) = (self.config.me, self.alive(leadership));
            let permit = |member| match leadership.followers[member].ack {
                _ if member == me => leadership.trio.filter(|&trio| self.permits.is_aged(trio, self.now)),
                ack => ack?.permit,
            };
            let quorum = |members| is_quorum(&self.config, members, permit);
            let trio = leadership.trio.filter(|trio| trio.without(me).except(alive).is_empty());
            self.log.commit().reign == leadership.reign
                && (quorum(alive.with(me)) || trio.is_some_and(quorum))
        })
    }

    /// Whether this node leads, and too few disks have room.
    pub fn is_full(&self) -> bool {
        self.leadership().is_some_and(|leadership| {
            let alive = self.alive(leadership);
            let full =
                alive.filter(|peer| leadership.followers[peer].ack.is_some_and(|a| !a.fitness.has_room));
            let short = !full.is_empty() && alive.except(full).len() + 1 < self.config.majority();
            !self.fitness.has_room || short
        })
    }

    /// Stops taking entries and asks `to`, or the fittest follower, to stand.
    pub fn hand_over(&mut self, now: Time, to: Option<Member>) {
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

    /// News of the commit for `peer`, if it has not had it. It promises nothing, so need wait for no sync.
    pub fn commit_news(&mut self, peer: Member) -> Option<Message> {
        let (Role::Leader(leadership), commit) = (&mut self.role, self.log.commit()) else { return None };
        let news = std::mem::replace(&mut leadership.followers[peer].commit_sent, commit.end) < commit.end;
        news.then(|| self.message(Body::Note(Note::Commit(commit))))
    }

    /// Answers `Task::CatchUp`, with `None` if the read failed.
    pub fn handle_catch_up(&mut self, now: Time, peer: Member, batch: Option<Batch>) {
        self.now = now;
        let Role::Leader(leadership) = &mut self.role else { return };
        let follower = &mut leadership.followers[peer];
        (follower.reading, follower.read_at) = (false, now);
        match batch {
            Some(batch) if batch.run.after == follower.sent && self.log.chain().contains(batch.run.last) => {
                self.send_append(peer, Cargo::Entries(batch));
            }
            Some(_) => {}
            None => follower.paused_until = now + self.config.heartbeat_interval,
        }
        self.replicate(peer);
    }

    /// R7: a node at `address` says that it is `member`, and has no seat. It gets one if the holder is gone.
    pub fn handle_knock(&mut self, now: Time, member: Member, address: &str) {
        self.now = now;
        let silence = self.config.election_timeout * 2;
        // A lone knock may be an old message, from a machine that has been replaced since.
        let earlier =
            self.peers[member].knock.take().filter(|(from, _, at)| from == address && now < *at + silence);
        let since = earlier.map_or(now, |(_, since, _)| since);
        self.peers[member].knock = Some((address.into(), since, now));
        if !self.seats.is_elsewhere(member, address) || now < since + self.config.election_timeout {
            return;
        }
        if let Some((leader, _)) = self.leader().filter(|&(leader, _)| leader != self.config.me) {
            // The newcomer knows only the addresses that it was given, which may be those of the founding.
            if self.seats.moved_to(leader).is_some() {
                self.note(leader, Note::Knock { member, address: address.into() });
            }
            return;
        }
        let vacant = |leadership: &Leadership| {
            leadership.since + silence <= now
                && self.peers[member].seat_used_at.is_none_or(|at| at + silence <= now)
        };
        if self.seats.barred(self.config.peers()).is_empty() && self.leadership().is_some_and(vacant) {
            self.raise_seats(vec![(member, self.seats.barred_for(member, address))]);
            // The newcomer is given its time to speak before anyone can take the seat from it.
            self.peers[member].seat_used_at = Some(now);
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
            reign: Reign { term: self.term, nonce: self.rng.draw() },
            since: now,
            followers,
            synced: Identity::GENESIS,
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
            self.hand_over(now, Some(peer));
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

    /// R3: asks for a trio when only three keep up, and keeps it until a fourth is near the log's end.
    fn choose_trio(&mut self) {
        let Some(leadership) = self.leadership().filter(|_| self.config.has_trios()) else { return };
        let alive = self.alive(leadership);
        let within = |lag| alive.filter(|peer| leadership.followers[peer].lags_less_than(lag, self.now));
        let (near, keeping_up) = (within(self.config.heartbeat_interval * 2), within(self.patience()));
        let works = |trio: &Members| trio.without(self.config.me).except(keeping_up).is_empty();
        let trio = match leadership.trio {
            _ if near.len() >= 3 => None,
            Some(trio) if works(&trio) => Some(trio),
            _ if keeping_up.len() >= 3 => None,
            _ if keeping_up.len() == 2 => Some(keeping_up.with(self.config.me)),
            _ if alive.len() == 2 => Some(alive.with(self.config.me)),
            unchanged => unchanged,
        };
        if let Role::Leader(leadership) = &mut self.role
            && std::mem::replace(&mut leadership.trio, trio) != trio
        {
            leadership.trio_changes = leadership.trio_changes.saturating_add(1);
            leadership.contact(self.config.peers());
            self.out.tell(Event::TrioChanged(trio));
        }
        self.count_acks();
    }

    /// Sends `peer` what it lacks, as far as its window allows.
    fn replicate(&mut self, peer: Member) {
        let window = WINDOW_SLICES * self.config.slice_bytes;
        while let Some(leadership) = self.leadership() {
            let follower = &leadership.followers[peer];
            // However long a stride is, it counts as one slice here, so that the next can follow it.
            let beyond_a_slice =
                (follower.stride.slices(self.config.slice_bytes) - 1) * self.config.slice_bytes;
            let (after, in_flight) = (follower.sent, follower.in_flight().saturating_sub(beyond_a_slice));
            if after == self.log.end() || in_flight >= window || self.now < follower.paused_until {
                return;
            }
            if let Some(batch) = self.log.recent(after) {
                self.send_append(peer, Cargo::Entries(batch));
                continue;
            }
            // Heartbeats queue behind what is read from disk, so less of that is let out at once.
            if follower.reading || in_flight >= window / 2 || !self.heard_lately(peer) {
                return;
            }
            if self.log.holdings().after(after).is_none() {
                return self.send_jump(peer);
            }
            let urgent = self.alive(leadership).len() < self.config.wide_quorum()
                && leadership.trio.is_none()
                || leadership.trio.is_some_and(|trio| trio.contains(peer));
            if let Role::Leader(leadership) = &mut self.role {
                let bytes = leadership.followers[peer].begin_read(self.now, &self.config);
                self.out.start(Task::CatchUp { peer, after, bytes, urgent });
            }
        }
    }

    fn send_jump(&mut self, peer: Member) {
        let commit = self.log.commit();
        if let Role::Leader(leadership) = &mut self.role {
            let follower = &mut leadership.followers[peer];
            (follower.sent, follower.landed) = (commit, commit.end);
            self.send_append(peer, Cargo::Jump(self.log.chain().up_to(commit)));
        }
    }

    fn send_append(&mut self, peer: Member, cargo: Cargo) {
        let Role::Leader(leadership) = &mut self.role else { return };
        let (follower, commit) = (&mut leadership.followers[peer], self.log.commit());
        let after = follower.sent;
        if let Cargo::Entries(batch) = &cargo {
            follower.sent = batch.run.last;
        }
        (follower.due, follower.sent_at, follower.commit_sent) = (false, self.now, commit.end);
        leadership.ticket_sent = true;
        let append = Append {
            reign: leadership.reign,
            after,
            cargo,
            commit,
            trim: self.log.trim(),
            trio: leadership.trio,
            trio_changes: leadership.trio_changes,
            wide: leadership.wide,
            ticket: leadership.ticket,
            attempt: follower.attempt,
        };
        self.request(peer, Request::Append(Box::new(append)));
    }

    pub(super) fn on_ack(&mut self, from: Member, ack: Ack) {
        let Role::Leader(leadership) = &mut self.role else { return };
        let (follower, chain, end) = (&mut leadership.followers[from], self.log.chain(), self.log.end());
        if !chain.allows(ack.upto) {
            return;
        }
        follower.acknowledged(ack, end.end, self.now);
        // A follower that has recovered may already have what the leader was about to send.
        if let Some(further) = ack.further.filter(|&at| at.end > follower.sent.end && chain.contains(at)) {
            (follower.sent, follower.landed, follower.due) = (further, further.end, true);
        }
        let (trio, succeeds) =
            (leadership.trio, leadership.handover.is_some_and(|handover| handover.to == from));
        self.count_acks();
        self.replicate(from);
        if succeeds && ack.upto == end {
            self.request(from, Request::Succeed { trio });
        }
    }

    pub(super) fn on_mismatch(&mut self, from: Member, attempt: u32, theirs: &Chain) {
        let Role::Leader(leadership) = &mut self.role else { return };
        let follower = &mut leadership.followers[from];
        follower.heard_at = Some(self.now);
        if attempt == follower.attempt {
            // With nothing shared, the follower ends before this node's log begins, and will be sent a jump.
            let shared = self.log.chain().shared(theirs).unwrap_or(Identity::GENESIS);
            follower.rewind(shared, self.now, self.config.heartbeat_interval);
            self.replicate(from);
        }
    }

    pub(super) fn on_own_log_synced(&mut self) {
        if let Role::Leader(leadership) = &mut self.role {
            leadership.synced = self.log.end();
            self.count_acks();
        }
    }

    /// Commits the newest entry of this reign that has a quorum.
    fn count_acks(&mut self) {
        let Some(&Leadership { reign, synced, trio, .. }) = self.leadership() else { return };
        let own = (synced, self.use_permit(trio, synced.index));
        let (me, config) = (self.config.me, &self.config);
        let Role::Leader(leadership) = &mut self.role else { return };
        let promise = |member: Member| match leadership.followers[member].ack {
            _ if member == me => Some(own),
            ack => ack.map(|ack| (ack.upto, ack.permit)),
        };

        let (mut commit, mut wide) = (self.log.commit(), leadership.wide);
        for (entry, _) in
            config.everyone().iter().filter_map(promise).filter(|(entry, _)| entry.reign == reign)
        {
            let holders =
                config.everyone().filter(|m| promise(m).is_some_and(|(upto, _)| upto.end >= entry.end));
            if entry.end > commit.end && is_quorum(config, holders, |holder| promise(holder)?.1) {
                commit = entry;
            }
            if holders.len() >= config.wide_quorum() {
                wide = wide.max(Some(entry.index));
            }
        }
        leadership.wide = wide;
        if commit != self.log.commit() {
            leadership.announce_at = self.now + config.commit_delay;
        }
        let moved = leadership.seats_open_at.is_some_and(|index| commit.index >= index);
        self.learn_commit(commit);
        self.release_permits(trio, wide);
        if moved {
            let barred = self.seats.barred(self.config.peers());
            self.raise_seats(barred.iter().map(|member| (member, self.seats.opened(member))).collect());
        }
    }

    /// The highest value that a majority has reached, counting `own` and each acknowledgement's.
    fn majority_reaches<T: Copy + Default>(
        &self,
        own: T,
        of: impl Fn(Ack) -> T,
        size: impl Fn(&T) -> u64,
    ) -> T {
        let Some(leadership) = self.leadership() else { return T::default() };
        let mut values =
            leadership.followers.0.each_ref().map(|follower| follower.ack.map_or(T::default(), &of));
        values[self.config.me.position()] = own;
        values.sort_unstable_by_key(|value| std::cmp::Reverse(size(value)));
        values[self.config.majority() - 1]
    }
}
