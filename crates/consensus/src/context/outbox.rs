//! The queues of all that leaves consensus: writes, messages, tasks and events.

use crate::{Event, Member, Message, Task, Write};
use std::collections::VecDeque;

#[derive(Default)]
pub struct Outbox {
    writes: VecDeque<Write>,
    /// The memo or the metadata is behind. However many changes there were, each is written once, after `writes`.
    memo_is_stale: bool,
    metadata_is_stale: bool,
    /// The metadata becomes stale with the next write to the disk.
    is_save_owed: bool,
    /// Writes were handed out, and are not yet known to be synced.
    is_unsynced: bool,
    /// One of those makes that sync wait for the disk. The memo is in memory, and deletions are left to a job.
    waits_for_disk: bool,
    messages: VecDeque<(Member, Message)>,
    tasks: VecDeque<Task>,
    events: VecDeque<Event>,
}

impl Outbox {
    pub fn write(&mut self, write: Write) {
        if !matches!(write, Write::Memo(_)) {
            self.make_owed_save();
        }
        self.writes.push_back(write);
    }

    /// Has the memo written before the next message leaves.
    pub fn update_memo(&mut self) {
        self.memo_is_stale = true;
    }

    /// Has the memo and the metadata written before the next message leaves.
    pub fn save(&mut self) {
        self.metadata_is_stale = true;
    }

    /// As `save`, but the metadata waits until anything else is written to the disk.
    pub fn owe_save(&mut self) {
        (self.memo_is_stale, self.is_save_owed) = (true, true);
    }

    pub(super) fn is_save_owed(&self) -> bool {
        self.is_save_owed
    }

    pub fn make_owed_save(&mut self) {
        self.metadata_is_stale |= self.is_save_owed;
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

    pub fn pop_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn has_messages_or_tasks(&self) -> bool {
        !self.messages.is_empty() || !self.tasks.is_empty()
    }

    pub(super) fn has_queued_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    pub(super) fn is_metadata_stale(&self) -> bool {
        self.metadata_is_stale
    }

    pub(super) fn take_stale_memo(&mut self) -> bool {
        std::mem::take(&mut self.memo_is_stale)
    }

    pub(super) fn on_save_queued(&mut self) {
        (self.memo_is_stale, self.metadata_is_stale, self.is_save_owed) = (false, false, false);
    }

    pub(super) fn pop_write(&mut self) -> Option<Write> {
        let write = self.writes.pop_front()?;
        self.is_unsynced = true;
        self.waits_for_disk |= matches!(write, Write::Put(_) | Write::Save(_) | Write::SaveOneCopy { .. });
        Some(write)
    }

    /// Returns whether the sync had to wait for the disk.
    pub(super) fn on_synced(&mut self) -> bool {
        self.is_unsynced = false;
        assert!(self.is_settled(), "every write must be polled before the sync");
        std::mem::take(&mut self.waits_for_disk)
    }

    pub(super) fn is_settled(&self) -> bool {
        self.writes.is_empty() && !self.memo_is_stale && !self.metadata_is_stale && !self.is_unsynced
    }

    pub(super) fn pop_message(&mut self) -> Option<(Member, Message)> {
        self.messages.pop_front()
    }

    pub(super) fn pop_task(&mut self) -> Option<Task> {
        self.tasks.pop_front()
    }
}

#[test]
fn a_write_of_the_memo_alone_says_nothing_of_the_disk() {
    let memo = || {
        let (memo, acked_at_most, term, remembered) = Default::default();
        Write::Memo(Box::new(crate::MemoFile { memo, acked_at_most, term, remembered, is_led: false }))
    };
    let mut out = Outbox::default();
    let mut waits = |writes: Vec<Write>| {
        writes.into_iter().for_each(|write| out.write(write));
        while out.pop_write().is_some() {}
        out.on_synced()
    };
    assert!(waits(vec![Write::Save(Box::new(crate::Metadata::blank())), memo()]));
    assert!(!waits(vec![memo()]));
}

#[test]
fn a_save_that_is_owed_comes_with_the_first_write_to_the_disk() {
    let mut out = Outbox::default();
    out.owe_save();
    assert!(out.take_stale_memo() && out.is_settled());
    out.write(Write::Cut(0));
    assert!(out.is_metadata_stale());
    out.on_save_queued();
    out.write(Write::Cut(0));
    assert!(!out.is_metadata_stale());
}
