//! Runs each of consensus's tasks as a job: reading for a peer, and storing or verifying a checkpoint.

use super::{Outcome, size_of_batches, size_of_response};
use crate::job::{Pace, Priority};
use crate::log::{Context, Open};
use bytes::Bytes;
use caulk_consensus::{Batch, EntryId, FetchRequest, FetchResponse, Member, Offset, Task};
use caulk_storage::{ReadError, Reader};

/// A peer that fetches one leader's entries is also sent those of the leaders that follow, up to this many, to save
/// round trips.
const MAX_SEQUELS: usize = 64;
/// A reply takes no further chunk once it has this many I/O units. The peer asks by number, and a chunk is as large as
/// the value in it, so a few could be more than a link accepts.
const UNITS_OF_CHUNKS: u64 = 16;

impl Open {
    pub(in crate::log) fn start_task(&mut self, context: &mut Context, task: Task) {
        match task {
            Task::CatchUp { peer, after, bytes, urgent } => {
                let (reader, io_unit) = (self.reader(), context.config.io_unit_bytes);
                self.start(context, "catch-up", priority_for_peer(urgent), move |pace| {
                    let batch = reader.batch(after, Offset::MAX, bytes);
                    spend_by_units(pace, batch.as_ref().map_or(0, |batch| batch.range.bytes()), io_unit);
                    Outcome::CaughtUp(peer, batch)
                });
            }
            Task::Serve { peer, request, until, urgent } => {
                self.start_serve(context, peer, request, until, urgent)
            }
            Task::Allowance { .. } if self.awaits_room(context) => self.held_tasks.push(task),
            Task::Allowance { peer, bytes } => {
                let io_unit = context.config.io_unit_bytes;
                // A serving node fetches only what it skipped, which must not keep its state from loading.
                let priority = if self.consensus.is_serving() && self.consensus.log().is_whole() {
                    Priority::Checkpoint
                } else {
                    self.repair_priority()
                };
                self.start(context, "fetch", priority, move |pace| {
                    spend_by_units(pace, bytes, io_unit);
                    Outcome::Allowed(peer)
                })
            }
            Task::Store { peer, at, first, chunks } => self.start_store(context, peer, at, first, chunks),
            Task::Verify(at) => self.start_verify(context, at),
            Task::Search { at, manifest } => self.start_search(context, at, manifest),
        }
    }

    fn start_serve(
        &self,
        context: &mut Context,
        peer: Member,
        request: FetchRequest,
        until: Offset,
        urgent: bool,
    ) {
        let (log, io_unit) = (self.reader(), context.config.io_unit_bytes);
        let reader = match request {
            FetchRequest::Entries { leader_id, .. } => {
                self.storage.reader(&self.consensus.log().intact_of(leader_id))
            }
            _ => self.reader(),
        };
        self.start(context, "serve", priority_for_peer(urgent), move |pace| {
            let response = read_response(&reader, request, io_unit);
            let sequels = match &response {
                Ok(FetchResponse::Entries(batch)) => read_sequels(&log, batch.range.last, until),
                _ => Vec::new(),
            };
            spend_by_units(
                pace,
                response.as_ref().map_or(0, size_of_response) + size_of_batches(&sequels),
                io_unit,
            );
            Outcome::Served(peer, response, sequels)
        });
    }

    fn start_store(&self, context: &mut Context, peer: Member, at: EntryId, first: u32, chunks: Vec<Bytes>) {
        context.counters.bytes_fetched += chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>();
        let (checkpoints, donors) = (self.storage.checkpoints().clone(), self.donors());
        if first == 0 {
            self.reserve_checkpoint(at);
        }
        self.start(context, "store", self.repair_priority(), move |pace| {
            let stored = checkpoints.store(at, first, &chunks, &donors, &mut |bytes| pace.spend(bytes));
            Outcome::Stored { peer, at, stored }
        });
    }

    fn start_verify(&self, context: &mut Context, at: EntryId) {
        let checkpoints = self.storage.checkpoints().clone();
        self.start(context, "verify", self.verification_priority(at), move |pace| {
            let (bad, _) = checkpoints.verify(at, 0, u64::MAX, &mut |bytes| pace.spend(bytes));
            Outcome::Verified { at, bad }
        });
    }

    fn start_search(&self, context: &mut Context, at: EntryId, manifest: Option<Bytes>) {
        let (checkpoints, donors) = (self.storage.checkpoints().clone(), self.donors());
        if manifest.is_some() {
            self.reserve_checkpoint(at);
        }
        self.start(context, "search", self.repair_priority(), move |pace| {
            let spend = &mut |bytes| pace.spend(bytes);
            if let Some(manifest) = manifest {
                // However that ends, what counts is what can be read afterwards.
                _ = checkpoints.store(at, 0, &[manifest], &donors, spend);
            }
            let (bad, _) = checkpoints.verify(at, 0, u64::MAX, spend);
            Outcome::Searched { at, bad, manifest: checkpoints.read(at, 0..1).find_map(Result::ok) }
        });
    }

    /// It may have been given up in the very step that asked for the task.
    fn reserve_checkpoint(&self, at: EntryId) {
        if self.donors().contains(&at) {
            self.storage.checkpoints().reserve(at);
        }
    }

    /// The checkpoints that may have chunks in common with another.
    fn donors(&self) -> Vec<EntryId> {
        self.consensus.log().checkpoints().iter().map(|held| held.at).collect()
    }
}

fn priority_for_peer(urgent: bool) -> Priority {
    if urgent { Priority::Quorum { lacking_bytes: 0 } } else { Priority::Repair }
}

/// A large fetch waits for the budget one I/O unit at a time, so that more urgent work can come in between.
fn spend_by_units(pace: &mut dyn Pace, bytes: u64, io_unit: u64) {
    let draws = (bytes / io_unit).max(1);
    (0..draws).for_each(|_| pace.spend(bytes.div_ceil(draws)));
}

/// Damage after the first entry or chunk only ends the response early.
fn read_response(reader: &Reader, request: FetchRequest, io_unit: u64) -> Result<FetchResponse, ReadError> {
    match request {
        FetchRequest::Entries { span, .. } => reader.span(span).map(FetchResponse::Entries),
        FetchRequest::Chunks { at, chunks } => {
            let (first, mut read) = (chunks.start, reader.chunks(at, chunks));
            let first_chunk = read.next().ok_or(ReadError::Absent)??;
            let chunks = [first_chunk].into_iter().chain(read.map_while(Result::ok));
            Ok(FetchResponse::Chunks { at, first, chunks: first_few(chunks, UNITS_OF_CHUNKS * io_unit) })
        }
        FetchRequest::AnyCheckpoint => Err(ReadError::Absent),
    }
}

/// Takes `chunks` until they come to `bytes`, and reads none beyond that.
pub(in crate::log) fn first_few(mut chunks: impl Iterator<Item = Bytes>, bytes: u64) -> Vec<Bytes> {
    let mut taken = 0;
    let next = || (taken < bytes).then(|| chunks.next())?.inspect(|chunk| taken += chunk.len() as u64);
    std::iter::from_fn(next).collect()
}

/// Reads the entries of later leaders. Damage only ends them early: it is reported when the peer asks for that entry
/// itself.
fn read_sequels(reader: &Reader, after: EntryId, until: Offset) -> Vec<Batch> {
    let read = |after: EntryId| (after.end < until).then(|| reader.batch(after, until, u64::MAX).ok())?;
    std::iter::successors(read(after), |batch| read(batch.range.last)).take(MAX_SEQUELS).collect()
}
