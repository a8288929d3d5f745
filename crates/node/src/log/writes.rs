//! Carries out consensus's writes, one at a time, and lets out what has waited for them.

use super::scrub::UnsavedDamage;
use super::{Context, Era, Open};
use crate::packet::Packet;
use caulk_consensus::{Consensus, LeaderId, Offset, Write, WriteNumber};
use caulk_storage::Failure;

/// A write that has begun. Consensus knows what it carries, and has yet to hear that it is synced.
pub struct InFlight {
    pub number: WriteNumber,
    parts: Vec<Write>,
    /// Where it leaves the log's end, if it cuts the log.
    end_after_cut: Option<Offset>,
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
        if !context.config.defers_writes || self.standing_on_disk != Some(Standing::of(&self.consensus)) {
            return self.flush(context);
        }
        if self.consensus.can_begin_write() {
            let number = self.begin_write(context)?;
            self.end_write_later(context, number);
        }
        self.release(context);
        Ok(())
    }

    /// Makes all that consensus has decided durable, and waits for that.
    pub(super) fn flush(&mut self, context: &mut Context) -> Result<(), Failure> {
        self.end_write(context)?;
        while self.consensus.has_writes() {
            self.begin_write(context)?;
            self.end_write(context)?;
        }
        self.standing_on_disk = Some(Standing::of(&self.consensus));
        self.release(context);
        Ok(())
    }

    fn begin_write(&mut self, context: &mut Context) -> Result<WriteNumber, Failure> {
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
        let end_after_cut = cuts.then(|| self.consensus.log().end().end);
        self.in_flight = Some(InFlight { number, parts, end_after_cut });
        Ok(number)
    }

    /// Carries out the write in flight, if there is one.
    pub(super) fn end_write(&mut self, context: &mut Context) -> Result<(), Failure> {
        let Some(InFlight { number, parts, end_after_cut }) = self.in_flight.take() else { return Ok(()) };
        parts.into_iter().try_for_each(|write| self.storage.write(write, &mut *context.machine.memory))?;
        self.storage.sync()?;
        self.consensus.handle_synced(context.now(), number);
        end_after_cut.map_or(Ok(()), |end| self.look_before_rewriting(context, end))
    }

    fn release(&mut self, context: &mut Context) {
        if !self.consensus.has_writes() {
            context.unsaved_damage = UnsavedDamage::default();
            self.unchained.clone_from(self.consensus.log().unchained());
        }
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
