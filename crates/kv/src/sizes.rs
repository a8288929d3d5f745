//! The running totals of a store's records, so that no size takes a pass over the keys.

use crate::record::Record;
use std::ops::{AddAssign, SubAssign};

/// Each is the sum of the [`Record`] method of its name.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sizes {
    pub bytes: u64,
    pub memory_bytes: u64,
    pub encoded_bytes: u64,
}

impl Sizes {
    pub fn of(record: &Record) -> Sizes {
        Sizes {
            bytes: record.bytes(),
            memory_bytes: record.memory_bytes(),
            encoded_bytes: record.encoded_bytes(),
        }
    }
}

impl AddAssign for Sizes {
    fn add_assign(&mut self, other: Sizes) {
        self.bytes += other.bytes;
        self.memory_bytes += other.memory_bytes;
        self.encoded_bytes += other.encoded_bytes;
    }
}

impl SubAssign for Sizes {
    fn sub_assign(&mut self, other: Sizes) {
        self.bytes -= other.bytes;
        self.memory_bytes -= other.memory_bytes;
        self.encoded_bytes -= other.encoded_bytes;
    }
}
