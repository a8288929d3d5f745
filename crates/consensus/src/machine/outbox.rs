//! What leaves the machine, and the one rule about it: no message goes out before the writes that came
//! before it are synced.

use super::{Consensus, Standing};
use crate::{
    AckBound, Chain, Checkpoint, Event, HardState, Member, Memo, MemoFile, Message, Metadata, Stage, Task,
    Time, Write,
};
use std::collections::VecDeque;

#[derive(Default)]
pub struct Outbox {
    writes: VecDeque<Write>,
    /// The memo or the metadata is behind. Each is written once, after the queued writes.
    memo_is_stale: bool,
    record_is_stale: bool,
    /// Writes were handed out, and are not yet known to be synced.
    unsynced: bool,
    messages: VecDeque<(Member, Message)>,
    tasks: VecDeque<Task>,
    events: VecDeque<Event>,
}

impl Outbox {
    pub fn write(&mut self, write: Write) {
        self.writes.push_back(write);
    }

    pub fn remember(&mut self) {
        self.memo_is_stale = true;
    }

    pub fn save(&mut self) {
        self.record_is_stale = true;
    }

    pub fn send(&mut self, to: Member, message: Message) {
        self.messages.push_back((to, message));
    }

    pub fn start(&mut self, task: Task) {
        self.tasks.push_back(task);
    }

    pub fn tell(&mut self, event: Event) {
        self.events.push_back(event);
    }

    fn is_settled(&self) -> bool {
        self.writes.is_empty() && !self.memo_is_stale && !self.record_is_stale && !self.unsynced
    }
}

impl Consensus {
    /// Carry these out in order, sync, and call `handle_synced`. If any fails, boot afresh.
    pub fn poll_write(&mut self) -> Option<Write> {
        if self.out.writes.is_empty() {
            if self.out.record_is_stale {
                self.save_now();
            } else if std::mem::take(&mut self.out.memo_is_stale) {
                self.remember_now();
            }
        }
        let write = self.out.writes.pop_front()?;
        self.out.unsynced = true;
        Some(write)
    }

    /// Every write that was polled is durable, as far as the disk says, and `poll_write` has no more.
    pub fn handle_synced(&mut self, now: Time) {
        let took = now.saturating_sub(self.now);
        self.strain.note(took, now, &self.config);
        self.retention.synced(took);
        self.now = now;
        self.out.unsynced = false;
        assert!(self.out.is_settled());
        self.permits.synced(now + self.config.fsync_window);
        self.quiet_until = self.quiet_until.min(now + self.config.fsync_window);
        self.on_own_log_synced();
    }

    pub fn has_writes(&self) -> bool {
        !self.out.is_settled()
    }

    /// Whether there is anything at all to poll.
    pub fn has_output(&self) -> bool {
        self.has_writes() || !self.out.messages.is_empty() || !self.out.tasks.is_empty()
    }

    pub fn poll_message(&mut self) -> Option<(Member, Message)> {
        self.out.is_settled().then(|| self.out.messages.pop_front())?
    }

    /// Held like messages, so that a task never reads what is not yet written.
    pub fn poll_task(&mut self) -> Option<Task> {
        self.out.is_settled().then(|| self.out.tasks.pop_front())?
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.out.events.pop_front()
    }

    /// Queues the memo and the metadata as they are now, for when a later write must not overtake them.
    pub(super) fn save_now(&mut self) {
        (self.out.memo_is_stale, self.out.record_is_stale) = (false, false);
        self.remember_now();
        self.out.write(Write::Save(self.record()));
        self.retention.saved(self.now, &self.config);
    }

    /// The memo goes first: after a crash, its chain must have all that the metadata calls committed.
    pub(super) fn mark_now(&mut self, refresh: bool) {
        if std::mem::take(&mut self.out.memo_is_stale) || self.out.record_is_stale {
            self.remember_now();
        }
        self.out.write(Write::Mark { record: self.record(), refresh });
    }

    pub(super) fn record(&self) -> Box<Metadata> {
        let chain = self.log.chain();
        let (synced_to, head) = match self.standing {
            Standing::Proven => (chain.clone(), None),
            Standing::Unproven { mark, saved_head: head, .. } if chain.contains(mark) => {
                (chain.up_to(mark), Some(head))
            }
            Standing::Unproven { mark, saved_head: head, .. } => (Chain::at(mark), Some(head)),
        };
        let durable = |checkpoint: &Checkpoint| match checkpoint.stage {
            Stage::Verified { .. } => Checkpoint { stage: Stage::Written, ..*checkpoint },
            _ => checkpoint.clone(),
        };
        Box::new(Metadata {
            hard_state: self.hard_state(),
            synced_to,
            head,
            refilling: head.map_or(AckBound::default(), |_| self.refilling),
            term_may_be_old: self.term_may_be_old,
            holdings: self.log.holdings().clone(),
            trim: self.log.trim(),
            commit: self.log.commit(),
            checkpoints: self.log.checkpoints().iter().map(durable).collect(),
        })
    }

    fn remember_now(&mut self) {
        let memo =
            || Memo { hard_state: self.hard_state(), chain: self.log.chain().clone(), trim: self.log.trim() };
        let (memo, head) = (self.is_proven().then(memo), self.unproven_head());
        self.out.write(Write::Remember(Box::new(MemoFile { memo, head, term: self.term })));
    }

    fn hard_state(&self) -> HardState {
        HardState {
            term: self.term,
            vote: self.vote,
            permits: self.permits.held(),
            seats: self.seats.clone(),
            halted: self.halted,
            forced_recovery: self.forced_recovery.clone(),
        }
    }
}
