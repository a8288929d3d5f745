//! The sets of ranges as disks and peers have them, which is as plain lists.

use crate::{EntryRange, Offset};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// In the order of their offsets, and apart.
#[derive(Serialize, Deserialize)]
#[serde(try_from = "Vec<EntryRange>")]
pub struct Holdings(pub Vec<EntryRange>);

impl TryFrom<Vec<EntryRange>> for Holdings {
    type Error = &'static str;

    fn try_from(ranges: Vec<EntryRange>) -> Result<Holdings, Self::Error> {
        let apart = ranges.windows(2).all(|pair| pair[0].last.end <= pair[1].after.end);
        (apart && ranges.iter().all(EntryRange::is_well_formed))
            .then_some(Holdings(ranges))
            .ok_or("ranges out of order")
    }
}

/// Any list of spans stands for a set.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub struct Spans(pub Vec<Range<Offset>>);
