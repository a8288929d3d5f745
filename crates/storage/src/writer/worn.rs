//! Moves a segment out of a *worn* file: one with a block that takes writes, but cannot be read.
//!
//! A disk usually remaps a bad sector when that is written. So a block that has failed a read is read back after its next write.
//! If it fails again, the segment is copied to a new file. The disk may yet drop that copy, of entries that had long aged. So the
//! worn file stays until the segment is trimmed, and a start salvages from it. That also keeps its bad block from other files.

use super::Writer;
use crate::disk::rename_to_unused;
use crate::failure::{Failure, sync_file, sync_names};
use crate::scan::file_length;
use crate::segments::{SUCCESSOR, Segments, WORN, parse_name, parse_worn};
use crate::spare::STEP_BYTES;
use caulk_consensus::Offset;
use std::ops::Range;

impl Writer {
    /// Sees to it that the `blocks` that were just written at `start`, in this segment, can be read.
    pub(super) fn read_back(
        &mut self,
        segment: &Range<Offset>,
        start: Offset,
        blocks: &[u8],
    ) -> Result<(), Failure> {
        let size = self.segments.block_bytes();
        let failed = self.segments.take_failed_blocks(start..start + blocks.len() as u64);
        if failed.is_empty() {
            return Ok(());
        }
        self.sync_files()?;
        let can_read = |at: Offset| self.can_read(&(at..at + size));
        // A file that shows nothing at all has no bad block, but an error that may pass. A copy would have none of its entries.
        if failed.into_iter().all(can_read) || !segment.clone().step_by(size as usize).any(can_read) {
            return Ok(());
        }
        let (disk, name) = (self.segments.disk.clone(), self.segments.name(segment));
        let successor = format!("{SUCCESSOR}{name}");
        self.copy(segment, &successor, start, blocks).inspect_err(|_| _ = disk.remove(&successor))?;
        self.open.clear();
        self.headers.forget(segment.clone());
        let worn = format!("{WORN}{:016x}-{name}", self.rng.draw());
        disk.rename(&name, &worn)?;
        sync_names(&*disk)?;
        self.worn.push((worn, segment.end));
        rename_to_unused(&*disk, &successor, &name)?;
        sync_names(&*disk)
    }

    /// Makes a file of what can be read of `segment`, with `blocks` at `start`.
    fn copy(&self, segment: &Range<Offset>, to: &str, start: Offset, blocks: &[u8]) -> Result<(), Failure> {
        let file = self.segments.disk.create(to)?;
        for at in segment.clone().step_by(STEP_BYTES as usize) {
            let mut bytes = Vec::new();
            self.segments.read(at..segment.end.min(at + STEP_BYTES), &mut bytes);
            file.write(at - segment.start, &bytes)?;
        }
        file.write(start - segment.start, blocks)?;
        sync_file(&*file)?;
        file.read(start - segment.start, &mut vec![0; blocks.len()]).map_err(Failure::Read)?;
        sync_names(&*self.segments.disk)
    }

    /// Takes over the worn files of earlier runs, and removes the copies that those left unfinished.
    pub fn take_over_worn_files(&mut self, files: &[(String, u64)]) -> Result<(), Failure> {
        for (name, _) in files {
            self.worn.extend(parse_worn(name).map(|segment| (name.clone(), segment.span.end)));
            if succeeded_by(name).is_some() {
                self.segments.disk.remove(name)?;
            }
        }
        Ok(())
    }
}

fn succeeded_by(name: &str) -> Option<&str> {
    name.strip_prefix(SUCCESSOR).filter(|name| parse_name(name).is_some())
}

/// Finishes the moves that were interrupted between their two renames. Returns whether there were any.
pub fn finish_moves(segments: &mut Segments, files: &[(String, u64)]) -> Result<bool, Failure> {
    let mut has_renamed = false;
    for (successor, name) in files.iter().filter_map(|(file, _)| Some((file, succeeded_by(file)?))) {
        let is_worn = files.iter().any(|(file, _)| file.starts_with(WORN) && file.ends_with(name));
        if is_worn && file_length(files, name).is_none() {
            rename_to_unused(&*segments.disk, successor, name)?;
            segments.relist(&segments.disk.list()?);
            has_renamed = true;
        }
    }
    Ok(has_renamed)
}
