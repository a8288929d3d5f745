//! Carries out consensus's writes, one at a time and in a job, and lets out what has waited for them.

use super::scrub::UnsavedDamage;
use super::{Context, Era, Open};
use crate::packet::Packet;
use caulk_consensus::{Consensus, EntryId, LeaderId, Time, Write, WriteNumber};
use caulk_storage::{Failure, Memory, Storage};

/// A write that has begun. Consensus knows what it carries, and has yet to hear that it is synced.
pub struct InFlight {
    pub number: WriteNumber,
    began_at: Time,
    /// Where it leaves the log's end.
    end: EntryId,
    cuts: bool,
}

/// How far the disk and the memo have followed consensus.
#[derive(Default)]
pub struct Written {
    end: EntryId,
    /// The last that [`Open::written_commit`] was.
    commit: EntryId,
}

/// What the service and the operator take from consensus at its word. So a change of it is synced in its own step.
#[derive(PartialEq, Eq)]
pub struct Standing {
    era: LeaderId,
    is_proven: bool,
    is_serving: bool,
    is_complete: bool,
}

impl Standing {
    fn of(consensus: &Consensus) -> Standing {
        let (is_serving, is_complete) = (consensus.is_serving(), consensus.log().is_complete());
        Standing { era: consensus.era(), is_proven: consensus.is_proven(), is_serving, is_complete }
    }
}

impl Open {
    /// Lets out what it can, and begins the next write if none is in flight.
    pub(super) fn keep_writing(&mut self, context: &mut Context) -> Result<(), Failure> {
        self.review_late_spare(context);
        // A state must reach the trim point, and may have only what is written (R6). So a jump or a trim must not pass that.
        let is_passed = self.written.end.end < self.consensus.log().trim().end;
        if is_passed && self.consensus.log().is_anchored() || self.has_unsynced_standing() {
            return self.flush(context);
        }
        if self.in_flight.is_some() && self.write_deadline(context) <= context.now() {
            // The next begins in a step of its own, once all that has waited for the storage has had it.
            self.end_write(context)?;
        } else if self.can_begin_write() {
            let (number, work) = self.begin_write(context)?;
            self.start_write(context, number, work);
        }
        self.release(context);
        Ok(())
    }

    pub(super) fn has_unsynced_standing(&self) -> bool {
        self.standing_on_disk != Some(Standing::of(&self.consensus))
    }

    pub(super) fn can_begin_write(&self) -> bool {
        self.has_next_write() && !self.room.awaits_spare()
    }

    fn has_next_write(&self) -> bool {
        self.consensus.can_begin_write() || self.in_flight.is_none() && self.storage.has_errands()
    }

    pub(super) fn has_output(&self) -> bool {
        self.can_begin_write() || self.consensus.has_output()
    }

    /// When the node stops going on beside the write in flight.
    pub(super) fn write_deadline(&self, context: &Context) -> Time {
        self.in_flight.as_ref().map_or(Time::MAX, |write| write.began_at + context.config.write_patience())
    }

    /// The commit, as far as this node's own log has been synced. So whatever it applies is on its disk, and in its memo (R6).
    pub(super) fn written_commit(&self) -> EntryId {
        let (log, Written { end, commit }) = (self.consensus.log(), &self.written);
        let limit = if log.chain().contains(*end) { *end } else { *commit };
        let is_limited = self.consensus.has_writes() && limit.end < log.commit().end;
        if is_limited && log.trim().end <= limit.end && log.chain().contains(limit) {
            limit
        } else {
            log.commit()
        }
    }

    /// The log's end, without the entries whose write has yet to end.
    pub(super) fn written_end(&self) -> EntryId {
        let (log, commit) = (self.consensus.log(), self.written_commit());
        let written =
            Some(self.written.end).filter(|&end| commit.end <= end.end && log.chain().contains(end));
        if self.consensus.has_writes() { written.unwrap_or(commit) } else { log.end() }
    }

    /// Whether the memo names a log that reaches `commit`.
    pub(super) fn has_written(&self, commit: caulk_consensus::TermIndex) -> bool {
        let end = self.written.end.term_index().min(self.consensus.log().end().term_index());
        self.consensus.is_proven() && commit <= end
    }

    /// Makes all that consensus has decided durable, and waits for that.
    pub(super) fn flush(&mut self, context: &mut Context) -> Result<(), Failure> {
        self.end_write(context)?;
        while self.has_next_write() {
            _ = self.begin_write(context)?;
            self.end_write(context)?;
        }
        self.written.end = self.consensus.log().end();
        self.standing_on_disk = Some(Standing::of(&self.consensus));
        self.release(context);
        Ok(())
    }

    /// Waits for the write in flight, and then uses the disk on the node's thread. It is for what is rare: the rest are errands.
    pub(super) fn with_storage<T>(
        &mut self,
        context: &mut Context,
        act: impl FnOnce(&mut Storage, &mut dyn Memory) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        self.end_write(context)?;
        self.storage.at_home(|storage| act(storage, &mut context.memory)).expect("no write is in flight")
    }

    fn begin_write(
        &mut self,
        context: &mut Context,
    ) -> Result<(WriteNumber, impl FnOnce() + Send + use<>), Failure> {
        let mut cuts = false;
        if let Some(recovery) =
            self.consensus.forced_recovery().filter(|new| new.era != self.era_on_disk).cloned()
        {
            cuts = self.write_new_era(context, &recovery)?;
            self.era_on_disk = recovery.era;
        }
        let mut parts = Vec::new();
        while let Some(write) = self.consensus.poll_write() {
            cuts |= matches!(write, Write::Cut(_));
            for batch in write.batches() {
                caulk_storage::stamps(batch)
                    .for_each(|(at, entry, stamp)| self.consensus.handle_stamp(at, entry, stamp));
            }
            parts.push(write);
        }
        let number = self.consensus.begin_sync();
        self.write_date.on_write_begun();
        self.unchained.clone_from(self.consensus.log().unchained());
        let end = self.consensus.log().end();
        self.in_flight = Some(InFlight { number, began_at: context.now(), end, cuts });
        Ok((number, self.storage.lend(context, parts)))
    }

    /// Waits for the write in flight, if there is one, and acts on its end.
    pub(super) fn end_write(&mut self, context: &mut Context) -> Result<(), Failure> {
        let Some(InFlight { number, began_at, end, cuts }) = self.in_flight.take() else { return Ok(()) };
        let sequels = self.storage.take_back(&*context.machine.clock)?;
        self.consensus.handle_synced(context.now(), number);
        self.note_write(context, end.end.saturating_sub(self.written.end.end), context.now() - began_at);
        self.written.end = end;
        if cuts {
            self.look_before_rewriting(context, end.end)?;
        }
        sequels.into_iter().try_for_each(|sequel| sequel(self, context))
    }

    fn release(&mut self, context: &mut Context) {
        if !self.consensus.has_writes() {
            context.unsaved_damage = UnsavedDamage::default();
            self.unchained.clone_from(self.consensus.log().unchained());
        }
        self.written.commit = self.written_commit();
        context.term = context.term.max(self.consensus.term());
        context.commit = self.consensus.log().commit();
        context.era = Era::of(&self.consensus);
        context.follow_members(&self.consensus);
        context.report_memo(self.storage.memo_error());
        while let Some(event) = self.consensus.poll_event() {
            context.report(event);
        }
        while let Some((to, message)) = self.consensus.poll_message() {
            context.send(to, Packet::Consensus(Box::new(message)));
        }
        while let Some(task) = self.consensus.poll_task() {
            self.start_task(context, task);
        }
    }
}
