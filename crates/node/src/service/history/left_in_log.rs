//! Makes a [`LeftInLog`], for a revision that replaced too much to hold.

use super::History;
use super::changes::Missing;
use caulk_kv::{Change, LeftInLog, LogOffset, Record};
use caulk_storage::ReadError;

/// How many versions are sought together, in checking that all can be read.
const CHECKED_AT_A_TIME: usize = 65_536;

/// Changes in the order of their keys, each with the entry that has the version which it replaced.
type Places = [(Record, LogOffset)];

impl History {
    /// It reads them all once, since damage that is found here gets repaired while the watchers wait. Found later, it ends
    /// their streams.
    pub(super) fn leave_in_log(
        &self,
        changes: &mut [Change],
        missing: Missing,
    ) -> Result<LeftInLog, ReadError> {
        let mut places = Vec::with_capacity(missing.len());
        for (offset, at) in missing {
            changes[at].previous = None;
            places.push((changes[at].record.clone(), offset));
        }
        for some in places.chunks(CHECKED_AT_A_TIME) {
            self.read_versions(
                some.iter().map(|(record, offset)| (*offset, record.key(), 0)).collect(),
                |_, _| (),
            )?;
        }
        places.sort_unstable_by(|(a, _), (b, _)| a.key().cmp(b.key()));
        let history = self.clone();
        Ok(LeftInLog::new(move |keys, found| {
            let wanted =
                keys.iter().enumerate().filter_map(|(at, &key)| Some((place_of(key, &places)?, key, at)));
            history.read_versions(wanted.collect(), found).is_ok()
        }))
    }

    /// Each is wanted by its entry and key, and is shown with the number that it came with.
    fn read_versions(
        &self,
        mut wanted: Vec<(LogOffset, &[u8], usize)>,
        mut found: impl FnMut(usize, &Record),
    ) -> Result<(), ReadError> {
        wanted.sort_unstable();
        let mut is_found = vec![false; wanted.len()];
        self.visit_entries(
            &wanted.iter().map(|&(offset, ..)| offset).collect(),
            self.io_unit / 8,
            |effects| {
                for (record, _) in effects.changes().iter().filter(|(record, _)| !record.is_deletion()) {
                    let this = (record.offset(), record.key());
                    let first = wanted.partition_point(|&(offset, key, _)| (offset, key) < this);
                    // A key that the revision changed twice is wanted twice.
                    for at in (first..wanted.len()).take_while(|&at| (wanted[at].0, wanted[at].1) == this) {
                        is_found[at] = true;
                        found(wanted[at].2, record);
                    }
                }
                true
            },
        )?;
        if is_found.contains(&false) { Err(ReadError::Absent) } else { Ok(()) }
    }
}

fn place_of(key: &[u8], places: &Places) -> Option<LogOffset> {
    places.binary_search_by_key(&key, |(record, _)| record.key()).ok().map(|at| places[at].1)
}
