//! The steps that change what is on disk, and Raft's one rule about them: no promise leaves before the write that carries
//! it is synced.

use super::schedule::SaveSchedule;
use super::{Carried, Context, Retraction};
use crate::evidence::Bounds;
use crate::hard_state::Halt;
use crate::{
    AckBound, AgedLogs, Batch, Chain, Checkpoint, Configurations, EntryId, EntryRange, Member, Memo,
    MemoFile, Message, Metadata, Offset, Stage, Task, TermIndex, Time, Write, WriteNumber,
};
use std::time::Duration;

/// After a longer pause, the time is saved ahead of the next entry, since a forced recovery may have come in between.
/// That costs a sync.
const LONGEST_UNSAVED_PAUSE: Duration = Duration::from_secs(10);

/// The log.
impl Context {
    pub fn append(&mut self, batch: Batch) {
        // R10: the entry may be committed, and this node stop, before the next lazy save. But a leader that was frozen
        // with a batch in hand shows no majority at work, and is about to step down.
        if !self.has_been_out_of_touch() && self.note_in_use() > LONGEST_UNSAVED_PAUSE {
            self.save_one_copy(false);
        }
        if !self.log.unchained().ranges().is_empty() {
            self.cut(|_| false);
        }
        self.retraction = None;
        self.log.append(batch.clone(), self.config.io_unit_bytes);
        self.out.write(Write::Put(batch));
        self.out.update_memo();
        if self.hard.records().names_a_trio() {
            self.schedule.save_early(self.now)
        } else {
            self.schedule.save_soon(self.now)
        }
    }

    /// R9: the metadata must cease to call holes skipped before they are filled, or damage to them could pass for that after a crash.
    /// A save takes as long as there are holes, so all that go into one write share one.
    pub fn prepare_to_fill(&mut self, holes: Vec<EntryRange>) {
        let spans = || holes.iter().map(EntryRange::span);
        if spans().any(|span| self.log.skipped().bytes_in(span) > 0) {
            spans().for_each(|span| self.log.demand(span));
            match self.out.last_queued_metadata() {
                Some(metadata) => spans().for_each(|span| metadata.skipped.remove(span)),
                None => self.save_one_copy(false),
            }
            self.schedule.save_soon(self.now);
        }
    }

    /// Puts the entries of `write` into holes.
    pub fn fill(&mut self, write: Write) {
        self.prepare_to_fill(write.batches().iter().map(|batch| batch.range).collect());
        write.batches().iter().for_each(|batch| self.log.fill(batch.range));
        self.last_fill = self.out.next_write();
        self.out.write(write);
    }

    /// R7: no chain may replace one with an entry that is known to be committed. If it would, the node must halt.
    pub fn check_keeps_commit(&self, chain: &Chain) -> Result<(), Halt> {
        let commit = self.log.commit();
        if chain.allows(commit) { Ok(()) } else { Err(Halt::Diverged(commit.index)) }
    }

    /// R5: whether the entries after `kept` may be cut yet, where `synced_to` may name them up to `written`. A disk could keep the
    /// cut and forget that `synced_to` was lowered, which would look like a loss. So this lowers it first, and says no until that has
    /// aged. A `commit` that is as high makes it harmless.
    pub fn may_cut(&mut self, kept: EntryId, written: EntryId, commit: TermIndex) -> bool {
        if written.term_index() <= commit || !self.rules.waits_to_age() {
            return true;
        }
        if self.retraction.is_none_or(|it| it.kept.end > kept.end) {
            self.retract(kept);
        }
        !self.is_retracting()
    }

    /// Lowers `synced_to` to `kept`.
    pub fn retract(&mut self, kept: EntryId) {
        self.retraction = Some(Retraction { kept, ageing: Default::default() });
        self.out.save();
    }

    /// Whether a power loss could still bring back a higher `synced_to`.
    pub fn is_retracting(&self) -> bool {
        self.retraction.is_some_and(|it| !it.ageing.is_done(self.now))
    }

    /// Answers for `chain` from now on. What the disk lacks of it is a hole, and what it has besides must then be `cut`.
    /// The metadata is saved first, or a crash during the cut would look like a loss.
    pub fn answer_for(&mut self, chain: Chain, trim: EntryId, theirs: &Configurations) {
        let is_jump = chain.start().end > self.log.end().end;
        let claimed = self.log.adopt(chain, trim, theirs);
        // The old log may have to make room before the first fetch is answered (R9). The jump may be from before a restart.
        if is_jump || self.log.rebuild_from().is_none() {
            self.schedule.look_at(self.now);
        }
        self.ageing.reset();
        self.retraction = None;
        self.save_now();
        self.out.write(Write::Claim(claimed));
    }

    /// For a learner, whose `chain` only goes on from its own. No promise rests on that, so the save can wait. Saving every
    /// copy for each lesson would never let the resting one be refreshed, and so no log would be deleted.
    pub fn extend(&mut self, chain: Chain, trim: EntryId, theirs: &Configurations) {
        assert!(self.log.is_anchored() && chain.contains(self.log.end()));
        let claimed = self.log.adopt(chain, trim, theirs);
        self.schedule.save_soon(self.now);
        self.out.write(Write::Claim(claimed));
        self.cut(|_| false);
    }

    /// Ends the disk's log where the chain does, or after the unchained entries to `spare`. The rest is set aside.
    pub fn cut(&mut self, spare: impl Fn(&EntryRange) -> bool) {
        let discarded = self.log.discard_unchained(spare);
        let spared = self.log.unchained().ranges().iter().map(|range| range.last.end);
        self.out.write(Write::SetAside(discarded));
        self.out.write(Write::Cut(spared.fold(self.log.end().end, Offset::max)));
    }

    pub fn learn_commit(&mut self, commit: EntryId) {
        if self.log.learn_commit(commit) {
            self.schedule.save_soon(self.now);
        }
    }

    /// As `learn_commit`, for a leader or on the word of one. What other peers tell of may be old.
    pub fn advance_commit(&mut self, commit: EntryId) {
        if self.log.learn_commit(commit) {
            self.schedule.save_soon(self.now);
            self.note_in_use();
        }
    }

    /// Returns whether any of it is new.
    pub fn learn_aged_logs(&mut self, news: &AgedLogs) -> bool {
        let has_moved = |keeper| {
            news.gate_of(keeper).map(|it| it.1) > self.hard.aged_logs().gate_of(keeper).map(|it| it.1)
        };
        // R16: no later commit may come to take it along, and the next may rest on that keeper.
        if self.hard.records().to_saved().is_on_keepers()
            && self.log.configuration().keeper_set().iter().any(has_moved)
        {
            self.schedule.save_soon(self.now);
        }
        let is_new = self.hard.learn_aged_logs(news);
        if is_new {
            self.out.update_memo();
        }
        is_new
    }

    /// R6: a survey is about to be told of a commit that the log lacks, which may show a loss.
    pub fn save_what_was_passed_on(&mut self) {
        if self.evidence.on_surveyed(self.log.end().term_index()) {
            self.schedule.save_soon(self.now);
        }
    }

    /// R5: this node needs a person, and has seen that `entry` is owed.
    pub fn save_owed(&mut self, entry: TermIndex) {
        if self.evidence.owe(entry) {
            self.out.save();
        }
    }

    pub fn learn_trim(&mut self, trim: EntryId) {
        if self.log.learn_trim(trim) {
            self.schedule.save_soon(self.now);
        }
    }

    /// R9: no entry before this is listed in the metadata, or owed to anybody.
    pub fn unlisted_before(&self) -> Offset {
        self.log.intact().map(|range| range.after.end).fold(self.log.trim().end, Offset::min)
    }

    /// That may write the copy which was resting, so the others must now rest in its place.
    pub fn delete_log_now(&mut self, end: Offset) {
        self.save_one_copy(false);
        self.out.write(Write::DeleteLogNow(end));
        self.schedule.on_saved(self.now, &self.config);
    }

    /// The metadata forgets the checkpoint first, or a crash would leave it looking damaged.
    pub fn delete_checkpoint(&mut self, at: EntryId) {
        self.log.set_stage(at, None);
        self.save_one_copy(false);
        self.schedule.save_soon(self.now);
        self.out.write(Write::DeleteCheckpoint(at.index));
    }
}

/// The metadata and the memo.
impl Context {
    /// Queues both as they are now, for when a later write must not overtake them.
    pub fn save_now(&mut self) {
        self.out.on_save_queued();
        if self.hard.is_unsaved() {
            self.hard_state_in = self.out.next_write();
        }
        self.hard.on_save_queued();
        self.write_memo();
        let metadata = self.metadata_to_save();
        self.out.write(Write::Save(metadata));
        self.countdowns.on_save_queued(self.unlisted_before());
        self.schedule.on_saved(self.now, &self.config);
    }

    /// A save on which no promise depends. The memo goes first: after a crash, its chain must have all that the metadata
    /// calls committed.
    pub fn save_one_copy(&mut self, refresh: bool) {
        if self.out.take_stale_memo() || self.needs_save() {
            self.write_memo();
        }
        let metadata = self.metadata_to_save();
        self.out.write(Write::SaveOneCopy { metadata, refresh });
    }

    /// R6: the mark is saved together with a `synced_to` that names the whole chain.
    pub fn leave_mark(&mut self) {
        self.retraction = None;
        self.hard.leave_mark(self.rules.demands_proof(self.voters()));
    }

    pub fn restart_schedule(&mut self) {
        (self.schedule, self.countdowns) = (SaveSchedule::new(self.now), Default::default());
    }

    /// The most that an unproven node may have acknowledged, for its next boot.
    pub fn bound_for_next_boot(&self, bounds: Bounds) -> AckBound {
        // The bound stops at a gap, because what is intact beyond the gap is in the node's answer anyway. But a disk that
        // drops writes may have dropped the gap, and those entries may be damaged by the next boot. Once the node has
        // refilled anything, they can no longer be told from entries that it fetched.
        let trusts_gaps = self.recovery_rules().trusts_disks() || self.log.configuration().is_lone();
        let may_be_acknowledged = bounds.refilling == AckBound::default() && !trusts_gaps;
        let intact = self.log.intact().filter(|_| may_be_acknowledged).map(|range| AckBound::of(range.last));
        intact.fold(bounds.acked_at_most, AckBound::max)
    }

    fn needs_save(&self) -> bool {
        self.out.is_metadata_stale() || self.hard.is_unsaved()
    }

    fn metadata_to_save(&mut self) -> Box<Metadata> {
        let mut metadata = self.metadata();
        metadata.waits = self.countdowns.for_saving(&self.log, self.now);
        self.ageing.named = Some(metadata.synced_to.end()).filter(|&end| end == self.log.end());
        metadata
    }

    fn metadata(&self) -> Box<Metadata> {
        let (chain, bounds, era) = (self.log.chain(), self.evidence.bounds(), self.hard.era().term);
        let written = bounds.map(|it| it.written_at_least);
        let synced_to =
            match self.retraction.map(|it| it.kept).into_iter().chain(written).min_by_key(|it| it.end) {
                None => chain.clone(),
                Some(written) if chain.contains(written) => chain.up_to(written),
                Some(written) => Chain::at(written),
            };
        let named = synced_to.end().term_index();
        let if_unnamed = |entry| Some(entry).filter(|&it| it > named).unwrap_or_default();
        // Until a checkpoint has aged, a power loss could still take it, so the next boot must read it again.
        let durable = |checkpoint: &Checkpoint| match checkpoint.stage {
            Stage::Verified { .. } => Checkpoint { stage: Stage::Written, ..*checkpoint },
            _ => checkpoint.clone(),
        };
        Box::new(Metadata {
            hard_state: self.hard.to_saved(),
            synced_to,
            is_retracting: self.is_retracting(),
            configurations: self.log.configurations().clone(),
            acked_at_most: bounds.map(|it| it.bound_to_save),
            refilling: bounds.map_or(AckBound::default(), |it| it.refilling),
            term_may_be_old: bounds.is_some_and(|it| it.term_may_be_old),
            synced_to_may_be_old: bounds.is_some_and(|it| it.synced_to_may_be_old),
            holdings: self.log.holdings().clone(),
            skipped: self.log.skipped().clone(),
            trim: self.log.trim(),
            commit: self.log.commit(),
            checkpoints: self.log.checkpoints().iter().map(durable).collect(),
            passed_on: if_unnamed(self.evidence.passed_on(era)),
            reported: if_unnamed(self.evidence.owed(era)),
            outlived: self.evidence.outlived(),
            is_blamed: self.evidence.is_blamed(),
            waits: Default::default(),
        })
    }

    fn write_memo(&mut self) {
        let memo = || Memo {
            hard_state: self.hard.to_saved(),
            chain: self.log.chain().clone(),
            configurations: self.log.configurations().clone(),
            trim: self.log.trim(),
        };
        let memo = self.evidence.is_proven().then(memo);
        let acked_at_most = self.evidence.bounds().map(|it| self.bound_for_next_boot(it));
        self.out.write(Write::Memo(Box::new(MemoFile {
            memo,
            acked_at_most,
            term: self.term(),
            remembered: self.evidence.remembered(),
            is_led: self.evidence.is_led(),
            owes_check: self.evidence.owes_check(),
        })));
    }
}

/// The way out.
impl Context {
    /// R5: a start takes the first entry of a write to show that all before it was synced. So none begins while another is in flight.
    pub fn poll_write(&mut self) -> Option<Write> {
        if self.out.is_syncing() {
            return None;
        }
        if !self.out.has_queued_writes() {
            if self.needs_save() {
                self.save_now();
            } else if self.out.take_stale_memo() {
                self.write_memo();
            }
        }
        self.out.pop_write()
    }

    /// Notes what the write carries, since all of that may have changed when it ends.
    pub fn begin_sync(&mut self) -> WriteNumber {
        let write = self.out.begin_sync(self.now, (self.hard.era(), self.term()));
        self.schedule.on_sync_begun(write);
        self.countdowns.on_sync_begun(write);
        // R13: a trio's logs may have to deny a commit (R5), and one that was misplaced shows only if `synced_to` names it.
        let named = self.ageing.named.take();
        let end = if self.hard.records().names_a_trio() { named } else { Some(self.log.end()) };
        // An unproven node's chain is only what it means to fetch.
        let [entries, metadata] = [end, named].map(|end| end.filter(|_| self.evidence.is_proven()));
        self.ageing.in_flight = Carried { end: Some(self.log.end()), entries, metadata };
        // What a start has found ages only once it has saved that over the other copies.
        if !self.out.is_save_owed() {
            self.hard.on_sync_begun(write);
        }
        self.retraction.iter_mut().for_each(|it| it.ageing.on_sync_begun(write));
        write
    }

    /// Returns how long `write` took, and how far it has synced the chain, unless that has been replaced meanwhile.
    pub fn on_synced(&mut self, now: Time, write: WriteNumber) -> (Duration, Option<EntryId>) {
        let (sync, window) = (self.out.on_synced(write), self.config.fsync_window);
        let took = now.saturating_sub(sync.began_at);
        self.lag.note_sync(took, now, &self.config);
        self.now = now;
        if sync.waits_for_disk {
            self.schedule.note_sync_time(took);
        }
        self.schedule.on_synced(write, now);
        self.countdowns.on_synced(write, now + window);
        self.schedule.look_at(self.countdowns.deadline(now));
        let Carried { end, entries, metadata } = std::mem::take(&mut self.ageing.in_flight);
        if let Some(end) = entries {
            self.ageing.entries.on_synced(end, now, window);
        }
        if let Some(named) = metadata {
            self.ageing.metadata.on_synced(named, now, window);
        }
        self.hard.on_synced(write, now + window);
        self.retraction.iter_mut().for_each(|it| it.ageing.on_synced(write, now + window));
        (took, end)
    }

    /// Whether anything has changed that no write carries yet.
    pub fn has_unwritten(&self) -> bool {
        !self.out.is_settled() || self.hard.is_unsaved()
    }

    pub fn is_hard_state_synced(&self) -> bool {
        !self.hard.is_unsaved() && self.out.is_synced(self.hard_state_in)
    }

    pub fn poll_message(&mut self) -> Option<(Member, Message)> {
        self.out.number_outputs(self.has_unwritten());
        self.out.pop_message(self.is_hard_state_synced())
    }

    /// Tasks wait like messages, so that one never reads what is not yet written.
    pub fn poll_task(&mut self) -> Option<Task> {
        self.out.number_outputs(self.has_unwritten());
        self.out.pop_task()
    }
}
