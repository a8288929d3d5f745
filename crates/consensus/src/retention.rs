//! R8 and R9: ageing checkpoints, and deleting old log and checkpoints without pulling them from under a repair.
//!
//! A disk can forget a checkpoint that it has just synced. So a checkpoint justifies deleting nothing until it has aged.
//!
//! Storage deletes log once no copy of the metadata names it. Those are refreshed in turn, but each full save lets the same one rest
//! again. So W after a full save, whatever that gave up is deleted, and a node that is short of room makes such a save at once.

use crate::context::Context;
use crate::message::{Offer, Pin};
use crate::{EntryId, Log, Offset, Stage, Time, Write};

/// On a disk that is short of room, what is left of the waits is saved so many times in W. It may take no entries, and so save nothing else.
const SAVES_PER_WINDOW: u32 = 8;

/// How pressing it is to delete.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Space {
    /// It is not.
    #[default]
    Ample,
    /// The disk could fill up before every copy of the metadata has had its turn.
    Short,
    /// The node cannot go on unless it frees more than its own checkpoints let it.
    Exhausted {
        /// To free less than this would not help.
        lacking_bytes: u64,
    },
}

#[derive(Default)]
pub struct Retention {
    /// The log up to here has been handed over for deletion. It is at or before the trim point.
    deleted: Offset,
    /// Up to here, storage has been told to wait no longer.
    deleted_now: Offset,
    pub space: Space,
    /// How much of the disk is free, if it can tell.
    pub free_bytes: Option<u64>,
    /// About how much a checkpoint takes up.
    pub checkpoint_room: u64,
}

impl Retention {
    /// `pins` are what peers still need of this node. Returns whether a resting copy of the metadata was refreshed.
    pub fn do_chores(&mut self, pins: &[Pin], has_a_whole_peer: bool, cx: &mut Context) -> bool {
        age_checkpoints(cx);
        if !cx.is_halted() {
            if cx.log.is_anchored() {
                self.give_up(pins, has_a_whole_peer, cx);
            }
            self.see_deletion_through(cx);
        }
        let Some(refresh) = cx.schedule.take_save(cx.now, &cx.config) else { return false };
        cx.save_one_copy(refresh);
        refresh
    }

    /// A new chain has been saved, and its end is about to need a segment. If that finds no room, the node opens its disk again, and
    /// has no chain, and so deletes nothing. So it gives up what it can do without now, and a later try deletes that.
    pub fn before_a_cut(&mut self, has_a_whole_peer: bool, cx: &mut Context) {
        if self.is_exhausted() {
            self.give_up(&[], has_a_whole_peer, cx);
            cx.save_now();
            self.see_deletion_through(cx);
        }
    }

    pub fn is_exhausted(&self) -> bool {
        matches!(self.space, Space::Exhausted { .. })
    }

    fn give_up(&mut self, pins: &[Pin], has_a_whole_peer: bool, cx: &mut Context) {
        let aged = cx.log.aged_checkpoint();
        let is_log_pinned = self.delete_log(aged, pins, cx);
        let is_checkpoint_pinned = delete_checkpoints(aged, pins, cx);
        let is_stuck = self.is_stuck(cx);
        if is_stuck && has_a_whole_peer {
            self.give_up_before(cx.log.trim(), cx);
        }
        if is_log_pinned || is_checkpoint_pinned || is_stuck {
            cx.schedule.look_at(cx.now + cx.config.election_timeout);
        }
    }

    /// Whether waiting will free nothing, and the trimmed log that leads on from this node's checkpoint would free enough.
    fn is_stuck(&self, cx: &Context) -> bool {
        let Space::Exhausted { lacking_bytes } = self.space else { return false };
        let will_free =
            self.soon_deleted(&cx.log).is_some_and(|to| cx.countdowns.first_segment_end <= to.end);
        let (start, trim) = (cx.log.chain().start().end, cx.log.trim().end);
        !will_free && trim > start && trim - start >= lacking_bytes
    }

    fn see_deletion_through(&mut self, cx: &mut Context) {
        let end = cx.countdowns.aged_start(cx.now).min(self.deleted);
        if end > self.deleted_now && cx.countdowns.first_segment_end <= end {
            self.deleted_now = end;
            cx.delete_log_now(end);
        }
        let deadline = cx.countdowns.deadline(cx.now);
        cx.schedule.look_at(deadline);
        if self.space == Space::Ample {
            return;
        }
        if cx.countdowns.would_time(self.deleted.min(cx.unlisted_before())) {
            cx.out.save();
        }
        let is_ageing = cx.log.checkpoints().iter().any(|held| matches!(held.stage, Stage::Verified { .. }));
        if is_ageing || deadline < Time::MAX {
            cx.schedule.save_within(cx.now, cx.config.fsync_window / SAVES_PER_WINDOW);
        }
    }

    /// How far the log may be deleted once this node's `own` checkpoint has aged, pins apart.
    fn deletable(&self, own: EntryId, log: &Log) -> Option<EntryId> {
        let (chain, trim) = (log.chain(), log.trim());
        let free = if own.end < trim.end { own } else { trim };
        // What a jump has left before the chain's start is of use only if all the newer checkpoints are lost. So it waits
        // for this node's own, unless the disk may have no room for the new log and checkpoint beside it.
        let for_log = self.free_bytes.map(|bytes| bytes.saturating_sub(self.checkpoint_room));
        let has_room = for_log.is_none_or(|bytes| bytes / 2 > chain.end().end - chain.start().end);
        if free.end < chain.start().end { (!has_room).then(|| chain.start()) } else { Some(free) }
    }

    /// How far it will be deleted by waiting alone.
    pub fn soon_deleted(&self, log: &Log) -> Option<EntryId> {
        let written = log.checkpoints().iter().rfind(|held| held.lacking().is_none());
        self.deletable(written.map_or(EntryId::GENESIS, |held| held.at), log).filter(|_| log.is_anchored())
    }

    /// Deletes below both the trim point and this node's own `aged` checkpoint. Returns whether some of that is kept.
    fn delete_log(&mut self, aged: EntryId, pins: &[Pin], cx: &mut Context) -> bool {
        let Some(free) = self.deletable(aged, &cx.log) else {
            self.delete_before_old_checkpoint(cx);
            return true;
        };
        let chain = cx.log.chain();
        // A peer may never finish, so its pin gets no more of the disk than is left for this node's own needs.
        let most = cx.config.pin_bytes.min(self.free_bytes.unwrap_or(u64::MAX));
        let is_within_bounds = |entry: EntryId| entry.end.saturating_add(most) >= free.end;
        let pinned = pins
            .iter()
            .map(|pin| pin.log_after)
            .filter(|&entry| is_within_bounds(entry) && chain.contains(entry));
        let start = pinned.chain([free]).min_by_key(|entry| entry.end).unwrap_or(free);
        self.delete_up_to(start, cx);
        start != free
    }

    /// Of what a jump has left behind, only the newest aged checkpoint and the log after it could rebuild a state. The rest goes at once, so
    /// that the new log has segments to recycle. To fill new ones would take as much of the disk as the clients do.
    fn delete_before_old_checkpoint(&mut self, cx: &mut Context) {
        let start = cx.log.chain().start();
        let old =
            cx.log.checkpoints().iter().rfind(|held| held.stage == Stage::Aged && held.at.end < start.end);
        if let Some(end) = old.map(|held| held.at.end).filter(|&end| end > self.deleted) {
            self.delete_up_to_offset(start, end, cx);
        }
    }

    /// R9: a node with no base deletes nothing until it has fetched a checkpoint, for which it may then have no room. So if room is
    /// short, it gives up what lies below both the trim point and a checkpoint that it is fetching. It does so only on an `offer` of
    /// that checkpoint, which shows that a peer has it, and knows of no damage.
    pub fn make_way(&mut self, offer: &Offer, cx: &mut Context) {
        let log = &cx.log;
        // A peer that does not know the size says the most.
        let size = Some(offer.checkpoint_bytes).filter(|&bytes| bytes < u64::MAX).unwrap_or(0);
        let needed = size.saturating_add(log.end().end - log.chain().start().end);
        let has_room = self.free_bytes.is_none_or(|bytes| bytes / 2 > needed);
        if has_room || log.rebuild_from().is_some() || !log.is_anchored() || cx.is_halted() {
            return;
        }
        let is_fetched = |&at: &EntryId| log.stage(at).is_some() && log.chain().contains(at);
        let Some(fetched) = offer.checkpoints.iter().copied().rfind(is_fetched) else { return };
        let limits = [fetched, log.trim(), offer.history.trim];
        let start = limits.into_iter().min_by_key(|entry| entry.end).unwrap_or(fetched);
        if log.chain().contains(start) {
            self.give_up_before(start, cx);
        }
    }

    /// Deletes the log and the checkpoints before `start`, although this node has no checkpoint that stands for them.
    fn give_up_before(&mut self, start: EntryId, cx: &mut Context) {
        // The newest whole one stays. It has chunks to give, and `caulk recover` could go back to it.
        let older = cx.log.checkpoints().iter().filter(|held| held.at.end < start.end);
        // One that has yet to be read back may turn out to be a base, or not to be one.
        if older.clone().any(|held| held.stage.is_unread()) {
            return;
        }
        let kept = older.clone().rfind(|held| held.is_whole()).map(|held| held.at);
        let needless = Vec::from_iter(older.map(|held| held.at).filter(|&at| Some(at) != kept));
        needless.into_iter().for_each(|at| cx.delete_checkpoint(at));
        self.delete_up_to(start, cx);
    }

    fn delete_up_to(&mut self, start: EntryId, cx: &mut Context) {
        if start.end > self.deleted {
            self.delete_up_to_offset(start, start.end, cx);
        }
    }

    /// The chain begins at `start` from now on, which is at or after the `end` of what is deleted.
    fn delete_up_to_offset(&mut self, start: EntryId, end: Offset, cx: &mut Context) {
        cx.log.forget_up_to(start);
        cx.schedule.save_soon(cx.now);
        self.deleted = end;
        cx.out.write(Write::DeleteLog(end));
    }
}

fn age_checkpoints(cx: &mut Context) {
    for checkpoint in cx.log.checkpoints().to_vec() {
        match checkpoint.stage {
            Stage::Verified { aged_at } if aged_at <= cx.now => {
                cx.log.set_stage(checkpoint.at, Some(Stage::Aged));
                cx.schedule.save_soon(cx.now);
            }
            Stage::Verified { aged_at } => cx.schedule.look_at(aged_at),
            _ => {}
        }
    }
}

/// Deletes those before the `aged` one. Returns whether a pin keeps any of them.
fn delete_checkpoints(aged: EntryId, pins: &[Pin], cx: &mut Context) -> bool {
    let older = cx.log.checkpoints().iter().map(|checkpoint| checkpoint.at).filter(|at| at.end < aged.end);
    let mut older: Vec<EntryId> = older.collect();
    // One is kept while the log leads on from it, as a second way to rebuild the state.
    older.pop_if(|&mut at| cx.log.leads_on_from(at));
    let (pinned, free): (Vec<_>, Vec<_>) =
        older.iter().partition(|&&at| pins.iter().any(|pin| pin.checkpoint == Some(at)));
    free.into_iter().for_each(|at| cx.delete_checkpoint(at));
    !pinned.is_empty()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::{chain, config, e, founded, holdings};

    #[test]
    fn a_full_disk_keeps_the_trimmed_log_that_its_checkpoint_does_not_stand_for() {
        let held = holdings(&[1, 2, 3, 4, 5]);
        let mut log = Log::new(chain(5), held, Default::default(), e(4), e(5), Vec::new(), founded(3));
        log.adopt(chain(5), e(4), &founded(3));
        let full = Retention { free_bytes: Some(0), ..Retention::default() };
        assert_eq!([e(2), e(5)].map(|own| full.deletable(own, &log)), [Some(e(2)), Some(e(4))]);
    }

    #[test]
    fn a_jump_keeps_only_the_log_after_the_newest_aged_checkpoint() {
        let checkpoint = |at, stage| crate::Checkpoint { at: e(at), stage };
        let own = vec![checkpoint(2, Stage::Aged), checkpoint(4, Stage::Written)];
        let held = holdings(&[1, 2, 3, 4, 5]);
        // L3135: a disk that cannot tell its free space is not taken for full.
        for free_bytes in [Some(u64::MAX), None] {
            let mut log =
                Log::new(chain(5), held.clone(), Default::default(), e(0), e(5), own.clone(), founded(3));
            log.adopt(chain(20).starting_at(e(10)), e(10), &founded(3));
            let mut cx = Context::new(config(), Time::ZERO, crate::Rng::new(0), Default::default(), log);
            Retention { free_bytes, ..Retention::default() }.do_chores(&[], true, &mut cx);
            let deleted = |write| if let Write::DeleteLog(end) = write { Some(end) } else { None };
            assert_eq!(
                Vec::from_iter(std::iter::from_fn(|| cx.poll_write()).filter_map(deleted)),
                [e(2).end]
            );
        }
    }
}
