//! Which fill a segment may have, now that a jump renames blank files.
//!
//! A file has one block. The search is exhaustive, over every order in which files are made, carried ahead and removed. Any of them may
//! hold the last acknowledged entry, and a blank block of any other may be misplaced over that.

use std::collections::BTreeSet;

const PLACES: usize = 4;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// A carried file keeps its fill. A new one gets that of its place, or one that no file has if that is taken.
    KeptAndNeverShared,
    /// A new file always gets that of its place.
    Kept,
    /// The name does not say which fill a file has.
    OfThePlace,
}

/// For each place that has a file: the number of its fill. Those from `PLACES` on are of no place.
type Files = [Option<usize>; PLACES];

impl Rule {
    fn steps(self, files: Files) -> Vec<Files> {
        let with = |mut files: Files, place: usize, fill| {
            files[place] = fill;
            files
        };
        let is_free = |fill: &usize| self != Rule::KeptAndNeverShared || !files.contains(&Some(*fill));
        let at = |place: usize| match files[place] {
            None => vec![with(files, place, std::iter::once(place).chain(PLACES..).find(is_free))],
            fill => {
                let (without, ahead) = (with(files, place, None), place + 1..PLACES);
                let carried = ahead.filter(|&to| files[to].is_none()).map(|to| with(without, to, fill));
                carried.chain([without]).collect()
            }
        };
        (0..PLACES).flat_map(at).collect()
    }

    fn check(self, files: Files) -> Result<(), &'static str> {
        for (place, fill) in files.into_iter().enumerate().filter_map(|(place, fill)| Some((place, fill?))) {
            let blank = if self == Rule::OfThePlace { place } else { fill };
            if fill != blank {
                return Err("a dropped block looks corrupt");
            } else if (0..PLACES).any(|other| other != place && files[other] == Some(blank)) {
                return Err("an acknowledged entry looks torn");
            }
        }
        Ok(())
    }

    fn search(self) -> Result<(), &'static str> {
        let (mut seen, mut open) = (BTreeSet::new(), std::collections::VecDeque::from([[None; PLACES]]));
        while let Some(files) = open.pop_front() {
            self.check(files)?;
            open.extend(self.steps(files).into_iter().filter(|&next| seen.insert(next)));
        }
        Ok(())
    }
}

#[test]
fn a_carried_file_keeps_its_fill_and_no_other_may_have_that() {
    assert_eq!(Rule::KeptAndNeverShared.search(), Ok(()));
    assert_eq!(Rule::Kept.search(), Err("an acknowledged entry looks torn"));
    assert_eq!(Rule::OfThePlace.search(), Err("a dropped block looks corrupt"));
}
