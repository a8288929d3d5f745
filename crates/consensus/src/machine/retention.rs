//! R8 and R9: keeping the mark fresh, and deleting log and checkpoints without pulling them from under a
//! repair.

use super::Consensus;
use crate::message::Pin;
use crate::{Config, EntryId, FetchRequest, Member, PerMember, Stage, Time, Write};
use std::time::Duration;

/// How far the mark may lag, so that a batch costs one sync.
const MARK_LAG: Duration = Duration::from_millis(100);
/// A sync that takes longer than this has waited in a queue.
const PROMPT_SYNC: Duration = Duration::from_millis(20);
/// Under a light load each batch has a mark of its own all the same. On a congested disk the mark waits longer, by
/// this many times that wait, and up to a limit.
const LAG_PER_WAIT: u32 = 8;
const LONGEST_MARK_LAG: Duration = Duration::from_secs(1);
/// The copies of the metadata that a mark does not write to.
const RESTING_COPIES: u8 = 3;

pub struct Retention {
    /// When to look for chores.
    due_at: Time,
    mark_is_stale: bool,
    /// How long the last two syncs took. One slow one does not make a slow disk.
    syncs: [Duration; 2],
    /// How many of the metadata's resting copies are behind, and when the next may be refreshed.
    copies_behind: u8,
    refresh_at: Time,
    /// What each peer last asked for and was last offered, and when each of those lapses.
    pins: PerMember<[Option<(Pin, Time)>; 2]>,
    /// What each peer asked for, while it is being read.
    reads: PerMember<Option<FetchRequest>>,
    /// The log up to here has been handed over for deletion.
    deleted: EntryId,
}

impl Retention {
    pub fn new(now: Time) -> Retention {
        let (pins, reads) = Default::default();
        Retention {
            due_at: now,
            mark_is_stale: false,
            syncs: Default::default(),
            copies_behind: 0,
            refresh_at: now,
            pins,
            reads,
            deleted: EntryId::GENESIS,
        }
    }

    pub fn deadline(&self) -> Time {
        self.due_at
    }

    pub fn look_at(&mut self, at: Time) {
        self.due_at = self.due_at.min(at);
    }

    pub fn mark_is_stale(&mut self, now: Time) {
        (self.mark_is_stale, self.copies_behind) = (true, RESTING_COPIES);
        self.look_at(now + (MARK_LAG + self.congestion() * LAG_PER_WAIT).min(LONGEST_MARK_LAG));
    }

    fn sync_time(&self) -> Duration {
        self.syncs[0].min(self.syncs[1])
    }

    fn congestion(&self) -> Duration {
        self.sync_time().saturating_sub(PROMPT_SYNC)
    }

    pub fn synced(&mut self, took: Duration) {
        self.syncs = [self.syncs[1], took];
    }

    pub fn saved(&mut self, now: Time, config: &Config) {
        (self.mark_is_stale, self.copies_behind) = (false, RESTING_COPIES);
        self.rest(now, config);
    }

    /// What has just been written is left alone until a power loss can no longer tear it.
    fn rest(&mut self, now: Time, config: &Config) {
        self.refresh_at = now + config.fsync_window * 5 / 4 + MARK_LAG * 2;
        self.look_at(self.refresh_at);
    }

    pub fn pin(&mut self, peer: Member, pin: Pin, until: Time) {
        self.pins[peer][0] = Some((pin, until));
    }

    pub fn pin_offer(&mut self, peer: Member, pin: Pin, until: Time) {
        self.pins[peer][1] = Some((pin, until));
    }

    pub fn is_reading_for(&self, peer: Member) -> bool {
        self.reads[peer].is_some()
    }

    pub fn begin_read(&mut self, peer: Member, request: FetchRequest) {
        self.reads[peer] = Some(request);
    }

    pub fn end_read(&mut self, peer: Member) -> Option<FetchRequest> {
        self.reads[peer].take()
    }
}

impl Consensus {
    /// The shorter of this node's last two syncs.
    pub fn sync_time(&self) -> Duration {
        self.retention.sync_time()
    }

    /// About how long this node's syncs wait for their turn at the disk. It is zero on a disk that keeps up.
    pub fn congestion(&self) -> Duration {
        self.retention.congestion()
    }

    /// The same, but it is soon forgotten by a node that has had nothing more to sync.
    pub fn recent_congestion(&self) -> Duration {
        self.congestion().min(self.strain.delay(self.now))
    }

    /// An entry that trims the log up to `trim` was committed.
    pub fn handle_trim(&mut self, now: Time, trim: EntryId) {
        self.now = now;
        self.learn_trim(trim);
        // That may have ended a repair, and nothing else need wake the node to record it.
        self.advance_repair();
    }

    pub(super) fn learn_trim(&mut self, trim: EntryId) {
        if self.log.learn_trim(trim) {
            self.retention.mark_is_stale(self.now);
        }
    }

    /// The newest checkpoint that is beyond a power loss and leads on to the log, or the empty state.
    pub(super) fn aged_checkpoint(&self) -> EntryId {
        let aged = self.log.checkpoints().iter().rev().filter(|checkpoint| checkpoint.stage == Stage::Aged);
        aged.map(|checkpoint| checkpoint.at)
            .find(|&at| self.log.leads_on_from(at))
            .unwrap_or(EntryId::GENESIS)
    }

    pub(super) fn advance_retention(&mut self) {
        if self.now < self.retention.due_at {
            return;
        }
        self.retention.due_at = Time::MAX;
        self.age_checkpoints();
        if self.log.is_anchored() && self.halted.is_none() {
            self.delete_what_is_free();
        }
        let retention = &mut self.retention;
        let refresh = retention.copies_behind > 0 && retention.refresh_at <= self.now;
        if refresh {
            retention.copies_behind -= 1;
            retention.rest(self.now, &self.config);
        } else if retention.copies_behind > 0 {
            retention.look_at(retention.refresh_at);
        }
        if std::mem::take(&mut retention.mark_is_stale) || refresh {
            self.mark_now(refresh);
        }
    }

    fn age_checkpoints(&mut self) {
        for checkpoint in self.log.checkpoints().to_vec() {
            match checkpoint.stage {
                Stage::Verified { aged_at } if aged_at <= self.now => {
                    self.log.set_stage(checkpoint.at, Some(Stage::Aged));
                    self.retention.mark_is_stale(self.now);
                }
                Stage::Verified { aged_at } => self.retention.look_at(aged_at),
                _ => {}
            }
        }
    }

    /// A node deletes only below its own aged checkpoint, and only what no pin holds.
    fn delete_what_is_free(&mut self) {
        let (aged, trim, now) = (self.aged_checkpoint(), self.log.trim(), self.now);
        if aged == EntryId::GENESIS {
            return;
        }
        let free = if aged.end < trim.end { aged } else { trim };
        let in_bounds = |entry: &EntryId| entry.end.saturating_add(self.config.pin_bytes) >= free.end;
        let pins: Vec<Pin> = self
            .retention
            .pins
            .0
            .iter()
            .flatten()
            .flatten()
            .filter(|pin| now < pin.1)
            .map(|pin| pin.0)
            .collect();
        let followers =
            self.leadership().into_iter().flat_map(|leadership| leadership.needs(self.alive(leadership)));
        // A peer that needs more than is left here can use all of that, and may get the rest from another.
        let first = self.log.chain().start();
        let pinned = pins.iter().map(|pin| if pin.log_after.end < first.end { first } else { pin.log_after });
        let pinned = pinned.chain(followers);
        let held = pinned.filter(|&entry| in_bounds(&entry) && self.log.chain().contains(entry));
        let start = held.chain([free]).min_by_key(|entry| entry.end).unwrap_or(free);
        let pinned_checkpoints: Vec<EntryId> = pins.iter().filter_map(|pin| pin.checkpoint).collect();

        if start.end > self.retention.deleted.end {
            self.log.forget_up_to(start);
            self.retention.deleted = start;
            self.retention.mark_is_stale(now);
            self.out.write(Write::DeleteLog(start.end));
        }
        // One older checkpoint is kept while the log leads on from it: a second way to rebuild the state.
        let older =
            self.log.checkpoints().iter().map(|checkpoint| checkpoint.at).filter(|at| at.end < aged.end);
        let mut older: Vec<EntryId> = older.collect();
        older.pop_if(|&mut at| self.log.leads_on_from(at));
        let (kept, free_checkpoints): (Vec<_>, Vec<_>) =
            older.iter().partition(|at| pinned_checkpoints.contains(at));
        free_checkpoints.into_iter().for_each(|at| self.delete_checkpoint(at));
        if start != free || !kept.is_empty() {
            self.retention.look_at(now + self.config.election_timeout);
        }
    }

    pub(super) fn delete_checkpoint(&mut self, at: EntryId) {
        self.log.set_stage(at, None);
        self.mark_now(false);
        self.retention.mark_is_stale(self.now);
        self.out.write(Write::DeleteCheckpoint(at.index));
    }
}
