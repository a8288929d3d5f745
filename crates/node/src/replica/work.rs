//! The replica's slow work, as jobs: reading for peers, checkpoints, and keeping a segment in hand.

use super::scrub::Scrubbed;
use super::{Context, Open, Replica};
use crate::api::{Level, Output};
use crate::job::{Done, Job, Pace, Priority};
use bytes::Bytes;
use caulk_consensus::{Batch, Goods, Identity, Member, Offset, Pieces, Task, Time, Want};
use caulk_storage::{Failure, ReadError, Reader, Spare, Suspect};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

/// The most reigns that follow the one which a peer has asked for.
const MAX_SEQUELS: usize = 64;

type Chunks = Box<dyn Iterator<Item = Vec<u8>> + Send>;

struct Finished {
    opening: u64,
    outcome: Outcome,
}

enum Outcome {
    CaughtUp(Member, Result<Batch, ReadError>),
    Served(Member, Result<Goods, ReadError>, Vec<Batch>),
    Allowed(Member),
    Stored { peer: Member, at: Identity, stored: Option<Vec<Range<u32>>> },
    Verified { at: Identity, bad: Pieces },
    Searched { at: Identity, bad: Pieces, manifest: Option<Bytes> },
    Checkpointed { at: Identity, bad: Result<Pieces, Failure> },
    Prepared(Result<Spare, Failure>),
    Scrubbed(Scrubbed),
    Removed,
}

/// Whether the log can go on growing. A full disk is noticed half a segment before it matters.
#[derive(Clone, Copy)]
pub enum Room {
    Enough,
    Preparing { full: bool },
    Failed { full: bool, retry_at: Time },
}

impl Room {
    pub fn is_left(self) -> bool {
        !matches!(self, Room::Preparing { full: true } | Room::Failed { full: true, .. })
    }

    pub fn deadline(self) -> Time {
        if let Room::Failed { retry_at, .. } = self { retry_at } else { Time::MAX }
    }
}

/// Writes one checkpoint at a time.
#[derive(Default)]
pub struct Checkpointer {
    next: Option<(Identity, Chunks)>,
    writing: bool,
    /// After a failure, none is asked for until then.
    rests_until: Time,
}

impl Checkpointer {
    pub fn request(&mut self, at: Identity, chunks: Chunks) {
        self.next = Some((at, chunks));
    }

    pub fn is_ready(&self) -> bool {
        self.next.is_some() && !self.writing
    }

    pub fn is_idle(&self, now: Time) -> bool {
        self.next.is_none() && !self.writing && self.rests_until <= now
    }
}

impl Replica {
    /// Gives back a result that is not its own.
    pub fn handle_done(&mut self, done: Done) -> Option<Done> {
        let Finished { opening, outcome } = match done.take() {
            Ok(finished) => finished,
            Err(done) => return Some(done),
        };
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

    pub(super) fn start_task(&self, context: &mut Context, task: Task) {
        let slice = context.config.slice_bytes;
        // A long stride waits for the budget slice by slice, so that more urgent work can come in between.
        let spend = move |pace: &mut dyn Pace, bytes: u64| {
            let draws = (bytes / slice).max(1);
            (0..draws).for_each(|_| pace.spend(bytes.div_ceil(draws)));
        };
        let for_peer = |urgent| if urgent { Priority::Quorum { lacking_bytes: 0 } } else { Priority::Repair };
        match task {
            Task::CatchUp { peer, after, bytes, urgent } => {
                let reader = self.reader();
                self.start(context, "catch-up", for_peer(urgent), move |pace| {
                    let batch = reader.batch(after, Offset::MAX, bytes);
                    spend(pace, batch.as_ref().map_or(0, |batch| batch.run.bytes()));
                    Outcome::CaughtUp(peer, batch)
                });
            }
            Task::Serve { peer, want, until, urgent } => {
                let log = self.reader();
                let reader = match want {
                    Want::Entries { reign, .. } => {
                        self.storage.reader(&self.consensus.log().intact_of(reign))
                    }
                    _ => self.reader(),
                };
                self.start(context, "serve", for_peer(urgent), move |pace| {
                    let goods = read_goods(&reader, want);
                    let sequels = match &goods {
                        Ok(Goods::Entries(batch)) => read_sequels(&log, batch.run.last, until),
                        _ => Vec::new(),
                    };
                    spend(pace, goods.as_ref().map_or(0, size_of_goods) + size_of_batches(&sequels));
                    Outcome::Served(peer, goods, sequels)
                });
            }
            Task::Allowance { peer, bytes } => {
                self.start(context, "fetch", self.repair_priority(), move |pace| {
                    spend(pace, bytes);
                    Outcome::Allowed(peer)
                })
            }
            Task::Store { peer, at, first, pieces } => {
                context.counters.bytes_fetched += pieces.iter().map(|piece| piece.len() as u64).sum::<u64>();
                let (checkpoints, donors) = (self.storage.checkpoints().clone(), self.donors());
                if first == 0 {
                    self.reserve_checkpoint(at);
                }
                self.start(context, "store", self.repair_priority(), move |pace| {
                    let stored =
                        checkpoints.store(at, first, &pieces, &donors, &mut |bytes| pace.spend(bytes));
                    Outcome::Stored { peer, at, stored }
                });
            }
            Task::Verify(at) => {
                let checkpoints = self.storage.checkpoints().clone();
                let priority = if self.consensus.log().is_whole() {
                    Priority::Checkpoint
                } else {
                    self.repair_priority()
                };
                self.start(context, "verify", priority, move |pace| {
                    let (bad, _) = checkpoints.verify(at, 0, u64::MAX, &mut |bytes| pace.spend(bytes));
                    Outcome::Verified { at, bad }
                });
            }
            Task::Search { at, manifest } => self.start_search(context, at, manifest),
        }
    }

    fn start_search(&self, context: &mut Context, at: Identity, manifest: Option<Bytes>) {
        let (checkpoints, donors) = (self.storage.checkpoints().clone(), self.donors());
        if manifest.is_some() {
            self.reserve_checkpoint(at);
        }
        self.start(context, "search", self.repair_priority(), move |pace| {
            let spend = &mut |bytes| pace.spend(bytes);
            if let Some(manifest) = manifest {
                // However that ends, what counts is what can be read afterwards.
                checkpoints.store(at, 0, &[manifest], &donors, spend);
            }
            let (bad, _) = checkpoints.verify(at, 0, u64::MAX, spend);
            Outcome::Searched { at, bad, manifest: checkpoints.read(at, 0..1).find_map(Result::ok) }
        });
    }

    /// It may have been given up in the very step that asked for the task.
    fn reserve_checkpoint(&self, at: Identity) {
        if self.donors().contains(&at) {
            self.storage.checkpoints().reserve(at);
        }
    }

    /// The checkpoints that may have chunks in common with another.
    fn donors(&self) -> Vec<Identity> {
        self.consensus.log().checkpoints().iter().map(|held| held.at).collect()
    }

    fn repair_priority(&self) -> Priority {
        match self.consensus.leader() {
            Some(_) => Priority::Repair,
            None => Priority::Quorum { lacking_bytes: self.consensus.lacking_bytes() },
        }
    }

    pub(super) fn start_background_work(&mut self, context: &mut Context) {
        if let Some(remove) = self.storage.take_removals() {
            self.start(context, "remove", Priority::Client, |_| {
                remove();
                Outcome::Removed
            });
        }
        self.prepare_segment(context);
        self.start_checkpoint(context);
        if let Some(slice) = self.slice_to_scrub(context) {
            self.start(context, "scrub", Priority::Scrub, |pace| Outcome::Scrubbed(slice(pace)));
        }
    }

    fn prepare_segment(&mut self, context: &mut Context) {
        self.room_bytes.store(self.storage.room(), Relaxed);
        let due = match self.room {
            Room::Enough => true,
            Room::Preparing { .. } => false,
            Room::Failed { retry_at, .. } => retry_at <= context.now(),
        };
        if !due {
            return;
        }
        let wanted = self.consensus.log().is_anchored().then(|| self.storage.spare_wanted());
        let Some(spare) = wanted.flatten() else { return self.room = Room::Enough };
        self.room = Room::Preparing { full: !self.room.is_left() };
        let (room, mut unfilled) = (self.room_bytes.clone(), context.config.segment_bytes);
        self.start(context, "prepare", Priority::Client, move |pace| {
            Outcome::Prepared(spare.prepare(&mut |bytes| {
                // At full speed, the fill is written at least twice as fast as the log.
                pay(pace, bytes, 2 * room.load(Relaxed) < unfilled);
                unfilled = unfilled.saturating_sub(bytes);
            }))
        });
    }

    /// Returns whether entries can go in `span`, making a segment on the spot if the spare is not ready.
    pub(super) fn make_room(&mut self, context: &mut Context, span: Range<Offset>) -> Result<bool, Failure> {
        if self.storage.has_room_for(span.clone()) || span.end <= self.consensus.log().end().end {
            return Ok(true);
        }
        if !self.room.is_left() {
            return Ok(false);
        }
        self.flush(context)?;
        match self.storage.make_room(span.end) {
            Err(failure @ Failure::Write(_)) if failure.is_disk_full() => {
                self.on_no_room(context, &failure);
                Ok(false)
            }
            made => made.map(|()| true),
        }
    }

    fn on_no_room(&mut self, context: &mut Context, failure: &Failure) {
        if self.room.is_left() {
            context.notice(
                Level::Warning,
                format!("cannot prepare the next segment: {failure}; nothing is lost"),
            );
        }
        let retry_at = context.now() + context.config.election_timeout / 2;
        self.room = Room::Failed { full: failure.is_disk_full(), retry_at };
    }

    fn start_checkpoint(&mut self, context: &mut Context) {
        let Some((at, chunks)) = self.checkpointer.next.take_if(|_| !self.checkpointer.writing) else {
            return;
        };
        let log = self.consensus.log();
        let had = log.checkpoints().iter().any(|held| held.at == at && held.lacking().is_none());
        // What was applied is committed, so a ruling may keep it though this node can no longer name the way there.
        let is_wanted =
            log.is_anchored() && log.chain().contains(at) || self.consensus.fenced_for().is_some();
        if had || at == Identity::GENESIS || !is_wanted {
            self.checkpointer.rests_until = context.now() + context.config.election_timeout;
            return;
        }
        self.checkpointer.writing = true;
        let priority = if log.is_whole() { Priority::Checkpoint } else { self.repair_priority() };
        let is_urgent = !self.consensus.is_serving() || !self.room.is_left();
        let (checkpoints, temporary) = (self.storage.checkpoints().clone(), self.storage.temporary_name());
        self.start(context, "checkpoint", priority, move |pace| {
            let spend = &mut |bytes| pay(pace, bytes, is_urgent);
            let written = checkpoints.write(at, &temporary, chunks, spend);
            Outcome::Checkpointed { at, bad: written.map(|()| checkpoints.verify(at, 0, u64::MAX, spend).0) }
        });
    }

    fn finish(&mut self, context: &mut Context, outcome: Outcome) -> Result<(), Failure> {
        match outcome {
            Outcome::CaughtUp(peer, batch) => {
                let batch = self.unless_suspect(context, batch)?;
                context.counters.bytes_served += batch.as_ref().map_or(0, |batch| batch.run.bytes());
                self.consensus.handle_catch_up(context.now(), peer, batch);
            }
            Outcome::Served(peer, goods, sequels) => {
                let goods = self.unless_suspect(context, goods)?;
                context.counters.bytes_served +=
                    goods.as_ref().map_or(0, size_of_goods) + size_of_batches(&sequels);
                self.consensus.handle_served(context.now(), peer, goods, sequels);
            }
            Outcome::Allowed(peer) => self.consensus.handle_allowance(context.now(), peer),
            Outcome::Stored { peer, at, stored } => {
                let has_failed = stored.is_none();
                self.consensus.handle_stored(context.now(), peer, at, stored);
                // No chunk can be stored without the manifest, and the scrubber reads only whole checkpoints.
                if has_failed {
                    self.examine(context, Suspect::Checkpoint { at, piece: 0 })?;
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

    fn on_checkpointed(
        &mut self,
        context: &mut Context,
        at: Identity,
        bad: Result<Pieces, Failure>,
    ) -> Result<(), Failure> {
        self.checkpointer.writing = false;
        // A damaged checkpoint of the same name may have been given up meanwhile, and this file with it.
        self.flush(context)?;
        match bad {
            Ok(bad) if self.storage.has_checkpoint_file(at) => {
                context.counters.checkpoints_written += 1;
                self.consensus.handle_checkpoint(context.now(), at, bad);
            }
            Ok(_) => {}
            Err(failure) => {
                self.checkpointer.rests_until = context.now() + context.config.election_timeout;
                let text =
                    format!("checkpoint {} was not written: {failure}; the log is kept instead", at.index.0);
                context.notice(Level::Warning, text);
            }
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

/// The node's thread blocks on the log, so whatever delays one write of it delays a request many times over.
fn pay(pace: &mut dyn Pace, bytes: u64, is_urgent: bool) {
    if !is_urgent {
        pace.make_way();
    }
    pace.spend(bytes);
}

/// Damage after the first piece only ends the goods early.
fn read_goods(reader: &Reader, want: Want) -> Result<Goods, ReadError> {
    match want {
        Want::Entries { span, .. } => reader.span(span).map(Goods::Entries),
        Want::Pieces { at, pieces } => {
            let (first, mut read) = (pieces.start, reader.pieces(at, pieces));
            let head = read.next().ok_or(ReadError::Absent)??;
            Ok(Goods::Pieces {
                at,
                first,
                pieces: [head].into_iter().chain(read.map_while(Result::ok)).collect(),
            })
        }
        Want::AnyCheckpoint => Err(ReadError::Absent),
    }
}

/// Damage only ends them early: it is met again when it is asked for by name.
fn read_sequels(reader: &Reader, after: Identity, until: Offset) -> Vec<Batch> {
    let read = |after: Identity| (after.end < until).then(|| reader.batch(after, until, u64::MAX).ok())?;
    std::iter::successors(read(after), |batch| read(batch.run.last)).take(MAX_SEQUELS).collect()
}

fn size_of_batches(batches: &[Batch]) -> u64 {
    batches.iter().map(|batch| batch.run.bytes()).sum()
}

fn size_of_goods(goods: &Goods) -> u64 {
    match goods {
        Goods::Entries(batch) | Goods::Sequel(batch) => batch.run.bytes(),
        Goods::Pieces { pieces, .. } => pieces.iter().map(|piece| piece.len() as u64).sum(),
    }
}
