//! Takes a [fetched segment](crate::fetched) into the log.

use super::Writer;
use crate::disk::rename_to_unused;
use crate::failure::Failure;
use crate::segments::{Name, Segments, temporary_name};
use caulk_consensus::Batch;

impl Writer {
    /// If a segment has been made in its place meanwhile, the entries are put there, and the name of the needless `file` is returned.
    /// Either is durable after `sync`.
    pub fn install_fetched(&mut self, file: u64, batches: Vec<Batch>) -> Result<Option<String>, Failure> {
        let (first, last) = batches.first().zip(batches.last()).expect("a segment is not empty");
        let (span, temporary) = (first.range.after.end..last.range.last.end, temporary_name(file));
        if self.segments.within(span.clone()).next().is_some() || span.end > self.end {
            batches.into_iter().try_for_each(|batch| self.put(batch.range.after.end, batch.bytes))?;
            return Ok(Some(temporary));
        }
        // If the disk misplaced a block of a spare for the same place, its fill would make an entry look unwritten.
        if let Some(twin) = self.ordered.take_if(|it| it.span.start < span.end && span.start < it.span.end) {
            self.cancel(twin)?;
        }
        let Segments { cluster, directory, .. } = self.segments;
        let name = Name { span, cluster, directory, recycled_from: None, filled_as: None };
        rename_to_unused(&*self.segments.disk, &temporary, &name.to_string())?;
        self.segments.insert(name);
        // So it can be recycled without being read.
        for batch in &batches {
            self.headers.note_append(&self.segments, batch.range.after.end, &batch.bytes);
        }
        self.has_unsynced_names = true;
        Ok(None)
    }
}
