# L857: a stop mark that comes back excuses a caught disk

**Status: open.** A test of the fix of [L850](l850-disks-that-were-caught-were-believed-again.md) found it.

**How it shows.** A quorum of disks are on record for dropping syncs. One member is restarted cleanly just before a blackout. An
acknowledged write vanishes unreported, as in K1.

**Cause.** `known_to_drop` believes a single stop mark, which the dropped syncs have brought back. Nor is its report saved, so deleting
`drops-syncs` ends it.

**Lead.** Believe such marks only in numbers, as the denials do, and save the report. Neither has been tried.

**Test,** expected to fail: `open-bugs/l857_a_stop_mark_that_comes_back_excuses_a_caught_disk`.
