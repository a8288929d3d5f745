//! The disk's space: whether there is room for an append, a repair or a checkpoint.
//!
//! The next segment is prepared ahead of time, since making one blank takes too long for the log to wait for it. That is
//! also how a full disk is noticed early, while the log still has room for the entries that free some.

use super::demand::{Demand, Race, Want};
use super::late_spare::LateSpare;
use super::maps::Maps;
use super::{Outcome, pay};
use crate::api::Level;
use crate::job::Priority;
use crate::log::{Context, Open};
use crate::packet::Packet;
use caulk_consensus::{Member, Offset, RoleName, Space, Task, Time};
use caulk_storage::{Failure, HEADER_BYTES, Spare};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// A disk that has a quota may not show that it has room again.
const TRY_FULL_DISK_EVERY: Duration = Duration::from_secs(5);
/// Each try of a recovering node can skip thousands of terms (R5). So a pause is this part of the time for which they have failed.
const FULL_TIME_PER_PAUSE: u32 = 16;
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
/// About what the peers may be sending to a repair at one time, in I/O units.
const UNITS_IN_FLIGHT: u64 = 8;
/// A checkpoint ages, and each copy of the metadata stops naming the log below it, within so many W.
const WINDOWS_TO_DELETE: u32 = 5;
/// Index files have only what is free beyond so many segments.
const SEGMENTS_BEFORE_AN_INDEX: u64 = 4;

/// What one opening of the disk knows of its space.
#[derive(Default)]
pub struct Room {
    next: NextSegment,
    /// How far the log can still grow. The job that prepares the next segment reads it, to know whether to hurry.
    log_bytes: Arc<AtomicU64>,
    /// For the same job: the log will soon need that segment, so it may no longer wait for the budget.
    is_short: Arc<AtomicBool>,
    demand: Demand,
    late_spare: LateSpare,
    pub(super) maps: Maps,
    /// When to look again at how much of the disk is free.
    measure_at: Time,
    /// As last measured, if the disk can tell.
    free_bytes: Option<u64>,
    /// The last attempt to write a checkpoint, or chunks of one, found the disk full.
    lacks_for_checkpoint: bool,
    /// Fetches that wait for room, or for the node to catch up. There is at most one for each peer.
    held_fetches: Vec<Task>,
    deletion: Deletion,
    /// A job is finding out the disk's capacity.
    is_measuring: bool,
    space: Space,
    /// The stock has been given up because an earlier opening ran out of room.
    has_shed_stock: bool,
}

/// A full disk is noticed half a segment before it matters.
#[derive(Clone, Copy, Default)]
enum NextSegment {
    #[default]
    NotNeeded,
    Preparing {
        full: bool,
    },
    Failed {
        full: bool,
        retry_at: Time,
    },
}

/// Of trimmed log that is in a repair's way. A peer may pin that, and wait for this repair in turn, so the wait has an end.
#[derive(Clone, Copy, Default)]
enum Deletion {
    #[default]
    NotNeeded,
    DueBy(Time),
    Overdue,
}

impl Room {
    /// Whether the log can go on growing.
    pub fn is_left(&self) -> bool {
        !matches!(self.next, NextSegment::Preparing { full: true } | NextSegment::Failed { full: true, .. })
    }

    pub fn has_free(&self, bytes: u64) -> bool {
        self.free_bytes.is_none_or(|free| free >= bytes)
    }

    pub fn set_free(&mut self, bytes: Option<u64>) {
        self.free_bytes = bytes;
    }

    pub fn deadline(&self) -> Time {
        let retry_at =
            if let NextSegment::Failed { retry_at, .. } = self.next { retry_at } else { Time::MAX };
        let due_by = if let Deletion::DueBy(time) = self.deletion { time } else { Time::MAX };
        retry_at.min(due_by).min(self.late_spare.deadline())
    }

    /// Whether the next write waits for the segment that is being prepared.
    pub fn awaits_spare(&self) -> bool {
        self.late_spare.is_awaited()
    }

    /// A checkpoint, or chunks of one, were to be written.
    pub fn on_checkpoint(&mut self, found_disk_full: bool) {
        self.lacks_for_checkpoint = found_disk_full;
    }

    pub fn hold(&mut self, fetch: Task) {
        self.held_fetches.push(fetch);
    }

    pub fn take_held(&mut self) -> Vec<Task> {
        std::mem::take(&mut self.held_fetches)
    }
}

/// A write that could not be refused has found the disk full, and so has closed it.
#[derive(Clone, Copy)]
pub struct RanOut {
    at: Time,
    /// After so long, it is tried although it shows no more room.
    pause: Duration,
    free_bytes: Option<u64>,
}

impl RanOut {
    pub fn new(at: Time, free_bytes: Option<u64>) -> RanOut {
        RanOut { at, pause: TRY_FULL_DISK_EVERY, free_bytes }
    }

    /// For a disk on which no repair has succeeded `since` it first ran out.
    pub fn after_failures(self, since: Time) -> RanOut {
        RanOut { pause: ((self.at - since) / FULL_TIME_PER_PAUSE).clamp(self.pause, LONGEST_PAUSE), ..self }
    }

    pub fn is_since(self, time: Time) -> bool {
        self.at >= time
    }

    pub fn may_be_over(self, now: Time, free_bytes: Option<u64>, enough_bytes: u64) -> bool {
        let has_gained = match (self.free_bytes, free_bytes) {
            (Some(then), Some(free)) => free.saturating_sub(then) >= enough_bytes,
            (then, free) => then != free,
        };
        has_gained || self.at + self.pause <= now
    }
}

impl Open {
    /// Whether the repair must pause, since it would only close the disk again. The node then heeds nothing but questions about what it
    /// holds. It may have the last copy of an entry, and could hand out none while it was opening its disk again and again.
    pub(in crate::log) fn is_out_of_room(&self, context: &Context) -> bool {
        context.ran_out.is_some() && !self.consensus.is_serving()
    }

    /// Whether the operator should make room.
    pub(in crate::log) fn is_disk_full(&self, context: &Context) -> bool {
        !self.room.is_left()
            || self.is_out_of_room(context)
            || self.room.lacks_for_checkpoint && !self.consensus.log().is_whole()
    }

    /// Whether so many `bytes` are free that the log and its repair will not soon need. An index has no claim to any others.
    pub(in crate::log) fn can_spare(&self, context: &Context, bytes: u64) -> bool {
        let needed = self.consensus.lacking_bytes()
            + self.claim(context)
            + SEGMENTS_BEFORE_AN_INDEX * context.config.segment_bytes;
        self.room.is_left()
            && context.ran_out.is_none()
            && self.storage.free_bytes().is_none_or(|free| free >= needed.saturating_add(bytes))
    }

    /// Tells consensus how much of the disk is free. Others may fill it too, so that is looked up now and then.
    pub(in crate::log) fn measure_disk(&mut self, context: &mut Context) -> Result<(), Failure> {
        self.consensus.set_state_bytes(context.checkpoint_bytes, Open::checkpoint_room(context));
        // Opening the disk again has removed the trimmed segments that waited, but not those in stock.
        if context.full_since.is_some() && !self.room.has_shed_stock {
            self.room.has_shed_stock = self.consensus.log().is_anchored();
            self.release_stock(context);
        }
        if self.room.measure_at <= context.now() {
            self.room.measure_at = context.now() + context.config.election_timeout / 2;
            self.room.free_bytes = self.storage.free_bytes();
            // A disk that cannot tell, or has a quota, shows it only by being full.
            self.consensus.set_free_bytes(if self.room.is_left() { self.room.free_bytes } else { Some(0) });
            self.consensus.set_can_grow(self.room.is_left() && self.storage.can_grow());
            // Trimmed segments take up no more for being put in stock early.
            let early = self.storage.room().saturating_sub(context.config.usual_room_bytes());
            let recyclable = context.config.recyclable_bytes().saturating_add(context.scaled_trim_bytes);
            let recyclable = recyclable.saturating_add(self.bytes_left_behind(context));
            let recyclable = if context.full_since.is_some() { 0 } else { recyclable.saturating_sub(early) };
            self.storage.set_recyclable_bytes(recyclable);
            self.room.lacks_for_checkpoint &= !self.consensus.log().is_whole();
            let (now, segment) = (context.now(), context.config.segment_bytes);
            context.ran_out.take_if(|it| it.may_be_over(now, self.storage.free_bytes(), segment));
            context.full_since.take_if(|_| self.consensus.is_proven() && self.consensus.log().is_whole());
            self.room.space = self.space(context, self.room.free_bytes);
            if self.is_pressed(context) {
                self.release_space(context);
            } else if !self.can_spare(context, 0) {
                self.storage.release_indexes();
            }
            if !self.storage.may_recycle() {
                self.release_stock(context);
            }
            if self.room.is_left() && self.consensus.is_serving() {
                let (end, free) = (self.consensus.log().end().end, self.storage.free_bytes());
                if let Some(rate) = self.room.demand.measure(now, end, &context.config, free) {
                    self.compare_with_stated_size(context, rate);
                }
                self.storage.renew_reserve();
            }
        }
        self.consensus.set_space(self.room.space, self.storage.first_segment_end());
        Ok(())
    }

    /// After a jump, trims delete log that the node never had, and so give it nothing to recycle. The log that it has left behind may wait
    /// instead, as far as the rest has yet to be fetched. The disk then holds no more than with the whole log.
    fn bytes_left_behind(&self, context: &Context) -> u64 {
        let log = self.consensus.log();
        let unfetched =
            log.holes().ranges().map(|hole| self.storage.bytes_without_segment(hole.span())).sum();
        if unfetched > 0 && self.can_spare(context, 0) { unfetched } else { 0 }
    }

    /// Gives up the files that only save time, because something else needs the space.
    pub(super) fn release_space(&mut self, context: &Context) {
        self.storage.release_space();
        self.release_stock(context);
    }

    fn release_stock(&mut self, context: &Context) {
        // Until then, what lies beyond the log's end is evidence.
        if self.consensus.log().is_anchored() {
            self.storage.release_stock(context.config.usual_room_bytes());
        }
    }

    /// Finds out how much the node's files could take up. A disk that cannot tell has no limit, until it is full.
    pub(in crate::log) fn measure_capacity(&mut self, context: &mut Context, asker: Member) {
        if std::mem::replace(&mut self.room.is_measuring, true) {
            return;
        }
        let (disk, is_full) = (context.machine.disk.clone(), !self.room.is_left());
        self.start(context, "measure", Priority::Client, move |_| {
            let free = if is_full { 0 } else { disk.free_bytes().unwrap_or(u64::MAX) };
            let with_files =
                |files: Vec<(String, u64)>| files.iter().fold(free, |sum, it| sum.saturating_add(it.1));
            Outcome::Measured(asker, disk.list().ok().map(with_files))
        });
    }

    pub(super) fn on_measured(&mut self, context: &mut Context, asker: Member, bytes: Option<u64>) {
        self.room.is_measuring = false;
        match bytes {
            Some(bytes) if asker == context.contacts.me() => context.capacities.on_answer(asker, bytes),
            Some(bytes) if context.contacts.is_peer(asker) => context.send(asker, Packet::Capacity(bytes)),
            _ => {}
        }
    }

    /// Whether fetches must wait until old log is gone. One that did not fit would close the disk, and the deletion, which takes W,
    /// would begin again with each opening, if that had room for a target at all.
    pub(super) fn awaits_room(&self, context: &Context) -> bool {
        self.is_out_of_room(context)
            || self.storage.is_deleting_old_log() && self.may_repair_not_fit(context)
            || self.awaits_deletion(context)
    }

    fn may_repair_not_fit(&self, context: &Context) -> bool {
        let margin = UNITS_IN_FLIGHT * context.config.io_unit_bytes + 4 * context.config.segment_bytes;
        self.storage.free_bytes().is_some_and(|free| free < self.consensus.lacking_bytes() + margin)
    }

    /// Whether the repair needs new segments that may not fit, while trimmed log that is about to be deleted has the room.
    fn is_trimmed_log_in_the_way(&self, context: &Context) -> bool {
        let log = self.consensus.log();
        !log.is_whole()
            && self.consensus.soon_deleted().is_some_and(|to| self.storage.has_segment_before(to.end))
            && self.may_repair_not_fit(context)
            && log.damage().any(|hole| self.storage.bytes_without_segment(hole.span()) > 0)
    }

    fn awaits_deletion(&self, context: &Context) -> bool {
        !matches!(self.room.deletion, Deletion::Overdue) && self.is_trimmed_log_in_the_way(context)
    }

    pub(super) fn time_deletion(&mut self, context: &Context) {
        let (now, config) = (context.now(), &context.config);
        self.room.deletion = match self.room.deletion {
            _ if !self.is_trimmed_log_in_the_way(context) => Deletion::NotNeeded,
            Deletion::NotNeeded => {
                Deletion::DueBy(now + config.fsync_window * WINDOWS_TO_DELETE + config.election_timeout)
            }
            Deletion::DueBy(time) if time <= now => Deletion::Overdue,
            unchanged => unchanged,
        }
    }

    pub(in crate::log) fn review_late_spare(&mut self, context: &Context) {
        let (end, next) = (self.consensus.log().end().end, self.storage.unwritten().end);
        let is_needed = matches!(self.room.next, NextSegment::Preparing { .. })
            && (next..next + context.config.segment_bytes).contains(&(end + HEADER_BYTES as u64 - 1));
        let is_leader = self.consensus.role() == RoleName::Leader;
        self.room.late_spare.review(is_needed, is_leader, context.now(), context.config.election_timeout);
    }

    /// Whether the log would soon outrun the segment that is being prepared.
    pub(in crate::log) fn is_short_of_segments(&self, context: &Context) -> bool {
        matches!(self.room.next, NextSegment::Preparing { .. })
            && self.log_room() < context.config.segment_bytes / 2
    }

    /// How far the log can still grow, beyond what is about to be written.
    fn log_room(&self) -> u64 {
        if self.room.awaits_spare() { 0 } else { self.storage.room() }
    }

    pub(super) fn prepare_segment(&mut self, context: &mut Context) {
        let room = self.log_room();
        let segment = context.config.segment_bytes;
        // Only a proven node is sent new entries.
        let is_behind = self.consensus.is_proven()
            && !(self.consensus.log().is_complete() && context.loaded.can_execute_writes());
        let Want { is_brisk, needed, stock } = self.room.demand.want(context.now(), room, segment, is_behind);
        self.room.log_bytes.store(room, Relaxed);
        self.room.is_short.store(room < needed, Relaxed);
        let due = match self.room.next {
            // With no leader the log does not grow, and the disk is better spent on the repair that brings one.
            NextSegment::NotNeeded => self.consensus.leader().is_some() || self.consensus.log().is_whole(),
            NextSegment::Preparing { .. } => false,
            NextSegment::Failed { retry_at, .. } => retry_at <= context.now(),
        };
        if !due {
            return;
        }
        let stock =
            if self.storage.is_next_spare_cheap() { context.config.cheap_stock_bytes() } else { stock };
        let enough = needed + if self.room.is_left() && !self.is_pressed(context) { stock } else { 0 };
        if room < enough
            && let Err(failure) = self.respect_claim(context, segment)
        {
            if room < needed {
                self.on_no_room(context, &failure);
            } else {
                self.room.next = NextSegment::NotNeeded;
            }
            return;
        }
        if room >= enough || !self.consensus.log().is_anchored() {
            return self.room.next = NextSegment::NotNeeded;
        }
        self.room.next = NextSegment::Preparing { full: !self.room.is_left() };
        let wanted = enough + self.storage.room() - room;
        self.storage.errand(
            move |storage| Ok(storage.spare_wanted(wanted)),
            move |open, context, spare| {
                match spare {
                    Some(spare) => open.start_preparing(context, spare, needed, is_brisk),
                    None => open.room.next = NextSegment::NotNeeded,
                }
                Ok(())
            },
        );
    }

    fn start_preparing(&mut self, context: &mut Context, spare: Spare, needed: u64, is_brisk: bool) {
        let (room, segment) = (self.log_room(), context.config.segment_bytes);
        let priority = if room < needed { Priority::Client } else { Priority::Room };
        self.room.demand.on_ordered(context.now(), room < needed);
        let (room, is_short, mut unfilled) =
            (self.room.log_bytes.clone(), self.room.is_short.clone(), segment);
        let on_step = self.room.late_spare.watch();
        self.start(context, "prepare", priority, move |pace| {
            pace.raise_when(is_short.clone(), Priority::Client);
            let mut race = Race::default();
            let least = &mut |left| {
                on_step();
                race.least_step(left, room.load(Relaxed), is_short.load(Relaxed))
            };
            Outcome::Prepared(spare.prepare_in_steps(least, &mut |bytes| {
                // At full speed, a segment is prepared at least twice as fast as the log is written.
                pay(pace, bytes, is_brisk || 2 * room.load(Relaxed) < unfilled);
                unfilled = unfilled.saturating_sub(bytes);
            }))
        });
    }

    pub(super) fn on_prepared(
        &mut self,
        context: &mut Context,
        spare: Result<Spare, Failure>,
    ) -> Result<(), Failure> {
        self.room.demand.on_delivered();
        self.room.late_spare = LateSpare::default();
        match spare {
            // The entries of the same write may need it.
            Ok(spare) => self.storage.errand_first(
                |storage| storage.install(spare),
                |open, _, ()| {
                    open.room.next = NextSegment::NotNeeded;
                    Ok(())
                },
            ),
            Err(failure) => self.on_no_room(context, &failure),
        }
        Ok(())
    }

    /// Returns whether entries can go in `span`, even if the spare is not ready.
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
        // The write makes the segments that it lacks. Only on a disk that may be too full must the node know first.
        let lacking = self.storage.bytes_without_segment(span.clone());
        if self.storage.free_bytes().is_some() && self.can_spare(context, lacking) {
            return Ok(true);
        }
        self.flush(context)?;
        let lacking = self.storage.bytes_without_segment(span.clone()).max(1);
        let claimed = self.respect_claim(context, lacking);
        match claimed.and_then(|()| self.with_storage(context, |storage, _| storage.make_room(span.end))) {
            Err(failure @ Failure::Write(_)) if failure.is_disk_full() => {
                self.on_no_room(context, &failure);
                Ok(false)
            }
            made => made.map(|()| true),
        }
    }

    fn on_no_room(&mut self, context: &mut Context, failure: &Failure) {
        if self.room.is_left() {
            context.notice(
                Level::Warning,
                format!("cannot prepare the next segment: {failure}; nothing is lost"),
            );
        }
        let retry_at = context.now() + context.config.election_timeout / 2;
        self.room.next = NextSegment::Failed { full: failure.is_disk_full(), retry_at };
    }
}
