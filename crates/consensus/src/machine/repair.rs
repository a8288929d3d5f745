//! R2: filling holes and mending checkpoints from whoever has an intact copy. No leader is needed.

use super::Consensus;
use crate::fetch::Fetcher;
use crate::message::{Note, Offer, Pin};
use crate::unreadable::Unreadable;
use crate::{
    Batch, Checkpoint, Config, Event, Goods, Identity, Index, Member, Offset, Pieces, Run, Stage, Task, Term,
    Time, Want, Write,
};
use std::ops::Range;
use std::time::Duration;

/// How many slices of each kind are considered at a time.
const LOOKAHEAD: usize = 16;
/// Unfinished checkpoints that are kept for their chunks.
const MAX_UNFINISHED: usize = 3;

pub struct Repair {
    pub fetcher: Fetcher,
    pub unreadable: Unreadable,
    /// Checkpoints (or the empty state) that no peer could complete, or link to the trim point.
    hopeless: Vec<Identity>,
    /// When something last arrived, or repair began.
    progress_at: Time,
    /// There was damage at the last look.
    active: bool,
    /// A damaged checkpoint was given up, and should be replaced from the state in memory.
    pub rebuild: bool,
    /// The disk has been searched in full since the last damage was found.
    pub has_looked_again: bool,
    pub wants_second_look: bool,
    /// How far the boot searched the disk.
    pub searched_to: Offset,
    /// See [`crate::Found::unnamed`]. They are kept until a peer names them, or this node serves without them.
    unnamed: Vec<Index>,
    spoke_at: Option<Time>,
}

impl Repair {
    pub fn new(config: &Config, now: Time, searched_to: Offset, unnamed: Vec<Index>) -> Repair {
        let fetcher = Fetcher::new(config.election_timeout / 2);
        Repair {
            fetcher,
            unreadable: Unreadable::default(),
            hopeless: Vec::new(),
            progress_at: now,
            active: false,
            rebuild: false,
            has_looked_again: false,
            wants_second_look: false,
            searched_to,
            unnamed,
            spoke_at: None,
        }
    }

    /// Peers have just said that they hold what is wanted, or nobody has been asked for it yet.
    pub fn restart(&mut self, now: Time) {
        self.fetcher.forget_refusals(crate::Members::all(crate::MAX_MEMBERS));
        self.progress_at = now;
    }

    pub fn is_time_to_speak(&mut self, now: Time, every: Duration) -> bool {
        let due = self.spoke_at.is_none_or(|at| at + every <= now);
        if due {
            self.spoke_at = Some(now);
        }
        due
    }
}

/// For the node.
impl Consensus {
    /// These entries are not intact on disk after all.
    pub fn handle_damage(&mut self, now: Time, run: Run) {
        self.now = now;
        self.log.lose(&run);
        self.out.tell(Event::Damaged(run));
        self.on_damage();
    }

    /// The entries of `run` that would go into holes. A write that shares a block with others fails if it
    /// cannot read that block, so look at both ends of each first.
    pub fn holes_in(&self, run: &Run) -> Vec<Run> {
        let known = self.log.chain().overlap(run).filter(|_| self.log.is_anchored() && !self.log.is_whole());
        let Some(known) = known else { return Vec::new() };
        let holes = self.repair.unreadable.yet_to_come(self.log.lacking_after(self.log.chain().start()));
        holes.iter().filter_map(|hole| hole.overlap(&known)).collect()
    }

    /// A block that is about to be rewritten cannot be read, and its entries have been reported as damage.
    pub fn handle_unreadable(&mut self, block: Range<Offset>) {
        // If one of them is still held, the error has passed.
        if !self.log.intact().any(|run| run.touches(&block)) {
            self.repair.unreadable.insert(block);
            self.give_up_blocks();
        }
    }

    /// A piece of a checkpoint is not intact on disk after all.
    pub fn handle_bad_piece(&mut self, now: Time, at: Identity, piece: u32) {
        let mut lacking = match self.log.stage(at) {
            None => return,
            Some(Stage::Lacking(lacking)) if lacking.contains(piece) => return,
            Some(Stage::Lacking(lacking)) => lacking.clone(),
            Some(_) => Pieces::default(),
        };
        lacking.insert(piece);
        self.handle_checkpoint(now, at, lacking);
    }

    /// Answers `Task::Verify`.
    pub fn handle_verified(&mut self, now: Time, at: Identity, lacking: Pieces) {
        if self.log.stage(at) == Some(&Stage::Written) {
            self.handle_checkpoint(now, at, lacking);
        }
    }

    /// A checkpoint was written and read back, and `lacking` are its bad pieces.
    pub fn handle_checkpoint(&mut self, now: Time, at: Identity, lacking: Pieces) {
        self.now = now;
        if self.ruling.as_ref().is_some_and(|ruling| !ruling.admits(at)) {
            return self.delete_checkpoint(at);
        }
        let held_whole = matches!(self.log.stage(at), Some(Stage::Verified { .. } | Stage::Aged));
        if !lacking.is_empty() {
            self.out.tell(Event::CheckpointDamaged { at, pieces: lacking.count() });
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

    /// Answers `Task::Allowance`.
    pub fn handle_allowance(&mut self, now: Time, peer: Member) {
        self.now = now;
        if !self.log.is_anchored() {
            // A ruling has come in between.
            self.repair.fetcher.delivered(peer);
        } else if let Some(want) = self.repair.fetcher.send(peer, now) {
            self.note(peer, Note::Fetch { want, pin: self.pin(), urgent: self.leader().is_none() });
        }
    }

    /// Answers `Task::Store` with the pieces that are now in place, or `None` if it failed. A manifest may
    /// bring many with it, from this node's other checkpoints.
    pub fn handle_stored(&mut self, now: Time, peer: Member, at: Identity, stored: Option<Vec<Range<u32>>>) {
        self.now = now;
        let (Some(stored), Some(Stage::Lacking(lacking))) = (stored, self.log.stage(at)) else {
            return self.repair.fetcher.refused(peer, now);
        };
        let mut lacking = lacking.clone();
        stored.iter().for_each(|pieces| lacking.remove(pieces));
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

    /// About how much repair has yet to fetch.
    pub fn lacking_bytes(&self) -> u64 {
        let pieces =
            self.log.checkpoints().iter().filter_map(|checkpoint| checkpoint.lacking()).map(Pieces::count);
        self.log.holes().iter().map(Run::bytes).sum::<u64>() + pieces.sum::<u64>() * self.piece_bytes()
    }
}

impl Consensus {
    fn on_damage(&mut self) {
        self.repair.has_looked_again = false;
        // Peers may be counting on the lost copy, even if this node does not need it (R4).
        self.new_stamp();
        self.out.save();
        if !self.log.is_whole() {
            self.resign("it found damage");
        }
    }

    pub(super) fn advance_repair(&mut self) {
        self.give_up_blocks();
        if self.is_serving() {
            self.drop_unnamed_checkpoints();
        }
        if self.log.is_whole() || !self.log.is_anchored() || self.halted.is_some() {
            if std::mem::take(&mut self.repair.active) && self.is_serving() {
                self.mark_now(false);
                self.out.tell(Event::Repaired);
                self.repair.fetcher.rest();
                self.begin_to_serve();
            }
            return;
        }
        if !std::mem::replace(&mut self.repair.active, true) {
            self.repair.restart(self.now);
            self.repair.hopeless.clear();
        }
        self.repair.fetcher.expire(self.config.peers(), self.now);
        let sources = self.reachable();
        // With no peer in reach nothing can be concluded, for a while: links take a moment to come up.
        let conclusive = !sources.is_empty()
            || self.config.size == 1
            || self.repair.progress_at + self.config.election_timeout / 2 <= self.now;
        // A machine that has lost power closes no connection. It is asked last, and nothing waits for it.
        let peers = self.config.peers();
        let awake = peers.filter(|peer| self.heard_lately(peer) || !self.repair.fetcher.is_tardy(peer));
        for want in self.wants() {
            let fetcher = &self.repair.fetcher;
            if fetcher.is_asked_for(awake, &want) {
                continue;
            }
            let willing = fetcher.willing(sources, &want);
            let likely = willing.filter(|peer| awake.contains(peer));
            let asked =
                if likely.is_empty() && !fetcher.is_asked_for(peers, &want) { willing } else { likely };
            let idle = asked.filter(|peer| !fetcher.is_busy(peer));
            if let Some(peer) = idle.iter().max_by_key(|&peer| self.preference(peer)) {
                self.out.start(Task::Allowance { peer, bytes: self.size_of(&want) });
                self.repair.fetcher.reserve(peer, want.clone());
            }
            if likely.is_empty() && conclusive {
                self.on_nobody_has(&want);
            }
        }
        self.drop_needless_checkpoints();
    }

    /// A peer's checkpoints may say which ones this node's unnamed files are.
    pub(super) fn recognise(&mut self, theirs: &[Checkpoint]) {
        for &Checkpoint { at, .. } in theirs {
            let fits = !self.log.is_anchored() || self.log.chain().contains(at);
            if fits && self.repair.unnamed.contains(&at.index) {
                self.list_checkpoint(at);
            }
        }
    }

    /// Takes on a checkpoint, unless it is known. Until the manifest comes, nothing of it counts.
    pub(super) fn list_checkpoint(&mut self, at: Identity) {
        self.repair.unnamed.retain(|&index| index != at.index);
        if self.log.stage(at).is_none() {
            self.log.set_stage(at, Some(Stage::Lacking(Pieces::all())));
            self.out.save();
        }
    }

    fn drop_unnamed_checkpoints(&mut self) {
        for index in std::mem::take(&mut self.repair.unnamed) {
            if self.log.checkpoints().iter().all(|held| held.at.index != index) {
                self.out.write(Write::DeleteCheckpoint(index));
            }
        }
    }

    /// Without its manifest a node cannot tell which chunks of a checkpoint it has, and `caulk recover` would
    /// foresee a greater loss than there is. So a node with no target still fetches it, from those who answered.
    pub(super) fn fetch_manifests(&mut self, offers: Vec<(Member, Identity)>) {
        if self.log.is_anchored() {
            return;
        }
        self.repair.fetcher.expire(self.config.peers(), self.now);
        for (peer, at) in offers {
            let (fetcher, want) = (&mut self.repair.fetcher, Want::Pieces { at, pieces: 0..1 });
            let is_willing = fetcher.willing(self.config.peers(), &want).contains(peer);
            if is_willing && !fetcher.is_busy(peer) && !fetcher.is_asked_for(self.config.peers(), &want) {
                fetcher.reserve(peer, want.clone());
                fetcher.send(peer, self.now);
                let pin = Pin { log_after: at, checkpoint: Some(at) };
                self.note(peer, Note::Fetch { want, pin, urgent: true });
            }
        }
    }

    /// Whether this node is on its way to serving, as far as it can tell.
    pub(super) fn is_mending(&self) -> bool {
        let progressing = self.now < self.repair.progress_at + self.config.election_timeout / 2;
        // Its own state can replace any checkpoint.
        let self_sufficient = self.is_proven() && self.log.holes().is_empty() && self.fitness.loaded;
        let hopeful = !self.is_surveying() || self.is_proven() && progressing || self_sufficient;
        (hopeful && self.log.is_anchored() || !self.repair.has_looked_again)
            && self.halted.is_none()
            && !self.is_serving()
    }

    /// Prefers a peer that is awake, and spares the leader.
    fn preference(&self, peer: Member) -> (bool, bool) {
        (self.heard_lately(peer), self.leader().is_none_or(|(leader, _)| leader != peer))
    }

    /// What to fetch next: first the state, then the log.
    fn wants(&self) -> Vec<Want> {
        let (config, mut wants) = (&self.config, Vec::new());
        let stride = self.repair.fetcher.stride(config.slice_bytes);
        let holes = self.repair.unreadable.yet_to_come(self.wanted_holes());
        if self.log.rebuild_from().is_none() && !self.has_hope() {
            wants.push(Want::AnyCheckpoint);
        }
        for checkpoint in
            self.log.checkpoints().iter().rev().filter(|held| self.log.chain().contains(held.at))
        {
            let Some(lacking) = checkpoint.lacking() else { continue };
            let at = checkpoint.at;
            if lacking.contains(0) {
                wants.push(Want::Pieces { at, pieces: 0..1 });
                continue;
            }
            let spans = lacking.ranges().iter().map(|pieces| pieces.start.into()..pieces.end.into());
            let slices =
                spans.flat_map(|span| slices(span, stride * u64::from(config.slice_pieces))).take(LOOKAHEAD);
            wants.extend(
                slices.map(|slice| Want::Pieces { at, pieces: slice.start as u32..slice.end as u32 }),
            );
        }
        let (below_trim, owed): (Vec<Run>, Vec<Run>) =
            holes.iter().partition(|hole| hole.last.end <= self.log.trim().end);
        for holes in [below_trim, owed] {
            wants.extend(slice_up(&holes, stride * config.slice_bytes, stride > 1));
        }
        wants
    }

    /// The holes, and whatever else is lacking between the likeliest checkpoint and the trim point.
    fn wanted_holes(&self) -> Vec<Run> {
        let hopeful = self.bases().filter(|base| !self.repair.hopeless.contains(base)).last();
        match hopeful.or(self.bases().next()) {
            Some(base) if self.log.rebuild_from().is_none() && base.end < self.log.trim().end => {
                self.log.lacking_after(base)
            }
            _ => self.log.holes().to_vec(),
        }
    }

    /// Where the state could be rebuilt from, once enough is fetched. Oldest first.
    fn bases(&self) -> impl Iterator<Item = Identity> {
        let checkpoints = self.log.checkpoints().iter().map(|checkpoint| checkpoint.at);
        std::iter::once(Identity::GENESIS).chain(checkpoints).filter(|&base| self.log.chain().contains(base))
    }

    fn has_hope(&self) -> bool {
        self.bases().any(|base| !self.repair.hopeless.contains(&base))
    }

    fn on_nobody_has(&mut self, want: &Want) {
        let hopeless: Vec<Identity> = match want {
            Want::Entries { span, .. } if span.start < self.log.trim().end => {
                self.bases().filter(|base| base.end <= span.start).collect()
            }
            Want::Pieces { at, .. } => vec![*at],
            Want::Entries { .. } | Want::AnyCheckpoint => return self.on_repair_stalled(),
        };
        self.repair.hopeless.retain(|base| !hopeless.contains(base) && self.log.chain().contains(*base));
        self.repair.hopeless.extend(hopeless);
    }

    /// A damaged checkpoint is given up if another will do and this one is older or cannot be mended. None
    /// will do for one that lies past a hole: if that is never filled, a ruling may need these chunks.
    fn drop_needless_checkpoints(&mut self) {
        let unfinished = self.log.checkpoints().iter().filter(|checkpoint| checkpoint.lacking().is_some());
        let unfinished: Vec<Identity> = unfinished.map(|checkpoint| checkpoint.at).collect();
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

    /// What this node could not do without, if its sources trimmed it now.
    fn pin(&self) -> Pin {
        let newest = self.bases().last().unwrap_or(self.log.trim());
        let log_after = self.log.lacking_after(newest).first().map_or(self.log.end(), |hole| hole.after);
        let unfinished = matches!(self.log.stage(newest), Some(Stage::Lacking(_)));
        Pin { log_after, checkpoint: unfinished.then_some(newest) }
    }

    fn piece_bytes(&self) -> u64 {
        self.config.slice_bytes / u64::from(self.config.slice_pieces)
    }

    fn size_of(&self, want: &Want) -> u64 {
        match want {
            Want::Entries { span, .. } => span.end - span.start,
            Want::Pieces { pieces, .. } => pieces.len() as u64 * self.piece_bytes(),
            Want::AnyCheckpoint => 0,
        }
    }

    pub(super) fn on_fetched(&mut self, from: Member, goods: Goods) {
        let asked = self.repair.fetcher.was_sent(from).is_some();
        match goods {
            Goods::Entries(batch) => {
                self.fill_holes(&batch);
                if asked {
                    self.on_progress(from);
                }
            }
            Goods::Sequel(batch) => self.fill_holes(&batch),
            Goods::Pieces { at, first, pieces } => {
                let wanted =
                    |lacking: &Pieces| lacking.contains(first) && lacking.contains(0) == (first == 0);
                if matches!(self.log.stage(at), Some(Stage::Lacking(lacking)) if wanted(lacking)) {
                    self.repair.fetcher.hold(from);
                    self.out.start(Task::Store { peer: from, at, first, pieces });
                } else if asked {
                    self.repair.fetcher.delivered(from);
                }
            }
        }
    }

    fn on_progress(&mut self, from: Member) {
        self.repair.fetcher.delivered(from);
        self.repair.fetcher.count_progress(self.now);
        self.repair.progress_at = self.now;
        self.retention.mark_is_stale(self.now);
    }

    /// Takes from `batch` the entries that are in this node's chain and not on its disk.
    pub(super) fn fill_holes(&mut self, batch: &Batch) {
        for part in self.holes_in(&batch.run).iter().filter_map(|hole| batch.within(hole)) {
            if self.repair.unreadable.bars(&part.run) {
                self.repair.unreadable.hold_back(part);
            } else {
                self.log.fill(part.run);
                self.out.write(Write::Put(part));
            }
        }
        self.give_up_blocks();
    }

    fn give_up_blocks(&mut self) {
        if self.repair.unreadable.is_empty() || !self.log.is_anchored() || self.halted.is_some() {
            return;
        }
        let (blocks, in_hand) = self.repair.unreadable.release(self.wanted_holes());
        blocks.into_iter().for_each(|block| self.out.write(Write::GiveUp(block)));
        in_hand.iter().for_each(|entries| self.fill_holes(entries));
    }

    pub(super) fn on_refused(&mut self, from: Member, term: Term, want: &Want, offer: Option<Offer>) {
        if self.repair.fetcher.was_sent(from) == Some(want) {
            self.repair.fetcher.refused(from, self.now);
        }
        if let Some(offer) = offer.filter(|_| self.log.is_anchored() && !self.log.is_whole()) {
            self.consider(term, &offer);
        }
    }

    /// A peer with no target makes no offers, but its answer to a survey names its checkpoints.
    pub(super) fn consider_checkpoints(&mut self, term: Term, theirs: &[Checkpoint]) {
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
    fn consider(&mut self, term: Term, offer: &Offer) {
        let start = self.log.chain().start();
        let new = |at: &&Identity| {
            self.log.stage(**at).is_none() && at.end >= start.end && offer.chain.contains(**at)
        };
        let needs_one = self.log.rebuild_from().is_none() && !self.has_hope();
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

/// Cuts `span` at the multiples of `size`, so that the slices stay the same while the span shrinks.
fn slices(span: Range<u64>, size: u64) -> impl Iterator<Item = Range<u64>> {
    (span.start / size..span.end.div_ceil(size))
        .map(move |n| (n * size).max(span.start)..((n + 1) * size).min(span.end))
}

/// The first slices of `holes`. With `across_reigns`, adjoining holes share one, under the first one's reign: a
/// log of many short reigns would otherwise take a round trip for each.
fn slice_up(holes: &[Run], size: u64, across_reigns: bool) -> Vec<Want> {
    let mut wants = Vec::new();
    for (reign, span) in
        holes.iter().flat_map(|hole| slices(hole.span(), size).map(|span| (hole.reign(), span)))
    {
        let is_full = wants.len() == LOOKAHEAD;
        match wants.last_mut() {
            Some(Want::Entries { span: last, .. })
                if across_reigns && last.end == span.start && span.start % size != 0 =>
            {
                last.end = span.end
            }
            _ if is_full => break,
            _ => wants.push(Want::Entries { reign, span }),
        }
    }
    wants
}
