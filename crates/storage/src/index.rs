//! Index files, from which a node starts before it has read its values. They are local and disposable.
//!
//! A file is a list of *sections*, each of which describes the state after one entry. A section is a list of *frames*, each an envelope
//! around one chunk. Every frame names the hash of the one before. So whatever happens to a file, what can be read of it is a list of
//! sections that was once written, and damage only makes that shorter. Nothing here is ever repaired, or reported as damage.
//!
//! Each file has a *twin* with the same bytes, and a frame is taken from whichever has it. Otherwise one flipped bit would make a start
//! read a checkpoint and all the log after it, which is up to a hundred times as much (journal/the-first-seconds.md).

use crate::envelope::{self, Purpose};
use crate::failure::{Failure, sync_file, sync_names};
use crate::{ClusterId, Disk, File};
use bytes::Bytes;
use caulk_consensus::{EntryId, Hash, LeaderId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The number is that of the layout. A program reads no other.
const PREFIX: &str = "index-1-";
/// Release 0.4 takes this for another layout, and so removes a twin and never reads it.
const TWIN_PREFIX: &str = "index-101-";
const ANY_PREFIX: &str = "index-";

/// A node's index files. Any thread may use its own clone.
#[derive(Clone)]
pub struct Indexes {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) cluster: ClusterId,
}

/// Which state a section describes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexLabel {
    /// The last entry that it includes.
    pub at: EntryId,
    /// The era that its node was in.
    pub era: LeaderId,
    /// Whether that entry calls for a checkpoint.
    pub is_checkpoint_point: bool,
}

#[derive(Serialize, Deserialize)]
struct Frame {
    previous: Hash,
    label: IndexLabel,
    /// It ends its section.
    is_last: bool,
}

/// Where a section ends, and so where the next one goes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexEnd {
    name: String,
    offset: u64,
    hash: Hash,
}

impl IndexEnd {
    /// The size of the file up to here.
    pub fn bytes(&self) -> u64 {
        self.offset
    }

    /// Whether both are in one file.
    pub fn shares_file_with(&self, other: &IndexEnd) -> bool {
        self.name == other.name
    }

    fn start(name: String) -> IndexEnd {
        IndexEnd { name, offset: 0, hash: Hash::default() }
    }

    fn pass(&mut self, frame: &[u8]) {
        (self.offset, self.hash) = (self.offset + frame.len() as u64, envelope::hash_of(frame));
    }
}

/// A section that has been read and verified.
pub struct IndexSection {
    /// What it describes.
    pub label: IndexLabel,
    /// Opaque to storage.
    pub chunks: Vec<Bytes>,
    /// Where it ends.
    pub end: IndexEnd,
}

/// Whether a node has given a file this name, in any layout. A person's `index-of-backups` must not be deleted.
pub fn is_index(name: &str) -> bool {
    let numbers = name.strip_prefix(ANY_PREFIX).and_then(|rest| rest.split_once('-'));
    numbers.is_some_and(|(layout, at)| {
        layout.parse::<u8>().is_ok() && at.len() == 20 && at.parse::<u64>().is_ok()
    })
}

fn twin_of(name: &str) -> String {
    name.replacen(PREFIX, TWIN_PREFIX, 1)
}

impl Indexes {
    /// The names and sizes of the files, newest first. A file and its twin count as one, even if either is missing.
    pub fn list(&self) -> Vec<(String, u64)> {
        let files = self.disk.list().unwrap_or_default().into_iter();
        let mut files =
            Vec::from_iter(files.map(|(name, bytes)| (name.replacen(TWIN_PREFIX, PREFIX, 1), bytes)));
        files.retain(|(name, _)| is_index(name) && name.starts_with(PREFIX));
        files.sort_by(|one, other| other.cmp(one));
        files.dedup_by(|one, other| one.0 == other.0);
        files
    }

    /// Those of a file and its twin that can be opened.
    fn open_both(&self, name: &str) -> Vec<Box<dyn File>> {
        [name, &twin_of(name)].into_iter().filter_map(|name| self.disk.open(name).ok()).collect()
    }

    /// Begins a file with one section, under the name `temporary`, and gives it its own once that is durable.
    pub fn write(
        &self,
        label: IndexLabel,
        temporary: &str,
        chunks: impl Iterator<Item = Vec<u8>>,
        spend: &mut dyn FnMut(u64),
    ) -> Result<IndexEnd, Failure> {
        let start = IndexEnd::start(format!("{PREFIX}{:020}", label.at.index.0));
        let twin = twin_of(&start.name);
        let write = || {
            let files = [self.disk.create(temporary)?, self.disk.create(&twin)?];
            let end = self.write_section(&files, start, label, chunks, spend)?;
            self.disk.rename(temporary, &end.name)?;
            sync_names(&*self.disk).map(|()| end)
        };
        // If this fails too, the next boot removes the one, and the next file the other.
        write().inspect_err(|_| [temporary, &twin].into_iter().for_each(|name| _ = self.disk.remove(name)))
    }

    /// Adds a section. Whatever lay beyond `after` is given up.
    pub fn append(
        &self,
        after: IndexEnd,
        label: IndexLabel,
        chunks: impl Iterator<Item = Vec<u8>>,
        spend: &mut dyn FnMut(u64),
    ) -> Result<IndexEnd, Failure> {
        let files = self.open_both(&after.name);
        if files.is_empty() {
            return Err(Failure::Write(std::io::ErrorKind::NotFound.into()));
        }
        self.write_section(&files, after, label, chunks, spend)
    }

    fn write_section(
        &self,
        files: &[Box<dyn File>],
        mut end: IndexEnd,
        label: IndexLabel,
        chunks: impl Iterator<Item = Vec<u8>>,
        spend: &mut dyn FnMut(u64),
    ) -> Result<IndexEnd, Failure> {
        let mut chunks = chunks.peekable();
        while let Some(chunk) = chunks.next() {
            let frame =
                (Frame { previous: end.hash, label, is_last: chunks.peek().is_none() }, Bytes::from(chunk));
            let frame = envelope::seal(Purpose::Index(self.cluster), &frame, self.disk.block_bytes());
            spend((files.len() * frame.len()) as u64);
            files.iter().try_for_each(|file| file.write(end.offset, &frame))?;
            end.pass(&frame);
        }
        files.iter().try_for_each(|file| sync_file(&**file)).map(|()| end)
    }

    /// A file's sections, up to the first that is not whole, or whose label is not `wanted`.
    pub fn read(
        &self,
        name: &str,
        mut wanted: impl FnMut(&IndexLabel) -> bool,
        spend: &mut dyn FnMut(u64),
    ) -> Vec<IndexSection> {
        let (files, mut end) = (self.open_both(name), IndexEnd::start(name.into()));
        let next_section = || {
            let mut chunks = Vec::new();
            loop {
                let (frame, chunk) =
                    files.iter().find_map(|file| self.read_frame(&**file, &mut end, spend))?;
                chunks.push(wanted(&frame.label).then_some(chunk)?);
                if frame.is_last {
                    return Some(IndexSection { label: frame.label, chunks, end: end.clone() });
                }
            }
        };
        std::iter::from_fn(next_section).collect()
    }

    /// Whether a file and its twin can each still be read as far as `written`.
    pub fn is_intact(&self, written: &IndexEnd, spend: &mut dyn FnMut(u64)) -> bool {
        let is_whole = |file: &dyn File| {
            let mut end = IndexEnd::start(written.name.clone());
            while end.offset < written.offset && self.read_frame(file, &mut end, spend).is_some() {}
            end == *written
        };
        self.open_both(&written.name).iter().map(|file| &**file).map(is_whole).eq([true, true])
    }

    /// The frame that follows `end`, which is moved past it, and its chunk.
    fn read_frame(
        &self,
        file: &dyn File,
        end: &mut IndexEnd,
        spend: &mut dyn FnMut(u64),
    ) -> Option<(Frame, Bytes)> {
        let bytes = Bytes::from(envelope::read(file, end.offset, self.disk.block_bytes()).ok()??);
        spend(bytes.len() as u64);
        let (frame, chunk) = self.open(&bytes).filter(|(frame, _)| frame.previous == end.hash)?;
        end.pass(&bytes);
        Some((frame, bytes.slice_ref(chunk)))
    }

    fn open<'a>(&self, bytes: &'a [u8]) -> Option<(Frame, &'a [u8])> {
        let (_, (frame, length), rest) =
            envelope::open_with_rest::<(Frame, usize)>(Purpose::Index(self.cluster), bytes)?;
        Some((frame, rest.get(..length)?))
    }

    /// Removes every index file but those that these ends are in. This is slow.
    pub fn keep_only(&self, kept: &[IndexEnd]) {
        for (name, _) in self.disk.list().unwrap_or_default() {
            if is_index(&name) && kept.iter().all(|end| end.name != name && twin_of(&end.name) != name) {
                // What cannot be removed now is tried again with the next file.
                _ = self.disk.remove(&name);
            }
        }
    }
}
