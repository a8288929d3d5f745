//! A checkpoint under repair: from the first bad piece, or a peer's word that it exists, until it is whole or
//! given up.

use crate::machine::Consensus;
use crate::message::{Note, Offer, Pin};
use crate::{Checkpoint, ChunkSet, EntryId, Event, FetchRequest, Member, Stage, Task, Term, Time, Write};
use std::ops::Range;

/// Unfinished checkpoints that are kept for their chunks, or mended at a time.
pub(super) const MAX_UNFINISHED: usize = 3;

impl Consensus {
    /// A piece of a checkpoint is not intact on disk after all.
    pub fn handle_bad_chunk(&mut self, now: Time, at: EntryId, chunk: u32) {
        let mut lacking = match self.log.stage(at) {
            None => return,
            Some(Stage::Lacking(lacking)) if lacking.contains(chunk) => return,
            Some(Stage::Lacking(lacking)) => lacking.clone(),
            Some(_) => ChunkSet::default(),
        };
        lacking.insert(chunk);
        self.handle_checkpoint(now, at, lacking);
    }

    /// Answers `Task::Verify`.
    pub fn handle_verified(&mut self, now: Time, at: EntryId, lacking: ChunkSet) {
        if self.log.stage(at) == Some(&Stage::Written) {
            self.handle_checkpoint(now, at, lacking);
        }
    }

    /// A checkpoint was written and read back, and `lacking` are its bad pieces.
    pub fn handle_checkpoint(&mut self, now: Time, at: EntryId, lacking: ChunkSet) {
        self.now = now;
        if self.forced_recovery.as_ref().is_some_and(|forced_recovery| !forced_recovery.admits(at)) {
            return self.delete_checkpoint(at);
        }
        let held_whole = matches!(self.log.stage(at), Some(Stage::Verified { .. } | Stage::Aged));
        if !lacking.is_empty() {
            self.out.tell(Event::CheckpointDamaged { at, chunks: lacking.count() });
            self.log.set_stage(at, Some(Stage::Lacking(lacking)));
            self.on_damage();
        } else if !held_whole {
            self.log.set_stage(at, Some(Stage::Verified { aged_at: now + self.config.fsync_window }));
            self.repair.rebuild = false;
            self.repair.progress_at = now;
            self.retention.look_at(now);
            self.retention.mark_is_stale(now);
        }
    }

    /// Answers `Task::Store` with the pieces that are now in place, or `None` if it failed. A manifest may
    /// bring many with it, from this node's other checkpoints.
    pub fn handle_stored(&mut self, now: Time, peer: Member, at: EntryId, stored: Option<Vec<Range<u32>>>) {
        self.now = now;
        let (Some(stored), Some(Stage::Lacking(lacking))) = (stored, self.log.stage(at)) else {
            return self.repair.fetcher.refused(peer, now);
        };
        let mut lacking = lacking.clone();
        stored.iter().for_each(|chunks| lacking.remove(chunks));
        if lacking.is_empty() {
            self.out.start(Task::Verify(at));
        }
        self.log
            .set_stage(at, Some(if lacking.is_empty() { Stage::Written } else { Stage::Lacking(lacking) }));
        self.repair.hopeless.retain(|&base| base != at);
        self.on_progress(peer);
    }

    /// Whether only a checkpoint of the state in memory can replace one that is damaged.
    pub fn wants_checkpoint(&self) -> bool {
        let beyond_help = self.log.is_anchored() && self.log.rebuild_from().is_none() && !self.has_hope();
        // The state in memory may have entries that no disk has any more, and a ruling can keep it.
        self.repair.rebuild || beyond_help || self.fenced_for.is_some()
    }

    /// A peer's checkpoints may say which ones this node's unnamed files are.
    pub(crate) fn recognise(&mut self, theirs: &[Checkpoint]) {
        for &Checkpoint { at, .. } in theirs {
            let fits = !self.log.is_anchored() || self.log.chain().contains(at);
            if fits && self.repair.unnamed.contains(&at.index) {
                self.list_checkpoint(at);
            }
        }
    }

    /// Takes on a checkpoint, unless it is known. Until the manifest comes, nothing of it counts.
    pub(crate) fn list_checkpoint(&mut self, at: EntryId) {
        self.repair.unnamed.retain(|&index| index != at.index);
        if self.log.stage(at).is_none() {
            self.log.set_stage(at, Some(Stage::Lacking(ChunkSet::all())));
            self.out.save();
        }
    }

    pub(super) fn drop_unnamed_checkpoints(&mut self) {
        for index in std::mem::take(&mut self.repair.unnamed) {
            if self.log.checkpoints().iter().all(|held| held.at.index != index) {
                self.out.write(Write::DeleteCheckpoint(index));
            }
        }
    }

    /// Without its manifest a node cannot tell which chunks of a checkpoint it has, and `caulk recover` would
    /// foresee a greater loss than there is. So a node with no target still fetches it, from those who answered.
    pub(crate) fn fetch_manifests(&mut self, offers: Vec<(Member, EntryId)>) {
        if self.log.is_anchored() {
            return;
        }
        self.repair.fetcher.expire(self.config.peers(), self.now);
        for (peer, at) in offers {
            let (fetcher, request) = (&mut self.repair.fetcher, FetchRequest::Chunks { at, chunks: 0..1 });
            let is_willing = fetcher.willing(self.config.peers(), &request).contains(peer);
            if is_willing && !fetcher.is_busy(peer) && !fetcher.is_asked_for(self.config.peers(), &request) {
                fetcher.reserve(peer, request.clone());
                fetcher.send(peer, self.now);
                let pin = Pin { log_after: at, checkpoint: Some(at) };
                self.note(peer, Note::Fetch { request, pin, urgent: true });
            }
        }
    }

    /// A damaged checkpoint is given up if another will do and this one is older or cannot be mended. None
    /// will do for one that lies past a hole: if that is never filled, a ruling may need these chunks.
    pub(super) fn drop_needless_checkpoints(&mut self) {
        let unfinished = self.log.checkpoints().iter().filter(|checkpoint| checkpoint.lacking().is_some());
        let unfinished: Vec<EntryId> = unfinished.map(|checkpoint| checkpoint.at).collect();
        for (older, &at) in unfinished.iter().enumerate() {
            let needless = match self.log.rebuild_from() {
                Some(base) => {
                    let is_reached = self.log.holes().iter().all(|hole| hole.after.end >= at.end);
                    let is_hopeless = is_reached && self.repair.hopeless.contains(&at);
                    at.end < base.end || is_hopeless || !self.log.chain().contains(at)
                }
                None => unfinished.len() - older > MAX_UNFINISHED,
            };
            if needless {
                self.repair.rebuild |= self.log.rebuild_from().is_some_and(|base| base.end < at.end);
                self.delete_checkpoint(at);
            }
        }
    }

    /// A peer with no target makes no offers, but its answer to a survey names its checkpoints.
    pub(crate) fn consider_checkpoints(&mut self, term: Term, theirs: &[Checkpoint]) {
        if self.log.is_anchored() && self.log.rebuild_from().is_none() {
            let checkpoints = theirs.iter().filter(|held| held.is_whole()).map(|held| held.at).collect();
            self.consider(
                term,
                &Offer { chain: self.log.chain().clone(), trim: self.log.trim(), checkpoints },
            );
        }
    }

    /// What a peer lacks may have been trimmed. If so this node need not have it either, but may need a
    /// newer checkpoint in its place.
    pub(super) fn consider(&mut self, term: Term, offer: &Offer) {
        let start = self.log.chain().start();
        let new = |at: &&EntryId| {
            self.log.stage(**at).is_none() && at.end >= start.end && offer.chain.contains(**at)
        };
        // No checkpoint of its own will do once the log between that and the peer's is gone.
        let is_cut_off = offer.chain.start().end > self.log.end().end;
        let needs_one = is_cut_off || self.log.rebuild_from().is_none() && !self.has_hope();
        let checkpoint = offer.checkpoints.iter().rev().find(new).copied().filter(|_| needs_one);
        let trim =
            Some(offer.trim).filter(|trim| trim.end > self.log.trim().end && offer.chain.contains(*trim));
        if checkpoint.is_none() && trim.is_none() || self.halted.is_some() {
            return;
        }

        // A node never knows of a commit from a later term than its own, so no leader of its term lacks one.
        self.raise_term_quietly(term);
        if [checkpoint, trim].into_iter().flatten().any(|entry| !self.log.chain().contains(entry)) {
            self.jump(&offer.chain, offer.trim);
        }
        if trim.is_some() {
            self.repair.fetcher.hurry();
        }
        self.learn_trim(offer.trim);
        if let Some(at) = checkpoint.filter(|&at| self.log.chain().contains(at)) {
            self.learn_commit(at);
            self.list_checkpoint(at);
            self.out.tell(Event::Transferring(at));
        }
        // Answers from before this commit might give a target without it.
        if self.is_surveying() {
            self.new_round();
        }
    }
}
