//! The chunks of a checkpoint that is under repair: reading them for a peer, storing them, and reading them back.
//!
//! The first chunk is the manifest. By that, a node checks the others, and finds those that its other checkpoints have already.

use super::Outcome;
use crate::log::{Context, Open, Replica};
use bytes::Bytes;
use caulk_consensus::{ChunkSet, EntryId, FetchResponse, Loaded, Member};
use caulk_storage::{ReadError, Reader};
use std::ops::Range;

/// A reply takes no further chunk once it has this many I/O units. The peer asks by number, and a chunk is as large as
/// the value in it, so a few could be more than a link accepts.
const UNITS_OF_CHUNKS: u64 = 16;

/// The first chunks of a checkpoint that has been read back whole, while the node has no state. The loading that follows need not read
/// them again, which would be a third of all that a fetched checkpoint costs the disk. There are no more than the old versions
/// that a replay may keep, since an old state may still be in memory beside them.
pub struct ReadBack {
    at: EntryId,
    chunks: Vec<Bytes>,
}

impl Replica {
    /// Those chunks of the checkpoint `at` this entry, from the first on, that need not be read.
    pub fn take_read_back(&mut self, at: EntryId) -> Vec<Bytes> {
        let taken = self.with_open(|open, _| Ok(open.read_back.take().filter(|it| it.at == at)));
        taken.flatten().map(|it| it.chunks).unwrap_or_default()
    }
}

impl Open {
    pub(in crate::log) fn start_store(
        &self,
        context: &mut Context,
        peer: Member,
        at: EntryId,
        first: u32,
        chunks: Vec<Bytes>,
    ) {
        context.counters.bytes_fetched += chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>();
        let (checkpoints, donors) = (self.storage.checkpoints().clone(), self.donors());
        if first == 0 {
            self.reserve_checkpoint(at);
        }
        self.start_checkpoint_job(context, "store", self.repair_priority(), move |pace| {
            let stored = checkpoints.store(at, first, &chunks, &donors, &mut |bytes| pace.spend(bytes));
            Outcome::Stored { peer, at, stored }
        });
    }

    pub(in crate::log) fn start_verify(&self, context: &mut Context, at: EntryId) {
        let checkpoints = self.storage.checkpoints().clone();
        let mut room = if context.loaded == Loaded::No { context.config.old_version_bytes() } else { 0 };
        self.start_checkpoint_job(context, "verify", self.verification_priority(at), move |pace| {
            let mut chunks = Vec::new();
            let keep = &mut |chunk: Bytes| {
                room = room.saturating_sub(chunk.len() as u64);
                chunks.extend((room > 0).then_some(chunk));
            };
            let (bad, _) = checkpoints.verify_each(at, 0, u64::MAX, &mut |bytes| pace.spend(bytes), keep);
            Outcome::Verified { bad, read_back: ReadBack { at, chunks } }
        });
    }

    pub(super) fn on_verified(&mut self, context: &Context, read_back: ReadBack, bad: ChunkSet) {
        let at = read_back.at;
        // The chunks after a bad one would be out of place.
        let is_whole = bad.is_empty();
        self.consensus.handle_verified(context.now(), at, bad);
        if is_whole && self.consensus.log().rebuild_from() == Some(at) {
            self.read_back = Some(read_back);
        }
    }

    pub(in crate::log) fn drop_needless_read_back(&mut self, context: &Context) {
        let base = self.consensus.log().rebuild_from();
        self.read_back.take_if(|it| context.loaded != Loaded::No || base != Some(it.at));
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
