//! Inputs from this node's own disk: damage that a read has found, and the results of tasks.

use super::Consensus;
use crate::catch_up::is_worth_writing;
use crate::{
    Batch, ChunkReply, ChunkSet, Condition, EntryId, EntryRange, Event, FetchResponse, Member, Offset, Spans,
    Stage, Time,
};
use std::ops::Range;

impl Consensus {
    /// These entries are not intact on disk after all.
    pub fn handle_damage(&mut self, now: Time, range: EntryRange) {
        self.cx.now = now;
        self.cx.log.lose(&range);
        self.cx.out.tell(Event::Damaged(range));
        // No quorum is still being counted for a commit. A scrubber can find many in a second, and must not end a round with each (R4).
        if self.cx.log.is_anchored() && range.last.end <= self.cx.log.commit().end {
            self.review_damage();
        } else {
            self.on_damage();
        }
    }

    /// All that the boot left [unread](crate::Found::unread) has been verified, and any damage there reported.
    pub fn handle_read(&mut self, now: Time) {
        self.cx.now = now;
        self.cx.log.set_unread(None);
        self.recovery.iter_mut().for_each(|recovery| recovery.ask_again(now));
        self.review_health();
    }

    /// The entries of `range` that would go into holes. A write that shares a block with other entries fails if it cannot
    /// read that block, so look at both ends of each first.
    pub fn holes_in(&self, range: &EntryRange) -> Vec<EntryRange> {
        self.cx.log.holes_in(range)
    }

    /// R9: whether the fetched entries of `span` may wait in memory. Once this no longer holds, they must be
    /// [released](Self::handle_released).
    pub fn may_hold(&self, span: &Range<Offset>) -> bool {
        self.repair.may_hold(span, self.leader().is_some() && !self.is_surveying(), &self.cx)
    }

    /// The same for those of a `segment`, until they have all come.
    pub fn may_gather(&self, segment: &Range<Offset>) -> bool {
        self.may_hold(segment) && crate::repair::Repair::wants_whole(segment, &self.cx.log)
    }

    /// Whether an entry that is yet to come begins or ends at `edge`.
    pub fn expects_entry_at(&self, edge: Offset) -> bool {
        self.cx.log.expects_entry_at(edge)
    }

    /// The node keeps these entries of a hole in memory, out of a message that it is about to hand over.
    pub fn handle_gathered(&mut self, range: EntryRange) {
        self.repair.on_gathered(range, &mut self.cx);
    }

    /// Puts gathered entries into the log. Returns whether that is done by installing the `file` that holds them.
    pub fn handle_released(&mut self, now: Time, batches: Vec<Batch>, file: Option<u64>) -> bool {
        self.cx.now = now;
        let is_installed = self.repair.on_released(batches, file, &mut self.cx);
        self.review_health();
        is_installed
    }

    /// A block that is about to be rewritten cannot be read, and its entries have been reported as damage.
    pub fn handle_unreadable(&mut self, block: Range<Offset>) {
        // If one of them is still held, the error has passed.
        if !self.cx.log.has_intact_in(&block) {
            self.cx.log.unreadable_mut().insert(block);
            self.repair.give_up_blocks(&mut self.cx);
            self.review_health();
        }
    }

    /// A chunk of a checkpoint is not intact on disk after all.
    pub fn handle_bad_chunk(&mut self, now: Time, at: EntryId, chunk: u32) {
        let mut lacking = match self.cx.log.stage(at) {
            None => return,
            Some(Stage::Lacking(lacking)) if lacking.contains(chunk) => return,
            Some(Stage::Lacking(lacking)) => lacking.clone(),
            Some(_) => ChunkSet::default(),
        };
        lacking.insert(chunk);
        self.handle_checkpoint(now, at, lacking);
    }

    /// A checkpoint was written and read back, and `lacking` are its bad chunks.
    pub fn handle_checkpoint(&mut self, now: Time, at: EntryId, lacking: ChunkSet) {
        self.cx.now = now;
        if !self.cx.hard.admits(at) {
            self.cx.delete_checkpoint(at);
        } else if lacking.is_empty() {
            self.repair.on_checkpoint_whole(at, &mut self.cx);
            self.source.offer_to_those_behind(&mut self.cx);
        } else {
            self.cx.out.tell(Event::CheckpointDamaged { at, chunks: lacking.count() });
            self.cx.log.demand_checkpoints(at.end);
            self.cx.log.set_stage(at, Some(Stage::Lacking(lacking)));
            self.on_damage();
        }
        self.review_health();
    }

    /// A checkpoint that a peer waits for was written and synced. It is offered before it is read back.
    pub fn handle_unread_checkpoint(&mut self, now: Time, at: EntryId) {
        self.cx.now = now;
        if self.cx.hard.admits(at) {
            self.repair.on_checkpoint_unread(at, &mut self.cx);
            self.source.offer_to_those_behind(&mut self.cx);
        } else {
            self.cx.delete_checkpoint(at);
        }
        self.review_health();
    }

    /// Whether the node should write a checkpoint of the state in memory, whatever entry that is `at`.
    pub fn wants_checkpoint(&self, at: EntryId) -> bool {
        // The state in memory may have entries that no disk has any more, and `caulk recover` can keep it. A hole that a peer
        // can fill is not worth a checkpoint.
        let is_last_copy = matches!(self.condition(), Condition::Waiting(_) | Condition::Lost(_))
            && !self.cx.log.can_rebuild(at, |held| held.lacking().is_none());
        is_last_copy || self.repair.wants_checkpoint(&self.cx.log) || self.fence.era().is_some()
    }

    /// Whether a checkpoint of the state in memory, which is `at` this entry, would be of any use.
    pub fn accepts_checkpoint(&self, at: EntryId) -> bool {
        // What was applied is committed. So a forced recovery may keep this state, even if the node's chain no longer
        // leads to it.
        let may_be_forced = self.reports_a_loss() || self.fence.era().is_some();
        may_be_forced || self.cx.log.is_anchored() && self.cx.log.chain().contains(at)
    }

    /// Whether the state in memory, which is `at` this entry, may have something that a reboot would lose for good.
    pub fn is_only_in_memory(&self, at: EntryId) -> bool {
        let log = &self.cx.log;
        // R9: a majority have aged a checkpoint at the trim point.
        let is_elsewhere = (self.is_serving() || at.end <= log.trim().end) && !self.reports_a_loss();
        !is_elsewhere && !log.can_rebuild(at, |held| held.stage == Stage::Aged)
    }

    fn reports_a_loss(&self) -> bool {
        matches!(self.condition(), Condition::Lost(_))
    }

    /// R9: whether a peer would vote sooner with a checkpoint of the state in memory, which is `at` this entry and has so
    /// many `bytes`, than with this node's newest, or with the one that it is `writing`.
    pub fn is_checkpoint_awaited(&self, at: EntryId, bytes: u64, writing: Option<EntryId>) -> bool {
        let newest = self.cx.log.rebuild_from().unwrap_or(at).end.max(writing.unwrap_or_default().end);
        let spared = self.source.spared_in(newest..at.end, bytes, self.cx.now);
        self.follower.leader().is_none()
            && self.is_serving()
            && self.cx.fitness.has_room
            && is_worth_writing(bytes, spared, self.leader().is_some(), &self.cx.config)
    }

    /// An entry that trims the log up to `trim` was committed.
    pub fn handle_trim(&mut self, now: Time, trim: EntryId) {
        self.cx.now = now;
        self.cx.learn_trim(trim);
        // That may have ended a repair, and nothing else need wake the node to record it.
        self.advance_repair();
    }

    /// Answers `Task::Verify`.
    pub fn handle_verified(&mut self, now: Time, at: EntryId, lacking: ChunkSet) {
        if self.cx.log.stage(at).is_some_and(Stage::is_unread) {
            self.handle_checkpoint(now, at, lacking);
        }
    }

    /// Answers `Task::Store` with the chunks that are now in place, or `None` if it failed. A manifest may bring many with
    /// it, from this node's other checkpoints.
    pub fn handle_stored(&mut self, now: Time, reply: ChunkReply, stored: Option<Vec<Range<u32>>>) {
        self.cx.now = now;
        self.repair.on_stored(reply, stored, &mut self.cx);
        self.review_health();
    }

    /// Answers `Task::Store`, if the disk was full.
    pub fn handle_no_room_to_store(&mut self, now: Time, reply: ChunkReply) {
        self.cx.now = now;
        self.repair.on_no_room(reply, &mut self.cx);
        self.review_health();
    }

    /// Answers `Task::Allowance`.
    pub fn handle_allowance(&mut self, now: Time, peer: Member) {
        self.cx.now = now;
        // The machine's budget puts first what writes are waiting for. One of two voters is always waited for.
        let is_awaited =
            self.leader().is_none() || self.cx.voters().all().len() <= 2 || self.is_about_to_acknowledge();
        let urgent = is_awaited && !self.is_serving();
        self.repair.on_allowance(peer, urgent, &mut self.cx);
    }

    /// Answers `Task::Serve`, with `None` if the read failed.
    pub fn handle_served(
        &mut self,
        now: Time,
        peer: Member,
        response: Option<FetchResponse>,
        sequels: Vec<Batch>,
    ) {
        self.cx.now = now;
        self.source.on_read(peer, response, sequels, &mut self.cx);
    }

    /// R5: whether writes are probably waiting until a returning peer has been given the log from `offset` on, or word of it.
    pub fn do_writes_await(&self, offset: Offset) -> bool {
        self.cx.is_commit_overdue() && offset >= crate::checker::newest_from(&self.cx)
    }

    /// Answers `Task::Check` with its spans, or with `None` if they are not all intact.
    pub fn handle_checked(&mut self, now: Time, intact: Option<Spans>) {
        self.cx.now = now;
        self.checker.on_read(intact, &mut self.cx);
    }

    /// Answers `Task::CatchUp`, with `None` if the read failed.
    pub fn handle_catch_up(&mut self, now: Time, peer: Member, batch: Option<Batch>) {
        self.cx.now = now;
        if let Some(leader) = self.health.leader_mut() {
            leader.on_read(peer, batch, &mut self.cx);
        }
    }

    pub(super) fn on_damage(&mut self) {
        // Peers may be counting on the lost copy, even if this node does not need it (R4).
        self.change_nonce();
        self.review_damage();
    }

    fn review_damage(&mut self) {
        self.search.on_damage();
        self.cx.out.save();
        if !self.cx.log.may_serve() {
            self.resign("it found damage");
        }
        self.review_health();
    }
}
