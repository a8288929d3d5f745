//! The names of files of changes. Files from several folders may meet in one copy, so no name is ever given twice.
//!
//! Each start of a follower begins a *series,* whose files are numbered in a row. A number has ten digits of the time at which its
//! series began, five random ones, and four that count. Up to 0.4 every folder counted from 1, and all those files are one series.
//!
//! The time only makes the numbers differ. Which file is the latest is told by its contents.

use super::name_within;
use std::path::Path;
use std::time::UNIX_EPOCH;

const IN_A_SERIES: u64 = 10_000;
const SERIES_IN_A_SECOND: u64 = 100_000;
const IN_A_SECOND: u64 = IN_A_SERIES * SERIES_IN_A_SECOND;
/// Whatever the clock says, every number has as many digits, and so sorts as its name does.
const SECONDS: std::ops::Range<u64> = 1_000_000_000..9_000_000_000;

/// The number that the first file of its series had.
pub(super) fn series_of(number: u64) -> u64 {
    if is_unique(number) { number - number % IN_A_SERIES } else { 1 }
}

pub(super) fn is_unique(number: u64) -> bool {
    number >= SECONDS.start * IN_A_SECOND
}

/// For the file after `last`. Only the process that wrote that one may go on in its series.
pub(super) fn after(last: u64, is_own: bool) -> Option<u64> {
    let next = last.checked_add(1)?;
    if is_own && series_of(next) == series_of(last) {
        return Some(next);
    }
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().clamp(SECONDS.start, SECONDS.end);
    let second = now.max(last / IN_A_SECOND + 1);
    second.checked_mul(IN_A_SECOND)?.checked_add(fastrand::u64(..SERIES_IN_A_SECOND) * IN_A_SERIES)
}

/// With `bytes`, it is the name for a copy of that much of the file, which may have or have had more.
pub(super) fn name(number: u64, bytes: Option<u64>) -> String {
    format!("changes-{number:010}{}.log", bytes.map(|bytes| format!("-{bytes}")).unwrap_or_default())
}

/// The reverse of [`name`].
pub(super) fn parse(path: &Path) -> Option<(u64, Option<u64>)> {
    let within = name_within(path, "changes-", ".log")?;
    match within.split_once('-') {
        Some((number, bytes)) => Some((number.parse().ok()?, Some(bytes.parse().ok()?))),
        None => Some((within.parse().ok()?, None)),
    }
}

#[test]
fn a_series_is_above_the_last_file_even_if_that_is_from_the_future_or_the_series_is_full() {
    let future = 8_000_000_000 * IN_A_SECOND;
    for (last, is_own) in [(0, false), (7, false), (future + 5, false), (future + IN_A_SERIES - 1, true)] {
        let next = after(last, is_own).unwrap();
        assert!(next > last && series_of(next) == next && name(next, None) > name(last, None));
        assert_eq!(after(next, true), Some(next + 1));
    }
    assert_eq!(after(u64::MAX - 1, false), None);
}
