//! Reads the entries that a [`Search`] for an old revision asks for, and chooses between its two ways.
//!
//! Nothing tells beforehand which way is quicker: that depends on how often each key has changed. So they take
//! turns, with about equal time for each. That costs at most twice the better one, and a range that has both busy and
//! quiet keys gets the better way for each.
//!
//! A page of a list has a [`Shortcut`] backwards. What it reads that way serves the other pages too, so it prefers that.

use super::{History, Shortcut};
use caulk_kv::{HistoricalView, Malformed, Search};
use caulk_storage::ReadError;

/// The way forwards begins with a bisection of the log, which takes about as long as this many steps backwards.
const STEPS_OF_HEAD_START: u64 = 32;
/// Enough to read one stretch for its links, and one entry for its copy of the old version.
const STEPS_PER_KEY_OF_A_PAGE: u64 = 2;

impl History {
    /// `None` if the search has exceeded its allowance. `account` sees it before the first step and after each, and may lower that.
    pub fn rewind(
        &self,
        mut search: Search,
        mut shortcut: Option<Shortcut>,
        mut account: impl FnMut(&mut Search),
    ) -> Result<Option<HistoricalView>, ReadError> {
        account(&mut search);
        let absent = |Malformed| ReadError::Absent;
        // Time is counted in bytes of log read in order. A read at a random place is worth a short read of those.
        let step_bytes = self.short_read();
        let is_page = shortcut.is_some();
        let head_start = STEPS_OF_HEAD_START
            + if is_page { STEPS_PER_KEY_OF_A_PAGE * search.trail_count() as u64 } else { 0 };
        let (mut credit, mut forwards, mut reached) = (head_start * step_bytes, None, None);
        while let Some(revision) = search.next_forwards().filter(|_| !search.is_too_large()) {
            // Each key takes at least one step backwards. If even that is more than the rest of the log, none is taken.
            let rest = self.end.end - reached.unwrap_or(self.trim.end);
            let is_promising =
                credit >= step_bytes && (is_page || search.trail_count() as u64 * step_bytes <= rest);
            if let Some(offset) = search.next_backwards().filter(|_| is_promising) {
                if let Some(shortcut) = &mut shortcut
                    && let Some(bytes_read) = shortcut.take(offset, &mut search, self)?
                {
                    credit = credit.saturating_sub(bytes_read);
                    continue;
                }
                let entry = self.reader.entry_written_at(offset)?;
                credit = credit.saturating_sub(step_bytes + entry.id.end - entry.parent.end);
                let stepped = search.step_backwards(&self.effects(&entry.content)?.ok_or(ReadError::Absent)?);
                account(&mut search);
                if !search.is_too_large() {
                    stepped.map_err(absent)?;
                }
                continue;
            }
            let entries = match &mut forwards {
                Some(entries) => entries,
                None => forwards.insert(self.revisions_from(revision)?),
            };
            let (end, effects) = entries.next().ok_or(ReadError::Absent)??;
            credit += end - reached.replace(end).unwrap_or(end);
            search.step_forwards(&effects).map_err(absent)?;
            account(&mut search);
        }
        if !search.is_too_large() {
            // Each page of a list would sweep the same log again.
            let gap = if is_page { self.io_unit / 256 } else { self.io_unit / 8 };
            self.visit_entries(&search.located(), gap, |effects| {
                search.take_versions(effects);
                account(&mut search);
                !search.is_too_large()
            })?;
        }
        (!search.is_too_large()).then(|| search.finish().map_err(absent)).transpose()
    }
}
