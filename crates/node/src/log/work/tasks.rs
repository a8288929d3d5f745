//! Runs each of consensus's tasks as a job: reading for a peer, and storing or verifying a checkpoint.

use super::checkpoints::read_for_peer;
use super::{Backfill, Outcome, size_of_batches, size_of_response};
use crate::job::{Pace, Priority};
use crate::log::{Context, Open};
use caulk_consensus::{Batch, EntryId, FetchRequest, FetchResponse, Member, Offset, Task};
use caulk_storage::{ReadError, Reader};
use std::ops::Range;

/// A peer that fetches one leader's entries is also sent those of the leaders that follow, up to this many, to save
/// round trips.
const MAX_SEQUELS: usize = 64;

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
            Task::Check(spans) => {
                let (reader, io_unit) = (self.reader(), context.config.io_unit_bytes);
                let priority = match self.consensus.do_writes_await(Offset::MAX) {
                    true => Priority::Client,
                    false => {
                        Priority::Quorum { lacking_bytes: spans.iter().map(|it| it.end - it.start).sum() }
                    }
                };
                self.start(context, "check", priority, move |pace| {
                    let checked = spans.iter().try_for_each(|span| verify(&reader, span, io_unit, pace));
                    Outcome::Checked(checked.map(|()| spans))
                });
            }
            Task::Allowance { .. }
                if self.awaits_room(context)
                    || self.gives_way(context)
                    || self.backfill_waits(context)
                    || self.gatherer.is_backed_up(context)
                    || self.slices.is_backed_up(&context.config) =>
            {
                self.room.hold(task)
            }
            Task::Allowance { peer, bytes } => {
                let io_unit = context.config.io_unit_bytes;
                let priority = self.fetching_priority(context);
                self.start(context, "fetch", priority, move |pace| {
                    spend_by_units(pace, bytes, io_unit);
                    Outcome::Allowed(peer)
                })
            }
            Task::Store { reply, chunks } => self.start_store(context, reply, chunks),
            Task::Verify(at) => self.start_verify(context, at),
            Task::Search { at, manifest } => self.start_search(context, at, manifest),
        }
    }

    pub(super) fn fetching_priority(&self, context: &Context) -> Priority {
        if self.fetches_only_backfill() { Backfill::priority(context.loaded) } else { self.repair_priority() }
    }

    fn fetches_only_backfill(&self) -> bool {
        let log = self.consensus.log();
        self.consensus.is_serving() && log.is_whole() && log.unfinished().next().is_none()
    }

    fn backfill_waits(&mut self, context: &Context) -> bool {
        let is_behind = self.consensus.lag_bytes() > context.config.io_unit_bytes;
        self.fetches_only_backfill() && self.backfill.pauses(is_behind, context.now())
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
            FetchRequest::Entries { leader_id, ref span } => {
                let intact = self.consensus.log().intact_of(leader_id, span.clone());
                self.storage.reader(&self.consensus.synced_part(&intact))
            }
            _ => self.reader(),
        };
        let is_awaited = matches!(&request, FetchRequest::Entries { span, .. }
            if urgent && self.consensus.is_serving() && self.consensus.do_writes_await(span.start));
        let priority = if is_awaited { Priority::Client } else { priority_for_peer(urgent) };
        self.start(context, "serve", priority, move |pace| {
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
}

fn priority_for_peer(urgent: bool) -> Priority {
    if urgent { Priority::Quorum { lacking_bytes: 0 } } else { Priority::Repair }
}

/// A large fetch waits for the budget one I/O unit at a time, so that more urgent work can come in between.
fn spend_by_units(pace: &mut dyn Pace, bytes: u64, io_unit: u64) {
    let draws = (bytes / io_unit).max(1);
    (0..draws).for_each(|_| pace.spend(bytes.div_ceil(draws)));
}

/// Fails with the first part of `span` that does not check.
fn verify(
    reader: &Reader,
    mut span: Range<Offset>,
    io_unit: u64,
    pace: &mut dyn Pace,
) -> Result<(), Range<Offset>> {
    while !span.is_empty() {
        let unit = span.start..span.end.min(span.start.saturating_add(io_unit));
        pace.spend(unit.end - unit.start);
        span.start = reader.verify(unit.clone()).or(Err(unit))?.end;
    }
    Ok(())
}

/// Damage after the first entry or chunk only ends the response early.
fn read_response(reader: &Reader, request: FetchRequest, io_unit: u64) -> Result<FetchResponse, ReadError> {
    match request {
        FetchRequest::Entries { span, .. } => reader.span(span).map(FetchResponse::Entries),
        FetchRequest::Chunks { at, chunks } => read_for_peer(reader, at, chunks, io_unit),
        FetchRequest::AnyCheckpoint => Err(ReadError::Absent),
    }
}

/// Reads the entries of later leaders. Damage only ends them early: it is reported when the peer asks for that entry
/// itself.
fn read_sequels(reader: &Reader, after: EntryId, until: Offset) -> Vec<Batch> {
    let read = |after: EntryId| (after.end < until).then(|| reader.batch(after, until, u64::MAX).ok())?;
    std::iter::successors(read(after), |batch| read(batch.range.last)).take(MAX_SEQUELS).collect()
}
