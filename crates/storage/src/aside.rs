//! R7: what a node cuts is set aside, within a bound, for a person to look at. caulk never reads it again.

use crate::envelope::{self, Purpose};
use crate::failure::{Failure, sync_file};
use crate::segments::Segments;
use bytes::Bytes;
use caulk_consensus::EntryRange;

const PREFIX: &str = "aside-";
const MAX_FILES: usize = 8;

/// Keeps the first `max_bytes` of `discarded`, as they lie in the log, and returns how many bytes that was.
pub fn set_aside(segments: &Segments, discarded: &[EntryRange], max_bytes: u64) -> Result<u64, Failure> {
    let (disk, block) = (&segments.disk, segments.block_bytes());
    let (mut kept, mut room) = (Vec::new(), max_bytes);
    for range in discarded {
        let (start, length) = (range.after.end, range.bytes().min(room));
        let mut bytes = Vec::new();
        segments.read(start - start % block..(start + length).next_multiple_of(block), &mut bytes);
        kept.push((
            range,
            Bytes::from(bytes).slice((start % block) as usize..(start % block + length) as usize),
        ));
        room -= length;
    }

    let older: Vec<String> =
        disk.list()?.into_iter().map(|(name, _)| name).filter(|n| n.starts_with(PREFIX)).collect();
    for name in older.iter().rev().skip(MAX_FILES - 1) {
        disk.remove(name)?;
    }
    let last = older.last().and_then(|name| name[PREFIX.len()..].parse::<u32>().ok()).unwrap_or(0);
    let file = disk.create(&format!("{PREFIX}{:010}", last.saturating_add(1)))?;
    file.write(0, &envelope::seal(Purpose::Aside(segments.cluster), &kept, block))?;
    sync_file(&*file)?;
    Ok(max_bytes - room)
}
