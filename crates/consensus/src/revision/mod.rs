//! Which revision a cluster goes on from after a forced recovery (R10).
//!
//! A forced recovery gives up writes whose revisions clients have seen. If the new history used those revisions
//! again, a watch that resumed from one would wait for it in silence, and miss every event before it. So the
//! revision jumps above all that can have been used, and everything before the jump is compacted.
//!
//! The disks alone cannot say how high that is, because they may have forgotten an earlier jump. The clock can. It
//! stands for a revision, which rises by 100,000 a second, and a recovery goes on from that. No leader lets the revision
//! outrun the clock, so the next recovery is above it whatever was forgotten.
//!
//! A clock can be wrong, so it is used only if it is ahead of every revision that the disks account for. Otherwise
//! the revision jumps by a wide margin from there. `journal/revision-after-recovery.md` has the alternatives.

mod gap;

pub use gap::{gap_depends_on_the_clock, gap_end, leaps_in_doubt};

use crate::{ForcedRecovery, Term, TermIndex};
use std::ops::Range;
use std::time::Duration;

/// More revisions than absent members, or lost disks, can have used without anyone else hearing of them.
const UNHEARD_OF: u64 = 1_000_000_000;

/// The years 2025 to 2200, in microseconds since 1970. An earlier reading is of a clock that was never set. A later
/// one would bring a long revision near 2^53, from where clients that parse JSON numbers as doubles round it.
pub const PLAUSIBLE_CLOCK: Range<u64> = 1_735_689_600_000_000..7_258_118_400_000_000;

/// From here on a revision is *long*: it has more digits than Lua prints, so clients in that language round it.
pub const LONG_REVISION: u64 = 100_000_000_000_000;

/// At this pace the clock's revision stays short until 2056.
const MICROS_PER_REVISION: u64 = 10;

/// A revision that is further ahead of a leader's clock than this was put there, or the clock is wrong.
const CLOCK_SKEW: Duration = Duration::from_secs(60);

/// The revision that the time `clock` stands for, in a cluster that has reached `used`.
///
/// A long revision gains nothing by a slow clock, and release 0.1 has taken the microseconds themselves for it.
fn clock_revision(used: u64, clock: u64) -> Option<u64> {
    let short = || (clock - PLAUSIBLE_CLOCK.start) / MICROS_PER_REVISION;
    PLAUSIBLE_CLOCK.contains(&clock).then(|| if used < LONG_REVISION { short() } else { clock })
}

/// The clock's revision, if a cluster that has reached `used` can go on from it.
///
/// It is above `used + 1`, since a watch that has seen `used` resumes from there, and must find that compacted.
pub fn clock_above(used: u64, clock: u64) -> Option<u64> {
    clock_revision(used, clock).filter(|&revision| revision > used.saturating_add(1))
}

/// Whether `revision` is the one that the time `clock` stands for.
pub fn is_the_time(revision: u64, clock: u64) -> bool {
    clock_revision(revision, clock) == Some(revision)
}

/// A revision to go on from, if `used` is the highest that is known to have been used, and the time is `clock`.
pub fn revision_after(used: u64, clock: u64) -> u64 {
    // With a margin the first could run ahead of the clock, and a recovery that had forgotten it would come out lower.
    clock_above(used, clock).unwrap_or(used.saturating_add(UNHEARD_OF))
}

/// How long a leader must take over a batch that uses `count` revisions, up to `last`, so as not to outrun the clock.
pub fn least_time_for(count: u64, last: u64, clock: u64) -> Duration {
    if last < LONG_REVISION && is_at_the_clock(last, clock) { time_of(count) } else { Duration::ZERO }
}

fn is_at_the_clock(revision: u64, clock: u64) -> bool {
    let lead = clock_revision(revision, clock).and_then(|by_clock| revision.checked_sub(by_clock));
    lead.is_some_and(|lead| time_of(lead) < CLOCK_SKEW)
}

fn time_of(revisions: u64) -> Duration {
    Duration::from_micros(revisions.saturating_mul(MICROS_PER_REVISION))
}

/// The revision that a forced recovery goes on from, if the disks know of these `entries` and these `earlier` recoveries.
pub(crate) fn first_of_era(entries: &[TermIndex], earlier: &[&ForcedRecovery], clock: u64) -> u64 {
    let used = highest_used(entries.iter().copied(), earlier);
    // No gap passes a clock that is right. Without one, the terms tell how many gaps there can have been.
    let since = earlier.iter().map(|recovery| recovery.era.term).max().unwrap_or(Term(0));
    let skipped = entries.iter().map(|entry| gap::most_skipped(since, entry.term)).max().unwrap_or(0);
    clock_above(used, clock).unwrap_or(revision_after(used.saturating_add(skipped), clock))
}

/// The highest revision that these entries, or these earlier recoveries, can have used, apart from gaps.
///
/// Each revision takes an entry, so it is found by counting: from the start of the log, or from the recovery whose
/// era the entry is of. That holds for a restored cluster too, whose log begins at the index of its revision.
fn highest_used(entries: impl Iterator<Item = TermIndex>, earlier: &[&ForcedRecovery]) -> u64 {
    let bound = |entry: TermIndex| {
        let eras = earlier.iter().filter(|recovery| recovery.era.term <= entry.term);
        let counted = eras.map(|recovery| {
            let since = entry.index.0.saturating_sub(recovery.chain.end().index.0);
            (recovery.era.term, recovery.first_revision.saturating_add(since))
        });
        counted.max().map_or(entry.index.0, |(_, revision)| revision)
    };
    entries.map(bound).chain(earlier.iter().map(|recovery| recovery.first_revision)).max().unwrap_or(0)
}
