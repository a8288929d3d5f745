//! Prepares the next segment ahead of time. Making a segment blank takes too long for the log to wait for it.
//!
//! This is also how a full disk is noticed early, while the log still has room for the entries that free some.

use super::{Outcome, pay};
use crate::api::Level;
use crate::job::Priority;
use crate::log::{Context, Open};
use caulk_consensus::{Offset, Time};
use caulk_storage::Failure;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A log that takes a segment in less than this leaves no time to prepare the next one gently.
const BRISK: Duration = Duration::from_millis(800);
/// A disk that has a quota may not show that it has room again.
const TRY_FULL_DISK_EVERY: Duration = Duration::from_secs(5);
/// About what the peers may be sending to a repair at one time, in I/O units.
const UNITS_IN_FLIGHT: u64 = 8;

/// Whether the log can go on growing. A full disk is noticed half a segment before it matters.
#[derive(Clone, Copy)]
pub enum Room {
    Enough,
    Preparing { full: bool },
    Failed { full: bool, retry_at: Time },
}

impl Room {
    pub fn is_left(self) -> bool {
        !matches!(self, Room::Preparing { full: true } | Room::Failed { full: true, .. })
    }

    pub fn deadline(self) -> Time {
        if let Room::Failed { retry_at, .. } = self { retry_at } else { Time::MAX }
    }
}

/// A write that could not be refused has found the disk full, and so has closed it.
#[derive(Clone, Copy)]
pub struct RanOut {
    pub at: Time,
    pub free_bytes: Option<u64>,
}

impl RanOut {
    pub fn may_be_over(self, now: Time, free_bytes: Option<u64>, enough_bytes: u64) -> bool {
        let has_gained = match (self.free_bytes, free_bytes) {
            (Some(then), Some(free)) => free.saturating_sub(then) >= enough_bytes,
            (then, free) => then != free,
        };
        has_gained || self.at + TRY_FULL_DISK_EVERY <= now
    }
}

impl Open {
    /// Whether the repair must pause, since it would only close the disk again. The node then heeds nothing but questions about what it
    /// holds. It may have the last copy of an entry, and could hand out none while it was opening its disk again and again.
    pub(in crate::log) fn is_out_of_room(&self, context: &Context) -> bool {
        context.ran_out.is_some() && !self.consensus.is_serving()
    }

    /// Tells consensus how much of the disk is free. Others may fill it too, so that is looked up now and then.
    pub(in crate::log) fn measure_disk(&mut self, context: &mut Context) -> Result<(), Failure> {
        if self.measure_at <= context.now() {
            self.measure_at = context.now() + context.config.election_timeout / 2;
            // A disk that cannot tell, or has a quota, shows it only by being full.
            self.consensus.set_free_bytes(if self.room.is_left() {
                self.storage.free_bytes()
            } else {
                Some(0)
            });
            self.consensus.set_can_grow(self.room.is_left() && self.storage.can_grow());
            self.checkpoint_lacks_room &= !self.consensus.log().is_whole();
            let (now, segment) = (context.now(), context.config.segment_bytes);
            context.ran_out.take_if(|it| it.may_be_over(now, self.storage.free_bytes(), segment));
            if self.room.is_left() && self.consensus.is_serving() {
                self.storage.renew_reserve()?;
            }
        }
        Ok(())
    }

    /// Whether fetches must wait until the log from before a jump is gone. One that did not fit would close the disk, and
    /// the deletion, which takes W, would begin again with each opening.
    pub(super) fn awaits_room(&self, context: &Context) -> bool {
        let margin = UNITS_IN_FLIGHT * context.config.io_unit_bytes + 4 * context.config.segment_bytes;
        self.is_out_of_room(context)
            || self.storage.is_deleting_old_log()
                && self
                    .storage
                    .free_bytes()
                    .is_some_and(|free| free < self.consensus.lacking_bytes() + margin)
    }

    pub(super) fn prepare_segment(&mut self, context: &mut Context) {
        self.room_bytes.store(self.storage.room(), Relaxed);
        let due = match self.room {
            // With no leader the log does not grow, and the disk is better spent on the repair that brings one.
            Room::Enough => self.consensus.leader().is_some() || self.consensus.log().is_whole(),
            Room::Preparing { .. } => false,
            Room::Failed { retry_at, .. } => retry_at <= context.now(),
        };
        if !due {
            return;
        }
        let brisk = self.prepared_at.is_some_and(|at| context.now() < at + BRISK);
        let wanted = self.consensus.log().is_anchored().then(|| self.storage.spare_wanted(brisk));
        let Some(spare) = wanted.flatten() else { return self.room = Room::Enough };
        self.room = Room::Preparing { full: !self.room.is_left() };
        self.prepared_at = Some(context.now());
        let (room, mut unfilled) = (self.room_bytes.clone(), context.config.segment_bytes);
        self.start(context, "prepare", Priority::Client, move |pace| {
            Outcome::Prepared(spare.prepare(&mut |bytes| {
                // At full speed, a segment is prepared at least twice as fast as the log is written.
                pay(pace, bytes, brisk || 2 * room.load(Relaxed) < unfilled);
                unfilled = unfilled.saturating_sub(bytes);
            }))
        });
    }

    /// Returns whether entries can go in `span`, making a segment on the spot if the spare is not ready.
    pub(in crate::log) fn make_room(
        &mut self,
        context: &mut Context,
        span: Range<Offset>,
    ) -> Result<bool, Failure> {
        if self.storage.has_room_for(span.clone()) || span.end <= self.consensus.log().end().end {
            return Ok(true);
        }
        if !self.room.is_left() {
            return Ok(false);
        }
        self.flush(context)?;
        match self.storage.make_room(span.end) {
            Err(failure @ Failure::Write(_)) if failure.is_disk_full() => {
                self.on_no_room(context, &failure);
                Ok(false)
            }
            made => made.map(|()| true),
        }
    }

    pub(super) fn on_no_room(&mut self, context: &mut Context, failure: &Failure) {
        if self.room.is_left() {
            context.notice(
                Level::Warning,
                format!("cannot prepare the next segment: {failure}; nothing is lost"),
            );
        }
        let retry_at = context.now() + context.config.election_timeout / 2;
        self.room = Room::Failed { full: failure.is_disk_full(), retry_at };
    }
}
