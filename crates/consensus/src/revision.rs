//! Which revision a cluster goes on from after a forced recovery (R10).
//!
//! A forced recovery gives up writes whose revisions clients have seen. If the new history used those revisions
//! again, a watch that resumed from one would wait for it in silence, and miss every event before it. So the
//! revision jumps above all that can have been used, and everything before the jump is compacted.
//!
//! The disks alone cannot say how high that is, because they may have forgotten an earlier jump. The clock can. A
//! recovery goes on from the time, in microseconds since 1970, and a cluster takes far less than one revision in a
//! microsecond. So the revision stays behind the clock, and the next recovery is above it whatever was forgotten.
//!
//! A clock can be wrong, so it is used only if it is ahead of every revision that the disks account for. Otherwise
//! the revision jumps by a wide margin from there. `journal/revision-after-recovery.md` has the alternatives.

use crate::{ForcedRecovery, TermIndex};
use std::ops::Range;

/// More revisions than absent members, or lost disks, can have used without anyone else hearing of them.
const UNHEARD_OF: u64 = 1_000_000_000;

/// The years 2025 to 2200, in microseconds since 1970. An earlier reading is of a clock that was never set. A later
/// one would bring the revision near 2^53, from where clients that parse JSON numbers as doubles round it.
pub const PLAUSIBLE_CLOCK: Range<u64> = 1_735_689_600_000_000..7_258_118_400_000_000;

/// A revision to go on from, if `used` is the highest that is known to have been used, and the time is `clock`.
///
/// It is above `used + 1`, since a watch that has seen `used` resumes from there, and must find that compacted.
pub fn revision_after(used: u64, clock: u64) -> u64 {
    if PLAUSIBLE_CLOCK.contains(&clock) && clock > used.saturating_add(1) {
        // With a margin it could run ahead of the clock, and a recovery that had forgotten it would come out lower.
        clock
    } else {
        used.saturating_add(UNHEARD_OF)
    }
}

/// The highest revision that these entries, or these earlier recoveries, can have used.
///
/// Each revision takes an entry, so it is found by counting: from the start of the log, or from the recovery whose
/// era the entry is of. That holds for a restored cluster too, whose log begins at the index of its revision.
pub(crate) fn highest_used(entries: impl Iterator<Item = TermIndex>, earlier: &[&ForcedRecovery]) -> u64 {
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
