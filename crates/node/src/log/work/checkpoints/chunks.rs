//! The chunks of a checkpoint that is under repair: reading them for a peer, storing them, and keeping them for the loading.
//!
//! The first chunk is the manifest. By that, a node checks the others, and finds those that its other checkpoints have already.

use super::Outcome;
use crate::log::{Context, Open, Replica};
use bytes::Bytes;
use caulk_consensus::{ChunkReply, EntryId, FetchResponse, Loaded};
use caulk_storage::{ReadError, Reader};
use std::collections::BTreeMap;
use std::ops::Range;

/// A reply takes no further chunk once it has this many I/O units. The peer asks by number, and a chunk is as large as
/// the value in it, so a few could be more than a link accepts.
const UNITS_OF_CHUNKS: u64 = 16;

/// Chunks of a checkpoint that have been checked, as they were stored or read back, while the node has no state. The loading that follows
/// need not read them. There are no more than the old versions that a replay may keep, since an old state may still be in memory beside them.
pub struct KeptChunks {
    at: EntryId,
    chunks: BTreeMap<u32, Bytes>,
    room: u64,
}

impl KeptChunks {
    pub(super) fn new(at: EntryId, context: &Context) -> KeptChunks {
        let room = if context.loaded == Loaded::No { context.config.old_version_bytes() } else { 0 };
        KeptChunks { at, chunks: BTreeMap::new(), room }
    }

    pub(super) fn keep(&mut self, number: u32, chunk: Bytes) {
        self.room = self.room.saturating_sub(chunk.len() as u64);
        self.chunks.extend((self.room > 0).then_some((number, chunk)));
    }
}

impl Replica {
    /// Those chunks of the checkpoint `at` this entry, from the first on, that need not be read.
    pub fn take_read_back(&mut self, at: EntryId) -> Vec<Bytes> {
        let taken = self.with_open(|open, _| Ok(open.kept_chunks.take_if(|it| it.at == at)));
        let numbered = taken.flatten().into_iter().flat_map(|it| it.chunks);
        (1..).zip(numbered).map_while(|(place, (number, chunk))| (place == number).then_some(chunk)).collect()
    }
}

impl Open {
    pub(in crate::log) fn start_store(&self, context: &mut Context, reply: ChunkReply, chunks: Vec<Bytes>) {
        let ChunkReply { at, first, .. } = reply;
        context.counters.bytes_fetched += chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>();
        let (checkpoints, donors) = (self.storage.checkpoints().clone(), self.donors());
        if first == 0 {
            self.reserve_checkpoint(at);
        }
        self.start_checkpoint_job(context, "store", self.repair_priority(), move |pace| {
            let stored = checkpoints.store(at, first, &chunks, &donors, &mut |bytes| pace.spend(bytes));
            Outcome::Stored { reply, chunks, stored }
        });
    }

    /// These `chunks` have been stored. Only those of the newest checkpoint are kept.
    pub(super) fn keep_chunks(&mut self, context: &Context, at: EntryId, first: u32, chunks: Vec<Bytes>) {
        self.kept_chunks.take_if(|it| it.at.end < at.end);
        let kept = self.kept_chunks.get_or_insert_with(|| KeptChunks::new(at, context));
        if kept.at == at && first > 0 {
            (first..).zip(chunks).for_each(|(number, chunk)| kept.keep(number, chunk));
        }
    }

    pub(in crate::log) fn drop_needless_chunks(&mut self, context: &Context) {
        let log = self.consensus.log();
        let is_passed =
            |at: EntryId| log.stage(at).is_none() || log.rebuild_from().is_some_and(|it| at.end < it.end);
        self.kept_chunks.take_if(|it| context.loaded != Loaded::No || is_passed(it.at));
    }

    pub(in crate::log) fn start_search(&self, context: &mut Context, at: EntryId, manifest: Option<Bytes>) {
        let (checkpoints, donors) = (self.storage.checkpoints().clone(), self.donors());
        if manifest.is_some() {
            self.reserve_checkpoint(at);
        }
        self.start_checkpoint_job(context, "search", self.repair_priority(), move |pace| {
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

pub fn read_for_peer(
    reader: &Reader,
    at: EntryId,
    chunks: Range<u32>,
    io_unit: u64,
) -> Result<FetchResponse, ReadError> {
    let (first, mut read) = (chunks.start, reader.chunks(at, chunks));
    let first_chunk = read.next().ok_or(ReadError::Absent)??;
    let chunks = [first_chunk].into_iter().chain(read.map_while(Result::ok));
    Ok(FetchResponse::Chunks { at, first, chunks: first_few(chunks, UNITS_OF_CHUNKS * io_unit) })
}

/// Takes `chunks` until they come to `bytes`, and reads none beyond that.
pub(super) fn first_few(mut chunks: impl Iterator<Item = Bytes>, bytes: u64) -> Vec<Bytes> {
    let mut taken = 0;
    let next = || (taken < bytes).then(|| chunks.next())?.inspect(|chunk| taken += chunk.len() as u64);
    std::iter::from_fn(next).collect()
}
