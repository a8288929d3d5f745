//! The spares that an earlier run has left, and the segments that were taken out of stock.
//!
//! Each has the same fill as a segment to come. If the disk misplaced a block of it there, an entry would look as if it had never
//! been written. So none has any bytes by the time that a segment is made. They cannot be told from the trimmed segments that were
//! waiting to be recycled, which may be many, and are slow to free.

use super::Writer;
use crate::failure::{Failure, sync_names};
use crate::segments::is_temporary;

impl Writer {
    /// Returns their new names. A file may be a checkpoint that a job is still writing, which must then fail to give it its name.
    pub fn take_over_old_spares(&mut self, files: &[(String, u64)]) -> Vec<String> {
        let sizes = 1..=self.segment_bytes;
        let spares = files.iter().filter(|(name, length)| is_temporary(name) && sizes.contains(length));
        self.old_spares = spares.map(|(name, _)| self.take_from_any_job(name)).collect();
        self.old_spares.clone()
    }

    /// Only before a job has been told to remove them.
    pub fn empty_old_spares(&mut self) -> Result<(), Failure> {
        std::mem::take(&mut self.old_spares).iter().try_for_each(|name| self.empty(name))
    }

    /// Finishes the work of that job, and makes it durable.
    pub(super) fn remove_old_spares(&mut self) -> Result<(), Failure> {
        if self.old_spares.is_empty() {
            return Ok(());
        }
        for name in std::mem::take(&mut self.old_spares) {
            let name = self.take_from_any_job(&name);
            self.empty(&name)?;
            _ = self.segments.disk.remove(&name);
        }
        sync_names(&*self.segments.disk)
    }

    fn take_from_any_job(&self, name: &str) -> String {
        let other = format!("{name}-old");
        if self.segments.disk.rename(name, &other).is_ok() { other } else { name.into() }
    }
}
