//! The log as the service sees it. Every method works in every state: blank, recovering, or with a failed disk.

use super::{Context, Era, Life, Open, Replica};
use crate::api::Chunks;
use crate::packet::Packet;
use bytes::Bytes;
use caulk_consensus::{
    Batch, Chain, Change, ChangeError, Condition, Configuration, Consensus, EntryId, EntryRange, EraRecord,
    LeaderId, Loaded, Log, LossCause, Member, Members, Step, Time,
};
use caulk_storage::{Draft, Failure, Indexes, Reader, Suspect};
use std::sync::Arc;

impl Replica {
    pub fn now(&self) -> Time {
        self.context.now()
    }

    /// In microseconds since 1970. It may be wrong, and may jump.
    pub fn wall_clock(&self) -> u64 {
        self.context.machine.clock.wall_clock()
    }

    /// Which history this node is in. That changes with a forced recovery, after which all that was applied is void.
    pub fn era(&self) -> Era {
        self.consensus().map_or(self.context.era, Era::of)
    }

    /// The forced recoveries that are on record, oldest first. Those that began no era are known only to the `store`.
    pub fn eras(&self, store: Option<&caulk_kv::Store>) -> Vec<EraRecord> {
        let forced = self.consensus().and_then(|it| it.forced_recovery());
        let mut eras = forced.map_or(Vec::new(), |forced| forced.configuration.eras().to_vec());
        let is_one_unrecorded = forced.is_some() && eras.is_empty();
        eras.extend(store.iter().flat_map(|store| store.resumptions()).map(|it| EraRecord {
            term: it.term,
            nonce: it.nonce.into(),
            kept_to: it.kept_to,
            unreadable: None,
        }));
        eras.sort_by_key(|record| record.term);
        eras.first_mut().filter(|_| is_one_unrecorded).into_iter().for_each(|first| first.kept_to = 0);
        eras
    }

    /// Whether the trimmed entry of `receipt` is known to have outlasted every forced recovery, by those [`Self::eras`].
    pub fn has_kept_trimmed(&self, receipt: crate::Receipt, store: Option<&caulk_kv::Store>) -> bool {
        let eras = self.eras(store);
        self.era() == Era::default() && eras.is_empty() || receipt.has_outlasted(&eras)
    }

    /// The cluster has reported a loss, or this node has found that its history is not the cluster's.
    pub fn is_lost(&self) -> bool {
        self.door.is_outdated
            || self.consensus().is_some_and(|consensus| matches!(consensus.condition(), Condition::Lost(_)))
    }

    /// It has stopped only for want of proof (R5), so its history will probably go on.
    pub fn only_lacks_proof(&self) -> bool {
        let is_unproven =
            |it| matches!(it, Condition::Lost(loss) if matches!(loss.cause, LossCause::Unproven(_)));
        !self.door.is_outdated && self.consensus().map(Consensus::condition).is_some_and(is_unproven)
    }

    /// It follows the log some seconds behind, since it is no voter or its directory has yet to be admitted.
    pub fn is_learning(&self) -> bool {
        self.consensus().is_some_and(|consensus| consensus.condition() == Condition::Learning)
    }

    /// Who leads, as far as this node knows; it may be this node.
    pub fn leader(&self) -> Option<(Member, LeaderId)> {
        self.consensus()?.leader()
    }

    /// This node's own leadership, if that has lost its majority and may yet go on. There is no `leader` meanwhile.
    pub fn kept_leadership(&self) -> Option<LeaderId> {
        self.consensus()?.kept_leadership()
    }

    /// The member that this node is.
    pub fn me(&self) -> Member {
        self.context.contacts.me()
    }

    /// Its removal has been announced, which is the last that a leader tells it. A call that it took from now on might wait for a
    /// leader, or be in doubt, until it timed out.
    pub fn is_departing(&self) -> bool {
        let Some(known) = self.context.contacts.configuration() else { return false };
        let is_left_out = || known.voters().except(known.other_voters()).contains(self.me());
        known.step() == Step::Announce && is_left_out()
            || known.was_removed(self.me())
            || self.dismissed_at.is_some()
    }

    /// Everyone to keep a connection to.
    pub fn peers(&self) -> Vec<(Member, String)> {
        self.context.contacts.addresses()
    }

    /// The one at the end of the log, as last known.
    pub fn configuration(&self) -> Option<Arc<Configuration>> {
        self.context.contacts.configuration().cloned()
    }

    /// The one that is in force at `commit`, or a later one that is committed too.
    pub fn committed_configuration(&self) -> Option<Arc<Configuration>> {
        Some(self.consensus()?.committed_configuration()?.without_secrets().into())
    }

    /// On the leader: begins a change of members. It may yet be given up, so watch the committed configuration.
    pub fn change_members(&mut self, change: Change, asked_at: Time) -> Result<(), ChangeError> {
        let now = self.now();
        self.consensus_mut().ok_or(ChangeError::NotLeader)?.change_members(now, change, asked_at)
    }

    /// Sends opaque bytes to a peer's service, after any news of commits. They may be lost, late or repeated.
    pub fn send_forward_batch(&mut self, to: Member, forwarded: Bytes) {
        if self.context.cluster.is_none() {
            return;
        }
        if let Life::Open(open) = &mut self.life
            && self.context.contacts.is_peer(to)
            && let Some(news) = open.consensus.commit_news(to)
        {
            self.context.send(to, Packet::Consensus(Box::new(news)));
        }
        let now = self.now();
        if let Some(consensus) = self.consensus_mut() {
            consensus.expect_leader(now);
        }
        let era = self.era().leader_id;
        let commit = self.log().map(|log| log.commit().term_index()).unwrap_or_default();
        self.context.send(to, Packet::ForwardBatch { era, commit, forwarded });
    }

    /// The end of this node's log.
    pub fn end(&self) -> EntryId {
        self.log().map_or(EntryId::GENESIS, Log::end)
    }

    pub fn holes(&self) -> Vec<caulk_consensus::EntryRange> {
        self.log().into_iter().flat_map(|log| log.holes().ranges()).copied().collect()
    }

    /// The newest entry known to be committed. It is on this node's synced chain, though perhaps not yet fetched.
    /// It falls back if the node has to read its disk afresh.
    pub fn commit(&self) -> EntryId {
        self.log().and(self.opened()).map_or(EntryId::GENESIS, Open::written_commit)
    }

    /// As `commit`, but it does not wait for this node's write, and stays where it was while the disk is failed.
    pub fn last_commit(&self) -> EntryId {
        if let Life::Failed(_) = self.life {
            self.context.commit
        } else {
            self.log().map_or(EntryId::GENESIS, Log::commit)
        }
    }

    /// Entries up to this one may be gone.
    pub fn trim(&self) -> EntryId {
        self.log().map_or(EntryId::GENESIS, Log::trim)
    }

    /// The entries that a forced recovery has gone on without, though it kept their effects. Some may have been trimmed since.
    pub fn gaps(&self) -> Vec<EntryRange> {
        self.log().into_iter().flat_map(|log| log.gaps().ranges()).copied().collect()
    }

    /// The entry after which the disk has no hole.
    pub fn unbroken_from(&self) -> EntryId {
        self.log().and_then(|log| log.holes().last()).map_or(self.trim(), |hole| hole.last)
    }

    /// Whether the disk lacks older log that the node serves without. That is fetched at leisure, and may be trimmed first.
    pub fn lacks_history(&self) -> bool {
        self.log().is_some_and(|log| log.has_harmless_holes())
    }

    /// The entries that follow `after`, if they are still in memory. They may go past `commit`.
    pub fn recent(&self, after: EntryId) -> Option<Batch> {
        self.log()?.recent().after(after)
    }

    /// The entry before the oldest of those.
    pub fn recent_start(&self) -> Option<EntryId> {
        self.log()?.recent().start()
    }

    /// How much has left memory before it was applied, since the disk was opened.
    pub fn spilled_bytes(&self) -> u64 {
        self.log().map_or(0, |log| log.recent().spilled_bytes())
    }

    /// The state needs no entry up to this one any more.
    pub fn set_applied(&mut self, applied: EntryId) {
        self.consensus_mut().into_iter().for_each(|consensus| consensus.set_applied(applied.end));
    }

    /// Whether the entry after `after` is on this node's disk, as far as it knows.
    pub fn holds_after(&self, after: EntryId) -> bool {
        let synced = self.log().zip(self.consensus()).map(|(log, it)| it.synced_part(log.holdings()));
        synced.is_some_and(|held| held.after(after).is_some())
    }

    /// `None` while the node has no usable disk, or does not know which history it answers for.
    pub fn reader(&self) -> Option<Reader> {
        self.log().and(self.opened()).map(Open::reader)
    }

    /// Whether this node has jumped over the log that follows `entry`, so that no state there can ever follow the log.
    pub fn has_jumped_over(&self, entry: EntryId) -> bool {
        self.log().is_some_and(|log| entry.end < log.chain().start().end)
    }

    /// While this holds, loading should wait. It could not get past the gap, and a newer checkpoint may make it needless.
    pub fn is_closing_a_gap(&self) -> bool {
        self.consensus().is_some_and(Consensus::is_closing_a_gap)
    }

    /// Whether to drop a state that is `at` this entry, and load the newest checkpoint instead.
    pub fn is_overtaken(&self, at: EntryId) -> bool {
        let (Some(open), Some(base)) = (self.opened(), self.rebuild_from()) else { return false };
        let pays = |bytes| open.consensus.prefers_loading(bytes, base.end.saturating_sub(at.end));
        // Its size takes a call to the disk.
        pays(0) && pays(open.storage.checkpoints().bytes(base))
    }

    /// While this holds, a replay should wait for the scrubber. It would stop at each damaged entry in turn, and each stop costs a save.
    pub fn is_mending(&self) -> bool {
        self.opened().is_some_and(Open::is_mending)
    }

    /// How often the scrubber has read everything, since the process began.
    pub fn scrub_passes(&self) -> u64 {
        self.context.counters.scrub_passes
    }

    pub fn handle_suspect(&mut self, suspect: Suspect) {
        self.with_open(|open, context| open.examine(context, suspect));
    }

    /// Every batch is padded to a multiple of this.
    pub fn block_bytes(&self) -> u64 {
        self.context.machine.disk.block_bytes()
    }

    /// An empty batch after `end`, if this node leads and may add to the log now. It may not while it transfers
    /// leadership, or while too much is uncommitted. The replica itself writes a leader's first entry.
    pub fn draft(&mut self) -> Option<Draft> {
        let (open, end) = (self.opened()?, self.end());
        let leader_id = open.consensus.may_propose().filter(|&leader_id| leader_id == end.leader_id)?;
        Some(open.storage.draft(end, leader_id, open.consensus.configuration().clone()))
    }

    /// See [`Consensus::batch_room`].
    pub fn batch_room(&self) -> usize {
        self.consensus().map_or(0, Consensus::batch_room).try_into().unwrap_or(usize::MAX)
    }

    /// Entries that can wait should, or the node may have to stop and make a segment itself.
    pub fn is_short_of_segments(&self) -> bool {
        self.opened().is_some_and(|open| open.is_short_of_segments(&self.context))
    }

    /// See [`Consensus::is_probing`].
    pub fn is_probing(&self) -> bool {
        self.consensus().is_some_and(Consensus::is_probing)
    }

    /// Whether a draft that was begun `after` that entry may still be proposed.
    pub fn may_finish_draft(&self, after: EntryId) -> bool {
        self.end() == after && self.consensus().is_some_and(|it| it.may_finish_batch(after.leader_id))
    }

    /// These writes are yet to be proposed.
    pub fn handle_queue(&mut self, backlog: caulk_consensus::Backlog) {
        self.consensus_mut().into_iter().for_each(|consensus| consensus.handle_queue(backlog));
    }

    /// Takes the draft just made. The next `step` (due at once) syncs and sends it. Returns `None`, with
    /// nothing written, if the disk has no room for it.
    pub fn propose(&mut self, draft: Draft) -> Option<Batch> {
        self.with_open(|open, context| open.propose(context, draft))?
    }

    /// See [`Consensus::accepted_doubt`].
    pub fn accepted_doubt(&self, leaps: u32) -> Option<(caulk_consensus::Index, u64)> {
        self.consensus()?.accepted_doubt(leaps)
    }

    /// See [`Consensus::age_next_entry`].
    pub fn age_next_entry(&mut self) {
        self.consensus_mut().into_iter().for_each(Consensus::age_next_entry);
    }

    /// No gap in the revisions is due to the state after this committed entry.
    pub fn handle_no_gap_due(&mut self, at: EntryId) {
        self.context.no_gap_due_in = at.leader_id.term;
    }

    /// If `draft` is so large that this node will be silent for a while, tells the others so, and returns true. They must
    /// have been sent that before it is proposed.
    pub fn warn_of(&mut self, draft: &Draft) -> bool {
        let now = self.now();
        self.consensus_mut().is_some_and(|consensus| consensus.warn_of_batch(now, draft.bytes() as u64))
    }

    /// The same for large writes of so many `bytes`, before they are drafted.
    pub fn warn_of_flood(&mut self, bytes: usize) -> bool {
        let now = self.now();
        let warns = self.consensus_mut().is_some_and(|consensus| consensus.warn_of_flood(now, bytes as u64));
        // The next step would let the warning out only once it has made room for the batch.
        if warns {
            self.with_open(Open::flush);
        }
        warns
    }

    /// See [`Consensus::commits_may_age`].
    pub fn commits_may_age(&self) -> bool {
        self.consensus().is_none_or(Consensus::commits_may_age)
    }

    /// How long a sync takes just now.
    pub fn sync_time(&self) -> std::time::Duration {
        self.consensus().map(Consensus::sync_time).unwrap_or_default()
    }

    /// Whether the cluster's writes may be waiting for a few more calls to this disk.
    pub fn is_about_to_acknowledge(&self) -> bool {
        self.consensus().is_some_and(|it| it.log().is_anchored() && it.is_about_to_acknowledge())
    }

    /// About how long syncs wait for their turn at the disk.
    pub fn congestion(&self) -> std::time::Duration {
        self.consensus().map(Consensus::congestion).unwrap_or_default()
    }

    /// Too few disks have room: clients' writes should be refused, so that housekeeping can go on.
    pub fn is_full(&self) -> bool {
        self.consensus().is_some_and(Consensus::is_full)
    }

    /// Asks a quorum whether this node still leads. Calls before the next `step` share one exchange.
    pub fn request_confirmation(&mut self) -> Option<u64> {
        self.consensus_mut()?.request_confirmation()
    }

    /// Every request for confirmation up to this number is confirmed. Zero if this node does not lead. Each leadership
    /// counts from the beginning.
    pub fn confirmed(&self) -> u64 {
        self.consensus().map_or(0, Consensus::confirmed)
    }

    /// Starts to pass leadership to `to`, or to whoever is fittest.
    pub fn transfer_leadership(&mut self, to: Option<Member>) {
        let now = self.now();
        if let Some(consensus) = self.consensus_mut() {
            consensus.transfer_leadership(now, to);
        }
    }

    /// See [`Consensus::handle_leaders_work`].
    pub fn handle_leaders_work(&mut self) {
        let now = self.now();
        self.consensus_mut().into_iter().for_each(|consensus| consensus.handle_leaders_work(now));
    }

    pub fn handle_lost_time(&mut self, percent: u8) {
        let now = self.now();
        self.consensus_mut().into_iter().for_each(|consensus| consensus.handle_lost_time(now, percent));
    }

    /// See [`Consensus::starved_voters`].
    pub fn starved_voters(&self) -> Members {
        self.consensus().map(Consensus::starved_voters).unwrap_or_default()
    }

    pub fn handle_disk_record(&mut self, record: crate::DiskRecord) {
        self.consensus_mut().into_iter().for_each(|consensus| consensus.handle_disk_record(record));
    }

    pub fn verify_anew(&mut self) -> Option<u64> {
        let Life::Open(open) = &mut self.life else { return None };
        open.scrubber.is_asked_anew = true;
        Some(self.context.counters.scrub_passes)
    }

    pub fn announce_stop(&mut self) {
        let now = self.now();
        self.consensus_mut().into_iter().for_each(|consensus| consensus.announce_stop(now));
    }

    /// Tells a leader that has keepers how many holds the member at each address has.
    pub fn review_holds(&mut self, count: impl Fn(&str) -> usize) {
        let Some(consensus) = self.consensus_mut() else { return };
        let configuration = consensus.log().configuration();
        if !configuration.keepers().is_empty() {
            let holds =
                Vec::from_iter(configuration.members().iter().map(|it| (it.member(), count(&it.address))));
            consensus.set_holds(&holds);
        }
    }

    /// A node whose state is loaded is preferred as leader.
    pub fn set_loaded(&mut self, loaded: Loaded) {
        self.context.loaded = loaded;
    }

    /// The newest whole checkpoint from which the held log leads on; `EntryId::GENESIS` for the empty state.
    pub fn rebuild_from(&self) -> Option<EntryId> {
        self.log()?.rebuild_from()
    }

    /// The history from there to the commit.
    pub fn committed_since_base(&self) -> Option<Chain> {
        let (log, base) = (self.log()?, self.rebuild_from()?);
        let commit = self.commit();
        (base.end <= commit.end).then(|| log.chain().up_to(commit).starting_at(base))
    }

    pub fn indexes(&self) -> Option<Indexes> {
        self.opened().map(|open| open.storage.indexes())
    }

    /// The same and a name for a new file, if the disk has so many `bytes` to spare.
    pub fn room_for_index(&mut self, bytes: u64) -> Option<(Indexes, String)> {
        let Life::Open(open) = &mut self.life else { return None };
        open.can_spare(&self.context, bytes).then(|| (open.storage.indexes(), open.storage.temporary_name()))
    }

    /// Writes the state after the committed entry `at`, in the background. While one is being written, only
    /// the newest request waits. One that the node already has is ignored.
    pub fn write_checkpoint(&mut self, at: EntryId, chunks: Chunks, state_bytes: u64) {
        if let Life::Open(open) = &mut self.life {
            open.checkpointer.request(at, chunks, state_bytes);
        }
    }

    pub fn is_writing_checkpoint(&self) -> bool {
        self.opened().is_some_and(|open| open.checkpointer.is_busy())
    }

    /// Whether the service should write a checkpoint of its state, whatever entry that is `at`: no peer can repair this
    /// node's, or its log, or an election waits for a peer that needs a newer one.
    pub fn wants_checkpoint(&self, at: EntryId, state_bytes: u64) -> bool {
        self.opened().is_some_and(|Open { consensus, checkpointer, .. }| {
            let writing = checkpointer.progress().map(|(at, _)| at);
            let is_awaited =
                at == consensus.log().commit() && consensus.is_checkpoint_awaited(at, state_bytes, writing);
            (is_awaited || consensus.wants_checkpoint(at) && !checkpointer.is_busy())
                && !checkpointer.is_resting(self.now())
        })
    }

    /// Whether the disk has no room to wait for the log's next checkpoint point, so that one should be written at whatever entry.
    /// A large state's are so far apart that this holds as soon as it has missed the last, which was at `point`.
    pub fn cannot_await_checkpoint(&self, point: u64, state_bytes: u64) -> bool {
        self.opened().is_some_and(|open @ Open { consensus, checkpointer, .. }| {
            let has_missed = self.context.config.is_large(state_bytes)
                && consensus.is_serving()
                && consensus.log().checkpoints().iter().map(|it| it.at.end).max().unwrap_or(0) < point;
            (has_missed || open.is_pressed(&self.context))
                && !checkpointer.is_busy()
                && !checkpointer.is_resting(self.now())
                && open.would_checkpoint_fit(&self.context)
        })
    }

    /// Whether the disk may fill up before the state is loaded, if that goes on waiting for the budget.
    pub fn is_log_piling_up(&self) -> bool {
        self.opened().is_some_and(|open| open.is_log_piling_up(&self.context))
    }

    /// A checkpoint of the state would now hold so many `bytes`.
    pub fn expect_checkpoint_of(&mut self, bytes: u64) {
        self.context.checkpoint_bytes = bytes;
    }

    /// See [`crate::Status::restart_is_safe`]. `applied` is the entry that the state in memory is at.
    pub fn is_restart_safe(&self, applied: Option<EntryId>) -> Option<bool> {
        applied.map_or(Some(true), |at| Some(!self.consensus()?.is_only_in_memory(at)))
    }

    /// On a leader: the log may be trimmed up to here, for a majority has an aged checkpoint that new.
    pub fn trimmable(&self) -> Option<EntryId> {
        self.consensus()?.trimmable()
    }

    /// Segments of so many `bytes` beyond the usual may wait to be recycled.
    pub fn expect_trims_of(&mut self, bytes: u64) {
        self.context.scaled_trim_bytes = bytes;
    }

    /// A `Content::Trim` was applied.
    pub fn handle_trim(&mut self, to: EntryId) {
        let now = self.now();
        if let Some(consensus) = self.consensus_mut() {
            consensus.handle_trim(now, to);
        }
    }

    pub(super) fn consensus(&self) -> Option<&Consensus> {
        self.opened().map(|open| &open.consensus)
    }

    pub(super) fn consensus_mut(&mut self) -> Option<&mut Consensus> {
        match &mut self.life {
            Life::Open(open) => Some(&mut open.consensus),
            _ => None,
        }
    }

    /// `None` until the node knows which history it answers for. Before that, it may hold entries that were never
    /// committed.
    fn log(&self) -> Option<&Log> {
        self.consensus().map(Consensus::log).filter(|log| log.is_anchored())
    }
}

impl Open {
    pub(super) fn reader(&self) -> Reader {
        self.storage.reader(&self.consensus.synced_part(self.consensus.log().holdings()))
    }

    pub(super) fn propose(&mut self, context: &mut Context, draft: Draft) -> Result<Option<Batch>, Failure> {
        // Making room may sync, and so give consensus a turn.
        if !self.make_room(context, draft.span())?
            || self.consensus.role() != caulk_consensus::RoleName::Leader
        {
            return Ok(None);
        }
        // Only now is it known which write will carry the batch.
        let batch = draft.finish(
            self.write_date
                .for_batch(self.consensus.ack_stamp().with_date(context.machine.clock.wall_clock())),
        );
        self.consensus.propose(context.now(), batch.clone());
        Ok(Some(batch))
    }
}
