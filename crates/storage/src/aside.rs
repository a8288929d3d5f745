//! Copies of entries that a node removes from its log, for a person to look at. A node never reads them again.
//!
//! A file of them is a series of envelopes, each with one [`Batch`] of intact entries, so that damage to it costs only
//! the batches that it touches.

use crate::cursor::Cursor;
use crate::envelope::{self, Purpose};
use crate::failure::{Failure, sync_file, sync_names};
use crate::scan::file_length;
use crate::segments::Segments;
use crate::{Disk, File};
use caulk_consensus::{Batch, EntryRange, Index};

/// Begins the name of every file of entries that were set aside.
pub const ASIDE_PREFIX: &str = "aside-";
/// Begins the name of a checkpoint that a forced recovery gave up.
pub const ASIDE_CHECKPOINT_PREFIX: &str = "aside-checkpoint-";
/// Of files of [`Reason::Replaced`].
const MAX_FILES: usize = 8;

/// Why entries are set aside.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reason {
    /// A later leader's entries take their place, as is routine in Raft. Only the last few such files are kept.
    Replaced,
    /// A forced recovery gives them up. Clients may have been told of them, so only a person deletes the file.
    GivenUp,
}

impl Reason {
    fn prefix(self) -> &'static str {
        match self {
            Reason::Replaced => "aside-replaced-",
            Reason::GivenUp => "aside-given-up-",
        }
    }
}

/// Copies the intact entries of `ranges` to a new file, `unit` bytes at a time, until it has `max_bytes` of them.
/// Returns how many bytes it has. If a write fails, as on a full disk, no file is left.
pub fn set_aside(
    segments: &Segments,
    ranges: &[EntryRange],
    reason: Reason,
    unit: u64,
    max_bytes: u64,
) -> Result<u64, Failure> {
    write_file(&*segments.disk, reason, |add| {
        let mut kept = 0;
        for range in ranges {
            let (mut cursor, mut at) = (Cursor::towards(segments, range.last.end), range.after.end);
            while kept < max_bytes
                && let Some(batch) = cursor.batch_in(range, at..range.last.end, unit.min(max_bytes - kept))
            {
                add(&batch)?;
                (at, kept) = (batch.range.last.end, kept + batch.range.bytes());
            }
        }
        Ok(kept)
    })
}

/// Makes a new file of the batches that `fill` adds. If a write fails, no file is left.
pub fn write_file<T>(
    disk: &dyn Disk,
    reason: Reason,
    fill: impl FnOnce(&mut dyn FnMut(&Batch) -> Result<(), Failure>) -> Result<T, Failure>,
) -> Result<T, Failure> {
    let name = next_name(disk, reason)?;
    let write = || {
        let (file, mut length) = (disk.create(&name)?, 0);
        let kept = fill(&mut |batch| {
            let sealed = envelope::seal(Purpose::Aside, batch, disk.block_bytes());
            file.write(length, &sealed)?;
            length += sealed.len() as u64;
            Ok(())
        })?;
        sync_file(&*file)?;
        sync_names(disk).map(|()| kept)
    };
    write().inspect_err(|failure| {
        if let Failure::Write(_) = failure {
            _ = disk.remove(&name);
        }
    })
}

/// Also removes the oldest files, if only a few are kept.
fn next_name(disk: &dyn Disk, reason: Reason) -> Result<String, Failure> {
    let (prefix, names) = (reason.prefix(), disk.list()?.into_iter().map(|(name, _)| name));
    let older: Vec<String> = names.filter(|name| name.starts_with(prefix)).collect();
    if reason == Reason::Replaced {
        older.iter().rev().skip(MAX_FILES - 1).try_for_each(|name| disk.remove(name))?;
    }
    let last = older.iter().filter_map(|name| name[prefix.len()..].parse::<u32>().ok()).max();
    Ok(format!("{prefix}{:010}", last.map_or(1, |last| u64::from(last) + 1)))
}

/// One that none of `files` has. Indexes are used again after a forced recovery, so a later one may give up the same.
pub fn checkpoint_name(at: Index, files: &[(String, u64)]) -> String {
    let first = format!("{ASIDE_CHECKPOINT_PREFIX}{:020}", at.0);
    let mut names = std::iter::once(first.clone()).chain((2..).map(|number| format!("{first}-{number}")));
    names.find(|name| file_length(files, name).is_none()).expect("there is no end of them")
}

/// The batches in a file of entries that were set aside. Each `None` stands for one block that is damaged.
pub fn read_aside(file: Box<dyn File>, length: u64, block_bytes: u64) -> impl Iterator<Item = Option<Batch>> {
    let mut offset = 0;
    std::iter::from_fn(move || {
        (offset < length).then(|| {
            let bytes = envelope::read(&*file, offset, block_bytes).ok().flatten().unwrap_or_default();
            let batch = envelope::open(Purpose::Aside, &bytes);
            offset += if batch.is_some() { bytes.len() as u64 } else { block_bytes };
            batch
        })
    })
}
