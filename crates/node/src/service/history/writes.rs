//! Looks in the log for the entries of this process's own writes, and rebuilds their responses.

use super::History;
use crate::api::Receipt;
use caulk_consensus::{Batch, EntryId};
use caulk_kv::{Command, Deletions, Effects, Reenactment, Response, Revision, Rewind, Search, Store};
use caulk_storage::{Entry, ReadError, entries};
use std::collections::{BTreeMap, BTreeSet};

/// The most log that is searched. It is about half a minute of the usual load, and a call waits for seconds at most.
const IO_UNITS_SEARCHED: u64 = 256;
/// Once the responses of one job show so many keys, the other writes are left to the next.
const MOST_KEYS_SHOWN: usize = 1 << 19;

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

    /// The responses to the first so many of these `writes`, each of which is given by its revision.
    pub fn reenact(
        &self,
        writes: &BTreeMap<Revision, &Command>,
        store: &Store,
        deletions: &Deletions,
    ) -> Result<Vec<Option<Response>>, ReadError> {
        let Some(&first) = writes.keys().next() else { return Ok(Vec::new()) };
        let mut past = Reenactment::of(writes.values().copied());
        for keys in past.ranges() {
            let search = Search::new(Rewind::new(store, &keys, Revision(first.0 - 1)), deletions, u64::MAX);
            past.begin_with(&self.rewind(search, None, |_| {})?.ok_or(ReadError::Absent)?);
        }
        let (mut responses, mut shown, mut entries) = (Vec::new(), 0, self.revisions_from(first)?);
        while responses.len() < writes.len() && shown < MOST_KEYS_SHOWN {
            let (_, effects) = entries.next().ok_or(ReadError::Absent)??;
            if let Some(command) = writes.get(&effects.revision()) {
                let response = past.response(&effects, command);
                shown += response.as_ref().map_or(0, Response::key_count);
                responses.push(response);
            }
            past.pass(&effects);
        }
        Ok(responses)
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
