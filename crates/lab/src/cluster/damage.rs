//! Damage done to a node's files from outside, whether or not it is running.
//!
//! This knows the files' names and that values lie in them as they came, and nothing of their format.

use super::Node;
use anyhow::{Context, Result};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

pub const BLOCK_BYTES: u64 = 4096;

/// How the names of each kind of file begin.
pub const SEGMENTS: &str = "log-";
pub const METADATA: &str = "meta-";
pub const CHECKPOINTS: &str = "checkpoint-";

/// A byte of a file in a data directory.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub file: String,
    pub offset: u64,
}

impl Place {
    pub fn new(file: &str, offset: u64) -> Place {
        Place { file: file.to_owned(), offset }
    }

    /// The start of the block that holds this byte.
    pub fn block(&self) -> Place {
        Place::new(&self.file, self.offset - self.offset % BLOCK_BYTES)
    }
}

pub struct Files<'a> {
    node: &'a Node,
}

impl Files<'_> {
    pub(super) fn of(node: &Node) -> Files<'_> {
        Files { node }
    }

    /// The names that begin with `kind`, and their files' lengths. Segments come oldest first.
    pub fn list(&self, kind: &str) -> Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.node.data_dir)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if name.starts_with(kind)
                && let Some(metadata) = unless_gone(entry.metadata())?
            {
                files.push((name, metadata.len()));
            }
        }
        files.sort();
        Ok(files)
    }

    /// Everywhere that `bytes` lie in files of one kind.
    pub fn find(&self, kind: &str, bytes: &[u8]) -> Result<Vec<Place>> {
        let mut places = Vec::new();
        for (name, _) in self.list(kind)? {
            let content = unless_gone(fs::read(self.node.data_dir.join(&name)))?.unwrap_or_default();
            places.extend(memchr::memmem::find_iter(&content, bytes).map(|at| Place::new(&name, at as u64)));
        }
        Ok(places)
    }

    /// Where a value lies in the log.
    pub fn locate(&self, value: &[u8]) -> Result<Place> {
        let place = self.find(SEGMENTS, value)?.pop();
        place.with_context(|| format!("{}'s log lacks \"{}\"", self.node.name, value.escape_ascii()))
    }

    pub fn read(&self, at: &Place, bytes: u64) -> Result<Vec<u8>> {
        let mut content = vec![0; usize::try_from(bytes)?];
        self.open(&at.file)?.read_exact_at(&mut content, at.offset)?;
        Ok(content)
    }

    pub fn overwrite(&self, at: &Place, bytes: &[u8]) -> Result<()> {
        self.node.note(format_args!("damage {} bytes at {} of {}", bytes.len(), at.offset, at.file));
        let file = self.open(&at.file)?;
        file.write_all_at(bytes, at.offset)?;
        Ok(file.sync_data()?)
    }

    pub fn flip_bit(&self, at: &Place, bit: u8) -> Result<()> {
        self.overwrite(at, &[self.read(at, 1)?[0] ^ (1 << bit)])
    }

    pub fn zero_block(&self, at: &Place) -> Result<()> {
        self.overwrite(&at.block(), &[0; BLOCK_BYTES as usize])
    }

    /// A block that was meant for `from` has landed on `to` as well.
    pub fn misplace_block(&self, from: &Place, to: &Place) -> Result<()> {
        self.overwrite(&to.block(), &self.read(&from.block(), BLOCK_BYTES)?)
    }

    /// Turns every bit of a file.
    pub fn ruin(&self, file: &str) -> Result<()> {
        let content = fs::read(self.node.data_dir.join(file))?;
        self.overwrite(&Place::new(file, 0), &content.iter().map(|byte| !byte).collect::<Vec<_>>())
    }

    pub fn truncate(&self, at: &Place) -> Result<()> {
        self.node.note(format_args!("truncate {} at {}", at.file, at.offset));
        Ok(self.open(&at.file)?.set_len(at.offset)?)
    }

    pub fn remove(&self, file: &str) -> Result<()> {
        self.node.note(format_args!("remove {file}"));
        Ok(fs::remove_file(self.node.data_dir.join(file))?)
    }

    fn open(&self, file: &str) -> io::Result<File> {
        File::options().read(true).write(true).open(self.node.data_dir.join(file))
    }
}

/// A running node may trim a file between the listing and the look at it.
fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
