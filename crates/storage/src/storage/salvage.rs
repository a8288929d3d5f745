//! Repairs the log from a second file for the same segment.
//!
//! A node makes a new file for a segment that is missing. If the old one is then put back, it may have another name, and
//! only one of the two is used. The other may have the last copy of an entry.

use super::Storage;
use crate::cursor::Cursor;
use crate::failure::Failure;
use crate::scan::{self, Depth, Scan};
use crate::segments::Segments;
use caulk_consensus::{Chain, EntryRange};

impl Storage {
    /// Copies in those entries of `chain` that `scan` did not find, and returns whether there were any. Nothing else is
    /// taken, since the file may be old, and hold entries that were cut.
    ///
    /// A node that has lost its chain has no reason to prefer either file, and its peers decide which entries count. So it takes all.
    pub(super) fn salvage(
        &mut self,
        files: &[(String, u64)],
        chain: Option<&Chain>,
        scan: &Scan,
    ) -> Result<bool, Failure> {
        let (used, mut has_copied) = (self.log.segments.clone(), false);
        for other in used.alternatives(files) {
            let cursor = &mut Cursor::new(&other);
            let holes = match chain {
                Some(chain) => Vec::from_iter(scan.holdings.lacking(chain)),
                None => only_in(&other, files, scan),
            };
            for hole in holes {
                let mut rest = hole.span();
                while let Some(batch) = cursor.batch_in(&hole, rest.clone(), self.settings.io_unit_bytes) {
                    if has_room_for(&batch.range, &used, scan) {
                        self.log.restore_entries(batch.range.after.end, &batch.bytes)?;
                        has_copied = true;
                    }
                    rest.start = batch.range.last.end;
                }
            }
        }
        Ok(has_copied)
    }
}

fn only_in(other: &Segments, files: &[(String, u64)], used: &Scan) -> Vec<EntryRange> {
    let mut held = scan::scan(other, None, None, files, Depth::FULL).holdings;
    used.holdings.ranges().for_each(|range| held.remove(range));
    held.ranges().copied().collect()
}

/// The chain may be out of date. If a later leader's entry has taken the place, even its ruins are evidence.
fn has_room_for(range: &EntryRange, used: &Segments, scan: &Scan) -> bool {
    let (span, cursor) = (range.span(), &mut Cursor::new(used));
    let mut intact = scan.holdings.touching(span.clone()).chain(scan.unchained.ranges());
    let stranger = |cursor: &mut Cursor, at| cursor.header(at).filter(|header| !range.contains(header.id));
    used.unbroken_to(span.start) >= span.end
        && !intact.any(|other| other.touches(&span))
        && cursor.first_in(span.clone(), stranger).is_none()
}
