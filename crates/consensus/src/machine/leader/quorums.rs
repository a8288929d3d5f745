//! What the followers' acknowledgements add up to (R3): commits, confirmed reads, a point to trim to, and
//! whether to ask for a trio.

use super::Leadership;
use crate::machine::{Consensus, Role};
use crate::message::Ack;
use crate::permits::is_quorum;
use crate::{EntryId, Event, Member, Members};

impl Consensus {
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
        let leading =
            self.leadership().filter(|leadership| self.log.commit().leader_id == leadership.leader_id);
        leading.map_or(0, |leadership| {
            self.majority_reaches(leadership.ticket, |ack| ack.ticket, |&ticket| ticket)
        })
    }

    /// A checkpoint that a majority has aged: the log may be trimmed up to it.
    pub fn trimmable(&self) -> Option<EntryId> {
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
            self.log.commit().leader_id == leadership.leader_id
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

    /// R3: asks for a trio when only three keep up, and keeps it until a fourth is near the log's end.
    pub(super) fn choose_trio(&mut self) {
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

    pub(crate) fn on_own_log_synced(&mut self) {
        if let Role::Leader(leadership) = &mut self.role {
            leadership.synced = self.log.end();
            self.count_acks();
        }
    }

    /// Commits the newest entry of this reign that has a quorum.
    pub(super) fn count_acks(&mut self) {
        let Some(&Leadership { leader_id, synced, trio, .. }) = self.leadership() else { return };
        let own = (synced, self.use_permit(trio, synced.index));
        let (me, config) = (self.config.me, &self.config);
        let Role::Leader(leadership) = &mut self.role else { return };
        let promise = |member: Member| match leadership.followers[member].ack {
            _ if member == me => Some(own),
            ack => ack.map(|ack| (ack.upto, ack.permit)),
        };

        let (mut commit, mut wide) = (self.log.commit(), leadership.wide);
        for (entry, _) in
            config.everyone().iter().filter_map(promise).filter(|(entry, _)| entry.leader_id == leader_id)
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
