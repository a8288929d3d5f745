//! Some places in the log where records of the log service lie, so that a read need not bisect the disk for its index.
//!
//! Most readers are near the end, so the places are close together there, and further apart in older log. They are only hints. A
//! state that has just been loaded has none, and a cluster that does not use the service never has any.

use caulk_consensus::{EntryId, Index};
use std::collections::VecDeque;

/// On each level, there is at most one landmark in so many 256ths of an I/O unit. As a rule that is 4 KiB, 64 KiB and 2 MiB.
const SPACINGS: [u64; 3] = [1, 16, 512];
const EACH_LEVEL: usize = 1024;

#[derive(Clone)]
pub(super) struct Landmarks {
    /// Each is the entry before a record. The oldest comes first.
    levels: [VecDeque<EntryId>; SPACINGS.len()],
    io_unit: u64,
}

impl Landmarks {
    pub fn new(io_unit: u64) -> Landmarks {
        Landmarks { levels: Default::default(), io_unit }
    }

    /// A record has been applied that follows `parent`.
    pub fn note(&mut self, parent: EntryId) {
        for (level, spacing) in self.levels.iter_mut().zip(SPACINGS) {
            if level.back().is_some_and(|last| parent.end - last.end < self.io_unit * spacing / 256) {
                return;
            }
            if level.len() == EACH_LEVEL {
                level.pop_front();
            }
            level.push_back(parent);
        }
    }

    /// The nearest one before `index`, and the nearest that is not.
    pub fn around(&self, index: Index) -> [Option<EntryId>; 2] {
        let places =
            self.levels.each_ref().map(|level| (level, level.partition_point(|it| it.index < index)));
        let before = places.iter().filter_map(|(level, at)| level.get(at.checked_sub(1)?));
        let later = places.iter().filter_map(|(level, at)| level.get(*at));
        [before.max_by_key(|it| it.index).copied(), later.min_by_key(|it| it.index).copied()]
    }
}

#[test]
fn landmarks_are_few_and_are_closest_near_the_end() {
    let mut landmarks = Landmarks::new(1 << 20);
    for index in 0..1_000_000 {
        landmarks.note(EntryId { index: Index(index), end: 512 * index, ..EntryId::GENESIS });
    }
    let around = |index| landmarks.around(Index(index)).map(|it| it.map(|it| it.index.0));
    assert_eq!(around(999_999), [Some(999_992), None]);
    assert_eq!(around(999_992), [Some(999_984), Some(999_992)]);
    assert_eq!(around(900_000), [Some(899_968), Some(900_096)]);
    assert_eq!(around(5000), [Some(4096), Some(8192)]);
    assert_eq!(around(0), [None, Some(0)]);
}
