//! A checkpoint under repair: from the first bad chunk, or a peer's word that it exists, until it is whole or given up.

use super::Repair;
use super::optional::is_replaying;
use crate::context::Context;
use crate::message::{Note, Offer, Pin};
use crate::{
    Checkpoint, ChunkReply, ChunkSet, Config, EntryId, Event, FetchRequest, Log, Member, Stage, Task, Time,
    Write,
};
use std::ops::Range;

/// Unfinished checkpoints that are repaired at a time. As many hopeless ones may be kept besides, for their chunks.
pub(super) const MAX_UNFINISHED: usize = 3;
/// Log is deleted within so many W.
const WINDOWS_TO_DELETE: u32 = 5;

/// A checkpoint that is fetched from its manifest on, since the disk was opened. So each of its chunks has been checked as it was stored.
pub(super) struct Transfer {
    at: EntryId,
    stored_at: Option<Time>,
}

impl Repair {
    /// The checkpoint at `at` has been read back, and has no bad chunk.
    pub fn on_checkpoint_whole(&mut self, at: EntryId, cx: &mut Context) {
        if cx.log.stage(at).is_none_or(|stage| stage.is_unread() || matches!(stage, Stage::Lacking(_))) {
            let resumed =
                cx.countdowns.take_checkpoint(at).filter(|_| cx.log.stage(at) == Some(&Stage::Written));
            let aged_at = resumed.unwrap_or(cx.now + cx.config.fsync_window);
            self.count_as_whole(at, Stage::Verified { aged_at }, cx);
        }
    }

    /// The checkpoint at `at` has every chunk, and each was known to be right as it was written.
    pub fn on_checkpoint_unread(&mut self, at: EntryId, cx: &mut Context) {
        if cx.log.stage(at).is_none_or(|stage| matches!(stage, Stage::Lacking(_))) {
            self.count_as_whole(at, Stage::UNREAD, cx);
            cx.out.start(Task::Verify(at));
        }
    }

    fn count_as_whole(&mut self, at: EntryId, stage: Stage, cx: &mut Context) {
        // An optional checkpoint before this one would turn into damage.
        let is_passed = |old: &EntryId| old.end < at.end && cx.log.is_optional(*old);
        let passed = Vec::from_iter(cx.log.unfinished().filter(is_passed));
        passed.into_iter().for_each(|old| cx.delete_checkpoint(old));
        cx.log.set_stage(at, Some(stage));
        self.transfers.retain(|it| it.at != at);
        (self.wants_rebuild, self.progress_at) = (false, cx.now);
        cx.schedule.look_at(cx.now);
        cx.schedule.save_soon(cx.now);
    }

    /// These chunks of a `reply` are now in place, or with `None` storing them failed.
    pub fn on_stored(&mut self, reply: ChunkReply, stored: Option<Vec<Range<u32>>>, cx: &mut Context) {
        let at = reply.at;
        let (Some(stored), Some(Stage::Lacking(lacking))) = (stored, cx.log.stage(at)) else {
            return self.fetcher.on_not_stored(reply, cx.now);
        };
        let mut lacking = lacking.clone();
        stored.iter().for_each(|chunks| lacking.remove(chunks));
        let transfer = self.transfers.iter_mut().find(|it| it.at == at);
        let is_transfer = transfer.map(|it| it.stored_at = Some(cx.now)).is_some();
        if !lacking.is_empty() {
            cx.log.set_stage(at, Some(Stage::Lacking(lacking)));
        } else if is_transfer {
            self.on_checkpoint_unread(at, cx);
        } else {
            cx.log.set_stage(at, Some(Stage::Written));
            cx.out.start(Task::Verify(at));
        }
        self.hopeless.retain(|&base| base != at);
        self.no_room_until = None;
        self.fetcher.on_stored(reply);
        self.on_progress(cx);
    }

    /// The chunks of a `reply` found this disk full. With no other base to try, that is no refusal: the node would take on one
    /// checkpoint after another, and then conclude that nobody has what it lacks.
    pub fn on_no_room(&mut self, reply: ChunkReply, cx: &mut Context) {
        let at = reply.at;
        if self.has_a_base_besides(at, &cx.log) {
            return self.fetcher.on_not_stored(reply, cx.now);
        }
        self.fetcher.on_stored(reply);
        self.hopeless.retain(|&base| base != at);
        self.no_room_until = Some(cx.now + cx.config.election_timeout / 2);
    }

    /// Whether only a checkpoint of the state in memory can replace one that is damaged.
    pub fn wants_checkpoint(&self, log: &Log) -> bool {
        self.wants_rebuild || log.is_anchored() && self.lacks_a_base(log)
    }

    /// A peer's checkpoints may say which ones this node's unnamed files are.
    pub fn recognise(&mut self, theirs: &[Checkpoint], cx: &mut Context) {
        for &Checkpoint { at, .. } in theirs {
            let fits = !cx.log.is_anchored() || cx.log.chain().contains(at);
            if fits && self.unnamed.contains(&at.index) {
                self.list_checkpoint(at, cx);
            }
        }
    }

    /// Takes on a checkpoint, unless it is known. Until the manifest comes, nothing of it counts.
    pub fn list_checkpoint(&mut self, at: EntryId, cx: &mut Context) {
        self.unnamed.retain(|&index| index != at.index);
        if cx.log.stage(at).is_none() {
            self.transfers.retain(|it| cx.log.stage(it.at).is_some());
            self.transfers.push(Transfer { at, stored_at: None });
            cx.log.set_stage(at, Some(Stage::Lacking(ChunkSet::all())));
            self.listed_at = cx.now;
            cx.out.save();
        }
    }

    /// Takes on a checkpoint that a peer has offered.
    pub fn begin_transfer(&mut self, at: EntryId, cx: &mut Context) {
        self.list_checkpoint(at, cx);
        cx.out.tell(Event::Transferring(at));
    }

    pub(super) fn is_transfer(&self, at: EntryId) -> bool {
        self.transfers.iter().any(|it| it.at == at)
    }

    /// Whether chunks of the checkpoint `at` this entry are still coming in. One late reply from its only source does not make it hopeless.
    pub(super) fn is_coming_in(&self, at: EntryId, cx: &Context) -> bool {
        let stored_at = self.transfers.iter().find(|it| it.at == at).and_then(|it| it.stored_at);
        stored_at.is_some_and(|time| cx.now < time + cx.config.election_timeout)
    }

    /// For a node that serves without them.
    pub fn drop_unnamed_checkpoints(&mut self, cx: &mut Context) {
        for index in std::mem::take(&mut self.unnamed) {
            if cx.log.checkpoints().iter().all(|held| held.at.index != index) {
                cx.out.write(Write::DeleteCheckpoint(index));
            }
        }
    }

    /// Without its manifest a node cannot tell which chunks of a checkpoint it has, and `caulk recover` would foresee a
    /// greater loss than there is. So a node with no target still fetches it, from those who answered.
    pub fn fetch_manifests(&mut self, offers: Vec<(Member, EntryId)>, cx: &mut Context) {
        if offers.is_empty() || cx.log.is_anchored() {
            return;
        }
        let (fetcher, peers) = (&mut self.fetcher, cx.book.members());
        fetcher.expire(peers, cx.now);
        for (peer, at) in offers {
            let request = FetchRequest::Chunks { at, chunks: 0..1 };
            let is_willing = fetcher.willing(peers, &request).contains(peer);
            if is_willing && !fetcher.is_busy(peer) && !fetcher.is_asked_for(peers, &request) {
                fetcher.reserve(peer, request.clone());
                fetcher.send(peer, cx.now);
                let pin = Pin { log_after: at, checkpoint: Some(at) };
                cx.note(peer, Note::Fetch { request, pin, urgent: true });
            }
        }
    }

    /// R9: asks for a newer checkpoint, if its vote waits for much log that this node skipped. It takes no peer's
    /// turn to be asked for entries, since none may come of it.
    pub(super) fn say_if_far_behind(&mut self, leader: Option<Member>, cx: &mut Context) {
        if self.is_vote_awaited(&cx.log)
            && self.far_behind_at <= cx.now
            && let bytes = self.spared_by(cx.log.end(), &cx.log)
            && bytes > cx.config.far_bytes
        {
            self.far_behind_at = cx.now + cx.config.election_timeout;
            let in_all = bytes.saturating_add(self.unfetched_of_base(&cx.log, &cx.config));
            match leader {
                Some(leader) => cx.note(leader, Note::FarBehind(in_all)),
                None => cx.note_to_all(Note::FarBehind(bytes)),
            }
        }
    }

    /// About how much of the likeliest base is yet to come. Without its manifest, that could be any amount.
    fn unfetched_of_base(&self, log: &Log, config: &Config) -> u64 {
        match self.likeliest_base(log).and_then(|base| log.stage(base)) {
            Some(Stage::Lacking(chunks)) if chunks.lacks_manifest() => u64::MAX,
            Some(Stage::Lacking(chunks)) => chunks.count() * config.chunk_bytes(),
            _ => 0,
        }
    }

    /// The newest checkpoint on offer that this node `may_take`, if it needs another, or if that is less to fetch than
    /// the log that it stands for and the rest of the checkpoint before it.
    pub fn choose_checkpoint(
        &self,
        offer: &Offer,
        may_take: impl Fn(&EntryId) -> bool,
        Context { config, log, now, .. }: &Context,
    ) -> Option<EntryId> {
        // No checkpoint of its own will do once the log between that and the peer's is gone.
        let is_cut_off = offer.history.chain.start().end > log.end().end;
        let is_new =
            |&at: &EntryId| log.stage(at).is_none() && at.end >= log.unbroken_from() && may_take(&at);
        let unfetched = self.unfetched_of_base(log, config).min(offer.checkpoint_bytes);
        let is_shorter = |at| {
            let spared = self.spared_by(at, log);
            spared > 0 && spared.saturating_add(unfetched) > offer.checkpoint_bytes.max(config.far_bytes)
        };
        let newest = offer.checkpoints.iter().copied().rfind(is_new);
        // Only one at the trim point lets the log before that go.
        let trim = offer.history.trim.end;
        let is_crowded_out = self.no_room_until.is_some()
            && self.listed_at + config.fsync_window * WINDOWS_TO_DELETE <= *now
            && log.rebuild_from().is_none()
            && log.checkpoints().iter().all(|held| held.at.end < trim);
        let frees_room = |at: EntryId| is_crowded_out && at.end >= trim;
        newest.filter(|&at| is_cut_off || frees_room(at) || self.lacks_a_base(log) || is_shorter(at))
    }

    /// A damaged checkpoint is given up if another will do, and this one is older or cannot be repaired. None will do for
    /// one that lies past a hole: if the hole is never filled, `caulk recover` may need these chunks.
    pub(super) fn drop_needless_checkpoints(&mut self, cx: &mut Context) {
        let unfinished = Vec::from_iter(cx.log.unfinished());
        for (older, &at) in unfinished.iter().enumerate() {
            let base = cx.log.rebuild_from();
            let is_optional = cx.log.is_optional(at) && cx.log.chain().contains(at);
            let is_needless = match base {
                // A late reply counts as a refusal, and is no reason to begin again.
                _ if is_optional => !is_replaying(cx),
                Some(base) => {
                    let is_reached = cx.log.holes().first().is_none_or(|hole| hole.after.end >= at.end);
                    let is_hopeless = is_reached && self.hopeless.contains(&at);
                    at.end < base.end || is_hopeless || !cx.log.chain().contains(at)
                }
                // Those that nobody can complete must not crowd out an older one that a peer has whole.
                None => {
                    let is_rival =
                        |newer: &&EntryId| self.hopeless.contains(&at) || !self.hopeless.contains(newer);
                    unfinished[older + 1..].iter().filter(is_rival).count() >= MAX_UNFINISHED
                }
            };
            if is_needless {
                self.wants_rebuild |= !is_optional && base.is_some_and(|base| base.end < at.end);
                cx.delete_checkpoint(at);
            }
        }
    }
}
