//! R9: a follower with a long replay before it fetches a peer's newer checkpoint instead.
//!
//! It writes no checkpoint and deletes no log until it has replayed. So each restart would make its next start longer, and its disk could
//! fill up. Such a checkpoint is *optional*: the node is not damaged while it lacks chunks of it, and gives it up if the replay ends first.

use super::Repair;
use crate::catch_up::{is_cheaper_than_log, is_worth_freeing};
use crate::context::Context;
use crate::message::{Note, Offer};
use crate::{EntryId, Member};

impl Repair {
    /// Asks `leader` what checkpoints it has, if one could be of use. None is written for it.
    pub fn ask_if_replay_is_long(&mut self, leader: Member, free_bytes: Option<u64>, cx: &mut Context) {
        if self.far_behind_at <= cx.now && would_pay(cx.log.commit(), 0, free_bytes, cx) {
            self.far_behind_at = cx.now + cx.config.election_timeout;
            cx.note(leader, Note::FarBehind(0));
        }
    }

    /// Takes on the newest checkpoint of an `offer`, if that pays. One that is under way is kept for as long as it is on offer.
    pub fn consider_optional(&mut self, offer: &Offer, free_bytes: Option<u64>, cx: &mut Context) {
        let log = &cx.log;
        let under_way = log.unfinished().last();
        if under_way.is_some_and(|at| offer.checkpoints.contains(&at) || !self.hopeless.contains(&at)) {
            return;
        }
        let is_known = |at: &EntryId| log.chain().contains(*at) && at.end <= log.commit().end;
        let is_newest = |at: &EntryId| log.checkpoints().iter().all(|held| held.at.end < at.end);
        let fits = free_bytes.is_none_or(|bytes| bytes / 2 > offer.checkpoint_bytes);
        let newest = offer.checkpoints.iter().copied().rfind(is_known).filter(is_newest);
        if let Some(at) = newest.filter(|&at| fits && would_pay(at, offer.checkpoint_bytes, free_bytes, cx)) {
            under_way.into_iter().for_each(|old| cx.delete_checkpoint(old));
            cx.log.expect_checkpoint();
            self.begin_transfer(at, cx);
        }
    }
}

/// Whether an optional checkpoint could still save this node anything.
pub(super) fn is_replaying(cx: &Context) -> bool {
    !cx.loaded.can_execute_writes() && cx.fitness.has_room
}

/// Whether to fetch a checkpoint `at` this entry, which has so many `bytes`.
fn would_pay(at: EntryId, bytes: u64, free_bytes: Option<u64>, cx: &Context) -> bool {
    let log = &cx.log;
    let from = log.replay_from();
    let on_disk = log.recent().start().map_or(at.end, |start| start.end.min(at.end)).saturating_sub(from);
    // An index may spare it the replay, so it first loads what it has.
    let is_slower = log.recent().applied() > 0 && is_cheaper_than_log(bytes, on_disk, &cx.config);
    // Log that the others have deleted piles up here.
    let trimmed = log.trim().end.min(at.end).saturating_sub(from);
    let piles_up = is_worth_freeing(bytes, trimmed, free_bytes, &cx.config);
    log.is_whole() && is_replaying(cx) && (is_slower || piles_up)
}
