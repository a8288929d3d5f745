//! Tells from the dates of entries that their leader wrote them in more than one write.
//!
//! A torn write can land its later blocks and not its first, so an intact entry past blank space proves nothing by itself.
//! But a leader begins a write only once the one before is synced. All the entries of one write have the same date, but for
//! its lowest bit. From version 2 on, that bit is set in just the first of them.

use crate::cursor::Intact;
use crate::entry::headers;
use caulk_consensus::{AckStamp, Batch, EntryId, EntryRange, Offset, SeenStamps, Version};

const FIRST_OF_A_WRITE: u64 = 1;
const MARKED_SINCE: Version = Version(2);

/// Dates a leader's batches, of which one write may take several.
#[derive(Debug, Default)]
pub struct WriteDate(Option<u64>);

impl WriteDate {
    /// The date of the next batch, if the wall clock reads `now`.
    pub fn for_batch(&mut self, now: u64) -> u64 {
        let date = self.0.unwrap_or(now | FIRST_OF_A_WRITE);
        self.0 = Some(date & !FIRST_OF_A_WRITE);
        date
    }

    /// A write has taken every batch so far. The next begins only once that is synced.
    pub fn on_write_begun(&mut self) {
        self.0 = None;
    }
}

/// The date of all but the first entry of a batch.
pub fn date_of_the_rest(date: u64) -> u64 {
    date & !FIRST_OF_A_WRITE
}

/// The stamps in a batch that has been verified, each with where its entry begins and that entry's id.
pub fn stamps(batch: &Batch) -> impl Iterator<Item = (Offset, EntryId, AckStamp)> {
    let first = headers(batch.range.after.end, &batch.bytes).filter(|it| it.time & FIRST_OF_A_WRITE != 0);
    first.map(|header| (header.start, header.id, AckStamp::split(header.time).0))
}

/// What the intact entries that were read, in any order, show of that.
#[derive(Debug, Default)]
pub struct Writes {
    /// The highest entry, and the date of its write.
    last: Option<(EntryRange, u64)>,
    /// The highest that a later write of its leader follows.
    followed: Option<EntryRange>,
    /// The highest whose date says that it began a write.
    marked: Option<EntryRange>,
    pub stamps: SeenStamps,
}

impl Writes {
    pub fn note(&mut self, intact: &Intact) {
        let (entry, time) = (intact.range(), intact.header.time);
        self.marked = higher(self.marked, Some(entry).filter(|_| time & FIRST_OF_A_WRITE != 0));
        if time & FIRST_OF_A_WRITE != 0 {
            self.stamps.note(entry.after.end, entry.last, AckStamp::split(time).0);
        }
        let new = (entry, time & !FIRST_OF_A_WRITE);
        let mut both = [self.last.unwrap_or(new), new];
        both.sort_by_key(|(entry, _)| entry.last.term_index());
        let [(lower, its_date), (last, date)] = both;
        if lower.leader_id() == last.leader_id() && its_date != date {
            self.followed = higher(self.followed, Some(lower));
        }
        self.last = Some((last, date));
    }

    /// See [`caulk_consensus::Found::past_a_sync`]. The directory is at `version`.
    pub fn past_a_sync(&self, version: Version) -> Option<EntryRange> {
        higher(self.followed, self.marked.filter(|_| version >= MARKED_SINCE))
    }
}

fn higher(a: Option<EntryRange>, b: Option<EntryRange>) -> Option<EntryRange> {
    a.into_iter().chain(b).max_by_key(|entry| entry.last.term_index())
}
