//! The replica's slow work. The node's own thread must stay free to write the log, so anything else that reads or
//! writes much becomes a job. This module starts those, and acts on their outcomes.

mod checkpointer;
mod room;
mod tasks;

pub use checkpointer::Checkpointer;
pub use room::{RanOut, Room};
pub(super) use tasks::first_few;

use super::read_only::ReadOnly;
use super::scrub::Scrubbed;
use super::{Context, Open, Replica};
use crate::api::Output;
use crate::job::{Done, Job, Pace, Priority};
use bytes::Bytes;
use caulk_consensus::{Batch, ChunkSet, EntryId, FetchResponse, Member};
use caulk_storage::{Failure, NotStored, ReadError, Spare, Suspect};
use std::ops::Range;

struct Finished {
    opening: u64,
    outcome: Outcome,
}

enum Outcome {
    CaughtUp(Member, Result<Batch, ReadError>),
    Served(Member, Result<FetchResponse, ReadError>, Vec<Batch>),
    Allowed(Member),
    Stored { peer: Member, at: EntryId, stored: Result<Vec<Range<u32>>, NotStored> },
    Verified { at: EntryId, bad: ChunkSet },
    Searched { at: EntryId, bad: ChunkSet, manifest: Option<Bytes> },
    Checkpointed { at: EntryId, bad: Result<ChunkSet, Failure> },
    Prepared(Result<Spare, Failure>),
    Scrubbed(Scrubbed),
    Removed,
}

impl Replica {
    /// Gives back a result that is not its own.
    pub fn handle_done(&mut self, done: Done) -> Option<Done> {
        let Finished { opening, outcome } = match done.take() {
            Ok(finished) => finished,
            Err(done) => return Some(done),
        };
        if let ReadOnly::Answers(open) = &mut self.read_only
            && open.opening == opening
        {
            // Damage would have to be examined, and perhaps repaired. An answer that named such entries would mislead.
            let is_damage = matches!(outcome, Outcome::Served(_, Err(ReadError::Suspect(_)), _));
            if is_damage || open.finish(&mut self.context, outcome).is_err() {
                self.read_only = ReadOnly::Silent;
            } else {
                open.send_answers(&mut self.context);
            }
            return None;
        }
        self.with_open(
            |open, context| if open.opening == opening { open.finish(context, outcome) } else { Ok(()) },
        );
        None
    }
}

impl Open {
    fn start(
        &self,
        context: &mut Context,
        name: &'static str,
        priority: Priority,
        work: impl FnOnce(&mut dyn Pace) -> Outcome + Send + 'static,
    ) {
        let opening = self.opening;
        let job = Job::new(name, priority, move |pace| Finished { opening, outcome: work(pace) });
        context.output.push_back(Output::Job(job));
    }

    /// A checkpoint is urgent only for a node that is not whole.
    fn checkpoint_priority(&self) -> Priority {
        if self.consensus.log().is_whole() { Priority::Checkpoint } else { self.repair_priority() }
    }

    /// No vote waits for a new checkpoint to be read back, as long as an older one does as well.
    fn verification_priority(&self, at: EntryId) -> Priority {
        if self.consensus.log().has_use_for(at) { self.checkpoint_priority() } else { Priority::Checkpoint }
    }

    /// A repair keeps the rank that it began with. If it rose as the repair went on, equal repairs would finish one
    /// after another, and the clients of the first would take the disk from the last.
    fn repair_priority(&self) -> Priority {
        match self.consensus.leader() {
            Some(_) => Priority::Repair,
            None => Priority::Quorum { lacking_bytes: self.consensus.lacking_bytes() + self.repaired_bytes },
        }
    }

    pub(super) fn start_background_work(&mut self, context: &mut Context) {
        if self.consensus.log().is_whole() {
            self.repaired_bytes = 0;
        }
        if let Some(remove) = self.storage.take_removals() {
            self.start(context, "remove", Priority::Client, |_| {
                remove();
                Outcome::Removed
            });
        }
        std::mem::take(&mut self.held_tasks).into_iter().for_each(|task| self.start_task(context, task));
        self.prepare_segment(context);
        self.start_checkpoint(context);
        if let Some(job) = self.scrub_job_due(context) {
            self.start(context, "scrub", Priority::Scrub, |pace| Outcome::Scrubbed(job(pace)));
        }
    }

    fn finish(&mut self, context: &mut Context, outcome: Outcome) -> Result<(), Failure> {
        match outcome {
            Outcome::CaughtUp(peer, batch) => {
                let batch = self.unless_suspect(context, batch)?;
                context.counters.bytes_served += batch.as_ref().map_or(0, |batch| batch.range.bytes());
                self.consensus.handle_catch_up(context.now(), peer, batch);
            }
            Outcome::Served(peer, response, sequels) => {
                let response = self.unless_suspect(context, response)?;
                context.counters.bytes_served +=
                    response.as_ref().map_or(0, size_of_response) + size_of_batches(&sequels);
                self.consensus.handle_served(context.now(), peer, response, sequels);
            }
            Outcome::Allowed(peer) => self.consensus.handle_allowance(context.now(), peer),
            Outcome::Stored { peer, at, stored } => {
                let has_failed = stored.is_err();
                self.checkpoint_lacks_room = stored == Err(NotStored::NoRoom);
                self.consensus.handle_stored(context.now(), peer, at, stored.ok());
                if has_failed {
                    // The disk may be full, and a log that waits for a checkpoint uses up no trimmed segment.
                    self.storage.release_space();
                    // No chunk can be stored without the manifest, and the scrubber reads only whole checkpoints.
                    self.examine(context, Suspect::Checkpoint { at, chunk: 0 })?;
                }
            }
            Outcome::Verified { at, bad } => self.consensus.handle_verified(context.now(), at, bad),
            Outcome::Searched { at, bad, manifest } => {
                self.consensus.handle_searched(context.now(), at, bad, manifest)
            }
            Outcome::Checkpointed { at, bad } => self.on_checkpointed(context, at, bad)?,
            Outcome::Prepared(Ok(spare)) => {
                self.flush(context)?;
                self.storage.install(spare)?;
                self.room = Room::Enough;
            }
            Outcome::Prepared(Err(failure)) => self.on_no_room(context, &failure),
            Outcome::Scrubbed(scrubbed) => self.on_scrubbed(context, scrubbed)?,
            Outcome::Removed => {}
        }
        Ok(())
    }

    fn unless_suspect<T>(
        &mut self,
        context: &mut Context,
        read: Result<T, ReadError>,
    ) -> Result<Option<T>, Failure> {
        if let Err(ReadError::Suspect(suspect)) = read {
            self.examine(context, suspect)?;
        }
        Ok(read.ok())
    }
}

/// Waits for the budget. Unless the work is urgent, it first pauses, to keep the disk free for the log: the node's
/// thread blocks on each write of that, so a delay there holds up every request.
fn pay(pace: &mut dyn Pace, bytes: u64, is_urgent: bool) {
    if !is_urgent {
        pace.make_way();
    }
    pace.spend(bytes);
}

fn size_of_batches(batches: &[Batch]) -> u64 {
    batches.iter().map(|batch| batch.range.bytes()).sum()
}

fn size_of_response(response: &FetchResponse) -> u64 {
    match response {
        FetchResponse::Entries(batch) | FetchResponse::Sequel(batch) => batch.range.bytes(),
        FetchResponse::Chunks { chunks, .. } => chunks.iter().map(|chunk| chunk.len() as u64).sum(),
    }
}
