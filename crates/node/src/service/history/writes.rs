//! Looks in the log for the entries of this process's own writes.

use super::History;
use crate::api::Receipt;
use caulk_consensus::{Batch, EntryId};
use caulk_kv::Effects;
use caulk_storage::{Entry, ReadError, entries};
use std::collections::{BTreeMap, BTreeSet};

/// The most log that is searched. It is about half a minute of the usual load, and a call waits for seconds at most.
const IO_UNITS_SEARCHED: u64 = 256;

/// The entry that a write became.
pub(in crate::service) struct Committed {
    pub receipt: Receipt,
    pub effects: Effects,
}

impl History {
    /// Whether all that follows `after` is retained, and is little enough to search.
    pub fn can_search_after(&self, after: EntryId) -> bool {
        after.index >= self.trim.index
            && self.end.end.saturating_sub(after.end) <= IO_UNITS_SEARCHED * self.io_unit
    }

    /// Those of a process's calls with these `numbers` that have an entry later than `after`. This fails rather than
    /// skip an entry, since a write that is not found is sent again.
    pub fn find_writes(
        &self,
        after: EntryId,
        process: u64,
        numbers: &BTreeSet<u64>,
    ) -> Result<BTreeMap<u64, Committed>, ReadError> {
        let found = self.find_among(self.entries_after(after), process, numbers)?.into_iter();
        found
            .map(|(number, it)| Ok((number, Committed { effects: self.complete(it.effects)?, ..it })))
            .collect()
    }

    /// The same for `batches` that are in memory. What is found there need not be committed, and may be abridged.
    pub fn find_writes_in(
        &self,
        batches: &[Batch],
        process: u64,
        numbers: &BTreeSet<u64>,
    ) -> Result<BTreeMap<u64, Committed>, ReadError> {
        self.find_among(batches.iter().flat_map(entries).map(Ok), process, numbers)
    }

    fn find_among(
        &self,
        entries: impl Iterator<Item = Result<Entry, ReadError>>,
        process: u64,
        numbers: &BTreeSet<u64>,
    ) -> Result<BTreeMap<u64, Committed>, ReadError> {
        let (mut found, mut previous) = (BTreeMap::new(), None);
        for entry in entries {
            let entry = entry?;
            let Some(effects) = self.abridged_effects(&entry.content)? else { continue };
            let Some(id) = effects.write_tag().resolve(previous) else { continue };
            previous = Some(id);
            if id.process == process && numbers.contains(&id.number) {
                let receipt = Receipt::of(entry.id, &self.eras);
                found.insert(id.number, Committed { receipt, effects });
            }
        }
        Ok(found)
    }
}
