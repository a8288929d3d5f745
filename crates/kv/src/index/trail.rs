//! The changes that the next delta will have.
//!
//! Every write adds to it, on the node's thread. So it is only appended to there, and is sorted by the job that writes it.

use super::encode_stub;
use crate::codec::{Sink, Source};
use crate::record::Record;

/// Changes without their values, in the order in which they were made.
#[derive(Default)]
pub struct Trail(Vec<u8>);

impl Trail {
    /// Adds a put or a deletion.
    pub fn note(&mut self, record: &Record) {
        self.0.bytes(record.key());
        // A stub is short enough for its length to take one byte.
        self.0.push(0);
        let start = self.0.len();
        encode_stub(record, &mut self.0);
        self.0[start - 1] = (self.0.len() - start) as u8;
    }

    /// Adds the changes that follow these.
    pub fn append(&mut self, later: &Trail) {
        self.0.extend_from_slice(&later.0);
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        self.0.len() as u64
    }

    pub(super) fn push(&mut self, key: &[u8], stub: &[u8]) {
        self.0.bytes(key);
        self.0.bytes(stub);
    }

    /// Each key in order, with the stub of its last change.
    pub(super) fn latest(&self) -> Vec<(&[u8], &[u8])> {
        let (from, mut changes) = (&mut Source(&self.0), Vec::new());
        while !from.is_empty() {
            changes.push(from.bytes().and_then(|key| Ok((key, from.bytes()?))).expect("it was packed here"));
        }
        changes.sort_by_key(|&(key, _)| key);
        changes.dedup_by(|later, kept| {
            let is_same_key = later.0 == kept.0;
            if is_same_key {
                *kept = *later;
            }
            is_same_key
        });
        changes
    }
}
