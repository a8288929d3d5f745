//! Finds absent values in the chunks of a checkpoint, and in the entries after it.
//!
//! A version that was written after a checkpoint is in the entry that its record names. Any other is in the checkpoint, unless it
//! had been replaced by then. Revisions tell the two apart. Offsets do not: those of a restored key are of another cluster's log.
//!
//! The records that are sought wait in a queue, in the order in which their source has them. One that its place in the source
//! does not bear out leaves the queue all the same, and stays absent.

use crate::api::Revision;
use crate::checkpoint::{AUTH, KEYS, LEASES, SUMMARY};
use crate::codec::{Malformed, Source};
use crate::effects::Effects;
use crate::record::{Borrowed, Record};
use std::collections::VecDeque;

/// Where a chunk lies among those of its checkpoint. They sort in that order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ChunkPlace {
    /// The first, with the checkpoint's revision.
    Summary(Revision),
    /// Between that and the keys.
    BeforeKeys,
    /// With its first key.
    Keys(Box<[u8]>),
    /// After all the keys.
    AfterKeys,
}

impl ChunkPlace {
    /// It reads only the beginning.
    pub fn of(chunk: &[u8]) -> Result<ChunkPlace, Malformed> {
        match chunk.split_first().ok_or(Malformed)? {
            (&SUMMARY, rest) => Ok(ChunkPlace::Summary(Revision(Source(rest).natural()?))),
            (&LEASES, _) => Ok(ChunkPlace::BeforeKeys),
            (&KEYS, rest) => Ok(ChunkPlace::Keys(Borrowed::decode(&mut Source(rest))?.key.into())),
            (&AUTH, _) => Ok(ChunkPlace::AfterKeys),
            _ => Err(Malformed),
        }
    }

    /// Whether `key` can only be in an earlier chunk.
    pub fn is_beyond(&self, key: &[u8]) -> bool {
        match self {
            ChunkPlace::Summary(_) | ChunkPlace::BeforeKeys => false,
            ChunkPlace::Keys(first) => **first > *key,
            ChunkPlace::AfterKeys => true,
        }
    }
}

/// `sought` is in the order of keys. This takes out those up to the chunk's last key, and returns the size of their values.
pub fn fill_from_chunk(chunk: &[u8], sought: &mut VecDeque<Record>) -> Result<u64, Malformed> {
    let (from, mut bytes) = (&mut Source(chunk.strip_prefix(&[KEYS]).unwrap_or_default()), 0);
    while !from.is_empty() && !sought.is_empty() {
        let source = Borrowed::decode(from)?;
        while let Some(record) = sought.pop_front_if(|record| record.key() <= source.key) {
            bytes += record.value_len() as u64;
            if record.is_wanted() {
                record.fill(source);
            }
        }
    }
    Ok(bytes)
}

/// `sought` is in the order of offsets. This takes out those up to the entry's.
pub fn fill_from_entry(payload: &[u8], sought: &mut VecDeque<Record>) -> Result<(), Malformed> {
    let offset = Effects::offset_of(payload)?;
    if sought.front().is_none_or(|record| record.offset() > offset) {
        return Ok(());
    }
    let mut changes = Effects::decode(payload)?.changes;
    // If it changed a key twice, the later change counts.
    changes.reverse();
    changes.sort_by(|(a, _), (b, _)| a.key().cmp(b.key()));
    while let Some(record) = sought.pop_front_if(|record| record.offset() <= offset) {
        let last_change = changes.get(changes.partition_point(|(source, _)| source.key() < record.key()));
        if let Some((source, _)) = last_change.filter(|_| record.is_wanted()) {
            record.fill_from(source);
        }
    }
    Ok(())
}
