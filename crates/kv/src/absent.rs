//! Values that a command needs, and that have yet to be read.

use crate::record::Record;
use crate::store::Store;
use std::sync::Arc;

/// Records whose values were absent. There is at least one, and a clone costs O(1).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Absent(Arc<[Record]>);

impl Absent {
    /// Fails with those of `records` that lack their values, if any does.
    pub(crate) fn check<'a>(records: impl IntoIterator<Item = &'a Record>) -> Result<(), Absent> {
        let absent = Vec::from_iter(records.into_iter().filter(|record| record.is_absent()).cloned());
        if absent.is_empty() { Ok(()) } else { Err(Absent(absent.into())) }
    }

    pub(crate) fn value_of(record: &Record) -> Result<&[u8], Absent> {
        record.value().ok_or_else(|| Absent([record.clone()].into()))
    }

    /// Some may have their values by now.
    pub fn records(&self) -> &[Record] {
        &self.0
    }

    /// Whether a clone of it exists.
    pub fn is_awaited(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    /// Whether all have been read since.
    pub fn is_filled(&self) -> bool {
        !self.0.iter().rev().any(Record::is_absent)
    }
}

impl Store {
    /// Whether no value is absent. Only then can it be made into [chunks](Store::chunks). This looks at each key.
    pub fn has_all_values(&self) -> bool {
        !self.keys.iter().any(Record::is_absent)
    }
}
