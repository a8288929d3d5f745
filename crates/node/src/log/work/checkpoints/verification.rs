//! Reads back a checkpoint that has been fetched or repaired, or that had not aged when the node stopped.
//!
//! A start cannot know yet whether its own checkpoint is of any use. A member that was away soon fetches a better one, and needs its disk for
//! that. So the reading takes several jobs, and may pause between them.

use super::{KeptChunks, Outcome};
use crate::job::Priority;
use crate::log::{Context, Open};
use caulk_consensus::{ChunkSet, EntryId, Stage, Time};
use std::time::Duration;

/// It takes so many jobs, or fewer of so many I/O units.
const JOBS: u64 = 16;
const LEAST_UNITS_PER_JOB: u64 = 2;
/// It pauses only within this time of its beginning. The better checkpoint may never be whole.
const PAUSES_FOR: Duration = Duration::from_secs(30);

/// One reading, between two of its jobs.
pub struct Verification {
    at: EntryId,
    /// If the loading waits for this reading.
    kept: Option<KeptChunks>,
    bad: ChunkSet,
    /// The chunk to go on from, until all have been read.
    next: Option<u32>,
    began_at: Time,
}

impl Open {
    pub(in crate::log) fn start_verify(&mut self, context: &mut Context, at: EntryId) {
        let is_base = self.consensus.log().stage(at) == Some(&Stage::UNREAD);
        let kept = (!is_base).then(|| KeptChunks::new(at, context));
        let (bad, began_at) = (ChunkSet::default(), context.now());
        self.go_on_verifying(context, Verification { at, kept, bad, next: Some(0), began_at });
    }

    pub(in crate::log) fn resume_verifying(&mut self, context: &mut Context) {
        for verification in std::mem::take(&mut self.verifications) {
            if self.consensus.log().stage(verification.at).is_some_and(Stage::is_unread) {
                if self.verification_pauses(context, &verification) {
                    self.verifications.push(Verification { kept: None, ..verification });
                } else {
                    self.go_on_verifying(context, verification);
                }
            }
        }
    }

    /// An election, a witness's check or a deletion may wait for it.
    fn verification_pauses(
        &self,
        context: &Context,
        Verification { at, began_at, .. }: &Verification,
    ) -> bool {
        let consensus = &self.consensus;
        consensus.log().has_better_than(*at)
            && context.now() < *began_at + PAUSES_FOR
            && consensus.leader().is_some()
            && (consensus.is_proven() || consensus.is_about_to_acknowledge())
            && self.can_spare(context, 0)
    }

    /// No vote waits for a new checkpoint to be read back if it is a base already, or as long as an older one does as well.
    fn verification_priority(&self, at: EntryId) -> Priority {
        let log = self.consensus.log();
        if log.has_use_for(at) {
            self.checkpoint_priority()
        } else if log.has_read_back_a_base() {
            Priority::Checkpoint
        } else {
            Priority::Room
        }
    }

    fn go_on_verifying(&self, context: &mut Context, mut verification: Verification) {
        let (checkpoints, at) = (self.storage.checkpoints().clone(), verification.at);
        let least = LEAST_UNITS_PER_JOB * context.config.io_unit_bytes;
        self.start_checkpoint_job(context, "verify", self.verification_priority(at), move |pace| {
            let Verification { kept, bad, next, .. } = &mut verification;
            let first = next.unwrap_or(0);
            let bytes = if first == 0 { least } else { least.max(checkpoints.bytes(at) / JOBS) };
            let keep = &mut |number, chunk| kept.as_mut().map_or((), |kept| kept.keep(number, chunk));
            let found;
            (found, *next) = checkpoints.verify_each(at, first, bytes, &mut |bytes| pace.spend(bytes), keep);
            if found.lacks_manifest() {
                *bad = found;
            } else {
                found.ranges().iter().cloned().flatten().for_each(|chunk| bad.insert(chunk));
            }
            Outcome::Verified(verification)
        });
    }

    pub(super) fn on_verified(&mut self, context: &mut Context, verification: Verification) {
        let Verification { at, kept, bad, next: None, .. } = verification else {
            self.verifications.push(verification);
            return self.resume_verifying(context);
        };
        self.consensus.handle_verified(context.now(), at, bad);
        if kept.is_some() && self.consensus.log().rebuild_from() == Some(at) {
            self.kept_chunks = kept;
        }
    }
}
