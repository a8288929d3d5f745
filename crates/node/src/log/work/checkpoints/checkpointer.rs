//! Writes the checkpoints that the service asks for. Each is read back before it ages, since the log is trimmed on
//! the strength of it. One that a peer waits for is offered first.

use super::Outcome;
use crate::api::Chunks;
use crate::api::Level;
use crate::job::Priority;
use crate::log::work::pay;
use crate::log::{Context, Open};
use caulk_consensus::{Checkpoint, ChunkSet, EntryId, Stage, Time};
use caulk_storage::Failure;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// The same as that of a read for a peer that an election waits for.
const AWAITED: Priority = Priority::Quorum { lacking_bytes: 0 };
/// Below all that writes wait for, and above the fetches that it makes needless. In one queue with those, its short steps got a fraction of their bytes.
const AWAITED_UNDER_A_LEADER: Priority = Priority::Quorum { lacking_bytes: u64::MAX };
/// A large state's checkpoint makes way for the log until that has grown by this part of the state.
const STATE_PER_OLD_VERSIONS: u64 = 16;
/// An overdue checkpoint spares a start this many times its own size of log. So writing it and reading it back is the lesser work.
const LOG_PER_OVERDUE_BYTE: u64 = 8;
/// With less than this free, a checkpoint is exempt from the budget: one state for itself, and two for the log until the trim.
const STATES_OF_ROOM: u64 = 3;

/// Writes one checkpoint at a time.
#[derive(Default)]
pub struct Checkpointer {
    /// The one to write next. A newer request replaces it.
    next: Option<(EntryId, Chunks)>,
    /// The entry of the one that is being written.
    writing: Option<EntryId>,
    /// The next waits, for a newer one may soon take its place.
    is_put_off: bool,
    /// After a failure, none is asked for until then.
    rests_until: Time,
    /// For the job to see: it should make no pauses.
    is_urgent: Arc<AtomicBool>,
    /// The size of the state at the last request.
    state_bytes: u64,
    /// For the job to see: a peer's vote waits for this checkpoint, or for the next.
    is_awaited: Arc<AtomicBool>,
    /// For the job to see: checkpoints have fallen behind the log, so that each start would replay more than the last.
    is_overdue: Arc<AtomicBool>,
    /// For the job to see: the log, which no budget holds back, may soon have to wait for this checkpoint.
    is_cramped: Arc<AtomicBool>,
    /// From the job: how much it has written, and then read back.
    done_bytes: Arc<AtomicU64>,
}

impl Checkpointer {
    pub fn request(&mut self, at: EntryId, chunks: Chunks, bytes: u64) {
        (self.next, self.state_bytes) = (Some((at, chunks)), bytes);
    }

    pub fn is_ready(&self) -> bool {
        self.next.is_some() && self.writing.is_none() && !self.is_put_off
    }

    pub fn is_busy(&self) -> bool {
        self.next.is_some() || self.writing.is_some()
    }

    /// The one that is being written, and how many bytes of it are. That passes its size while it is read back.
    pub fn progress(&self) -> Option<(EntryId, u64)> {
        self.writing.map(|at| (at, self.done_bytes.load(Relaxed)))
    }

    pub fn is_resting(&self, now: Time) -> bool {
        now < self.rests_until
    }
}

impl Open {
    pub(in crate::log) fn start_checkpoint(&mut self, context: &mut Context) {
        let (commit, bytes) = (self.consensus.log().commit(), self.checkpointer.state_bytes);
        if let Some(at) = self.checkpointer.writing {
            self.checkpointer.is_urgent.store(self.is_checkpoint_urgent(at, context), Relaxed);
        }
        self.checkpointer
            .is_awaited
            .store(self.consensus.is_checkpoint_awaited(commit, bytes, None), Relaxed);
        self.checkpointer.is_overdue.store(self.is_checkpoint_overdue(context), Relaxed);
        let is_cramped = self.is_pressed(context) || !self.room.has_free(STATES_OF_ROOM * bytes);
        self.checkpointer.is_cramped.store(is_cramped, Relaxed);
        self.checkpointer.is_put_off = self.is_passing_checkpoint_points(context);
        let is_ready = self.checkpointer.is_ready();
        let Some((at, chunks)) = self.checkpointer.next.take_if(|_| is_ready) else { return };
        let log = self.consensus.log();
        let had = log.checkpoints().iter().any(|held| held.at == at && held.lacking().is_none());
        if had || at == EntryId::GENESIS || !self.consensus.accepts_checkpoint(at) {
            self.checkpointer.rests_until = context.now() + context.config.election_timeout;
            return;
        }
        self.checkpointer.writing = Some(at);
        let is_urgent = self.checkpointer.is_urgent.clone();
        is_urgent.store(self.is_checkpoint_urgent(at, context), Relaxed);
        let (checkpoints, temporary) = (self.storage.checkpoints().clone(), self.storage.temporary_name());
        let (is_awaited, done_bytes) =
            (self.checkpointer.is_awaited.clone(), self.checkpointer.done_bytes.clone());
        let raises = [
            (
                is_awaited.clone(),
                if self.consensus.leader().is_some() { AWAITED_UNDER_A_LEADER } else { AWAITED },
            ),
            (self.checkpointer.is_overdue.clone(), Priority::Repair),
            (self.checkpointer.is_cramped.clone(), Priority::Client),
        ];
        let raised = raises.iter().filter(|(flag, _)| flag.load(Relaxed)).map(|&(_, priority)| priority);
        let priority = raised.fold(self.checkpoint_priority(), Priority::min);
        self.start_checkpoint_job(context, "checkpoint", priority, move |pace| {
            raises.into_iter().for_each(|(flag, priority)| pace.raise_when(flag, priority));
            pace.take_turn(&is_urgent);
            let spend = &mut |bytes| {
                pay(pace, bytes, is_urgent.load(Relaxed) || is_awaited.load(Relaxed));
                done_bytes.fetch_add(bytes, Relaxed);
            };
            let written = checkpoints.write(at, &temporary, chunks, spend);
            let read_back =
                |()| (!is_awaited.load(Relaxed)).then(|| checkpoints.verify(at, 0, u64::MAX, spend).0);
            Outcome::Checkpointed { at, bad: written.map(read_back) }
        });
    }

    /// A follower that is catching up passes many within W. None frees any room until it has aged, and together they could fill the disk.
    fn is_passing_checkpoint_points(&self, context: &Context) -> bool {
        let is_ageing = |it: &Checkpoint| matches!(it.stage, Stage::Verified { .. }) && !it.stage.is_unread();
        self.consensus.lag_bytes() > context.config.io_unit_bytes
            && self.consensus.log().checkpoints().last().is_some_and(is_ageing)
    }

    /// Whether the newest that is asked for lies over two intervals past the last that is whole, and is worth hurrying.
    fn is_checkpoint_overdue(&self, context: &Context) -> bool {
        let Checkpointer { next, writing, state_bytes, .. } = &self.checkpointer;
        let interval = context.config.longest_replay_bytes().max(context.config.trim_unit_bytes());
        let most = (2 * interval).max(LOG_PER_OVERDUE_BYTE * state_bytes);
        let newest = next.as_ref().map(|(at, _)| *at).or(*writing);
        newest.zip(self.consensus.log().rebuild_from()).is_some_and(|(at, base)| at.end > base.end + most)
    }

    /// Whether something waits for the checkpoint `at`, or its snapshot may keep too many old versions alive.
    fn is_checkpoint_urgent(&self, at: EntryId, context: &Context) -> bool {
        let (bytes, least) = (self.checkpointer.state_bytes, context.config.old_version_bytes());
        // A replay may be waiting, from `least` on.
        let most = if context.loaded.holds_whole_state() {
            least.max(bytes / STATE_PER_OLD_VERSIONS)
        } else {
            least
        };
        let keeps_too_much = bytes > least && self.consensus.log().commit().end > at.end + most;
        !self.consensus.is_serving() || !self.room.is_left() || keeps_too_much
    }

    pub(super) fn on_checkpointed(
        &mut self,
        context: &mut Context,
        at: EntryId,
        bad: Result<Option<ChunkSet>, Failure>,
    ) -> Result<(), Failure> {
        // A damaged checkpoint of the same name may have been given up meanwhile, and this file with it.
        if self.consensus.is_deleting_checkpoint(at) {
            self.flush(context)?;
        }
        self.checkpointer.writing = None;
        self.checkpointer.done_bytes.store(0, Relaxed);
        self.room.on_checkpoint(bad.as_ref().is_err_and(Failure::is_disk_full));
        match bad {
            Ok(bad) if self.storage.has_checkpoint_file(at) => {
                context.counters.checkpoints_written += 1;
                match bad {
                    Some(bad) => self.consensus.handle_checkpoint(context.now(), at, bad),
                    None => self.consensus.handle_unread_checkpoint(context.now(), at),
                }
            }
            Ok(_) => {}
            Err(failure) => {
                if failure.is_disk_full() {
                    self.release_space(context);
                }
                self.checkpointer.rests_until = context.now() + context.config.election_timeout;
                let text =
                    format!("checkpoint {} was not written: {failure}; the log is kept instead", at.index.0);
                context.notice(Level::Warning, text);
            }
        }
        Ok(())
    }
}
