//! The pages of the log service that were last read for Tails, from which other Tails are answered without the disk.
//!
//! Committed log never changes, but in a forced recovery, which forgets these. A Tail that is answered from a page ends where
//! that ends. So Tails fall into step, and the next page is again read once for all. See journal/shared-catching-up.md.

use super::super::forwarder::WireReply;
use crate::api::Receipt;
use bytes::Bytes;
use caulk_consensus::Index;
use std::collections::VecDeque;

const IO_UNITS_KEPT: u64 = 16;
const IO_UNITS_PER_ANSWER: u64 = 2;
const MAX_PAGES: usize = 256;
/// What each entry takes in memory, apart from its record.
const BYTES_PER_ENTRY: u64 = size_of::<(Receipt, Option<Bytes>)>() as u64;

/// Where a Tail stands: the next entry that it wants, and the last that it has had.
pub(super) type Place = (Index, Option<Receipt>);

/// Consecutive entries, with their records.
pub(in crate::service) struct TailPage {
    /// The log has been found to lead on from this.
    after: Option<Receipt>,
    entries: Vec<(Receipt, Option<Bytes>)>,
    bytes: u64,
}

#[derive(Default)]
pub(super) struct TailPages {
    /// The newest is last.
    pages: VecDeque<TailPage>,
    bytes: u64,
    /// The calls whose jobs are reading, and from where.
    pub reading: Vec<(u64, Place)>,
}

impl TailPage {
    /// Of an answer that has `passed` these entries.
    pub fn of((from, after): Place, passed: Vec<Receipt>, reply: &WireReply) -> Option<TailPage> {
        let WireReply::Records { records, lost: None, .. } = reply else { return None };
        passed.first().filter(|first| first.index == from)?;
        let bytes = records.iter().map(|(_, record)| record.len() as u64).sum::<u64>();
        let bytes = bytes + passed.len() as u64 * BYTES_PER_ENTRY;
        let mut records = records.iter().peekable();
        // A copy, since a record would keep alive all that was read with it.
        let mut record_of = |entry| Some(Bytes::copy_from_slice(&records.next_if(|(of, _)| *of == entry)?.1));
        let entries = passed.into_iter().map(|entry| (entry, record_of(entry))).collect();
        Some(TailPage { after, entries, bytes })
    }

    /// Its entries from `place` on, if there are any, and it shows that they follow what the Tail has had.
    fn rest(&self, (from, after): Place) -> Option<&[(Receipt, Option<Bytes>)]> {
        let at = usize::try_from(from.0.checked_sub(self.entries[0].0.index.0)?).ok()?;
        let rest = self.entries.get(at..).filter(|rest| !rest.is_empty())?;
        let before = self.entries[..at].last().map(|&(entry, _)| entry);
        (after.is_none() || after == before || after == self.after).then_some(rest)
    }
}

impl TailPages {
    pub fn keep(&mut self, page: TailPage, io_unit: u64) {
        // The newest stays whatever its size, for the Tails that have waited for it.
        let room = (IO_UNITS_KEPT * io_unit).saturating_sub(page.bytes);
        while self.bytes > room || self.pages.len() >= MAX_PAGES {
            self.bytes -= self.pages.pop_front().map_or(0, |oldest| oldest.bytes);
        }
        self.bytes += page.bytes;
        self.pages.push_back(page);
    }

    /// As much as the pages have from `place` on, in a log that has been applied up to `end`. It adds its work to `visits`.
    pub fn answer(
        &self,
        mut place: Place,
        limit: usize,
        end: Index,
        io_unit: u64,
        visits: &mut usize,
    ) -> Option<WireReply> {
        let (from, mut records, mut bytes) = (place.0, Vec::new(), 0);
        'pages: while let Some(rest) = self.pages.iter().rev().find_map(|page| page.rest(place)) {
            for (entry, record) in rest {
                *visits += 1;
                place = (Index(entry.index.0 + 1), Some(*entry));
                bytes += BYTES_PER_ENTRY + record.as_ref().map_or(0, |record| record.len() as u64);
                records.extend(record.clone().map(|record| (*entry, record)));
                if limit > 0 && records.len() == limit || bytes >= IO_UNITS_PER_ANSWER * io_unit {
                    break 'pages;
                }
            }
        }
        let (next, last) = place;
        (next > from).then(|| WireReply::Records { records, next, last, more: next <= end, lost: None })
    }
}

#[test]
fn pages_are_joined_and_serve_no_tail_of_another_history() {
    let receipt = |index, hash| Receipt { index: Index(index), hash: crate::Hash([hash; 16]) };
    let mut pages = TailPages::default();
    for (first, last) in [(5, 8), (9, 12)] {
        let passed = Vec::from_iter((first..=last).map(|index| receipt(index, 0)));
        let records = passed.iter().step_by(2).map(|&entry| (entry, Bytes::from("record"))).collect();
        let (next, place) = (Index(last + 1), (Index(first), Some(receipt(first - 1, 0))));
        let reply =
            WireReply::Records { records, next, last: passed.last().copied(), more: false, lost: None };
        pages.keep(TailPage::of(place, passed, &reply).unwrap(), 1 << 20);
    }
    let answer = |from, hash, limit| {
        let place = (Index(from), Some(receipt(from - 1, hash)));
        let reply = pages.answer(place, limit, Index(12), 1 << 20, &mut 0)?;
        let WireReply::Records { records, next, more, .. } = reply else { panic!("not a page") };
        Some((Vec::from_iter(records.iter().map(|(entry, _)| entry.index.0)), next.0, more))
    };
    assert_eq!(answer(5, 0, 0), Some((vec![5, 7, 9, 11], 13, false)));
    assert_eq!(answer(6, 0, 2), Some((vec![7, 9], 10, true)));
    assert_eq!(
        [answer(4, 0, 0), answer(13, 0, 0), answer(5, 1, 0), answer(7, 1, 0)],
        [None, None, None, None]
    );
}
