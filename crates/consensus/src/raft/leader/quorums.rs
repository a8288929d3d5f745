//! What the followers' acknowledgements add up to (R3): commits, confirmed reads, a point to trim to, and whether to ask
//! for a trio.

use super::Leader;
use crate::context::Context;
use crate::message::Ack;
use crate::quorum::is_quorum;
use crate::{EntryId, Event, Member};

impl Leader {
    /// Raft's read index: starts to confirm that this node still leads. It has once `confirmed` reaches the result.
    pub fn request_confirmation(&mut self, cx: &Context) -> u64 {
        if std::mem::take(&mut self.is_read_seq_sent) {
            self.read_seq += 1;
        }
        self.contact(cx.config.peers());
        self.read_seq
    }

    /// A read stores nothing that a disk could forget, so any majority confirms it. As in Raft, the leader must also have
    /// committed an entry of its own, or its commit index could be behind.
    pub fn confirmed(&self, cx: &Context) -> u64 {
        if cx.log.commit().leader_id != self.id {
            return 0;
        }
        self.majority_reaches(self.read_seq, |ack| ack.read_seq, |&read_seq| read_seq, cx)
    }

    /// R9: a checkpoint that a majority has aged, so that the log may be trimmed up to it.
    pub fn trimmable(&self, cx: &Context) -> Option<EntryId> {
        let reached = self.majority_reaches(cx.log.aged_checkpoint(), |ack| ack.checkpoint, |at| at.end, cx);
        Some(reached).filter(|at| at.end > 0)
    }

    /// Whether a write would find its quorum.
    pub fn takes_writes(&self, cx: &Context) -> bool {
        let (me, alive) = (cx.config.me, self.alive(cx));
        let permit = |member| match self.followers[member].ack() {
            _ if member == me => self.trio.filter(|&trio| cx.hard.permits().is_aged(trio, cx.now)),
            ack => ack?.permit,
        };
        let is_quorum = |members| is_quorum(&cx.config, members, permit);
        let live_trio = self.trio.filter(|trio| trio.without(me).except(alive).is_empty());
        cx.log.commit().leader_id == self.id
            && (is_quorum(alive.with(me)) || live_trio.is_some_and(is_quorum))
    }

    /// Whether too few disks have room.
    pub fn is_full(&self, cx: &Context) -> bool {
        let alive = self.alive(cx);
        let full = alive.filter(|peer| self.followers[peer].ack().is_some_and(|ack| !ack.fitness.has_room));
        !cx.fitness.has_room || !full.is_empty() && alive.except(full).len() + 1 < cx.config.majority()
    }

    pub fn on_own_log_synced(&mut self, cx: &mut Context) {
        self.synced = cx.log.end();
        self.count_acks(cx);
    }

    /// R3: asks for a trio when only three keep up, and keeps it until a fourth is near the log's end.
    pub(super) fn choose_trio(&mut self, cx: &mut Context) {
        if !cx.config.has_trios() {
            return;
        }
        let (me, alive) = (cx.config.me, self.alive(cx));
        let within = |lag| alive.filter(|peer| self.followers[peer].lags_less_than(lag, cx.now));
        let (near, keeping_up) = (within(cx.config.heartbeat_interval * 2), within(cx.patience()));
        let trio = match self.trio {
            _ if near.len() >= 3 => None,
            Some(trio) if trio.without(me).except(keeping_up).is_empty() => Some(trio),
            _ if keeping_up.len() >= 3 => None,
            _ if keeping_up.len() == 2 => Some(keeping_up.with(me)),
            _ if alive.len() == 2 => Some(alive.with(me)),
            unchanged => unchanged,
        };
        if std::mem::replace(&mut self.trio, trio) != trio {
            self.trio_changes = self.trio_changes.saturating_add(1);
            self.contact(cx.config.peers());
            cx.out.tell(Event::TrioChanged(trio));
        }
        self.count_acks(cx);
    }

    /// Commits the newest entry that has a quorum. As in Raft, a leader counts copies only of its own entries.
    pub(super) fn count_acks(&mut self, cx: &mut Context) {
        let own = (self.synced, cx.use_permit(self.trio, self.synced.index));
        let promise = |member: Member| match self.followers[member].ack() {
            _ if member == cx.config.me => Some(own),
            ack => ack.map(|ack| (ack.upto, ack.permit)),
        };
        let (everyone, mut commit, mut on_four) = (cx.config.everyone(), cx.log.commit(), self.on_four);
        for (entry, _) in everyone.iter().filter_map(promise).filter(|(entry, _)| entry.leader_id == self.id)
        {
            let holders =
                everyone.filter(|member| promise(member).is_some_and(|(upto, _)| upto.end >= entry.end));
            if entry.end > commit.end && is_quorum(&cx.config, holders, |holder| promise(holder)?.1) {
                commit = entry;
            }
            if holders.len() >= cx.config.wide_quorum() {
                on_four = on_four.max(Some(entry.index));
            }
        }
        self.on_four = on_four;
        if commit != cx.log.commit() {
            self.announce_at = cx.now + cx.config.commit_delay;
        }
        cx.learn_commit(commit);
        cx.release_permits(self.trio, on_four);
        if self.seats_open_at.is_some_and(|index| commit.index >= index) {
            self.open_seats(cx);
        }
    }

    /// R7: a quorum now refuses the old holders.
    fn open_seats(&mut self, cx: &mut Context) {
        for member in cx.hard.seats().barred(cx.config.peers()).iter() {
            if cx.raise_seat(member, cx.hard.seats().opened(member))
                && cx.hard.seats().moved_to(member).is_some()
            {
                self.begin_round(cx);
                self.restart_moves();
            }
        }
    }

    /// The highest value that a majority has reached, counting `own` and each acknowledgement's.
    fn majority_reaches<T: Copy + Default>(
        &self,
        own: T,
        of: impl Fn(Ack) -> T,
        size: impl Fn(&T) -> u64,
        cx: &Context,
    ) -> T {
        let mut values = self.followers.0.each_ref().map(|follower| follower.ack().map_or(T::default(), &of));
        values[cx.config.me.position()] = own;
        values.sort_unstable_by_key(|value| std::cmp::Reverse(size(value)));
        values[cx.config.majority() - 1]
    }
}
