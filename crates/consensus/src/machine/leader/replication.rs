//! Getting the leader's log to each follower: from memory, from disk, or by a jump over what is trimmed.

use crate::machine::{Consensus, Role};
use crate::message::{Ack, Append, Body, Cargo, Note, Request};
use crate::{Batch, Chain, EntryId, Member, Message, Task, Time};

/// How much may be on its way to one follower, in slices.
const WINDOW_SLICES: u64 = 4;

impl Consensus {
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
            Some(batch)
                if batch.range.after == follower.sent && self.log.chain().contains(batch.range.last) =>
            {
                self.send_append(peer, Cargo::Entries(batch));
            }
            Some(_) => {}
            None => follower.paused_until = now + self.config.heartbeat_interval,
        }
        self.replicate(peer);
    }

    /// Sends `peer` what it lacks, as far as its window allows.
    pub(super) fn replicate(&mut self, peer: Member) {
        let window = WINDOW_SLICES * self.config.io_unit_bytes;
        while let Some(leadership) = self.leadership() {
            let follower = &leadership.followers[peer];
            // However long a stride is, it counts as one slice here, so that the next can follow it.
            let beyond_a_slice =
                (follower.stride.slices(self.config.io_unit_bytes) - 1) * self.config.io_unit_bytes;
            let (after, in_flight) = (follower.sent, follower.in_flight().saturating_sub(beyond_a_slice));
            if after == self.log.end() || in_flight >= window || self.now < follower.paused_until {
                return;
            }
            // Memory may reach back to the very first entry, but a follower that shares none may have trimmed that.
            let shares_none = after == EntryId::GENESIS && self.log.chain().start() != after;
            if let Some(batch) = self.log.recent(after).filter(|_| !shares_none) {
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

    pub(super) fn send_append(&mut self, peer: Member, cargo: Cargo) {
        let Role::Leader(leadership) = &mut self.role else { return };
        let (follower, commit) = (&mut leadership.followers[peer], self.log.commit());
        let after = follower.sent;
        if let Cargo::Entries(batch) = &cargo {
            follower.sent = batch.range.last;
        }
        (follower.due, follower.sent_at, follower.commit_sent) = (false, self.now, commit.end);
        leadership.ticket_sent = true;
        let append = Append {
            leader_id: leadership.leader_id,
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

    pub(crate) fn on_ack(&mut self, from: Member, ack: Ack) {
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

    pub(crate) fn on_mismatch(&mut self, from: Member, attempt: u32, theirs: &Chain) {
        let Role::Leader(leadership) = &mut self.role else { return };
        let follower = &mut leadership.followers[from];
        follower.heard_at = Some(self.now);
        if attempt == follower.attempt {
            // With nothing shared, the follower ends before this node's log begins, and will be sent a jump.
            let shared = self.log.chain().shared(theirs).unwrap_or(EntryId::GENESIS);
            follower.rewind(shared, self.now, self.config.heartbeat_interval);
            self.replicate(from);
        }
    }
}
