//! The queues of all that leaves consensus: writes, messages, tasks and events.

use super::Held;
use crate::message::{Append, AppendPayload, Body, Request};
use crate::{EntryRange, Event, Index, LeaderId, Member, Message, Task, Term, Time, Write, WriteNumber};
use std::collections::VecDeque;

#[derive(Default)]
pub struct Outbox {
    writes: VecDeque<Write>,
    /// The memo or the metadata is behind. However many changes there were, each is written once, after `writes`.
    memo_is_stale: bool,
    metadata_is_stale: bool,
    /// The metadata becomes stale with the next write to the disk.
    is_save_owed: bool,
    /// Writes were handed out, and their sync has not begun.
    is_polled: bool,
    /// One of those makes that sync wait for the disk. The memo is in memory, and deletions are left to a job.
    waits_for_disk: bool,
    in_flight: Option<InFlight>,
    synced: WriteNumber,
    /// The era and the term as of that write.
    synced_term: Option<(LeaderId, Term)>,
    /// The entries that count as held, each with the write that has yet to make that true.
    unsynced: VecDeque<(WriteNumber, EntryRange)>,
    /// The checkpoints whose files are to go, each with the write that does that.
    deletions: Vec<(WriteNumber, Index)>,
    messages: Held<(Member, Message)>,
    tasks: Held<Task>,
    events: VecDeque<Event>,
}

/// The write after the last that was synced.
pub(super) struct InFlight {
    pub began_at: Time,
    pub waits_for_disk: bool,
    term: (LeaderId, Term),
}

impl Outbox {
    pub fn write(&mut self, write: Write) {
        if !matches!(write, Write::Memo(_)) {
            self.make_owed_save();
        }
        let claimed = if let Write::Claim(ranges) = &write { &ranges[..] } else { &[] };
        let ranges = write.batches().iter().map(|batch| &batch.range).chain(claimed);
        let number = self.next_write();
        self.unsynced.extend(ranges.map(|&range| (number, range)));
        if let Write::DeleteCheckpoint(at) = write {
            self.deletions.push((number, at));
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
        self.messages.push((to, message));
    }

    pub fn start(&mut self, task: Task) {
        self.tasks.push(task);
    }

    pub fn tell(&mut self, event: Event) {
        self.events.push_back(event);
    }

    pub fn pop_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn has_messages_or_tasks(&self) -> bool {
        self.messages.is_worth_polling(self.synced) || self.tasks.is_worth_polling(self.synced)
    }

    pub fn is_syncing(&self) -> bool {
        self.in_flight.is_some()
    }

    pub fn is_synced(&self, write: WriteNumber) -> bool {
        write <= self.synced
    }

    /// The write that will carry whatever changes now.
    pub fn next_write(&self) -> WriteNumber {
        self.last_begun().next()
    }

    fn last_begun(&self) -> WriteNumber {
        if self.is_syncing() { self.synced.next() } else { self.synced }
    }

    pub fn unsynced_entries(&self) -> impl Iterator<Item = &EntryRange> {
        self.unsynced.iter().map(|(_, range)| range)
    }

    pub fn is_deleting_checkpoint(&self, at: Index) -> bool {
        self.deletions.iter().any(|&(_, index)| index == at)
    }

    pub(super) fn has_queued_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    /// What the next write will have saved by the time that it comes to whatever is queued now.
    pub(super) fn last_queued_metadata(&mut self) -> Option<&mut crate::Metadata> {
        self.writes.iter_mut().rev().find_map(|write| match write {
            Write::Save(metadata) | Write::SaveOneCopy { metadata, .. } => Some(&mut **metadata),
            _ => None,
        })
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
        self.is_polled = true;
        self.waits_for_disk |= matches!(write, Write::Put(_) | Write::Save(_) | Write::SaveOneCopy { .. });
        Some(write)
    }

    pub(super) fn begin_sync(&mut self, now: Time, term: (LeaderId, Term)) -> WriteNumber {
        assert!(!self.is_syncing(), "one sync is in flight at a time");
        self.is_polled = false;
        assert!(self.is_settled(), "every write must be polled before the sync");
        let waits_for_disk = std::mem::take(&mut self.waits_for_disk);
        self.in_flight = Some(InFlight { began_at: now, waits_for_disk, term });
        self.number_outputs(false);
        self.last_begun()
    }

    pub(super) fn on_synced(&mut self, write: WriteNumber) -> InFlight {
        let sync = self.in_flight.take().filter(|_| write == self.synced.next());
        let sync = sync.expect("only the write in flight can end");
        (self.synced, self.synced_term) = (write, Some(sync.term));
        self.deletions.retain(|&(number, _)| number > write);
        self.unsynced.retain(|&(number, _)| number > write);
        sync
    }

    /// Whether no write is left to begin.
    pub(super) fn is_settled(&self) -> bool {
        self.writes.is_empty() && !self.memo_is_stale && !self.metadata_is_stale && !self.is_polled
    }

    /// Has the new messages and tasks wait for the write that carries the last change.
    pub(super) fn number_outputs(&mut self, has_unwritten: bool) {
        let write = if has_unwritten { self.next_write() } else { self.last_begun() };
        self.messages.number(write);
        self.tasks.number(write);
    }

    pub(super) fn pop_message(&mut self, is_hard_state_synced: bool) -> Option<(Member, Message)> {
        self.messages.pop(self.synced).or_else(|| is_hard_state_synced.then(|| self.pop_heartbeat())?)
    }

    /// A heartbeat rests only on the term and the records. If it passes entries, it names the one before them, or it would not join the follower's log.
    fn pop_heartbeat(&mut self) -> Option<(Member, Message)> {
        let (place, after) = self.messages.waiting().enumerate().find_map(|(place, (to, message))| {
            let beat = append_in(message).filter(|it| matches!(it.payload, AppendPayload::Nothing))?;
            let mut to_same_peer = self.messages.waiting().filter(|(peer, _)| peer == to);
            let first = to_same_peer.find_map(|(_, message)| append_in(message))?;
            // A follower would drop the entries as late if the heartbeat had a newer statement of attendance.
            let may_pass = (first.leader_id, first.attendance_changes)
                == (beat.leader_id, beat.attendance_changes)
                && !matches!(first.payload, AppendPayload::Jump(_));
            (may_pass && self.synced_term == Some((message.era, message.term)))
                .then_some((place, first.after))
        })?;
        let (to, mut message) = self.messages.take(place)?;
        if let Body::Request { request: Request::Append(beat), .. } = &mut message.body {
            beat.after = after;
        }
        Some((to, message))
    }

    pub(super) fn pop_task(&mut self) -> Option<Task> {
        self.tasks.pop(self.synced)
    }
}

fn append_in(message: &Message) -> Option<&Append> {
    if let Body::Request { request: Request::Append(append), .. } = &message.body {
        Some(append)
    } else {
        None
    }
}

#[test]
fn a_write_of_the_memo_alone_says_nothing_of_the_disk() {
    let memo = || {
        let (memo, acked_at_most, term, remembered) = Default::default();
        Write::Memo(Box::new(crate::MemoFile { memo, acked_at_most, term, remembered, ..Default::default() }))
    };
    let mut out = Outbox::default();
    let mut waits = |writes: Vec<Write>| {
        writes.into_iter().for_each(|write| out.write(write));
        while out.pop_write().is_some() {}
        let write = out.begin_sync(Time::ZERO, Default::default());
        out.on_synced(write).waits_for_disk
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
