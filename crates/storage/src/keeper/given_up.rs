//! R10: the entries that a forced recovery gives up may have no other copy. They are set aside before their shelves are filled again.

use super::KeeperStore;
use crate::aside::{self, Reason};
use crate::failure::Failure;
use caulk_consensus::{Index, KeeperState};
use std::ops::RangeInclusive;

impl KeeperStore {
    /// `state` has just entered an era. Call this before [`KeeperStore::release`].
    pub fn give_up(&mut self, state: &KeeperState) {
        let given_up = self.held.iter().filter(|held| !state.given_up_parts(&held.batch.range).is_empty());
        self.given_up.extend(given_up.cloned());
    }

    /// Copies those that can be read to a file for a person, and returns which they were. This must have worked before the era is saved,
    /// since a start in that era passes over them.
    pub fn set_aside(&mut self, state: &KeeperState) -> Result<Option<RangeInclusive<Index>>, Failure> {
        if self.given_up.is_empty() {
            return Ok(None);
        }
        self.sync()?;
        let copied = aside::write_file(&*self.disk, Reason::GivenUp, |add| {
            let mut copied: Option<RangeInclusive<Index>> = None;
            for batch in self.given_up.iter().filter_map(|held| self.read_run(&[held]).ok()) {
                for part in state.given_up_parts(&batch.range).iter().filter_map(|part| batch.within(part)) {
                    add(&part)?;
                    let (first, last) = (Index(part.range.after.index.0 + 1), part.range.last.index);
                    copied =
                        Some(copied.map_or(first..=last, |it| first.min(*it.start())..=last.max(*it.end())));
                }
            }
            Ok(copied)
        })?;
        self.given_up.clear();
        Ok(copied)
    }
}
