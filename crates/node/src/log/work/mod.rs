//! The replica's slow work. The node's own thread must stay free, so anything that reads or
//! writes much becomes a job. This module starts those, and acts on their outcomes.

mod backfill;
mod backlog;
mod checkpoints;
mod claim;
mod demand;
mod gatherer;
mod late_spare;
mod maps;
mod room;
mod slices;
mod space;
mod tasks;

pub use backfill::Backfill;
pub use backlog::Backlog;
pub use checkpoints::{Checkpointer, ChunkRun, Copies, CopyStep, KeptChunks, Verification, next_copy};
pub use gatherer::Gatherer;
pub use room::{RanOut, Room};
pub use slices::Slices;

use super::read_only::ReadOnly;
use super::scrub::Scrubbed;
use super::{Context, Open, Replica};
use crate::api::Output;
use crate::job::{Done, Job, Pace, Priority};
use caulk_consensus::{Batch, FetchResponse, Member, Offset, Spans, WriteNumber};
use caulk_storage::{Failure, FetchedSegment, ReadError, SavedMaps, Spare};
use std::ops::Range;

struct Finished {
    opening: u64,
    outcome: Outcome,
}

enum Outcome {
    CaughtUp(Member, Result<Batch, ReadError>),
    Served(Member, Result<FetchResponse, ReadError>, Vec<Batch>),
    Checked(Result<Spans, Range<Offset>>),
    Allowed(Member),
    Checkpoint(checkpoints::Outcome),
    Prepared(Result<Spare, Failure>),
    /// The maps of headers were written, or else read, and these were found.
    Mapped(Option<SavedMaps>),
    SegmentsWritten(Vec<(FetchedSegment, Result<(), Failure>)>),
    Scrubbed(Scrubbed),
    Removed,
    Written(WriteNumber),
    /// Who asked for the disk's capacity, and what that is.
    Measured(Member, Option<u64>),
}

impl Replica {
    /// Gives back a result that is not its own.
    pub fn handle_done(&mut self, done: Done) -> Option<Done> {
        let Finished { opening, outcome } = match done.take() {
            Ok(finished) => finished,
            Err(done) => return Some(done),
        };
        if let Some(read_only) = self.life.read_only()
            && let ReadOnly::Answers(open) = read_only
            && open.opening == opening
        {
            let context = &mut self.context;
            let is_sure = if let Outcome::Served(peer, Err(ReadError::Suspect(suspect)), _) = outcome {
                open.consensus.handle_served(context.now(), peer, None, Vec::new());
                open.confirms_damage(context, suspect.into())
            } else {
                open.finish(context, outcome).is_ok()
            };
            if is_sure {
                open.send_answers(context);
            } else {
                *read_only = ReadOnly::Silent;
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

    pub(super) fn start_write(
        &self,
        context: &mut Context,
        write: WriteNumber,
        work: impl FnOnce() + Send + 'static,
    ) {
        self.start(context, "write", Priority::Write, move |_| {
            work();
            Outcome::Written(write)
        });
    }

    /// A repair keeps the rank that it began with. If it rose as the repair went on, equal repairs would finish one
    /// after another, and the clients of the first would take the disk from the last.
    fn repair_priority(&self) -> Priority {
        let unread = self.consensus.log().unread().map_or(0, |span| span.end - span.start);
        match self.consensus.leader() {
            _ if self.consensus.is_about_to_acknowledge() => Priority::Quorum { lacking_bytes: 0 },
            Some(_) => Priority::Repair,
            None => Priority::Quorum {
                lacking_bytes: self.consensus.lacking_bytes() + self.repaired_bytes + unread,
            },
        }
    }

    pub(super) fn start_background_work(&mut self, context: &mut Context) {
        if self.consensus.log().is_whole() {
            self.repaired_bytes = 0;
        }
        if self.consensus.log().is_complete() {
            self.backfill = Backfill::default();
        }
        // Freeing large files holds up a file system's syncs, and a start has many to free.
        let may_remove = !self.consensus.is_about_to_acknowledge() || !self.can_spare(context, 0);
        while may_remove && let Some(remove) = self.storage.take_removal() {
            self.start(context, "remove", Priority::Client, |_| {
                remove();
                Outcome::Removed
            });
        }
        self.drop_needless_chunks(context);
        self.time_deletion(context);
        self.room.take_held().into_iter().for_each(|task| self.start_task(context, task));
        self.resume_verifying(context);
        self.write_gathered(context);
        self.prepare_segment(context);
        self.keep_maps(context);
        self.start_checkpoint(context);
        if let Some(job) = self.scrub_job_due(context) {
            let (name, priority) = match self.owes_newest_log() {
                true => ("newest", self.repair_priority()),
                false => ("scrub", Priority::Scrub),
            };
            self.start(context, name, priority, |pace| Outcome::Scrubbed(job(pace)));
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
            Outcome::Checked(checked) => {
                checked.as_ref().err().cloned().map_or(Ok(()), |span| self.examine_log(context, span))?;
                self.consensus.handle_checked(context.now(), checked.ok());
            }
            Outcome::Allowed(peer) => self.consensus.handle_allowance(context.now(), peer),
            Outcome::Checkpoint(outcome) => self.finish_checkpoint_job(context, outcome)?,
            Outcome::Prepared(spare) => self.on_prepared(context, spare)?,
            Outcome::Mapped(found) => self.on_mapped(context, found)?,
            Outcome::SegmentsWritten(files) => self.on_segments_written(context, files)?,
            Outcome::Scrubbed(scrubbed) => self.on_scrubbed(context, scrubbed)?,
            Outcome::Removed => {}
            Outcome::Written(write) if self.in_flight.as_ref().is_some_and(|it| it.number == write) => {
                self.end_write(context)?
            }
            // A flush has ended it.
            Outcome::Written(_) => {}
            Outcome::Measured(asker, bytes) => self.on_measured(context, asker, bytes),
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

/// Waits for the budget. Unless the work is urgent, it first pauses, to keep the disk free for the log: a delay
/// there holds up every write.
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
