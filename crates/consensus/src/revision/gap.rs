//! How far the revision jumps after a recovery that cannot rule out that every disk dropped its last writes.
//!
//! The jump can be dropped in turn, with the writes after it, and the next must be above those. It cannot go by the clock,
//! which is least to be trusted after a blackout. It goes by the leaps of the term, of which no majority forgets one that has entries (R12).
//! Each leap since the last entry that was kept gets a span of revisions, wider than all that it can have used and lost.
//! `journal/revision-gaps.md` has the alternatives.

use super::{UNHEARD_OF, clock_above, clock_revision, is_at_the_clock};
use crate::{Term, Version};
use std::time::Duration;

/// The first version that has an entry for a gap.
const GAPS_SINCE: Version = Version::SECOND;

/// Far more than any leader can execute.
const MOST_REVISIONS_A_MILLISECOND: u64 = 2_000;

/// No disk holds a write back for longer, and the spans of all leaps must fit into the store's formats.
const LONGEST_WINDOW: Duration = Duration::from_secs(8 * 3600);

/// If acknowledged writes may be missing between an entry of term `before` and the next, of `term`: from how many leaps.
pub fn leaps_in_doubt(before: Term, term: Term, version: Version) -> u32 {
    if version >= GAPS_SINCE { term.leaps_since(before) } else { 0 }
}

/// The revision to go on from, if `kept` is the last on the disks, and each of so many `leaps` may have lost a `window` of writes.
pub fn gap_end(kept: u64, leaps: u32, window: Duration, clock: u64) -> u64 {
    if leaps == 0 {
        return kept;
    }
    // A window for the writes after a dropped jump, and one for those before it that were dropped along with it.
    let dropped =
        2 * (window.min(LONGEST_WINDOW).as_millis() as u64).max(1000) * MOST_REVISIONS_A_MILLISECOND;
    let past = |margin: u64| kept + u64::from(leaps) * (dropped + margin);
    // This clock is a little behind the one that gave the revision. A margin would put that hours ahead of both.
    if is_at_the_clock(kept + 1, clock) {
        return past(0);
    }
    // One margin is for disks that forget more than they may. The other is for what the time adds, which is all that
    // differs if every disk is put back to the same image twice.
    let end = past(2 * UNHEARD_OF) + clock_revision(0, clock).unwrap_or(0) % UNHEARD_OF;
    // A restore or a forced recovery will go on from the clock. For some hours after one, that is the nearer.
    clock_above(kept, clock).map_or(end, |by_clock| by_clock.min(end))
}

/// Whether `kept` is so high that it may have come from the clock, at which [`gap_end`] then stops. If this leader's clock is
/// wrong, a later gap in this one's place would end lower. So no client may see this one while it could be dropped.
pub fn gap_depends_on_the_clock(kept: u64) -> bool {
    kept >= 1000 * UNHEARD_OF
}

/// The most that gaps can have skipped between these terms, unless the window is over eight minutes.
pub(super) fn most_skipped(before: Term, term: Term) -> u64 {
    u64::from(leaps_in_doubt(before, term, GAPS_SINCE)) * 5 * UNHEARD_OF
}
