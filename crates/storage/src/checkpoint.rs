//! Checkpoint files: the chunks, then the manifest that lists their hashes, then a block that points to the manifest.
//!
//! Every node writes its checkpoints at the same entries, and the same state gives the same file. So a damaged chunk
//! can be replaced by any peer's, and one checkpoint can be assembled from several damaged copies. Chunks are
//! numbered from 1, and the manifest counts as chunk 0.

use crate::disk::{READ_ATTEMPTS, open_with_retry};
use crate::envelope::{self, Purpose};
use crate::failure::{Failure, sync_file, sync_names};
use crate::scan::file_length;
use crate::{ClusterId, Disk, File};
use bytes::Bytes;
use caulk_consensus::{ChunkSet, EntryId, Hash, Index};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

pub const PREFIX: &str = "checkpoint-";
/// Chunks are written and verified about this much at a time: little enough not to hold up the log.
const STEP_BYTES: u64 = 256 << 10;
/// Chunks are loaded, read for a peer, or stored from one, about this much at a time.
const LOAD_BYTES: u64 = 1 << 20;
/// Seeds every chunk's hash. Unlike an entry's, it does not depend on the offset, so that a chunk can be reused in a
/// later checkpoint.
const CHUNK_PLACE: u64 = 6;

/// A node's checkpoint files. Any thread may use its own clone.
#[derive(Clone)]
pub struct Checkpoints {
    disk: Arc<dyn Disk>,
    cluster: ClusterId,
    /// The manifest that was last used, since a transfer needs it for every request.
    cached: Arc<Mutex<Option<Arc<Manifest>>>>,
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    at: EntryId,
    chunks: Vec<Chunk>,
}

/// The file's last block.
#[derive(Serialize, Deserialize)]
struct Pointer {
    manifest: u64,
    /// For a directory that has lost all else that names it.
    cluster: ClusterId,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Chunk {
    offset: u64,
    length: u32,
    hash: Hash,
}

/// Why chunks were not stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NotStored {
    /// The disk is full.
    NoRoom,
    /// They are not the right ones, or the disk has failed in another way.
    Other,
}

impl<E: Into<Failure>> From<E> for NotStored {
    fn from(failure: E) -> NotStored {
        if failure.into().is_disk_full() { NotStored::NoRoom } else { NotStored::Other }
    }
}

pub fn name(at: EntryId) -> String {
    name_at(at.index)
}

pub fn name_at(index: Index) -> String {
    format!("{PREFIX}{:020}", index.0)
}

pub fn parse_name(name: &str) -> Option<Index> {
    Some(Index(name.strip_prefix(PREFIX)?.parse().ok()?)).filter(|&index| name_at(index) == name)
}

/// The cluster of the newest checkpoint among `files` whose manifest bears its pointer out. That alone may be a misplaced block.
pub fn cluster(disk: &Arc<dyn Disk>, files: &[(String, u64)]) -> Option<ClusterId> {
    files.iter().rev().filter(|(name, _)| parse_name(name).is_some()).find_map(|(name, length)| {
        let (file, block) = (open_with_retry(&**disk, name).ok()?, disk.block_bytes());
        let Pointer { cluster, .. } =
            envelope::peek(&envelope::read_exactly(&*file, pointer_at(*length, block)?, block)?)?;
        Checkpoints::new(disk.clone(), cluster).identify(name, *length).map(|_| cluster)
    })
}

fn pointer_at(length: u64, block: u64) -> Option<u64> {
    length.checked_sub(block).filter(|at| at % block == 0)
}

fn bytes_of(chunks: &[Chunk]) -> u64 {
    chunks.iter().map(|chunk| u64::from(chunk.length)).sum()
}

impl Checkpoints {
    pub(crate) fn new(disk: Arc<dyn Disk>, cluster: ClusterId) -> Checkpoints {
        Checkpoints { disk, cluster, cached: Arc::default() }
    }

    /// Writes the file under the name `temporary`, and gives it its own once it is durable.
    pub fn write(
        &self,
        at: EntryId,
        temporary: &str,
        chunks: impl Iterator<Item = Vec<u8>>,
        spend: &mut dyn FnMut(u64),
    ) -> Result<(), Failure> {
        let written = self.write_file(at, temporary, chunks, spend);
        if written.is_err() {
            // If this fails too, the next boot removes it.
            _ = self.disk.remove(temporary);
        }
        written
    }

    fn write_file(
        &self,
        at: EntryId,
        temporary: &str,
        chunks: impl Iterator<Item = Vec<u8>>,
        spend: &mut dyn FnMut(u64),
    ) -> Result<(), Failure> {
        let file = self.disk.create(temporary)?;
        let mut manifest = Manifest { at, chunks: Vec::new() };
        let (mut written, mut buffer) = (0, Vec::new());
        for bytes in chunks {
            let (offset, length) =
                (written + buffer.len() as u64, bytes.len().try_into().expect("a chunk is small"));
            manifest.chunks.push(Chunk { offset, length, hash: self.cluster.hash(CHUNK_PLACE, &bytes) });
            buffer.extend_from_slice(&bytes);
            buffer.resize((offset - written + self.extent(bytes.len())) as usize, 0);
            if buffer.len() as u64 >= STEP_BYTES {
                spend(buffer.len() as u64);
                file.write(written, &buffer)?;
                written += buffer.len() as u64;
                buffer.clear();
            }
        }
        assert_eq!(
            written + buffer.len() as u64,
            self.chunks_end(&manifest),
            "the pointer would miss the manifest"
        );
        buffer.extend(self.ending(&manifest));
        spend(buffer.len() as u64);
        file.write(written, &buffer)?;
        sync_file(&*file)?;
        self.disk.rename(temporary, &name(at))?;
        sync_names(&*self.disk)
    }

    /// Verifies about `max_bytes` of chunks, from `first` on. Returns the bad ones, and the chunk to go on from if
    /// any is left. Without a manifest, all are bad.
    pub fn verify(
        &self,
        at: EntryId,
        first: u32,
        max_bytes: u64,
        spend: &mut dyn FnMut(u64),
    ) -> (ChunkSet, Option<u32>) {
        self.verify_each(at, first, max_bytes, spend, &mut |_, _| {})
    }

    /// The same, and hands each good chunk to `keep`, with its number.
    pub fn verify_each(
        &self,
        at: EntryId,
        first: u32,
        max_bytes: u64,
        spend: &mut dyn FnMut(u64),
        keep: &mut dyn FnMut(u32, Bytes),
    ) -> (ChunkSet, Option<u32>) {
        let manifest = if first == 0 { self.read_manifest_of(at) } else { self.manifest(at) };
        let (Some(manifest), Ok(file)) = (manifest, open_with_retry(&*self.disk, &name(at))) else {
            return (ChunkSet::all(), None);
        };
        let (mut bad, mut read, mut number) = (ChunkSet::default(), 0, first.max(1));
        while let Some(rest @ [_, ..]) = manifest.chunks.get(number as usize - 1..) {
            if read >= max_bytes {
                return (bad, Some(number));
            }
            let chunks = self.first_few(rest, STEP_BYTES.min(max_bytes - read));
            let bytes = bytes_of(chunks);
            spend(bytes);
            read += bytes;
            for chunk in self.read_together(&*file, chunks) {
                chunk.map_or_else(|| bad.insert(number), |chunk| keep(number, chunk));
                number += 1;
            }
        }
        (bad, None)
    }

    /// Whether one chunk is damaged. It is read from the disk, even if it is the manifest and that is cached.
    pub fn is_bad(&self, at: EntryId, number: u32) -> bool {
        match number {
            0 => self.read_manifest_of(at).is_none(),
            _ => self.read(at, number..number.saturating_add(1)).any(|chunk| chunk.is_err()),
        }
    }

    /// These chunks in turn, each verified. In place of a bad one is its number.
    pub fn read(&self, at: EntryId, numbers: Range<u32>) -> impl Iterator<Item = Result<Bytes, u32>> + use<> {
        let this = self.clone();
        let opened = self.manifest(at).zip(open_with_retry(&*self.disk, &name(at)).ok());
        let count =
            opened.as_ref().map_or(numbers.start.saturating_add(1), |(m, _)| m.chunks.len() as u32 + 1);
        let (end, mut ahead) = (numbers.end.min(count), VecDeque::new());
        (numbers.start..end).map(move |number| match (&opened, number) {
            (None, _) => Err(0),
            (Some((manifest, _)), 0) => {
                Ok(envelope::seal(Purpose::Manifest(this.cluster), manifest, 1).into())
            }
            (Some((manifest, file)), _) => {
                if ahead.is_empty() {
                    let rest = &manifest.chunks[number as usize - 1..end as usize - 1];
                    ahead = this.read_together(&**file, this.first_few(rest, LOAD_BYTES));
                }
                ahead.pop_front().flatten().ok_or(number)
            }
        })
    }

    /// Creates the file for `store`. That runs on another thread, perhaps after the checkpoint has been deleted, and
    /// must not bring it back.
    pub fn reserve(&self, at: EntryId) {
        // If this fails, so does `store`.
        _ = self.disk.create(&name(at));
    }

    /// Writes chunks from a peer, if their hashes are right, and returns the numbers of those that are now in place.
    ///
    /// If `first` is 0, they are just the manifest. Every chunk that the file already has, or that one of the
    /// `donors` has too, is then in place as well, and need not be fetched.
    pub fn store(
        &self,
        at: EntryId,
        first: u32,
        received: &[Bytes],
        donors: &[EntryId],
        spend: &mut dyn FnMut(u64),
    ) -> Result<Vec<Range<u32>>, NotStored> {
        if first == 0 {
            let manifest =
                received.first().and_then(|it| envelope::open(Purpose::Manifest(self.cluster), it));
            let manifest: Manifest = manifest.filter(|it: &Manifest| it.at == at).ok_or(NotStored::Other)?;
            return Ok(self.begin(&manifest, donors, spend)?);
        }
        let (manifest, file) = (self.manifest(at).ok_or(NotStored::Other)?, self.disk.open(&name(at))?);
        let chunks = manifest.chunks.get(first as usize - 1..).and_then(|rest| rest.get(..received.len()));
        let chunks = chunks.ok_or(NotStored::Other)?;
        let is_right = |(chunk, bytes): (&Chunk, &Bytes)| self.cluster.hash(CHUNK_PLACE, bytes) == chunk.hash;
        if !chunks.iter().zip(received).all(is_right) {
            return Err(NotStored::Other);
        }
        self.write_together(&*file, chunks, received)?;
        file.sync()?;
        Ok(std::iter::once(first..first + received.len() as u32).collect())
    }

    /// Writes adjoining chunks with one call. A peer is asked for more only once its last reply is stored, so with a call for each, a busy
    /// disk's queue set the pace of the whole transfer (journal/what-a-vote-waits-for.md).
    fn write_together(&self, file: &dyn File, chunks: &[Chunk], contents: &[Bytes]) -> io::Result<()> {
        let mut buffer = Vec::new();
        for (number, (chunk, bytes)) in chunks.iter().zip(contents).enumerate() {
            let before = buffer.len() as u64;
            buffer.extend(self.padded(bytes));
            let joins = |next: &Chunk| {
                next.offset == chunk.offset + self.extent(bytes.len())
                    && buffer.len() as u64 + self.extent(next.length as usize) <= LOAD_BYTES
            };
            if !chunks.get(number + 1).is_some_and(joins) {
                file.write(chunk.offset - before, &buffer)?;
                buffer.clear();
            }
        }
        Ok(())
    }

    fn begin(
        &self,
        manifest: &Manifest,
        donors: &[EntryId],
        spend: &mut dyn FnMut(u64),
    ) -> Result<Vec<Range<u32>>, Failure> {
        let mut elsewhere = BTreeMap::new();
        let mut files = Vec::new();
        for &donor in donors.iter().filter(|&&donor| donor != manifest.at) {
            if let (Some(theirs), Ok(file)) = (self.read_manifest_of(donor), self.disk.open(&name(donor))) {
                elsewhere.extend(theirs.chunks.iter().map(|chunk| (chunk.hash, (files.len(), *chunk))));
                files.push(file);
            }
        }
        let file = self.disk.open(&name(manifest.at))?;
        let existed = !matches!(file.read(0, &mut vec![0; self.disk.block_bytes() as usize]), Ok(0));
        let mut stored = vec![0..1, manifest.chunks.len() as u32 + 1..u32::MAX];
        for (number, chunk) in (1..).zip(&manifest.chunks) {
            let donor = elsewhere.get(&chunk.hash);
            if existed || donor.is_some() {
                spend(chunk.length.into());
            }
            if !existed || self.read_chunk(&*file, chunk).is_none() {
                let Some(bytes) = donor.and_then(|(from, theirs)| self.read_chunk(&*files[*from], theirs))
                else {
                    continue;
                };
                file.write(chunk.offset, &self.padded(&bytes))?;
            }
            match stored.last_mut() {
                Some(last) if last.end == number => last.end += 1,
                _ => stored.push(number..number + 1),
            }
        }
        let ending = self.ending(manifest);
        file.write(self.chunks_end(manifest), &ending)?;
        file.set_len(self.chunks_end(manifest) + ending.len() as u64)?;
        sync_file(&*file)?;
        sync_names(&*self.disk)?;
        Ok(stored)
    }

    /// The size of a checkpoint's chunks together, or zero if its manifest cannot be read.
    pub fn bytes(&self, at: EntryId) -> u64 {
        self.manifest(at).map_or(0, |manifest| bytes_of(&manifest.chunks))
    }

    /// `None` if its manifest cannot be read.
    pub(crate) fn last_chunk(&self, at: EntryId) -> Option<u32> {
        Some(self.manifest(at)?.chunks.len() as u32)
    }

    pub(crate) fn within(&self, at: EntryId, first: u32, bytes: u64) -> Option<(u32, u64)> {
        let manifest = self.manifest(at)?;
        let rest = manifest.chunks.get(first as usize - 1..).filter(|rest| !rest.is_empty())?;
        let chunks = self.first_few(rest, bytes);
        Some((first + chunks.len() as u32, bytes_of(chunks)))
    }

    /// Which checkpoint a file is, if its manifest can be read.
    pub(crate) fn identify(&self, name: &str, length: u64) -> Option<EntryId> {
        Some(self.read_manifest(name, length)?.at).filter(|&at| self::name(at) == name)
    }

    fn manifest(&self, at: EntryId) -> Option<Arc<Manifest>> {
        let cached = self.cached.lock().expect("never poisoned").clone();
        cached.filter(|manifest| manifest.at == at).or_else(|| self.read_manifest_of(at))
    }

    fn read_manifest_of(&self, at: EntryId) -> Option<Arc<Manifest>> {
        let length = file_length(&(0..READ_ATTEMPTS).find_map(|_| self.disk.list().ok())?, &name(at))?;
        let manifest =
            self.read_manifest(&name(at), length).filter(|manifest| manifest.at == at).map(Arc::new);
        *self.cached.lock().expect("never poisoned") = manifest.clone();
        manifest
    }

    fn read_manifest(&self, name: &str, length: u64) -> Option<Manifest> {
        let (file, block) = (open_with_retry(&*self.disk, name).ok()?, self.disk.block_bytes());
        let pointer_at = pointer_at(length, block)?;
        let pointer = envelope::read_exactly(&*file, pointer_at, block)?;
        let Pointer { manifest: start, .. } = envelope::open(Purpose::Manifest(self.cluster), &pointer)?;
        let bytes = envelope::read_exactly(&*file, start, pointer_at.checked_sub(start)?)?;
        envelope::open(Purpose::Manifest(self.cluster), &bytes)
    }

    /// The manifest and the block that points to it.
    fn ending(&self, manifest: &Manifest) -> Vec<u8> {
        let (purpose, block) = (Purpose::Manifest(self.cluster), self.disk.block_bytes());
        let pointer = Pointer { manifest: self.chunks_end(manifest), cluster: self.cluster };
        [envelope::seal(purpose, manifest, block), envelope::seal(purpose, &pointer, block)].concat()
    }

    fn chunks_end(&self, manifest: &Manifest) -> u64 {
        manifest.chunks.last().map_or(0, |chunk| self.end_of(chunk))
    }

    fn end_of(&self, chunk: &Chunk) -> u64 {
        chunk.offset + self.extent(chunk.length as usize)
    }

    /// The first of `chunks`, and those after it that a read of `bytes` takes in.
    fn first_few<'a>(&self, chunks: &'a [Chunk], bytes: u64) -> &'a [Chunk] {
        let start = chunks[0].offset;
        let near = |chunk: &&Chunk| chunk.offset >= start && self.end_of(chunk) - start <= bytes;
        &chunks[..1 + chunks[1..].iter().take_while(near).count()]
    }

    /// Reads adjoining chunks with one call. With a call for each, a large state took too long to load from a busy
    /// disk.
    fn read_together(&self, file: &dyn File, chunks: &[Chunk]) -> VecDeque<Option<Bytes>> {
        let start = chunks[0].offset;
        let end = chunks.iter().map(|chunk| self.end_of(chunk)).max().unwrap_or(start);
        match envelope::read_exactly(file, start, end - start).map(Bytes::from) {
            Some(bytes) => chunks
                .iter()
                .map(|chunk| self.check(chunk, bytes.slice((chunk.offset - start) as usize..)))
                .collect(),
            None => chunks.iter().map(|chunk| self.read_chunk(file, chunk)).collect(),
        }
    }

    fn read_chunk(&self, file: &dyn File, chunk: &Chunk) -> Option<Bytes> {
        self.check(
            chunk,
            envelope::read_exactly(file, chunk.offset, self.extent(chunk.length as usize))?.into(),
        )
    }

    /// `bytes` begin where the chunk does, and include its padding.
    fn check(&self, chunk: &Chunk, mut bytes: Bytes) -> Option<Bytes> {
        let length = chunk.length as usize;
        let clean = bytes[length..self.extent(length) as usize].iter().all(|&padding| padding == 0);
        bytes.truncate(length);
        (clean && self.cluster.hash(CHUNK_PLACE, &bytes) == chunk.hash).then_some(bytes)
    }

    /// Each chunk has blocks of its own, so that repairing one cannot tear another.
    fn padded(&self, bytes: &[u8]) -> Vec<u8> {
        let mut padded = bytes.to_vec();
        padded.resize(self.extent(bytes.len()) as usize, 0);
        padded
    }

    fn extent(&self, length: usize) -> u64 {
        (length.max(1) as u64).next_multiple_of(self.disk.block_bytes())
    }
}
