//! The part of the committed log that one job replays. It reads only what is no longer in memory.

use crate::log::Replica;
use caulk_consensus::{Batch, EntryId, Offset};
use caulk_storage::{ReadError, Reader};

pub(super) struct Stretch {
    reader: Reader,
    start: EntryId,
    /// It ends with the batch that reaches this offset.
    enough: Offset,
    /// The last batch may go on beyond this.
    pub commit: EntryId,
    /// Its end, if it has one in memory. The job takes that along, or it would find each time that memory had moved on.
    kept: Vec<Batch>,
}

impl Stretch {
    /// About so many `bytes`.
    pub fn after(start: EntryId, bytes: u64, reader: Reader, replica: &Replica) -> Stretch {
        Stretch::within(start, bytes, replica.commit(), reader, replica)
    }

    /// All the rest of the log, as if it were committed.
    pub fn to_the_end(start: EntryId, reader: Reader, replica: &Replica) -> Stretch {
        Stretch::within(start, u64::MAX, replica.end(), reader, replica)
    }

    fn within(start: EntryId, bytes: u64, commit: EntryId, reader: Reader, replica: &Replica) -> Stretch {
        let enough = commit.end.min(start.end.saturating_add(bytes));
        let from_memory = |after: EntryId| (after.end < enough).then(|| replica.recent(after))?;
        let first = from_memory(replica.recent_start().filter(|it| it.end > start.end).unwrap_or(start));
        let kept = std::iter::successors(first, |batch| from_memory(batch.range.last)).collect();
        Stretch { reader, start, enough, commit, kept }
    }

    /// Its batches in turn, each with the bytes that it cost the disk.
    pub fn reads(self, io_unit: u64) -> impl Iterator<Item = (Result<Batch, ReadError>, u64)> {
        let Stretch { reader, start, enough, commit, kept } = self;
        let until = kept.first().map_or(commit.end, |batch| batch.range.after.end);
        let (mut next, mut kept) = (Some(start), kept.into_iter().peekable());
        std::iter::from_fn(move || {
            let after = next.take().filter(|after| after.end < enough)?;
            if let Some(batch) = kept.next_if(|batch| batch.range.after == after) {
                next = Some(batch.range.last);
                return Some((Ok(batch), 0));
            }
            match reader.batch(after, until, io_unit) {
                Ok(batch) => {
                    let bytes = next.insert(batch.range.last).end - after.end;
                    Some((Ok(batch), bytes))
                }
                // More may have been fetched since this reader was made.
                Err(ReadError::Absent) if after != start => None,
                Err(error) => Some((Err(error), 0)),
            }
        })
    }
}
