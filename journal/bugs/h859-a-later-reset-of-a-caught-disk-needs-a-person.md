# H859: a rack outage and a later reset need a person

**Status: fixed.** The fix of [L850](l850-disks-that-were-caught-were-believed-again.md) caused it, and a test of that fix found it. That
stays, since it ended a silent loss.

**How it shows.** Four disks are on record. A rack of three loses power, and a fourth machine is reset 15 s later, or up to 5 s before. The
fifth has every write, and yet a loss is reported.

**Cause.** `known_to_drop` excuses only a clean stop, and not a member that outlived the others.

**Fix.** A node that is on record leaves the mark of a clean stop after 10 s without a leader or a majority. [L857](l857-a-stop-mark-excuses-a-caught-disk.md)'s rule makes that
mark safe to believe. Without that rule it would lose a write in silence, if the three had only crashed, and returned just before all four lost power.

**What is left.** Four such disks that lose power within about 10 s are a blackout, and need a person. That is the price of L850.

**Cost.** After an outage of over 10 s, writes resume up to W later if the survivors are on record.

**Tests.** Scripts `drops/a_caught_disk_that_was_long_cut_off_is_cleared`, `drops/a_caught_disk_that_was_cut_off_counts_once_its_mark_is_gone` and
`drops/a_caught_disk_that_hears_only_a_candidate_votes`. Planted bugs `a-stranded-node-leaves-no-mark` and `a-mark-outlasts-an-election`.
